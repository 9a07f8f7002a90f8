//! An engine that has finished its work stays as a *holder* while others may still fetch its output.

use super::{Event, Placement, Purpose};
use crate::wire::{Body, Lease, ToRoot};
use crate::{EngineId, MoveReason};

/// How far this engine is from being let go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Service {
    Working,
    /// Its parent has no more work for it.
    Holding,
    /// It has told its parent that it holds nothing.
    Empty,
}

impl Placement {
    /// Lets a child go: at once, unless it has said that it may hold something.
    pub(super) fn release_child(&mut self, engine: EngineId) {
        match self.children.get_mut(&engine) {
            Some(child) if child.may_hold => {
                child.purpose = Purpose::Holder;
                let is_place_wanted = self.now < self.places_wanted_until;
                self.outbox.send(child.peer, Body::Lease(Lease::Dismiss { is_place_wanted }));
            }
            Some(_) => self.remove_child(engine),
            None => {}
        }
    }

    /// Starts the items of a pool's engine again elsewhere. Unlike a lost one, it first hands over what it holds.
    pub fn give_back(&mut self, engine: EngineId) {
        let Some(Purpose::Pool(pool)) = self.children.get(&engine).map(|child| child.purpose) else { return };
        self.places_wanted_until = self.now + self.beat_interval();
        self.vacate_member(pool, engine);
        // The last first, or a queued item would get the turn of the one before it.
        while let Some(&hand_off) = self.pools[pool].members[&engine].running.last() {
            self.hand_offs[hand_off].move_reason = MoveReason::GaveWay;
            self.requeue(hand_off);
        }
    }

    fn remove_child(&mut self, engine: EngineId) {
        let is_cut_short = self.take_child(engine).is_some_and(|child| child.is_cut_short);
        self.outbox.tell_root(ToRoot::Release { engine, is_awaited: self.has_remains_on(engine), is_cut_short });
        self.events.push_back(Event::Gone(engine));
    }

    /// The root has sent them away, so they will never say that they are empty, or that their attempts have stopped.
    pub fn remove_holders(&mut self) {
        self.holders().into_iter().for_each(|engine| self.remove_child(engine));
    }

    fn holders(&self) -> Vec<EngineId> {
        self.children.iter().filter(|(_, child)| child.purpose == Purpose::Holder).map(|(&engine, _)| engine).collect()
    }

    pub(super) fn on_empty(&mut self, engine: EngineId) {
        if self.children.get(&engine).is_some_and(|child| child.purpose == Purpose::Holder) {
            self.remove_child(engine);
        }
    }

    pub fn note_holder(&mut self, engine: EngineId) {
        self.children.entry(engine).and_modify(|child| child.may_hold = true);
    }

    /// Whether any engine below this one may hold something.
    pub fn has_holders(&self) -> bool {
        self.children.values().any(|child| child.may_hold)
    }

    /// Has a holder hand its chunks over now, because its place or its machine is wanted.
    pub(super) fn recall_holder(&mut self, engine: EngineId) {
        self.outbox.send(self.children[&engine].peer, Body::Lease(Lease::Recall));
    }

    /// A pool's engine may still hold what its finished items have lent. If it were given back with that, they would run again.
    pub fn recall_from_member(&mut self, engine: EngineId) {
        if self.children.get(&engine).is_some_and(|child| child.may_hold) {
            self.recall_holder(engine);
        }
    }

    pub(super) fn recall_holders(&mut self) {
        self.holders().into_iter().for_each(|engine| self.recall_holder(engine));
    }

    pub(super) fn on_dismissed(&mut self, is_place_wanted: bool) {
        self.service = Service::Holding;
        self.pools.keys().collect::<Vec<_>>().into_iter().for_each(|pool| self.remove_pool(pool));
        self.events.push_back(Event::Dismissed { is_place_wanted });
        self.events.extend(self.leaving.then_some(Event::Recalled));
    }

    /// Whether it only waits to be rid of its own chunks.
    pub fn is_holding(&self) -> bool {
        self.service == Service::Holding && self.children.is_empty()
    }

    pub fn report_empty(&mut self) {
        self.service = Service::Empty;
        self.outbox.send(self.parent, Body::Lease(Lease::Empty));
    }
}
