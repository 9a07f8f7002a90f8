//! Keeps the users of a named pool, and of any pool in a linked item, from holding slots while they wait for one another.
//!
//! One whose input from such a pool hasn't ended is *early*. It waits apart from the others, and is let in only to read
//! what is already flowing, in a slot that nobody else wants and that isn't the last. An `each` wants as many as its width,
//! also between two items. If inputs have to be made again, their readers give way to those that wait to make them.

use super::hand_offs::{HandOff, Site};
use super::members::Member;
use super::pools::{Pool, PoolLifetime};
use super::{HandOffId, Home, Placement, PoolId, Subgraph};
use crate::MoveReason;

/// How far a hand-off's inputs from named pools have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Supply {
    Dry,
    Flowing,
    Ended,
}

impl Pool {
    pub(super) fn turn_holders(&self) -> impl Iterator<Item = HandOffId> {
        self.members.lanes().map(|(.., lane)| lane[0])
    }
}

impl Placement {
    pub(super) fn is_early(&self, id: HandOffId) -> bool {
        self.hand_offs[id].subgraph.supply != Supply::Ended
    }

    /// `bytes` is how much of those inputs there is, which falls if they go back.
    pub fn set_supply(&mut self, id: HandOffId, supply: Supply, bytes: u64) {
        let hand_off = &mut self.hand_offs[id];
        let Home::Pool(pool) = hand_off.home else { return };
        let before = std::mem::replace(&mut hand_off.subgraph.supply, supply);
        let has_gone_back = bytes < std::mem::replace(&mut hand_off.supplied_bytes, bytes) || supply < before;
        if before == supply && !has_gone_back {
            return;
        }
        let is_waiting = matches!(hand_off.site, Site::Nowhere);
        hand_off.has_lost_input = !is_waiting && supply != Supply::Ended && (hand_off.has_lost_input || has_gone_back);
        self.pools[pool].may_have_lost_inputs |= hand_off.has_lost_input;
        if is_waiting {
            self.stop_waiting_in_pool(pool, id);
            self.wait_in_pool(pool, id);
        }
        self.review_pool(pool);
    }

    pub fn release_named_pool(&mut self, lifetime: PoolLifetime) {
        let found = self.pools.iter().find(|(_, pool)| pool.usage.lifetime == lifetime).map(|(id, _)| id);
        found.into_iter().for_each(|id| self.remove_pool(id));
    }

    /// The `each` will start no more items.
    pub fn drop_claims(&mut self, each: u64) {
        let claimed = self.pools.iter_mut().filter_map(|(id, pool)| pool.claims.remove(&each).map(|_| id));
        Vec::from_iter(claimed).into_iter().for_each(|id| self.review_pool(id));
    }

    fn has_unclaimed_slot(&self, pool: &Pool) -> bool {
        let claimed = pool.claims.values().fold(0_usize, |all, &width| all.saturating_add(width));
        let working = || pool.turn_holders().filter(|&it| !self.is_early(it)).count();
        pool.free_slots() > pool.members.totals().queued.max(claimed.saturating_sub(working()))
    }

    /// Moves the first early user that has something to read among those that wait for a slot. One whose input may never
    /// end can't wait for the last item.
    fn admit_flowing(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        let has_slot = !pool.early.is_empty() && self.has_unclaimed_slot(pool);
        let is_due = |(_, it): &&(_, HandOffId)| {
            let user = &self.hand_offs[*it].subgraph;
            user.supply == Supply::Flowing && (has_slot || user.has_unending_supply)
        };
        if let Some(&(_, user)) = pool.early.iter().find(is_due) {
            self.admit(user);
        }
    }

    /// Has an early user wait for a slot as any other does, until its supply changes.
    pub fn admit(&mut self, id: HandOffId) {
        let HandOff { home: Home::Pool(pool), subgraph, .. } = &self.hand_offs[id] else { return };
        if self.pools[*pool].early.remove(&(subgraph.items.clone(), id)) {
            self.pools[*pool].set_waiting(id, subgraph, true);
            self.review_pool(*pool);
        }
    }

    /// A retry waits for another engine only while a slot there will fall free without it.
    pub(super) fn return_retries(&mut self, id: PoolId) {
        loop {
            let pool = &self.pools[id];
            let may_stay = |it: HandOffId| self.is_early(it) || self.hand_offs[it].subgraph.is_endless;
            let is_awaited = pool.has_free_slot() && !pool.waiting.is_empty() && pool.lanes_in_use() > 0;
            if !is_awaited || !pool.turn_holders().all(may_stay) {
                return;
            }
            let mut waiting = pool.waiting.iter().map(|&(_, it)| it).filter(|_| pool.spare_width() > 0);
            let found = waiting.find_map(|it| {
                let user = Some(&self.hand_offs[it]).filter(|user| !pool.avoided_by(user).is_empty())?;
                let will_do = |member: &Member| pool.fits(member, &user.pool_needs) && member.suits(user);
                let is_due = pool.free_member(user).is_none() && !self.awaits_held_item(pool, it);
                Some((it, pool.members.free().find(|(_, member)| is_due && will_do(member))?.0))
            });
            let Some((retry, engine)) = found else { return };
            let lane = self.outbox.new_id();
            self.enter_lane(id, retry, engine, lane);
        }
    }

    pub(super) fn serve_early_users(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        if !pool.usage.is_unordered {
            return;
        }
        let are_all_early = pool.turn_holders().all(|it| self.is_early(it));
        if pool.waiting.is_empty() && pool.free_slots() > usize::from(are_all_early) {
            self.admit_flowing(id);
        } else if (are_all_early || pool.may_have_lost_inputs) && pool.free_slots() == 0 {
            self.free_slot_for_remaking(id, are_all_early);
        }
    }

    /// The last reader that has lost its input gives way to a user that can run. Unless readers have all the slots, that
    /// must come before it in the program, as its makers do.
    fn free_slot_for_remaking(&mut self, id: PoolId, are_all_early: bool) {
        let (pool, path_of) = (&self.pools[id], |it: HandOffId| &self.hand_offs[it].subgraph.path);
        let Some(last) = pool.turn_holders().filter(|&it| self.may_give_way(it)).max_by_key(|&it| path_of(it)) else {
            self.pools[id].may_have_lost_inputs = false;
            return;
        };
        let is_due = |it: HandOffId| !self.is_early(it) && (are_all_early || path_of(it) < path_of(last));
        if pool.waiting.iter().map(|(_, it)| *it).chain(pool.queued()).any(is_due) {
            self.hand_offs[last].move_reason = MoveReason::GaveWay;
            self.hand_offs[last].ways_given += 1;
            self.requeue(last);
        }
    }

    /// If it lacks an input again with no loss between, the spool can't keep that, and it must run beside its producer.
    fn may_give_way(&self, id: HandOffId) -> bool {
        let user = &self.hand_offs[id];
        user.has_lost_input && user.ways_given < user.subgraph.pooled_inputs && self.may_restart(id)
    }

    /// Some steps can't end by themselves, as a search can't until it hears what its reader needs. So when no such pool
    /// does anything, the steps in them are taken to wait for others, and to have freed their slots for one of those.
    /// An endless step never stands still, so its reader waits only while no slot changes hands.
    pub(super) fn relieve_still_pools(&mut self) {
        let pools = Vec::from_iter(self.pools.iter().filter(|(_, pool)| pool.usage.is_unordered).map(|(id, _)| id));
        let are_still = pools.iter().all(|&id| self.stands_still(&self.pools[id]));
        for id in pools {
            self.review_patience(id);
            if self.is_jammed_by_passers(&self.pools[id]) {
                // A shared slot would let one item through, and leave the jam for the next.
                continue;
            } else if are_still {
                self.relieve(id, |_| true);
            } else if self.is_long_ago(self.pools[id].placed_at) {
                self.serve_unending_reader(id);
            }
            self.serve_followers(id);
        }
    }

    /// One whose input may never end gets even the last free slot, or else shares one that won't fall free.
    fn serve_unending_reader(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        let is_due = |user: &Subgraph| user.has_unending_supply && user.supply == Supply::Flowing;
        if self.is_held_for_good(pool) {
            self.relieve(id, is_due);
        } else if (pool.has_free_slot() || pool.turn_holders().next().is_none())
            && let Some(&(_, reader)) = pool.early.iter().find(|(_, it)| is_due(&self.hand_offs[*it].subgraph))
        {
            self.admit(reader);
        }
    }

    /// Whether only endless or overdue users and early readers have had the slots for a while. Any other is waited for.
    pub(super) fn is_held_for_good(&self, pool: &Pool) -> bool {
        self.is_held_by(pool, |it| self.hand_offs[it].subgraph.is_endless || self.is_overdue(it))
    }

    pub(super) fn is_held_by(&self, pool: &Pool, is_one: impl Fn(HandOffId) -> bool) -> bool {
        let stays = |it: HandOffId| (is_one(it) || self.is_early(it)) && self.is_long_ago(self.hand_offs[it].turn_at);
        pool.turn_holders().all(stays) && pool.turn_holders().any(&is_one)
    }

    /// What an endless user's output has set off, such as an item, may be what ends it. While only such users and their
    /// readers have the slots, those steps share one, one after another.
    pub(super) fn serve_followers(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        if !pool.usage.is_unordered || !self.is_held_for_good(pool) {
            return;
        }
        // A follower that shares a slot already is joined only by its own.
        let is_shared = pool.members.values().any(|member| member.lanes.len() > pool.usage.slots);
        let others = pool.turn_holders().filter(|&it| is_shared && !self.is_early(it));
        let sharers = Vec::from_iter(others.map(|it| &self.hand_offs[it].subgraph).filter(|it| !it.leaders.is_empty()));
        let is_due = |user: &Subgraph| {
            let is_leader = |sharer: &&Subgraph| user.leaders.iter().any(|leader| sharer.path.starts_with(leader));
            !user.leaders.is_empty() && sharers.iter().all(is_leader)
        };
        let followers = pool.waiting.iter().map(|&(_, it)| it).chain(pool.queued()).filter(|&it| {
            let user = &self.hand_offs[it];
            is_due(&user.subgraph) && self.could_help(pool, it) && pool.free_member(user).is_none()
        });
        match followers.min_by_key(|&it| &self.hand_offs[it].subgraph.path) {
            Some(first) if self.hand_offs[first].lane.is_some() => self.recall_to_share(first),
            Some(first) => self.share_slot(id, first),
            None => {}
        }
    }

    fn recall_to_share(&mut self, queued: HandOffId) {
        // Otherwise it would only be queued again.
        self.hand_offs[queued].goes_alone = true;
        self.recall(queued);
    }

    /// Later items of a step that is there already wouldn't help, and would pile up behind a reader that is merely slow.
    pub(super) fn could_help(&self, pool: &Pool, id: HandOffId) -> bool {
        let own = &self.hand_offs[id].subgraph;
        let mut present = pool.turn_holders().map(|holder| &self.hand_offs[holder].subgraph);
        let lacks_runner = self.hand_offs[id].awaited.is_some_and(|runner| !pool.has(runner));
        !lacks_runner && !present.any(|it| it.step == own.step && it.items < own.items && it.path < own.path)
    }

    fn share_slot(&mut self, id: PoolId, hand_off: HandOffId) {
        let (pool, user) = (&self.pools[id], &self.hand_offs[hand_off]);
        let members = pool.staying().filter(|(_, member)| pool.could_share(member, user) && member.suits(user));
        match members.min_by_key(|(_, member)| (member.needs.has_one_slot, member.lanes.len())) {
            Some((&engine, _)) => {
                let lane = self.outbox.new_id();
                self.enter_lane(id, hand_off, engine, lane);
            }
            None => self.insist_on_larger(id, hand_off),
        }
    }

    pub(super) fn relieve(&mut self, id: PoolId, is_due: impl Fn(&Subgraph) -> bool) {
        let pool = &self.pools[id];
        let could_help = |it: HandOffId| is_due(&self.hand_offs[it].subgraph) && self.could_help(pool, it);
        let queued = pool.queued().find(|&it| could_help(it));
        if let Some(queued) = queued {
            return self.recall_to_share(queued);
        }
        let helpers = pool.waiting.iter().chain(&pool.early).filter(|(_, it)| could_help(*it));
        let Some(&(_, first)) = helpers.min_by_key(|(_, it)| &self.hand_offs[*it].subgraph.path) else { return };
        self.admit(first);
        self.share_slot(id, first);
        self.review_pool(id);
    }
}
