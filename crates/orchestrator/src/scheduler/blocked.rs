//! Tells each waiting run what stands in its way. It gives back only engines that do, and only they excuse its wait.

use super::Scheduler;
use crate::backend::{Backend, Key};
use crate::protocol::{Reply, Session};
use offshoot_fleet::EngineId;
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Obstacle {
    /// They hold the places.
    Engines,
    /// As in [`super::headroom`].
    Headroom,
    /// There are places, which machines that are short of processor time fill only slowly. No engine is given back
    /// for that.
    Processors,
}

pub(super) struct Blockage {
    pub obstacle: Obstacle,
    pub reason: String,
    pub among: Needs,
    /// A quota or the capacity, to which all engines `among` these count alike.
    is_limit: bool,
    told: BTreeMap<Session, Told>,
}

/// What a waiting run last heard.
#[derive(Clone, PartialEq)]
struct Told {
    holders: Option<BTreeSet<EngineId>>,
    far: bool,
}

impl<B: Backend> Scheduler<B> {
    pub(super) fn block(&mut self, needs: &Needs, reason: String, among: Needs, obstacle: Obstacle) {
        let is_limit = self.limits.full(needs, |among| self.stock.places_among(among)).is_some();
        let Some(queue) = self.queues.get_mut(needs) else { return };
        let before = queue.blocked_by.take().filter(|it| it.among == among && it.is_limit == is_limit);
        let is_news = before.is_none() || !queue.unanswered.is_empty();
        let told = before.map(|it| it.told).unwrap_or_default();
        queue.blocked_by = Some(Blockage { obstacle, reason, among, is_limit, told });
        if is_news {
            self.explain_waits(needs);
        }
    }

    /// Answers the requests that have had no reply, and all those of a run whose holders have changed.
    pub(super) fn explain_waits(&mut self, needs: &Needs) {
        let Some(queue) = self.queues.get_mut(needs) else { return };
        let Some(Blockage { obstacle, reason, among, is_limit, told }) = &mut queue.blocked_by else { return };
        let machines = match obstacle {
            Obstacle::Engines if !*is_limit => self.backend.holders(needs),
            Obstacle::Engines | Obstacle::Headroom => None,
            Obstacle::Processors => Some(BTreeSet::new()),
        };
        let (mut before, unanswered) = (std::mem::take(told), BTreeSet::from_iter(queue.unanswered.drain(..)));
        let places = queue.teams.values().flat_map(|ranks| ranks.iter().map(|rank| rank.key.session).enumerate());
        for (place, session) in places {
            let (run, key) = (&self.runs[&session], |engine| Key { session, engine });
            let machine = |engine| self.stock.machine_of(key(engine)).unwrap_or(key(engine));
            let holders: Option<BTreeSet<_>> = machines.as_ref().map(|machines| {
                run.engines.keys().copied().filter(|&engine| machines.contains(&machine(engine))).collect()
            });
            let far = run.is_without_engines() && self.admission.is_far(run, needs, place);
            let word = Told { holders, far };
            let has_changed = before.remove(&session).is_none_or(|told| told != word);
            for engine in run.waiting_for(needs).filter(|&engine| has_changed || unanswered.contains(&key(engine))) {
                let (reason, among, holders) = (reason.clone(), among.clone(), word.holders.clone());
                self.replies.push_back((session, Reply::Queued { engine, reason, among, holders, far }));
            }
            told.insert(session, word);
        }
    }
}
