//! Gets a frozen `once` or `live` command its slot back once its runner has come, and one for each *feeder*: a step that
//! must give its input again.
//!
//! A successor may have given that slot to a step which lasts longer than the command can lie dormant, or whose own `once`
//! command waits for the thaw. Such a step is *displaced*: it waits for a slot again. If it holds a `once` command, the root
//! must first say that none is running there, and lets none start until the old attempt is gone.

use super::hand_offs::{HandOff, Site};
use super::members::Member;
use super::pools::Pool;
use super::waking::PATIENCE_LEASES;
use super::{HandOffId, Placement, PoolId, Supply};
use crate::checkpoints::{Path, without_keys};
use crate::wire::ToRoot;
use crate::{DORMANCY_MAX, MoveReason, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Most steps that come first only replay an output, and are gone by then.
const TURN_PATIENCE: Time = Time::from_secs(2);

#[derive(Debug)]
enum Displacement {
    Asked { user: HandOffId, attempt: u64 },
    Leaving(Path),
}

#[derive(Debug, Default)]
pub(super) struct Displacements {
    /// By the numbers of their requests to the root.
    all: BTreeMap<u64, Displacement>,
    /// The places of frozen commands, or of their hand-offs, and when each is past thawing.
    unthawed: BTreeMap<Path, Time>,
}

impl Pool {
    fn could_take(&self, member: &Member, user: &HandOff) -> bool {
        member.is_staying()
            && !self.members.takes_no_items(member)
            && self.fits(member, &user.pool_needs)
            && member.suits(user)
    }
}

impl Displacements {
    pub fn note_thawed(&mut self, place: &[u64]) {
        self.unthawed.retain(|other, _| !place.starts_with(other));
    }

    fn is_asked_for(&self, item: HandOffId) -> bool {
        self.asked().any(|(other, _)| other == item)
    }

    /// Each waiting item, with the attempt that is to make way for it.
    fn asked(&self) -> impl Iterator<Item = (HandOffId, u64)> {
        self.all.values().filter_map(|it| match *it {
            Displacement::Asked { user, attempt } => Some((user, attempt)),
            Displacement::Leaving(_) => None,
        })
    }
}

impl Placement {
    pub fn expect_thaw(&mut self, place: Path) {
        self.displacements.unthawed.insert(place, self.now + self.lease_length * PATIENCE_LEASES + DORMANCY_MAX);
    }

    /// Call it when the pool has filled its free slots.
    pub(super) fn clear_slots_for_frozen(&mut self, id: PoolId) {
        for (item, runner) in Vec::from_iter(self.pools[id].awaiting.insisting()) {
            let (pool, user) = (&mut self.pools[id], &self.hand_offs[item].subgraph);
            let member = pool.staying().find(|(_, it)| it.woken == Some(runner) && !pool.members.takes_no_items(it));
            if member.is_none() || user.supply == Supply::Dry {
                continue;
            }
            // It was reading beside its producer before.
            if pool.early.remove(&(user.items.clone(), item)) {
                pool.set_waiting(item, user, true);
                self.review_pool(id);
            } else if !self.displacements.is_asked_for(item)
                && let Some(holder) = self.holder_to_displace(id, item)
                && self.displace(id, holder, item)
            {
                return;
            }
        }
        self.clear_slot_for_feeder(id);
    }

    fn clear_slot_for_feeder(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        let is_stuck = |&it: &HandOffId| {
            !self.displacements.is_asked_for(it) && (pool.wants.is_empty() || pool.spare_width() == 0)
        };
        let Some(feeder) = self.first_feeder(pool).filter(is_stuck) else { return };
        if let Some(holder) = self.holder_to_displace(id, feeder) {
            self.displace(id, holder, feeder);
            return;
        }
        // The frozen command does nothing with its own.
        let is_frozen = |it: HandOffId| {
            let place = without_keys(&self.hand_offs[it].subgraph.path);
            self.displacements.unthawed.keys().any(|other| other.starts_with(&place))
        };
        let is_open = |it: &Member| pool.could_take(it, &self.hand_offs[feeder]) && it.lanes.len() <= pool.usage.slots;
        let shared =
            pool.members.lanes().find(|(engine, _, lane)| is_frozen(lane[0]) && is_open(&pool.members[engine]));
        if let Some(engine) = shared.map(|(engine, ..)| engine) {
            let lane = self.outbox.new_id();
            self.enter_lane(id, feeder, engine, lane);
        }
    }

    /// Whether a frozen command may be unable to thaw before this hand-off has run again.
    pub(super) fn feeds_frozen(&self, id: HandOffId) -> bool {
        let (user, Some((last, _))) = (&self.hand_offs[id].subgraph, self.displacements.unthawed.last_key_value())
        else {
            return false;
        };
        user.feeds_once && !user.has_dormant_once && without_keys(&user.path) < *last
    }

    pub(super) fn first_feeder(&self, pool: &Pool) -> Option<HandOffId> {
        self.displacements.unthawed.first_key_value()?;
        let feeders = pool.waiting.iter().map(|&(_, it)| it).filter(|&it| self.feeds_frozen(it));
        feeders.min_by_key(|&it| without_keys(&self.hand_offs[it].subgraph.path))
    }

    /// On an engine that the item can use, unless it lacks only width.
    fn holder_to_displace(&self, id: PoolId, item: HandOffId) -> Option<HandOffId> {
        let (pool, user) = (&self.pools[id], &self.hand_offs[item]);
        let lacks_slot = pool.free_member(user).is_none();
        let lanes =
            pool.members.lanes().filter(|(engine, ..)| !lacks_slot || pool.could_take(&pool.members[engine], user));
        let holders = lanes.map(|(engine, _, lane)| (engine, lane[0])).filter(|&(_, it)| {
            let holder = &self.hand_offs[it].subgraph;
            let comes_first = self.feeds_frozen(it) && without_keys(&holder.path) < without_keys(&user.subgraph.path);
            let is_asked = self.displacements.asked().any(|(_, attempt)| self.hand_off_of(attempt) == Some(it));
            !holder.has_dormant_once && !comes_first && !is_asked
        });
        let least_missed = holders.min_by_key(|&(engine, it)| {
            let HandOff { subgraph, turn_at, .. } = &self.hand_offs[it];
            let may_have_thawed = subgraph.dormant.is_some() && subgraph.dormant == pool.members[&engine].woken;
            (may_have_thawed, Reverse(*turn_at))
        });
        let (_, holder) = least_missed.filter(|_| lacks_slot || pool.spare_width() == 0)?;
        Some(holder)
    }

    /// Says whether the slot is free now.
    fn displace(&mut self, id: PoolId, holder: HandOffId, user: HandOffId) -> bool {
        let hand_off = &self.hand_offs[holder];
        let (Site::On { delegate, attempt, .. }, Some(lane)) = (hand_off.site, hand_off.lane) else { return false };
        let queued = self.pools[id].members[&delegate.id].lanes[&lane][1..].to_vec();
        if !queued.is_empty() || self.now < hand_off.turn_at + TURN_PATIENCE {
            // The last first, so that the turn can't pass over one.
            queued.into_iter().rev().for_each(|it| self.recall(it));
            return false;
        }
        if !hand_off.subgraph.runs_once {
            self.give_up_slot(holder);
            return true;
        }
        let freeze = self.outbox.new_id();
        self.outbox.tell_root(ToRoot::Freeze { id: freeze, path: hand_off.subgraph.path.clone() });
        self.displacements.all.insert(freeze, Displacement::Asked { user, attempt });
        false
    }

    fn give_up_slot(&mut self, holder: HandOffId) {
        self.hand_offs[holder].move_reason = MoveReason::GaveWay;
        self.requeue(holder);
    }

    /// The root has granted this freeze.
    pub(super) fn displace_if_asked(&mut self, freeze: u64) {
        if let Some(&Displacement::Asked { attempt, .. }) = self.displacements.all.get(&freeze)
            && let Some(holder) = self.hand_off_of(attempt)
        {
            self.displacements.all.insert(freeze, Displacement::Leaving(self.hand_offs[holder].subgraph.path.clone()));
            self.give_up_slot(holder);
        }
    }

    /// With each beat. It also ends the freezes that are no longer needed.
    pub(super) fn review_displacements(&mut self) {
        self.displacements.unthawed.retain(|_, until| self.now < *until);
        if !self.displacements.unthawed.is_empty() || self.pools.values().any(|pool| pool.awaiting.has_frozen_once()) {
            Vec::from_iter(self.pools.keys()).into_iter().for_each(|id| self.review_pool(id));
        }
        let is_over = |displacement: &Displacement| match displacement {
            &Displacement::Asked { user, attempt } => {
                self.hand_offs.get(user).is_none_or(|it| !matches!(it.site, Site::Nowhere))
                    || self.hand_off_of(attempt).is_none()
            }
            Displacement::Leaving(path) => !self.has_remains_in(path),
        };
        for id in Vec::from_iter(self.displacements.all.iter().filter(|(_, it)| is_over(it)).map(|(&id, _)| id)) {
            self.displacements.all.remove(&id);
            self.outbox.tell_root(ToRoot::Unfreeze { id });
        }
    }
}
