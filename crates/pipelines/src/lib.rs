//! From a repository's pushes, pull requests, tags and schedules to runs, and from runs to a forge's statuses.
//!
//! A hook only says where to look. What is built is what the repository has at that moment, so hooks may come twice, late or
//! never. The service keeps the [`Head`] of each ref, and moves it in the transaction that accepts its run.

mod file;
mod forge;
mod hook;
mod mirror;
mod rights;
mod schedule;
mod statuses;
mod trigger;

pub use file::{Pipeline, parse};
pub use forge::{Api, Forge, PullRequest};
pub use hook::{Hint, HookError};
pub use mirror::{Listing, Mirror};
pub use rights::Rights;
pub use schedule::Schedule;
pub use statuses::{Jobs, State, Status};
pub use trigger::{Head, Kind, RESERVED_PREFIX, Trigger};

/// An error says what went wrong, in words that hold no secret.
pub type Result<T = (), E = String> = std::result::Result<T, E>;

fn is_commit_id(text: &str) -> bool {
    offshoot_storage::git::is_commit_id(text) && text.bytes().any(|digit| digit != b'0')
}
