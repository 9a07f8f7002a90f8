//! Stopping other processes, and this one's limits.

pub use system::*;

#[cfg(unix)]
mod system {
    use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, setrlimit};
    use std::io;

    /// Ends a process at once.
    pub fn kill_process(pid: u32) -> io::Result<()> {
        send_signal(pid, Signal::KILL)
    }

    /// Asks a process to end. Windows can't ask, so there it is killed.
    pub fn terminate_process(pid: u32) -> io::Result<()> {
        send_signal(pid, Signal::TERM)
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
