//! Gets a frozen `once` or `live` command its slot back, once its runner has come.
//!
//! A successor may have given that slot to a step which lasts longer than the command can lie dormant, or whose own `once`
//! command waits for the thaw. Such a step is *displaced*: it waits for a slot again. If it holds a `once` command, the root
//! must first say that none is running there, and lets none start until the old attempt is gone.

use super::hand_offs::Site;
use super::{HandOffId, Placement, PoolId, Supply};
use crate::checkpoints::Path;
use crate::wire::ToRoot;
use crate::{EngineId, MoveReason, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Most steps that come first only replay an output, and are gone by then.
const TURN_PATIENCE: Time = Time::from_secs(2);

#[derive(Debug)]
enum Displacement {
    Asked { frozen: HandOffId, attempt: u64 },
    Leaving(Path),
}

/// By the numbers of their requests to the root.
#[derive(Debug, Default)]
pub(super) struct Displacements(BTreeMap<u64, Displacement>);

impl Displacements {
    /// Each frozen item, with the attempt that is to make way for it.
    fn asked(&self) -> impl Iterator<Item = (HandOffId, u64)> {
        self.0.values().filter_map(|it| match *it {
            Displacement::Asked { frozen, attempt } => Some((frozen, attempt)),
            Displacement::Leaving(_) => None,
        })
    }
}

impl Placement {
    /// Call it when the pool has filled its free slots.
    pub(super) fn clear_slots_for_frozen(&mut self, id: PoolId) {
        for (item, runner) in Vec::from_iter(self.pools[id].awaiting.insisting()) {
            let (pool, user) = (&mut self.pools[id], &self.hand_offs[item].subgraph);
            let member = pool.staying().find(|(_, it)| it.woken == Some(runner) && !pool.members.takes_no_items(it));
            let Some((&engine, _)) = member.filter(|_| user.supply != Supply::Dry) else { continue };
            // It was reading beside its producer before.
            if pool.early.remove(&(user.items.clone(), item)) {
                pool.set_waiting(item, user, true);
                self.review_pool(id);
            } else if !self.displacements.asked().any(|(frozen, _)| frozen == item)
                && let Some(holder) = self.holder_to_displace(id, item, engine)
                && self.displace(id, holder, item)
            {
                return;
            }
        }
    }

    /// On its runner, unless the item lacks only width.
    fn holder_to_displace(&self, id: PoolId, item: HandOffId, runner: EngineId) -> Option<HandOffId> {
        let (pool, user) = (&self.pools[id], &self.hand_offs[item].subgraph);
        let is_full = pool.members.free_slots_of(&pool.members[&runner]) == 0;
        let lanes = pool.members.lanes().filter(|(engine, ..)| *engine == runner || !is_full);
        let holders = lanes.map(|(engine, _, lane)| (engine, lane[0])).filter(|&(_, it)| {
            let holder = &self.hand_offs[it].subgraph;
            let may_feed = self.is_early(item) && holder.path < user.path;
            let is_asked = self.displacements.asked().any(|(_, attempt)| self.hand_off_of(attempt) == Some(it));
            !holder.has_dormant_once && !may_feed && !is_asked
        });
        let least_missed = holders.min_by_key(|&(engine, it)| {
            let holder = &self.hand_offs[it];
            let may_have_thawed =
                holder.subgraph.dormant.is_some() && holder.subgraph.dormant == pool.members[&engine].woken;
            (may_have_thawed, Reverse(holder.turn_at))
        });
        let (_, holder) = least_missed.filter(|_| is_full || pool.spare_width() == 0)?;
        Some(holder)
    }

    /// Says whether the slot is free now.
    fn displace(&mut self, id: PoolId, holder: HandOffId, frozen: HandOffId) -> bool {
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
        self.displacements.0.insert(freeze, Displacement::Asked { frozen, attempt });
        false
    }

    fn give_up_slot(&mut self, holder: HandOffId) {
        self.hand_offs[holder].move_reason = MoveReason::GaveWay;
        self.requeue(holder);
    }

    /// The root has granted this freeze.
    pub(super) fn displace_if_asked(&mut self, freeze: u64) {
        if let Some(&Displacement::Asked { attempt, .. }) = self.displacements.0.get(&freeze)
            && let Some(holder) = self.hand_off_of(attempt)
        {
            self.displacements.0.insert(freeze, Displacement::Leaving(self.hand_offs[holder].subgraph.path.clone()));
            self.give_up_slot(holder);
        }
    }

    /// Ends the freezes that are no longer needed.
    pub(super) fn review_displacements(&mut self) {
        let is_over = |displacement: &Displacement| match displacement {
            &Displacement::Asked { frozen, attempt } => {
                self.hand_offs.get(frozen).is_none_or(|it| it.awaited.is_none()) || self.hand_off_of(attempt).is_none()
            }
            Displacement::Leaving(path) => !self.has_remains_in(path),
        };
        for id in Vec::from_iter(self.displacements.0.iter().filter(|(_, it)| is_over(it)).map(|(&id, _)| id)) {
            self.displacements.0.remove(&id);
            self.outbox.tell_root(ToRoot::Unfreeze { id });
        }
    }
}
