//! Tells each waiting run what stands in its way. It gives back only engines that do, and only they excuse its wait.

use super::Scheduler;
use super::reclaim::POOL_PATIENCE;
use crate::backend::{Backend, Key};
use crate::protocol::{Reply, Session};
use offshoot_fleet::EngineId;
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Blockage {
    reason: String,
    pub among: Needs,
    /// A quota or the capacity, to which all engines `among` these count alike.
    is_limit: bool,
    /// The holders that each waiting run was last told of, and whether its wait was excused.
    told: BTreeMap<Session, (Option<BTreeSet<EngineId>>, bool)>,
}

impl<B: Backend> Scheduler<B> {
    pub(super) fn block(&mut self, needs: &Needs, reason: String, among: Needs) {
        let is_limit = self.limits.full(needs, |among| self.stock.places_among(among)).is_some();
        let Some(queue) = self.queues.get_mut(needs) else { return };
        let before = queue.blocked_by.take().filter(|it| it.among == among && it.is_limit == is_limit);
        let is_news = before.is_none() || !queue.unanswered.is_empty();
        let told = before.map(|it| it.told).unwrap_or_default();
        queue.blocked_by = Some(Blockage { reason, among, is_limit, told });
        if is_news {
            self.explain_waits(needs);
        }
    }

    /// Answers the requests that have had no reply, and all those of a run whose holders have changed.
    pub(super) fn explain_waits(&mut self, needs: &Needs) {
        let Some(queue) = self.queues.get_mut(needs) else { return };
        let Some(Blockage { reason, among, is_limit, told }) = &mut queue.blocked_by else { return };
        let machines = if *is_limit { None } else { self.backend.holders(needs) };
        let mut highest = BTreeMap::new();
        for run in self.runs.values().filter(|run| !self.prioritized.is_empty() && run.held_among(among) > 1) {
            highest.entry(&run.team).and_modify(|it| *it = run.priority.max(*it)).or_insert(run.priority);
        }
        let (mut before, unanswered) = (std::mem::take(told), BTreeSet::from_iter(queue.unanswered.drain(..)));
        for session in queue.teams.values().flatten().map(|rank| rank.key.session) {
            let (run, key) = (&self.runs[&session], |engine| Key { session, engine });
            let machine = |engine| self.stock.machine_of(key(engine)).unwrap_or(key(engine));
            let holders: Option<BTreeSet<_>> = machines.as_ref().map(|machines| {
                run.engines.keys().copied().filter(|&engine| machines.contains(&machine(engine))).collect()
            });
            let is_patient = |engine| self.stock.now < run.waiting(engine).since + POOL_PATIENCE;
            let excused = highest.get(&run.team).is_some_and(|&priority| priority > run.priority)
                || self.sharing.is_asking_for(session) && run.waiting_for(needs).next().is_some_and(is_patient);
            let has_changed = before.remove(&session).is_none_or(|told| (&told.0, told.1) != (&holders, excused));
            for engine in run.waiting_for(needs).filter(|&engine| has_changed || unanswered.contains(&key(engine))) {
                let (reason, among, holders) = (reason.clone(), among.clone(), holders.clone());
                self.replies.push_back((session, Reply::Queued { engine, reason, among, holders, excused }));
            }
            told.insert(session, (holders, excused));
        }
    }
}
