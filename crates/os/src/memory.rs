//! What a process has resident.

use std::io;

/// Lets go of the pages of the program's own code. Those that it uses again come back by themselves, and those that only
/// its start needed, such as the compiler's, don't.
pub fn release_code_pages() {
    #[cfg(target_os = "linux")]
    for segment in code_segments() {
        // SAFETY: the pages of a segment that can't be written are the same as their file.
        unsafe { libc::madvise(segment.start as *mut _, segment.len(), libc::MADV_DONTNEED) };
    }
}

/// Lets go of the program's code, and has it come back in small pieces. It takes a few milliseconds, and slows `fork`.
///
/// For each page that is used, Linux maps 64 KiB to 2 MiB of its neighbours, but never past the end of a mapping.
pub fn map_code_sparingly(piece_pages: usize) {
    #[cfg(target_os = "linux")]
    for segment in code_segments() {
        let piece_bytes = piece_pages * page_bytes();
        for start in segment.clone().step_by(2 * piece_bytes) {
            // SAFETY: code is left out of dumps anyway, so this only makes the piece a mapping of its own.
            unsafe { libc::madvise(start as *mut _, piece_bytes.min(segment.end - start), libc::MADV_DONTDUMP) };
        }
    }
    release_code_pages();
}

#[cfg(target_os = "linux")]
fn page_bytes() -> usize {
    // SAFETY: it only reads a constant of the system.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// The whole pages of the program's segments that can't be written.
#[cfg(target_os = "linux")]
fn code_segments() -> Vec<std::ops::Range<usize>> {
    unsafe extern "C" fn note(info: *mut libc::dl_phdr_info, _: usize, segments: *mut libc::c_void) -> i32 {
        // SAFETY: the loader gives a valid record, with this many headers, and the pointer that it was given below.
        let (base, headers, segments) = unsafe {
            let headers = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
            ((*info).dlpi_addr, headers, &mut *segments.cast::<Vec<std::ops::Range<usize>>>())
        };
        let page = page_bytes();
        for header in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
            let start = ((base + header.p_vaddr) as usize).next_multiple_of(page);
            segments.push(start..(base + header.p_vaddr + header.p_filesz) as usize / page * page);
        }
        // The program comes first, and its libraries are left alone.
        1
    }
    let mut segments = Vec::new();
    // SAFETY: the callback has the signature that it asks for, and ends before `segments` is used again.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut segments).cast()) };
    segments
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
        Some(pages * page_bytes() as u64)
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
