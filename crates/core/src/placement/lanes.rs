//! Sends a pool's items ahead, so that an engine's next command has its input and starts with no round trip.
//!
//! A *lane* is one slot of one engine, with the hand-offs that will use it, in order. The first has the *turn*, and only
//! its commands run. The engine itself passes the turn on when they have exited, and says so afterwards. The rest are
//! *queued*, and those that have left their lane and not finished are *returning* their results.
//!
//! A lane's items are in rising order, so none waits behind one that waits for it to be joined.
//!
//! Nobody knows which lane will be free first, so an item is sent ahead only if that saves it something, and is asked
//! back if it is [overtaken](super::overtaking). It then has the first slot that falls free.

use super::hand_offs::{Site, Stage};
use super::members::Member;
use super::pools::{Pool, PoolLifetime};
use super::{Event, HandOffId, Home, Placement, PoolId, Remnant, Subgraph};
use crate::wire::{Lane, ToDelegate};
use crate::{EngineId, MoveReason, Time};

/// How much work is queued in a lane, if its items are short. It covers a round trip to another continent.
const QUEUED_WORK: Time = Time::from_millis(300);
const DEPTH_MAX: usize = 16;
/// With one item queued, the link is idle for two round trips after each turn. With fewer in a turn, that is over a tenth.
const FAR_ROUND_TRIPS_A_TURN: u32 = 20;
/// An item that has nothing to receive saves one round trip. With this many in a turn, that isn't worth a wrong lane.
const NEAR_ROUND_TRIPS_A_TURN: u32 = 50;
/// A result takes longer to return than an order does to arrive.
const RETURNING_DEPTHS: usize = 3;

/// Whether a queued hand-off has been asked back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Recall {
    No,
    Asked,
    /// The spool couldn't keep its input.
    TooLate,
}

impl Pool {
    /// How many items may be queued in one lane.
    fn depth(&self) -> usize {
        let Some(turn) = self.turn_length else { return 1 };
        let least = if self.round_trip.is_some_and(|time| time > turn / FAR_ROUND_TRIPS_A_TURN) { 2 } else { 1 };
        (QUEUED_WORK.div_duration_f64(turn) as usize).clamp(least, DEPTH_MAX)
    }

    fn lanes_max(&self) -> usize {
        self.usage.width.min(self.usage.size.saturating_mul(self.usage.slots))
    }

    /// Whether the item is likely to start sooner if it is sent ahead than if it waits for the first free slot.
    fn gains_by_queueing(&self, id: HandOffId, item: &Subgraph) -> bool {
        // Its berth fetches its input anyway.
        let has_input = item.has_input && self.berths.engine_of(id).is_none();
        let is_ranked = self.by_urgency().is_some() && !item.urgency.is_some_and(|it| it.is_file);
        match self.turn_length {
            // The lane would take it in the order of numbers, and whatever its host.
            turn if is_ranked && turn.is_none_or(|turn| turn >= QUEUED_WORK) => false,
            _ if self.lanes_max() == 1 => true,
            // Engines that are on their way may well come before the first turn ends.
            None => has_input && (self.wants.is_empty() || self.spare_width() == 0),
            Some(turn) => {
                let is_far = self.delay.is_none_or(|delay| delay > turn / NEAR_ROUND_TRIPS_A_TURN);
                has_input || turn < QUEUED_WORK || is_far
            }
        }
    }

    /// Call it when its slots or its depth may have changed.
    pub(super) fn limit_members(&mut self) {
        self.members.set_limits(self.usage.slots, self.usage.slots.saturating_mul(self.depth() * RETURNING_DEPTHS));
    }

    fn users(&self) -> usize {
        self.members.totals().running + self.waiting.len()
    }

    pub(super) fn lanes_in_use(&self) -> usize {
        self.members.totals().lanes
    }

    /// Engines that are leaving count against its size for as long as commands run there.
    pub(super) fn has_room_for_lane(&self) -> bool {
        self.members.totals().used_slots < self.usage.size.saturating_mul(self.usage.slots)
    }

    /// How many more items may have a turn at once.
    pub(super) fn spare_width(&self) -> usize {
        if self.has_free_slot() && !self.has_room_for_lane() {
            return 0;
        }
        if self.usage.keeps_width { self.usage.width.saturating_sub(self.lanes_in_use()) } else { usize::MAX }
    }

    pub(super) fn queued(&self) -> impl Iterator<Item = HandOffId> {
        self.members.values().flat_map(Member::queued)
    }

    /// Whether its `each` should start an item beyond its width, to be queued.
    fn wants_item(&self) -> bool {
        let (usage, lanes) = (&self.usage, self.lanes_in_use());
        let unstarted = self.waiting.len() + self.members.totals().queued;
        usage.keeps_width
            && !self.is_mixed()
            && lanes + unstarted < self.lanes_max().saturating_add(lanes * self.depth())
    }
}

impl Placement {
    /// How many of an `each`'s items don't count against its width, because its pool keeps to that itself. None, unless
    /// the pool has room for another.
    pub fn items_kept_to_width(&self, each: u64) -> usize {
        self.narrow_pools(each).filter(|pool| pool.wants_item()).map(Pool::users).sum()
    }

    /// The same, whether or not it has room.
    pub fn items_in_narrow_pool(&self, each: u64) -> usize {
        self.narrow_pools(each).map(Pool::users).sum()
    }

    /// How many of an `each`'s items have left their slots in a pool that keeps to its width.
    pub fn returning_items(&self, each: u64) -> usize {
        let totals = self.narrow_pools(each).map(|it| it.members.totals());
        totals.map(|it| it.running.saturating_sub(it.lanes + it.queued + it.understudies)).sum()
    }

    /// Those that keep to the width of this `each`.
    fn narrow_pools(&self, each: u64) -> impl Iterator<Item = &Pool> {
        let lifetime = PoolLifetime::Each { each, innermost: true };
        self.pools.values().filter(move |pool| pool.usage.lifetime == lifetime && pool.usage.keeps_width)
    }

    /// Results that wait to be returned keep only later items off an engine, since they may be waiting for an earlier one.
    pub(super) fn place_before_returning(&mut self, id: PoolId) {
        loop {
            let pool = &self.pools[id];
            let has_room = pool.has_room_for_lane() && pool.spare_width() > 0;
            let first = self.first_waiting(pool).filter(|&it| has_room && !self.awaits_held_item(pool, it));
            let Some(first) = first else { return };
            let (item, order) = (&self.hand_offs[first], self.order_in(pool, first));
            let avoided = pool.avoided_by(item);
            let found = pool.members.free_but_for_results().find(|(engine, member)| {
                member.running.first().is_some_and(|&oldest| order < self.order_in(pool, oldest))
                    && !avoided.contains(engine)
                    && pool.fits(member, &item.pool_needs)
                    && member.suits(item)
            });
            let Some((engine, _)) = found else { return };
            let lane = self.outbox.new_id();
            self.enter_lane(id, first, engine, lane);
        }
    }

    /// Whether its pool keeps its commands, and any duplicate's, to the width of its `each`.
    pub fn is_kept_to_width(&self, id: HandOffId) -> bool {
        matches!(self.hand_offs[id].home, Home::Pool(pool) if self.pools[pool].usage.keeps_width)
    }

    pub(super) fn ask_for_items(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        if let (PoolLifetime::Each { each, .. }, None, true) =
            (pool.usage.lifetime, pool.usage.last_items, pool.wants_item())
        {
            self.events.push_back(Event::Room { each });
        }
    }

    fn shares_lane(&self, id: HandOffId) -> bool {
        let hand_off = &self.hand_offs[id];
        hand_off.subgraph.runs_commands && !hand_off.subgraph.nests && !hand_off.goes_alone
    }

    /// What its delegate must know of a pool's hand-off.
    pub fn lane_of(&self, id: HandOffId) -> Option<Lane> {
        let hand_off = &self.hand_offs[id];
        let number = hand_off.lane.filter(|_| self.shares_lane(id))?;
        Some(Lane { number, is_left_early: !hand_off.subgraph.runs_once })
    }

    /// Starts the hand-off, which was waiting, at the end of a lane.
    pub(super) fn enter_lane(&mut self, id: PoolId, hand_off: HandOffId, engine: EngineId, lane: u64) {
        let pool = &mut self.pools[id];
        let (user, used) = (&self.hand_offs[hand_off].subgraph, pool.items);
        pool.set_waiting(hand_off, user, false);
        pool.berths.leave(hand_off);
        pool.has_racers |= user.may_race && user.runs_commands;
        pool.placed_at = self.now;
        pool.members.edit(engine, |member| {
            member.running.push(hand_off);
            member.understudies += usize::from(self.hand_offs[hand_off].understudy.is_some());
            member.used = used;
        });
        let items_of = |it| self.hand_offs[it].subgraph.items.clone();
        let is_queued = pool.members.edit_lane((engine, lane), items_of, |lane| lane.push(hand_off)) != Some(hand_off);
        let entry = &mut self.hand_offs[hand_off];
        (entry.lane, entry.is_queued, entry.recall) = (Some(lane), is_queued, Recall::No);
        entry.ticket = pool.overtaking.issue();
        match is_queued {
            true => pool.overtaking.note_queued(entry.ticket, hand_off, self.now),
            false => pool.overtaking.note_started(entry.ticket),
        }
        entry.was_sent_ahead = is_queued;
        self.start_attempt(hand_off, self.children[&engine].peer);
    }

    pub(super) fn leave_lane(&mut self, id: PoolId, engine: EngineId, hand_off: HandOffId) {
        let Some(number) = self.hand_offs[hand_off].lane.take() else { return };
        let (pool, items_of) = (&mut self.pools[id], |it| self.hand_offs[it].subgraph.items.clone());
        pool.recalled.remove(&hand_off);
        if let Some(next) = pool.members.edit_lane((engine, number), items_of, |lane| lane.retain(|&it| it != hand_off))
        {
            pool.recalled.remove(&next);
            pool.overtaking.note_started(self.hand_offs[next].ticket);
            self.note_turn(next);
        }
        self.review_pool(id);
    }

    /// Only now does a queued hand-off count as an attempt.
    pub(super) fn note_turn(&mut self, id: HandOffId) {
        if std::mem::take(&mut self.hand_offs[id].is_queued) {
            self.report_start(id);
            self.events.push_back(Event::Dequeued(id));
        }
    }

    /// The delegate says that the hand-off's commands have exited, and that it has passed the turn on.
    pub fn on_turn_over(&mut self, id: HandOffId, length: Time, round_trip: Option<Time>) {
        let (&Home::Pool(pool), Some(engine)) = (&self.hand_offs[id].home, self.delegate_of(id)) else { return };
        self.pools[pool].round_trip = self.pools[pool].round_trip.into_iter().chain(round_trip).min();
        let hand_off = &self.hand_offs[id];
        let delay = (!hand_off.was_sent_ahead).then(|| (self.now - hand_off.turn_at).saturating_sub(length));
        self.pools[pool].delay = self.pools[pool].delay.into_iter().chain(delay).min();
        let usual = &mut self.pools[pool].turn_length;
        *usual = Some(usual.map_or(length, |usual| usual / 2 + length / 2));
        self.pools[pool].limit_members();
        self.note_turn(id);
        self.on_succeeded(id);
        self.leave_lane(pool, engine, id);
    }

    /// The delegate will start no more of its commands: it was recalled, or needs one again after its turn.
    pub fn on_given_back(&mut self, id: HandOffId) {
        if self.hand_offs[id].lane.is_none() {
            (self.hand_offs[id].goes_alone, self.hand_offs[id].move_reason) = (true, MoveReason::GaveWay);
        }
        let site = self.hand_offs[id].site;
        self.requeue(id);
        if let Site::On { delegate, attempt, .. } = site {
            self.remove_remnant(Remnant::Attempt { engine: delegate.id, attempt });
        }
    }

    /// Queues waiting items, in order, apart from as many as the engines on their way have slots for.
    pub(super) fn send_ahead(&mut self, id: PoolId) {
        loop {
            let pool = &self.pools[id];
            let expected = pool.wants.len().saturating_mul(pool.usage.slots).min(pool.spare_width());
            let is_due = pool.waiting.len() > expected && !self.awaits_lane(pool) && !pool.awaiting.has_frozen_once();
            let Some(next) = is_due.then(|| self.next_to_queue(pool)).flatten() else {
                return;
            };
            let mut users = std::iter::once(next).chain(self.users_for_lanes(pool, next));
            let Some((next, (engine, lane))) = users.find_map(|it| Some((it, self.lane_for(pool, it)?))) else {
                return;
            };
            drop(users);
            self.enter_lane(id, next, engine, lane);
        }
    }

    /// The shortest lane that has room, and of those the one that will be free first.
    fn lane_for(&self, pool: &Pool, id: HandOffId) -> Option<(EngineId, u64)> {
        let items_of = |id: HandOffId| &self.hand_offs[id].subgraph.items;
        let hand_off = &self.hand_offs[id];
        if pool.is_mixed()
            || self.is_early(id)
            || !self.shares_lane(id)
            || !hand_off.subgraph.may_queue
            || !hand_off.failed_on.is_empty()
            || hand_off.awaited.is_some()
            || hand_off.was_overtaken
            // It waits for a faster slot, and would only be asked back for the one that is free.
            || (hand_off.subgraph.estimate.is_some() && pool.spare_width() > 0 && pool.free_member(hand_off).is_some())
            || !pool.gains_by_queueing(id, &hand_off.subgraph)
        {
            return None;
        }
        // A lane that shares a slot would last for as long as items were queued in it.
        let is_open =
            |it: &Member| it.is_staying() && !pool.members.takes_no_items(it) && it.lanes.len() <= pool.usage.slots;
        let (depth, berth) = (pool.depth(), self.berth_of(id));
        let mut lanes = pool.members.lanes().take_while(|(.., lane)| lane.len() <= depth);
        let open = lanes.find(|(engine, _, lane)| {
            let last = lane[lane.len() - 1];
            is_open(&pool.members[engine])
                && berth.is_none_or(|berth| berth.id == *engine)
                && !self.giving_way.is_asked_for(*engine)
                && self.shares_lane(last)
                && !self.is_early(last)
                && (hand_off.subgraph.leaders.is_empty() || !self.hand_offs[lane[0]].subgraph.is_unending)
                && items_of(last) < items_of(id)
        });
        open.map(|(engine, number, _)| (engine, number))
    }

    /// Asks for queued items back: all on an engine that is leaving, those that are overtaken, and one for each idle slot.
    pub(super) fn recall_queued(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        let leaving = pool.members.shedding().map(|(_, member)| member).filter(|member| member.leaving);
        // The last first, so that the turn can't pass over one.
        let stranded: Vec<HandOffId> = leaving.flat_map(Member::queued).collect();
        stranded.into_iter().rev().for_each(|hand_off| self.recall(hand_off));
        let suspects = self.pools[id].members.shedding().filter(|(_, it)| it.is_suspect());
        for hand_off in suspects.flat_map(|(_, member)| member.queued()).collect::<Vec<_>>().into_iter().rev() {
            self.consider_recall(hand_off);
        }
        self.recall_overtaken(id);
        let pool = &self.pools[id];
        let idle = pool.free_slots().min(pool.spare_width());
        // Those furthest from their turns come first.
        let longest = pool.members.lanes().next_back().map_or(0, |(.., lane)| lane.len());
        let queued =
            (1..longest).rev().flat_map(|at| pool.members.lanes().rev().map_while(move |(.., lane)| lane.get(at)));
        let may_move = |&&it: &&HandOffId| {
            self.hand_offs[it].recall == Recall::No && pool.free_member(&self.hand_offs[it]).is_some()
        };
        let count = idle.saturating_sub(pool.recalled.len() + pool.waiting.len());
        Vec::from_iter(queued.filter(may_move).take(count).copied())
            .into_iter()
            .for_each(|it| self.consider_recall(it));
    }

    fn recall_overtaken(&mut self, id: PoolId) {
        let lanes = self.pools[id].lanes_in_use();
        while let Some(overtaken) = self.pools[id].overtaking.next_overtaken(self.now, lanes, |it, ticket| {
            self.hand_offs.get(it).is_some_and(|it| it.is_queued && it.lane.is_some() && it.ticket == ticket)
        }) {
            self.hand_offs[overtaken].was_overtaken = true;
            self.consider_recall(overtaken);
        }
    }

    pub(super) fn consider_recall(&mut self, id: HandOffId) {
        if self.hand_offs[id].recall == Recall::No {
            self.set_recall(id, Recall::Asked);
            self.events.push_back(Event::MayRecall(id));
        }
    }

    /// Gives what it was before.
    fn set_recall(&mut self, id: HandOffId, recall: Recall) -> Recall {
        let hand_off = &self.hand_offs[id];
        if let (&Home::Pool(pool), Some(lane), Some(engine)) = (&hand_off.home, hand_off.lane, self.delegate_of(id)) {
            let pool = &mut self.pools[pool];
            match recall == Recall::Asked && pool.members[&engine].lanes[&lane][0] != id {
                true => pool.recalled.insert(id),
                false => pool.recalled.remove(&id),
            };
        }
        std::mem::replace(&mut self.hand_offs[id].recall, recall)
    }

    pub fn answer_recall(&mut self, id: HandOffId, has_inputs: bool) {
        self.set_recall(id, if has_inputs { Recall::No } else { Recall::TooLate });
        match self.hand_offs[id].home {
            _ if has_inputs => self.recall(id),
            Home::Pool(pool) => self.review_pool(pool),
            Home::Root | Home::Engine(_) => unreachable!("it is queued in a pool"),
        }
    }

    pub fn is_queued(&self, id: HandOffId) -> bool {
        self.hand_offs[id].is_queued
    }

    /// Only the delegate knows whether its turn has come meanwhile.
    pub(super) fn recall(&mut self, id: HandOffId) {
        if matches!(self.hand_offs[id].site, Site::On { stage: Stage::Unshipped, .. }) {
            self.replace_delegate(id);
        } else if self.set_recall(id, Recall::Asked) != Recall::Asked {
            self.tell_delegate(id, ToDelegate::Recall);
        }
    }
}
