//! Takes what a process that was just killed had held.
//!
//! A child that it was starting has a copy of each of its locks and sockets until that child's `exec`, so they may
//! outlive it by a moment.

use std::fs::{File, TryLockError};
use std::io;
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

fn outwait<E>(mut take: impl FnMut() -> Result<(), E>, is_held: impl Fn(&E) -> bool) -> Result<(), E> {
    let began = Instant::now();
    loop {
        match take() {
            Err(error) if is_held(&error) && began.elapsed() < WAIT_MAX => std::thread::sleep(PAUSE),
            result => return result,
        }
    }
}
