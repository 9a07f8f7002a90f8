//! From a repository's pushes, pull requests, tags and schedules to runs, and from runs to a forge's statuses.
//!
//! What should be follows from the forge's present state and the stored runs, and only the difference is acted on. `view` has
//! that rule for starts, and `board` for statuses. A hook only says where to look, so it may come twice, late or never.

mod api;
mod board;
mod file;
mod forge;
mod head;
mod hook;
mod mirror;
mod rights;
mod schedule;
mod starts;
mod statuses;
mod trigger;
mod view;

pub use api::{Answer, Api, Page, Trouble};
pub use board::{Board, Claim, Post, Slot, WAIT_SECONDS_MAX};
pub use file::{Pipeline, parse};
pub use forge::{Forge, PullRequest};
pub use head::{BEGUN, Head, Heads, Move};
pub use hook::{Hint, HookError};
pub use mirror::{Listing, Mirror};
pub use rights::Rights;
pub use schedule::Schedule;
pub use starts::{Polled, Started, Starts, World};
pub use statuses::{Jobs, State, Status};
pub use trigger::{Kind, RESERVED_PREFIX, Trigger};

/// An error says what went wrong, in words that hold no secret.
pub type Result<T = (), E = String> = std::result::Result<T, E>;

fn is_commit_id(text: &str) -> bool {
    offshoot_storage::git::is_commit_id(text) && text.bytes().any(|digit| digit != b'0')
}
