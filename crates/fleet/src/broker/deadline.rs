//! When a wait for an engine has gone on too long, and what to tell the user.
//!
//! Every wait has the deadline. Only an engine of the run that holds what is lacking, and is on its way to its end, excuses it.

use super::Broker;
use super::allocations::AllocationId;
use super::stock::{Kind, Shortage, Stage};
use crate::{Decision, EngineId, Want, is_among};
use offshoot_graph::Needs;
use std::time::Duration;

/// While a deadline runs, the broker looks at the clock this often, so that it notices a pause.
const WATCH_PERIOD: Duration = Duration::from_secs(1);
/// For a jam to be looked at, once its engines are known to stand still.
const VERDICT_TIME: Duration = Duration::from_millis(1500);
/// A source whose spool is full needs a lease to say so, and hears at the next beat that it should.
const QUIET_TIMES_BEFORE_FAILING: u32 = 4;

impl Broker {
    /// The engine is freeing its place, or working towards that.
    pub(super) fn excuse_waits_for(&mut self, engine: EngineId) {
        let Some(record) = self.stock.get(engine) else { return };
        let rival =
            |needs: &&Needs| self.shortage(needs).is_some_and(|shortage| shortage.is_held_by(engine, &record.needs));
        for needs in self.allocations.queued_kinds().filter(rival).collect::<Vec<_>>() {
            self.stock.kind(needs).excused_at = self.now;
        }
    }

    /// Ends one want that is past hope, if there is any.
    pub(super) fn fail_one(&mut self) -> bool {
        let Some((due, id)) = self.allocations.queued_kinds().filter_map(|needs| self.first_due(needs)).min() else {
            return false;
        };
        if self.now < due {
            self.wake(due.min(self.now + WATCH_PERIOD));
            return false;
        }
        let want = &self.allocations[id].want;
        let hopeless = self.is_hopeless(&want.needs);
        if !hopeless && self.waits_for_earlier_item(id) {
            self.allocations.restart_clock(self.now + Duration::from_millis(1), id);
            return true;
        }
        if let Some(at) = self.verdict_on_rivals(id).filter(|&at| !hopeless && self.now < at) {
            self.wake(at);
            return false;
        }
        let (name, why) = (if want.subgraph.is_empty() { "main" } else { &want.subgraph }, self.explain(want));
        let message = if hopeless {
            format!("`{name}` needs {}, which can't be had: {why}", want.needs)
        } else {
            format!("`{name}` needs {}, and none came within {:?}: {why}", want.needs, self.policy.deadline)
        };
        self.stock.decisions.push_back(Decision::NoEngine { want: want.id, message });
        self.stop_waking_for(want.id);
        self.allocations.remove(self.now, id);
        true
    }

    /// Whether a want is near its deadline while the run's own engines hold the places, and stand still. If they wait for
    /// room in the spool, that should be the verdict.
    pub(super) fn is_about_to_fail(&self) -> bool {
        let first = self.allocations.queued_kinds().filter_map(|needs| self.first_due(needs)).min();
        first.is_some_and(|(due, id)| {
            due <= self.now + self.quiet_time * QUIET_TIMES_BEFORE_FAILING
                && self.verdict_on_rivals(id).is_some_and(|at| at <= self.now)
                && !self.waits_for_earlier_item(id)
        })
    }

    /// Under a short deadline, it isn't known by then whether the run's own engines will free a place.
    fn verdict_on_rivals(&self, id: AllocationId) -> Option<Duration> {
        let want = &self.allocations[id];
        let rivals = self.rivals(want, self.shortage(&want.want.needs)?).filter(|(.., rival)| !rival.is_endless);
        rivals.map(|(.., rival)| self.quiet_at(rival) + VERDICT_TIME).max()
    }

    fn is_hopeless(&self, needs: &Needs) -> bool {
        self.stock.kinds.get(needs).is_some_and(|kind| kind.hopeless && kind.unused() == 0)
    }

    pub(super) fn first_due(&self, needs: &Needs) -> Option<(Duration, AllocationId)> {
        let (queue, kind) = (self.allocations.queue(needs), self.stock.kinds.get(needs)?);
        if self.is_hopeless(needs) {
            return queue.essential.first().or(queue.required.first()).map(|(_, id)| (Duration::ZERO, *id));
        }
        let due = |from: Duration, deadline: Duration| {
            move |&(since, id): &(Duration, AllocationId)| (since.max(from).saturating_add(deadline), id)
        };
        let later = queue
            .required
            .first()
            .filter(|_| !self.is_turn_coming(needs))
            .map(due(kind.served_at, self.policy.deadline));
        queue.essential.first().map(due(kind.excused_at, self.deadline_for(needs))).into_iter().chain(later).min()
    }

    /// Later items wait their turn for a place, since the earlier ones have a deadline. But those may have their engines,
    /// and keep them for ever.
    pub(super) fn is_turn_coming(&self, needs: &Needs) -> bool {
        let is_held_for_good = |shortage: &Shortage| {
            let holders =
                self.allocations.working().filter(|(engine, _, it)| shortage.is_held_by(*engine, &it.want.needs));
            let mut holders = holders.peekable();
            holders.peek().is_some() && holders.all(|(.., holder)| holder.is_endless)
        };
        self.stock.kinds.get(needs).is_some_and(Kind::is_short) && !self.shortage(needs).is_some_and(is_held_for_good)
    }

    /// Whether a place that it could use is held by an earlier item, which will finish without it.
    fn waits_for_earlier_item(&self, id: AllocationId) -> bool {
        let allocation = &self.allocations[id];
        self.shortage(&allocation.want.needs).is_some_and(|shortage| {
            self.allocations.working().any(|(engine, _, holder)| {
                allocation.is_after(holder)
                    && !holder.is_endless
                    && !self.allocations.is_above(holder, allocation)
                    && shortage.is_held_by(engine, &holder.want.needs)
            })
        })
    }

    pub(super) fn explain(&self, want: &Want) -> String {
        if self.allocations.is_parked(want) {
            return "there has been no room for the engines below it".to_owned();
        }
        if let Some(shortage) = self.shortage(&want.needs) {
            let rivals = self.stock.kinds.iter().filter(|(needs, _)| is_among(needs, &shortage.among));
            let held: usize = rivals.map(|(_, kind)| kind.unused() + kind.count(&[Stage::Working])).sum();
            return format!("{}; this run holds {held}", shortage.reason);
        }
        let kind = self.stock.kinds.get(&want.needs);
        let starting = kind.is_some_and(|kind| kind.count(&[Stage::Starting]) > 0);
        match kind.and_then(|kind| kind.trouble.as_ref()) {
            Some(trouble) if starting => format!("an engine is starting; before that, {trouble}"),
            Some(trouble) => trouble.clone(),
            None if starting => "an engine is starting, and has yet to reach the root".to_owned(),
            None => "the orchestrator has yet to answer".to_owned(),
        }
    }
}
