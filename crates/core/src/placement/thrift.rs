//! Keeps pools to the engines that they use, and shares scarce GPUs between an engine's pools by their backlogs.

use super::pools::{Pool, PoolLifetime};
use super::{Event, Placement, PoolId};
use crate::{EngineId, Time};
use offshoot_graph::Needs;
use std::collections::BTreeMap;

/// Without `idle`, an unused engine is kept for as long as it would take to replace, within these.
const IDLE_MIN: Time = Time::from_secs(10);
const IDLE_MAX: Time = Time::from_secs(300);
/// An engine changes pools only if it would have this much more to do, so that it never goes straight back.
const IMBALANCE_MIN: f64 = 1.25;
/// How much of a pool's backlog, as it is remembered, is that of the last beat.
const BACKLOG_WEIGHT: f64 = 0.5;
/// How many items may wait beside the `width` for a pool of workers that can get no GPU.
const STARVED_ITEMS_MAX: usize = 256;
/// A pool isn't shed just after it or a rival first hears that GPUs are short, since that lets more items start.
const SPARED_TIME: Time = Time::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Thrift {
    /// How many engines its items could use now, and when they last could use each other number.
    demand: usize,
    demand_ended: BTreeMap<usize, Time>,
    /// The least that one of its engines has taken to come.
    start_time: Option<Time>,
    /// The first turn, in which a worker has started.
    first_turn: Option<Time>,
    /// It has had more engines than it used, so it asks for more only as items wait.
    pub has_shrunk: bool,
    /// Its items, smoothed over the last beats.
    backlog: f64,
    /// It has given an engine to another pool, and asks for no further one until then.
    pub yields_until: Time,
    /// Until when the root's word holds that its kind of engine can't be had.
    unmet_until: Time,
    pub spared_until: Time,
}

impl Thrift {
    pub fn note_demand(&mut self, now: Time, demand: usize, turn_length: Option<Time>) {
        if demand != self.demand {
            self.demand_ended.insert(std::mem::replace(&mut self.demand, demand), now);
        }
        self.first_turn = self.first_turn.or(turn_length);
    }

    pub fn note_start(&mut self, took: Time) {
        self.start_time = Some(self.start_time.map_or(took, |least| least.min(took)));
    }
}

impl Pool {
    pub(super) fn min(&self) -> usize {
        self.usage.min.unwrap_or(usize::from(!self.usage.needs.has_gpus())).min(self.usage.size)
    }

    fn idle(&self) -> Time {
        let loading = self.thrift.first_turn.filter(|_| self.usage.has_workers);
        let replacing: Time = self.thrift.start_time.into_iter().chain(loading).sum();
        self.usage.idle.unwrap_or(replacing.clamp(IDLE_MIN, IDLE_MAX))
    }

    /// Whether users wait for their inputs. An engine that left would move its part of those to its parent, and soon be wanted again.
    fn awaits_readers(&self, now: Time) -> bool {
        let is_free_to_choose = self.usage.idle.is_none() && !self.usage.needs.has_gpus();
        is_free_to_choose && !self.early.is_empty() && now < self.placed_at + IDLE_MAX
    }

    pub(super) fn is_starved(&self, now: Time) -> bool {
        self.members.is_empty() && !self.waiting.is_empty() && self.lacks_engines(now)
    }

    fn lacks_engines(&self, now: Time) -> bool {
        now < self.thrift.unmet_until && !self.wants.is_empty()
    }
}

impl Placement {
    /// Call it with each beat.
    pub(super) fn release_unused_members(&mut self) {
        for id in Vec::from_iter(self.pools.keys()) {
            let (now, pool) = (self.now, &mut self.pools[id]);
            let users = (pool.members.totals().running + pool.waiting.len()) as f64;
            pool.thrift.backlog += BACKLOG_WEIGHT * (users - pool.thrift.backlog);
            let idle = pool.idle();
            let is_recent = |at: Time| now < at.saturating_add(idle);
            let peak = pool.thrift.demand_ended.iter().rfind(|(_, at)| is_recent(**at)).map_or(0, |(&peak, _)| peak);
            let surplus = pool.members.totals().staying.saturating_sub(peak.max(pool.thrift.demand).max(pool.min()));
            let unused = pool.staying().filter(|(_, member)| member.running.is_empty() && !is_recent(member.joined_at));
            let keeps_holders = pool.awaits_readers(now);
            let unused = unused.filter(|(engine, _)| !(keeps_holders && self.children[engine].may_hold));
            let mut unused = Vec::from_iter(unused.map(|(&engine, member)| (member.used, engine)));
            unused.sort_unstable();
            unused.truncate(surplus);
            if !unused.is_empty() && pool.waiting.is_empty() && pool.understudies.is_empty() {
                pool.thrift.has_shrunk = true;
                unused.iter().for_each(|&(_, engine)| _ = pool.members.remove(engine));
                self.drop_optional_wants(id);
                for (_, engine) in unused {
                    self.release_child(engine);
                    self.recall_from_member(engine);
                }
            }
        }
    }

    /// One that has a GPU, or gives way to another run, hands over what it holds at once.
    pub(super) fn release_member(&mut self, id: PoolId, engine: EngineId) {
        self.release_child(engine);
        if self.giving_way.note_released(engine) || self.pools[id].usage.needs.has_gpus() {
            self.recall_from_member(engine);
        }
    }

    fn drop_optional_wants(&mut self, id: PoolId) {
        let wants = Vec::from_iter(self.pools[id].wants.extract_if(.., |it| it.optional && it.dormant.is_none()));
        wants.into_iter().for_each(|request| self.unwant(request.want));
        self.review_pool(id);
    }

    /// The root says with each beat which kinds of engine with GPUs can't be had.
    pub fn on_gpus_short(&mut self, kinds: &[Needs]) {
        let until = self.now + 2 * self.beat_interval();
        let short = self.pools.iter().filter(|(_, pool)| kinds.contains(&pool.usage.needs.to_ask_for(false)));
        let is_news = short.clone().any(|(_, pool)| pool.thrift.unmet_until <= self.now);
        for id in Vec::from_iter(short.map(|(id, _)| id)) {
            let pool = &mut self.pools[id];
            pool.thrift.unmet_until = until;
            if is_news {
                pool.thrift.spared_until = self.now + SPARED_TIME;
            }
            self.make_room_if_starved(id);
        }
        kinds.iter().for_each(|kind| self.balance(kind, until));
    }

    /// Has the pool with the least to do for each engine give one up, once its items there have finished.
    fn balance(&mut self, kind: &Needs, until: Time) {
        let rivals =
            || self.pools.iter().filter(|(_, pool)| pool.usage.needs.to_ask_for(false) == *kind && !pool.is_mixed());
        if let Some((id, pool)) = rivals().find(|(_, pool)| self.now < pool.thrift.yields_until) {
            if pool.members.values().any(|member| member.is_retiring) {
                self.pools[id].thrift.yields_until = until;
            }
            return;
        }
        // Where the same items pass through several pools, they queue at any one of them, however well those are matched.
        // Each then has ahead of it its share of all that are still to come.
        let is_alike = |one: &Pool, other: &Pool| match [one.usage.lifetime, other.usage.lifetime] {
            [PoolLifetime::Named { .. }, PoolLifetime::Named { .. }] => one.items <= 2 * other.items,
            [one, other] => one == other,
        };
        let is_pipeline = rivals().all(|(_, one)| rivals().all(|(_, other)| is_alike(one, other)));
        let load = |(id, pool): (PoolId, &Pool), added: usize| {
            let backlog = if is_pipeline { pool.items as f64 } else { pool.thrift.backlog };
            Some((pool.turn_length?.as_secs_f64() * backlog / (pool.members.totals().staying + added) as f64, id))
        };
        let is_backed_up = |pool: &Pool| !pool.waiting.is_empty() || pool.members.totals().queued > 0;
        let takers = rivals().filter(|(_, pool)| pool.lacks_engines(self.now) && is_backed_up(pool));
        let givers = rivals().filter(|(_, pool)| pool.members.totals().staying > pool.min().max(1));
        let most = takers
            .filter_map(|it| if it.1.members.is_empty() { Some((f64::INFINITY, it.0)) } else { load(it, 1) })
            .max_by(|a, b| a.0.total_cmp(&b.0));
        let least = givers.filter_map(|it| load(it, 0)).min_by(|a, b| a.0.total_cmp(&b.0));
        let Some((_, (_, giver))) = most.zip(least).filter(|(most, least)| most.0 > IMBALANCE_MIN * least.0) else {
            return;
        };
        let pool = &mut self.pools[giver];
        let (&engine, _) = pool.staying().min_by_key(|(_, member)| member.running.len()).expect("it has several");
        pool.members.edit(engine, |member| member.is_retiring = true);
        pool.thrift.yields_until = until;
        self.drop_optional_wants(giver);
    }

    pub(super) fn make_room_if_starved(&mut self, id: PoolId) {
        if let PoolLifetime::Each { each, .. } = self.pools[id].usage.lifetime
            && self.pools[id].is_starved(self.now)
        {
            self.events.push_back(Event::Room { each });
        }
    }

    /// The items of an `each` that wait for a pool of workers which can get no GPU. If they counted in its `width`, the pool
    /// that has the GPU would run out of items, and each model would be loaded again for every few.
    pub fn starved_items(&self, each: u64) -> usize {
        let is_starved = |pool: &&Pool| {
            pool.usage.lifetime == PoolLifetime::Each { each, innermost: true }
                && pool.usage.has_workers
                && pool.usage.width > 1
                && pool.is_starved(self.now)
                // Otherwise it is about to be given one.
                && !self.pools.values().any(|other| other.usage.needs == pool.usage.needs && other.members.len() > 1)
        };
        self.pools.values().filter(is_starved).map(|pool| pool.waiting.len()).sum::<usize>().min(STARVED_ITEMS_MAX)
    }
}
