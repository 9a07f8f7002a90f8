//! Renews the lease of a drained engine, which has no parent any more, so that its commands get all of their grace.
//!
//! Their next attempts and `finally` wait for each renewal to run out, and none outlasts the root's own lease. So an
//! engine that is cut off in its grace still stops before anything takes its place.

use super::{Coordinator, LOG_DELIVERY_MAX};
use crate::wire::FromRoot;
use crate::{EngineId, Peer, Time};

impl Coordinator {
    /// For a vacated engine that has just been told to stop its commands.
    pub(super) fn begin_grace(&mut self, engine: EngineId) {
        while self.graces.pop_due(self.now).is_some() {}
        self.graces.insert(engine, self.now + self.settings.grace + LOG_DELIVERY_MAX);
    }

    pub(super) fn on_stopping(&mut self, from: Peer, sent: Time) {
        let is_in_grace = !self.is_over() && self.graces.get(from.id).is_some_and(|end| self.now < end);
        let until = self.now + self.settings.lease;
        if is_in_grace && self.departing.contains(from.id) && self.orphans.prolong(from.id, until) {
            self.departing.insert(from.id, until);
            self.tell(from, FromRoot::Reprieve { sent, length: self.leases.grantable(self.now) });
        }
    }
}
