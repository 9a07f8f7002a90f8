//! Keeps other processes from opening a file, even root's. Outside its namespace, they would take a mount's stub for the file.
//!
//! A socket can't be opened either, but `find -type f` would pass over whatever is mounted on one.

use std::ffi::CString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

/// The fanotify group that the system asks about each opening.
static GROUP: Mutex<Option<Arc<File>>> = Mutex::new(None);

/// It holds until the file is removed, or this process ends.
pub fn bar_others(path: &Path) -> io::Result<()> {
    let mut group = GROUP.lock().unwrap_or_else(PoisonError::into_inner);
    let started = group.take().map_or_else(start, Ok)?;
    mark(group.insert(started), libc::FAN_MARK_ADD, path)
}

pub fn admit_others(path: &Path) -> io::Result<()> {
    let group = GROUP.lock().unwrap_or_else(PoisonError::into_inner);
    match group.iter().try_for_each(|group| mark(group, libc::FAN_MARK_REMOVE, path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn mark(group: &File, change: libc::c_uint, path: &Path) -> io::Result<()> {
    let (path, flags) = (CString::new(crate::path_bytes(path))?, change | libc::FAN_MARK_DONT_FOLLOW);
    // SAFETY: the descriptor is open, and the path ends in a zero.
    match unsafe { libc::fanotify_mark(group.as_raw_fd(), flags, libc::FAN_OPEN_PERM, libc::AT_FDCWD, path.as_ptr()) } {
        0 => Ok(()),
        _ => Err(last_error()),
    }
}

fn last_error() -> io::Error {
    let error = io::Error::last_os_error();
    io::Error::new(error.kind(), format!("fanotify: {error}"))
}

fn start() -> io::Result<Arc<File>> {
    // With a full queue, openings would be allowed.
    let flags = libc::FAN_CLASS_CONTENT | libc::FAN_CLOEXEC | libc::FAN_UNLIMITED_QUEUE | libc::FAN_UNLIMITED_MARKS;
    // SAFETY: it takes only numbers, and nothing else owns the descriptor that it gives.
    let group = match unsafe { libc::fanotify_init(flags, (libc::O_RDONLY | libc::O_CLOEXEC) as _) } {
        ..0 => return Err(last_error()),
        // SAFETY: as above.
        number => Arc::new(unsafe { File::from_raw_fd(number) }),
    };
    let own = group.clone();
    let answer_all = move || {
        loop {
            _ = answer(&own);
        }
    };
    std::thread::Builder::new().name("stubs".into()).spawn(answer_all).map(|_| group)
}

/// The system refuses an opening that it can't tell of.
fn answer(mut group: &File) -> io::Result<()> {
    let mut event = std::mem::MaybeUninit::<libc::fanotify_event_metadata>::uninit();
    // SAFETY: it writes at most the event's size.
    if unsafe { libc::read(group.as_raw_fd(), event.as_mut_ptr().cast(), size_of_val(&event)) } <= 0 {
        return Err(last_error());
    }
    // SAFETY: events are read whole, and each brings a new descriptor, since the queue can't overflow.
    let (opener, file) = unsafe { (event.assume_init().pid, OwnedFd::from_raw_fd(event.assume_init().fd)) };
    let verdict = if opener as u32 == std::process::id() { libc::FAN_ALLOW } else { libc::FAN_DENY };
    group.write_all([file.as_raw_fd().to_ne_bytes(), verdict.to_ne_bytes()].as_flattened())
}
