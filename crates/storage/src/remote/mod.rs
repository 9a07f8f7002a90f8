//! Object storage and the web.
//!
//! These sources and sinks need no state folder, so they run on any engine. What the root must know of them, they tell
//! its [`registrar`].

mod batch;
mod completion;
pub mod download;
pub mod endpoints;
mod exposed;
mod footprint;
mod keeping;
mod leftovers;
pub mod listing;
mod lookout;
mod looks;
mod metadata;
mod mirror;
mod offers;
mod outlet;
mod part;
pub mod reach;
pub mod registrar;
mod roll_call;
mod search;
pub mod series;
mod stragglers;
mod unlisted;
pub mod upload;
pub mod web;

pub use batch::Batch;
pub use completion::{Completion, at_once, check_given_again};
pub use exposed::remove_pieces_if;
pub use footprint::{Audit, Audited, Fact};
pub use leftovers::{Leftovers, sweep, sweep_late};
pub use lookout::look_out;
pub use mirror::{KeptDownloads, LOCAL_STATE_VARIABLE, Mirror, NOTES_FOLDER, Ownership, local_folder};
pub use outlet::BucketOutlet;
pub use roll_call::{RollCall, check_listed};

use crate::error::Result;

/// Blocks until `work` is done.
fn wait<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    offshoot_s3::wait(work)
}
