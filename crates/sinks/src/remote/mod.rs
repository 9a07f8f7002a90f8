//! Sinks on object storage.

pub mod completion;
pub mod doubts;
pub mod exposed;
pub mod keeping;
pub mod leftovers;
pub mod outlet;
mod part;
pub mod roll_call;
mod stragglers;
mod trial;
mod unlisted;
pub mod upload;
