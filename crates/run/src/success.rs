//! Tells every machine that a run whose state is in object storage has succeeded. Every call blocks.

use offshoot_core::Outcome;
use offshoot_s3::{Result, notes};
use std::path::Path;

/// Call it once the run's `finally` has ended.
pub fn note(state: &Path, run_id: &str, outcome: &Outcome) -> Result<()> {
    let content = serde_json::to_vec(outcome).expect("an outcome is plain data");
    url(state, run_id).map_or(Ok(()), |url| notes::write(&url, content))
}

pub fn noted(state: &Path, run_id: &str) -> Result<Option<Outcome>> {
    let content = url(state, run_id).map_or(Ok(None), |url| notes::read(&url))?;
    Ok(content.and_then(|content| serde_json::from_slice(&content).ok()))
}

fn url(state: &Path, run_id: &str) -> Option<String> {
    crate::folder::note_url(state, &format!("success-{run_id}.json"))
}
