//! Sources, sinks, the journal and the state folder.
//!
//! A sink only *stages* what it receives. Its saved state describes the staged prefix, and asks for it to be
//! acknowledged. [`Store::commit`] acknowledges it in three steps: sync what is staged, sync one journal record, and
//! *publish* it under its final name. A crash before the record leaves nothing visible. After one behind it,
//! [`Store::open`] publishes the rest.

mod builtins;
mod claims;
mod commit;
mod confidential;
pub mod confinement;
mod enclosure;
mod encoding;
mod error;
mod folder;
mod footprint;
mod journal;
mod leftovers;
mod locators;
mod lost_disks;
mod misses;
mod opening;
mod own_folder;
mod prefix;
mod quota;
mod reinstating;
mod remote;
mod rivals;
mod root;
mod seal;
mod sinks;
mod sources;
mod staging;
mod status;
mod store;
mod syncs;
mod table;
mod unsaved;
mod uploaded;
mod watches;

pub use builtins::register;
pub use enclosure::Remark;
pub use error::Error;
pub use folder::{CHECKPOINTS_FOLDER, STATE_NAMES, STILL_GOING};
pub use leftovers::{discard_staging, is_unborn, remove_pieces};
pub use own_folder::shared_paths::{keep_to_shared_paths, objection_to};
pub use own_folder::{BackedUpBodies, BackedUpOutputs, Content, Item, move_own_folder};
pub use remote::reach::object as object_in_reach;
pub use remote::series;
pub use remote::{KeptDownloads, LOCAL_STATE_VARIABLE, NOTES_FOLDER, Ownership, local_folder};
pub use sinks::stored::StoredStream;
pub use sinks::{
    OWN_STDOUT_VARIABLE, PipeReader, hand_pipe_over, mend_own_stdout, own_stdout_start, restart_own_stdout,
};
pub use sources::git::remote as git;
pub use status::{
    OutputStatus, first_lacking, has_record, last_root, outputs, printed_bytes, read_paths, recorded_run, secrets_note,
    stdout_offset, written_paths,
};
pub use store::{Observer, OutputEvent, Recovered, Store};
