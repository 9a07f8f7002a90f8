//! Starts a pool's item again on another engine when its own is slow or silent, if its commands say `duplicate`.
//!
//! The first attempt is told to stop, but isn't waited for. That happens once for each item, and for slowness to one item
//! in ten at most. The engine takes no more items until the second attempt shows whether it or the item was to blame.

use super::pools::Pool;
use super::{HandOffId, Placement, PoolId};
use crate::{EngineId, MoveReason, Time};

const WATCH_INTERVAL: Time = Time::from_millis(100);
/// An item is slow once it has run this many times as long as the mean of those before it, and a little longer still.
const SLOW_FACTOR: u32 = 3;
const SLOW_MARGIN: Time = Time::from_millis(250);
const TURNS_TO_COMPARE_MIN: u32 = 3;
const TURNS_A_RESTART: u32 = 10;
/// An engine asks for its lease every quarter of it, so after this share an ask is overdue.
const SILENT_LEASES: f64 = 0.3;

/// The turns that have ended in a pool.
#[derive(Debug, Default)]
pub(super) struct Record {
    turns: u32,
    total: Time,
    restarts: u32,
}

impl Record {
    pub fn add(&mut self, turn: Time) {
        (self.turns, self.total) = (self.turns.saturating_add(1), self.total.saturating_add(turn));
    }

    fn is_slow(&self, elapsed: Time) -> bool {
        self.turns >= TURNS_TO_COMPARE_MIN
            && elapsed.saturating_sub(SLOW_MARGIN) / SLOW_FACTOR > self.total / self.turns
    }
}

impl Pool {
    fn has_trusted_besides(&self, engine: EngineId) -> bool {
        self.staying().any(|(&other, member)| other != engine && member.accuser.is_none())
    }
}

impl Placement {
    pub(super) fn watch_soon(&mut self) {
        self.next_watch = self.next_watch.min(self.now + WATCH_INTERVAL);
    }

    pub fn watch_pools(&mut self) {
        if self.now < self.next_watch {
            return;
        }
        self.next_watch = Time::MAX;
        let members = self.pools.iter().flat_map(|(id, pool)| pool.members.keys().map(move |&engine| (id, engine)));
        for (id, engine) in members.collect::<Vec<_>>() {
            self.judge_suspect(id, engine);
            self.watch_member(id, engine);
        }
    }

    fn has_overrun(&self, id: PoolId, hand_off: HandOffId) -> bool {
        let hand_off = &self.hand_offs[hand_off];
        let has_turn = hand_off.lane.is_some() && !hand_off.is_queued;
        has_turn && self.pools[id].record.is_slow(self.now - hand_off.turn_at)
    }

    fn watch_member(&mut self, id: PoolId, engine: EngineId) {
        let pool = &self.pools[id];
        let (member, hand_offs) = (&pool.members[&engine], &self.hand_offs);
        let may_restart = |it: &HandOffId| hand_offs[*it].subgraph.may_overlap && !hand_offs[*it].has_straggled;
        if !member.running.iter().any(may_restart) {
            return;
        }
        let is_silent = self.now > self.children[&engine].lease.expiry(self.lease_length.mul_f64(SILENT_LEASES));
        let may_accuse = !pool.is_mixed
            && pool.has_trusted_besides(engine)
            && pool.record.restarts <= pool.record.turns / TURNS_A_RESTART;
        let mut lanes = member.lanes.values();
        if is_silent && member.running.iter().all(may_restart) {
            let running = member.running.clone();
            self.vacate_member(id, engine);
            self.restart(running);
        } else if let Some(lane) =
            lanes.find(|lane| may_accuse && lane.iter().all(may_restart) && self.has_overrun(id, lane[0])).cloned()
        {
            let pool = &mut self.pools[id];
            pool.record.restarts += 1;
            pool.members.get_mut(&engine).expect("it is a member").accuser = Some(lane[0]);
            self.restart(lane);
        }
        self.watch_soon();
    }

    /// The last first, so that none gets the turn of the one before it.
    fn restart(&mut self, hand_offs: Vec<HandOffId>) {
        for id in hand_offs.into_iter().rev() {
            let hand_off = &mut self.hand_offs[id];
            if !hand_off.is_queued {
                (hand_off.has_straggled, hand_off.move_reason) = (true, MoveReason::Straggler);
            }
            self.requeue(id);
        }
    }

    /// An engine is replaced if the item that was slow there has ended elsewhere in the usual time.
    fn judge_suspect(&mut self, id: PoolId, engine: EngineId) {
        let Some(accuser) = self.pools[id].members[&engine].accuser else { return };
        let has_passed =
            self.hand_offs.get(accuser).is_none_or(|it| it.lane.is_none() && self.delegate_of(accuser).is_some());
        if !has_passed && !self.has_overrun(id, accuser) && self.pools[id].has_trusted_besides(engine) {
            return self.watch_soon();
        }
        self.pools[id].members.get_mut(&engine).expect("it is a member").accuser = None;
        self.review_pool(id);
        if has_passed && self.count_bad_member(id) {
            self.vacate_member(id, engine);
        }
    }
}
