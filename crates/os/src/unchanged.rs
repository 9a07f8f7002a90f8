//! What a store of files that outlasts its users needs to know of the system.

use std::path::Path;

/// Whether every change to a file there moves its time of change, by this machine's clock. On tmpfs, a write through a
/// mapping needn't. An overlay doesn't tell what is below it.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn dates_every_change(path: &Path) -> bool {
    #[cfg(target_os = "linux")]
    {
        use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, XFS_SUPER_MAGIC};
        let zfs = 0x2fc1_2fc1;
        let known = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, zfs];
        rustix::fs::statfs(path).is_ok_and(|disk| known.iter().any(|&kind| kind as u32 == disk.f_type as u32))
    }
    #[cfg(not(target_os = "linux"))]
    false
}

/// Whether it is certain that no process has this file open or mapped for writing. One that has can change it and move no
/// time, since a write is dated as it begins. Only the file's owner and root can be certain.
pub fn has_no_writer(path: &Path) -> bool {
    has_writer(path) == Some(false)
}

/// The same question, with `None` where the system doesn't tell.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn has_writer(path: &Path) -> Option<bool> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{Mode, OFlags};
        use std::os::fd::AsRawFd;
        const F_SETSIG: libc::c_int = 10;
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let file = rustix::fs::open(path, flags, Mode::empty()).ok()?;
        // A writer that comes during the lease sends a signal. SIGIO would end this process, and SIGURG is ignored.
        let calls = [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_RDLCK), (libc::F_SETLEASE, libc::F_UNLCK)];
        // SAFETY: the descriptor is open, and each call takes a number.
        if calls.into_iter().all(|(call, number)| unsafe { libc::fcntl(file.as_raw_fd(), call, number) } == 0) {
            return Some(false);
        }
        // A network's file system gives the same answer when its server has granted no lease.
        let is_refused = std::io::Error::last_os_error().kind() == std::io::ErrorKind::WouldBlock;
        let remote = [libc::NFS_SUPER_MAGIC as u32, 0xff53_4d42, 0xfe53_4d42];
        (is_refused && !remote.contains(&(rustix::fs::fstatfs(&file).ok()?.f_type as u32))).then_some(true)
    }
    #[cfg(not(target_os = "linux"))]
    None
}

/// For files of which [`has_writer`] doesn't tell: the real paths below a real `folder` that this user's processes have open
/// for writing, or mapped so. Only Linux tells, and only of this machine.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn written_below(folder: &Path) -> std::collections::HashSet<std::path::PathBuf> {
    #[cfg(target_os = "linux")]
    {
        use std::os::unix::fs::MetadataExt;
        let entries = |folder: std::path::PathBuf| folder.read_dir().into_iter().flatten().flatten();
        let processes = entries("/proc".into()).filter(|it| it.file_name().to_string_lossy().parse::<u32>().is_ok());
        // Each link's own mode says how its file was opened.
        let links =
            processes.flat_map(|process| ["fd", "map_files"].map(|it| process.path().join(it))).flat_map(entries);
        let written = links.filter(|link| link.metadata().is_ok_and(|it| it.mode() & 0o200 != 0));
        written.filter_map(|link| link.path().read_link().ok()).filter(|path| path.starts_with(folder)).collect()
    }
    #[cfg(not(target_os = "linux"))]
    Default::default()
}

/// This process's user id. On Windows each user has a temporary folder of their own, and it is 0.
pub fn own_user() -> u32 {
    #[cfg(unix)]
    return rustix::process::geteuid().as_raw();
    #[cfg(windows)]
    0
}
