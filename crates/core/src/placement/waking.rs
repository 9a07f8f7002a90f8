//! Sends a hand-off back to the runner where its commands lie dormant.
//!
//! One with an engine to itself only names that runner in its want. A pool asks for each runner that its items await,
//! and gives them no other engine, until that runner has failed to come or their patience ends.
//!
//! An item with a frozen `once` or `live` command *insists*, since any other engine could only fail the run. Its runner is
//! asked for even at the pool's size, and again if it is let go. No other request takes that one's place, but other items
//! may use the runner meanwhile. It then [gets a slot](super::displacing) there.

use super::hand_offs::{HandOff, Site};
use super::members::Member;
use super::pools::Pool;
use super::{HandOffId, Home, Placement, PoolId};
use crate::checkpoints::{Token, without_keys};
use crate::{DORMANCY_MAX, EngineId, Time};
use offshoot_fleet::RunnerId;
use std::collections::BTreeMap;

/// An earlier root's engines take a lease to fall dormant, and another item may have the runner's slot first.
pub(super) const PATIENCE_LEASES: u32 = 2;

#[derive(Debug)]
struct Patience {
    runner: RunnerId,
    insists: bool,
    until: Time,
    /// A request that an earlier item's has displaced isn't made again, or the two would take turns for ever.
    has_asked: bool,
}

/// The items of a pool that wait for a runner.
#[derive(Debug, Default)]
pub(super) struct Awaiting(BTreeMap<HandOffId, Patience>);

impl Awaiting {
    pub fn has(&self, runner: Option<RunnerId>) -> bool {
        runner.is_some_and(|runner| self.0.values().any(|it| it.runner == runner))
    }

    pub fn insists_on(&self, runner: Option<RunnerId>) -> bool {
        runner.is_some_and(|runner| self.insisting().any(|(_, other)| other == runner))
    }

    pub fn insisting(&self) -> impl Iterator<Item = (HandOffId, RunnerId)> {
        self.0.iter().filter(|(_, it)| it.insists).map(|(&id, it)| (id, it.runner))
    }

    pub fn has_frozen_once(&self) -> bool {
        self.insisting().next().is_some()
    }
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

    /// Whether it has one, or can't do without a frozen command's runner, which has its place already.
    pub(super) fn is_sure_of_engine(&self) -> bool {
        self.members.totals().staying > 0
            || self.wants.iter().any(|it| !it.optional && self.awaiting.insists_on(it.dormant))
    }

    /// The one that is least missed, if the runners of frozen commands take it over its size.
    fn surplus_request(&self) -> Option<usize> {
        if self.members.totals().staying + self.wants.len() <= self.usage.size || !self.awaiting.has_frozen_once() {
            return None;
        }
        let others = self.wants.iter().enumerate().filter(|(_, it)| !self.awaiting.insists_on(it.dormant));
        let others = others.filter(|(_, it)| it.optional || self.is_sure_of_engine());
        others.max_by_key(|(_, it)| (it.dormant.is_none(), it.optional)).map(|(at, _)| at)
    }

    fn has_or_wants(&self, runner: RunnerId) -> bool {
        self.has(runner) || self.wants.iter().any(|request| request.dormant == Some(runner))
    }
}

impl Placement {
    /// Of a command that would be frozen. It comes from the hand-off's delegate, or from below it.
    pub fn note_token(&mut self, id: HandOffId, token: &Token, is_of_once: bool) {
        if is_of_once {
            self.displacements.note_thawed(&token.place);
        }
        let subgraph = &mut self.hand_offs[id].subgraph;
        if token.hand_off_length == without_keys(&subgraph.path).len() {
            subgraph.has_dormant_once |= is_of_once;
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
        if hand_off.awaited.is_some() && hand_off.subgraph.has_dormant_once {
            let place = without_keys(&hand_off.subgraph.path);
            self.expect_thaw(place);
        }
        let hand_off = &self.hand_offs[id];
        if let (Some(runner), &Home::Pool(pool)) = (hand_off.awaited, &hand_off.home) {
            let patience = self.patience_for(id, pool, runner);
            if patience.is_zero() {
                self.hand_offs[id].awaited = None;
            } else {
                let (until, insists) = (self.now + patience, self.hand_offs[id].subgraph.has_dormant_once);
                self.pools[pool].awaiting.0.insert(id, Patience { runner, insists, until, has_asked: false });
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
            self.pools[pool].awaiting.0.remove(&id);
        }
    }

    pub(super) fn runner_to_ask_for(&self, id: HandOffId) -> Option<RunnerId> {
        let HandOff { awaited, home, .. } = &self.hand_offs[id];
        awaited.filter(|&runner| !matches!(*home, Home::Pool(pool) if self.pools[pool].has_or_wants(runner)))
    }

    /// Another engine has come in that runner's place.
    pub(super) fn give_up_runner(&mut self, id: PoolId, runner: RunnerId) {
        let items = self.pools[id].awaiting.0.keys().copied().filter(|&it| self.hand_offs[it].awaited == Some(runner));
        Vec::from_iter(items).into_iter().for_each(|item| self.stop_awaiting_runner(item));
    }

    pub(super) fn end_long_waits_for_runners(&mut self) {
        let all = self.pools.iter().flat_map(|(id, pool)| pool.awaiting.0.iter().map(move |item| (id, item)));
        let is_over = |&(id, (&item, patience)): &(PoolId, (&HandOffId, &Patience))| {
            patience.until <= self.now
                && (patience.until + DORMANCY_MAX <= self.now
                    || !self.is_runner_at_work(id, item)
                    || self.feeds_frozen(item))
        };
        for (id, item) in Vec::from_iter(all.filter(is_over).map(|(id, it)| (id, *it.0))) {
            self.stop_awaiting_runner(item);
            self.review_pool(id);
        }
        self.review_displacements();
    }

    /// On another item. That is worth waiting for, since all that rests on this one would run again with it.
    fn is_runner_at_work(&self, id: PoolId, item: HandOffId) -> bool {
        let runner = self.pools[id].members.iter().find(|(_, member)| member.woken == self.hand_offs[item].awaited);
        runner.is_some_and(|(engine, _)| self.now < self.children[engine].worked_at + self.lease_length)
    }

    /// The most urgent first.
    fn items_awaiting(&self, pool: &Pool) -> Vec<HandOffId> {
        let is_waiting = |&id: &HandOffId| matches!(self.hand_offs[id].site, Site::Nowhere);
        let mut items = Vec::from_iter(pool.awaiting.0.keys().copied().filter(is_waiting));
        items.sort_by_key(|&id| &self.hand_offs[id].subgraph.items);
        items
    }

    pub(super) fn ask_for_runners(&mut self, id: PoolId) {
        for item in self.items_awaiting(&self.pools[id]) {
            let pool = &mut self.pools[id];
            let has_asked = pool.awaiting.0.get_mut(&item).is_some_and(|it| std::mem::replace(&mut it.has_asked, true));
            let runner = self.hand_offs[item].awaited;
            if runner.is_some_and(|runner| pool.has_or_wants(runner)) {
                continue;
            }
            let pool = &self.pools[id];
            if pool.awaiting.insists_on(runner) {
                let request = self.request(id, item, pool.is_sure_of_engine());
                self.pools[id].wants.push(request);
                continue;
            }
            let is_first =
                pool.staying().next().is_none() && pool.wants.is_empty() && self.first_waiting(pool) == Some(item);
            if !has_asked && self.make_room_for_runner(id) {
                let request = self.request(id, item, !is_first);
                self.pools[id].wants.push(request);
            } else {
                self.stop_awaiting_runner(item);
            }
        }
        self.keep_to_size(id);
    }

    /// What is over the pool's size for the sake of frozen commands is taken from its other requests, and then its engines.
    fn keep_to_size(&mut self, id: PoolId) {
        while let Some(at) = self.pools[id].surplus_request() {
            let want = self.pools[id].wants.remove(at).want;
            self.unwant(want);
        }
        let pool = &mut self.pools[id];
        while pool.members.totals().staying > pool.usage.size {
            let has_once =
                |member: &Member| member.running.iter().any(|&it| self.hand_offs[it].subgraph.has_dormant_once);
            let others = pool.staying().filter(|(_, it)| !pool.awaiting.insists_on(it.woken));
            let spare = others.min_by_key(|(_, it)| (has_once(it), pool.awaiting.has(it.woken), it.running.len()));
            let Some((&engine, _)) = spare else { return };
            pool.members.edit(engine, |member| member.is_retiring = true);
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

    /// An item whose runner has come and has a free slot, which no other may take first. Or one that a frozen command needs.
    pub(super) fn next_reunion(&self, pool: &Pool) -> Option<(HandOffId, EngineId)> {
        let is_due = |&id: &HandOffId| pool.waiting.contains(&(self.hand_offs[id].subgraph.items.clone(), id));
        let mut items = self.items_awaiting(pool).into_iter().filter(is_due);
        let place = |id: HandOffId| Some((id, pool.free_member(&self.hand_offs[id])?));
        items.find_map(place).or_else(|| place(self.first_feeder(pool)?))
    }
}
