//! Sources, sinks and the journal on a local disk.

mod copies;
#[path = "../harness/mod.rs"]
mod harness;
mod journal;
mod model;
mod old_state;
mod rolling;
mod sinks;
mod sources;
mod stdio;
mod trees;
