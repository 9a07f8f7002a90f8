//! The threads that requests run on. They are apart from the engine's own, so that leases never wait behind a transfer.

use crate::error::{Error, Result};
use parking_lot::Mutex;
use std::panic::resume_unwind;
use std::pin::Pin;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// They sign and encrypt, at about a gigabyte a second each.
static WORKERS: AtomicUsize = AtomicUsize::new(3);

const IDLE_TIME_MAX: Duration = Duration::from_secs(10);

/// For a process of which a machine has thousands. Call it before the first request.
pub fn keep_to_one_thread() {
    WORKERS.store(1, Relaxed);
}

fn runtime() -> Result<&'static Runtime> {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    static STARTING: Mutex<()> = Mutex::new(());
    let _turn = RUNTIME.get().is_none().then(|| STARTING.lock());
    if let Some(runtime) = RUNTIME.get() {
        return Ok(runtime);
    }
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKERS.load(Relaxed));
    let started = offshoot_os::start_runtime(&mut builder, "remote", Some(IDLE_TIME_MAX));
    let started =
        started.map_err(|error| Error::other(format!("can't start the threads for object storage: {error}")))?;
    Ok(RUNTIME.get_or_init(|| started))
}

/// Blocks until `work` is done. Unlike the runtime's own call, it may be made from inside another runtime.
pub fn wait<T, E: From<Error>>(work: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    let _context = runtime()?.enter();
    futures::executor::block_on(tokio::task::unconstrained(work))
}

/// Work that goes on in the background, and is given up when it is dropped.
pub struct Task<T>(JoinHandle<T>);

impl<T: Send + 'static> Task<T> {
    pub fn spawn(work: impl Future<Output = T> + Send + 'static) -> Result<Self> {
        Ok(Self(runtime()?.spawn(work)))
    }

    /// For work whose result nobody waits for.
    pub fn detach(work: impl Future<Output = T> + Send + 'static) {
        _ = runtime().map(|runtime| runtime.spawn(work));
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        // Only a drop cancels it.
        Pin::new(&mut self.0).poll(context).map(|ended| ended.unwrap_or_else(|error| resume_unwind(error.into_panic())))
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
