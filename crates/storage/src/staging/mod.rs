//! Where bytes wait to be acknowledged.

mod label;
mod spool;
mod staged;

pub use label::{GROWING, Label, Occupant, occupant};
pub use spool::{Segments, Spool};
pub use staged::{LockedFile, Staged};
