//! Moves the events in a state folder aside, and notes where each file starts so that readers' offsets stay right.

use super::Totals;
use offshoot_run::folder::EARLIER_EVENTS;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Offsets among all the events that a file has had. What was read is sound if this is the same before and after.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Rotation {
    pub earlier_start: u64,
    pub start: u64,
    /// Of the events before `start`, at least.
    #[serde(default)]
    pub(super) totals: Totals,
}

fn note_path(path: &Path) -> PathBuf {
    path.with_added_extension("starts")
}

impl Rotation {
    pub fn of(path: &Path) -> Self {
        match fs::read(note_path(path)).ok().and_then(|note| serde_json::from_slice::<Self>(&note).ok()) {
            Some(noted) if path.with_file_name(EARLIER_EVENTS).exists() => noted,
            Some(noted) => Self { earlier_start: noted.start, ..noted },
            None => Self::default(),
        }
    }

    /// The file that has this offset, and the place in it. `None` if that has been dropped.
    pub fn locate(self, path: &Path, offset: u64) -> Option<(PathBuf, u64)> {
        Some(match offset.checked_sub(self.start) {
            Some(place) => (path.into(), place),
            None => (path.with_file_name(EARLIER_EVENTS), offset.checked_sub(self.earlier_start)?),
        })
    }

    fn save(self, path: &Path) -> io::Result<()> {
        let fresh = path.with_added_extension("new");
        fs::write(&fresh, serde_json::to_vec(&self)?)?;
        fs::rename(fresh, note_path(path))
    }
}

/// The file is copied and emptied, since it is the root's lock.
pub(super) fn rotate(path: &Path) -> io::Result<()> {
    let (Rotation { start, .. }, totals) = (Rotation::of(path), Totals::of_file(path)?);
    Rotation { earlier_start: start, start, totals }.save(path)?;
    let length = fs::copy(path, path.with_file_name(EARLIER_EVENTS))?;
    File::options().write(true).open(path)?.set_len(0)?;
    Rotation { earlier_start: start, start: start + length, totals }.save(path)
}
