//! Sends a hand-off back to the runner where its commands lie dormant.
//!
//! One with an engine to itself only names that runner in its want. A pool asks for each runner that its items await,
//! and gives them no other engine, until that runner has failed to come or their patience ends.

use super::hand_offs::{HandOff, Site};
use super::members::Member;
use super::pools::Pool;
use super::{HandOffId, Home, Placement, PoolId};
use crate::checkpoints::{Keepsake, without_keys};
use crate::{DORMANCY_MAX, EngineId, Kept, Time};
use offshoot_fleet::RunnerId;

/// An earlier root's engines take a lease to fall dormant, and another item may have the runner's slot first.
const PATIENCE_LEASES: u32 = 2;

#[derive(Debug)]
pub(super) struct Patience {
    until: Time,
    /// A request that an earlier item's has displaced isn't made again, or the two would take turns for ever.
    has_asked: bool,
}

impl Member {
    pub(super) fn suits(&self, item: &HandOff) -> bool {
        item.awaited.is_none() || item.awaited == self.woken
    }
}

impl Pool {
    pub(super) fn has(&self, runner: RunnerId) -> bool {
        self.members.values().any(|member| member.woken == Some(runner))
    }

    fn has_or_wants(&self, runner: RunnerId) -> bool {
        self.has(runner) || self.wants.iter().any(|request| request.dormant == Some(runner))
    }
}

impl Placement {
    /// It comes from the hand-off's delegate, or from below it.
    pub fn note_keepsake(&mut self, id: HandOffId, keepsake: &Keepsake) {
        let subgraph = &mut self.hand_offs[id].subgraph;
        if let Keepsake::Token(token, Kept::Process) = keepsake
            && token.hand_off_length == without_keys(&subgraph.path).len()
        {
            subgraph.dormant = Some(token.id.runner);
        }
    }

    /// Whether a lost hand-off waits for its runner even if it has an understudy. That could only fail a `once` command.
    /// And after this engine has stood still, a child's silence means that it lies dormant.
    pub(super) fn prefers_runner(&self, id: HandOffId) -> bool {
        let subgraph = &self.hand_offs[id].subgraph;
        subgraph.dormant.is_some() && (subgraph.runs_once || self.has_stood_still())
    }

    pub fn has_stood_still(&self) -> bool {
        let lately = self.now.saturating_sub(self.lease_length * PATIENCE_LEASES);
        self.has_lapsed_since(lately) || self.was_unsure_since(lately)
    }

    /// A root's own orchestrator dies with it, and could wake nothing.
    pub fn may_outlive_parent(&self) -> bool {
        self.has_outside_orchestrator || self.parent != self.outbox.root
    }

    /// For a hand-off that is new or has been lost, just before it looks for a delegate.
    pub(super) fn await_runner(&mut self, id: HandOffId) {
        let hand_off = &mut self.hand_offs[id];
        hand_off.awaited = hand_off.subgraph.dormant.filter(|runner| !self.children.contains_key(runner));
        if let (Some(runner), &Home::Pool(pool)) = (hand_off.awaited, &hand_off.home) {
            let patience = self.patience_for(id, pool, runner);
            if patience.is_zero() {
                self.hand_offs[id].awaited = None;
            } else {
                self.pools[pool].awaiting.insert(id, Patience { until: self.now + patience, has_asked: false });
            }
        }
    }

    /// The root ends the wait sooner, with another engine, if there is room for one and the command may start again.
    fn patience_for(&self, id: HandOffId, pool: PoolId, runner: RunnerId) -> Time {
        let HandOff { subgraph, turn_at, .. } = &self.hand_offs[id];
        if subgraph.runs_once {
            self.lease_length * PATIENCE_LEASES + DORMANCY_MAX
        } else if self.lost_runners.contains(&runner) && !self.pools[pool].has(runner) && !self.has_stood_still() {
            // Its own machine has been silent for a lease. It is awaited no longer than its work would take again.
            let worked = self.now.saturating_sub(*turn_at + self.lease_length);
            // Waits end with a beat.
            worked.min(self.lease_length / 2).saturating_sub(self.beat_interval())
        } else {
            self.lease_length * PATIENCE_LEASES
        }
    }

    pub(super) fn stop_awaiting_runner(&mut self, id: HandOffId) {
        if let (Some(_), &Home::Pool(pool)) = (self.hand_offs[id].awaited.take(), &self.hand_offs[id].home) {
            self.pools[pool].awaiting.remove(&id);
        }
    }

    pub(super) fn runner_to_ask_for(&self, id: HandOffId) -> Option<RunnerId> {
        let HandOff { awaited, home, .. } = &self.hand_offs[id];
        awaited.filter(|&runner| !matches!(*home, Home::Pool(pool) if self.pools[pool].has_or_wants(runner)))
    }

    /// Another engine has come in that runner's place.
    pub(super) fn give_up_runner(&mut self, id: PoolId, runner: RunnerId) {
        let items = self.pools[id].awaiting.keys().copied().filter(|&it| self.hand_offs[it].awaited == Some(runner));
        Vec::from_iter(items).into_iter().for_each(|item| self.stop_awaiting_runner(item));
    }

    pub(super) fn end_long_waits_for_runners(&mut self) {
        let all = self.pools.iter().flat_map(|(id, pool)| pool.awaiting.iter().map(move |item| (id, item)));
        let is_over = |&(id, (&item, patience)): &(PoolId, (&HandOffId, &Patience))| {
            patience.until <= self.now
                && (patience.until + DORMANCY_MAX <= self.now || !self.is_runner_at_work(id, item))
        };
        for (id, item) in Vec::from_iter(all.filter(is_over).map(|(id, it)| (id, *it.0))) {
            self.stop_awaiting_runner(item);
            self.review_pool(id);
        }
    }

    /// On another item. That is worth waiting for, since all that rests on this one would run again with it.
    fn is_runner_at_work(&self, id: PoolId, item: HandOffId) -> bool {
        let runner = self.pools[id].members.iter().find(|(_, member)| member.woken == self.hand_offs[item].awaited);
        runner.is_some_and(|(engine, _)| self.now < self.children[engine].worked_at + self.lease_length)
    }

    /// The most urgent first.
    fn items_awaiting(&self, pool: &Pool) -> Vec<HandOffId> {
        let is_waiting = |&id: &HandOffId| matches!(self.hand_offs[id].site, Site::Nowhere);
        let mut items = Vec::from_iter(pool.awaiting.keys().copied().filter(is_waiting));
        items.sort_by_key(|&id| &self.hand_offs[id].subgraph.items);
        items
    }

    pub(super) fn ask_for_runners(&mut self, id: PoolId) {
        for item in self.items_awaiting(&self.pools[id]) {
            let pool = &mut self.pools[id];
            let has_asked = pool.awaiting.get_mut(&item).is_some_and(|it| std::mem::replace(&mut it.has_asked, true));
            if self.hand_offs[item].awaited.is_some_and(|runner| pool.has_or_wants(runner)) {
                continue;
            }
            let pool = &self.pools[id];
            let is_first =
                pool.staying().next().is_none() && pool.wants.is_empty() && self.first_waiting(pool) == Some(item);
            if !has_asked && !pool.is_mixed() && self.make_room_for_runner(id) {
                let request = self.request(id, item, !is_first);
                self.pools[id].wants.push(request);
            } else {
                self.stop_awaiting_runner(item);
            }
        }
    }

    /// At the pool's size, a request for any engine gives way, or else an idle engine. Says whether there is room.
    fn make_room_for_runner(&mut self, id: PoolId) -> bool {
        let pool = &mut self.pools[id];
        if pool.has_room_to_grow() {
            return true;
        }
        let is_idle = |(_, member): &(_, &Member)| member.running.is_empty() && member.woken.is_none();
        let idle = pool.staying().find(is_idle).map(|(&engine, _)| engine);
        if let Some(at) = pool.wants.iter().rposition(|request| request.optional && request.dormant.is_none()) {
            let want = pool.wants.remove(at).want;
            self.unwant(want);
        } else if let Some(engine) = idle {
            pool.members.remove(engine);
            self.release_child(engine);
        }
        self.pools[id].has_room_to_grow()
    }

    /// An item whose runner has come and has a free slot, which no other may take first.
    pub(super) fn next_reunion(&self, pool: &Pool) -> Option<(HandOffId, EngineId)> {
        let is_due = |&id: &HandOffId| pool.waiting.contains(&(self.hand_offs[id].subgraph.items.clone(), id));
        let mut items = self.items_awaiting(pool).into_iter().filter(is_due);
        items.find_map(|id| Some((id, pool.free_member(&self.hand_offs[id])?)))
    }
}
