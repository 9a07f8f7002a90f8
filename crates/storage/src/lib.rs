//! The engine's one handle on a run's state, its sources and its sinks.
//!
//! [`Store`] joins `offshoot_state`, `offshoot_sources` and `offshoot_sinks`, and has what needs more than one of them:
//! opening a run again, answering other engines, and registering the built-ins.

mod access;
mod answers;
mod backed_up;
mod builtins;
mod copies;
#[cfg(test)]
mod journal_fuzz;
mod leftovers;
mod mounted;
mod opening;
mod recalling;
mod settings;
mod status;
mod store;

pub use backed_up::{BackedUpBodies, BackedUpOutputs, Choice};
pub use builtins::register;
pub use copies::{Origin, is_copied_state};
pub use leftovers::{discard_staging, is_unborn, remove_pieces};
pub use offshoot_sinks::own_stdout::{
    OWN_STDOUT_VARIABLE, first_offset as own_stdout_start, mend_own_stdout, restart_own_stdout,
};
pub use offshoot_sinks::piped::{PipeReader, hand_pipe_over};
pub use offshoot_sources::git::remote as git;
pub use offshoot_sources::intake::InputAnswers;
pub use offshoot_state::enclosure::Remark;
pub use offshoot_state::error::Error;
pub use offshoot_state::error::fault_behind;
pub use offshoot_state::events::{Observer, OutputEvent};
pub use offshoot_state::folder::{CHECKPOINTS_FOLDER, STATE_NAMES, STILL_GOING};
pub use offshoot_state::mirror::{KeptDownloads, LOCAL_STATE_VARIABLE, NOTES_FOLDER, Ownership, local_folder};
pub use offshoot_state::own_folder::shared_paths::{keep_to_shared_paths, objection_to};
pub use offshoot_state::own_folder::{Content, Item, move_own_folder};
pub use offshoot_state::path_map::{PathMap, PathSet};
pub use offshoot_state::stored_stream::StoredStream;
pub use offshoot_state::{confinement, series};
pub use status::{
    OutputStatus, first_lacking, has_record, last_root, outputs, printed_bytes, read_paths, recorded_run, secrets_note,
    stdout_offset, visit_written,
};
pub use store::{Recovered, Store, object_in_reach};
