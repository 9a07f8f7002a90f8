//! The runner with real processes. This binary also serves as the guard, and as an engine for tests to kill.
#![cfg(target_os = "linux")]

mod emitting;
mod files;
mod freezing;
mod leftovers;
mod orphans;
mod starting;
mod streams;
mod support;
mod timeouts;
mod workers;
