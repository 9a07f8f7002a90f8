//! What sinks and journals need of files: reads and writes at an offset, labels, and a sync of a whole disk.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

/// A descriptor on a file system. Linux reports to it every write there that has failed since it was opened, while a new
/// one would miss those that another process has been told of.
pub struct DiskWatch {
    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    folder: File,
    /// The system reports each only once.
    failure: Mutex<Option<i32>>,
}

impl DiskWatch {
    /// `None` unless the file system that holds `folder` is known to report failed writes to a sync of all of it. FUSE may
    /// do nothing, and overlayfs keeps those of the disk beneath to itself.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn begin(folder: &Path) -> Option<Self> {
        #[cfg(target_os = "linux")]
        {
            use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC};
            // Earlier kernels drop some or all of the errors of `syncfs`.
            const KERNEL_MIN: [u32; 2] = [5, 17];
            let system = rustix::system::uname();
            let release = system.release().to_string_lossy();
            let version = release.split(|it: char| !it.is_ascii_digit()).map_while(|part| part.parse::<u32>().ok());
            let known = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, TMPFS_MAGIC];
            let kind = rustix::fs::statfs(folder).ok()?.f_type;
            if version.ge(KERNEL_MIN) && known.iter().any(|&known| known as u32 == kind as u32) {
                return Some(Self { folder: File::open(folder).ok()?, failure: Mutex::default() });
            }
        }
        None
    }

    /// Makes all that was written since the watch began durable. Once it has failed, it always does.
    pub fn sync(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        return self.remember(|| Ok(rustix::fs::syncfs(&self.folder)?));
        #[cfg(not(target_os = "linux"))]
        self.remember(|| Err(io::ErrorKind::Unsupported.into()))
    }

    fn remember(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut failure = self.failure.lock().unwrap_or_else(PoisonError::into_inner);
        let outcome = failure.map_or_else(sync, |code| Err(io::Error::from_raw_os_error(code)));
        outcome.inspect_err(|error| *failure = error.raw_os_error())
    }
}

/// How many files this process may have open.
pub fn open_file_limit() -> u64 {
    #[cfg(unix)]
    return rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    #[cfg(windows)]
    u64::MAX
}

/// Has a plain file read from the disk again, but for what is yet to be written there. Only Linux has this.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn forget_cached(path: &Path) {
    #[cfg(target_os = "linux")]
    if path.is_file()
        && let Ok(file) = File::open(path)
    {
        _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

/// Whether this process, or the machine, has as many files open as it may.
pub fn is_out_of_descriptors(error: &io::Error) -> bool {
    #[cfg(unix)]
    let codes = [libc::EMFILE, libc::ENFILE];
    #[cfg(windows)]
    let codes = [windows_sys::Win32::Foundation::ERROR_TOO_MANY_OPEN_FILES as i32];
    error.raw_os_error().is_some_and(|code| codes.contains(&code))
}

pub use system::*;

#[cfg(unix)]
mod system {
    use super::*;
    use rustix::buffer::spare_capacity;
    use rustix::io::{Errno, pread, retry_on_intr};
    use std::os::unix::fs::MetadataExt;

    const LABEL_NAME: &str = "user.offshoot";
    #[cfg(target_os = "linux")]
    const NO_LABEL: Errno = Errno::NODATA;
    #[cfg(not(target_os = "linux"))]
    const NO_LABEL: Errno = Errno::NOATTR;

    /// Reads `length` bytes into fresh memory that isn't zeroed first. Fewer mean that the file ends there.
    pub fn read_at(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut data = Vec::with_capacity(length);
        while data.len() < length {
            let at = offset + data.len() as u64;
            if retry_on_intr(|| pread(file, spare_capacity(&mut data), at))? == 0 {
                break;
            }
        }
        data.truncate(length);
        Ok(data)
    }

    pub fn write_at(file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
        std::os::unix::fs::FileExt::write_all_at(file, data, offset)
    }

    /// Whether a file has the owner, group and ACL of another, and gives nobody else more rights.
    pub fn is_no_more_open(file: &Path, other: &Path) -> io::Result<bool> {
        const ACL_BYTES_MAX: usize = 64 << 10;
        let acl = |path: &Path| {
            ["system.posix_acl_access", "system.nfs4_acl"].map(|name| {
                let mut acl = Vec::with_capacity(ACL_BYTES_MAX);
                rustix::fs::getxattr(path, name, spare_capacity(&mut acl)).ok().map(|_| acl)
            })
        };
        let (own, limit) = (file.metadata()?, other.metadata()?);
        let has_same_owners = (own.uid(), own.gid()) == (limit.uid(), limit.gid());
        Ok(has_same_owners && own.mode() & 0o077 & !limit.mode() == 0 && acl(file) == acl(other))
    }

    /// Attaches a few bytes to a file, which stay with it when it is renamed. Not every file system can.
    pub fn set_label(file: &File, label: &[u8]) -> io::Result<()> {
        Ok(rustix::fs::fsetxattr(file, LABEL_NAME, label, rustix::fs::XattrFlags::empty())?)
    }

    /// A file's label, of at most 64 bytes. An error means that there is no telling.
    pub fn label(path: &Path) -> io::Result<Option<Vec<u8>>> {
        let mut label = Vec::with_capacity(64);
        match rustix::fs::lgetxattr(path, LABEL_NAME, spare_capacity(&mut label)) {
            Ok(_) => Ok(Some(label)),
            Err(NO_LABEL) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

#[cfg(windows)]
mod system {
    use super::*;
    use std::os::windows::fs::FileExt;

    pub fn read_at(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (mut data, mut filled) = (vec![0; length], 0);
        while filled < length {
            match file.seek_read(&mut data[filled..], offset + filled as u64)? {
                0 => break,
                count => filled += count,
            }
        }
        data.truncate(filled);
        Ok(data)
    }

    pub fn write_at(file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut written = 0;
        while written < data.len() {
            match file.seek_write(&data[written..], offset + written as u64)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => written += count,
            }
        }
        Ok(())
    }

    pub fn is_no_more_open(_file: &Path, _other: &Path) -> io::Result<bool> {
        Ok(true)
    }

    pub fn set_label(_file: &File, _label: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn label(_path: &Path) -> io::Result<Option<Vec<u8>>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn no_sync_of_a_disk_succeeds_after_one_has_failed() {
        let watch = DiskWatch { folder: File::open(".").unwrap(), failure: Mutex::default() };
        assert!(watch.remember(|| Ok(())).is_ok());
        assert!(watch.remember(|| Err(io::Error::from_raw_os_error(libc::EIO))).is_err());
        assert_eq!(watch.sync().unwrap_err().raw_os_error(), Some(libc::EIO));
    }
}
