//! What one direction of a host's link has lately carried, summed over the engines that report it.

use super::REPORT_INTERVAL;
use crate::Time;
use crate::wire::Flow;

/// What is this old counts for 1/e.
const MEMORY: Time = Time::from_millis(500);
/// Two reports in a row of a link that was never idle come to this.
const BACKED_UP_SECONDS: f64 = 0.38;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    bytes: f64,
    busy_seconds: f64,
    at: Time,
    /// Reports overlap, and each moment is counted as busy only once.
    busy_until: Time,
    moved_at: Time,
}

impl Load {
    fn seen_at(mut self, now: Time) -> Self {
        let weight = (-now.saturating_sub(self.at).div_duration_f64(MEMORY)).exp();
        (self.bytes, self.busy_seconds, self.at) = (self.bytes * weight, self.busy_seconds * weight, now);
        self
    }

    pub fn add(&mut self, now: Time, flow: Flow) {
        *self = self.seen_at(now);
        let from = self.busy_until.max(now.saturating_sub(REPORT_INTERVAL.max(flow.busy)));
        self.busy_until = from.saturating_add(flow.busy).min(now);
        self.bytes += flow.bytes as f64;
        self.moved_at = if flow.bytes > 0 { now } else { self.moved_at };
        self.busy_seconds += self.busy_until.saturating_sub(from).as_secs_f64();
    }

    /// In bytes for each second in which it was busy. It falls to 0 once the link is idle.
    pub fn rate(self, now: Time) -> f64 {
        let load = self.seen_at(now);
        load.bytes / load.busy_seconds.max(REPORT_INTERVAL.as_secs_f64())
    }

    /// Whether it is backed up, and yet moves. A probe may then wait for longer than its patience.
    pub fn is_crowded(self, now: Time) -> bool {
        self.is_backed_up(now) && now < self.moved_at + 2 * REPORT_INTERVAL
    }

    /// Whether something has been on its way nearly all the time.
    pub fn is_backed_up(self, now: Time) -> bool {
        self.seen_at(now).busy_seconds >= BACKED_UP_SECONDS
    }
}
