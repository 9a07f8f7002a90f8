//! The runner with real processes. This binary also serves as the guard, and as an engine for tests to kill.
#![cfg(target_os = "linux")]

mod brief;
mod emitting;
mod files;
mod freezing;
mod kept;
mod leftovers;
mod orphans;
mod services;
mod starting;
mod streams;
mod support;
mod timeouts;
mod vetting;
mod wholeness;
mod witnesses;
mod workers;
