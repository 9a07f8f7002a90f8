//! The guard process, and the engine's handle on it.

mod accounts;
mod client;
mod freezing;
mod leftovers;
mod protocol;
mod server;
mod standbys;
mod stopping;
mod writing_jobs;

pub use client::{Guard, OpenAccount, Process, tags_from};
pub use protocol::{Awaited, BRIEF_TIME_MAX, Breach, CutOff, Exit, Launch, Lease, Liveness};
pub use server::{TERMINATED_STATUS, guard_main};
