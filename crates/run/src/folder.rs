//! Where runs are kept on this machine, and the names in a state folder.

use offshoot_graph::Location;
pub use offshoot_storage::{LOCAL_STATE_VARIABLE, local_folder as local};
use offshoot_storage::{NOTES_FOLDER, STATE_NAMES};
use std::path::Path;

/// Where a run keeps its record if it isn't told.
pub const RUNS: &str = ".offshoot/runs";
/// The same for a service.
pub const SERVICE: &str = ".offshoot/service";

pub(crate) const APPROVALS: &str = "approvals-1";
/// A service has left the run's [place in its group](crate::group::Place::leave_in) here.
pub(crate) const GROUP: &str = "group.json";
/// The run's service has moved to replicas, and has left this state behind.
pub const MOVED: &str = "moved-to-replicas";
pub const CONTROL: &str = "control.json";
pub const EVENTS: &str = "events.jsonl";
/// Those before, once a run that may never end has begun that file afresh.
pub const EARLIER_EVENTS: &str = "events.jsonl.1";
pub const LOG: &str = "commands.log";
/// Stands for the start of the log and of the events, if a service has left those in the store.
pub const ATTEMPTS: &str = "commands.attempts";
pub const REPORTS: &str = "commands.reports";
pub const ARTIFACTS: &str = "commands.artifacts";
/// The folders of the files that commands were asked to send, and what each calls one of them.
pub const ATTACHED: [(&str, &str); 2] = [(REPORTS, "report"), (ARTIFACTS, "artifact")];
/// Holds each of those until its closing piece has come.
pub const ARRIVING: &str = "commands.arriving";
/// Names those that are to be sent to the store.
pub const MANIFEST: &str = "commands.manifest";
/// What the latest failed commands have left, for `offshoot shell`.
pub const FAILED: &str = "commands.failed";
pub(crate) const OUTCOME: &str = "outcome.json";
/// The engines' scratch folders, unless the user puts them elsewhere.
pub const SCRATCH: &str = "scratch";

/// Where a small object of this name goes, if the state is in object storage.
pub(crate) fn note_url(state: &Path, name: &str) -> Option<String> {
    let state = state.to_str().filter(|url| Location::is_object(url.as_bytes()))?;
    Some(format!("{}/{NOTES_FOLDER}/{name}", state.trim_end_matches('/')))
}

/// A name in the folder that a new run would need for itself. The events are left out, as the user may name that file.
pub fn taken_name(state: &Path) -> Option<&'static str> {
    let is_free = |name: &str| matches!(name, "journal" | "lock") && offshoot_storage::is_unborn(state);
    STATE_NAMES
        .into_iter()
        .chain([APPROVALS])
        .filter(|name| *name != EVENTS)
        .find(|name| local(state).join(name).symlink_metadata().is_ok() && !is_free(name))
}

/// Removes what a run keeps in the folder, and nothing else. The journal goes last, so that whatever can't be removed
/// still belongs to a run.
pub fn remove_run(state: &Path) {
    remove_run_but(state, &[]);
}

pub fn remove_run_but(state: &Path, spared: &[&str]) {
    let is_gone = |name| {
        let path = local(state).join(name);
        offshoot_filetree::remove_tree(&path).is_ok()
    };
    _ = STATE_NAMES
        .into_iter()
        .chain([APPROVALS, GROUP, MOVED])
        .rev()
        .filter(|name| !spared.contains(name))
        .all(is_gone);
}
