//! What sources and sinks share in object storage and on the web.
//!
//! Those need no state folder, so they run on any engine. What the root must know of them, they tell it in [`questions`].

pub mod audit;
pub mod batch;
pub mod download;
pub mod endpoints;
pub mod facts;
pub mod metadata;
pub mod offers;
pub mod questions;
pub mod reach;

use crate::error::Result;

/// Blocks until `work` is done.
pub fn wait<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    offshoot_s3::wait(work)
}
