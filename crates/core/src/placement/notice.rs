//! An engine whose machine will go at a known time takes no more items, and keeps its work until just a grace is left.

use super::{Placement, Purpose};
use crate::wire::{Body, Lease};
use crate::{EngineId, Time};

impl Placement {
    /// Its commands are to be stopped at `stop_at`, whether or not another engine has come for them.
    pub fn give_notice(&mut self, stop_at: Time) {
        if !self.outbox.is_root() {
            self.stop_at = self.stop_at.min(stop_at);
            self.outbox.send(self.parent, Body::Lease(Lease::Retiring));
        }
    }

    pub(super) fn end_notice_if_due(&mut self) {
        if self.stop_at <= self.now {
            self.stop_at = Time::MAX;
            self.outbox.send(self.parent, Body::Lease(Lease::OutOfTime));
            self.leave();
        }
    }

    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    pub(super) fn on_retiring(&mut self, engine: EngineId) {
        if let Some(Purpose::Pool(pool)) = self.children.get(&engine).map(|child| child.purpose) {
            self.pools[pool].members.edit(engine, |member| member.is_retiring = true);
            self.review_pool(pool);
        }
    }

    /// A `once` command is left to finish, and an engine with children moves only when its successor can take them on.
    pub(super) fn on_out_of_time(&mut self, engine: EngineId) {
        // The last first, or a queued item would get the turn of the one before it.
        for id in self.hand_offs_on(engine).into_iter().rev() {
            let hand_off = &self.hand_offs[id];
            let must_stay = hand_off.subgraph.nests || hand_off.moving.is_some() || !self.may_restart(id);
            if hand_off.starts_commands() && self.is_shipped(id) && !must_stay {
                let want = self.hand_offs[id].want.take();
                self.requeue(id);
                want.into_iter().for_each(|want| self.unwant(want));
            }
        }
    }
}
