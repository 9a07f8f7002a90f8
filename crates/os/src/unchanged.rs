//! What a store of files that outlasts its users needs to know of the system.

use std::path::Path;

/// Whether every change to a file there moves its time of change, by this machine's clock. On tmpfs, a write through a
/// mapping needn't.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn dates_every_change(path: &Path) -> bool {
    #[cfg(target_os = "linux")]
    {
        use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, XFS_SUPER_MAGIC};
        let zfs = 0x2fc1_2fc1;
        let known =
            [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, zfs];
        rustix::fs::statfs(path).is_ok_and(|disk| known.iter().any(|&kind| kind as u32 == disk.f_type as u32))
    }
    #[cfg(not(target_os = "linux"))]
    false
}

/// This process's user id. On Windows each user has a temporary folder of their own, and it is 0.
pub fn own_user() -> u32 {
    #[cfg(unix)]
    return rustix::process::geteuid().as_raw();
    #[cfg(windows)]
    0
}
