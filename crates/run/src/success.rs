//! Tells every machine that a run whose state is in object storage has succeeded. Every call blocks.

use crate::Record;
use crate::error::{Error, Result};
use offshoot_core::Outcome;
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};
use std::path::Path;

#[derive(Serialize, Deserialize)]
struct Note {
    #[serde(flatten)]
    outcome: Outcome,
    /// That of the root that wrote it. Release 0.3.0 noted none.
    incarnation: Option<u32>,
}

/// Call it once the run's `finally` has ended. It counts only while `incarnation` is that of the run's last root.
pub fn note(state: &Path, run_id: &str, incarnation: Option<u32>, outcome: &Outcome) -> offshoot_s3::Result<()> {
    let content =
        serde_json::to_vec(&Note { outcome: outcome.clone(), incarnation }).expect("an outcome is plain data");
    url(state, run_id).map_or(Ok(()), |url| notes::write(&url, content))
}

pub fn noted(state: &Path, run_id: &str) -> Result<Option<Outcome>> {
    let content = url(state, run_id).map_or(Ok(None), |url| notes::read(&url)).map_err(Error::of)?;
    let Some(Note { outcome, incarnation }) = content.and_then(|content| serde_json::from_slice(&content).ok()) else {
        return Ok(None);
    };
    // Its root may have been replaced as it wrote this, by one that has told `finally` something else.
    let last = incarnation.map(|_| offshoot_storage::last_root(state)).transpose().map_err(Error::of)?.flatten();
    Ok((last.map(|(_, last)| last) <= incarnation).then_some(outcome))
}

/// The same for whichever run the state holds.
pub fn find(state: &Path) -> Result<Option<Outcome>> {
    Record::read(state)?.map_or(Ok(None), |record| noted(state, &record.id))
}

fn url(state: &Path, run_id: &str) -> Option<String> {
    crate::folder::note_url(state, &format!("success-{run_id}.json"))
}
