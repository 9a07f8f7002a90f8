//! Reports the names that appear in some folders, to a process that has no runtime. Only Linux does.

use std::io;
use std::path::{Path, PathBuf};

/// Each has the number of its folder's watch.
pub enum Arrival {
    File(i32, PathBuf),
    Folder(i32, PathBuf),
    /// These are about the watched folder itself.
    Moved(i32),
    Removed(i32),
}

pub use system::ArrivalWatch;

#[cfg(target_os = "linux")]
mod system {
    use super::*;
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
    use std::mem::MaybeUninit;
    use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

    /// Twice what the system queues by default.
    const BATCH_MAX: usize = 32 << 10;

    pub struct ArrivalWatch(OwnedFd);

    impl ArrivalWatch {
        pub fn new() -> io::Result<Self> {
            Ok(Self(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?))
        }

        pub fn add(&self, folder: &Path) -> io::Result<i32> {
            let changes = WatchFlags::CREATE | WatchFlags::MOVED_TO | WatchFlags::MOVE_SELF;
            Ok(inotify::add_watch(&self.0, folder, changes | WatchFlags::ONLYDIR | WatchFlags::DONT_FOLLOW)?)
        }

        pub fn remove(&self, watch: i32) {
            _ = inotify::remove_watch(&self.0, watch);
        }

        /// It doesn't wait, and says nothing of what the system's queue had no room for.
        pub fn take(&self) -> Vec<Arrival> {
            let (mut buffer, mut arrivals) = ([MaybeUninit::uninit(); 4096], Vec::new());
            let mut reader = inotify::Reader::new(&self.0, &mut buffer);
            while arrivals.len() < BATCH_MAX || !reader.is_buffer_empty() {
                let Ok(event) = reader.next() else { break };
                arrivals.push(match event.file_name().map(|name| crate::path_from_bytes(name.to_bytes())) {
                    Some(name) if event.events().contains(ReadFlags::ISDIR) => Arrival::Folder(event.wd(), name),
                    Some(name) => Arrival::File(event.wd(), name),
                    None if event.events().contains(ReadFlags::MOVE_SELF) => Arrival::Moved(event.wd()),
                    None => Arrival::Removed(event.wd()),
                });
            }
            arrivals
        }

        pub(crate) fn descriptor(&self) -> Option<BorrowedFd<'_>> {
            Some(self.0.as_fd())
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub struct ArrivalWatch;

    impl ArrivalWatch {
        pub fn new() -> io::Result<Self> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn add(&self, _folder: &Path) -> io::Result<i32> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn remove(&self, _watch: i32) {}

        pub fn take(&self) -> Vec<Arrival> {
            Vec::new()
        }

        #[cfg(unix)]
        pub(crate) fn descriptor(&self) -> Option<std::os::fd::BorrowedFd<'_>> {
            None
        }
    }
}
