//! Reports what happens to the files in some folders, in the order that it happens. Only Linux does.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    /// It is about to be opened, unless it is a link.
    Created,
    /// It was moved here, or was here before its folder was watched.
    Arrived,
    Opened,
    /// Only for [`FolderWatch::await_write`]. All writes would soon fill the system's queue.
    Written,
    /// By one who could only read it.
    Closed,
    ClosedByWriter,
    /// Its mode, owner or times were set.
    Relabelled,
    Removed,
    NewFolder,
    FolderRelabelled,
    FolderMovedAway,
}

pub use system::{FolderWatch, has_writer, is_unused};

#[cfg(target_os = "linux")]
mod system {
    use super::*;
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
    use rustix::fs::{Mode, OFlags};
    use std::collections::HashMap;
    use std::mem::MaybeUninit;
    use std::os::fd::{AsRawFd, OwnedFd};
    use tokio::io::{Interest, unix::AsyncFd};

    /// So that a command that never rests can't keep a call from returning.
    const BATCH_CHANGES_MAX: usize = 4096;

    /// Whether anybody has a file open for writing. False if its disk can't say.
    pub fn has_writer(path: &Path) -> bool {
        try_lease(path, libc::F_RDLCK).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    /// Whether nobody has a file open at all. False if its disk can't say.
    pub fn is_unused(path: &Path) -> bool {
        try_lease(path, libc::F_WRLCK).is_ok()
    }

    /// A read lease is refused while there is a writer, and a write lease while there is a reader too.
    fn try_lease(path: &Path, kind: libc::c_int) -> io::Result<()> {
        const F_SETSIG: libc::c_int = 10;
        if !path.symlink_metadata()?.is_file() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = rustix::fs::open(path, flags, Mode::empty())?;
        // SAFETY: these calls take only numbers, and the descriptor is open.
        unsafe {
            // One who opens it meanwhile sends a signal that is ignored.
            libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG);
            if libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, kind) != 0 {
                return Err(io::Error::last_os_error());
            }
            libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_UNLCK);
        }
        Ok(())
    }

    pub struct FolderWatch {
        queue: AsyncFd<OwnedFd>,
        /// The name that each watched folder was given.
        names: HashMap<i32, PathBuf>,
    }

    impl FolderWatch {
        /// It must be made within a tokio runtime.
        pub fn new() -> io::Result<Self> {
            let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
            // SAFETY: an `OwnedFd` keeps its descriptor open and the same, and it is never replaced.
            let queue = unsafe { AsyncFd::register_with_interest(queue, Interest::READABLE) }?;
            Ok(Self { queue, names: HashMap::new() })
        }

        /// Its entries are reported under `name`. Gives false if they already were.
        pub fn add(&mut self, folder: &Path, name: PathBuf) -> io::Result<bool> {
            let names = WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
            let uses = WatchFlags::OPEN | WatchFlags::ATTRIB | WatchFlags::CLOSE;
            let rules = WatchFlags::ONLYDIR | WatchFlags::DONT_FOLLOW | WatchFlags::EXCL_UNLINK;
            let watch = inotify::add_watch(&self.queue, folder, names | uses | rules)?;
            Ok(self.names.insert(watch, name.clone()) != Some(name))
        }

        /// Reports the next write to a file.
        pub fn await_write(&mut self, file: &Path, name: PathBuf) -> io::Result<()> {
            let flags = WatchFlags::MODIFY | WatchFlags::ONESHOT | WatchFlags::DONT_FOLLOW;
            self.names.insert(inotify::add_watch(&self.queue, file, flags)?, name);
            Ok(())
        }

        /// Reports nothing more of what was added under this name, or below it.
        pub fn forget(&mut self, top: &Path) {
            for (watch, _) in self.names.extract_if(|_, name| name.starts_with(top)) {
                _ = inotify::remove_watch(&self.queue, watch);
            }
        }

        /// Returns when there may be changes. Take them until there are none.
        pub async fn changed(&self) -> io::Result<()> {
            self.queue.readable().await.map(|mut readiness| readiness.clear_ready())
        }

        /// `None` if nothing has happened. It doesn't wait.
        pub fn take(&mut self) -> io::Result<Option<Vec<(PathBuf, Change)>>> {
            let (mut buffer, mut changes) = ([MaybeUninit::uninit(); 4096], Vec::new());
            let mut reader = inotify::Reader::new(&self.queue, &mut buffer);
            while changes.len() < BATCH_CHANGES_MAX || !reader.is_buffer_empty() {
                let event = match reader.next() {
                    Err(rustix::io::Errno::AGAIN) => break,
                    event => event?,
                };
                let is = |flags| event.events().intersects(flags);
                let change = match () {
                    () if is(ReadFlags::QUEUE_OVERFLOW) => return Err(rustix::io::Errno::NOBUFS.into()),
                    () if is(ReadFlags::ISDIR) && is(ReadFlags::CREATE | ReadFlags::MOVED_TO) => Change::NewFolder,
                    () if is(ReadFlags::ISDIR) && is(ReadFlags::MOVED_FROM) => Change::FolderMovedAway,
                    () if is(ReadFlags::ISDIR) && is(ReadFlags::ATTRIB) => Change::FolderRelabelled,
                    () if is(ReadFlags::ISDIR) => continue,
                    () if is(ReadFlags::IGNORED) => {
                        self.names.remove(&event.wd());
                        continue;
                    }
                    () if is(ReadFlags::CREATE) => Change::Created,
                    () if is(ReadFlags::MOVED_TO) => Change::Arrived,
                    () if is(ReadFlags::OPEN) => Change::Opened,
                    () if is(ReadFlags::MODIFY) => Change::Written,
                    () if is(ReadFlags::CLOSE_NOWRITE) => Change::Closed,
                    () if is(ReadFlags::CLOSE_WRITE) => Change::ClosedByWriter,
                    () if is(ReadFlags::ATTRIB) => Change::Relabelled,
                    () => Change::Removed,
                };
                match (self.names.get(&event.wd()), event.file_name()) {
                    (Some(folder), Some(name)) => {
                        changes.push((folder.join(crate::path_from_bytes(name.to_bytes())), change));
                    }
                    (Some(file), None) if change == Change::Written => changes.push((file.clone(), change)),
                    _ => {}
                }
            }
            Ok(Some(changes).filter(|changes| !changes.is_empty()))
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub fn has_writer(_path: &Path) -> bool {
        false
    }

    pub fn is_unused(_path: &Path) -> bool {
        false
    }

    pub struct FolderWatch;

    impl FolderWatch {
        pub fn new() -> io::Result<Self> {
            Ok(Self)
        }

        pub fn add(&mut self, _folder: &Path, _name: PathBuf) -> io::Result<bool> {
            Ok(true)
        }

        pub fn await_write(&mut self, _file: &Path, _name: PathBuf) -> io::Result<()> {
            Ok(())
        }

        pub fn forget(&mut self, _top: &Path) {}

        pub async fn changed(&self) -> io::Result<()> {
            std::future::pending().await
        }

        pub fn take(&mut self) -> io::Result<Option<Vec<(PathBuf, Change)>>> {
            Ok(None)
        }
    }
}
