//! Reports the names that come and go anywhere on some disks, even in a folder that has just been made. That takes
//! Linux 5.17, `CAP_SYS_ADMIN` and a file system with handles.

use std::io;
use std::path::{Path, PathBuf};

/// Tells a folder from all others, also once it has been moved or removed.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct FolderKey(Vec<u8>);

/// A name comes with the key of the folder that it is in.
pub enum DiskChange {
    FileArrived(FolderKey, PathBuf),
    FolderMade(FolderKey, PathBuf, FolderKey),
    /// Either of these may be reported early, right after an earlier change of that name.
    FolderMoved(FolderKey),
    FolderRemoved(FolderKey),
    /// The system's queue had no room for some.
    Gap,
}

pub use system::DiskWatch;

#[cfg(target_os = "linux")]
mod system {
    use super::*;
    use std::ffi::CString;
    use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

    /// Twice what the system queues by default.
    const BATCH_MAX: usize = 32 << 10;
    const HANDLE_BYTES_MAX: usize = libc::MAX_HANDLE_SZ as usize;
    /// In a record, the handle follows a header and the disk's id.
    const HANDLE_AT: usize = 12;

    pub struct DiskWatch(OwnedFd);

    fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
    }

    impl DiskWatch {
        pub fn new() -> io::Result<Self> {
            let flags = libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_REPORT_DFID_NAME_TARGET;
            // SAFETY: the call takes only numbers, and nothing else owns the descriptor that it gives.
            Ok(Self(unsafe { OwnedFd::from_raw_fd(checked(libc::fanotify_init(flags, 0))?) }))
        }

        /// Watches the whole disk that this folder is on.
        pub fn add(&self, folder: &Path) -> io::Result<FolderKey> {
            let path = CString::new(crate::path_bytes(folder))?;
            let (flags, changes) = (
                libc::FAN_MARK_ADD | libc::FAN_MARK_FILESYSTEM,
                libc::FAN_CREATE | libc::FAN_MOVED_TO | libc::FAN_DELETE | libc::FAN_ONDIR,
            );
            // A `file_handle`: its length, its type and its bytes.
            let (mut handle, mut mount) = ([0_u32; 2 + HANDLE_BYTES_MAX / 4], 0);
            handle[0] = HANDLE_BYTES_MAX as u32;
            // SAFETY: the path ends in a zero, and the handle is aligned and has the room that it says.
            unsafe {
                let (here, handle) = (libc::AT_FDCWD, handle.as_mut_ptr());
                checked(
                    libc::syscall(libc::SYS_name_to_handle_at, here, path.as_ptr(), handle, &raw mut mount, 0) as _
                )?;
                checked(libc::fanotify_mark(self.0.as_raw_fd(), flags, changes, here, path.as_ptr()))?;
            }
            let bytes = Vec::from_iter(handle.into_iter().flat_map(u32::to_ne_bytes));
            split_key(&bytes).map(|(key, _)| key).ok_or(io::ErrorKind::InvalidData.into())
        }

        /// It doesn't wait.
        pub fn take(&self) -> Vec<DiskChange> {
            let (mut buffer, mut changes, mut count) = ([0; 16 << 10], Vec::new(), 0);
            while count < BATCH_MAX {
                let Ok(length @ 1..) = rustix::io::read(&self.0, &mut buffer) else { break };
                let mut rest = &buffer[..length];
                while let Some((event, later)) = field(rest, 0).and_then(|it| split(rest, u32::from_ne_bytes(it))) {
                    decode(event, &mut changes);
                    (rest, count) = (later, count + 1);
                }
            }
            changes
        }
    }

    fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
        bytes.get(at..)?.first_chunk().copied()
    }

    fn split(bytes: &[u8], length: u32) -> Option<(&[u8], &[u8])> {
        bytes.split_at_checked(length as usize).filter(|_| length > 0)
    }

    fn split_key(bytes: &[u8]) -> Option<(FolderKey, &[u8])> {
        let (handle, rest) = split(bytes, 8 + u32::from_ne_bytes(field(bytes, 0)?))?;
        Some((FolderKey(handle.into()), rest))
    }

    /// An event is a `fanotify_event_metadata`, and then records of type `fanotify_event_info_fid`.
    fn decode(event: &[u8], changes: &mut Vec<DiskChange>) -> Option<()> {
        let mask = u64::from_ne_bytes(field(event, 8)?);
        let is = |flags| mask & flags != 0;
        changes.extend(is(libc::FAN_Q_OVERFLOW).then_some(DiskChange::Gap));
        let (mut rest, mut place, mut own) = (event.get(u16::from_ne_bytes(field(event, 6)?).into()..)?, None, None);
        while let Some((record, later)) = field(rest, 2).and_then(|it| split(rest, u16::from_ne_bytes(it).into())) {
            let (key, name) = split_key(record.get(HANDLE_AT..)?)?;
            match record[0] {
                libc::FAN_EVENT_INFO_TYPE_DFID_NAME => place = Some((key, name.split(|&byte| byte == 0).next()?)),
                libc::FAN_EVENT_INFO_TYPE_FID => own = Some(key),
                _ => {}
            }
            rest = later;
        }
        let (parent, name) = place.map(|(parent, name)| (parent, crate::path_from_bytes(name)))?;
        if is(libc::FAN_ONDIR) {
            let own = own?;
            changes.extend(is(libc::FAN_CREATE).then(|| DiskChange::FolderMade(parent, name, own.clone())));
            changes.extend(is(libc::FAN_MOVED_TO).then(|| DiskChange::FolderMoved(own.clone())));
            changes.extend(is(libc::FAN_DELETE).then_some(DiskChange::FolderRemoved(own)));
        } else if is(libc::FAN_CREATE | libc::FAN_MOVED_TO) {
            changes.push(DiskChange::FileArrived(parent, name));
        }
        Some(())
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub struct DiskWatch;

    impl DiskWatch {
        pub fn new() -> io::Result<Self> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn add(&self, _folder: &Path) -> io::Result<FolderKey> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn take(&self) -> Vec<DiskChange> {
            Vec::new()
        }
    }
}
