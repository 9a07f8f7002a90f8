//! The names in a state folder, and how its run last ended.

use super::{control, events, logs};
use offshoot_core::Outcome;
use serde::{Deserialize, Serialize};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

const OUTCOME: &str = "outcome.json";
const OUTCOME_VERSION: u32 = 1;
/// The engines' scratch folders, unless the user puts them elsewhere.
pub const SCRATCH: &str = "scratch";
/// What a run overwrites or removes, its store's names first. The events are left out, as the user may name that file.
const NAMES: [&str; 8] = ["journal", "ledger", "lock", "data", SCRATCH, OUTCOME, logs::FILE_NAME, control::FILE_NAME];

#[derive(Serialize, Deserialize)]
struct SavedOutcome {
    version: u32,
    #[serde(flatten)]
    outcome: Outcome,
}

/// Names the local folder of a run whose state is in object storage.
pub const LOCAL_STATE_VARIABLE: &str = "OFFSHOOT_LOCAL_STATE";

/// Where this machine keeps a run's events, logs and control endpoint: `state` itself, unless that is a URL.
pub fn local_folder(state: &Path) -> PathBuf {
    let name = offshoot_os::path_bytes(state);
    if !offshoot_graph::Location::is_object(name) {
        return state.into();
    }
    let digest = blake3::hash(name.strip_suffix(b"/").unwrap_or(name)).to_hex();
    let default = || Path::new(".offshoot/runs").join(&digest[..16]);
    std::env::var_os(LOCAL_STATE_VARIABLE).map_or_else(default, PathBuf::from)
}

/// A name in the folder that a new run would need for itself.
pub fn taken_name(state: &Path) -> Option<&'static str> {
    NAMES.into_iter().find(|name| local_folder(state).join(name).symlink_metadata().is_ok())
}

/// Removes what a run keeps in the folder, and nothing else.
pub fn remove_run(state: &Path) {
    for path in NAMES.into_iter().chain([events::FILE_NAME]).map(|name| local_folder(state).join(name)) {
        _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
    }
}

/// How the run ended. `None` while it runs, and if its root died. It isn't synced: the journal is the record, and
/// resuming a run that had finished only finds that nothing is left to do.
pub fn last_outcome(state: &Path) -> Option<Outcome> {
    let saved: SavedOutcome = serde_json::from_slice(&fs::read(local_folder(state).join(OUTCOME)).ok()?).ok()?;
    (saved.version == OUTCOME_VERSION).then_some(saved.outcome)
}

pub fn save_outcome(state: &Path, outcome: Outcome) -> io::Result<()> {
    fs::write(state.join(OUTCOME), serde_json::to_vec(&SavedOutcome { version: OUTCOME_VERSION, outcome })?)
}

pub fn forget_outcome(state: &Path) {
    _ = fs::remove_file(state.join(OUTCOME));
}
