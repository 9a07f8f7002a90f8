//! One engine process: real threads, sockets and disks around the core, which makes every decision.
//!
//! `driver` holds the core and carries out its actions. [`Root`] adds what only a run's first engine has: the
//! journal, events, logs, the orchestrator and the control endpoint. [`run_child`] is every other engine.

mod archive;
mod blobs;
mod child;
mod commands;
mod driver;
mod folders;
mod intermittent;
mod leases;
mod mailbox;
mod masking;
mod network;
mod outward;
mod process;
mod questions;
mod resident;
mod root;
mod spool;
mod squeeze;
mod tapes;
mod version;
mod workers;

pub use child::run_child;
pub use intermittent::keep_to_few_threads;
pub use masking::masked_refusal;
pub use outward::text as masked_text;
pub use root::control::{Endpoint, ask_root, is_live};
pub use root::events::EventFile;
pub use root::logs::{LogEntry, LogReader, Remains};
pub use root::reporting;
pub use root::{Finish, Launch, Orchestrator, Refused, Root, Successor, was_cancelled_before_core};
pub use version::{note_own_treatments, own_version};

/// Tells the user. It may be called under the core's lock.
fn warn(message: impl std::fmt::Display) {
    offshoot_os::Stderr::notify(format!("offshoot: {}\n", outward::text(message.to_string())).as_bytes());
    reporting::note_write();
}
