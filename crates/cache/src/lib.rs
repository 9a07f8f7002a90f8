//! The results of `cache: true` commands, which runs share. Only a run's root uses it.
//!
//! The [`Desk`] takes the core's orders for errands, as the runner does for commands. An errand makes a `key`, and
//! fetches or keeps the `entry` of that name on the `shelf`. With `--reuse` it looks in an earlier run's state instead.
//! The same shelf has the packs of commands' `folders`.
//! No trouble here fails a run: it only costs a miss.

mod desk;
mod entry;
mod fetch;
mod folders;
mod keep;
mod key;
mod notes;
mod patience;
mod reuse;
mod shelf;
mod store;
mod threads;
mod watch;

pub use desk::{Desk, Hooks, Patron};
pub use folders::FolderDepot;
pub use notes::FOLDER as FINISHED_FOLDER;
pub use store::Settings;
