//! An engine's side of a command's `checkpoint_files`. Everything here blocks.
//!
//! A checkpoint is cut into *packs*, which the root keeps under their hashes, and a [`Manifest`] lists them. The manifest
//! is replaced only once all of its packs are saved, and each pack is checked when it comes back. So an attempt finds a
//! whole checkpoint or none.

mod kept;
mod original;
mod packing;
mod protocol;
mod session;
mod snapshot;
mod tree;

pub use kept::Kept;
pub use protocol::{Digest, Line, Manifest, Reply, Request};
pub use session::{Found, Session};
pub use snapshot::Snapshot;
pub use tree::Site;
