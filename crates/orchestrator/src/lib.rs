//! Starts engines for runs: the protocol, its client, the server and its back ends.
//!
//! An orchestrator carries no stream data and keeps no state on disk. After a restart, its runs and back ends tell it
//! what exists. `docs/orchestrator-protocol.md` describes the protocol.

/// Tells the operator, on standard error. One that has gone away is no reason to stop.
#[macro_export]
macro_rules! log {
    ($($words:tt)*) => {{
        let line = format!("offshoot: {}\n", format_args!($($words)*));
        _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
    }};
}

pub mod backend;
mod client;
mod daemon;
mod desk;
mod dialer;
mod dormitory;
mod host;
mod leadership;
mod local;
mod options;
pub mod overview;
pub mod pace;
pub mod parked;
pub mod protocol;
mod releases;
mod roots;
pub mod scheduler;
mod server;
mod service;
mod survey;
mod ticket;
mod tls;
mod transport;

pub use client::{Client, RunNames, UNUSABLE};
pub use daemon::{host_main, service_main};
pub use desk::{Desk, Pass, Posting};
pub use dormitory::{Badge, Dormitory, Sleeper};
pub use host::{Departure, HostOptions, run_host};
pub use local::Local;
pub use options::{IsolationOptions, LocalOptions, Quota};
pub use protocol::ImageUse;
pub use releases::Releases;
pub use roots::{RootClient, RootKeeper, RootTicket, Tether};
pub use scheduler::Usage;
pub use service::{Service, ServiceOptions, StockOptions};
pub use ticket::Ticket;
pub use tls::{accept_as_holder, connect_to_holder};

/// Where the command line looks for the token that runs give. Engines don't inherit it.
pub const TOKEN_VARIABLE: &str = "OFFSHOOT_TOKEN";
/// The same for the token that hosts give, if that is another.
pub const HOST_TOKEN_VARIABLE: &str = "OFFSHOOT_HOST_TOKEN";
