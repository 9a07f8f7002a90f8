//! The guard process, and the engine's handle on it.

mod accounts;
mod client;
mod leftovers;
mod protocol;
mod server;
mod writing_jobs;

pub use client::{Guard, OpenAccount, Process, tags_from};
pub use protocol::{Breach, CutOff, Exit, Launch, Liveness};
pub use server::guard_main;
