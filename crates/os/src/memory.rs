//! What a process has resident.

use std::io;

/// Lets go of the pages of the program's own code. Those that it uses again come back by themselves, and those that only
/// its start needed, such as the compiler's, don't.
pub fn release_code_pages() {
    #[cfg(target_os = "linux")]
    {
        unsafe extern "C" fn release(info: *mut libc::dl_phdr_info, _: usize, _: *mut libc::c_void) -> i32 {
            // SAFETY: the loader gives a valid record, with this many headers. The pages of a segment that can't be
            // written are the same as their file.
            unsafe {
                let (info, page) = (&*info, libc::sysconf(libc::_SC_PAGESIZE) as usize);
                for header in std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) {
                    let start = ((info.dlpi_addr + header.p_vaddr) as usize).next_multiple_of(page);
                    let end = (info.dlpi_addr + header.p_vaddr + header.p_filesz) as usize / page * page;
                    if header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0 && start < end {
                        libc::madvise(start as *mut _, end - start, libc::MADV_DONTNEED);
                    }
                }
            }
            // The program comes first, and its libraries are left alone.
            1
        }
        // SAFETY: the callback has the signature that it asks for, and uses no data.
        unsafe { libc::dl_iterate_phdr(Some(release), std::ptr::null_mut()) };
    }
}

/// Reads how much of this process is resident, cheaply and often.
pub struct ResidentSize {
    #[cfg(target_os = "linux")]
    statm: Option<std::fs::File>,
}

impl ResidentSize {
    #[expect(clippy::new_without_default, reason = "it opens a file")]
    pub fn new() -> Self {
        Self {
            #[cfg(target_os = "linux")]
            statm: std::fs::File::open("/proc/self/statm").ok(),
        }
    }

    #[cfg(target_os = "linux")]
    pub fn bytes(&self) -> Option<u64> {
        let mut text = [0; 128];
        let length = std::os::unix::fs::FileExt::read_at(self.statm.as_ref()?, &mut text, 0).ok()?;
        let pages: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        // SAFETY: it only reads a constant of the system.
        Some(pages * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64)
    }

    #[cfg(not(target_os = "linux"))]
    pub fn bytes(&self) -> Option<u64> {
        sizes(std::process::id()).ok().map(|(now, _)| now)
    }
}

/// The most memory that a running process has had resident.
#[cfg(not(target_os = "linux"))]
pub fn peak_rss_bytes(pid: u32) -> io::Result<u64> {
    sizes(pid).map(|(_, peak)| peak)
}

/// The most memory that a running process has had resident.
#[cfg(target_os = "linux")]
pub fn peak_rss_bytes(pid: u32) -> io::Result<u64> {
    let status = std::fs::read(format!("/proc/{pid}/status"))?;
    String::from_utf8_lossy(&status)
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok())
        .map(|kibibytes| kibibytes * 1024)
        .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "the process has exited"))
}

/// What a running process has resident, and the most that it has had.
#[cfg(target_os = "macos")]
fn sizes(pid: u32) -> io::Result<(u64, u64)> {
    // SAFETY: the record is plain numbers, and is the one that this version of the call fills.
    unsafe {
        let mut usage: libc::rusage_info_v4 = std::mem::zeroed();
        match libc::proc_pid_rusage(pid as i32, libc::RUSAGE_INFO_V4, (&raw mut usage).cast()) {
            0 => Ok((usage.ri_phys_footprint, usage.ri_lifetime_max_phys_footprint)),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// What a running process has resident, and the most that it has had.
#[cfg(windows)]
fn sizes(pid: u32) -> io::Result<(u64, u64)> {
    use std::os::windows::io::AsRawHandle;
    use windows_sys::Win32::System::ProcessStatus::{GetProcessMemoryInfo, PROCESS_MEMORY_COUNTERS};
    use windows_sys::Win32::System::Threading::PROCESS_QUERY_LIMITED_INFORMATION;
    let process = crate::process::open_process(pid, PROCESS_QUERY_LIMITED_INFORMATION)?;
    let mut counters = PROCESS_MEMORY_COUNTERS::default();
    let size = size_of_val(&counters) as u32;
    // SAFETY: the handle is open, and the size is the record's.
    match unsafe { GetProcessMemoryInfo(process.as_raw_handle(), &mut counters, size) } {
        0 => Err(io::Error::last_os_error()),
        _ => Ok((counters.WorkingSetSize as u64, counters.PeakWorkingSetSize as u64)),
    }
}
