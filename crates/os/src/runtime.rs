//! The one way to start a runtime with threads, which then outlasts a system that refuses it more.
//!
//! Tokio panics at a refusal unless it has a thread for blocking jobs. If it has, the job is queued, and nothing asks for a
//! thread again. So there always is one, and each refusal is followed up. That also covers the jobs of libraries.

use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

const REFUSAL_PAUSE: Duration = Duration::from_millis(100);
/// For the first threads.
const START_PATIENCE: Duration = Duration::from_secs(5);
const REFUSED: &str = "the system refuses a thread. Raise the limit on processes (`ulimit -u`)";
const NEVER: Duration = Duration::from_hours(24 * 365);

thread_local! {
    static IS_STARTING: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook, which must then do nothing.
pub fn is_starting_runtime() -> bool {
    IS_STARTING.get()
}

/// With `idle_time_max`, threads for blocking jobs end after that long without one.
pub fn start_runtime(
    builder: &mut Builder,
    name: &'static str,
    idle_time_max: Option<Duration>,
) -> io::Result<Runtime> {
    let began = Instant::now();
    loop {
        IS_STARTING.set(true);
        let started = catch_unwind(AssertUnwindSafe(|| try_start(builder, name, idle_time_max)));
        IS_STARTING.set(false);
        match started {
            Ok(Ok(runtime)) => return Ok(runtime),
            Ok(Err(error)) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ if began.elapsed() >= START_PATIENCE => return Err(io::Error::new(io::ErrorKind::WouldBlock, REFUSED)),
            _ => {}
        }
        std::thread::sleep(REFUSAL_PAUSE);
    }
}

fn try_start(builder: &mut Builder, name: &'static str, idle_time_max: Option<Duration>) -> io::Result<Runtime> {
    // The threads that were asked for, and haven't started.
    let owed = Arc::new(watch::Sender::new(0_usize));
    let (asked, started) = (owed.clone(), owed.clone());
    builder.thread_name_fn(move || {
        asked.send_modify(|count| *count += 1);
        name.into()
    });
    builder.on_thread_start(move || started.send_modify(|count| *count = count.saturating_sub(1)));
    let runtime = builder.thread_keep_alive(idle_time_max.unwrap_or(NEVER)).enable_all().build()?;
    // A thread that could retire is held until the runtime ends.
    let (alive, ended) = mpsc::channel::<()>();
    runtime.spawn_blocking(move || idle_time_max.map(|_| ended.recv()));
    runtime.spawn(async move {
        let (_alive, mut changes) = (alive, owed.subscribe());
        while changes.wait_for(|&count| count > 0).await.is_ok() {
            tokio::time::sleep(REFUSAL_PAUSE).await;
            if owed.send_replace(0) > 0 {
                // It is last in the queue, and each job that is added meanwhile asks for another thread.
                let mut last = spawn_blocking(|| {});
                while tokio::time::timeout(REFUSAL_PAUSE, &mut last).await.is_err() {
                    spawn_blocking(|| {});
                }
            }
        }
    });
    Ok(runtime)
}
