//! Starts runs, watches them, and cleans up after them.
//!
//! A fault must land at a known point, so tests hold a run there: by reading only part of its standard output, by
//! feeding only part of its standard input, or with the `hold` script in `bin/`, which is on every command's `PATH`.

mod crowd;
pub mod data;
mod distance;
mod events;
mod folder;
pub mod namespace;
mod patience;
pub mod processes;
mod run;
pub mod slow_disk;
mod story;
pub mod tap;

pub use crowd::Crowd;
pub use data::{MIB, NESTED_MASK, assert_same, noise, sha256, xor};
pub use events::{Engine, Events};
pub use folder::{Folder, held_build, piped_program, printed, printing_program, program};
pub use run::{Ended, Run};

use patience::{Patience, TIME_LIMIT};
use std::time::{Duration, SystemTime};

const POLL: Duration = Duration::from_millis(10);

/// `None` if `look` finds nothing in time.
fn poll<T>(limit: Duration, mut look: impl FnMut() -> Option<T>) -> Option<T> {
    let mut patience = Patience::new(limit);
    loop {
        match look() {
            None if !patience.has_run_out() => std::thread::sleep(POLL),
            found => return found,
        }
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    assert!(poll(TIME_LIMIT, || holds().then_some(())).is_some(), "timed out before {what}");
}

/// On the clock of the events.
pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

/// For how long a fault lasts, never for when it starts.
pub fn keep_up_for(seconds: f64) {
    std::thread::sleep(Duration::from_secs_f64(seconds));
}
