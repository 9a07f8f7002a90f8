//! A command's `cache_folders`, on the engine that runs it.
//!
//! The run's cache has several `version`s of what a step's successes left. Each is a tree of hashes: it names the pages
//! of two `tree`s, the inputs and the folders, and those name the chunks of each file. The content is in `blobs`, which
//! versions share, and of which the host's store has copies. A machine that has run the step also keeps the folders laid
//! out in a `slot`. The version alone says what is right: nothing on a machine is used without being compared with it.
//!
//! Tools write their working path into what they build, so each path that a step runs at has versions of its own. In a
//! container that path is the same in every slot.
//! No trouble here fails a command. It only starts without its folders.

mod blobs;
mod choice;
mod dating;
mod names;
mod origins;
pub mod parallel;
mod products;
mod protocol;
mod restore;
mod scan;
mod secrets;
mod slot;
mod sorted;
mod strays;
mod tree;
mod version;
mod visit;
mod wish;

pub use blobs::{BLOB_BYTES, STORED_BLOB_BYTES_MAX};
pub use names::Names;
pub use origins::{note_origin, origins_of_copies};
pub use products::{Caution, Products};
pub use protocol::{Digest, Head, Line, Opened, Reply, Request, hex};
pub use slot::{Holder, clear_abandoned, step_digits, sweep};
pub use visit::{Host, Visit};
pub use wish::{Command, Wish};
