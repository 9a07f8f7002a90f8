//! A stand-in for a run's engines: a tree of `each`es that want engines from a real broker.

use offshoot_fleet::{Broker, Decision, EngineId, Forecast, Order, Policy, Want};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// An `each` whose items are handed off. An item runs all its children at once, and then does its own work.
#[derive(Clone, Debug, Default)]
pub struct Each {
    pub needs: Needs,
    pub count: u64,
    pub width: usize,
    /// The pool's size, or none for a fresh engine for every item.
    pub pool: Option<usize>,
    /// Whether an item keeps its engine until the earlier ones have ended, as it does when the spool is full.
    pub ordered: bool,
    pub work: Duration,
    pub children: Vec<Each>,
}

impl Each {
    /// The engines that it needs with one item at a time.
    pub fn least(&self) -> u32 {
        1 + self.children.iter().map(Self::least).sum::<u32>()
    }

    pub fn forecast(&self, parents: u32, engines: &mut Vec<(Needs, u32)>) {
        let count = parents * self.pool.unwrap_or(usize::MAX).min(self.width).min(self.count as usize) as u32;
        engines.push((self.needs.clone(), count));
        self.children.iter().for_each(|child| child.forecast(count, engines));
    }
}

#[derive(Default)]
struct Group {
    next: u64,
    items: Vec<Item>,
}

#[derive(Default)]
struct Item {
    number: u64,
    want: Option<u64>,
    engine: Option<EngineId>,
    done_at: Option<Duration>,
    groups: Vec<Group>,
}

#[derive(Default)]
struct Pool {
    /// Each with whether it is busy.
    engines: BTreeMap<EngineId, bool>,
    /// Each with whether it is optional.
    wants: BTreeMap<u64, bool>,
}

/// Where an `each` runs.
struct Site {
    engine: EngineId,
    name: String,
    items: Vec<u64>,
    /// Its position among its siblings.
    position: usize,
    path: Vec<u64>,
}

pub struct Run {
    pub broker: Broker,
    pub outcome: Option<Result<(), String>>,
    /// Each working engine's parent.
    pub parents: BTreeMap<EngineId, EngineId>,
    pub assignments: u32,
    pub evictions: u32,
    pub advice: Vec<String>,
    pub wake_at: Option<Duration>,
    program: Each,
    top: Group,
    pools: BTreeMap<(EngineId, usize), Pool>,
    /// The parent of each want so far, by id.
    wants: Vec<EngineId>,
    assigned: BTreeMap<u64, EngineId>,
    /// For each parent, the engines that are to go between items, and how many of them stay.
    asked: BTreeMap<EngineId, (BTreeSet<EngineId>, usize)>,
    now: Duration,
}

const ROOT: EngineId = 0;
const QUIET_TIME: Duration = Duration::from_secs(6);

impl Run {
    pub fn new(now: Duration, program: Each, policy: Policy, seed: u64) -> Self {
        let mut broker = Broker::new(policy, QUIET_TIME, ROOT, seed);
        let mut engines = Vec::new();
        program.forecast(1, &mut engines);
        broker.forecast(now, Forecast::of_engines(engines));
        let (outcome, parents, assignments, evictions, wake_at, top, pools, wants, assigned) = Default::default();
        Self {
            broker,
            advice: Vec::new(),
            outcome,
            parents,
            assignments,
            evictions,
            wake_at,
            program,
            top,
            pools,
            wants,
            assigned,
            asked: BTreeMap::new(),
            now,
        }
    }

    /// Runs until nothing more happens at this instant.
    pub fn step(&mut self, now: Duration) -> Vec<Order> {
        self.now = now;
        self.broker.tick(now);
        let mut orders = Vec::new();
        let mut changed = true;
        while std::mem::take(&mut changed) {
            self.wake_at = None;
            let (program, mut top) = (self.program.clone(), std::mem::take(&mut self.top));
            let site = Site { engine: ROOT, name: "main".into(), items: Vec::new(), position: 0, path: Vec::new() };
            if self.outcome.is_none() && self.advance_group(&program, &mut top, &site) {
                self.end(Ok(()));
            }
            self.top = top;
            while let Some(decision) = self.broker.poll() {
                changed |= !matches!(decision, Decision::Order(_));
                match decision {
                    Decision::Order(order) => orders.push(order),
                    Decision::Advise(advice) => self.advice.push(advice),
                    Decision::Postpone { .. } | Decision::Unload { .. } | Decision::KeepInputs { .. } => {}
                    Decision::Assign { want, engine } => {
                        self.assignments += 1;
                        self.assigned.insert(want, engine);
                        assert!(self.parents.insert(engine, self.wants[want as usize]).is_none(), "assigned twice");
                    }
                    Decision::Evict { engine } => {
                        self.evictions += 1;
                        self.lose(engine);
                    }
                    Decision::GiveWay { parent, engines, keep } => _ = self.asked.insert(parent, (engines, keep)),
                    Decision::Exited { engine, .. } => self.lose(engine),
                    Decision::NoEngine { message, .. } => self.end(Err(message)),
                }
            }
        }
        self.wake_at = self.wake_at.into_iter().chain(self.broker.poll_timeout()).min();
        orders
    }

    pub fn depth(&self, engine: EngineId) -> usize {
        std::iter::successors(self.parents.get(&engine), |parent| self.parents.get(parent)).count()
    }

    fn end(&mut self, outcome: Result<(), String>) {
        self.outcome.get_or_insert(outcome);
        self.broker.release_all(self.now);
    }

    fn lose(&mut self, engine: EngineId) {
        let subtree = self.take_subtree(engine);
        self.broker.lost(self.now, &subtree);
    }

    fn take_subtree(&mut self, engine: EngineId) -> Vec<EngineId> {
        self.parents.remove(&engine);
        let children: Vec<_> =
            self.parents.iter().filter(|(_, parent)| **parent == engine).map(|(child, _)| *child).collect();
        [engine].into_iter().chain(children.into_iter().flat_map(|child| self.take_subtree(child))).collect()
    }

    /// True once every item has ended.
    fn advance_group(&mut self, each: &Each, group: &mut Group, site: &Site) -> bool {
        let mut position = 0;
        loop {
            if position == group.items.len() {
                if group.items.len() == each.width || group.next == each.count {
                    return group.items.is_empty();
                }
                group.items.push(Item { number: group.next, ..Item::default() });
                group.next += 1;
            }
            let item = &mut group.items[position];
            let Some(engine) = self.advance_item(each, item, site).filter(|_| position == 0 || !each.ordered) else {
                position += 1;
                continue;
            };
            group.items.remove(position);
            if let Some(pool) = self.pools.get_mut(&(site.engine, site.position)) {
                pool.engines.insert(engine, false);
                // An earlier item may be waiting for it.
                position = 0;
            } else {
                self.take_subtree(engine).into_iter().rev().for_each(|engine| self.broker.finished(self.now, engine));
            }
        }
    }

    /// Gives the item's engine once its work is done.
    fn advance_item(&mut self, each: &Each, item: &mut Item, site: &Site) -> Option<EngineId> {
        if item.engine.is_some_and(|engine| !self.parents.contains_key(&engine)) {
            *item = Item { number: item.number, ..Item::default() };
        }
        while item.engine.is_none() {
            let engine = match (each.pool, item.want) {
                (Some(size), _) => self.take_from_pool(each, size, item.number, site)?,
                (None, Some(want)) => self.assigned.remove(&want)?,
                (None, None) => {
                    item.want = Some(self.want(each, item.number, site, false));
                    return None;
                }
            };
            item.want = None;
            item.engine = Some(engine).filter(|engine| self.parents.contains_key(engine));
        }
        let engine = item.engine?;
        item.groups.resize_with(each.children.len(), Group::default);
        let mut done = true;
        for (position, (child, group)) in each.children.iter().zip(&mut item.groups).enumerate() {
            let name = format!("{}[{}]/step{position}", site.name, item.number);
            let items = [&site.items[..], &[item.number]].concat();
            let path = [&site.path[..], &[item.number, position as u64]].concat();
            done &= self.advance_group(child, group, &Site { engine, name, items, position, path });
        }
        let done_at = *done.then(|| item.done_at.get_or_insert(self.now + each.work))?;
        if self.now < done_at {
            let above = std::iter::successors(Some(engine), |engine| self.parents.get(engine).copied());
            above.for_each(|engine| self.broker.progress(self.now, engine));
            let next = done_at.min(self.now + QUIET_TIME / 2);
            self.wake_at = Some(self.wake_at.map_or(next, |at| at.min(next)));
        }
        (done_at <= self.now).then_some(engine)
    }

    fn take_from_pool(&mut self, each: &Each, size: usize, number: u64, site: &Site) -> Option<EngineId> {
        let mut pool = self.pools.remove(&(site.engine, site.position)).unwrap_or_default();
        pool.wants
            .retain(|want, _| self.assigned.remove(want).map(|engine| pool.engines.insert(engine, false)).is_none());
        pool.engines.retain(|engine, _| self.parents.contains_key(engine));
        if let Some((asked, keep)) = self.asked.get_mut(&site.engine) {
            asked.retain(|engine| self.parents.contains_key(engine));
            let idle = pool.engines.iter().filter(|(engine, busy)| !**busy && asked.contains(engine));
            let count = asked.len().saturating_sub(*keep).min(pool.engines.len().saturating_sub(1));
            for engine in Vec::from_iter(idle.take(count).map(|(&engine, _)| engine)) {
                pool.engines.remove(&engine);
                self.take_subtree(engine).into_iter().rev().for_each(|engine| self.broker.finished(self.now, engine));
            }
        }
        let free = pool.engines.iter_mut().find(|(_, busy)| !**busy).map(|(engine, busy)| {
            *busy = true;
            *engine
        });
        let optional = !pool.engines.is_empty() || pool.wants.values().any(|optional| !optional);
        if free.is_none() && (pool.engines.len() + pool.wants.len() < size.min(each.width) || !optional) {
            pool.wants.insert(self.want(each, number, site, optional), optional);
        }
        self.pools.insert((site.engine, site.position), pool);
        free
    }

    fn want(&mut self, each: &Each, number: u64, site: &Site, optional: bool) -> u64 {
        let id = self.wants.len() as u64;
        self.wants.push(site.engine);
        let want = Want {
            followers: None,
            id,
            parent: site.engine,
            subgraph: format!("{}[{number}]", site.name),
            items: [&site.items[..], &[number]].concat(),
            path: [&site.path[..], &[number]].concat(),
            needs: each.needs.clone(),
            optional,
            moves: false,
            replaces: None,
            dormant: None,
            nests: !each.children.is_empty(),
        };
        self.broker.want(self.now, want);
        id
    }
}
