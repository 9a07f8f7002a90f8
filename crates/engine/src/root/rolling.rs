//! Drops the old part of a file that a run may add to for ever.
//!
//! That part becomes a hole, so the offsets that readers, thawed commands and the outbox hold stay right. A note beside
//! the file says where the rest starts, and where it will start next.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// The very start stays, since it tells what kind of file it is.
const HEAD_BYTES: u64 = 4096;

fn note_path(path: &Path) -> PathBuf {
    path.with_added_extension("kept")
}

fn read_note(path: &Path) -> [u64; 2] {
    fs::read(note_path(path)).ok().and_then(|note| serde_json::from_slice(&note).ok()).unwrap_or_default()
}

/// The offset of the first record that hasn't been dropped.
pub fn kept_from(path: &Path) -> u64 {
    read_note(path)[0]
}

/// The file is about to be replaced.
pub(super) fn forget(path: &Path) -> io::Result<()> {
    fs::remove_file(note_path(path))
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(super) struct Rolling {
    pub path: PathBuf,
    bytes_max: u64,
    next_start: u64,
}

impl Rolling {
    pub fn new(path: PathBuf, bytes_max: u64) -> Self {
        Self { next_start: read_note(&path)[1], path, bytes_max }
    }

    /// Keeps at least half of the most. A record must end at `length`.
    pub fn note_length(&mut self, length: u64) -> io::Result<()> {
        if length < self.next_start + self.bytes_max / 2 {
            return Ok(());
        }
        let (file, start) = (File::options().write(true).open(&self.path)?, self.next_start);
        file.sync_data()?;
        offshoot_os::replace_private_file(&note_path(&self.path), &serde_json::to_vec(&[start, length])?)?;
        offshoot_os::punch_hole(&file, HEAD_BYTES, start.saturating_sub(HEAD_BYTES));
        self.next_start = length;
        Ok(())
    }
}
