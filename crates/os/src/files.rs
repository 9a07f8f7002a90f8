//! Modes, links, identity and durability of files.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, Write};
use std::path::Path;

/// Whether a file has more of a mode than being read-only or not.
pub const HAS_MODES: bool = cfg!(unix);

/// Changes whenever a file is replaced or written to. Times are nanoseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileIdentity {
    pub device: u64,
    pub inode: u64,
    pub size: u64,
    pub modified_ns: i64,
    pub changed_ns: i64,
}

/// Replaces a small file that only this user may read, whole and durably.
pub fn replace_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let fresh = path.with_extension("new");
    let mut file = private_file_options().write(true).create(true).truncate(true).open(&fresh)?;
    file.write_all(content)?;
    file.sync_data()?;
    fs::rename(fresh, path)?;
    path.parent().map_or(Ok(()), sync_dir)
}

/// Makes a folder and its missing parents.
pub fn create_dir(path: &Path) -> io::Result<()> {
    explained(path, fs::create_dir_all(path))
}

/// The standard library says "File exists" of a folder that it couldn't look at.
fn explained(folder: &Path, made: io::Result<()>) -> io::Result<()> {
    match made {
        Err(error)
            if error.kind() == io::ErrorKind::AlreadyExists && folder.try_exists()? && folder.metadata()?.is_dir() =>
        {
            Ok(())
        }
        made => made,
    }
}

/// A rename that fails if anything is at `to`. Only Linux has this, and not on every file system.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn rename_to_free_name(from: &Path, to: &Path) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::fs::renameat_with(
        rustix::fs::CWD,
        from,
        rustix::fs::CWD,
        to,
        rustix::fs::RenameFlags::NOREPLACE,
    )?);
    #[cfg(not(target_os = "linux"))]
    return Err(io::ErrorKind::Unsupported.into());
}

/// Asks for a written range to start on its way to the disk, so that a later sync is short. Only Linux has this.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn start_writeback(file: &File, offset: u64, length: u64) {
    #[cfg(target_os = "linux")]
    // SAFETY: the descriptor is open, and the call touches no memory. The sync that follows reports any failure.
    unsafe {
        libc::sync_file_range(
            std::os::fd::AsRawFd::as_raw_fd(file),
            offset as _,
            length as _,
            libc::SYNC_FILE_RANGE_WRITE,
        );
    }
}

/// Frees the disk space of a range, which then reads as zeros. Only Linux has this, and not on every file system.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn punch_hole(file: &File, offset: u64, length: u64) {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{FallocateFlags, fallocate};
        _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length);
    }
}

pub use system::*;

#[cfg(unix)]
mod system {
    use super::*;
    use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};

    pub fn file_identity(metadata: &Metadata) -> FileIdentity {
        let nanoseconds = |seconds: i64, fraction: i64| seconds.saturating_mul(1_000_000_000).saturating_add(fraction);
        FileIdentity {
            device: metadata.dev(),
            inode: metadata.ino(),
            size: metadata.len(),
            modified_ns: nanoseconds(metadata.mtime(), metadata.mtime_nsec()),
            changed_ns: nanoseconds(metadata.ctime(), metadata.ctime_nsec()),
        }
    }

    /// The permission bits, with setuid, setgid and sticky.
    pub fn file_mode(metadata: &Metadata) -> u32 {
        metadata.mode() & 0o7777
    }

    /// Sets the permission bits of a file or folder, whatever the umask.
    pub fn set_file_mode(path: &Path, mode: u32) -> io::Result<()> {
        fs::set_permissions(path, fs::Permissions::from_mode(mode & 0o7777))
    }

    pub fn symlink(target: &Path, link: &Path) -> io::Result<()> {
        std::os::unix::fs::symlink(target, link)
    }

    /// Makes the names in a folder durable. Some network and shared file systems have no such call, and say so.
    pub fn sync_dir(path: &Path) -> io::Result<()> {
        sync_open_dir(&File::open(path)?)
    }

    pub fn sync_open_dir(folder: &File) -> io::Result<()> {
        match folder.sync_all() {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EINVAL | libc::ENOTSUP)) => Ok(()),
            outcome => outcome,
        }
    }

    /// What this user may still write on the disk that holds `path`.
    pub fn free_disk_bytes(path: &Path) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(path)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Makes a folder and its missing parents, for this user only. One that exists is left as it is.
    pub fn create_private_dir(path: &Path) -> io::Result<()> {
        explained(path, fs::DirBuilder::new().recursive(true).mode(0o700).create(path))
    }

    /// Options under which a new file is for this user only. The caller adds how to open it.
    pub fn private_file_options() -> OpenOptions {
        file_options_with_mode(0o600)
    }

    /// The same with any mode, which the umask narrows.
    pub fn file_options_with_mode(mode: u32) -> OpenOptions {
        let mut options = OpenOptions::new();
        options.mode(mode);
        options
    }
}

/// Windows has no mode bits: what is made under a user's profile is private by inheritance.
#[cfg(windows)]
mod system {
    use super::*;
    use std::os::windows::{ffi::OsStrExt, fs::MetadataExt};
    use std::ptr::null_mut;

    pub fn file_identity(metadata: &Metadata) -> FileIdentity {
        const TICKS_BEFORE_1970: i64 = 116_444_736_000_000_000;
        let nanoseconds = |ticks: u64| (ticks as i64 - TICKS_BEFORE_1970).wrapping_mul(100);
        FileIdentity {
            device: 0,
            inode: 0,
            size: metadata.len(),
            modified_ns: nanoseconds(metadata.last_write_time()),
            changed_ns: nanoseconds(metadata.creation_time()),
        }
    }

    pub fn file_mode(metadata: &Metadata) -> u32 {
        match (metadata.is_dir(), metadata.permissions().readonly()) {
            (true, _) => 0o755,
            (false, true) => 0o444,
            (false, false) => 0o644,
        }
    }

    pub fn set_file_mode(path: &Path, mode: u32) -> io::Result<()> {
        let mut permissions = fs::metadata(path)?.permissions();
        permissions.set_readonly(mode & 0o200 == 0);
        fs::set_permissions(path, permissions)
    }

    pub fn symlink(target: &Path, link: &Path) -> io::Result<()> {
        if link.with_file_name(target).is_dir() {
            std::os::windows::fs::symlink_dir(target, link)
        } else {
            std::os::windows::fs::symlink_file(target, link)
        }
    }

    /// NTFS journals names itself.
    pub fn sync_dir(_path: &Path) -> io::Result<()> {
        Ok(())
    }

    pub fn sync_open_dir(_folder: &std::fs::File) -> io::Result<()> {
        Ok(())
    }

    pub fn free_disk_bytes(path: &Path) -> io::Result<u64> {
        use windows_sys::Win32::Storage::FileSystem::GetDiskFreeSpaceExW;
        let wide: Vec<u16> = path.as_os_str().encode_wide().chain([0]).collect();
        let mut free = 0;
        // SAFETY: the name ends in a zero, and the two results that aren't wanted may be null.
        let done = unsafe { GetDiskFreeSpaceExW(wide.as_ptr(), &mut free, null_mut(), null_mut()) };
        if done == 0 { Err(io::Error::last_os_error()) } else { Ok(free) }
    }

    pub fn create_private_dir(path: &Path) -> io::Result<()> {
        fs::create_dir_all(path)
    }

    pub fn private_file_options() -> OpenOptions {
        OpenOptions::new()
    }

    pub fn file_options_with_mode(_mode: u32) -> OpenOptions {
        OpenOptions::new()
    }
}
