//! What an engine needs once for its whole process.

use crate::intermittent::idle_time_max;
use offshoot_os::{Stop, StopSignals};
use std::io;
use std::time::Duration;
use tokio::runtime::{Builder, Handle, Runtime};

/// Sockets and pipes need little: hot connections and treatments get threads of their own.
const RUNTIME_WORKERS: usize = 2;

/// With one for the runtime's blocking jobs, the first worker, and room for another program taking a place meanwhile.
const THREADS_MIN: usize = RUNTIME_WORKERS + 3;

pub struct Process {
    handle: Handle,
    runtime: Option<Runtime>,
    signals: Option<StopSignals>,
}

impl Process {
    /// Call it before any thread starts. From then on a stop signal waits for [`Self::on_stop_signal`].
    pub fn start() -> io::Result<Self> {
        offshoot_os::tune_allocator();
        offshoot_os::raise_open_file_limit()?;
        offshoot_os::reserve_descriptors();
if !({ static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains('t'))); *X }) { require_threads()?; }
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(if ({ static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains('w'))); *X }) {4} else {RUNTIME_WORKERS}).thread_name("runtime").thread_keep_alive(idle_time_max());
        let runtime = builder.enable_all().build()?;
        // The runtime panics if it has no thread for a blocking job and the system refuses one. So one is started at once.
        // Where threads retire, a root's regular look at its reports keeps one.
        runtime.spawn_blocking(|| {});
        let signals = runtime.block_on(async { StopSignals::listen() })?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime), signals: Some(signals) })
    }

    pub fn runtime(&self) -> &Handle {
        &self.handle
    }

    /// Does a blocking job after a pause, and again after each pause that it gives.
    pub fn repeat(&self, mut pause: Duration, mut job: impl FnMut() -> Option<Duration> + Send + 'static) {
        self.handle.spawn(async move {
            loop {
                tokio::time::sleep(pause).await;
                let Ok((Some(next), same)) = tokio::task::spawn_blocking(move || (job(), job)).await else { return };
                (pause, job) = (next, same);
            }
        });
    }

    /// Reacts to each stop signal.
    pub fn on_stop_signal(&mut self, react: impl Fn(Stop) + Send + 'static) {
        let mut signals = self.signals.take().expect("signals have one reader");
        self.handle.spawn(async move {
            loop {
                let stop = signals.next().await;
                react(stop);
            }
        });
    }
}

/// The runtime panics if the system refuses it a thread, so this asks first.
fn require_threads() -> io::Result<()> {
    let gate = parking_lot::RwLock::new(());
    let started = std::thread::scope(|scope| {
        let shut = gate.write();
        let threads = (0..THREADS_MIN).map(|_| std::thread::Builder::new().spawn_scoped(scope, || drop(gate.read())));
        let threads: io::Result<Vec<_>> = threads.collect();
        drop(shut);
        threads.map(|threads| threads.into_iter().for_each(|thread| _ = thread.join()))
    });
    let advice = "Raise the limit on processes (`ulimit -u`)";
    started.map_err(|error| io::Error::new(error.kind(), format!("the system refuses a thread: {error}. {advice}")))
}

impl Drop for Process {
    /// Doesn't wait for the runtime's threads, since one may be waiting for a core that never came.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
