//! Pipes whose engine end never blocks. They must be made within a tokio runtime.

use super::kernel;
use super::spare_core::has_spare_core;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};
use tokio::io::{Interest, unix::AsyncFd};

const SMALLEST_PIPE_BYTES: usize = 16 << 10;
const USUAL_PIPE_BYTES: usize = 64 << 10;
/// Enough for a writer to wake, and to fill the pipe.
const SPIN_MAX: Duration = Duration::from_micros(200);
/// A writer sleeps on a full pipe until a read has ended. After one of this size, it wakes while the rest is copied.
const WAKING_BYTES: usize = 4 << 10;

/// An end that can be sent to the guard.
pub struct PipeEnd(pub(in crate::supervise) OwnedFd);

/// The engine's end of a command's input.
pub struct PipeWriter(OwnEnd);

/// The engine's end of a command's output. A writer may lend its own pages with `vmsplice`, and fill them again once the
/// pipe has given them up. So this pipe has no porch, and keeps its size.
pub struct PipeReader {
    /// While it has one, each write wakes the runtime. It is dropped before the pipe.
    watch: Mutex<Option<Arc<AsyncFd<RawFd>>>>,
    pipe: OwnedFd,
}

struct OwnEnd {
    pipe: AsyncFd<OwnedFd>,
    /// The reading and the writing end of a private pipe, which a busy input's bytes pass through. The kernel locks a
    /// pipe while it copies, so a copy to the shared one would stop the command. Moving pages takes no time.
    porch: OnceLock<(OwnedFd, OwnedFd)>,
}

/// A pipe with a name in a folder. While this lives, the pipe keeps its bytes even if nobody else has it open.
pub struct NamedPipe {
    path: PathBuf,
    _reader: OwnedFd,
}

impl PipeEnd {
    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    /// The same for both ends of a pipe, in every process.
    pub fn identity(&self) -> u64 {
        rustix::fs::fstat(&self.0).map_or(0, |status| status.st_ino)
    }

    /// That of the named pipe at this path, if there is one.
    pub fn identity_at(path: &Path) -> Option<u64> {
        path.symlink_metadata().ok().filter(|it| it.file_type().is_fifo()).map(|it| it.ino())
    }

    /// Of a reading end.
    pub fn queued_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(&self.0).unwrap_or(0) as usize
    }

    /// Whether a write to this end would wait.
    pub fn is_full(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
    }
}

/// Tells whether a pipe still has a writer, without being one. Only Linux can.
pub struct PipeWatch(Option<OwnedFd>);

impl PipeWatch {
    pub fn new(end: &PipeEnd) -> io::Result<Self> {
        cfg!(target_os = "linux").then(|| reopen(&end.0, OFlags::RDONLY)).transpose().map(Self)
    }

    pub fn has_writer(&self) -> bool {
        self.0.as_ref().is_some_and(|reader| {
            poll(&mut [PollFd::new(reader, PollFlags::empty())], Some(&Timespec::default())) != Ok(1)
        })
    }
}

impl From<PipeEnd> for std::process::Stdio {
    fn from(end: PipeEnd) -> Self {
        end.0.into()
    }
}

impl PipeWriter {
    /// Also gives the command's end.
    pub fn new() -> io::Result<(Self, PipeEnd)> {
        let (reader, writer) = io::pipe()?;
        Ok((Self(OwnEnd::new(writer.into())?), PipeEnd(reader.into())))
    }

    /// The command sees the end of its input only once this copy is closed too.
    pub fn duplicate(&self) -> io::Result<PipeEnd> {
        self.0.pipe.get_ref().try_clone().map(PipeEnd)
    }

    /// Writes at least one byte. Fails with `BrokenPipe` once the command has closed its end. If it is
    /// cancelled, nothing more may be written.
    pub async fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let OwnEnd { pipe, porch } = &self.0;
        let Some((exit, entrance)) = porch.get() else {
            return pipe.async_io(Interest::WRITABLE, |pipe| Ok(rustix::io::writev(pipe, slices)?)).await;
        };
        let written = rustix::io::writev(entrance, slices)?;
        let mut left = written;
        while left > 0 {
            left -= pipe.async_io(Interest::WRITABLE, |pipe| kernel::move_pages(exit, pipe, left)).await?;
        }
        Ok(written)
    }

    pub fn is_empty(&self) -> bool {
        self.0.queued_bytes() == 0
    }

    /// Gives whether the system allowed it.
    pub fn grow(&self, bytes: usize) -> bool {
        self.0.grow(bytes)
    }
}

impl PipeReader {
    /// Also gives the command's end.
    pub fn new() -> io::Result<(Self, PipeEnd)> {
        let (reader, writer) = io::pipe()?;
        Ok((Self::of(reader.into())?, PipeEnd(writer.into())))
    }

    /// The same for a new pipe with a name in a folder.
    pub fn named(path: &Path) -> io::Result<(Self, PipeEnd)> {
        make_named(path)?;
        Ok((Self::of(open(path, OFlags::RDONLY)?)?, PipeEnd(open(path, OFlags::WRONLY)?)))
    }

    fn of(pipe: OwnedFd) -> io::Result<Self> {
        leave_room(&pipe)?;
        rustix::io::ioctl_fionbio(&pipe, true)?;
        Ok(Self { watch: Mutex::default(), pipe })
    }

    fn watch(&self) -> MutexGuard<'_, Option<Arc<AsyncFd<RawFd>>>> {
        self.watch.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn watched(&self) -> io::Result<Arc<AsyncFd<RawFd>>> {
        let mut watch = self.watch();
        // SAFETY: the pipe is never replaced, and outlives the watch and each borrower of it.
        let begin = || unsafe { AsyncFd::register_with_interest(self.pipe.as_raw_fd(), Interest::READABLE) };
        let current = watch.take().map_or_else(|| begin().map(Arc::new), Ok)?;
        Ok(watch.insert(current).clone())
    }

    /// Waits for bytes, and gives false if none can come any more.
    pub async fn readable(&self) -> io::Result<bool> {
        let watch = self.watched()?;
        loop {
            let mut readiness = watch.readable().await?;
            if self.queued_bytes() > 0 {
                return Ok(true);
            } else if readiness.ready().is_read_closed() {
                return Ok(false);
            }
            readiness.clear_ready();
        }
    }

    pub fn queued_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(&self.pipe).unwrap_or(0) as usize
    }

    /// Whether a write would wait. Only Linux tells a reader, so elsewhere that is assumed of a pipe that holds much.
    pub fn is_full(&self) -> bool {
        let queued = self.queued_bytes();
        let writer = (cfg!(target_os = "linux") && queued > 0).then(|| reopen(&self.pipe, OFlags::WRONLY));
        writer.and_then(Result::ok).map_or(queued >= SMALLEST_PIPE_BYTES, |writer| PipeEnd(writer).is_full())
    }

    /// Takes what is there now, up to `bytes_max`, and allocates only that much.
    pub fn read(&self, bytes_max: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.queued_bytes().min(bytes_max));
        if bytes.capacity() > 0 {
            rustix::io::read(&self.pipe, rustix::buffer::spare_capacity(&mut bytes))?;
        }
        Ok(bytes)
    }

    /// Blocks until it has taken `bytes_max`, the time is up, or no more can come. Nobody may be in [`Self::readable`].
    pub fn gather(&self, bytes_max: usize, time_max: Duration) -> io::Result<Vec<u8>> {
        *self.watch() = None;
        let (mut bytes, deadline) = (Vec::with_capacity(bytes_max), Instant::now() + time_max);
        let spin_max = if has_spare_core() { SPIN_MAX } else { Duration::ZERO };
        let mut warm_to = 0;
        while bytes.len() < bytes_max {
            // The writer stands still during a read, so that mustn't wait for memory. This does, while the pipe fills.
            if !spin_max.is_zero() {
                let (len, end) = (bytes.len(), bytes_max.min(bytes.len() + USUAL_PIPE_BYTES));
                let start = std::mem::replace(&mut warm_to, end).max(len);
                bytes.spare_capacity_mut()[start - len..end - len].fill(std::mem::MaybeUninit::new(0));
            }
            if !self.await_bytes(spin_max, deadline) {
                break;
            }
            let first_bytes = if spin_max.is_zero() { bytes_max } else { WAKING_BYTES };
            match self.read_more(&mut bytes, first_bytes)? {
                0 => break,
                count if count == first_bytes => _ = self.read_more(&mut bytes, bytes_max)?,
                _ => {}
            }
        }
        bytes.shrink_to_fit();
        Ok(bytes)
    }

    /// It polls, since a read would take the pipe's lock from the writer.
    fn await_bytes(&self, spin_max: Duration, deadline: Instant) -> bool {
        let began = Instant::now();
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let wait = if began.elapsed() < spin_max { Duration::ZERO } else { left };
            if poll(&mut [PollFd::new(&self.pipe, PollFlags::IN)], wait.try_into().ok().as_ref()) == Ok(1) {
                return true;
            }
            // The writer may have been woken on this very core.
            std::thread::yield_now();
        }
        false
    }

    /// Gives 0 if there is nothing to take now, or no room for it.
    fn read_more(&self, bytes: &mut Vec<u8>, count_max: usize) -> io::Result<usize> {
        let room = bytes.spare_capacity_mut();
        let count_max = count_max.min(room.len());
        let count = match rustix::io::read(&self.pipe, &mut room[..count_max]) {
            Err(rustix::io::Errno::AGAIN) => 0,
            result => result?.0.len(),
        };
        // SAFETY: the read has filled that much of the spare capacity.
        unsafe { bytes.set_len(bytes.len() + count) };
        Ok(count)
    }
}

impl NamedPipe {
    pub fn create(path: &Path) -> io::Result<(Self, PipeWriter)> {
        make_named(path)?;
        let pipe = Self { path: path.to_owned(), _reader: open(path, OFlags::RDONLY)? };
        Ok((pipe, PipeWriter(OwnEnd::new(open(path, OFlags::WRONLY)?)?)))
    }

    /// Removes what is at this path, if it is a pipe.
    pub fn remove(path: &Path) {
        if path.symlink_metadata().is_ok_and(|metadata| metadata.file_type().is_fifo()) {
            let _ = std::fs::remove_file(path);
        }
    }

    /// Opening a named pipe waits for a writer. After the last has gone, this lets in whoever is waiting now.
    pub fn admit_readers(&self) {
        // The command is free to remove the name.
        let _ = open(&self.path, OFlags::WRONLY);
    }
}

pub(in crate::supervise) fn make_named(path: &Path) -> io::Result<()> {
    let name = std::ffi::CString::new(crate::path_bytes(path))?;
    // SAFETY: the name ends in a zero and outlives the call.
    if unsafe { libc::mkfifo(name.as_ptr(), 0o600) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn open(path: &Path, access: OFlags) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, access | OFlags::NONBLOCK | OFlags::CLOEXEC | OFlags::NOFOLLOW, Mode::empty())?)
}

/// Another end of the same pipe.
fn reopen(end: &OwnedFd, access: OFlags) -> io::Result<OwnedFd> {
    let path = format!("/proc/self/fd/{}", end.as_raw_fd());
    Ok(rustix::fs::open(path, access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?)
}

/// Keeps an eighth of the descriptors for the engine's files and links. The system always gives the lowest free number.
fn leave_room(end: &OwnedFd) -> io::Result<()> {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    if (end.as_raw_fd() as u64) < limit - limit / 8 { Ok(()) } else { Err(rustix::io::Errno::MFILE.into()) }
}

impl OwnEnd {
    fn new(end: OwnedFd) -> io::Result<Self> {
        leave_room(&end)?;
        rustix::io::ioctl_fionbio(&end, true)?;
        // SAFETY: an `OwnedFd` keeps its descriptor open and the same, and it is never replaced.
        let pipe = unsafe { AsyncFd::register_with_interest(end, Interest::WRITABLE) }?;
        Ok(Self { pipe, porch: OnceLock::new() })
    }

    fn queued_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(&self.pipe).unwrap_or(0) as usize
    }

    /// The pipe and its porch get half each.
    fn grow(&self, bytes: usize) -> bool {
        let Ok((reader, writer)) = io::pipe() else { return false };
        let (reader, writer) = (OwnedFd::from(reader), OwnedFd::from(writer));
        kernel::grow_pipe(&writer, bytes / 2)
            && kernel::grow_pipe(self.pipe.get_ref(), bytes / 2)
            && rustix::io::ioctl_fionbio(&writer, true).is_ok()
            && self.porch.set((reader, writer)).is_ok()
    }
}
