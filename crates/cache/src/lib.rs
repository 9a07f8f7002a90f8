//! The results of `cache: true` commands, which runs share. Other engines than the root only read their `chunks`.
//!
//! The [`Dispatcher`] takes the core's orders for requests, as the runner does for commands. A request makes a `key`,
//! and fetches or keeps the `entry` of that name among the `blobs`. With `--reuse` it looks in an earlier run's state
//! instead. The same blob store has the versions of commands' `folders`.
//! No trouble here fails a run: it only costs a miss.

mod allowance;
mod blobs;
mod catalogue;
mod chunks;
mod dispatcher;
mod drops;
mod entry;
mod eviction;
mod fetch;
mod folders;
mod keep;
mod key;
mod notes;
mod patience;
mod reuse;
mod store;
mod tail;
mod threads;
mod uses;
mod watch;

pub use catalogue::{Catalogue, Entry, Kind, Label};
pub use chunks::{Chunks, Run};
pub use dispatcher::{Dispatcher, Hooks, Patron};
pub use drops::watch_for_drops;
pub use folders::Folders;
pub use notes::Custody;
pub use notes::FOLDER as FINISHED_FOLDER;
pub use store::Settings;
