//! Where bytes wait to be acknowledged.

mod area;
mod label;
mod links;
mod naming;
mod segmented;
mod staged;

pub use area::{Areas, first_area, hidden_name, stem_of};
pub use label::{GROWING, Label, Occupant, born_ns, is_of_a_rival, occupant};
pub use links::Linkers;
pub use naming::NamingMark;
pub use segmented::{SEGMENT_BYTES, Segmented, Segments, read_segments, segments_path, trimmed_below};
pub use staged::{LockedFile, Purpose, Staged};
