//! Tells what runs where, and what waits.

use super::Scheduler;
use crate::backend::{Backend, Key};
use crate::overview::{HostOverview, HostState, Overview, Wait};
use crate::protocol::Session;
use std::collections::{BTreeMap, HashMap};

impl<B: Backend> Scheduler<B> {
    pub(crate) fn note_served_as(&mut self, session: Session, id: String) {
        self.runs.entry(session).and_modify(|run| run.served_as = id);
    }

    /// Each host comes with the back end's names for its engines.
    pub(crate) fn overview(&self, hosts: Vec<(HostState, Vec<Key>)>) -> Overview {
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
        Overview { hosts: hosts.into_iter().map(describe).collect(), waits }
    }

    /// The back end's name for each engine that a run holds, with that run's id at its service.
    pub(crate) fn machines(&self) -> impl Iterator<Item = (Key, &str)> {
        self.runs.iter().flat_map(move |(&session, run)| {
            let keys = run.engines.keys().map(move |&engine| Key { session, engine });
            keys.map(|key| (self.stock.machine_of(key).unwrap_or(key), &*run.served_as))
        })
    }
}
