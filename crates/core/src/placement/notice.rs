//! An engine whose machine will go at a known time takes no more items, and keeps its work until just a grace is left.

use super::{Placement, Purpose};
use crate::wire::{Body, Lease};
use crate::{EngineId, Time};

#[derive(Debug, Default)]
pub(super) struct Notice {
    /// When it ends, and from then on when to say so again.
    pub due: Option<Time>,
    is_over: bool,
}

impl Placement {
    /// Its commands are to be stopped at `stop_at`, whether or not another engine has come for them.
    pub fn give_notice(&mut self, stop_at: Time) {
        if !self.outbox.is_root() {
            self.notice.due = Some(self.notice.due.map_or(stop_at, |due| due.min(stop_at)));
            self.outbox.send(self.parent, Body::Lease(Lease::Retiring));
        }
    }

    pub fn is_notice_due(&self) -> bool {
        self.notice.due.is_some_and(|due| due <= self.now)
    }

    pub fn is_out_of_time(&self) -> bool {
        self.notice.is_over
    }

    /// An engine that only has children moves when its successor can take them on.
    pub fn end_notice(&mut self, has_commands: bool) {
        self.notice.due = Some(self.now + self.beat_interval());
        if has_commands || !self.has_children() {
            self.outbox.send(self.parent, Body::Lease(Lease::OutOfTime));
        }
        if !std::mem::replace(&mut self.notice.is_over, true) {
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

    /// A `once` command that is running is left to finish, which only the root can tell.
    pub(super) fn on_out_of_time(&mut self, engine: EngineId) {
        self.on_retiring(engine);
        // The last first, or a queued item would get the turn of the one before it.
        for id in self.hand_offs_on(engine).into_iter().rev() {
            if !self.hand_offs[id].starts_commands() || !self.is_shipped(id) || self.hand_offs[id].moving.is_some() {
                continue;
            } else if self.may_restart(id) {
                let want = self.hand_offs[id].want.take();
                self.requeue(id);
                want.into_iter().for_each(|want| self.unwant(want));
            } else {
                self.begin_move(id, None);
            }
        }
    }
}
