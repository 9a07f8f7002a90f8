//! Locks on a file that keep out only other locks. Those of the standard library keep out reading and writing too, on
//! Windows.

use std::fs::{File, TryLockError};
use std::io;

pub use system::{try_lock_advisory, unlock_advisory};

#[cfg(unix)]
mod system {
    use super::*;

    pub fn try_lock_advisory(file: &File) -> Result<(), TryLockError> {
        file.try_lock()
    }

    pub fn unlock_advisory(file: &File) -> io::Result<()> {
        file.unlock()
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
        // SAFETY: the handle is open, and the call touches no memory.
        if unsafe { LockFile(file.as_raw_handle(), 0, OFFSET_HIGH_HALF, 1, 0) } != 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        let is_held = error.raw_os_error() == Some(ERROR_LOCK_VIOLATION as i32);
        Err(if is_held { TryLockError::WouldBlock } else { TryLockError::Error(error) })
    }

    pub fn unlock_advisory(file: &File) -> io::Result<()> {
        // SAFETY: likewise.
        let done = unsafe { UnlockFile(file.as_raw_handle(), 0, OFFSET_HIGH_HALF, 1, 0) };
        if done == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }
}
