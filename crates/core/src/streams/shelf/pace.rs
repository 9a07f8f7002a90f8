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
    /// How long something has been on its way during the sample, up to `counted_to`. On a fast link each burst is short.
    busy: Time,
    counted_to: Time,
}

impl Pace {
    /// Nothing has been on its way until now.
    pub fn resume(&mut self, now: Time) {
        self.counted_to = now;
    }

    pub fn on_received(&mut self, now: Time, bytes: u64) {
        self.sample_bytes += bytes;
        self.busy += now - std::mem::replace(&mut self.counted_to, now);
        if self.busy >= SAMPLE {
            let rate = std::mem::take(&mut self.sample_bytes) as f64 / std::mem::take(&mut self.busy).as_secs_f64();
            self.bytes_a_second = rate.max(self.bytes_a_second * RATE_DECAY);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_learns_from_chunks_that_are_each_confirmed_before_the_next_is_sent() {
        let (mut pace, chunk_time) = (Pace::default(), Time::from_millis(2));
        for sent_at in (0..10).map(Time::from_secs) {
            pace.resume(sent_at);
            pace.on_received(sent_at + chunk_time, 1_000_000);
        }
        assert_eq!(pace.bytes_a_second().round(), 5e8);
    }
}
