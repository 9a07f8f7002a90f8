//! Drops the old part of a file that a run may add to for ever.
//!
//! That part becomes a hole, so the offsets that readers, thawed commands and the outbox hold stay right. A note beside
//! the file says where the rest starts, and where it may start later. The hole is one step behind that, so that a reader who has
//! just begun isn't overtaken.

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
    /// Where the rest starts, and where it may start later, in order.
    starts: Vec<u64>,
}

impl Rolling {
    pub fn new(path: PathBuf, bytes_max: u64) -> Self {
        Self { starts: read_note(&path).into(), path, bytes_max }
    }

    /// Keeps at least half of the most. A record must end at `length`.
    pub fn note_length(&mut self, length: u64) -> io::Result<()> {
        if self.starts.last().is_some_and(|last| length < last + self.bytes_max / 4) {
            return Ok(());
        }
        let (file, earlier_start) = (File::options().write(true).open(&self.path)?, self.starts[0]);
        let old = self.starts.iter().rposition(|start| start + self.bytes_max / 2 <= length);
        self.starts.drain(..old.unwrap_or(0));
        self.starts.push(length);
        file.sync_data()?;
        offshoot_os::replace_private_file(&note_path(&self.path), &serde_json::to_vec(&[self.starts[0], length])?)?;
        offshoot_os::punch_hole(&file, HEAD_BYTES, earlier_start.saturating_sub(HEAD_BYTES));
        Ok(())
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_reader_that_began_just_before_a_drop_finds_its_start() {
    use std::io::Write;
    const BYTES_MAX: u64 = 1 << 20;
    let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let path = folder.path().join("log");
    let (mut file, mut rolling) = (File::create(&path).unwrap(), Rolling::new(path.clone(), BYTES_MAX));
    for _ in 0..300 {
        let reader = kept_from(&path);
        file.write_all(&vec![1; random.usize(1..32 << 10)]).unwrap();
        let length = file.metadata().unwrap().len();
        rolling.note_length(length).unwrap();
        let bytes = fs::read(&path).unwrap();
        assert_eq!(bytes[reader as usize], 1);
        assert!(length - kept_from(&path) >= length.min(BYTES_MAX / 2));
        assert!(memchr::memrchr(0, &bytes).map_or(length, |last| length - last as u64) < BYTES_MAX + (128 << 10));
    }
}
