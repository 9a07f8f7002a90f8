//! Gets a run moving when its own engines hold every place, and none of them can end.
//!
//! The program's order decides. The earliest unfinished step needs nothing from a later one but room for its output.
//! So an engine that stands still first has its output taken off it. If it still stands, it gives its place to any
//! earlier step. The run then goes one step at a time, and needs no more engines than it is deep.

use super::Broker;
use super::claims::{Claim, ClaimId, Standing};
use super::stock::Stage;
use crate::{Decision, EngineId, is_among};
use offshoot_graph::Needs;
use std::time::Duration;

impl Broker {
    /// The engines whose places the want could take, without those above it.
    pub(super) fn rivals<'a>(
        &'a self,
        want: &'a Claim,
        among: &'a Needs,
    ) -> impl Iterator<Item = (EngineId, ClaimId, &'a Claim)> {
        self.claims.working().filter(move |(engine, _, claim)| {
            is_among(&claim.want.needs, among) && self.is_working(*engine) && !self.claims.is_above(claim, want)
        })
    }

    pub(super) fn is_working(&self, engine: EngineId) -> bool {
        self.stock.get(engine).is_some_and(|record| record.stage == Stage::Working)
    }

    /// When it counts as standing still, unless it makes progress first.
    pub(super) fn quiet_at(&self, claim: &Claim) -> Duration {
        claim.activity.since + self.quiet_time
    }

    /// Frees places for an essential want, and says whether any engine was evicted. One place isn't always enough, so
    /// twice as many engines go each time.
    pub(super) fn break_jam(&mut self, id: ClaimId, among: &Needs) -> bool {
        let want = &self.claims[id];
        let rivals: Vec<_> = self.rivals(want, among).collect();
        let is_quiet = |claim: &Claim| self.quiet_at(claim) <= self.now;
        let all_stuck = rivals.iter().all(|&(engine, ..)| self.claims.is_stuck(engine));
        let mut victims: Vec<_> = rivals
            .iter()
            .filter(|(_, _, claim)| !claim.is_pinned() && claim.want.path > want.want.path)
            .filter(|(_, _, claim)| {
                all_stuck || is_quiet(claim) && (claim.activity.unloaded || !claim.activity.has_worked)
            })
            .map(|&(engine, _, claim)| (claim.want.path.clone(), engine))
            .collect();
        victims.sort();
        let blocked = rivals.iter().filter(|(_, _, claim)| is_quiet(claim) && !claim.activity.unloaded);
        let blocked: Vec<_> = blocked.map(|&(engine, id, _)| (engine, id)).collect();
        if victims.is_empty() {
            for (engine, id) in blocked {
                self.claims.note_unloaded(self.now, id);
                self.stock.decisions.push_back(Decision::Unload { engine });
            }
            return false;
        }
        let before = self.scarcity.last_jam.filter(|(claim, _)| *claim == id);
        let count = before.map_or(1, |(_, count)| count.saturating_mul(2));
        self.scarcity.last_jam = Some((id, count));
        for (_, engine) in victims.into_iter().rev().take(count) {
            self.stock.decisions.push_back(Decision::KeepInputs { engine });
            self.evict(engine);
        }
        true
    }

    /// Standings are a guess at what the run can't do without. When nothing moves, the earliest step that waits is
    /// essential whatever they say, if a later one has a place to give it.
    pub(super) fn promote_earliest(&mut self) {
        let Some(id) = self.claims.earliest_waiting() else { return };
        let want = &self.claims[id];
        let Some(shortage) = self.shortage(&want.want.needs).filter(|_| want.standing > Standing::Essential) else {
            return;
        };
        let rivals = || self.rivals(want, &shortage.among).map(|(.., claim)| claim);
        let is_quiet = self.claims.working().all(|(.., claim)| self.quiet_at(claim) <= self.now);
        if is_quiet && rivals().any(|claim| !claim.is_pinned() && claim.want.path > want.want.path) {
            self.claims.promote(self.now, id);
            self.stale = true;
        }
    }

    /// Moves engines off the only machine that would do, unless one of them is getting on with its work.
    pub(super) fn step_aside(&mut self, engines: &[EngineId]) {
        let is_short = |needs| self.shortage(needs).is_some() && !self.claims.queue(needs).essential.is_empty();
        let may_go = |&engine: &EngineId| match self.claims.of_engine(engine).map(|id| &self.claims[id]) {
            Some(claim) => {
                let is_idle = self.claims.is_stuck(engine) || self.quiet_at(claim) <= self.now;
                !claim.is_pinned() && (is_idle || claim.standing > Standing::Essential)
            }
            None => true,
        };
        if !(self.claims.queued_kinds().any(is_short) && engines.iter().all(may_go)) {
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
