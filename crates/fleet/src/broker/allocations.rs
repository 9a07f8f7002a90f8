//! Wants, from when they are made until their engines end, and how much the run needs each.
//!
//! Any program can finish with one item of each `each` at a time, and one engine in each pool. The allocations that
//! such a run would make are *essential*. All others give way to them, so a run never deadlocks on a capacity that
//! could have served it. Among essential allocations, the earlier in the program goes first.

use crate::forecast::SiteId;
use crate::past::blank_items;
use crate::{Counted, EngineId, Want};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// In the order that the wants were made.
pub(super) type AllocationId = u64;

/// From the most needed to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Criticality {
    /// The earliest item at its place in the program, and so are all its ancestors. Or it is pinned.
    Essential,
    /// It would be essential but for an optional ancestor, which holds work that can't finish without it.
    Propping,
    Later,
    Optional,
}

/// The least is served first, and given back last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Urgency {
    pub criticality: Criticality,
    /// Empty unless it is essential.
    path: Vec<u64>,
    items: Vec<u64>,
    pub allocation: AllocationId,
}

pub(super) struct Allocation {
    pub want: Want,
    pub site: Option<SiteId>,
    pub criticality: Criticality,
    /// Where its deadline is counted from.
    pub since: Duration,
    pub engine: Option<EngineId>,
    /// How many `once` commands run at or below it.
    pins: usize,
    /// A `live` command has run at or below it, so nothing says that it will end.
    pub is_endless: bool,
    /// It was the earliest that waited when nothing moved, so it is essential wherever it stands.
    is_promoted: bool,
    pub activity: Activity,
}

/// What is known of the work on an allocation's engine.
#[derive(Clone, Copy, Default)]
pub(super) struct Activity {
    /// When it last made progress, or was given the chance to.
    pub since: Duration,
    pub bound_at: Duration,
    pub has_worked: bool,
    /// Whether its parent has been told to take all its output.
    pub unloaded: bool,
    /// When it, or an engine above it, last went silent.
    pub doubted_at: Option<Duration>,
}

/// The allocations that wait for one kind of engine.
#[derive(Default)]
pub(super) struct Queue {
    pub order: BTreeSet<Urgency>,
    /// The essential ones, by `since`.
    pub essential: BTreeSet<(Duration, AllocationId)>,
    /// The others that aren't optional, by `since`.
    pub required: BTreeSet<(Duration, AllocationId)>,
}

/// A parent, and a subgraph's name without its item numbers.
type Place = (EngineId, String);

#[derive(Default)]
pub(super) struct Allocations {
    all: Counted<BTreeMap<AllocationId, Allocation>>,
    next: AllocationId,
    by_want: BTreeMap<u64, AllocationId>,
    by_engine: BTreeMap<EngineId, AllocationId>,
    by_parent: BTreeSet<(EngineId, AllocationId)>,
    by_site: BTreeMap<SiteId, BTreeSet<AllocationId>>,
    /// The allocations that aren't optional, in item order.
    places: BTreeMap<Place, BTreeSet<(Vec<u64>, AllocationId)>>,
    /// How many pins each engine has put on the allocations at and above it. They may outlast it.
    pins: BTreeMap<EngineId, (usize, Vec<AllocationId>)>,
    /// Those that have an engine and no pin.
    unpinned: BTreeSet<AllocationId>,
    /// None is empty.
    queues: BTreeMap<Needs, Queue>,
    /// The parents and kinds of the optional engines that have gone for lack of children. While there are any, optional
    /// wants that nest are left out of the queues. So are those like them, since their pool's next item may nest.
    parked: BTreeSet<(EngineId, Needs)>,
}

impl Allocation {
    pub fn is_pinned(&self) -> bool {
        self.pins > 0
    }

    pub fn urgency(&self, allocation: AllocationId) -> Urgency {
        let path = if self.criticality == Criticality::Essential { self.want.path.clone() } else { Vec::new() };
        Urgency { criticality: self.criticality, path, items: self.want.items.clone(), allocation }
    }

    /// Whether it belongs to a later item of an `each` that `other` is in too.
    pub fn is_after(&self, other: &Allocation) -> bool {
        let (mine, theirs) = (&self.want, &other.want);
        let Some(level) = mine.items.iter().zip(&theirs.items).position(|(a, b)| a != b) else { return false };
        let same_each = mine.subgraph.split('[').take(level + 1).eq(theirs.subgraph.split('[').take(level + 1));
        same_each && mine.items[level] > theirs.items[level]
    }
}

fn place(want: &Want) -> Place {
    (want.parent, blank_items(&want.subgraph))
}

impl std::ops::Index<AllocationId> for Allocations {
    type Output = Allocation;

    fn index(&self, id: AllocationId) -> &Allocation {
        &self.all[&id]
    }
}

impl Allocations {
    pub fn add(&mut self, now: Duration, want: Want, site: Option<SiteId>) {
        let id = self.next;
        self.next += 1;
        let overtaken = if want.optional { None } else { self.line_up(&want, id) };
        self.by_want.insert(want.id, id);
        self.by_parent.insert((want.parent, id));
        site.into_iter().for_each(|site| _ = self.by_site.entry(site).or_default().insert(id));
        let activity = Activity::default();
        let mut allocation = Allocation {
            want,
            site,
            criticality: Criticality::Optional,
            since: now,
            engine: None,
            pins: 0,
            is_endless: false,
            is_promoted: false,
            activity,
        };
        allocation.criticality = self.criticality(id, &allocation);
        self.all.insert(id, allocation);
        self.list(id);
        self.review(now, overtaken);
    }

    /// Gives the allocation that was first at its place until now.
    fn line_up(&mut self, want: &Want, id: AllocationId) -> Option<AllocationId> {
        let line = self.places.entry(place(want)).or_default();
        let first = line.first().map(|(_, first)| *first);
        line.insert((want.items.clone(), id));
        first
    }

    pub fn remove(&mut self, now: Duration, id: AllocationId) -> Option<Allocation> {
        self.unlist(id);
        let allocation = self.all.remove(&id)?;
        match allocation.engine {
            Some(engine) => self.by_engine.remove(&engine),
            None => self.by_want.remove(&allocation.want.id),
        };
        self.by_parent.remove(&(allocation.want.parent, id));
        allocation.site.and_then(|site| self.by_site.get_mut(&site)).map(|allocations| allocations.remove(&id));
        let place = place(&allocation.want);
        if let Some(line) = self.places.get_mut(&place) {
            line.remove(&(allocation.want.items.clone(), id));
            match line.first() {
                Some(&(_, first)) => self.review(now, Some(first)),
                None => _ = self.places.remove(&place),
            }
        }
        Some(allocation)
    }

    /// Gives the engine to the most urgent allocation of its kind, and names that want.
    pub fn bind(&mut self, now: Duration, needs: &Needs, engine: EngineId) -> Option<u64> {
        let id = self.queues.get(needs)?.order.first()?.allocation;
        Some(self.bind_to(now, id, engine))
    }

    pub fn bind_to(&mut self, now: Duration, id: AllocationId, engine: EngineId) -> u64 {
        self.edit(id, |allocation| {
            (allocation.engine, allocation.activity) =
                (Some(engine), Activity { since: now, bound_at: now, ..Activity::default() });
        });
        self.by_engine.insert(engine, id);
        let want = self[id].want.clone();
        self.by_want.remove(&want.id);
        if want.moves {
            self.edit(id, |allocation| allocation.want.optional = false);
            let overtaken = self.line_up(&want, id);
            self.review(now, Some(id));
            self.review(now, overtaken);
        }
        want.id
    }

    pub fn pin(&mut self, now: Duration, engine: EngineId) {
        let lineage = Vec::from_iter(self.lineage(engine));
        self.pins.entry(engine).or_insert_with(|| (0, lineage.clone())).0 += 1;
        for id in lineage {
            self.edit(id, |allocation| allocation.pins += 1);
            self.review(now, Some(id));
        }
    }

    pub fn note_endless(&mut self, engine: EngineId) {
        for id in Vec::from_iter(self.lineage(engine)) {
            self.edit(id, |allocation| allocation.is_endless = true);
        }
    }

    pub fn unpin(&mut self, now: Duration, engine: EngineId) {
        let Some((count, lineage)) = self.pins.remove(&engine) else { return };
        self.pins.extend((count > 1).then(|| (engine, (count - 1, lineage.clone()))));
        for id in Vec::from_iter(lineage.into_iter().filter(|id| self.all.contains_key(id))) {
            self.edit(id, |allocation| allocation.pins -= 1);
            self.review(now, Some(id));
        }
    }

    pub fn promote(&mut self, now: Duration, id: AllocationId) {
        self.edit(id, |allocation| allocation.is_promoted = true);
        self.review(now, Some(id));
    }

    /// The waiting allocation that is first in the program, of those that aren't optional.
    pub fn earliest_waiting(&self) -> Option<AllocationId> {
        self.by_want.values().copied().filter(|&id| !self[id].want.optional).min_by_key(|&id| &self[id].want.path)
    }

    /// A pool's engine has gone on to another item.
    pub fn set_place(&mut self, now: Duration, engine: EngineId, items: Vec<u64>, path: Vec<u64>) {
        let Some(id) = self.of_engine(engine) else { return };
        let allocation = self.all.get_mut(&id).expect("the allocation exists");
        allocation.activity.unloaded = false;
        allocation.want.path = path;
        if allocation.want.items == items {
            return;
        }
        let before = std::mem::replace(&mut allocation.want.items, items);
        if let Some(line) = self.places.get_mut(&place(&allocation.want)).filter(|_| !allocation.want.optional) {
            let was_first = line.first().map(|&(_, first)| first);
            line.remove(&(before, id));
            line.insert((allocation.want.items.clone(), id));
            let is_first = line.first().map(|&(_, first)| first);
            self.review(now, was_first);
            self.review(now, is_first);
        }
    }

    /// Says whether that may lead to the engine's end. A pinned one that only fills the spool may never have one.
    pub fn note_progress(&mut self, now: Duration, engine: EngineId) -> bool {
        let Some(allocation) = self.by_engine.get(&engine).and_then(|id| self.all.get_mut(id)) else { return false };
        allocation.activity.has_worked = true;
        let counts = !(allocation.is_pinned() && allocation.activity.unloaded);
        if counts {
            allocation.activity.since = now;
        }
        counts && !allocation.is_endless
    }

    pub fn note_unloaded(&mut self, now: Duration, id: AllocationId) {
        self.edit(id, |allocation| {
            allocation.activity = Activity { since: now, unloaded: true, ..allocation.activity }
        });
    }

    pub fn note_doubted(&mut self, now: Duration, id: AllocationId) {
        self.edit(id, |allocation| allocation.activity.doubted_at = Some(now));
    }

    pub fn restart_clock(&mut self, now: Duration, id: AllocationId) {
        self.edit(id, |allocation| allocation.since = now);
    }

    pub fn park_like(&mut self, id: AllocationId) {
        let like = (self[id].want.parent, self[id].want.needs.clone());
        self.change_parked(|parked| _ = parked.insert(like));
    }

    pub fn unpark(&mut self) {
        self.change_parked(BTreeSet::clear);
    }

    fn change_parked(&mut self, change: impl FnOnce(&mut BTreeSet<(EngineId, Needs)>)) {
        let ids: Vec<_> = self.by_want.values().copied().filter(|&id| self[id].want.optional).collect();
        ids.iter().for_each(|&id| self.unlist(id));
        change(&mut self.parked);
        ids.iter().for_each(|&id| self.list(id));
    }

    pub fn is_parked(&self, want: &Want) -> bool {
        let is_like =
            |(parent, needs): &(EngineId, Needs)| want.nests || (*parent == want.parent && *needs == want.needs);
        want.optional && self.parked.iter().any(is_like)
    }

    /// Whether `holder`'s engine is above the engine that made `allocation`, or is that engine.
    pub fn is_above(&self, holder: &Allocation, allocation: &Allocation) -> bool {
        self.lineage(allocation.want.parent).any(|id| self[id].engine == holder.engine)
    }

    pub fn of_want(&self, want: u64) -> Option<AllocationId> {
        self.by_want.get(&want).copied()
    }

    pub fn of_engine(&self, engine: EngineId) -> Option<AllocationId> {
        self.by_engine.get(&engine).copied()
    }

    /// The engine's own allocation, and then its ancestors'.
    pub fn lineage(&self, engine: EngineId) -> impl Iterator<Item = AllocationId> {
        // Parents have their engines before their children do. The bound holds even if a caller says otherwise.
        std::iter::successors(self.of_engine(engine), |&id| self.of_engine(self[id].want.parent)).take(self.all.len())
    }

    pub fn children(&self, parent: EngineId) -> impl Iterator<Item = AllocationId> {
        self.by_parent.range((parent, 0)..=(parent, AllocationId::MAX)).map(|(_, id)| *id)
    }

    /// Whether the engine has no child yet, and waits for one that it can't do without.
    pub fn is_stuck(&self, engine: EngineId) -> bool {
        let mut children = self.children(engine).map(|id| &self[id]);
        children.all(|child| child.engine.is_none()) && self.children(engine).any(|id| !self[id].want.optional)
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Allocation> {
        self.by_want.values().map(|&id| &self[id])
    }

    pub fn working(&self) -> impl Iterator<Item = (EngineId, AllocationId, &Allocation)> {
        self.by_engine.iter().map(|(&engine, &id)| (engine, id, &self[id]))
    }

    pub fn unpinned(&self) -> impl Iterator<Item = AllocationId> {
        self.unpinned.iter().copied()
    }

    pub fn queue(&self, needs: &Needs) -> &Queue {
        static EMPTY: Queue = Queue { order: BTreeSet::new(), essential: BTreeSet::new(), required: BTreeSet::new() };
        self.queues.get(needs).unwrap_or(&EMPTY)
    }

    pub fn at_site(&self, site: SiteId) -> &BTreeSet<AllocationId> {
        static NONE: BTreeSet<AllocationId> = BTreeSet::new();
        self.by_site.get(&site).unwrap_or(&NONE)
    }

    pub fn queued_kinds(&self) -> impl Iterator<Item = &Needs> {
        self.queues.keys()
    }

    fn criticality(&self, id: AllocationId, allocation: &Allocation) -> Criticality {
        let first =
            || self.places.get(&place(&allocation.want)).and_then(BTreeSet::first).is_some_and(|first| first.1 == id);
        match self.of_engine(allocation.want.parent).map_or(Criticality::Essential, |parent| self[parent].criticality) {
            _ if allocation.is_pinned() || allocation.is_promoted => Criticality::Essential,
            _ if allocation.want.optional => Criticality::Optional,
            _ if !first() => Criticality::Later,
            Criticality::Optional => Criticality::Propping,
            inherited => inherited,
        }
    }

    /// Brings an allocation's criticality up to date, and its descendants'.
    fn review(&mut self, now: Duration, id: Option<AllocationId>) {
        let mut stale = Vec::from_iter(id);
        while let Some(id) = stale.pop() {
            let criticality = self.criticality(id, &self[id]);
            if criticality != self[id].criticality {
                self.edit(id, |allocation| {
                    // Until now it was waiting for an earlier item.
                    allocation.since = if criticality < allocation.criticality { now } else { allocation.since };
                    allocation.criticality = criticality;
                });
                stale.extend(self[id].engine.into_iter().flat_map(|engine| self.children(engine)));
            }
        }
    }

    fn edit(&mut self, id: AllocationId, change: impl FnOnce(&mut Allocation)) {
        self.unlist(id);
        self.all.get_mut(&id).map(change);
        self.list(id);
    }

    fn list(&mut self, id: AllocationId) {
        self.unpinned.extend(self.all.get(&id).filter(|it| it.engine.is_some() && !it.is_pinned()).map(|_| id));
        let Some(allocation) =
            self.all.get(&id).filter(|allocation| allocation.engine.is_none() && !self.is_parked(&allocation.want))
        else {
            return;
        };
        let queue = self.queues.entry(allocation.want.needs.clone()).or_default();
        queue.order.insert(allocation.urgency(id));
        match allocation.criticality {
            Criticality::Essential => _ = queue.essential.insert((allocation.since, id)),
            Criticality::Propping | Criticality::Later => _ = queue.required.insert((allocation.since, id)),
            Criticality::Optional => {}
        }
    }

    fn unlist(&mut self, id: AllocationId) {
        self.unpinned.remove(&id);
        let Some(allocation) = self.all.get(&id) else { return };
        let Some(queue) = self.queues.get_mut(&allocation.want.needs) else { return };
        queue.order.remove(&allocation.urgency(id));
        queue.essential.remove(&(allocation.since, id));
        queue.required.remove(&(allocation.since, id));
        if queue.order.is_empty() {
            self.queues.remove(&allocation.want.needs);
        }
    }
}
