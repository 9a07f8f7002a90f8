//! Where bytes wait to be acknowledged.

mod label;
mod segmented;
mod staged;

pub use label::{GROWING, Label, Occupant, occupant};
pub use segmented::{Segmented, Segments};
pub use staged::{LockedFile, Staged};
