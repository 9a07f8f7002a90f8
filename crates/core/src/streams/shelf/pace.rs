//! How much a holder has on its way at once. With more, its link would be shared evenly by all that wait, and the chunk
//! that everything else waits for would come last.

use crate::Time;

/// Besides the round trip, the link always has this long's worth queued, so that it never falls idle.
const QUEUE: Time = Time::from_millis(30);
const SAMPLE: Time = Time::from_millis(20);
/// A slower sample is more often a pause than a slower link.
const RATE_DECAY: f64 = 0.9;

#[derive(Debug, Default)]
pub(super) struct Pace {
    bytes_a_second: f64,
    sample_bytes: u64,
    sample_start: Time,
}

impl Pace {
    /// Nothing has been on its way until now.
    pub fn resume(&mut self, now: Time) {
        (self.sample_bytes, self.sample_start) = (0, now);
    }

    pub fn on_received(&mut self, now: Time, bytes: u64) {
        self.sample_bytes += bytes;
        let elapsed = now - self.sample_start;
        if elapsed >= SAMPLE {
            let rate = self.sample_bytes as f64 / elapsed.as_secs_f64();
            self.bytes_a_second = rate.max(self.bytes_a_second * RATE_DECAY);
            self.resume(now);
        }
    }

    pub fn bytes_a_second(&self) -> f64 {
        self.bytes_a_second
    }

    /// What may be on its way when sending to an engine this far off. Twice the round trip lets the rate grow.
    pub fn window(&self, round_trip: Time) -> u64 {
        (self.bytes_a_second * (round_trip * 2 + QUEUE).as_secs_f64()) as u64
    }
}
