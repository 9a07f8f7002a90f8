//! Pools: engines that the items of an `each` share, or all the steps that are given its name.

use super::hand_offs::HandOff;
use super::members::{Member, Members};
use super::{Event, HandOffId, Home, Placement, PoolId, Purpose, Subgraph};
use crate::checkpoints::Path;
use crate::plan::PlanId;
use crate::wire::ToRoot;
use crate::{EngineId, MoveReason, Time};
use offshoot_fleet::RunnerId;
use offshoot_graph::Needs;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// How long all of a pool's engines stand still before an item is made to give way.
const PREEMPT_PATIENCE: Time = Time::from_secs(5);

/// An engine is given up once this many items in a row have failed there and succeeded elsewhere.
const STRIKES_MAX: u32 = 3;

/// How long a pool may be needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PoolLifetime {
    /// This engine is in a pool itself, and may be given more items.
    Engine,
    /// Until the outermost `each` around it here, which has this number, has finished. If `innermost` too, each item
    /// uses the pool once.
    Each { each: u64, innermost: bool },
    /// Its `each` is on another engine, which gave this one a single item.
    Item,
    /// Until the steps that can use it have finished. It is this variable of a frame here.
    Named { frame: u64, variable: u32 },
}

type ByChain = (Reverse<u32>, Vec<u64>, HandOffId);

/// A pool's request for an engine.
#[derive(Debug)]
pub(super) struct Request {
    pub want: u64,
    pub made_at: Time,
    pub optional: bool,
    pub dormant: Option<RunnerId>,
    pub needs: Needs,
    /// Those of the user that it was made for, by which the root ranks it.
    items: Vec<u64>,
    path: Path,
}

/// A pool, as a hand-off that is about to wait in it sees it.
#[derive(Debug)]
pub(crate) struct PoolUse {
    /// Its place in the program: the plan that this engine was given, the steps from there, and the call that gave it if
    /// there may be several. Its users then differ only in their item numbers, so none waits for another's output.
    pub step: (PlanId, Vec<usize>, String),
    pub lifetime: PoolLifetime,
    pub needs: Needs,
    pub size: usize,
    pub slots: usize,
    pub min: Option<usize>,
    pub idle: Option<Time>,
    pub has_workers: bool,
    /// The most items that run at once.
    pub width: usize,
    /// Whether its users come in any order, and may wait for one another. See [`super::admission`].
    pub is_unordered: bool,
    /// How many more items are expected.
    pub foreseen: usize,
    /// Whether all the commands of its `each` are here, so that the pool can keep them to `width` in its place.
    pub keeps_width: bool,
    /// If its `each` will start no more items, how many are running.
    pub last_items: Option<u64>,
    /// If it has a name, and the user is in an `each` that will start more like it: that `each`, and its width.
    pub claim: Option<(u64, usize)>,
}

#[derive(Debug)]
pub(super) struct Pool {
    pub usage: PoolUse,
    pub members: Members,
    /// By their item numbers, so the most urgent is first.
    pub waiting: BTreeSet<(Vec<u64>, HandOffId)>,
    /// The same in the program's order, if its users come in any.
    waiting_by_path: BTreeSet<(Path, Vec<u64>, HandOffId)>,
    /// The same with the longest chain first, once one has had an estimate.
    waiting_by_chain: Option<BTreeSet<ByChain>>,
    /// Whether it has given up that order. See [`super::passing`].
    keeps_order: bool,
    /// Those that wait for their inputs first. See [`super::admission`].
    pub early: BTreeSet<(Vec<u64>, HandOffId)>,
    /// Those of both that wait for a dormant runner.
    pub awaiting: super::waking::Awaiting,
    /// Whether it is worth looking for a reader whose input is being made again.
    pub may_have_lost_inputs: bool,
    pub said: super::patience::Said,
    pub wants: Vec<Request>,
    /// Each with the silent member that it is for.
    pub reserve_wants: Vec<(EngineId, Request)>,
    /// Those that wait for a slot.
    pub understudies: Vec<HandOffId>,
    /// Whether the program has given its items different needs.
    has_varied_needs: bool,
    /// The users that have passed their `memory`.
    pub enlarged: BTreeSet<HandOffId>,
    /// One of those, whose engine is asked for before any other.
    pub insisting: Option<HandOffId>,
    /// Queued items that have been asked back, with no answer yet.
    pub recalled: BTreeSet<HandOffId>,
    /// Whether it has had a command that may be duplicated.
    pub has_racers: bool,
    /// How many items have come.
    pub items: usize,
    /// When it last gave an item a slot.
    pub placed_at: Time,
    /// How long its items have lately kept their turn.
    pub turn_length: Option<Time>,
    /// The least that any of its items has had to its input.
    pub round_trip: Option<Time>,
    /// The least time that a slot has stood idle for the way to its engine and back.
    pub delay: Option<Time>,
    pub overtaking: super::overtaking::Overtaking,
    /// The slots that each `each` will want for items that it has yet to start.
    pub claims: BTreeMap<u64, usize>,
    is_due: bool,
    /// How many of its engines have been replaced, for running short of disk or failing their items.
    bad_members: usize,
    pub thrift: super::thrift::Thrift,
    pub berths: super::berths::Berths,
}

impl Request {
    fn serves(&self, user: &Subgraph, is_unordered: bool) -> bool {
        !self.optional && if is_unordered { self.path <= user.path } else { self.items <= user.items }
    }
}

impl Pool {
    /// Whether its users need different engines. Each still gets one of just its kind.
    pub(super) fn is_mixed(&self) -> bool {
        self.has_varied_needs || !self.enlarged.is_empty()
    }

    pub(super) fn staying(&self) -> impl Iterator<Item = (&EngineId, &Member)> {
        self.members.iter().filter(|(_, member)| member.is_staying())
    }

    pub(super) fn has_free_slot(&self) -> bool {
        self.free_slots() > 0
    }

    pub(super) fn free_slots(&self) -> usize {
        self.members.totals().free_slots.try_into().unwrap_or(usize::MAX)
    }

    /// Has a hand-off wait for a slot, or no longer.
    pub(super) fn set_waiting(&mut self, id: HandOffId, Subgraph { items, path, urgency, .. }: &Subgraph, waits: bool) {
        if urgency.is_some() && !self.keeps_order {
            let unranked = self.waiting.iter().map(|(items, id)| (Reverse(u32::MAX), items.clone(), *id));
            self.waiting_by_chain.get_or_insert_with(|| unranked.collect());
        }
        if let Some(queue) = &mut self.waiting_by_chain {
            let entry = (Reverse(urgency.map_or(u32::MAX, super::Urgency::rank)), items.clone(), id);
            _ = if waits { queue.insert(entry) } else { queue.remove(&entry) };
        }
        let place = self.usage.is_unordered.then(|| (path.clone(), items.clone(), id));
        if waits {
            self.waiting.insert((items.clone(), id));
            self.waiting_by_path.extend(place);
        } else {
            self.waiting.remove(&(items.clone(), id));
            place.inspect(|place| _ = self.waiting_by_path.remove(place));
        }
    }

    /// Those that wait for a slot, if that is their order.
    pub(super) fn by_urgency(&self) -> Option<impl Iterator<Item = HandOffId>> {
        Some(self.waiting_by_chain.as_ref()?.iter().map(|&(.., id)| id))
    }

    pub(super) fn keeps_order(&self) -> bool {
        self.keeps_order
    }

    pub(super) fn fits(&self, member: &Member, needs: &Needs) -> bool {
        !self.is_mixed() || member.needs == *needs
    }

    pub(super) fn members_for<'a>(&'a self, needs: &'a Needs) -> impl Iterator<Item = (&'a EngineId, &'a Member)> {
        self.staying().filter(move |(_, member)| self.fits(member, needs))
    }

    pub(super) fn free_member(&self, item: &HandOff) -> Option<EngineId> {
        self.free_members(item).next()
    }

    /// An item that has failed waits for another engine, if there is one.
    pub(super) fn avoided_by<'a>(&self, item: &'a HandOff) -> &'a [EngineId] {
        let has_other =
            || self.members_for(&item.pool_needs).any(|(engine, it)| !item.failed_on.contains(engine) && !it.is_choked);
        if !item.failed_on.is_empty() && has_other() { &item.failed_on } else { &[] }
    }

    /// Those that have a free slot, the least busy first. Equals take turns.
    pub(super) fn free_members(&self, item: &HandOff) -> impl Iterator<Item = EngineId> {
        let avoided = self.avoided_by(item);
        let free = self.members.free().filter(move |(engine, _)| !avoided.contains(engine));
        free.filter(|(_, member)| self.fits(member, &item.pool_needs) && member.suits(item)).map(|(engine, _)| engine)
    }

    pub(super) fn running(&self) -> impl Iterator<Item = HandOffId> {
        self.members.values().flat_map(|member| member.running.iter().copied())
    }
}

impl Placement {
    pub fn pool_for(&mut self, usage: PoolUse) -> PoolId {
        let is_same = |old: &PoolUse| (&old.step, old.lifetime) == (&usage.step, usage.lifetime);
        if let Some((id, pool)) = self.pools.iter_mut().find(|(_, pool)| is_same(&pool.usage)) {
            pool.claims.extend(usage.claim);
            pool.has_varied_needs |= pool.usage.needs != usage.needs;
            (pool.usage, pool.items) = (PoolUse { width: pool.usage.width, ..usage }, pool.items + 1);
            pool.limit_members();
            return id;
        }
        let (members, waiting, wants, has_varied_needs, turn_length, is_due, bad_members) = Default::default();
        let id = self.pools.insert(Pool {
            waiting_by_path: BTreeSet::new(),
            waiting_by_chain: None,
            keeps_order: false,
            recalled: BTreeSet::new(),
            has_racers: false,
            claims: usage.claim.into_iter().collect(),
            delay: None,
            overtaking: Default::default(),
            usage,
            members,
            waiting,
            early: BTreeSet::new(),
            awaiting: Default::default(),
            may_have_lost_inputs: false,
            said: super::patience::Said::Nothing,
            wants,
            has_varied_needs,
            enlarged: BTreeSet::new(),
            insisting: None,
            items: 1,
            placed_at: self.now,
            turn_length,
            round_trip: None,
            reserve_wants: Vec::new(),
            understudies: Vec::new(),
            is_due,
            bad_members,
            thrift: Default::default(),
            berths: Default::default(),
        });
        self.pools[id].limit_members();
        id
    }

    /// Those of the hand-off that it was last looked up for.
    pub(super) fn latest_needs(&self, id: PoolId) -> Needs {
        self.pools[id].usage.needs.clone()
    }

    /// How often the hand-off's command has failed, if its pool could give it another engine for a retry.
    pub fn failures_in_pool(&self, id: HandOffId) -> Option<i64> {
        let hand_off = &self.hand_offs[id];
        let is_shared = matches!(hand_off.home, Home::Pool(pool) if self.pools[pool].usage.size > 1);
        is_shared.then_some(hand_off.failed_on.len() as i64)
    }

    /// Its command has failed and has retries left, and its delegate has dropped it.
    pub fn retry_elsewhere(&mut self, id: HandOffId) {
        let delegate = self.delegate_of(id);
        // What a repeatable command printed before it failed stays good, and may be only there.
        self.note_finished(id, true);
        self.hand_offs[id].failed_on.extend(delegate);
        self.hand_offs[id].move_reason = MoveReason::Retry;
        self.requeue(id);
    }

    /// An item that passes here shows that its failures elsewhere weren't its own fault.
    pub fn credit_delegate(&mut self, id: HandOffId) {
        let (&Home::Pool(pool), Some(delegate)) = (&self.hand_offs[id].home, self.delegate_of(id)) else { return };
        self.pools[pool].members.edit(delegate, |member| member.strikes = 0);
        let failed_on = BTreeSet::from_iter(std::mem::take(&mut self.hand_offs[id].failed_on));
        for &engine in failed_on.iter().filter(|_| !failed_on.contains(&delegate)) {
            let Some(strikes) = self.pools[pool].members.get(&engine).map(|it| it.strikes + 1) else { continue };
            self.pools[pool].members.edit(engine, |member| member.strikes = strikes);
            if strikes == STRIKES_MAX && self.count_bad_member(pool) {
                self.vacate_member(pool, engine);
            }
        }
    }

    /// Whether the hand-off is in a pool where it would wait for other items, and not for an engine.
    pub fn is_in_full_pool(&self, id: HandOffId) -> bool {
        matches!(self.hand_offs[id].home, Home::Pool(pool) if self.is_pool_full(pool) || self.is_early(id))
    }

    fn is_pool_full(&self, id: PoolId) -> bool {
        let pool = &self.pools[id];
        pool.members.totals().staying > 0 && !(pool.has_free_slot() && pool.spare_width() > 0)
    }

    /// The hand-off that a pool's engine has been running longest.
    pub(super) fn oldest_on(&self, engine: EngineId) -> Option<HandOffId> {
        let Purpose::Pool(pool) = self.children.get(&engine)?.purpose else { return None };
        self.pools[pool].members[&engine].running.first().copied()
    }

    /// Capacity is short, so pools let go of the engines that they aren't using.
    pub fn shed_idle_members(&mut self) {
        let mut idle = Vec::new();
        for pool in self.pools.values_mut().filter(|pool| pool.thrift.spared_until <= self.now) {
            let is_of_use =
                |member: &Member| pool.waiting.iter().any(|&(_, it)| pool.fits(member, &self.hand_offs[it].pool_needs));
            let unused = pool.members.idle().filter(|(_, it)| !is_of_use(it) && !pool.awaiting.insists_on(it.woken));
            for engine in Vec::from_iter(unused.map(|(engine, _)| engine)) {
                pool.members.remove(engine);
                idle.push(engine);
            }
        }
        idle.into_iter().for_each(|engine| self.release_child(engine));
        self.recall_holders();
        self.places_wanted_until = self.now + self.beat_interval();
    }

    pub(super) fn review_pool(&mut self, id: PoolId) {
        if !std::mem::replace(&mut self.pools[id].is_due, true) {
            self.events.push_back(Event::PoolDue(id));
        }
    }

    fn pools_of(&self, owner: u64) -> Vec<PoolId> {
        let held = |pool: &Pool| matches!(pool.usage.lifetime, PoolLifetime::Each { each, .. } if each == owner);
        self.pools.iter().filter(|(_, pool)| held(pool)).map(|(id, _)| id).collect()
    }

    /// An `each` that will start no more items says how many are running, since it may have engines to spare.
    pub fn set_last_items(&mut self, each: u64, last_items: Option<u64>) {
        for id in self.pools_of(each) {
            self.pools[id].usage.last_items = last_items;
            self.review_pool(id);
        }
    }

    /// Lets go of the pools of an `each` that has no items left.
    pub fn release_pools(&mut self, each: u64) {
        self.drop_claims(each);
        self.set_first_held(each, None);
        self.pools_of(each).into_iter().for_each(|pool| self.remove_pool(pool));
    }

    pub(super) fn remove_pool(&mut self, id: PoolId) {
        let pool = self.pools.remove(id).expect("the pool exists");
        let reserve_wants = pool.reserve_wants.into_iter().map(|(_, request)| request);
        pool.wants.into_iter().chain(reserve_wants).for_each(|request| self.unwant(request.want));
        pool.members.keys().for_each(|&engine| self.release_child(engine));
    }

    pub(super) fn wait_in_pool(&mut self, id: PoolId, hand_off: HandOffId) {
        let user = &self.hand_offs[hand_off].subgraph;
        let (is_early, pool) = (self.is_early(hand_off), &mut self.pools[id]);
        match is_early {
            true => _ = pool.early.insert((user.items.clone(), hand_off)),
            false => pool.set_waiting(hand_off, user, true),
        }
        self.make_room_if_starved(id);
        self.review_pool(id);
    }

    pub(super) fn stop_waiting_in_pool(&mut self, id: PoolId, hand_off: HandOffId) {
        let entry = (self.hand_offs[hand_off].subgraph.items.clone(), hand_off);
        self.pools[id].set_waiting(hand_off, &self.hand_offs[hand_off].subgraph, false);
        self.pools[id].early.remove(&entry);
        self.pools[id].understudies.retain(|&other| other != hand_off);
        self.review_pool(id);
    }

    pub(super) fn join_pool(&mut self, id: PoolId, want: u64, engine: EngineId, is_woken: bool) {
        let pool = &mut self.pools[id];
        let (reserve_for, reserve) = pool.reserve_wants.extract_if(.., |(_, it)| it.want == want).next().unzip();
        let request = reserve.or_else(|| pool.wants.extract_if(.., |request| request.want == want).next());
        let Request { needs, dormant, made_at, .. } = request.expect("it asked");
        pool.thrift.note_start(self.now - made_at);
        pool.add_berth(self.children[&engine].peer);
        pool.members.insert(
            engine,
            Member {
                needs,
                reserve_for,
                joined_at: self.now,
                woken: dormant.filter(|_| is_woken),
                ..Member::default()
            },
        );
        dormant.filter(|_| !is_woken).into_iter().for_each(|runner| self.give_up_runner(id, runner));
        self.review_pool(id);
    }

    /// Takes a lost engine out of its pool, and gives the hand-offs that it ran.
    pub(super) fn leave_pool(&mut self, id: PoolId, engine: EngineId) -> Vec<HandOffId> {
        self.review_pool(id);
        let Member { running, woken, .. } = self.pools[id].members.remove(engine);
        self.lost_runners.insert(woken.unwrap_or(engine));
        running.iter().for_each(|hand_off| _ = self.pools[id].recalled.remove(hand_off));
        running
    }

    pub(super) fn vacate_member(&mut self, id: PoolId, engine: EngineId) {
        self.pools[id].members.edit(engine, |member| member.leaving = true);
        self.review_pool(id);
    }

    /// Says whether the member may be replaced. A pool replaces its size in engines at most.
    pub(super) fn count_bad_member(&mut self, id: PoolId) -> bool {
        let pool = &mut self.pools[id];
        pool.bad_members += 1;
        pool.bad_members <= pool.usage.size
    }

    pub(super) fn free_pool_slot(&mut self, id: PoolId, engine: EngineId, hand_off: HandOffId) {
        self.leave_lane(id, engine, hand_off);
        let is_understudy = self.first_of(hand_off) != hand_off;
        let new_oldest = self.pools[id].members.edit(engine, |member| {
            let was_oldest = member.running.first() == Some(&hand_off);
            member.running.retain(|&other| other != hand_off);
            member.understudies -= usize::from(is_understudy);
            member.running.first().copied().filter(|_| was_oldest)
        });
        // Otherwise later items would go on waiting for a place that an earlier one seems about to free.
        if let Some(next) = new_oldest {
            let Subgraph { items, path, .. } = self.hand_offs[next].subgraph.clone();
            self.outbox.tell_root(ToRoot::Advanced { engine, items, path });
        }
        self.review_pool(id);
    }

    pub fn serve_pool(&mut self, id: PoolId) {
        let Some(pool) = self.pools.get_mut(id) else { return };
        pool.is_due = false;
        self.review_reserves(id);
        self.choke_members(id);
        self.give_way(id);
        self.ask_for_runners(id);
        // An engine takes long to come, so one is asked for with each new item, even if that finds a free slot.
        self.grow_pool(id);
        self.place_understudies(id);
        self.freeze_stranded(id);
        while self.pools[id].has_free_slot() {
            // One that only returns its results would run its command again beside those that still have their turns.
            let (mut stranded, has_room) = (self.stranded(id), self.pools[id].has_room_for_lane());
            stranded.retain(|&it| self.may_restart(it));
            let in_lane = stranded.iter().find(|&&it| self.hand_offs[it].lane.is_some());
            if let Some(&hand_off) = in_lane.or(stranded.first().filter(|_| has_room)) {
                self.requeue(hand_off);
            }
            let Some((hand_off, engine)) = self.next_placement(id) else { break };
            let ((hand_off, engine), lane) = (self.match_berths(id, hand_off, engine), self.outbox.new_id());
            self.enter_lane(id, hand_off, engine, lane);
        }
        self.clear_slots_for_frozen(id);
        self.watch_outlook(id);
        self.place_before_returning(id);
        self.return_retries(id);
        self.serve_early_users(id);
        self.serve_followers(id);
        self.send_ahead(id);
        self.recall_queued(id);
        self.ask_for_items(id);
        self.shrink_pool(id);
    }

    /// The most urgent item that has a free slot. None passes one that waits for room for an engine of its kind.
    fn next_placement(&self, id: PoolId) -> Option<(HandOffId, EngineId)> {
        let pool = Some(&self.pools[id]).filter(|pool| pool.spare_width() > 0)?;
        if let Some(reunion) = self.next_reunion(pool) {
            return Some(reunion);
        }
        if pool.waiting_by_chain.is_some() && !pool.is_mixed() {
            return self.next_by_urgency(pool);
        }
        let is_provided_for = |(_, hand_off): &&(Vec<u64>, HandOffId)| {
            let needs = &self.hand_offs[*hand_off].pool_needs;
            pool.members_for(needs).next().is_some() || pool.wants.iter().any(|request| request.needs == *needs)
        };
        // A new engine goes to the user that it was asked for: a later one may be unable to finish without that.
        let first = self.first_waiting(pool).filter(|&it| !self.awaits_held_item(pool, it));
        let first = first.and_then(|it| Some((it, pool.free_member(&self.hand_offs[it])?)));
        if pool.usage.is_unordered && first.is_some_and(|(_, engine)| pool.members[&engine].used == 0) {
            return first;
        }
        let mut items =
            pool.waiting.iter().filter(|(_, it)| !self.awaits_held_item(pool, *it)).take_while(is_provided_for);
        items.find_map(|&(_, hand_off)| Some((hand_off, pool.free_member(&self.hand_offs[hand_off])?)))
    }

    /// The numbers of items say nothing of which of two steps comes first.
    pub(super) fn order_in(&self, pool: &Pool, hand_off: HandOffId) -> &Vec<u64> {
        let Subgraph { items, path, .. } = &self.hand_offs[hand_off].subgraph;
        if pool.usage.is_unordered { path } else { items }
    }

    /// The waiting user that is earliest in the program.
    pub(super) fn first_waiting(&self, pool: &Pool) -> Option<HandOffId> {
        let by_path = pool.waiting_by_path.first().map(|&(.., hand_off)| hand_off);
        by_path.or(pool.waiting.first().map(|&(_, hand_off)| hand_off))
    }

    /// The hand-offs on leaving members, once those queued there have been recalled.
    pub(super) fn stranded(&self, id: PoolId) -> Vec<HandOffId> {
        let leaving = self.pools[id].members.shedding().filter(|(_, it)| it.leaving && it.queued().next().is_none());
        leaving.flat_map(|(_, member)| member.running.iter().copied()).collect()
    }

    pub(super) fn may_restart(&self, hand_off: HandOffId) -> bool {
        !self.hand_offs[hand_off].subgraph.runs_once
    }

    pub(super) fn requeue(&mut self, hand_off: HandOffId) {
        if self.first_of(hand_off) != hand_off {
            return self.drop_understudy(self.first_of(hand_off));
        }
        if !self.hand_offs[hand_off].is_queued {
            self.report_move(hand_off);
        }
        self.replace_delegate(hand_off);
    }

    /// Asks for engines while there are items to place, up to the pool's size. The run can't do without the first.
    fn grow_pool(&mut self, id: PoolId) {
        let (stranded, waiting) = (self.stranded(id), self.first_waiting(&self.pools[id]));
        let pool = &mut self.pools[id];
        if pool.is_mixed() {
            return self.grow_mixed_pool(id, stranded);
        }
        let queued = || pool.members.lanes().next_back().and_then(|(.., lane)| lane.get(1).copied());
        let unstarted = || queued().or(pool.early.first().map(|&(_, hand_off)| hand_off));
        let Some(hand_off) = waiting.or(stranded.first().copied()).or_else(unstarted) else { return };
        let staying = pool.members.totals().staying;
        // A required request that was made for a later item would wait behind steps that need this one.
        let is_served =
            || pool.wants.iter().any(|it| it.serves(&self.hand_offs[hand_off].subgraph, pool.usage.is_unordered));
        let mut essential = !pool.is_sure_of_engine() && !pool.waiting.is_empty() && !is_served();
        let unstarted = (pool.waiting.len() + pool.members.totals().queued).min(pool.spare_width());
        let placeless = (unstarted + stranded.len()).saturating_sub(pool.free_slots());
        let foreseen = pool.items.saturating_add(pool.usage.foreseen).min(pool.usage.width).saturating_sub(staying);
        let foreseen = if pool.thrift.has_shrunk { 0 } else { foreseen }.max(pool.min().saturating_sub(staying));
        let room = if self.now < pool.thrift.yields_until { 0 } else { pool.usage.size.saturating_sub(staying) };
        let goal = placeless.max(foreseen).min(room);
        let outranked = || {
            let least_missed = pool.wants.iter().rposition(|request| request.dormant.is_none());
            let last = pool.wants.iter().rposition(|request| !pool.awaiting.insists_on(request.dormant));
            let last = last.filter(|_| pool.wants.len() >= pool.usage.size);
            pool.wants.iter().position(|request| !request.optional).or(least_missed).or(last)
        };
        let replaced = essential.then(outranked).flatten().map(|at| pool.wants.remove(at));
        while self.pools[id].wants.len() < goal || essential {
            let request = self.request(id, hand_off, !std::mem::take(&mut essential));
            self.pools[id].wants.push(request);
        }
        replaced.into_iter().for_each(|request| self.unwant(request.want));
    }

    pub(super) fn request(&mut self, id: PoolId, hand_off: HandOffId, optional: bool) -> Request {
        let needs = self.hand_offs[hand_off].pool_needs.clone();
        let Subgraph { items, path, .. } = self.hand_offs[hand_off].subgraph.clone();
        let dormant = self.runner_to_ask_for(hand_off);
        let want = self.want(hand_off, Purpose::Pool(id), needs.clone(), optional);
        Request { want, made_at: self.now, optional, dormant, needs, items, path }
    }

    /// Each of the first items gets a slot of its kind, now or on an engine that is asked for. At the pool's size, an idle
    /// engine of another kind makes room.
    fn grow_mixed_pool(&mut self, id: PoolId, stranded: Vec<HandOffId>) {
        let pool = &mut self.pools[id];
        let (size, slots) = (pool.usage.size, pool.usage.slots);
        let waiting = pool.waiting.iter().map(|&(_, hand_off)| hand_off);
        pool.insisting.take_if(|&mut it| !waiting.clone().any(|other| other == it));
        let waiting = pool.insisting.into_iter().chain(waiting.filter(|&it| Some(it) != pool.insisting));
        let items: Vec<_> = stranded.into_iter().chain(waiting).take(size.saturating_mul(slots)).collect();
        let mut unclaimed = Vec::from_iter(pool.wants.extract_if(.., |request| !pool.awaiting.has(request.dormant)));
        let mut claimed = BTreeMap::<Needs, usize>::new();
        for hand_off in items {
            let (pool, needs) = (&self.pools[id], self.hand_offs[hand_off].pool_needs.clone());
            let free = pool.members_for(&needs).map(|(_, member)| pool.members.free_slots_of(member));
            let coming =
                pool.wants.iter().filter(|request| request.needs == needs).map(|_| pool.members.slots_for(&needs));
            let room = free.chain(coming).reduce(usize::saturating_add);
            let claims = claimed.entry(needs.clone()).or_default();
            *claims += 1;
            if room.is_some_and(|room| *claims <= room) {
                continue;
            }
            let (optional, user) = (room.is_some(), &self.hand_offs[hand_off].subgraph);
            let request = match unclaimed
                .iter()
                .position(|it| it.needs == needs && (optional || it.serves(user, pool.usage.is_unordered)))
            {
                Some(at) => unclaimed.swap_remove(at),
                None if pool.members.totals().staying + pool.wants.len() + unclaimed.len() < size => {
                    self.request(id, hand_off, optional)
                }
                None => {
                    let idle = pool.staying().find(|(_, it)| {
                        it.running.is_empty() && !claimed.contains_key(&it.needs) && !pool.awaiting.has(it.woken)
                    });
                    match (idle.map(|(&engine, _)| engine), unclaimed.is_empty()) {
                        (Some(engine), _) => {
                            self.pools[id].members.remove(engine);
                            self.release_child(engine);
                        }
                        (None, false) => self.unwant(unclaimed.swap_remove(0).want),
                        (None, true) => break,
                    }
                    self.request(id, hand_off, optional)
                }
            };
            self.pools[id].wants.push(request);
        }
        unclaimed.into_iter().for_each(|request| self.unwant(request.want));
    }

    fn shrink_pool(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        let users = (pool.members.totals().running - pool.members.totals().understudies + pool.waiting.len()) as u64;
        let no_more_items = match pool.usage.lifetime {
            _ if !pool.early.is_empty() => false,
            PoolLifetime::Each { innermost: true, .. } => pool.usage.last_items.is_some_and(|running| running <= users),
            PoolLifetime::Item => true,
            PoolLifetime::Each { .. } | PoolLifetime::Engine | PoolLifetime::Named { .. } => false,
        };
        if pool.usage.lifetime == PoolLifetime::Item && users == 0 && pool.early.is_empty() {
            return self.remove_pool(id);
        }
        let has_stranded = !self.stranded(id).is_empty();
        let unneeded = pool.waiting.is_empty() && pool.understudies.is_empty() && !has_stranded;
        let no_more_items =
            no_more_items && !has_stranded && (pool.members.totals().queued == 0 || pool.spare_width() == 0);
        // The root would ask for its GPUs only with the next beat.
        let is_rival = |other: &Pool| other.is_starved(self.now) && other.usage.needs == pool.usage.needs;
        let is_wanted = users == 0 && self.pools.values().any(is_rival);
        let mut keeps_one = no_more_items && pool.members.idle().next().is_some() && self.may_need_duplicate(pool);
        let pool = &mut self.pools[id];
        pool.thrift.note_demand(self.now, pool.usage.size.min(users as usize), pool.turn_length);
        // A request that the run can't do without must not outlive the item that made it so.
        let among = ..if unneeded { pool.wants.len() } else { 0 };
        let may_go = |it: &mut Request| (no_more_items || !it.optional) && !pool.awaiting.insists_on(it.dormant);
        let wants = Vec::from_iter(pool.wants.extract_if(among, may_go));
        let idle = match is_wanted || no_more_items {
            true => Vec::from_iter(pool.members.idle()),
            false => Vec::from_iter(pool.members.shedding().filter(|(_, member)| member.running.is_empty())),
        };
        let idle = idle.into_iter().filter(|(_, member)| {
            let mut is_surplus = || no_more_items && member.is_staying() && !std::mem::take(&mut keeps_one);
            member.leaving
                || member.is_retiring
                || !pool.awaiting.insists_on(member.woken) && (is_wanted || is_surplus())
        });
        let idle: Vec<EngineId> = idle.map(|(engine, _)| engine).collect();
        idle.iter().for_each(|&engine| _ = pool.members.remove(engine));
        wants.into_iter().for_each(|request| self.unwant(request.want));
        idle.into_iter().for_each(|engine| self.release_member(id, engine));
    }

    pub(super) fn stands_still(&self, pool: &Pool) -> bool {
        let worked = pool.members.keys().map(|engine| self.children[engine].worked_at);
        self.is_long_ago(worked.fold(pool.placed_at, Time::max))
    }

    pub(super) fn is_long_ago(&self, time: Time) -> bool {
        self.now >= time + self.standstill_time()
    }

    pub fn standstill_time(&self) -> Time {
        PREEMPT_PATIENCE.max(self.lease_length)
    }

    /// Whether the hand-off's engine has.
    pub fn has_worked_lately(&self, id: HandOffId) -> bool {
        let child = self.delegate_of(id).and_then(|engine| self.children.get(&engine));
        child.is_some_and(|child| !self.is_long_ago(child.worked_at))
    }

    /// Whether items wait for a pool whose engines are all taken, and do nothing.
    pub fn has_jammed_pool(&self) -> bool {
        self.pools.iter().any(|(id, pool)| {
            let is_awaited = !pool.waiting.is_empty() || pool.members.totals().queued > 0;
            is_awaited && self.is_pool_full(id) && self.stands_still(pool)
        })
    }

    /// Later items may hold every slot and be unable to finish, their output having no more room to wait its turn.
    /// Then the latest gives its slot to an earlier item that needs one, and would take that one.
    pub(super) fn preempt_pools(&mut self) {
        for id in self.pools.keys().collect::<Vec<_>>() {
            let pool = &self.pools[id];
            let order = |hand_off: HandOffId| self.order_in(pool, hand_off).clone();
            let Some(urgent) = self.first_waiting(pool).filter(|_| self.stands_still(pool)) else { continue };
            let mut running = BTreeSet::from_iter(pool.running().map(|hand_off| (order(hand_off), hand_off)));
            if running.first().is_some_and(|(earliest, _)| earliest <= self.order_in(pool, urgent)) {
                continue;
            }
            // If it lacks only width, any item's will do.
            let avoided = pool.avoided_by(&self.hand_offs[urgent]);
            if !avoided.is_empty() && pool.free_member(&self.hand_offs[urgent]).is_none() {
                running.retain(|&(_, it)| self.delegate_of(it).is_some_and(|engine| !avoided.contains(&engine)));
            }
            // If none may start again, they are taken to have freed a slot, since they do nothing with it.
            let stays = |(_, it): &(_, HandOffId)| !self.hand_offs[*it].is_queued && !self.may_restart(*it);
            if !pool.usage.is_unordered && self.is_pool_full(id) && !running.is_empty() && running.iter().all(stays) {
                self.relieve(id, |_| true);
            }
            for (_, latest) in running.into_iter().rev() {
                if self.hand_offs[latest].is_queued {
                    self.recall(latest);
                } else if self.may_restart(latest) {
                    let pool = &mut self.pools[id];
                    pool.keeps_order |= pool.waiting_by_chain.take().is_some();
                    self.hand_offs[latest].move_reason = MoveReason::GaveWay;
                    self.requeue(latest);
                    break;
                }
            }
        }
    }
}
