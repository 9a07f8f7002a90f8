//! Gives a hand-off that has passed its `memory` a larger engine.
//!
//! In a pool it stays one of the users, so `width` and `size` hold, but it has that engine to itself. The pool is mixed
//! for as long as it has such a user, and then lets those engines go.

use super::hand_offs::HandOff;
use super::members::Member;
use super::pools::Pool;
use super::{HandOffId, Home, Placement, PoolId};
use crate::MoveReason;
use offshoot_graph::Needs;

impl Pool {
    /// For a user that others wait for, when nothing moves. A larger engine then takes it as well.
    pub(super) fn could_share(&self, member: &Member, user: &HandOff) -> bool {
        let with_less = Needs {
            memory: user.pool_needs.memory,
            has_one_slot: user.pool_needs.has_one_slot,
            ..member.needs.clone()
        };
        self.fits(member, &user.pool_needs)
            || member.needs.has_one_slot && member.needs.memory >= with_less.memory && with_less == user.pool_needs
    }
}

impl Placement {
    /// Others wait for this user, nothing moves, and no member is large enough for it.
    pub(super) fn insist_on_larger(&mut self, id: PoolId, user: HandOffId) {
        let pool = &mut self.pools[id];
        if pool.enlarged.contains(&user) {
            pool.insisting = Some(user);
            let is_coming = pool.wants.iter().any(|request| request.needs == self.hand_offs[user].pool_needs);
            let busy = pool.staying().find(|(_, it)| !it.running.is_empty() && !is_coming).map(|(&engine, _)| engine);
            busy.into_iter().for_each(|engine| self.make_room_for_larger(id, user, engine));
            self.review_pool(id);
        }
    }

    /// Ends the attempt, and looks for an engine with this much memory.
    pub fn enlarge(&mut self, id: HandOffId, memory: u64) {
        let (delegate, hand_off) = (self.delegate_of(id).expect("it has reported"), &mut self.hand_offs[id]);
        (hand_off.subgraph.enlarged_memory, hand_off.subgraph.dormant) = (Some(memory), None);
        hand_off.move_reason = MoveReason::Memory;
        self.drop_requests(id);
        self.follow_enlarged_memory(id);
        self.note_turn(id);
        self.requeue(id);
        if let Home::Pool(pool) = self.hand_offs[id].home {
            self.make_room_for_larger(pool, id, delegate);
        }
    }

    /// Otherwise no item would start until some member had finished all of its own.
    fn make_room_for_larger(&mut self, id: PoolId, user: HandOffId, too_small: crate::EngineId) {
        let pool = &mut self.pools[id];
        if !pool.has_room_to_grow() && pool.free_member(&self.hand_offs[user]).is_none() {
            pool.members.edit(too_small, |member| member.is_retiring = true);
        }
    }

    pub(super) fn follow_enlarged_memory(&mut self, id: HandOffId) {
        let hand_off = &mut self.hand_offs[id];
        let memory @ Some(_) = hand_off.subgraph.enlarged_memory else { return };
        match &mut hand_off.home {
            Home::Engine(needs) => needs.memory = memory,
            Home::Pool(pool) => {
                (hand_off.pool_needs.memory, hand_off.pool_needs.has_one_slot) = (memory, true);
                self.pools[*pool].enlarged.insert(id);
            }
            Home::Root => {}
        }
    }

    /// The hand-off is being withdrawn.
    pub(super) fn forget_enlarged(&mut self, id: HandOffId) {
        let Home::Pool(pool_id) = self.hand_offs[id].home else { return };
        let Some(pool) = self.pools.get_mut(pool_id) else { return };
        if !pool.enlarged.remove(&id) || !pool.enlarged.is_empty() {
            return;
        }
        let larger = pool.members.iter().filter(|(_, member)| member.needs.has_one_slot).map(|(&engine, _)| engine);
        Vec::from_iter(larger).into_iter().for_each(|engine| pool.members.edit(engine, |it| it.is_retiring = true));
        let mut unwanted = Vec::from_iter(pool.wants.extract_if(.., |request| request.needs.has_one_slot));
        unwanted.extend(pool.reserve_wants.extract_if(.., |(_, it)| it.needs.has_one_slot).map(|(_, request)| request));
        unwanted.into_iter().for_each(|request| self.unwant(request.want));
        self.review_pool(pool_id);
    }
}
