//! Whether a pipe's messages get anywhere, over all its connections. It goes by progress, so a slow link isn't stuck.

use std::time::{Duration, Instant};

/// This many connections in a row that fall silent with nothing acknowledged are no chance: the path passes a
/// handshake, and not the data.
const STALLS_MAX: u32 = 2;
/// For this many silence timeouts, such a path is then left alone if there is another.
const SHUNNED_SILENCES: u32 = 64;
/// A pipe that gets nowhere for this many is stuck. That leaves time to try the other ways.
const STUCK_SILENCES: u32 = 12;
/// TCP's pauses after lost packets don't shrink with the silence timeout.
const STUCK_TIME_MIN: Duration = Duration::from_secs(30);

pub struct Headway {
    silence: Duration,
    /// When a message was last acknowledged, or was queued as the only one.
    moved_at: Instant,
    heard_at: Instant,
    stalls: u32,
    shuns_direct_until: Instant,
    /// Since when it waits at a full relay. That time doesn't count.
    queued_at: Option<Instant>,
}

impl Headway {
    pub fn new(now: Instant, silence: Duration) -> Headway {
        Headway { silence, moved_at: now, heard_at: now, stalls: 0, shuns_direct_until: now, queued_at: None }
    }

    pub fn moved_at(&self) -> Instant {
        self.moved_at
    }

    pub fn note_moved(&mut self, now: Instant) {
        (self.moved_at, self.stalls) = (now, 0);
    }

    pub fn note_heard(&mut self, now: Instant) {
        self.heard_at = now;
    }

    pub fn set_queued(&mut self, now: Instant, is_queued: bool) {
        if let Some(since) = std::mem::replace(&mut self.queued_at, is_queued.then_some(now)) {
            let waited = now.saturating_duration_since(since);
            (self.moved_at, self.heard_at) = (now.min(self.moved_at + waited), now.min(self.heard_at + waited));
        }
    }

    /// A connection is given up for its silence.
    pub fn note_stall(&mut self, now: Instant, was_relayed: bool) {
        self.stalls = self.stalls.saturating_add(1);
        if self.stalls >= STALLS_MAX && !was_relayed {
            self.shuns_direct_until = now + self.silence * SHUNNED_SILENCES;
        }
    }

    /// The other way has failed. The stalls may only have been congestion, which is worse for a relayed connection.
    pub fn trust_direct_again(&mut self, now: Instant) {
        self.shuns_direct_until = now;
    }

    pub fn shuns_direct(&self, now: Instant) -> bool {
        now < self.shuns_direct_until
    }

    /// Only for a pipe that has messages.
    pub fn is_stuck(&self, now: Instant) -> bool {
        let now = self.queued_at.unwrap_or(now);
        now >= self.moved_at + self.stuck_time() && (self.is_unheard(now) || self.stalls >= STALLS_MAX)
    }

    pub fn is_unheard(&self, now: Instant) -> bool {
        now >= self.heard_at + self.stuck_time()
    }

    fn stuck_time(&self) -> Duration {
        STUCK_TIME_MIN.max(self.silence * STUCK_SILENCES)
    }
}
