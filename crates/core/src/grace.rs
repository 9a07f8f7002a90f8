//! How long an engine that is ending waits for its stopped commands: for their grace, but never beyond its lease.

use crate::Time;

/// So that three asks in a row can go unanswered.
const ASKS_A_LEASE: u32 = 4;

pub(crate) struct Grace {
    length: Time,
    lease: Time,
    ends_at: Time,
    expiry: Time,
    asked_at: Option<Time>,
}

impl Grace {
    pub fn new(length: Time, lease: Time) -> Self {
        Self { length, lease, ends_at: Time::MAX, expiry: Time::MAX, asked_at: None }
    }

    pub fn begin(&mut self, now: Time, expiry: Time) {
        (self.ends_at, self.expiry) = (now + self.length, expiry);
    }

    pub fn until(&self) -> Time {
        self.ends_at.min(self.expiry)
    }

    /// When to ask the root for a longer lease.
    pub fn next_ask(&self) -> Option<Time> {
        (self.expiry < self.ends_at).then(|| self.asked_at.map_or(Time::ZERO, |at| at + self.lease / ASKS_A_LEASE))
    }

    pub fn take_ask(&mut self, now: Time) -> bool {
        self.next_ask().filter(|&due| due <= now).inspect(|_| self.asked_at = Some(now)).is_some()
    }

    /// Gives the lease's new end, unless the answer has come too late.
    pub fn on_reprieve(&mut self, now: Time, sent: Time, length: Time) -> Option<Time> {
        let counts = now < self.until() && Some(sent) <= self.asked_at;
        counts.then(|| self.expiry.max(sent + length.min(self.lease))).inspect(|&expiry| self.expiry = expiry)
    }
}
