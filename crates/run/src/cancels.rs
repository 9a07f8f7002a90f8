//! Cancels a run whose state is in a bucket from anywhere, by a note that its root reads at each look. Every call blocks.

use crate::Record;
use crate::error::{Error, Result};
use crate::folder::note_url;
use offshoot_core::Status;
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cancel {
    Asked,
    Heard,
    /// Its service would only start another root.
    Refused,
    Ended(Status),
}

/// That of one root. No later one reads it, unless that root has resumed itself.
#[derive(Clone)]
pub struct CancelNote(String);

impl CancelNote {
    /// `None` for a local state.
    pub fn of(state: &Path, run_id: &str, incarnation: u32) -> Option<Self> {
        note_url(state, &format!("cancel-{run_id}-{incarnation}.json")).map(Self)
    }

    /// Asks the run's last root, and gives its note. `None` if the run hasn't begun.
    pub fn ask(state: &Path) -> Result<Option<Self>> {
        let Some((record, incarnation)) = offshoot_storage::last_root(state).map_err(Error::of)? else {
            return Ok(None);
        };
        let record = Record::decode(&record)?;
        let Some(note) = Self::of(state, &record.id, incarnation) else { return Ok(None) };
        notes::write_if_new(&note.0, encode(Cancel::Asked)).map_err(Error::of)?;
        if record.announces_take_overs {
            crate::take_overs::announce(state.to_string_lossy().trim_end_matches('/')).map_err(Error::of)?;
        }
        Ok(Some(note))
    }

    /// Whether it holds a cancel that has had no answer.
    pub fn is_asked(&self) -> Result<bool> {
        Ok(notes::read(&self.0).map_err(Error::of)? == Some(encode(Cancel::Asked)))
    }

    /// `None` if there is none, or the store doesn't say in time.
    pub fn read(&self, patience: Duration) -> Option<Cancel> {
        serde_json::from_slice(&notes::read_within(&self.0, patience).ok()???).ok()
    }

    /// `None` if the store doesn't say in time.
    pub fn is_asked_within(&self, patience: Duration) -> Option<bool> {
        Some(notes::read_within(&self.0, patience).ok()?? == Some(encode(Cancel::Asked)))
    }

    /// If that fails, whoever has asked says that the root gave no answer.
    pub fn answer(&self, answer: Cancel) {
        _ = notes::write(&self.0, encode(answer));
    }
}

fn encode(cancel: Cancel) -> Vec<u8> {
    serde_json::to_vec(&cancel).expect("it is plain data")
}
