//! A file of events, which may hold those of earlier roots.

use super::Line;
use super::relay::Relay;
use crate::root::rolling::{Rolling, kept_from};
use offshoot_core::Outcome;
use serde::de::IgnoredAny;
use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

const SCAN_BYTES: usize = 256 << 10;
/// More than any event takes.
const LINE_BYTES_MAX: u64 = 16 << 20;

/// A file that events are written to. One run at a time may hold it.
pub struct EventFile {
    file: File,
    bound: Option<Bound>,
    relay: Option<Relay>,
}

/// How a run that may never end keeps the file small.
enum Bound {
    /// People read it with their own tools.
    Rotated {
        path: PathBuf,
        bytes_max: u64,
    },
    Rolling(Rolling),
}

impl EventFile {
    /// Opens a file that the user named, unless it holds something other than events.
    pub fn open_copy(path: &Path, append: bool) -> io::Result<Self> {
        // In `run --events main.flow`, the option has taken the program for its value.
        if path.extension().is_some_and(|extension| extension == "flow") {
            return Err(io::Error::other("it is named like a program"));
        }
        // The shell may have led it to a log, which is only added to.
        if ["/dev/stdout", "/dev/stderr", "/dev/fd"].iter().any(|descriptor| path.starts_with(descriptor)) {
            return File::options().append(true).open(path).map(Self::from);
        }
        if path.is_file() && !holds_only_events(path, append)? {
            return Err(io::Error::other("it holds something other than events. Name another file, or remove it"));
        }
        Self::open(path, append)
    }

    /// With `append`, what a crash left unfinished is removed. Without, the file is emptied.
    pub(crate) fn open(path: &Path, append: bool) -> io::Result<Self> {
        path.parent().map_or(Ok(()), offshoot_os::create_dir)?;
        // On Windows, only a file that is open for reading takes this lock. A pipe must not be opened for that.
        let is_special = path.metadata().is_ok_and(|file| !file.is_file());
        let file = File::options().read(!is_special).append(true).create(true).open(path)?;
        if file.metadata()?.is_file() {
            offshoot_os::try_lock_advisory(&file).map_err(|error| match error {
                TryLockError::WouldBlock => io::Error::new(io::ErrorKind::ResourceBusy, "another run is writing to it"),
                TryLockError::Error(error) => error,
            })?;
            let kept = if append { whole_lines_bytes(path)? } else { 0 };
            if kept < file.metadata()?.len() {
                // On Windows, a file that is open for appending can't be cut.
                File::options().write(true).open(path)?.set_len(kept)?;
            }
        }
        Ok(file.into())
    }

    /// It shares the lock.
    pub(crate) fn try_clone(&self) -> io::Result<Self> {
        self.file.try_clone().map(Self::from)
    }

    pub(in crate::root) fn rotated(self, path: PathBuf, bytes_max: u64) -> Self {
        Self { bound: Some(Bound::Rotated { path, bytes_max }), ..self }
    }

    pub(in crate::root) fn rolling(self, path: PathBuf, bytes_max: u64) -> Self {
        Self { bound: Some(Bound::Rolling(Rolling::new(path, bytes_max))), ..self }
    }

    pub(super) fn relay_if_pipe(&mut self, spill_folder: &Path) -> io::Result<Option<Relay>> {
        if !self.file.metadata()?.is_file() {
            self.relay = Some(Relay::start(self.file.try_clone()?, spill_folder.into())?);
        }
        Ok(self.relay.clone())
    }

    /// Whether a new run can keep its events at this path without harm to a user's file.
    pub fn may_be_at(path: &Path) -> bool {
        path.symlink_metadata().is_err() || path.is_file() && holds_only_events(path, true).unwrap_or(false)
    }

    /// Records a run that ended before it began.
    pub fn finish(mut self, outcome: Outcome) -> io::Result<()> {
        let mut line = Vec::new();
        Line::run_finished(outcome, 0.0, None).encode(&mut line);
        self.write(&line, true)
    }

    pub(in crate::root) fn write(&mut self, lines: &[u8], are_last: bool) -> io::Result<()> {
        if let Some(relay) = &self.relay {
            return relay.write(lines, are_last);
        }
        match &mut self.bound {
            Some(Bound::Rotated { path, bytes_max }) if self.file.metadata()?.len() >= *bytes_max / 2 => {
                super::rotation::rotate(path)?;
            }
            Some(Bound::Rolling(rolling)) => rolling.note_length(self.file.metadata()?.len())?,
            _ => {}
        }
        self.file.write_all(lines)?;
        // No later root will repair the file of a run that has ended.
        if are_last && self.file.metadata()?.is_file() { self.file.sync_data() } else { Ok(()) }
    }
}

impl From<File> for EventFile {
    fn from(file: File) -> Self {
        Self { file, bound: None, relay: None }
    }
}

/// Goes by the first line. With `may_be_torn`, a crash may have cut that short, or put zeros in its place.
fn holds_only_events(path: &Path, may_be_torn: bool) -> io::Result<bool> {
    let mut file = BufReader::with_capacity(SCAN_BYTES, File::open(path)?);
    let mut next_line = || {
        let mut line = Vec::new();
        file.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut line).map(|_| line)
    };
    let first = next_line()?;
    if first.is_empty() || Line::is_encoded_in(&first) {
        return Ok(true);
    }
    let intact = &first[..memchr::memchr(0, &first).unwrap_or(first.len())];
    let began_as_event = intact.iter().zip(br#"{"time":"#).all(|(found, wanted)| found == wanted);
    let is_cut_short = serde_json::from_slice::<IgnoredAny>(intact).is_err_and(|error| error.is_eof());
    if !(may_be_torn && began_as_event && is_cut_short) {
        return Ok(false);
    }
    // Videos and disk images start with zeros too.
    let second = next_line()?;
    Ok(Line::is_encoded_in(&second) || second.is_empty() && (!intact.is_empty() || first.iter().all(|&byte| byte == 0)))
}

/// The length of a file's whole lines, as far as the first zero byte. A power loss can leave zeros anywhere.
fn whole_lines_bytes(path: &Path) -> io::Result<u64> {
    let start = kept_from(path);
    let (mut file, mut offset, mut kept) = (BufReader::with_capacity(SCAN_BYTES, File::open(path)?), start, start);
    file.seek(SeekFrom::Start(start))?;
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
