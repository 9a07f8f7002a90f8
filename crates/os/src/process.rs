//! Stopping other processes, and this one's limits.

pub use system::*;

/// Makes room for as many descriptors as most engines ever have, in 8 KiB of the kernel's. Call it before any thread starts.
///
/// Once there are threads, Linux stops all who open one for about 10 to 30 ms whenever their number first passes 64, 128 and so on.
pub fn reserve_descriptors() {
    #[cfg(target_os = "linux")]
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), 1023));
}

#[cfg(unix)]
mod system {
    use rustix::process::{FlockType, Pid, Resource, Rlimit, Signal, getrlimit, setrlimit};
    use std::fs::File;
    use std::io;
    use std::path::Path;

    /// Ends a process at once.
    pub fn kill_process(pid: u32) -> io::Result<()> {
        send_signal(pid, Signal::KILL)
    }

    /// Asks a process to end. Windows can't ask, so there it is killed.
    pub fn terminate_process(pid: u32) -> io::Result<()> {
        send_signal(pid, Signal::TERM)
    }

    /// Wakes its [`crate::Nudges`]. A process that has none takes no notice.
    pub fn nudge_process(pid: u32) -> io::Result<()> {
        send_signal(pid, Signal::URG)
    }

    /// Lets others find this process by a file, for as long as the result is kept.
    pub fn sign(path: &Path) -> io::Result<File> {
        let file = File::create(path)?;
        rustix::fs::fcntl_lock(&file, rustix::fs::FlockOperation::NonBlockingLockExclusive)?;
        Ok(file)
    }

    /// The living process that has signed the file, by its number here, which in a container it wouldn't know itself.
    pub fn signer(path: &Path) -> Option<u32> {
        let lock = rustix::process::fcntl_getlk(File::open(path).ok()?, &FlockType::WriteLock.into()).ok()??;
        lock.pid?.as_raw_pid().try_into().ok()
    }

    fn send_signal(pid: u32, signal: Signal) -> io::Result<()> {
        // Zero and negative numbers would name whole groups.
        let pid = i32::try_from(pid).ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(rustix::process::kill_process(pid, signal)?)
    }

    /// Lets this process open as many files as the system allows it, and gives that number.
    pub fn raise_open_file_limit() -> io::Result<u64> {
        // macOS refuses more than its OPEN_MAX, whatever the hard limit says.
        const OPEN_FILES_MAX: u64 = if cfg!(target_os = "macos") { 10_240 } else { 1 << 20 };
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        let wanted = maximum.unwrap_or(u64::MAX).min(OPEN_FILES_MAX).max(current.unwrap_or(0));
        setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum })?;
        Ok(wanted)
    }
}

#[cfg(windows)]
mod system {
    use std::io;
    use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
    use windows_sys::Win32::System::Threading::{OpenProcess, PROCESS_TERMINATE, TerminateProcess};

    pub fn kill_process(pid: u32) -> io::Result<()> {
        let process = open_process(pid, PROCESS_TERMINATE)?;
        // SAFETY: the handle is open. The status is the one that a killed process has on Unix.
        match unsafe { TerminateProcess(process.as_raw_handle(), 137) } {
            0 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    pub fn terminate_process(pid: u32) -> io::Result<()> {
        kill_process(pid)
    }

    pub fn nudge_process(_pid: u32) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn sign(path: &std::path::Path) -> io::Result<std::fs::File> {
        std::fs::File::create(path)
    }

    /// Windows doesn't say who holds a lock.
    pub fn signer(_path: &std::path::Path) -> Option<u32> {
        None
    }

    /// Windows has only a fixed limit on handles.
    pub fn raise_open_file_limit() -> io::Result<u64> {
        Ok(1 << 24)
    }

    pub(crate) fn open_process(pid: u32, access: u32) -> io::Result<OwnedHandle> {
        // SAFETY: a handle that isn't null is new, and nothing else owns it.
        unsafe {
            let handle = OpenProcess(access, 0, pid);
            if handle.is_null() { Err(io::Error::last_os_error()) } else { Ok(OwnedHandle::from_raw_handle(handle)) }
        }
    }
}
