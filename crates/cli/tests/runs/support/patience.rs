//! Tells a hang from a slow machine.

use super::processes;
use std::time::{Duration, Instant};

/// For one run, or one wait.
pub(super) const TIME_LIMIT: Duration = Duration::from_secs(120);
/// How much slower than a good one a machine's processors or disk may be.
const SLOWDOWN_MAX: u32 = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Time counts in full while all that the test has started is asleep, as in a deadlock or a crawl from timeout to
/// timeout. How long it computes, or waits for a processor or the disk, is up to the machine, and counts for less.
pub(super) struct Patience {
    thread: u32,
    left: Duration,
    looked: Instant,
}

impl Patience {
    /// For the processes that descend from the calling thread.
    pub fn new(limit: Duration) -> Self {
        Self { thread: rustix::thread::gettid().as_raw_pid() as u32, left: limit, looked: Instant::now() }
    }

    /// Call it often.
    pub fn has_run_out(&mut self) -> bool {
        if self.looked.elapsed() >= LOOK_INTERVAL {
            let share = if processes::is_any_at_work_below(self.thread) { SLOWDOWN_MAX } else { 1 };
            self.left = self.left.saturating_sub(self.looked.elapsed() / share);
            self.looked = Instant::now();
        }
        self.left.is_zero()
    }
}
