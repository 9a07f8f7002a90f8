//! Lets a run's own folder outlast its machine: the working directory that a service has made for it.
//!
//! With its state in object storage, the root backs up what it has staged and published there, at each point where a
//! commit syncs the disk. The bytes go in [`packs`], and the list of changes in the journal, ahead of the entry that
//! counts on them. So a root on another machine restores a folder that a power loss could have left, and recovers in the
//! usual way. The upload's files aren't backed up, since the service unpacks those again.

mod backup;
pub mod changes;
pub mod index;
pub mod moving;
pub mod packs;
mod restore;
pub mod shared_paths;

pub use backup::{Backup, back_up, remove_unused_packs};
pub use changes::{Changes, Content, Item};
pub use moving::{move_own_folder, moved, portable};
pub use restore::restore;
