//! What a run does when the orchestrator has no room.
//!
//! Of the kinds that compete for the same places, only the most urgently wanted keeps requests in the queue. So a
//! place that the run frees goes to the want that it was freed for, and what was given back can't take it again.
//! But where places differ in size, a small step may fit beside the wait of a large one, which may even be waiting for it.

use super::Broker;
use super::allocations::{Allocation, AllocationId, Criticality, Queue, Urgency};
use super::stock::{Shortage, Stage};
use crate::{Decision, EngineId, Priority, is_among};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A place that a finished engine is just leaving needs no help.
pub(super) const SETTLE_TIME: Duration = Duration::from_millis(50);
/// How long a want waits before an engine that may be working is evicted for it.
const PATIENCE: Duration = Duration::from_secs(2);
/// How soon to look again, when there was nothing to give back.
const REVIEW_PERIOD: Duration = Duration::from_millis(250);
/// How long the place of an unused engine, and of an evicted one, may take to reach the want. Then another goes.
pub(super) const RELEASE_TIME: Duration = Duration::from_secs(1);
const EVICTION_TIME: Duration = Duration::from_secs(7);
/// How long after a sign of scarcity the run does without extras and spares.
const CROWDED_TIME: Duration = Duration::from_secs(60);
/// After an optional engine had to go for lack of children, no other such is asked for in this time. It doubles.
const PARKED_TIME_MIN: Duration = Duration::from_secs(5);
const PARKED_TIME_MAX: Duration = Duration::from_secs(300);

/// Hand-offs are seldom deeper than this, so as many engines will do for the rest of a run.
const UNPINNED_ENGINES_MIN: usize = 4;

/// This many such items make a pool worth suggesting.
const BRIEF_ITEMS_MAX: u32 = 10;

#[derive(Default)]
pub(super) struct Scarcity {
    /// Until the caller reports them lost.
    pub evicted: BTreeSet<EngineId>,
    /// Those that were last told to let engines go between items.
    pub asked_parents: BTreeSet<EngineId>,
    /// The essential subgraphs that have been evicted since no kind was short.
    gave_way: BTreeSet<String>,
    /// Until when the engines among each key are scarce.
    crowded: BTreeMap<Needs, Duration>,
    /// Every key that has ever been there.
    limits_met: BTreeSet<Needs>,
    parked_until: Option<Duration>,
    parked_time: Duration,
    /// Items that were done sooner than their engines started, while others queued.
    brief_items: u32,
    /// The want that the last jam was broken for, and how many engines went.
    pub last_jam: Option<(AllocationId, usize)>,
}

impl Broker {
    pub(super) fn queued(&mut self, engine: EngineId, shortage: Shortage) {
        // It is said again when another limit comes to stand in its way.
        let Some(record) = self.stock.get(engine).filter(|it| matches!(it.stage, Stage::Asked | Stage::Queued)) else {
            return;
        };
        // A lack of what is only preferred is no shortage.
        if record.is_preferring {
            return;
        }
        let is_new = record.stage == Stage::Asked;
        self.scarcity.limits_met.insert(shortage.among.clone());
        self.scarcity.crowded.insert(shortage.among.clone(), self.now + CROWDED_TIME);
        let kind = self.stock.kind(&record.needs.clone());
        kind.is_turned_away = false;
        if kind.shortage.replace(shortage).is_none() {
            kind.relief_at = self.now + SETTLE_TIME;
        }
        if is_new {
            kind.pace.queued();
            self.stock.advance(self.now, engine, Stage::Queued);
        }
    }

    /// Whether the rest of the run is likely to find places if this engine, and those above it, are pinned.
    pub fn can_spare(&self, engine: EngineId) -> bool {
        let lineage = Vec::from_iter(self.allocations.lineage(engine));
        self.scarcity.limits_met.iter().all(|among| {
            let is_rival = |id: &AllocationId| is_among(&self.allocations[*id].want.needs, among);
            let mut others = self.allocations.unpinned().filter(|id| !lineage.contains(id) && is_rival(id));
            !lineage.iter().any(is_rival) || others.nth(UNPINNED_ENGINES_MIN - 1).is_some()
        })
    }

    /// Gives way to another run.
    pub(super) fn reclaim(&mut self, among: Needs, holders: Option<&BTreeSet<EngineId>>, up_to: Priority) {
        let mut gave = false;
        while self.give_back_unused(&among, holders, |queue| queue.order.len()) {
            gave = true;
        }
        if !gave && up_to > Priority::Ahead {
            let all = up_to == Priority::Essential;
            let victim = self.victim(|engine, allocation, _| {
                is_among(&allocation.want.needs, &among)
                    && holders.is_none_or(|it| it.contains(&engine))
                    && (all || allocation.criticality > Criticality::Essential)
            });
            if !self.give_back_unused(&among, holders, |queue| if all { 0 } else { queue.essential.len() }) {
                victim.into_iter().for_each(|engine| self.evict(engine));
            }
        }
        self.scarcity.crowded.insert(among, self.now + CROWDED_TIME);
    }

    /// The engine is being drained. If it stands still with no successor coming, and the run waits for an engine that
    /// isn't coming either, it gives its work back: their host may be waiting for it to end.
    pub fn leaving(&mut self, now: Duration, engine: EngineId) {
        self.tick(now);
        let Some(own) = self.allocations.of_engine(engine).map(|id| &self.allocations[id]) else { return };
        let is_none_coming = |needs: &Needs| self.stock.kinds.get(needs).is_none_or(|kind| kind.unused() == 0);
        let is_in_vain = |it: &Allocation| {
            it.engine.is_none()
                && !it.want.optional
                && it.since + PATIENCE <= self.now
                && is_none_coming(&it.want.needs)
        };
        let is_idle = !own.is_pinned() && self.quiet_at(own) <= self.now;
        if is_idle && is_none_coming(&own.want.needs) && self.allocations.waiting().any(is_in_vain) {
            self.evict(engine);
        }
    }

    /// The engine is finishing.
    pub(super) fn suggest_pool(&mut self, engine: EngineId) {
        let (Some(id), Some(record)) = (self.allocations.of_engine(engine), self.stock.get(engine)) else { return };
        let Allocation { want, activity, .. } = &self.allocations[id];
        let is_brief = self.now - activity.bound_at < activity.bound_at.saturating_sub(record.since);
        if !(is_brief && !want.items.is_empty() && self.stock.starts_are_slow() && self.shortage(&want.needs).is_some())
        {
            return;
        }
        self.scarcity.brief_items = self.scarcity.brief_items.saturating_add(1);
        if self.scarcity.brief_items == BRIEF_ITEMS_MAX {
            self.stock.decisions.push_back(Decision::Advise(format!(
                "items such as `{}` queue for engines that take longer to start than the items take to run. With \
                 `on pool(size: N)` in place of `on engine()` they would share N engines",
                want.subgraph
            )));
        }
    }

    pub(super) fn is_crowded(&self, needs: &Needs) -> bool {
        self.scarcity.crowded.iter().any(|(among, until)| self.now < *until && is_among(needs, among))
            || self.stock.kinds.get(needs).is_some_and(|kind| kind.is_short())
    }

    /// The shortage that this kind waits on, be it its own or that of a kind ahead of it.
    pub(super) fn shortage(&self, needs: &Needs) -> Option<&Shortage> {
        let kind = self.stock.kinds.get(needs)?;
        kind.behind.as_ref().map_or(Some(kind), |ahead| self.stock.kinds.get(ahead))?.shortage.as_ref()
    }

    /// Works out which kinds are short, and which must wait behind which.
    pub(super) fn review_shortages(&mut self) {
        self.scarcity.crowded.retain(|_, until| self.now < *until);
        match self.scarcity.parked_until {
            Some(until) if self.now < until => self.wake(until),
            Some(_) => self.unpark(),
            None => {}
        }
        if !self.stock.kinds.values().any(|kind| kind.is_short()) {
            self.scarcity.gave_way.clear();
            return;
        }
        let mut kinds: Vec<_> =
            self.stock.kinds.keys().map(|needs| (self.first_unserved(needs).ok_or(()), needs.clone())).collect();
        kinds.sort();
        let mut ahead: Vec<(Needs, AllocationId)> = Vec::new();
        for (unserved, needs) in kinds {
            let waiting = self.allocations.queue(&needs).order.len();
            let id = unserved.ok().map(|urgency| urgency.allocation);
            let is_in_front = |(first, large): &&(Needs, AllocationId)| {
                self.stock.kinds[first].shortage.as_ref().is_some_and(|shortage| {
                    let may_pass = shortage.holders.is_some() && id.is_some_and(|id| self.may_pass(id, *large));
                    is_among(&needs, &shortage.among) && !may_pass
                })
            };
            let behind = ahead.iter().find(is_in_front).map(|(first, _)| first.clone());
            let is_turn_coming = self.is_turn_coming(&needs);
            let kind = self.stock.kind(&needs);
            if is_turn_coming {
                kind.served_at = self.now;
            }
            if kind.is_short() {
                // What has a place is kept, but only real wants queue for one.
                kind.limit_foresight(kind.unused().saturating_sub(waiting));
            }
            kind.behind = behind;
            if id.is_none() || kind.behind.is_some() {
                kind.shortage = None;
            }
            ahead.extend(id.filter(|_| kind.shortage.is_some()).map(|id| (needs, id)));
        }
    }

    /// The steps of the large one's own item, and of those around it, are few. Each passes it at most once.
    fn may_pass(&self, small: AllocationId, large: AllocationId) -> bool {
        let (small, large) = (&self.allocations[small], &self.allocations[large]);
        small.criticality == Criticality::Essential
            && large.want.items.starts_with(&small.want.items)
            && !self.scarcity.gave_way.contains(&small.want.subgraph)
    }

    pub(super) fn relieve_shortages(&mut self) {
        let short = self.stock.kinds.iter().filter(|(_, kind)| kind.is_short());
        for needs in short.map(|(needs, _)| needs.clone()).collect::<Vec<_>>() {
            let Some(urgency) =
                self.first_unserved(&needs).filter(|urgency| urgency.criticality < Criticality::Optional)
            else {
                continue;
            };
            if self.stock.kind(&needs).relief_at <= self.now {
                let pause = self.relieve(&needs, &urgency);
                self.stock.kind(&needs).relief_at = self.now + pause;
            }
            let relief_at = self.stock.kind(&needs).relief_at;
            self.wake(relief_at);
        }
    }

    /// Gives back what is least missed, and says how long to wait for the effect.
    fn relieve(&mut self, needs: &Needs, urgency: &Urgency) -> Duration {
        let kind = &self.stock.kinds[needs];
        let shortage = kind.shortage.clone().filter(|_| kind.count(&[Stage::Queued]) > 0);
        let essential = urgency.criticality == Criticality::Essential;
        if let Some(Shortage { among, .. }) = &shortage
            && (self.give_back_unused(among, None, |queue| queue.order.len())
                || essential && self.give_back_unused(among, None, |queue| queue.essential.len()))
        {
            return RELEASE_TIME;
        }
        let want = &self.allocations[urgency.allocation];
        let impatient = want.since + PATIENCE <= self.now;
        let victim = match (urgency.criticality, &shortage) {
            (Criticality::Essential, Some(shortage)) => self.victim(|engine, allocation, stuck| {
                // Work on a GPU is dear to redo, and its end frees the place as surely.
                let is_dear = allocation.want.needs.has_gpus() && self.now < self.quiet_at(allocation);
                shortage.is_held_by(engine, &allocation.want.needs)
                    && (stuck || impatient && !is_dear)
                    && (allocation.criticality > Criticality::Essential || allocation.is_after(want))
                    && !self.allocations.is_above(allocation, want)
            }),
            (Criticality::Propping, _) if impatient => self.abandon_optional_ancestor(urgency.allocation),
            _ => None,
        };
        let Some(victim) = victim else {
            let has_evicted = shortage.filter(|_| essential).is_some_and(|it| self.break_jam(urgency.allocation, &it));
            if !has_evicted {
                self.promote_earliest();
            }
            return if has_evicted { RELEASE_TIME } else { REVIEW_PERIOD };
        };
        // It would only come back, and be stuck again, for as long as the optional engine above it stays.
        let is_prop = |&id: &AllocationId| {
            self.allocations[id].criticality == Criticality::Propping && self.allocations.is_stuck(victim)
        };
        let prop = self.allocations.of_engine(victim).filter(is_prop);
        let victim = prop.and_then(|id| self.abandon_optional_ancestor(id)).unwrap_or(victim);
        self.evict(victim);
        EVICTION_TIME
    }

    /// The most urgent want that no engine is on its way to.
    fn first_unserved(&self, needs: &Needs) -> Option<Urgency> {
        self.allocations.queue(needs).order.iter().nth(self.stock.kinds.get(needs)?.unused()).cloned()
    }

    /// Releases one engine that has no subgraph, from a kind that has more of them than `keep`.
    fn give_back_unused(
        &mut self,
        among: &Needs,
        holders: Option<&BTreeSet<EngineId>>,
        keep: impl Fn(&Queue) -> usize,
    ) -> bool {
        let kinds = self.stock.kinds.iter_mut().filter(|(needs, _)| is_among(needs, among));
        let found = kinds.filter(|(needs, kind)| kind.unused() > keep(self.allocations.queue(needs))).find_map(
            |(needs, kind)| {
                let mut unused = kind.at(Stage::Idle).iter().chain(kind.at(Stage::Starting));
                let newest = *unused.rfind(|engine| holders.is_none_or(|it| it.contains(engine)))?;
                Some((needs, kind, newest))
            },
        );
        let Some((needs, kind, newest)) = found else { return false };
        kind.limit_foresight((kind.unused() - 1).saturating_sub(self.allocations.queue(needs).order.len()));
        self.stock.release(self.now, newest);
        // Its kind may now have to wait behind another.
        self.stale = true;
        true
    }

    /// The engine that is least missed: one that is stuck anyway, or else the least urgent.
    fn victim(&self, may_go: impl Fn(EngineId, &Allocation, bool) -> bool) -> Option<EngineId> {
        let rivals = self
            .allocations
            .working()
            .filter(|(engine, _, allocation)| !allocation.is_pinned() && self.is_working(*engine));
        let rated = rivals.map(|(engine, id, allocation)| (self.allocations.is_stuck(engine), allocation, id, engine));
        let allowed = rated.filter(|(stuck, allocation, _, engine)| may_go(*engine, allocation, *stuck));
        allowed.max_by_key(|(stuck, allocation, id, _)| (*stuck, allocation.urgency(*id))).map(|(.., engine)| engine)
    }

    /// The optional engine above this want holds work that its siblings can do.
    fn abandon_optional_ancestor(&mut self, allocation: AllocationId) -> Option<EngineId> {
        let is_optional = |&id: &AllocationId| self.allocations[id].criticality == Criticality::Optional;
        let ancestor = self.allocations.lineage(self.allocations[allocation].want.parent).find(is_optional)?;
        if self.scarcity.parked_until.is_none() {
            self.scarcity.parked_time = (self.scarcity.parked_time * 2).clamp(PARKED_TIME_MIN, PARKED_TIME_MAX);
            self.scarcity.parked_until = Some(self.now + self.scarcity.parked_time);
        }
        self.allocations.park_like(ancestor);
        self.allocations[ancestor].engine
    }

    fn unpark(&mut self) {
        self.scarcity.parked_until = None;
        self.allocations.unpark();
        self.allocations.queued_kinds().for_each(|needs| _ = self.stock.kind(needs));
        self.stale = true;
    }

    pub(super) fn evict(&mut self, engine: EngineId) {
        if self.is_working(engine) {
            self.excuse_waits_for(engine);
            self.scarcity.evicted.insert(engine);
            let essential = self.allocations.of_engine(engine).map(|id| &self.allocations[id]);
            let essential = essential.filter(|it| it.criticality == Criticality::Essential);
            self.scarcity.gave_way.extend(essential.map(|it| it.want.subgraph.clone()));
            self.stock.advance(self.now, engine, Stage::Leaving);
            self.stock.decisions.push_back(Decision::Evict { engine });
            self.stale = true;
        }
    }
}
