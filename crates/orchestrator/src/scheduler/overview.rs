//! Tells what runs where, and what waits.

use super::Scheduler;
use crate::backend::{Backend, Key};
use crate::overview::{HostOverview, HostState, Overview, Wait};
use crate::protocol::Session;
use offshoot_graph::Needs;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

/// Of one run.
const REFUSALS_MAX: usize = 64;

impl<B: Backend> Scheduler<B> {
    pub(crate) fn note_served_as(&mut self, session: Session, id: String) {
        self.runs.entry(session).and_modify(|run| run.served_as = id);
    }

    pub(super) fn note_refusal(&mut self, session: Session, needs: &Needs, reason: &str) {
        let Some(run) = self.runs.get_mut(&session) else { return };
        if run.refusals.len() >= REFUSALS_MAX {
            run.refusals.pop_first();
        }
        run.refusals.insert(needs.clone(), reason.into());
    }

    /// Each host comes with the back end's names for its engines.
    pub(crate) fn overview(&self, now: Duration, hosts: Vec<(HostState, Vec<Key>)>) -> Overview {
        let runs: HashMap<Key, &str> = self.machines().collect();
        let describe = |(state, machines): (_, Vec<Key>)| {
            let mut engines = BTreeMap::new();
            for &run in machines.iter().filter_map(|machine| runs.get(machine)) {
                *engines.entry(run.to_owned()).or_default() += 1;
            }
            HostOverview { state, engines }
        };
        let mut waits = Vec::new();
        for (needs, queue) in &self.queues {
            let reason = queue.blocked_by.as_ref().map_or("its turn to start", |blockage| &blockage.reason);
            let runs = queue.teams.values().flatten().map(|rank| self.runs[&rank.key.session].served_as.clone());
            waits.extend(runs.map(|run| Wait { run, needs: needs.clone(), reason: reason.into() }));
        }
        // A run that was refused asks again after a pause, and is in no queue meanwhile.
        for run in self.runs.values().filter(|run| run.absent_since.is_none()) {
            for (needs, _) in run.unmet.iter().filter(|(needs, _)| run.waiting_for(needs).next().is_none()) {
                let wait =
                    |reason: &String| Wait { run: run.served_as.clone(), needs: needs.clone(), reason: reason.clone() };
                waits.extend(run.refusals.get(needs).map(wait));
            }
        }
        let hosts = hosts.into_iter().map(describe).filter(|host| !(host.state.is_silent() && host.engines.is_empty()));
        Overview { hosts: hosts.collect(), waits, orphans_age: self.orphans_age(now) }
    }

    /// As in an [`Overview`]. A root that an earlier orchestrator served may be of any age.
    pub fn orphans_age(&self, now: Duration) -> Option<Duration> {
        let ages = self.absent.iter().filter_map(|&(_, session)| {
            let run = self.runs.get(&session)?;
            let is_dormant =
                |&engine| self.dormancy.runners.get(&Key { session, engine }).is_some_and(|it| it.has_reported);
            let age = run.bootstrap.as_ref().and_then(|_| u64::try_from(now.as_millis() as i128 - run.born_ms).ok());
            (!run.engines.keys().all(is_dormant)).then(|| age.map_or(Duration::MAX, Duration::from_millis))
        });
        ages.chain((now < self.gathering_time).then_some(Duration::MAX)).max()
    }

    /// The back end's name for each engine that a run holds, with that run's id at its service.
    pub(crate) fn machines(&self) -> impl Iterator<Item = (Key, &str)> {
        self.runs.iter().flat_map(move |(&session, run)| {
            let keys = run.engines.keys().map(move |&engine| Key { session, engine });
            keys.map(|key| (self.stock.machine_of(key).unwrap_or(key), &*run.served_as))
        })
    }
}
