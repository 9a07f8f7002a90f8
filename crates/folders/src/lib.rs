//! A command's `cache_folders`, on the engine that runs it.
//!
//! The run's cache, which only the root reaches, is the [`Depot`]. It has a `manifest` of what the step's last success
//! left, and the contents in `packs`. A machine that has run the step keeps its own copy in a `slot`, so only the
//! differences move. The manifest alone says what is right: nothing in a slot is used without being compared with it.
//! Tools write their working path into what they build, so each path that a step runs at has a manifest of its own.
//! No trouble here fails a command. It only starts without its folders.

mod dating;
mod depot;
mod manifest;
mod packs;
mod parallel;
mod restore;
mod scan;
mod slot;
mod sorted;
mod visit;

pub use depot::{Depot, Digest, Reply, Request};
pub use packs::PACK_BYTES;
pub use slot::clear_abandoned;
pub use visit::{Host, Visit, Wish};
