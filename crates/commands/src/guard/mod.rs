//! The guard process, and the engine's handle on it.

mod client;
mod protocol;
mod server;

pub use client::{Guard, Process};
pub use protocol::Launch;
pub use server::guard_main;
