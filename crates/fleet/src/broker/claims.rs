//! Wants, from when they are made until their engines end, and how much the run needs each.
//!
//! Any program can finish with one item of each `each` at a time, and one engine in each pool. The claims that such a
//! run would make are *essential*. All others give way to them, so a run never deadlocks on a capacity that could
//! have served it. Among essential claims, the earlier in the program goes first.

use crate::forecast::SiteId;
use crate::past::blank_items;
use crate::{EngineId, Want};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// In the order that the wants were made.
pub(super) type ClaimId = u64;

/// From the most needed to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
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
    pub standing: Standing,
    /// Empty unless it is essential.
    path: Vec<u64>,
    items: Vec<u64>,
    pub claim: ClaimId,
}

pub(super) struct Claim {
    pub want: Want,
    pub site: Option<SiteId>,
    pub standing: Standing,
    /// Where its deadline is counted from.
    pub since: Duration,
    pub engine: Option<EngineId>,
    /// The engines at or below it, once for each `once` command that they run.
    pins: Vec<EngineId>,
    /// It was the earliest that waited when nothing moved, so it is essential wherever it stands.
    is_promoted: bool,
    pub activity: Activity,
}

/// What is known of the work on a claim's engine.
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

/// The claims that wait for one kind of engine.
#[derive(Default)]
pub(super) struct Queue {
    pub order: BTreeSet<Urgency>,
    /// The essential ones, by `since`.
    pub essential: BTreeSet<(Duration, ClaimId)>,
    /// The others that aren't optional, by `since`.
    pub required: BTreeSet<(Duration, ClaimId)>,
}

/// A parent, and a subgraph's name without its item numbers.
type Place = (EngineId, String);

#[derive(Default)]
pub(super) struct Claims {
    all: BTreeMap<ClaimId, Claim>,
    next: ClaimId,
    by_want: BTreeMap<u64, ClaimId>,
    by_engine: BTreeMap<EngineId, ClaimId>,
    by_parent: BTreeSet<(EngineId, ClaimId)>,
    by_site: BTreeMap<SiteId, BTreeSet<ClaimId>>,
    /// The claims that aren't optional, in item order.
    places: BTreeMap<Place, BTreeSet<(Vec<u64>, ClaimId)>>,
    /// None is empty.
    queues: BTreeMap<Needs, Queue>,
    /// Whether optional wants that nest are left out of the queues.
    parked: bool,
}

impl Claim {
    pub fn is_pinned(&self) -> bool {
        !self.pins.is_empty()
    }

    pub fn urgency(&self, claim: ClaimId) -> Urgency {
        let path = if self.standing == Standing::Essential { self.want.path.clone() } else { Vec::new() };
        Urgency { standing: self.standing, path, items: self.want.items.clone(), claim }
    }

    /// Whether it belongs to a later item of an `each` that `other` is in too.
    pub fn is_after(&self, other: &Claim) -> bool {
        let (mine, theirs) = (&self.want, &other.want);
        let Some(level) = mine.items.iter().zip(&theirs.items).position(|(a, b)| a != b) else { return false };
        let same_each = mine.subgraph.split('[').take(level + 1).eq(theirs.subgraph.split('[').take(level + 1));
        same_each && mine.items[level] > theirs.items[level]
    }
}

fn place(want: &Want) -> Place {
    (want.parent, blank_items(&want.subgraph))
}

impl std::ops::Index<ClaimId> for Claims {
    type Output = Claim;

    fn index(&self, id: ClaimId) -> &Claim {
        &self.all[&id]
    }
}

impl Claims {
    pub fn add(&mut self, now: Duration, want: Want, site: Option<SiteId>) {
        let id = self.next;
        self.next += 1;
        let overtaken = if want.optional { None } else { self.line_up(&want, id) };
        self.by_want.insert(want.id, id);
        self.by_parent.insert((want.parent, id));
        site.into_iter().for_each(|site| _ = self.by_site.entry(site).or_default().insert(id));
        let activity = Activity::default();
        let mut claim = Claim {
            want,
            site,
            standing: Standing::Optional,
            since: now,
            engine: None,
            pins: Vec::new(),
            is_promoted: false,
            activity,
        };
        claim.standing = self.standing(id, &claim);
        self.all.insert(id, claim);
        self.list(id);
        self.review(now, overtaken);
    }

    /// Gives the claim that was first at its place until now.
    fn line_up(&mut self, want: &Want, id: ClaimId) -> Option<ClaimId> {
        let line = self.places.entry(place(want)).or_default();
        let first = line.first().map(|(_, first)| *first);
        line.insert((want.items.clone(), id));
        first
    }

    pub fn remove(&mut self, now: Duration, id: ClaimId) -> Option<Claim> {
        self.unlist(id);
        let claim = self.all.remove(&id)?;
        match claim.engine {
            Some(engine) => self.by_engine.remove(&engine),
            None => self.by_want.remove(&claim.want.id),
        };
        self.by_parent.remove(&(claim.want.parent, id));
        claim.site.and_then(|site| self.by_site.get_mut(&site)).map(|claims| claims.remove(&id));
        let place = place(&claim.want);
        if let Some(line) = self.places.get_mut(&place) {
            line.remove(&(claim.want.items.clone(), id));
            match line.first() {
                Some(&(_, first)) => self.review(now, Some(first)),
                None => _ = self.places.remove(&place),
            }
        }
        Some(claim)
    }

    /// Gives the engine to the most urgent claim of its kind, and names that want.
    pub fn bind(&mut self, now: Duration, needs: &Needs, engine: EngineId) -> Option<u64> {
        let id = self.queues.get(needs)?.order.first()?.claim;
        Some(self.bind_to(now, id, engine))
    }

    pub fn bind_to(&mut self, now: Duration, id: ClaimId, engine: EngineId) -> u64 {
        self.edit(id, |claim| {
            (claim.engine, claim.activity) =
                (Some(engine), Activity { since: now, bound_at: now, ..Activity::default() });
        });
        self.by_engine.insert(engine, id);
        let want = self[id].want.clone();
        self.by_want.remove(&want.id);
        if want.moves {
            self.edit(id, |claim| claim.want.optional = false);
            let overtaken = self.line_up(&want, id);
            self.review(now, Some(id));
            self.review(now, overtaken);
        }
        want.id
    }

    pub fn pin(&mut self, now: Duration, engine: EngineId) {
        for id in self.lineage(engine).collect::<Vec<_>>() {
            self.edit(id, |claim| claim.pins.push(engine));
            self.review(now, Some(id));
        }
    }

    pub fn unpin(&mut self, now: Duration, engine: EngineId) {
        let place = |id, claim: &Claim| Some((id, claim.pins.iter().position(|&it| it == engine)?));
        for (id, at) in Vec::from_iter(self.working().filter_map(|(_, id, claim)| place(id, claim))) {
            self.edit(id, |claim| _ = claim.pins.swap_remove(at));
            self.review(now, Some(id));
        }
    }

    pub fn promote(&mut self, now: Duration, id: ClaimId) {
        self.edit(id, |claim| claim.is_promoted = true);
        self.review(now, Some(id));
    }

    /// The waiting claim that is first in the program, of those that aren't optional.
    pub fn earliest_waiting(&self) -> Option<ClaimId> {
        self.by_want.values().copied().filter(|&id| !self[id].want.optional).min_by_key(|&id| &self[id].want.path)
    }

    /// A pool's engine has gone on to another item.
    pub fn set_place(&mut self, now: Duration, engine: EngineId, items: Vec<u64>, path: Vec<u64>) {
        let Some(id) = self.of_engine(engine) else { return };
        let claim = self.all.get_mut(&id).expect("the claim exists");
        claim.activity.unloaded = false;
        claim.want.path = path;
        if claim.want.items == items {
            return;
        }
        let before = std::mem::replace(&mut claim.want.items, items);
        if let Some(line) = self.places.get_mut(&place(&claim.want)).filter(|_| !claim.want.optional) {
            let was_first = line.first().map(|&(_, first)| first);
            line.remove(&(before, id));
            line.insert((claim.want.items.clone(), id));
            let is_first = line.first().map(|&(_, first)| first);
            self.review(now, was_first);
            self.review(now, is_first);
        }
    }

    /// Says whether that may lead to the engine's end. A `live` command that only fills the spool may never have one.
    pub fn note_progress(&mut self, now: Duration, engine: EngineId) -> bool {
        let Some(claim) = self.by_engine.get(&engine).and_then(|id| self.all.get_mut(id)) else { return false };
        claim.activity.has_worked = true;
        let counts = !(claim.is_pinned() && claim.activity.unloaded);
        if counts {
            claim.activity.since = now;
        }
        counts
    }

    pub fn note_unloaded(&mut self, now: Duration, id: ClaimId) {
        self.edit(id, |claim| claim.activity = Activity { since: now, unloaded: true, ..claim.activity });
    }

    pub fn note_doubted(&mut self, now: Duration, id: ClaimId) {
        self.edit(id, |claim| claim.activity.doubted_at = Some(now));
    }

    pub fn restart_clock(&mut self, now: Duration, id: ClaimId) {
        self.edit(id, |claim| claim.since = now);
    }

    pub fn set_parked(&mut self, parked: bool) {
        let ids: Vec<_> = self.by_want.values().copied().filter(|&id| self[id].want.optional).collect();
        ids.iter().for_each(|&id| self.unlist(id));
        self.parked = parked;
        ids.iter().for_each(|&id| self.list(id));
    }

    pub fn is_parked(&self, want: &Want) -> bool {
        self.parked && want.optional && want.nests
    }

    /// Whether `holder`'s engine is above the engine that made `claim`, or is that engine.
    pub fn is_above(&self, holder: &Claim, claim: &Claim) -> bool {
        self.lineage(claim.want.parent).any(|id| self[id].engine == holder.engine)
    }

    pub fn of_want(&self, want: u64) -> Option<ClaimId> {
        self.by_want.get(&want).copied()
    }

    pub fn of_engine(&self, engine: EngineId) -> Option<ClaimId> {
        self.by_engine.get(&engine).copied()
    }

    /// The engine's own claim, and then its ancestors'.
    pub fn lineage(&self, engine: EngineId) -> impl Iterator<Item = ClaimId> {
        // Parents have their engines before their children do. The bound holds even if a caller says otherwise.
        std::iter::successors(self.of_engine(engine), |&id| self.of_engine(self[id].want.parent)).take(self.all.len())
    }

    pub fn children(&self, parent: EngineId) -> impl Iterator<Item = ClaimId> {
        self.by_parent.range((parent, 0)..=(parent, ClaimId::MAX)).map(|(_, id)| *id)
    }

    /// Whether the engine has no child yet, and waits for one that it can't do without.
    pub fn is_stuck(&self, engine: EngineId) -> bool {
        let mut children = self.children(engine).map(|id| &self[id]);
        children.all(|child| child.engine.is_none()) && self.children(engine).any(|id| !self[id].want.optional)
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Claim> {
        self.by_want.values().map(|&id| &self[id])
    }

    pub fn working(&self) -> impl Iterator<Item = (EngineId, ClaimId, &Claim)> {
        self.by_engine.iter().map(|(&engine, &id)| (engine, id, &self[id]))
    }

    pub fn queue(&self, needs: &Needs) -> &Queue {
        static EMPTY: Queue = Queue { order: BTreeSet::new(), essential: BTreeSet::new(), required: BTreeSet::new() };
        self.queues.get(needs).unwrap_or(&EMPTY)
    }

    pub fn at_site(&self, site: SiteId) -> &BTreeSet<ClaimId> {
        static NONE: BTreeSet<ClaimId> = BTreeSet::new();
        self.by_site.get(&site).unwrap_or(&NONE)
    }

    pub fn queued_kinds(&self) -> impl Iterator<Item = &Needs> {
        self.queues.keys()
    }

    fn standing(&self, id: ClaimId, claim: &Claim) -> Standing {
        let first =
            || self.places.get(&place(&claim.want)).and_then(BTreeSet::first).is_some_and(|first| first.1 == id);
        match self.of_engine(claim.want.parent).map_or(Standing::Essential, |parent| self[parent].standing) {
            _ if claim.is_pinned() || claim.is_promoted => Standing::Essential,
            _ if claim.want.optional => Standing::Optional,
            _ if !first() => Standing::Later,
            Standing::Optional => Standing::Propping,
            inherited => inherited,
        }
    }

    /// Brings a claim's standing up to date, and its descendants'.
    fn review(&mut self, now: Duration, id: Option<ClaimId>) {
        let mut stale = Vec::from_iter(id);
        while let Some(id) = stale.pop() {
            let standing = self.standing(id, &self[id]);
            if standing != self[id].standing {
                self.edit(id, |claim| {
                    // Until now it was waiting for an earlier item.
                    claim.since = if standing < claim.standing { now } else { claim.since };
                    claim.standing = standing;
                });
                stale.extend(self[id].engine.into_iter().flat_map(|engine| self.children(engine)));
            }
        }
    }

    fn edit(&mut self, id: ClaimId, change: impl FnOnce(&mut Claim)) {
        self.unlist(id);
        self.all.get_mut(&id).map(change);
        self.list(id);
    }

    fn list(&mut self, id: ClaimId) {
        let Some(claim) = self.all.get(&id).filter(|claim| claim.engine.is_none() && !self.is_parked(&claim.want))
        else {
            return;
        };
        let queue = self.queues.entry(claim.want.needs.clone()).or_default();
        queue.order.insert(claim.urgency(id));
        match claim.standing {
            Standing::Essential => _ = queue.essential.insert((claim.since, id)),
            Standing::Propping | Standing::Later => _ = queue.required.insert((claim.since, id)),
            Standing::Optional => {}
        }
    }

    fn unlist(&mut self, id: ClaimId) {
        let Some(claim) = self.all.get(&id) else { return };
        let Some(queue) = self.queues.get_mut(&claim.want.needs) else { return };
        queue.order.remove(&claim.urgency(id));
        queue.essential.remove(&(claim.since, id));
        queue.required.remove(&(claim.since, id));
        if queue.order.is_empty() {
            self.queues.remove(&claim.want.needs);
        }
    }
}
