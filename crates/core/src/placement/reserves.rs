//! Where a pool's understudies go.
//!
//! One that may race takes the next free slot of another engine. A silent engine also gets a *reserve*, beyond the pool's
//! size. That takes only understudies until the silent one is given up, and is let go if it is heard again.

use super::members::Member;
use super::pools::{Pool, Request};
use super::{HandOffId, Placement, PoolId};
use crate::EngineId;
use std::collections::BTreeSet;

impl Pool {
    /// A hand-off carries on the attempt that its understudy began on this member.
    pub(super) fn rename(&mut self, engine: EngineId, old: HandOffId, new: HandOffId) {
        self.members.edit(engine, |member| {
            member.understudies -= 1;
            let ids = member.running.iter_mut().chain(member.lanes.values_mut().flatten());
            ids.filter(|id| **id == old).for_each(|id| *id = new);
        });
    }

    /// Whether the engine is a member that may yet be lost, and replaced by its reserve.
    fn is_in_doubt(&self, engine: EngineId) -> bool {
        self.members.get(&engine).is_some_and(|member| member.is_silent)
    }

    pub(super) fn has_room_to_grow(&self) -> bool {
        self.members.totals().staying + self.wants.len() < self.usage.size
    }
}

impl Placement {
    pub(super) fn cover_member(&mut self, id: PoolId, engine: EngineId) {
        self.pools[id].members.edit(engine, |member| member.is_silent = true);
        let member = &self.pools[id].members[&engine];
        let (running, is_staying) = (member.running.clone(), member.is_staying());
        let pool = &self.pools[id];
        let has_reserve = pool.members.reserves_for(engine).next().is_some()
            || pool.reserve_wants.iter().any(|(silent, _)| *silent == engine);
        if let Some(&oldest) = running.first().filter(|_| is_staying && !has_reserve) {
            let request = self.request(id, oldest, true);
            self.pools[id].reserve_wants.push((engine, request));
        }
        // The last first, so that none gets the turn of the one before it.
        for hand_off in running.into_iter().rev() {
            let entry = &self.hand_offs[hand_off];
            match (entry.subgraph.may_race, entry.is_queued) {
                (true, true) => self.requeue(hand_off),
                (may_race, false) if may_race || entry.lane.is_some() => self.call_understudy(hand_off, true),
                _ => {}
            }
        }
        self.review_pool(id);
    }

    /// Lets go of the silent members that have no work, and of reserves that are no longer needed as such.
    pub(super) fn review_reserves(&mut self, id: PoolId) {
        let pool = &mut self.pools[id];
        let changed = std::mem::take(&mut pool.members.unreviewed);
        if changed.is_empty() {
            return;
        }
        let is_idle =
            |engine: &EngineId| pool.members.get(engine).is_some_and(|it| it.is_silent && it.running.is_empty());
        let mut released = Vec::from_iter(changed.iter().copied().filter(is_idle));
        released.iter().for_each(|&engine| _ = pool.members.remove(engine));
        let reserves = changed.iter().flat_map(|&it| pool.members.reserves_for(it)).map(|(engine, _)| engine);
        for engine in BTreeSet::from_iter(reserves.chain(changed.iter().copied())) {
            let Some(silent) = pool.members.get(&engine).and_then(|member| member.reserve_for) else { continue };
            if pool.is_in_doubt(silent) {
                continue;
            }
            if pool.members.totals().staying < pool.usage.size {
                pool.members.edit(engine, |member| member.reserve_for = None);
            } else if pool.members[&engine].running.is_empty() {
                pool.members.remove(engine);
                released.push(engine);
            } else {
                pool.members.unreviewed.insert(engine);
            }
        }
        let mut unwanted: Vec<Request> = Vec::new();
        for (silent, request) in std::mem::take(&mut pool.reserve_wants) {
            match () {
                () if !changed.contains(&silent) || pool.is_in_doubt(silent) => {
                    pool.reserve_wants.push((silent, request))
                }
                () if pool.has_room_to_grow() => pool.wants.push(request),
                () => unwanted.push(request),
            }
        }
        unwanted.into_iter().for_each(|request| self.unwant(request.want));
        released.into_iter().for_each(|engine| self.release_child(engine));
    }

    pub(super) fn place_understudies(&mut self, id: PoolId) {
        for second in self.pools[id].understudies.clone() {
            let pool = &self.pools[id];
            if let Some(engine) = self.member_for_understudy(pool, second) {
                self.pools[id].understudies.retain(|&other| other != second);
                let lane = self.outbox.new_id();
                self.enter_lane(id, second, engine, lane);
            } else if !self.is_doubted(self.first_of(second))
                && !pool.is_mixed()
                && pool.wants.is_empty()
                && pool.has_room_to_grow()
            {
                let request = self.request(id, second, true);
                self.pools[id].wants.push(request);
            }
        }
    }

    fn member_for_understudy(&self, pool: &Pool, second: HandOffId) -> Option<EngineId> {
        let (entry, first_engine) = (&self.hand_offs[second], self.delegate_of(self.first_of(second)));
        let may_race = entry.subgraph.may_race;
        if !self.is_doubted(self.first_of(second)) && pool.spare_width() == 0 {
            return None;
        }
        let fits = |it: &Member| pool.fits(it, &entry.pool_needs) && pool.members.free_slots_of(it) > 0;
        let mut reserves = first_engine.into_iter().flat_map(|it| pool.members.reserves_for(it));
        let reserve = reserves.find(|(_, it)| !it.leaving && fits(it));
        let other =
            pool.members.free().take_while(|_| may_race).find(|&(engine, it)| Some(engine) != first_engine && fits(it));
        reserve.into_iter().chain(other).min_by_key(|&(engine, it)| (it.lanes.len(), engine)).map(|(engine, _)| engine)
    }

    /// Whether lanes must be left to run dry, since an understudy waits for one.
    pub(super) fn awaits_lane(&self, pool: &Pool) -> bool {
        pool.understudies.iter().any(|&second| self.hand_offs[second].subgraph.may_race) && pool.lanes_in_use() > 1
    }

    /// Whether an idle engine is worth keeping, since a command that is running may yet need a duplicate.
    pub(super) fn may_need_duplicate(&self, pool: &Pool) -> bool {
        pool.has_racers && pool.running().any(|id| self.hand_offs[id].subgraph.runs_commands && self.may_straggle(id))
    }
}
