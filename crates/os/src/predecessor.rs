//! Takes what a process that was just killed had held.
//!
//! A child that it was starting has a copy of each of its locks and sockets until that child's `exec`, so they may
//! outlive it by a moment.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

/// Far longer than an `exec` on a busy machine. It also delays each refusal.
const WAIT_MAX: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(10);

/// Like `try_lock`, but it fails only if the holder stays.
pub fn lock_after_predecessor(file: &File) -> Result<(), TryLockError> {
    outwait(|| file.try_lock(), |error| matches!(error, TryLockError::WouldBlock))
}

/// Repeats `bind` for a moment, if its address is in use.
pub(crate) fn bind_after_predecessor(bind: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    outwait(bind, |error| error.kind() == io::ErrorKind::AddrInUse)
}

/// Shows that this process lives, by a lock of which no child gets a copy. It lasts until the process closes any
/// descriptor of the file, which must be open for reading.
pub fn keep_vigil(_file: &File) {
    #[cfg(unix)]
    let _ = rustix::fs::fcntl_lock(_file, rustix::fs::FlockOperation::NonBlockingLockShared);
}

/// Whether the file is there, and nobody keeps vigil on it. On Windows no lock outlives its holder, so it says no.
pub fn has_vigil_ended(_path: &Path) -> bool {
    #[cfg(unix)]
    if let Ok(file) = File::open(_path) {
        use rustix::process::{FlockType, fcntl_getlk};
        return matches!(fcntl_getlk(file, &FlockType::WriteLock.into()), Ok(None));
    }
    false
}

/// Repeats `take` for a moment, as long as its error says that a predecessor may hold what it wants.
pub fn outwait<T, E>(mut take: impl FnMut() -> Result<T, E>, is_held: impl Fn(&E) -> bool) -> Result<T, E> {
    let began = Instant::now();
    loop {
        match take() {
            Err(error) if is_held(&error) && began.elapsed() < WAIT_MAX => std::thread::sleep(PAUSE),
            result => return result,
        }
    }
}
