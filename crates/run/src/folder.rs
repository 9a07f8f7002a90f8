//! Where runs are kept on this machine, and the names in a state folder.

pub use offshoot_storage::{LOCAL_STATE_VARIABLE, local_folder as local};
use std::path::Path;

/// Where a run keeps its record if it isn't told.
pub const RUNS: &str = ".offshoot/runs";
/// The same for a service.
pub const SERVICE: &str = ".offshoot/service";

pub const CONTROL: &str = "control.json";
pub const EVENTS: &str = "events.jsonl";
pub const LOG: &str = "commands.log";
pub(crate) const OUTCOME: &str = "outcome.json";
/// The engines' scratch folders, unless the user puts them elsewhere.
pub const SCRATCH: &str = "scratch";
/// What a run overwrites or removes, its store's names first. The events are left out, as the user may name that file.
const NAMES: [&str; 9] =
    ["journal", "ledger", "lock", "data", offshoot_cache::FINISHED_FOLDER, SCRATCH, OUTCOME, LOG, CONTROL];

/// A name in the folder that a new run would need for itself.
pub fn taken_name(state: &Path) -> Option<&'static str> {
    let is_free = |name: &str| matches!(name, "journal" | "lock") && offshoot_storage::is_unborn(state);
    NAMES.into_iter().find(|name| local(state).join(name).symlink_metadata().is_ok() && !is_free(name))
}

/// Removes what a run keeps in the folder, and nothing else. The journal goes last, so that whatever can't be removed
/// still belongs to a run.
pub fn remove_run(state: &Path) {
    let is_gone = |name| {
        let path = local(state).join(name);
        offshoot_filetree::remove_tree(&path).is_ok()
    };
    _ = [EVENTS].into_iter().chain(NAMES.into_iter().rev()).all(is_gone);
}
