//! What sinks and journals need of files: reads and writes at an offset, labels, and a sync of a whole disk.

use std::fs::File;
use std::io;
use std::path::Path;

/// Whether [`sync_disk_of`] is known to work on the file system that holds `folder`. Others, such as FUSE, may report
/// success and do nothing.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn can_sync_disk_of(folder: &Path) -> bool {
    #[cfg(target_os = "linux")]
    {
        use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC};
        let known = [
            EXT4_SUPER_MAGIC,
            libc::XFS_SUPER_MAGIC,
            BTRFS_SUPER_MAGIC,
            F2FS_SUPER_MAGIC,
            OVERLAYFS_SUPER_MAGIC,
            TMPFS_MAGIC,
        ];
        rustix::fs::statfs(folder).is_ok_and(|disk| known.iter().any(|&kind| kind as u32 == disk.f_type as u32))
    }
    #[cfg(not(target_os = "linux"))]
    false
}

/// A descriptor on each file system, by its device. Linux reports to it every write that has failed since it was opened,
/// while a new one would miss those that another process has been told of.
#[cfg(target_os = "linux")]
fn witness_of(folder: &Path) -> io::Result<std::sync::Arc<File>> {
    use std::collections::{BTreeMap, btree_map::Entry};
    use std::sync::{Arc, Mutex, PoisonError};
    static WITNESSES: Mutex<BTreeMap<u64, Arc<File>>> = Mutex::new(BTreeMap::new());
    let device = crate::file_identity(&folder.metadata()?).device;
    Ok(match WITNESSES.lock().unwrap_or_else(PoisonError::into_inner).entry(device) {
        Entry::Occupied(known) => known.get().clone(),
        Entry::Vacant(place) => place.insert(File::open(folder)?.into()).clone(),
    })
}

/// Call it before writing what [`sync_disk_of`] is to vouch for. A folder that can't be opened fails that instead.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn watch_disk_of(folder: &Path) {
    #[cfg(target_os = "linux")]
    drop(witness_of(folder));
}

/// Makes everything durable on the file system that holds `folder`.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn sync_disk_of(folder: &Path) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::fs::syncfs(witness_of(folder)?)?);
    #[cfg(not(target_os = "linux"))]
    return Err(io::ErrorKind::Unsupported.into());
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
