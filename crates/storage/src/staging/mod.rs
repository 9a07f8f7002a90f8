//! Where bytes wait to be acknowledged.

mod label;
mod segmented;
mod staged;

pub use label::{GROWING, Label, Occupant, occupant};
pub use segmented::{Segmented, Segments, trimmed_below};
pub use staged::{LockedFile, Staged};
