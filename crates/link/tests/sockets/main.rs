//! Networks on real loopback sockets.

mod delivery;
mod engine;
mod faults;
mod paths;
mod proxy;
mod refusals;
mod relaying;
