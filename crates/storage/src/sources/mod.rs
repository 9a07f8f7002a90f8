//! Sources. One that is started again gives the same bytes, or fails and says what has changed.

mod ahead;
pub mod file;
pub mod files;
pub mod git;
mod identities;
mod intake;
pub mod missing;
pub mod pattern;
mod relinked;
pub mod snapshot;
pub mod stdin;
pub mod stored;
mod tape;
pub mod tree;
pub mod unmatched;
mod ways;

pub use identities::{Identities, Look, Matches, came_or_went, changed};
pub use intake::Intake;
pub use relinked::Relinked;

/// The most that a source reads in one step.
pub const READ_BYTES_MAX: usize = 1 << 20;

/// Where a `read` starts. The compiler gives it the number of a `skip` after it, as one more argument.
pub fn first_offset(args: &[offshoot_graph::Value]) -> u64 {
    if let Some(&offshoot_graph::Value::Int(offset @ 0..)) = args.last() { offset as u64 } else { 0 }
}
