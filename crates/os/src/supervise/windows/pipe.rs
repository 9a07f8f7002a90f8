//! Pipes whose engine end never blocks.

use super::{POLL_PERIOD, check};
use std::fs::File;
use std::io::{self, IoSlice, Read, Write};
use std::os::windows::io::{AsRawHandle, FromRawHandle};
use std::path::Path;
use std::ptr::{null, null_mut};
use windows_sys::Win32::System::Pipes::{CreatePipe, PIPE_NOWAIT, PeekNamedPipe, SetNamedPipeHandleState};

/// Large, since it is all that can move between two polls.
const PIPE_BYTES: usize = 1 << 20;
/// A write that doesn't wait is refused whole unless it fits.
const WRITE_BYTES_MAX: usize = 64 << 10;

pub struct PipeEnd {
    pub(super) file: File,
}

pub struct PipeWriter(pub(super) File);

pub struct PipeReader(pub(super) File);

/// Windows has no pipes with a name in a folder.
pub enum NamedPipe {}

impl PipeEnd {
    pub fn identity_at(_path: &Path) -> Option<u64> {
        None
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { file: self.file.try_clone()? })
    }

    /// No survivor is listed here, so none is compared.
    pub fn identity(&self) -> u64 {
        0
    }

    /// A look at a reading end would wait for the command's own read, so all counts as taken.
    pub fn queued_bytes(&self) -> usize {
        0
    }
}

pub struct PipeWatch;

impl PipeWatch {
    pub fn new(_end: &PipeEnd) -> io::Result<Self> {
        Ok(Self)
    }

    pub fn has_writer(&self) -> bool {
        false
    }
}

impl From<PipeEnd> for std::process::Stdio {
    fn from(end: PipeEnd) -> Self {
        end.file.into()
    }
}

impl PipeWriter {
    pub fn new() -> io::Result<(Self, PipeEnd)> {
        let (reader, writer) = pipe()?;
        Ok((Self::from_file(writer)?, PipeEnd { file: reader }))
    }

    pub(super) fn from_file(file: File) -> io::Result<Self> {
        // SAFETY: the handle is open, and the settings left alone may be null.
        check(unsafe { SetNamedPipeHandleState(file.as_raw_handle(), &PIPE_NOWAIT, null(), null()) })?;
        Ok(Self(file))
    }

    pub fn duplicate(&self) -> io::Result<PipeEnd> {
        Ok(PipeEnd { file: self.0.try_clone()? })
    }

    pub async fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        loop {
            match self.try_write(&slices[0])? {
                0 => tokio::time::sleep(POLL_PERIOD).await,
                count => return Ok(count),
            }
        }
    }

    pub(super) fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        (&self.0).write(&bytes[..bytes.len().min(WRITE_BYTES_MAX)])
    }

    /// The writing end can't tell, so an open input always counts as one that may be awaited.
    pub fn is_empty(&self) -> bool {
        true
    }

    pub fn grow(&self, _bytes: usize) -> bool {
        false
    }
}

impl PipeReader {
    pub fn new() -> io::Result<(Self, PipeEnd)> {
        let (reader, writer) = pipe()?;
        let end = PipeEnd { file: writer };
        Ok((Self(reader), end))
    }

    pub fn named(_path: &Path) -> io::Result<(Self, PipeEnd)> {
        Err(no_named_pipes())
    }

    pub async fn readable(&self) -> io::Result<bool> {
        loop {
            match peek(&self.0) {
                Ok(0) => tokio::time::sleep(POLL_PERIOD).await,
                Ok(_) => return Ok(true),
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(false),
                Err(error) => return Err(error),
            }
        }
    }

    pub fn queued_bytes(&self) -> usize {
        peek(&self.0).unwrap_or(0)
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes() >= PIPE_BYTES
    }

    pub fn read(&self, bytes_max: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.queued_bytes().min(bytes_max)];
        (&self.0).read_exact(&mut bytes).map(|()| bytes)
    }

    pub fn gather(&self, bytes_max: usize, _time_max: std::time::Duration) -> io::Result<Vec<u8>> {
        self.read(bytes_max)
    }
}

impl NamedPipe {
    pub fn remove(_path: &Path) {}

    pub fn create(_path: &Path) -> io::Result<(Self, PipeWriter)> {
        Err(no_named_pipes())
    }

    pub fn admit_readers(&self) {}
}

fn no_named_pipes() -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, "Windows has no named pipes in folders")
}

fn pipe() -> io::Result<(File, File)> {
    let (mut reader, mut writer) = (null_mut(), null_mut());
    // SAFETY: on success both handles are new, and nothing else owns them.
    unsafe {
        check(CreatePipe(&mut reader, &mut writer, null(), PIPE_BYTES as u32))?;
        Ok((File::from_raw_handle(reader), File::from_raw_handle(writer)))
    }
}

/// Fails with `BrokenPipe` once the pipe is empty and has no writer.
pub(super) fn peek(reader: &File) -> io::Result<usize> {
    let mut bytes = 0;
    // SAFETY: the handle is open, and the results that aren't wanted may be null.
    check(unsafe { PeekNamedPipe(reader.as_raw_handle(), null_mut(), 0, null_mut(), &mut bytes, null_mut()) })?;
    Ok(bytes as usize)
}
