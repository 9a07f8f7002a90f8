//! Networks on real loopback sockets.

mod delivery;
mod engine;
mod faults;
mod proxy;
mod refusals;
mod relaying;
