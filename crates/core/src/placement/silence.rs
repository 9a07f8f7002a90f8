//! Prepares for the loss of a child while its lease runs out. If it is heard again, all of that is undone.

use super::{Event, Placement, Purpose};
use crate::wire::ToRoot;
use crate::{EngineId, Time};

/// A child is *silent* once its ask is late by this share of the lease, and by this much at least.
const LATENESS_A_LEASE: u32 = 20;
const LATENESS_MIN: Time = Time::from_millis(500);
/// An engine that is itself this late may have been paused, and first gives what was sent meanwhile time to arrive.
const OWN_LATENESS_MAX: Time = Time::from_millis(100);

#[derive(Debug)]
pub(super) struct Vigil {
    /// No child is silent before this.
    pub due: Time,
    has_waited: bool,
    /// The last child that was found silent, and when it had been heard.
    last: Option<(Time, EngineId)>,
}

impl Default for Vigil {
    fn default() -> Self {
        Self { due: Time::MAX, has_waited: false, last: None }
    }
}

impl Placement {
    fn silence_max(&self) -> Time {
        self.beat_interval() + (self.lease_length / LATENESS_A_LEASE).max(LATENESS_MIN)
    }

    pub fn doubt_silent_children(&mut self) {
        let (now, silence_max) = (self.now, self.silence_max());
        if now < self.vigil.due {
            return;
        }
        if now > self.vigil.due + OWN_LATENESS_MAX && !self.vigil.has_waited {
            self.vigil = Vigil { due: now + LATENESS_MIN, has_waited: true, ..self.vigil };
            return;
        }
        self.vigil = Vigil { last: self.vigil.last, ..Vigil::default() };
        let mut silent = Vec::new();
        while let Some((heard, engine)) = self.leases.heard_after(self.vigil.last) {
            if now < heard + silence_max {
                self.vigil.due = heard + silence_max;
                break;
            }
            self.vigil.last = Some((heard, engine));
            let child = self.children.get_mut(&engine).expect("it is a child");
            silent.extend((!std::mem::replace(&mut child.is_silent, true)).then_some(engine));
        }
        silent.iter().for_each(|&engine| self.outbox.tell_root(ToRoot::Silence { engine, is_silent: true }));
        self.events.extend(silent.iter().copied().map(Event::Silent));
        silent.into_iter().for_each(|engine| self.cover_if_silent(engine));
    }

    pub(super) fn cover_if_silent(&mut self, engine: EngineId) {
        match self.children.get(&engine).filter(|child| child.is_silent).map(|child| child.purpose) {
            Some(Purpose::HandOff(id)) if self.delegate_of(id) == Some(engine) => self.call_understudy(id, true),
            Some(Purpose::Pool(pool)) => self.cover_member(pool, engine),
            _ => {}
        }
    }

    /// The child has been adopted, or has asked for its lease.
    pub(super) fn note_heard(&mut self, engine: EngineId) {
        self.vigil.due = self.vigil.due.min(self.now + self.silence_max());
        let child = self.children.get_mut(&engine).expect("it is a child");
        if !std::mem::take(&mut child.is_silent) {
            return;
        }
        self.outbox.tell_root(ToRoot::Silence { engine, is_silent: false });
        if let Purpose::Pool(pool) = child.purpose {
            self.pools[pool].members.edit(engine, |member| member.is_silent = false);
            self.review_pool(pool);
        }
        for id in self.hand_offs_on(engine) {
            if self.is_doubted(id) {
                self.drop_understudy(id);
            }
        }
    }
}
