//! The guard process, and the engine's handle on it.

mod client;
mod leftovers;
mod lookouts;
mod protocol;
mod server;

pub use client::{Guard, Lookout, Process, tags_from};
pub use protocol::{Exit, Launch, Standing};
pub use server::guard_main;
