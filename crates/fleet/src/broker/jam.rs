//! Gets a run moving when its own engines hold every place, and none of them can end.
//!
//! The program's order decides. The earliest unfinished step needs nothing from a later one but room for its output.
//! So an engine that stands still first has its output taken off it. If it still stands, it gives its place to any
//! earlier step. The run then goes one step at a time, and needs no more engines than it is deep.

use super::Broker;
use super::allocations::{Allocation, AllocationId, Criticality};
use super::stock::{Shortage, Stage};
use crate::{Decision, EngineId};
use std::time::Duration;

impl Broker {
    /// The engines whose places the want could take, without those above it.
    pub(super) fn rivals<'a>(
        &'a self,
        want: &'a Allocation,
        shortage: &'a Shortage,
    ) -> impl Iterator<Item = (EngineId, AllocationId, &'a Allocation)> {
        self.allocations.working().filter(move |(engine, _, allocation)| {
            shortage.is_held_by(*engine, &allocation.want.needs)
                && self.is_working(*engine)
                && !self.allocations.is_above(allocation, want)
        })
    }

    pub(super) fn is_working(&self, engine: EngineId) -> bool {
        self.stock.get(engine).is_some_and(|record| record.stage == Stage::Working)
    }

    /// When it counts as standing still, unless it makes progress first.
    pub(super) fn quiet_at(&self, allocation: &Allocation) -> Duration {
        allocation.activity.since + self.quiet_time
    }

    /// Frees places for an essential want, and says whether any engine was evicted. One place isn't always enough, so
    /// twice as many engines go each time.
    pub(super) fn break_jam(&mut self, id: AllocationId, shortage: &Shortage) -> bool {
        let want = &self.allocations[id];
        let rivals: Vec<_> = self.rivals(want, shortage).collect();
        let is_quiet = |allocation: &Allocation| self.quiet_at(allocation) <= self.now;
        let all_stuck = rivals.iter().all(|&(engine, ..)| self.allocations.is_stuck(engine));
        let mut victims: Vec<_> = rivals
            .iter()
            .filter(|(_, _, allocation)| !allocation.is_pinned() && allocation.want.path > want.want.path)
            .filter(|(_, _, allocation)| {
                all_stuck || is_quiet(allocation) && (allocation.activity.unloaded || !allocation.activity.has_worked)
            })
            .map(|&(engine, _, allocation)| (allocation.want.path.clone(), engine))
            .collect();
        victims.sort();
        let blocked = rivals.iter().filter(|(_, _, allocation)| is_quiet(allocation) && !allocation.activity.unloaded);
        let blocked: Vec<_> = blocked.map(|&(engine, id, _)| (engine, id)).collect();
        if victims.is_empty() {
            for (engine, id) in blocked {
                self.allocations.note_unloaded(self.now, id);
                self.stock.decisions.push_back(Decision::Unload { engine });
            }
            return false;
        }
        let before = self.scarcity.last_jam.filter(|(allocation, _)| *allocation == id);
        let count = before.map_or(1, |(_, count)| count.saturating_mul(2));
        self.scarcity.last_jam = Some((id, count));
        for (_, engine) in victims.into_iter().rev().take(count) {
            self.stock.decisions.push_back(Decision::KeepInputs { engine });
            self.evict(engine);
        }
        true
    }

    /// Criticality is a guess at what the run can't do without. When nothing moves, the earliest step that waits is
    /// essential whatever they say, if a later one has a place to give it.
    pub(super) fn promote_earliest(&mut self) {
        let Some(id) = self.allocations.earliest_waiting() else { return };
        let want = &self.allocations[id];
        let Some(shortage) = self.shortage(&want.want.needs).filter(|_| want.criticality > Criticality::Essential)
        else {
            return;
        };
        let rivals = || self.rivals(want, shortage).map(|(.., allocation)| allocation);
        let is_quiet = self.allocations.working().all(|(.., allocation)| self.quiet_at(allocation) <= self.now);
        if is_quiet && rivals().any(|allocation| !allocation.is_pinned() && allocation.want.path > want.want.path) {
            self.allocations.promote(self.now, id);
            self.stale = true;
        }
    }

    /// Moves engines off the only machine that would do, unless one of them is getting on with its work.
    pub(super) fn step_aside(&mut self, engines: &[EngineId]) {
        let is_short = |needs| self.shortage(needs).is_some() && !self.allocations.queue(needs).essential.is_empty();
        let may_go = |&engine: &EngineId| match self.allocations.of_engine(engine).map(|id| &self.allocations[id]) {
            Some(allocation) => {
                let is_idle = self.allocations.is_stuck(engine) || self.quiet_at(allocation) <= self.now;
                !allocation.is_pinned() && (is_idle || allocation.criticality > Criticality::Essential)
            }
            None => true,
        };
        if !(self.allocations.queued_kinds().any(is_short) && engines.iter().all(may_go)) {
            return;
        }
        for &engine in engines {
            match self.stock.get(engine).map(|record| record.stage) {
                Some(Stage::Starting | Stage::Overdue | Stage::Idle) => self.stock.release(self.now, engine),
                _ => self.evict(engine),
            }
        }
    }
}
