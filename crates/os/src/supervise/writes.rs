//! Hears of each write to some files, under whichever name and whatever their times say afterwards. Only Linux does.
//!
//! It doesn't hear of one through a mapping.

use std::io;
use std::path::Path;

pub use system::WriteWatch;

#[cfg(target_os = "linux")]
mod system {
    use super::*;
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
    use rustix::io::Errno;
    use std::collections::BTreeSet;
    use std::mem::MaybeUninit;
    use std::os::fd::OwnedFd;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::{Mutex, PoisonError};

    /// One watch takes at most one of this many parts of its user's allowance, which commands need too.
    const ALLOWANCE_PARTS: usize = 8;

    /// Dropping it blocks for a moment.
    pub struct WriteWatch {
        queue: OwnedFd,
        files_max: usize,
        files: AtomicUsize,
        written: Mutex<BTreeSet<i32>>,
    }

    impl WriteWatch {
        pub fn new() -> io::Result<Self> {
            let allowance = std::fs::read_to_string("/proc/sys/fs/inotify/max_user_watches")?;
            let files_max = allowance.trim().parse::<usize>().map_err(io::Error::other)? / ALLOWANCE_PARTS;
            let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
            Ok(Self { queue, files_max, files: 0.into(), written: Mutex::default() })
        }

        pub fn add(&self, file: &Path) -> io::Result<()> {
            if self.files.fetch_add(1, Ordering::Relaxed) >= self.files_max {
                return Err(Errno::NOSPC.into());
            }
            self.number_of(file).map(drop)
        }

        /// All names of a file have the same.
        fn number_of(&self, file: &Path) -> io::Result<i32> {
            Ok(inotify::add_watch(&self.queue, file, WatchFlags::MODIFY | WatchFlags::DONT_FOLLOW)?)
        }

        /// Whether any write has returned since its file was added.
        pub fn has_heard(&self) -> io::Result<bool> {
            let mut written = self.written.lock().unwrap_or_else(PoisonError::into_inner);
            let mut buffer = [MaybeUninit::uninit(); 4096];
            let mut reader = inotify::Reader::new(&self.queue, &mut buffer);
            while written.is_empty() || !reader.is_buffer_empty() {
                match reader.next() {
                    Err(Errno::AGAIN) => break,
                    Err(error) => return Err(error.into()),
                    Ok(event) => written.extend(event.events().contains(ReadFlags::MODIFY).then_some(event.wd())),
                }
            }
            Ok(!written.is_empty())
        }

        /// Once it [has heard](Self::has_heard) of a write, this is true of some file that was written.
        pub fn has_heard_of(&self, file: &Path) -> io::Result<bool> {
            let number = self.number_of(file)?;
            Ok(self.written.lock().unwrap_or_else(PoisonError::into_inner).contains(&number))
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub struct WriteWatch(std::convert::Infallible);

    impl WriteWatch {
        pub fn new() -> io::Result<Self> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn add(&self, _file: &Path) -> io::Result<()> {
            match self.0 {}
        }

        pub fn has_heard(&self) -> io::Result<bool> {
            match self.0 {}
        }

        pub fn has_heard_of(&self, _file: &Path) -> io::Result<bool> {
            match self.0 {}
        }
    }
}
