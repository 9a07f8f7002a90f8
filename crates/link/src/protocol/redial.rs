//! When a pipe without a connection may dial.

use std::time::{Duration, Instant};

const PAUSE_FIRST: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// A connection that lasted this long worked, so its loss is no reason to pause.
const SOUND_LIFETIME: Duration = Duration::from_millis(50);
/// Each run of this many failures doubles the time allowed to a dial, in case the peer is only overloaded.
const FAILURES_PER_DOUBLING: u32 = 4;
const DOUBLINGS_MAX: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialOutcome {
    Connected,
    Failed,
    /// Nobody, or somebody else, is at the peer's address.
    Absent,
}

pub struct Redial {
    silence: Duration,
    jitter: fastrand::Rng,
    in_progress: bool,
    /// Failed dials and short-lived connections since the last sound one.
    failures: u32,
    not_before: Instant,
}

impl Redial {
    pub fn new(now: Instant, silence: Duration, seed: u64) -> Redial {
        Redial { silence, jitter: fastrand::Rng::with_seed(seed), in_progress: false, failures: 0, not_before: now }
    }

    pub fn next_at(&self) -> Option<Instant> {
        (!self.in_progress).then_some(self.not_before)
    }

    /// Returns the time that the dial may take.
    pub fn start(&mut self) -> Duration {
        self.in_progress = true;
        self.silence * (1 << (self.failures / FAILURES_PER_DOUBLING).min(DOUBLINGS_MAX))
    }

    pub fn finish(&mut self, now: Instant, outcome: DialOutcome) {
        self.in_progress = false;
        if outcome != DialOutcome::Connected {
            self.pause(now);
        }
    }

    pub fn connection_ended(&mut self, now: Instant, lifetime: Duration) {
        if lifetime >= SOUND_LIFETIME {
            self.failures = 0;
        } else {
            // The peer answered, so it isn't down: pause only enough to avoid spinning.
            self.failures = self.failures.min(FAILURES_PER_DOUBLING - 2);
            self.pause(now);
        }
    }

    fn pause(&mut self, now: Instant) {
        let pause = PAUSE_FIRST.saturating_mul(2u32.saturating_pow(self.failures));
        let pause = pause.min(PAUSE_MAX).min(self.silence / 4);
        self.not_before = now + pause.mul_f64(0.5 + self.jitter.f64() / 2.0);
        self.failures = self.failures.saturating_add(1);
    }
}
