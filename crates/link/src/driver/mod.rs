//! Runs sessions on real sockets. Each pipe in use has one task, which alone reads its connection and delivers its
//! messages, so that their order holds when connections change.

mod accept;
mod connection;
mod contact;
mod dial;
mod hot;
mod hub;
mod pipe_task;
mod places;
mod relay;

pub use accept::accept_all;
pub use hub::Hub;
