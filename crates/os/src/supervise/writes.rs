//! Hears of each write to some files, under whichever name and whatever their times say afterwards. Only Linux does.
//!
//! It doesn't hear of one through a mapping, but of the closing of each file that was open for writing.

use std::io;
use std::path::{Path, PathBuf};

pub use system::WriteWatch;

/// Says whether a file may have been written through a mapping.
pub type IsSuspect<'a> = &'a (dyn Fn(&Path) -> io::Result<bool> + Sync);

#[cfg(target_os = "linux")]
mod system {
    use super::*;
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
    use rustix::io::Errno;
    use std::collections::BTreeSet;
    use std::mem::MaybeUninit;
    use std::os::fd::OwnedFd;
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixDatagram};
    use std::sync::{Mutex, PoisonError};

    /// Each takes a descriptor.
    const PORTIONS_MAX: usize = 64;

    /// Dropping it blocks for a moment.
    pub struct WriteWatch {
        queue: OwnedFd,
        _portions: Vec<UnixDatagram>,
        heard: Mutex<Heard>,
    }

    #[derive(Default)]
    struct Heard {
        written: BTreeSet<i32>,
        closed: BTreeSet<i32>,
        has_gap: bool,
    }

    fn allowance(name: &str) -> io::Result<usize> {
        std::fs::read_to_string(format!("/proc/sys/fs/inotify/{name}"))?.trim().parse().map_err(io::Error::other)
    }

    /// Commands and `emit` need inotify too, so all of a user's engines together take a quarter of its queues and half of its
    /// watches. A portion of those is held as a socket's name, which is freed however its process ends.
    fn claim_portions(files: usize) -> io::Result<Vec<UnixDatagram>> {
        let portions = (allowance("max_user_instances")? / 4).min(PORTIONS_MAX);
        let files_each = allowance("max_user_watches")? / 2 / portions.max(1);
        let needed = Some(files.div_ceil(files_each.max(1))).filter(|&it| it <= portions).ok_or(Errno::NOSPC)?;
        let user = rustix::process::geteuid().as_raw();
        let claim = |number| {
            let name = SocketAddr::from_abstract_name(format!("offshoot-inotify-{user}-{number}")).ok()?;
            UnixDatagram::bind_addr(&name).ok()
        };
        let claimed = Vec::from_iter((0..portions).filter_map(claim).take(needed));
        if needed > 0 && claimed.len() == needed { Ok(claimed) } else { Err(Errno::NOSPC.into()) }
    }

    impl WriteWatch {
        /// It has room for this many files.
        pub fn new(files: usize) -> io::Result<Self> {
            let _portions = claim_portions(files)?;
            let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
            Ok(Self { queue, _portions, heard: Mutex::default() })
        }

        pub fn add(&self, file: &Path) -> io::Result<()> {
            self.number_of(file).map(drop)
        }

        /// All names of a file have the same.
        fn number_of(&self, file: &Path) -> io::Result<i32> {
            Ok(inotify::add_watch(
                &self.queue,
                file,
                WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::DONT_FOLLOW,
            )?)
        }

        /// Whether any write has returned since its file was added.
        pub fn has_heard(&self) -> io::Result<bool> {
            let mut heard = self.heard.lock().unwrap_or_else(PoisonError::into_inner);
            let mut buffer = [MaybeUninit::uninit(); 4096];
            let mut reader = inotify::Reader::new(&self.queue, &mut buffer);
            while heard.written.is_empty() || !reader.is_buffer_empty() {
                match reader.next() {
                    Err(Errno::AGAIN) => break,
                    Err(error) => return Err(error.into()),
                    Ok(event) if event.events().contains(ReadFlags::MODIFY) => _ = heard.written.insert(event.wd()),
                    Ok(event) if event.events().contains(ReadFlags::CLOSE_WRITE) => _ = heard.closed.insert(event.wd()),
                    Ok(event) => heard.has_gap |= event.events().contains(ReadFlags::QUEUE_OVERFLOW),
                }
            }
            Ok(!heard.written.is_empty())
        }

        /// Once it [has heard](Self::has_heard) of a write, this is true of some file that was written.
        pub fn has_heard_of(&self, file: &Path) -> io::Result<bool> {
            let number = self.number_of(file)?;
            Ok(self.heard.lock().unwrap_or_else(PoisonError::into_inner).written.contains(&number))
        }

        /// Follows [`Self::has_heard`]. If any file is suspect, `find` looks for a changed one. With none, all are cleared.
        pub fn find_mapped_write(
            &self,
            find: impl FnOnce(IsSuspect) -> io::Result<Option<PathBuf>>,
        ) -> io::Result<Option<PathBuf>> {
            let mut heard = self.heard.lock().unwrap_or_else(PoisonError::into_inner);
            if heard.closed.is_empty() && !heard.has_gap {
                return Ok(None);
            }
            let changed = find(&|file| Ok(heard.has_gap || heard.closed.contains(&self.number_of(file)?)))?;
            if changed.is_none() {
                (heard.closed, heard.has_gap) = Default::default();
            }
            Ok(changed)
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub struct WriteWatch(std::convert::Infallible);

    impl WriteWatch {
        pub fn new(_files: usize) -> io::Result<Self> {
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

        pub fn find_mapped_write(
            &self,
            _find: impl FnOnce(IsSuspect) -> io::Result<Option<PathBuf>>,
        ) -> io::Result<Option<PathBuf>> {
            match self.0 {}
        }
    }
}
