//! What an engine knows of the root's clock, which is that it has passed each time that the root has told it.

use crate::Time;
use std::collections::VecDeque;

/// A time on the root's clock, and when it came here.
#[derive(Clone, Copy, Debug)]
struct Reading {
    at: Time,
    heard: Time,
}

impl Reading {
    fn earliest(self, time: Time) -> Time {
        self.at.saturating_add(time).saturating_sub(self.heard)
    }

    /// Only those of the last lease count, so that a difference between the clocks' rates can't build up.
    fn counts(self, now: Time, lease: Time) -> bool {
        now < self.heard + lease
    }
}

/// The oldest reading is first, and each came more quickly than all after it.
#[derive(Debug, Default)]
pub(super) struct RootClock(VecDeque<Reading>);

impl RootClock {
    pub fn note(&mut self, now: Time, at: Time, lease: Time) {
        self.0.retain(|reading| reading.counts(now, lease) && at < reading.earliest(now));
        self.0.push_back(Reading { at, heard: now });
    }

    /// The least that the root's clock can show when this engine's shows `time`.
    pub fn earliest(&self, now: Time, time: Time, lease: Time) -> Option<Time> {
        self.0.iter().find(|reading| reading.counts(now, lease)).map(|reading| reading.earliest(time))
    }
}
