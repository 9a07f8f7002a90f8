//! When a replica's silence ends its claims.

use std::time::Duration;

/// A replica's claims expire this long after its last heartbeat.
pub const SILENCE_MAX: Duration = Duration::from_secs(3);
/// After an outage, this is time enough for every replica to give up a dead connection and to make another.
const RETURN_TIME_MAX: Duration = Duration::from_secs(15);

/// Tells another replica's silence from an outage, by whether this one was heard meanwhile. Times are the database's.
#[derive(Clone, Copy, Default)]
pub struct Witness {
    last_heartbeat: Option<f64>,
    /// It has been heard without a gap since then.
    steady_since: f64,
    /// Until then, those that were last heard before that may be on their way back.
    lenient_until: f64,
}

impl Witness {
    /// Notes a heartbeat. A replica whose last one is in the range that this gives has expired.
    pub fn heard(&mut self, now: f64) -> std::ops::Range<f64> {
        let silence = SILENCE_MAX.as_secs_f64();
        match self.last_heartbeat.replace(now) {
            Some(last) if (0.0..silence / 2.0).contains(&(now - last)) => {}
            Some(_) => (self.steady_since, self.lenient_until) = (now, now + RETURN_TIME_MAX.as_secs_f64()),
            None => (self.steady_since, self.lenient_until) = (now, now + silence),
        }
        (if now < self.lenient_until { self.steady_since } else { 0.0 })..now - silence
    }
}
