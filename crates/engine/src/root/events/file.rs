//! A file of events, which may hold those of earlier roots.

use super::Line;
use offshoot_core::Outcome;
use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

const SCAN_BYTES: usize = 256 << 10;

/// A file that events are written to. One run at a time may hold it.
pub struct EventFile(File);

impl EventFile {
    /// With `append`, what a crash left unfinished is removed. Without, the file is emptied.
    pub fn open(path: &Path, append: bool) -> io::Result<Self> {
        // In `run --events main.flow`, the option has taken the program for its value.
        if path.extension().is_some_and(|extension| extension == "flow") {
            return Err(io::Error::other("it is named like a program"));
        }
        path.parent().map_or(Ok(()), offshoot_os::create_dir)?;
        // On NFS, only a file that is open for reading takes a shared lock. A pipe must not be opened for that.
        let is_special = path.metadata().is_ok_and(|file| !file.is_file());
        let file = File::options().read(!is_special).append(true).create(true).open(path)?;
        if file.metadata()?.is_file() {
            file.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => io::Error::new(io::ErrorKind::ResourceBusy, "another run is writing to it"),
                TryLockError::Error(error) => error,
            })?;
            let kept = if append { whole_lines_bytes(path)? } else { 0 };
            if kept < file.metadata()?.len() {
                file.set_len(kept)?;
            }
            // An exclusive lock would keep readers out on Windows.
            file.unlock()?;
            file.lock_shared()?;
        }
        Ok(Self(file))
    }

    /// Records a run that ended before it began.
    pub fn finish(mut self, outcome: Outcome) -> io::Result<()> {
        let mut line = Vec::new();
        Line::from(outcome).encode(&mut line);
        self.write(&line, true)
    }

    pub(super) fn write(&mut self, lines: &[u8], are_last: bool) -> io::Result<()> {
        self.0.write_all(lines)?;
        // No later root will repair the file of a run that has ended.
        if are_last && self.0.metadata()?.is_file() { self.0.sync_data() } else { Ok(()) }
    }
}

/// The length of a file's whole lines, as far as the first zero byte. A power loss can leave zeros anywhere.
fn whole_lines_bytes(path: &Path) -> io::Result<u64> {
    let (mut file, mut offset, mut kept) = (BufReader::with_capacity(SCAN_BYTES, File::open(path)?), 0, 0);
    loop {
        let block = file.fill_buf()?;
        let (length, zero) = (block.len(), memchr::memchr(0, block));
        kept = memchr::memrchr(b'\n', &block[..zero.unwrap_or(length)]).map_or(kept, |last| offset + last as u64 + 1);
        if zero.is_some() || length == 0 {
            return Ok(kept);
        }
        offset += length as u64;
        file.consume(length);
    }
}
