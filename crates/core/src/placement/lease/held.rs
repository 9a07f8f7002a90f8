//! The child's end of a lease.

use super::root_clock::RootClock;
use crate::{Peer, Time};

#[derive(Debug)]
pub(super) struct Held {
    born: Time,
    pub root: Peer,
    pub parent: Peer,
    /// The root's children have 1, and an engine that is yet to be adopted 0.
    pub depth: u32,
    /// A lease from the latest ask that its parent has answered. The parent gives it up no sooner.
    pub contact: Time,
    pub root_clock: RootClock,
    expiry: Time,
    /// Whether a parent has vouched for that. Until then it only says how long the engine waits for one.
    is_granted: bool,
    pub next_ask: Time,
    /// When the core last asked for itself.
    pub core_seen_at: Time,
    /// Whether the engine is ending, and wants no more.
    pub is_given_up: bool,
}

impl Held {
    pub fn new(now: Time, lease: Time, root: Peer) -> Self {
        Self {
            born: now,
            root,
            parent: root,
            depth: 0,
            contact: Time::ZERO,
            root_clock: RootClock::default(),
            expiry: now + lease,
            is_granted: false,
            next_ask: now,
            core_seen_at: now,
            is_given_up: false,
        }
    }

    pub fn expiry(&self) -> Time {
        self.expiry
    }

    /// Until when commands may run.
    pub fn granted(&self) -> Option<Time> {
        self.is_granted.then_some(self.expiry)
    }

    /// One that has run out is never renewed, since the guard has stopped its commands.
    pub fn is_over(&self, now: Time) -> bool {
        self.is_given_up || now >= self.expiry
    }

    /// Says whether more has been granted than before.
    pub fn extend(&mut self, until: Time) -> bool {
        let is_more = self.granted() < Some(until);
        if is_more {
            (self.expiry, self.is_granted) = (until, true);
        }
        is_more
    }

    /// An adoption comes before any work, and answers no ask, so its grant counts from the engine's start.
    pub fn on_adopted(&mut self, parent: Peer, depth: u32, length: Time) {
        (self.parent, self.depth) = (parent, depth);
        self.extend(self.born + length);
    }
}
