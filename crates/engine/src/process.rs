//! What an engine needs once for its whole process.

use crate::intermittent::{idle_time_max, is_crowded};
use offshoot_os::{Stop, StopSignals};
use std::io;
use std::time::Duration;
use tokio::runtime::{Builder, Handle, Runtime};

/// Sockets and pipes need little: hot connections and treatments get threads of their own.
const RUNTIME_WORKERS: usize = 2;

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
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(RUNTIME_WORKERS);
        let runtime = offshoot_os::start_runtime(&mut builder, "runtime", is_crowded().then(idle_time_max))?;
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

impl Drop for Process {
    /// Doesn't wait for the runtime's threads, since one may be waiting for a core that never came.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
