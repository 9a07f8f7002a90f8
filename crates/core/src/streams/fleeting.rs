//! Stops retaining a stream that comes faster than a modest disk could keep it.
//!
//! Its reader is a command, which starts from the beginning if it is lost. The producer then runs again beside it, at a rate
//! that the spool would hardly beat. The rate counts from when the producer was sent for, so it includes the wait for an
//! engine and any work before the first byte: a build's output stays, however fast it is given at the end.

use super::stream::Stream;
use crate::{Limits, Time};

impl Stream {
    pub(super) fn is_retained(&self) -> bool {
        self.retained || self.is_retained_if_slow
    }

    pub(super) fn review_pace(&mut self, now: Time, limits: &Limits) {
        if self.is_retained_if_slow && self.head.offset >= limits.fleeting_bytes_min {
            let due = |began: Time| (now - began).as_secs_f64() * limits.fleeting_bytes_a_second_min as f64;
            self.is_retained_if_slow = self.began_at.is_none_or(|began| (self.head.offset as f64) < due(began));
        }
    }
}
