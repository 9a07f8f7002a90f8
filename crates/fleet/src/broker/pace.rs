//! How fast requests for one kind of engine go out.

use std::time::Duration;

/// Unanswered requests at first. Each acceptance adds one, so any number is reached in a few round trips.
const WINDOW_MAX: usize = 512;
/// Enough queued requests to take places as fast as they come free, which a pool's may do together.
const QUEUED_WINDOW: usize = 32;
/// Failures in a row that are retried at once. Most refusals are chance, and waiting would add to the run.
const FREE_RETRIES: u32 = 3;
const REFUSAL_PAUSE_MIN: Duration = Duration::from_millis(5);
const CRASH_PAUSE_MIN: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// Failures in a row.
#[derive(Default)]
struct Streak {
    count: u32,
    began: Duration,
    latest: Duration,
    retry_at: Duration,
}

impl Streak {
    /// The pause grows with the length of the trouble, so recovery is noticed at most a quarter late.
    fn extend(&mut self, now: Duration, pause_min: Duration, rng: &mut fastrand::Rng) {
        if self.count == 0 {
            self.began = now;
        }
        self.count = self.count.saturating_add(1);
        self.latest = now;
        if self.count > FREE_RETRIES {
            let pause = (pause_min + (now - self.began) / 4).min(PAUSE_MAX);
            self.retry_at = now + pause.mul_f64(0.5 + rng.f64() / 2.0);
        }
    }
}

pub(super) struct Pace {
    window: usize,
    refusals: Streak,
    /// Engines that were accepted and never arrived, counting those asked for together as one.
    crashes: Streak,
}

impl Default for Pace {
    fn default() -> Self {
        Self { window: WINDOW_MAX, refusals: Streak::default(), crashes: Streak::default() }
    }
}

impl Pace {
    /// How many more requests may go out, once `retry_at` has come.
    pub fn room(&self, open: usize, starting: usize) -> usize {
        if self.crashes.count > FREE_RETRIES {
            1usize.saturating_sub(open + starting)
        } else {
            self.window.saturating_sub(open)
        }
    }

    pub fn retry_at(&self) -> Duration {
        self.refusals.retry_at.max(self.crashes.retry_at)
    }

    pub fn accepted(&mut self) {
        self.window = (self.window + 1).min(WINDOW_MAX);
        self.refusals = Streak::default();
    }

    pub fn queued(&mut self) {
        self.window = self.window.min(QUEUED_WINDOW);
        self.refusals = Streak::default();
    }

    /// `open` requests remain. The window closes around them, so a wave of refusals ends in single tries.
    pub fn refused(&mut self, now: Duration, open: usize, rng: &mut fastrand::Rng) {
        self.window = self.window.min(open).max(1);
        self.refusals.extend(now, REFUSAL_PAUSE_MIN, rng);
    }

    pub fn crashed(&mut self, now: Duration, asked_at: Duration, rng: &mut fastrand::Rng) {
        if asked_at >= self.crashes.latest {
            self.crashes.extend(now, CRASH_PAUSE_MIN, rng);
        }
    }

    pub fn arrived(&mut self) {
        self.crashes = Streak::default();
    }
}
