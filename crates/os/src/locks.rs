//! Locks on a file that keep out only other locks. Those of the standard library keep out reading and writing too, on
//! Windows.

use std::fs::{File, TryLockError};
use std::io;

pub use system::{try_lock_advisory, try_lock_apart, unlock_advisory, unlock_apart};

/// A lock on one name in a folder, which holders with the same key share. Other programs' locks don't touch it. Where
/// folders have no locks, as on Windows, it is always granted.
pub struct NameLock(#[cfg_attr(windows, allow(dead_code))] Option<File>);

#[cfg(unix)]
mod system {
    use super::*;
    use std::os::fd::AsRawFd;

    /// A byte that no other program locks by itself.
    const OWN_BYTE: libc::off_t = libc::off_t::MAX - 0x0ff5;

    /// How many bytes of a folder stand for one name.
    const RANGE: libc::off_t = 1 << 33;

    /// They lie apart, since the system merges locks that touch.
    fn byte_of(key: u32) -> libc::off_t {
        OWN_BYTE - 2 * libc::off_t::from(key)
    }

    pub fn try_lock_advisory(file: &File) -> Result<(), TryLockError> {
        file.try_lock()
    }

    pub fn unlock_advisory(file: &File) -> io::Result<()> {
        file.unlock()
    }

    /// For a file that other programs may lock too. It gives `WouldBlock` only for another lock of this kind and key.
    pub fn try_lock_apart(file: &File, key: u32) -> Result<(), TryLockError> {
        loop {
            let error = match on_own_byte(file, key, libc::F_OFD_SETLK, libc::F_WRLCK as _) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => error,
                locked => return locked.map(drop).map_err(TryLockError::Error),
            };
            match on_own_byte(file, key, libc::F_OFD_GETLK, libc::F_WRLCK as _).map_err(TryLockError::Error)? {
                holder if holder.l_type == libc::F_UNLCK as libc::c_short => {}
                holder if holder.l_start == byte_of(key) => return Err(TryLockError::WouldBlock),
                _ => return Err(TryLockError::Error(error)),
            }
        }
    }

    pub fn unlock_apart(file: &File, key: u32) -> io::Result<()> {
        on_own_byte(file, key, libc::F_OFD_SETLK, libc::F_UNLCK as _).map(drop)
    }

    fn on_own_byte(file: &File, key: u32, command: libc::c_int, l_type: libc::c_short) -> io::Result<libc::flock> {
        on_bytes(file, (byte_of(key), 1), command, l_type)
    }

    impl NameLock {
        /// `None` while a holder with another key has it, or is asking for it too.
        ///
        /// A folder takes only shared locks. So each name has a range, each key locks a byte in it, and looks at the rest.
        pub fn try_take(folder: &std::path::Path, name: u16, key: u32) -> Option<Self> {
            let lock = Self(File::open(folder).ok());
            let Some(folder) = &lock.0 else { return Some(lock) };
            let start = (libc::off_t::from(name) + 1) * RANGE;
            let own = start + 1 + libc::off_t::from(key);
            let is_held = |bytes| has_holder(folder, bytes);
            _ = on_bytes(folder, (own, 1), libc::F_OFD_SETLK, libc::F_RDLCK as _);
            (!is_held((start, own - start)) && !is_held((own + 1, start + RANGE - own - 1))).then_some(lock)
        }

        pub fn is_any_held(folder: &std::path::Path) -> bool {
            File::open(folder).is_ok_and(|folder| has_holder(&folder, (RANGE, 0)))
        }
    }

    fn has_holder(folder: &File, bytes: (libc::off_t, libc::off_t)) -> bool {
        on_bytes(folder, bytes, libc::F_OFD_GETLK, libc::F_WRLCK as _)
            .is_ok_and(|holder| holder.l_type != libc::F_UNLCK as libc::c_short && holder.l_len == 1)
    }

    impl Drop for NameLock {
        /// Closing isn't enough, since a command that is being started has a copy of the descriptor.
        fn drop(&mut self) {
            _ = self.0.as_ref().map(|folder| on_bytes(folder, (0, 0), libc::F_OFD_SETLK, libc::F_UNLCK as _));
        }
    }

    fn on_bytes(
        file: &File,
        (l_start, l_len): (libc::off_t, libc::off_t),
        command: libc::c_int,
        l_type: libc::c_short,
    ) -> io::Result<libc::flock> {
        let mut lock = libc::flock { l_type, l_whence: libc::SEEK_SET as _, l_start, l_len, l_pid: 0 };
        // SAFETY: the descriptor is open, and these commands take a pointer to one such structure.
        let outcome = unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) };
        if outcome == -1 { Err(io::Error::last_os_error()) } else { Ok(lock) }
    }
}

/// It locks one byte, far beyond the end of any file.
#[cfg(windows)]
mod system {
    use super::*;
    use std::os::windows::io::AsRawHandle;
    use windows_sys::Win32::Foundation::ERROR_LOCK_VIOLATION;
    use windows_sys::Win32::Storage::FileSystem::{LockFile, UnlockFile};

    const OFFSET_HIGH_HALF: u32 = 1 << 30;

    impl NameLock {
        pub fn try_take(_folder: &std::path::Path, _name: u16, _key: u32) -> Option<Self> {
            Some(Self(None))
        }

        pub fn is_any_held(_folder: &std::path::Path) -> bool {
            false
        }
    }

    pub fn try_lock_advisory(file: &File) -> Result<(), TryLockError> {
        try_lock_apart(file, 0)
    }

    pub fn unlock_advisory(file: &File) -> io::Result<()> {
        unlock_apart(file, 0)
    }

    pub fn try_lock_apart(file: &File, key: u32) -> Result<(), TryLockError> {
        // SAFETY: the handle is open, and the call touches no memory.
        if unsafe { LockFile(file.as_raw_handle(), key, OFFSET_HIGH_HALF, 1, 0) } != 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        let is_held = error.raw_os_error() == Some(ERROR_LOCK_VIOLATION as i32);
        Err(if is_held { TryLockError::WouldBlock } else { TryLockError::Error(error) })
    }

    pub fn unlock_apart(file: &File, key: u32) -> io::Result<()> {
        // SAFETY: likewise.
        let done = unsafe { UnlockFile(file.as_raw_handle(), key, OFFSET_HIGH_HALF, 1, 0) };
        if done == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_locked_only_against_other_keys() {
        let folder = tempfile::tempdir().unwrap();
        let (take, foreign) = (|name, key| NameLock::try_take(folder.path(), name, key), File::open(&folder).unwrap());
        foreign.lock().unwrap();
        let held = take(1, 5).unwrap();
        assert!(take(1, 5).is_some() && take(2, 6).is_some());
        assert!([0, 4, 6, u32::MAX].into_iter().all(|key| take(1, key).is_none()));
        drop(held);
        assert!(take(1, 6).is_some());
    }
}
