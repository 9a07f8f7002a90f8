//! What an orchestrator needs of the machine that it starts engines on.

pub use system::*;

#[cfg(unix)]
mod system {
    use std::path::PathBuf;
    use std::process::Command;

    /// A folder for temporary files that is on a disk. `/tmp` is often in memory.
    pub fn disk_temp_dir() -> PathBuf {
        "/var/tmp".into()
    }

    /// Keeps the terminal's signals, such as Ctrl-C, from the process.
    pub fn own_process_group(command: &mut Command) {
        std::os::unix::process::CommandExt::process_group(command, 0);
    }

    /// Whether it belongs to this process's user.
    pub fn is_own_file(metadata: &std::fs::Metadata) -> bool {
        std::os::unix::fs::MetadataExt::uid(metadata) == rustix::process::geteuid().as_raw()
    }

    pub fn host_name() -> String {
        let mut name = [0u8; 256];
        // SAFETY: the length is one less than the buffer's, so the name always ends in a zero.
        unsafe { libc::gethostname(name.as_mut_ptr().cast(), name.len() - 1) };
        String::from_utf8_lossy(&name).trim_end_matches('\0').to_owned()
    }

    pub fn total_memory_bytes() -> u64 {
        // SAFETY: the call only reads a setting.
        let pages = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) };
        pages.max(0) as u64 * rustix::param::page_size() as u64
    }
}

#[cfg(windows)]
mod system {
    use std::path::PathBuf;
    use std::process::Command;
    use windows_sys::Win32::System::SystemInformation::GetPhysicallyInstalledSystemMemory;
    use windows_sys::Win32::System::Threading::CREATE_NEW_PROCESS_GROUP;

    pub fn disk_temp_dir() -> PathBuf {
        std::env::temp_dir()
    }

    pub fn own_process_group(command: &mut Command) {
        std::os::windows::process::CommandExt::creation_flags(command, CREATE_NEW_PROCESS_GROUP);
    }

    /// Each user has a temporary folder of their own.
    pub fn is_own_file(_metadata: &std::fs::Metadata) -> bool {
        true
    }

    pub fn host_name() -> String {
        std::env::var("COMPUTERNAME").unwrap_or_default()
    }

    pub fn total_memory_bytes() -> u64 {
        let mut kibibytes = 0;
        // SAFETY: the pointer is to a live number, which a failed call leaves at zero.
        unsafe { GetPhysicallyInstalledSystemMemory(&mut kibibytes) };
        kibibytes * 1024
    }
}

/// What tells this start of the machine from every other, where the system says.
pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}
