//! A pool's engines, with the totals and orders that spare it from looking at all of them for each item.

use super::HandOffId;
use crate::{EngineId, Time};
use offshoot_fleet::{Counted, RunnerId};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub(super) struct Member {
    /// All that it has been sent, oldest first.
    pub running: Vec<HandOffId>,
    /// How many of those are understudies.
    pub understudies: usize,
    /// Those of them that have a turn or wait for one. No lane is empty. Only [`Members::edit_lane`] changes their lengths.
    pub lanes: BTreeMap<u64, Vec<HandOffId>>,
    /// The pool's count of items when it was last given one.
    pub used: usize,
    pub joined_at: Time,
    /// It takes no more items, and is let go once they have moved.
    pub leaving: bool,
    /// It takes no more items, and is let go once they have finished.
    pub is_retiring: bool,
    pub needs: Needs,
    /// Items in a row that failed here and then succeeded elsewhere.
    pub strikes: u32,
    /// An item that is slow here. Until it has run elsewhere, the engine takes no more.
    pub accuser: Option<HandOffId>,
    pub is_silent: bool,
    /// See [`super::choking`].
    pub is_choked: bool,
    /// The silent member whose place it is ready to take.
    pub reserve_for: Option<EngineId>,
    /// The dormant runner that it is.
    pub woken: Option<RunnerId>,
    /// How many items its lanes hold.
    pub in_lanes: usize,
}

impl Member {
    pub fn is_staying(&self) -> bool {
        !self.leaving && !self.is_retiring && self.reserve_for.is_none()
    }

    pub fn is_barred(&self) -> bool {
        self.accuser.is_some() || self.is_silent || self.is_choked
    }

    /// Whether what is queued for it had better go elsewhere.
    pub fn is_suspect(&self) -> bool {
        self.accuser.is_some() || self.is_retiring
    }

    pub fn queued(&self) -> impl Iterator<Item = HandOffId> {
        self.lanes.values().flat_map(|lane| lane[1..].iter().copied())
    }

    fn returning(&self) -> usize {
        self.running.len() - self.in_lanes
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Totals {
    pub staying: usize,
    pub running: usize,
    pub understudies: usize,
    pub queued: usize,
    /// An understudy on a reserve has the place of its silent first attempt, so neither of these counts it.
    pub lanes: usize,
    /// A shared slot counts once.
    pub used_slots: usize,
    /// Of those that stay.
    pub free_slots: u128,
}

/// What one member adds to the totals and orders.
#[derive(Clone, Copy, Default)]
struct Share {
    totals: Totals,
    free: Option<(usize, usize, EngineId)>,
    returning: Option<(usize, EngineId)>,
    idle: Option<EngineId>,
    shedding: Option<EngineId>,
    reserve: Option<(EngineId, EngineId)>,
    is_silent: bool,
}

/// Shorter lanes come first, and of those the one that will be free first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct LaneRank {
    length: usize,
    first_items: Vec<u64>,
    engine: EngineId,
    number: u64,
}

#[derive(Debug, Default)]
pub(super) struct Members {
    all: Counted<BTreeMap<EngineId, Member>>,
    slots: usize,
    returning_max: usize,
    totals: Totals,
    /// Those that stay and have a free slot, by their lanes and `used`.
    free: BTreeSet<(usize, usize, EngineId)>,
    /// By how many results they have yet to return, if any.
    returning: BTreeSet<(usize, EngineId)>,
    idle: BTreeSet<EngineId>,
    shedding: BTreeSet<EngineId>,
    /// Each after the member that it is for.
    reserves: BTreeSet<(EngineId, EngineId)>,
    /// Silent members and reserves that have changed or left, until the pool has looked at them.
    pub unreviewed: BTreeSet<EngineId>,
    lanes: BTreeSet<LaneRank>,
    lane_ranks: BTreeMap<u64, LaneRank>,
}

impl std::ops::Deref for Members {
    type Target = Counted<BTreeMap<EngineId, Member>>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

fn replace_in<T: Ord>(set: &mut BTreeSet<T>, old: Option<T>, new: Option<T>) {
    if old != new {
        old.inspect(|old| _ = set.remove(old));
        set.extend(new);
    }
}

impl Members {
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Results that can't leave would fill the engine's disk.
    pub fn takes_no_items(&self, member: &Member) -> bool {
        member.is_barred() || member.returning() >= self.returning_max
    }

    pub fn free_slots_of(&self, member: &Member) -> usize {
        if self.takes_no_items(member) { 0 } else { self.slots_for(&member.needs).saturating_sub(member.lanes.len()) }
    }

    pub fn slots_for(&self, needs: &Needs) -> usize {
        if needs.has_one_slot { 1 } else { self.slots }
    }

    /// Those that stay and have a free slot, the least busy first. Equals take turns.
    pub fn free(&self) -> impl Iterator<Item = (EngineId, &Member)> {
        self.free.iter().map(|&(.., engine)| (engine, &self.all[&engine]))
    }

    /// Those that would be among them if they had returned their results.
    pub fn free_but_for_results(&self) -> impl Iterator<Item = (EngineId, &Member)> {
        let full = self.returning.range((self.returning_max, 0)..).map(|&(_, engine)| (engine, &self.all[&engine]));
        full.filter(|(_, it)| it.is_staying() && !it.is_barred() && it.lanes.len() < self.slots_for(&it.needs))
    }

    /// Those that run nothing.
    pub fn idle(&self) -> impl Iterator<Item = (EngineId, &Member)> {
        self.idle.iter().map(|&engine| (engine, &self.all[&engine]))
    }

    pub fn reserves_for(&self, silent: EngineId) -> impl Iterator<Item = (EngineId, &Member)> {
        self.reserves.range((silent, 0)..=(silent, EngineId::MAX)).map(|&(_, engine)| (engine, &self.all[&engine]))
    }

    /// Those that are leaving or suspect.
    pub fn shedding(&self) -> impl Iterator<Item = (EngineId, &Member)> {
        self.shedding.iter().map(|&engine| (engine, &self.all[&engine]))
    }

    /// Each with its engine and number, by [`LaneRank`].
    pub fn lanes(&self) -> impl DoubleEndedIterator<Item = (EngineId, u64, &[HandOffId])> {
        self.lanes.iter().map(|it| (it.engine, it.number, &self.all[&it.engine].lanes[&it.number][..]))
    }

    /// A member that has `returning_max` results to return takes no more items.
    pub fn set_limits(&mut self, slots: usize, returning_max: usize) {
        let (low, high) = (returning_max.min(self.returning_max), returning_max.max(self.returning_max));
        let affected = match slots == self.slots {
            true => Vec::from_iter(self.returning.range((low, 0)..(high, 0)).map(|&(_, engine)| engine)),
            false => Vec::from_iter(self.all.keys().copied()),
        };
        let before = Vec::from_iter(affected.into_iter().map(|engine| (engine, self.share(engine))));
        (self.slots, self.returning_max) = (slots, returning_max);
        before.into_iter().for_each(|(engine, old)| self.recount(engine, old));
    }

    pub fn insert(&mut self, engine: EngineId, member: Member) {
        self.all.insert(engine, member);
        self.recount(engine, Share::default());
    }

    pub fn remove(&mut self, engine: EngineId) -> Member {
        let old = self.share(engine);
        let member = self.all.remove(&engine).expect("it is a member");
        member.lanes.keys().for_each(|number| replace_in(&mut self.lanes, self.lane_ranks.remove(number), None));
        self.recount(engine, old);
        member
    }

    pub fn edit<T>(&mut self, engine: EngineId, change: impl FnOnce(&mut Member) -> T) -> T {
        let old = self.share(engine);
        let result = change(self.all.get_mut(&engine).expect("it is a member"));
        self.recount(engine, old);
        result
    }

    /// Changes a lane, which may be new, to hold other items that the member runs. Gives the one that now has the turn.
    pub fn edit_lane(
        &mut self,
        (engine, number): (EngineId, u64),
        items_of: impl FnOnce(HandOffId) -> Vec<u64>,
        change: impl FnOnce(&mut Vec<HandOffId>),
    ) -> Option<HandOffId> {
        let (first, length) = self.edit(engine, |member| {
            let mut lane = member.lanes.remove(&number).unwrap_or_default();
            member.in_lanes -= lane.len();
            change(&mut lane);
            let (first, length) = (lane.first().copied(), lane.len());
            member.in_lanes += length;
            member.lanes.extend(first.map(|_| (number, lane)));
            (first, length)
        });
        let rank = first.map(|first| LaneRank { length, first_items: items_of(first), engine, number });
        replace_in(&mut self.lanes, self.lane_ranks.remove(&number), rank.clone());
        self.lane_ranks.extend(rank.map(|rank| (number, rank)));
        first
    }

    fn share(&self, engine: EngineId) -> Share {
        let Some(member) = self.all.get(&engine) else { return Share::default() };
        let lanes = if member.reserve_for.is_none() { member.lanes.len() } else { 0 };
        let free_slots = if member.is_staying() { self.free_slots_of(member) as u128 } else { 0 };
        Share {
            totals: Totals {
                staying: member.is_staying().into(),
                running: member.running.len(),
                understudies: member.understudies,
                queued: member.in_lanes - member.lanes.len(),
                lanes,
                used_slots: lanes.min(self.slots),
                free_slots,
            },
            free: (free_slots > 0).then_some((member.lanes.len(), member.used, engine)),
            returning: (member.returning() > 0).then_some((member.returning(), engine)),
            idle: member.running.is_empty().then_some(engine),
            shedding: (member.leaving || member.is_suspect()).then_some(engine),
            reserve: member.reserve_for.map(|silent| (silent, engine)),
            is_silent: member.is_silent,
        }
    }

    fn recount(&mut self, engine: EngineId, old: Share) {
        let new = self.share(engine);
        let (all, less, more) = (self.totals, old.totals, new.totals);
        self.totals = Totals {
            staying: all.staying - less.staying + more.staying,
            running: all.running - less.running + more.running,
            understudies: all.understudies - less.understudies + more.understudies,
            queued: all.queued - less.queued + more.queued,
            lanes: all.lanes - less.lanes + more.lanes,
            used_slots: all.used_slots - less.used_slots + more.used_slots,
            free_slots: all.free_slots - less.free_slots + more.free_slots,
        };
        replace_in(&mut self.free, old.free, new.free);
        replace_in(&mut self.returning, old.returning, new.returning);
        self.unreviewed.extend([old, new].iter().any(|it| it.is_silent || it.reserve.is_some()).then_some(engine));
        replace_in(&mut self.reserves, old.reserve, new.reserve);
        replace_in(&mut self.idle, old.idle, new.idle);
        replace_in(&mut self.shedding, old.shedding, new.shedding);
    }
}
