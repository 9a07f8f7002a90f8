//! Moves a running subgraph to a fresh engine. The old place works on until the new engine is there, and then the
//! move is a restart from the latest checkpoints like any other.

use super::hand_offs::{HandOff, Site};
use super::{Event, HandOffId, Home, Placement, PoolId, Purpose, Subgraph};
use crate::wire::{Body, Lease, ToRoot};
use crate::{EngineId, MoveReason, Peer};
use offshoot_graph::Needs;

/// A move that waits for no engine.
#[derive(Clone, Copy, Debug)]
pub(super) struct Move {
    /// Without one, the subgraph goes on to wait for an engine, or for a slot of its pool.
    pub engine: Option<Peer>,
    /// The request that the root answers once no `once` command in the subgraph is running.
    freeze: Option<u64>,
    /// Whether the subgraph has been told to leave its old place.
    has_left: bool,
}

impl Placement {
    /// Takes on a subgraph that runs on this engine, so that it can be moved.
    pub fn adopt_local(&mut self, subgraph: Subgraph, needs: Needs) -> HandOffId {
        let may_return = subgraph.nests;
        let id = self.add_hand_off(subgraph, Home::Engine(needs), Site::Here);
        self.hand_offs[id].may_return = may_return;
        id
    }

    pub fn move_on_request(&mut self, id: HandOffId) {
        self.hand_offs[id].move_reason = MoveReason::HandOff;
        self.ask_to_move(id);
    }

    /// Asks this engine's parent to move everything off it.
    pub fn leave(&mut self) {
        if !self.outbox.is_root() {
            self.leaving = true;
            self.outbox.send(self.parent, Body::Lease(Lease::Leaving));
        }
    }

    pub fn report_short_of_disk(&mut self) {
        if !self.outbox.is_root() {
            self.outbox.send(self.parent, Body::Lease(Lease::ShortOfDisk));
        }
    }

    /// Work that fills every disk it gets would move for ever, and restart its commands each time. So it moves once,
    /// and then makes do with the spool that it has.
    pub(super) fn on_short_of_disk(&mut self, engine: EngineId) {
        let may_move = match self.children.get(&engine).map(|child| child.purpose) {
            Some(Purpose::HandOff(id)) => !std::mem::replace(&mut self.hand_offs[id].ran_short, true),
            Some(Purpose::Pool(pool)) => self.count_bad_member(pool),
            Some(Purpose::Idle | Purpose::Holder) | None => false,
        };
        if may_move {
            self.vacate(engine);
        }
    }

    pub fn vacate(&mut self, engine: EngineId) {
        match self.children.get(&engine).map(|child| child.purpose) {
            Some(Purpose::HandOff(id)) if self.first_of(id) != id => self.drop_understudy(self.first_of(id)),
            Some(Purpose::HandOff(id))
                if self.hand_offs[id].moving.and_then(|it| it.engine).is_none_or(|it| it.id != engine) =>
            {
                self.ask_to_move(id);
            }
            Some(Purpose::Pool(pool)) => self.vacate_member(pool, engine),
            Some(Purpose::Holder) => self.recall_holder(engine),
            Some(Purpose::Idle | Purpose::HandOff(_)) => self.lose_child(engine, "it was drained".into(), false),
            None => {}
        }
    }

    fn ask_to_move(&mut self, id: HandOffId) {
        match &self.hand_offs[id] {
            HandOff { site: Site::Nowhere, .. } | HandOff { want: Some(_), .. } | HandOff { moving: Some(_), .. } => {}
            &HandOff { home: Home::Pool(pool), site: Site::On { delegate, .. }, .. } => {
                self.vacate_member(pool, delegate.id)
            }
            HandOff { home: Home::Engine(needs), .. } => {
                self.hand_offs[id].want = Some(self.want(id, Purpose::HandOff(id), needs.clone(), true));
            }
            HandOff { home: Home::Root | Home::Pool(_), .. } => {}
        }
    }

    /// Begins to move as many of a pool's stranded items with `once` commands as it has free slots for.
    pub(super) fn freeze_stranded(&mut self, id: PoolId) {
        let stranded = self.stranded(id).into_iter().filter(|&it| !self.may_restart(it) && self.first_of(it) == it);
        let (moving, others): (Vec<_>, Vec<_>) = stranded.partition(|&it| self.hand_offs[it].moving.is_some());
        let count = self.pools[id].free_slots().saturating_sub(moving.len());
        others.into_iter().take(count).for_each(|it| self.begin_move(it, None));
    }

    pub(super) fn begin_move(&mut self, id: HandOffId, engine: Option<Peer>) {
        if let Some(moving) = &mut self.hand_offs[id].moving {
            return moving.engine = moving.engine.or(engine);
        }
        let freeze = self.hand_offs[id].subgraph.runs_once.then(|| self.outbox.new_id());
        self.hand_offs[id].moving = Some(Move { engine, freeze, has_left: false });
        match freeze {
            None => self.events.push_back(Event::MayMove(id)),
            Some(freeze) => {
                self.freezes.insert(freeze, id);
                self.outbox.tell_root(ToRoot::Freeze { id: freeze, path: self.hand_offs[id].subgraph.path.clone() });
            }
        }
    }

    pub fn on_frozen(&mut self, freeze: u64) {
        self.events.extend(self.freezes.get(&freeze).map(|&id| Event::MayMove(id)));
        self.displace_if_asked(freeze);
    }

    /// It takes two calls. Between them the old place is dropped, with the engines below it, which must be released
    /// before their `once` commands may start again.
    pub fn complete_move(&mut self, id: HandOffId) {
        let moving = self.hand_offs[id].moving.take().expect("it is moving");
        if moving.has_left {
            self.thaw(moving);
            // The new request comes first, so that it gets whichever engine the move had on its way.
            let want = self.hand_offs[id].want.take();
            match moving.engine {
                Some(engine) => self.start_attempt(id, engine),
                None => self.find_delegate(id),
            }
            return want.into_iter().for_each(|want| self.unwant(want));
        }
        let left = self.delegate_of(id);
        if !self.hand_offs[id].is_queued {
            self.report_move(id);
        }
        self.end_attempt(id);
        if let Some(engine) = left.filter(|&it| moving.freeze.is_some() && self.is_child(it)) {
            self.outbox.tell_root(ToRoot::Deserted { engine, path: self.hand_offs[id].subgraph.path.clone() });
        }
        self.hand_offs[id].moving = Some(Move { has_left: true, ..moving });
        self.events.extend([Event::Unplaced(id), Event::MayMove(id)]);
    }

    pub fn cancel_move(&mut self, id: HandOffId) {
        if let Some(moving) = self.hand_offs[id].moving.take() {
            self.thaw(moving);
            moving.engine.into_iter().for_each(|engine| self.release_child(engine.id));
        }
    }

    /// Comes before the subgraph leaves its place.
    pub(super) fn report_move(&mut self, id: HandOffId) {
        let from = self.delegate_of(id).unwrap_or(self.outbox.me.id);
        let hand_off = &mut self.hand_offs[id];
        let reason = std::mem::replace(&mut hand_off.move_reason, MoveReason::Drain);
        self.outbox.tell_root(ToRoot::Moved { subgraph: hand_off.subgraph.name.clone(), from, reason });
    }

    /// The engine that a subgraph was moving to is lost.
    pub(super) fn restart_move(&mut self, id: HandOffId) {
        self.hand_offs[id].moving.take().into_iter().for_each(|moving| self.thaw(moving));
        self.ask_to_move(id);
    }

    fn thaw(&mut self, moving: Move) {
        if let Some(id) = moving.freeze {
            self.freezes.remove(&id);
            self.outbox.tell_root(ToRoot::Unfreeze { id });
        }
    }
}
