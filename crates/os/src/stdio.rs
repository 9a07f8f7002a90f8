//! The standard streams of this process.

use std::fs::File;
use std::io::{self, Read, Write};
#[cfg(unix)]
use std::os::fd::AsFd as Stream;
#[cfg(windows)]
use std::os::windows::io::AsHandle as Stream;
use std::time::Duration;

/// A standard stream, if it is a regular file.
pub fn file_behind(stream: impl Stream) -> Option<File> {
    #[cfg(unix)]
    let own = stream.as_fd().try_clone_to_owned();
    #[cfg(windows)]
    let own = stream.as_handle().try_clone_to_owned();
    own.ok().map(File::from).filter(|file| file.metadata().is_ok_and(|metadata| metadata.is_file()))
}

/// Opens the file behind standard output for reading, where the system allows it.
pub fn reopen_stdout() -> io::Result<File> {
    File::open("/dev/stdout")
}

/// Whether standard output leads to another program, and not to a file, a terminal or a device.
pub fn is_stdout_piped() -> bool {
    #[cfg(unix)]
    {
        is_pipe(io::stdout())
    }
    #[cfg(windows)]
    {
        file_behind(io::stdout()).is_none() && !io::IsTerminal::is_terminal(&io::stdout())
    }
}

/// Whether standard input comes from another program.
pub fn is_stdin_piped() -> bool {
    #[cfg(unix)]
    {
        is_pipe(io::stdin())
    }
    #[cfg(windows)]
    {
        use windows_sys::Win32::Storage::FileSystem::{FILE_TYPE_PIPE, GetFileType};
        // SAFETY: it only asks about the handle.
        unsafe { GetFileType(std::os::windows::io::AsRawHandle::as_raw_handle(&io::stdin())) == FILE_TYPE_PIPE }
    }
}

#[cfg(unix)]
fn is_pipe(stream: impl std::os::fd::AsFd) -> bool {
    use rustix::fs::FileType;
    let kind = rustix::fs::fstat(stream).map(|stat| FileType::from_raw_mode(stat.st_mode));
    matches!(kind, Ok(FileType::Fifo | FileType::Socket))
}

/// Whether a write to standard output would return at once, within `patience`. Windows can't tell, and says that it would.
#[cfg_attr(windows, allow(unused_variables))]
pub fn stdout_has_room(patience: Duration) -> io::Result<bool> {
    #[cfg(unix)]
    {
        use rustix::event::{PollFd, PollFlags, poll};
        let (stdout, patience) = (io::stdout(), patience.try_into().map_err(io::Error::other)?);
        Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&stdout, PollFlags::OUT)], Some(&patience)))? > 0)
    }
    #[cfg(windows)]
    Ok(true)
}

/// Writes to a standard output that has room until it has none, and says how much it took. An error means that it took nothing.
pub fn write_what_fits(data: &[u8]) -> io::Result<usize> {
    /// What a pipe with room is sure to take whole.
    const PIECE_BYTES: usize = if cfg!(target_os = "macos") { 512 } else { 4096 };
    // Named pipes and older kernels refuse this, and get it in pieces.
    #[cfg(target_os = "linux")]
    {
        use rustix::io::{ReadWriteFlags, pwritev2};
        const NO_OFFSET: u64 = u64::MAX;
        if let Ok(taken) = pwritev2(io::stdout(), &[io::IoSlice::new(data)], NO_OFFSET, ReadWriteFlags::NOWAIT) {
            return Ok(taken);
        }
    }
    #[cfg(unix)]
    let write = |piece| io::Result::Ok(rustix::io::retry_on_intr(|| rustix::io::write(io::stdout(), piece))?);
    #[cfg(windows)]
    let write = |piece| File::from(io::stdout().as_handle().try_clone_to_owned()?).write(piece);
    let mut taken = 0;
    while taken < data.len() && (taken == 0 || stdout_has_room(Duration::ZERO).unwrap_or(false)) {
        match write(&data[taken..data.len().min(taken + PIECE_BYTES)]) {
            Ok(length) => taken += length,
            Err(error) if taken > 0 || error.kind() == io::ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(taken)
}

/// A standard stream that waits until it is ready. A parent such as Node.js shares streams that don't, and changing that
/// would change them for the parent too.
pub struct Patient<S>(pub S);

impl<S: Stream> Patient<S> {
    #[cfg(unix)]
    fn until_ready<T>(&mut self, is_output: bool, mut call: impl FnMut(&mut S) -> io::Result<T>) -> io::Result<T> {
        use rustix::event::{PollFd, PollFlags, poll};
        let wanted = if is_output { PollFlags::OUT } else { PollFlags::IN };
        loop {
            match call(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.0, wanted)], None))?;
                }
                outcome => return outcome,
            }
        }
    }

    #[cfg(windows)]
    fn until_ready<T>(&mut self, _is_output: bool, mut call: impl FnMut(&mut S) -> io::Result<T>) -> io::Result<T> {
        call(&mut self.0)
    }
}

impl<S: Stream + Read> Read for Patient<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // `Stdin` takes a descriptor that isn't open for reading for an empty one.
        #[cfg(unix)]
        return self.until_ready(false, |stream| Ok(rustix::io::read(stream, &mut *buffer)?));
        #[cfg(windows)]
        self.until_ready(false, |stream| stream.read(buffer))
    }
}

impl<S: Stream + Write> Write for Patient<S> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        // `Stdout` takes all without a word if its descriptor isn't open for writing.
        #[cfg(unix)]
        return self.until_ready(true, |stream| Ok(rustix::io::write(stream, data)?));
        #[cfg(windows)]
        self.until_ready(true, |stream| stream.write(data))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.until_ready(true, S::flush)
    }
}
