//! Starts engines for runs: the protocol, its client, the server and its back ends.
//!
//! An orchestrator carries no stream data and keeps nothing on disk. After a restart, its runs and back ends tell it
//! what exists. `docs/orchestrator.md` describes the protocol.

pub mod backend;
mod client;
mod local;
mod options;
pub mod protocol;
pub mod scheduler;
mod server;
mod ticket;
mod transport;

pub use client::Client;
pub use local::Local;
pub use options::{LocalOptions, Quota};
pub use ticket::Ticket;
