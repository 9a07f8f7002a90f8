//! Object storage and the web.
//!
//! These sources and sinks need no state folder, so they run on any engine. Nothing here is set up before the first
//! URL is used.

mod answers;
mod batch;
mod bucket;
mod completion;
pub mod listing;
mod mirror;
pub mod notes;
pub mod objects;
mod part;
pub mod upload;
pub mod web;

pub use batch::Batch;
pub use completion::Completion;
pub use mirror::Mirror;

use crate::error::{Context, Result};
use offshoot_treatment::Fault;
use reqwest::StatusCode;
use std::path::Path;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Poll, ready};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// They sign and encrypt, at about a gigabyte a second each.
const WORKERS: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a server may stay silent before the request is tried again.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// How many requests for small objects are under way at once.
const REQUESTS_MAX: usize = 16;

/// Whether the same request may get a better answer later.
fn is_passing(status: StatusCode) -> bool {
    status.is_server_error() || matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
}

/// Apart from the engine's own, so that leases never wait behind a transfer.
fn runtime() -> Result<&'static Runtime> {
    static RUNTIME: LazyLock<Result<Runtime>> = LazyLock::new(|| {
        let built = Builder::new_multi_thread().worker_threads(WORKERS).thread_name("remote").enable_all().build();
        built.cant("start the threads for", Path::new("object storage"))
    });
    RUNTIME.as_ref().map_err(Clone::clone)
}

/// Blocks until `work` is done. Unlike the runtime's own call, it may be made from inside another runtime.
fn wait<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let _context = runtime()?.enter();
    futures::executor::block_on(tokio::task::unconstrained(work))
}

/// A request that goes on between steps, and is given up when it is dropped.
struct Task<T>(JoinHandle<Result<T>>);

impl<T: Send + 'static> Task<T> {
    fn spawn(work: impl Future<Output = Result<T>> + Send + 'static) -> Result<Self> {
        Ok(Self(runtime()?.spawn(work)))
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut std::task::Context) -> Poll<Result<T>> {
        Poll::Ready(ready!(Pin::new(&mut self.0).poll(context)).map_err(|error| Fault::Failed(error.to_string()))?)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// An error with each of its causes that it doesn't already quote.
fn explain(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source()).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") })
}
