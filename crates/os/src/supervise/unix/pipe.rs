//! Pipes whose engine end never blocks. They must be made within a tokio runtime.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use tokio::io::{Interest, unix::AsyncFd};

/// An end that can be sent to the guard.
pub struct PipeEnd(pub(super) OwnedFd);

/// The engine's end of a command's input.
pub struct PipeWriter(AsyncFd<OwnedFd>);

/// The engine's end of a command's output.
pub struct PipeReader(AsyncFd<OwnedFd>);

/// A pipe with a name in a folder. While this lives, the pipe keeps its bytes even if nobody else has it open.
pub struct NamedPipe {
    path: PathBuf,
    _reader: OwnedFd,
}

impl PipeEnd {
    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    /// Whether a write to this end would wait.
    pub fn is_full(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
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
        Ok((Self(register(writer.into(), Interest::WRITABLE)?), PipeEnd(reader.into())))
    }

    /// The command sees the end of its input only once this copy is closed too.
    pub fn duplicate(&self) -> io::Result<PipeEnd> {
        self.0.get_ref().try_clone().map(PipeEnd)
    }

    /// Writes at least one byte. Fails with `BrokenPipe` once the command has closed its end.
    pub async fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.async_io(Interest::WRITABLE, |pipe| Ok(rustix::io::writev(pipe, slices)?)).await
    }

    pub fn is_empty(&self) -> bool {
        queued_bytes(self.0.get_ref()) == 0
    }

    /// Gives whether the system allowed it.
    pub fn grow(&self, bytes: usize) -> bool {
        super::kernel::grow_pipe(self.0.get_ref(), bytes)
    }
}

impl PipeReader {
    /// Also gives the command's end.
    pub fn new() -> io::Result<(Self, PipeEnd)> {
        let (reader, writer) = io::pipe()?;
        Ok((Self(register(reader.into(), Interest::READABLE)?), PipeEnd(writer.into())))
    }

    /// Waits for bytes, and gives false if none can come any more.
    pub async fn readable(&self) -> io::Result<bool> {
        loop {
            let mut readiness = self.0.readable().await?;
            if self.queued_bytes() > 0 {
                return Ok(true);
            } else if readiness.ready().is_read_closed() {
                return Ok(false);
            }
            readiness.clear_ready();
        }
    }

    pub fn queued_bytes(&self) -> usize {
        queued_bytes(self.0.get_ref())
    }

    /// Takes what is there now, up to `bytes_max`, and allocates only that much.
    pub fn read(&self, bytes_max: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.queued_bytes().min(bytes_max));
        if bytes.capacity() > 0 {
            rustix::io::read(self.0.get_ref(), rustix::buffer::spare_capacity(&mut bytes))?;
        }
        Ok(bytes)
    }

    /// Gives whether the system allowed it.
    pub fn grow(&self, bytes: usize) -> bool {
        super::kernel::grow_pipe(self.0.get_ref(), bytes)
    }
}

impl NamedPipe {
    pub fn create(path: &Path) -> io::Result<(Self, PipeWriter)> {
        let name = std::ffi::CString::new(crate::path_bytes(path))?;
        // SAFETY: the name ends in a zero and outlives the call.
        if unsafe { libc::mkfifo(name.as_ptr(), 0o600) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let pipe = Self { path: path.to_owned(), _reader: open(path, OFlags::RDONLY)? };
        Ok((pipe, PipeWriter(register(open(path, OFlags::WRONLY)?, Interest::WRITABLE)?)))
    }

    /// Opening a named pipe waits for a writer. After the last has gone, this lets in whoever is waiting now.
    pub fn admit_readers(&self) {
        // The command is free to remove the name.
        let _ = open(&self.path, OFlags::WRONLY);
    }
}

fn open(path: &Path, access: OFlags) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, access | OFlags::NONBLOCK | OFlags::CLOEXEC | OFlags::NOFOLLOW, Mode::empty())?)
}

fn register(end: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    rustix::io::ioctl_fionbio(&end, true)?;
    // SAFETY: an `OwnedFd` keeps its descriptor open and the same, and it is never replaced.
    Ok(unsafe { AsyncFd::register_with_interest(end, interest) }?)
}

fn queued_bytes(end: &OwnedFd) -> usize {
    rustix::io::ioctl_fionread(end).unwrap_or(0) as usize
}
