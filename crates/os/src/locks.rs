//! Locks on a file that keep out only other locks. Those of the standard library keep out reading and writing too, on
//! Windows.

use std::fs::{File, TryLockError};
use std::io;

pub use system::{try_lock_advisory, try_lock_apart, unlock_advisory, unlock_apart};

#[cfg(unix)]
mod system {
    use super::*;
    use std::os::fd::AsRawFd;

    /// A byte that no other program locks by itself.
    const OWN_BYTE: libc::off_t = libc::off_t::MAX - 0x0ff5;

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
        let mut lock = libc::flock { l_type, l_whence: libc::SEEK_SET as _, l_start: byte_of(key), l_len: 1, l_pid: 0 };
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
