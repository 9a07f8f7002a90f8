//! The run service: a durable queue of runs, its HTTP API and its page.
//!
//! The service holds nothing that a run needs. Each run's root is a process of its own that outlives the service, and
//! all that the service knows is in its database or in a run's [`folder`]. So it has no shutdown: it may be killed
//! at any moment.

#[macro_use(log)]
extern crate offshoot_orchestrator;

mod archive;
mod changes;
mod client;
mod contents;
mod download;
mod engines;
mod error;
mod files;
mod folder;
mod given;
mod http;
mod isolation;
mod loose_outputs;
mod metrics;
pub mod model;
mod options;
mod outputs;
mod packed_outputs;
mod policy;
mod queue;
mod reports;
mod reuse;
mod room;
mod root;
mod runs;
mod sameness;
mod sign_in;
mod splitting;
mod start;
mod teams;
mod tokens;

pub use archive::Packing;
pub use client::{Client, Destination, Printing, RunFile};
pub use error::{Error, Result};
pub use options::{LOCAL_URL, ServeOptions};
pub use queue::labels::parse as parse_labels;
pub use root::root_keeper;
pub use start::{serve, view};
pub use tokens::{TOKEN_FILE, TOKEN_VARIABLE, read_tokens};

/// Unix seconds, as in events.
fn now() -> f64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as f64 / 1e6
}

/// Runs work that waits for a disk, off the runtime's workers.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Error::Failed(error.to_string()))?
}

fn random_hex(bytes: usize) -> Result<String> {
    let mut random = vec![0; bytes];
    getrandom::fill(&mut random).map_err(Error::cannot("get random numbers"))?;
    Ok(hex(&random))
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
