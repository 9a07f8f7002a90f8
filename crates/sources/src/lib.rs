//! Sources. One that is started again gives the same bytes, or fails and says what has changed.

mod ahead;
pub mod fetch;
pub mod file;
mod files;
pub mod git;
pub mod intake;
pub mod missing;
pub mod ranges;
pub mod remote;
pub mod snapshot;
pub mod stdin;
pub mod stored;
mod tape;
pub mod tree;

use crate::intake::Intake;
use crate::snapshot::Snapshots;
use offshoot_state::access::Access;
use offshoot_state::error::Result;
use std::sync::Arc;

/// Where a `read` starts. The compiler gives it the number of a `skip` after it, as one more argument.
pub fn first_offset(args: &[offshoot_graph::Value]) -> u64 {
    if let Some(&offshoot_graph::Value::Int(offset @ 0..)) = args.last() { offset as u64 } else { 0 }
}

/// What `stdin`, stored streams and snapshots need of their engine's store.
pub trait SourceAccess: Access {
    fn stdin(&self) -> &Arc<Intake>;

    fn snapshots(&self) -> &Snapshots;

    /// The length of a stored stream that has settled.
    fn stored_len(&self, id: u64) -> Result<Option<u64>>;

    /// How much of a stored stream is acknowledged, and whether that is all of it.
    fn stored_so_far(&self, id: u64) -> Result<(u64, bool)>;
}
