//! Reports the files that are renamed into some folders, in order. Only Linux does.

use std::io;
use std::path::{Path, PathBuf};

pub use system::RenameWatch;

pub enum Change {
    Renamed {
        path: PathBuf,
        is_folder: bool,
        /// The same as in the [`Change::Left`] of its old name.
        rename: u32,
    },
    /// A file was removed, or renamed.
    Left { path: PathBuf, rename: Option<u32> },
}

#[cfg(target_os = "linux")]
mod system {
    use super::*;
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
    use rustix::io::Errno;
    use std::collections::HashMap;
    use std::mem::MaybeUninit;
    use std::os::fd::OwnedFd;
    use tokio::io::{Interest, unix::AsyncFd};

    /// What the system queues by default. It keeps a command that never rests from holding up a call.
    const BATCH_MAX: usize = 16 << 10;

    pub struct RenameWatch {
        queue: AsyncFd<OwnedFd>,
        names: HashMap<i32, PathBuf>,
    }

    impl RenameWatch {
        /// It must be made within a tokio runtime.
        pub fn new() -> io::Result<Self> {
            let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
            // SAFETY: an `OwnedFd` keeps its descriptor open and the same, and it is never replaced.
            let queue = unsafe { AsyncFd::register_with_interest(queue, Interest::READABLE) }?;
            Ok(Self { queue, names: HashMap::new() })
        }

        /// Its files are reported under `name`.
        pub fn add(&mut self, folder: &Path, name: PathBuf) -> io::Result<()> {
            let events = WatchFlags::MOVED_TO | WatchFlags::MOVE_SELF | WatchFlags::DELETE_SELF;
            self.names.insert(inotify::add_watch(&self.queue, folder, events)?, name);
            Ok(())
        }

        /// Also reports the files that leave a folder which has been added.
        pub fn add_departures(&self, folder: &Path) -> io::Result<()> {
            inotify::add_watch(
                &self.queue,
                folder,
                WatchFlags::DELETE | WatchFlags::MOVED_FROM | WatchFlags::MASK_ADD,
            )?;
            Ok(())
        }

        /// Returns when there may be renames. Take them until there are none.
        pub async fn readable(&self) -> io::Result<()> {
            self.queue.readable().await.map(|mut readiness| readiness.clear_ready())
        }

        /// It doesn't wait, and fails once renames may go unreported.
        pub fn take_changes(&self) -> io::Result<Vec<Change>> {
            let (mut buffer, mut changes) = ([MaybeUninit::uninit(); 4096], Vec::new());
            let mut reader = inotify::Reader::new(&self.queue, &mut buffer);
            while changes.len() < BATCH_MAX || !reader.is_buffer_empty() {
                let event = match reader.next() {
                    Err(Errno::AGAIN) => break,
                    event => event?,
                };
                // Only the queue's overflow has no folder.
                let folder = self.names.get(&event.wd()).ok_or(Errno::NOBUFS)?;
                let gone = || io::Error::other(format!("the folder `{}` was removed or moved", folder.display()));
                let name = event.file_name().ok_or_else(gone)?;
                let path = folder.join(crate::path_from_bytes(name.to_bytes()));
                let (is_folder, rename) = (event.events().contains(ReadFlags::ISDIR), event.cookie());
                if event.events().contains(ReadFlags::MOVED_TO) {
                    changes.push(Change::Renamed { path, is_folder, rename });
                } else if !is_folder {
                    let rename = event.events().contains(ReadFlags::MOVED_FROM).then_some(rename);
                    changes.push(Change::Left { path, rename });
                }
            }
            Ok(changes)
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub struct RenameWatch;

    impl RenameWatch {
        pub fn new() -> io::Result<Self> {
            Ok(Self)
        }

        pub fn add(&mut self, _folder: &Path, _name: PathBuf) -> io::Result<()> {
            Ok(())
        }

        pub fn add_departures(&self, _folder: &Path) -> io::Result<()> {
            Ok(())
        }

        pub async fn readable(&self) -> io::Result<()> {
            std::future::pending().await
        }

        pub fn take_changes(&self) -> io::Result<Vec<Change>> {
            Ok(Vec::new())
        }
    }
}
