//! Charges lost engines to their subgraphs, and tells the other engines of them.
//!
//! An engine has *lapsed* if it says itself that its lease ran out. It was then alive and in reach, and only late, as on
//! a starved machine. That is little evidence against its subgraph, and a reason to start engines more slowly.

use super::Coordinator;
use super::roster::Member;
use crate::checkpoints::{Path, without_keys};
use crate::wire::FromRoot;
use crate::{EngineId, Outcome, Peer, Status, Time};
use std::collections::{BTreeMap, BTreeSet};

/// Lapses count for something, so that work which stalls every engine that it gets comes to an end.
const LAPSES_A_LOSS: u32 = 10;
/// A run of up to this many engines hears of each loss at once.
const PROMPT_ENGINES_MAX: usize = 64;
/// In a larger one, losses are gathered for this long for each further engine that is to be told.
const GATHERING_AN_ENGINE: Time = Time::from_micros(500);

#[derive(Default)]
struct Count {
    engines: u32,
    /// How many of those had lapsed.
    lapses: u32,
    /// How many sizes of its `memory` it has passed. Each counts once, though a new owner begins with the first again.
    sizes: u8,
    last_at: Time,
}

impl Count {
    fn total(&self) -> u32 {
        self.engines - self.lapses + self.lapses / LAPSES_A_LOSS + u32::from(self.sizes)
    }
}

#[derive(Default)]
pub(super) struct Losses {
    /// By each subgraph's path. Names needn't differ.
    counts: BTreeMap<Path, Count>,
    /// An engine's own word may come before its parent's, or after it.
    lapsed: BTreeSet<EngineId>,
    charged: BTreeMap<EngineId, Vec<Path>>,
    unannounced: Vec<EngineId>,
    next_announcement: Time,
    /// When each engine got its first work or, once there have been losses, last said anything.
    alive_at: BTreeMap<EngineId, Time>,
}

impl Losses {
    pub fn note_heard(&mut self, engine: EngineId, now: Time) {
        if !self.counts.is_empty() {
            self.alive_at.entry(engine).and_modify(|at| *at = now);
        }
    }

    pub fn note_employed(&mut self, engine: EngineId, now: Time, members: &BTreeMap<EngineId, Member>) {
        if self.alive_at.len() > 2 * members.len() + PROMPT_ENGINES_MAX {
            self.alive_at.retain(|engine, _| members.contains_key(engine));
        }
        self.alive_at.entry(engine).or_insert(now);
    }

    /// Gives the run's end, if the subgraph may have no further attempt.
    pub fn charge_sizes(
        &mut self,
        subgraph: &str,
        path: &[u64],
        sizes: u8,
        now: Time,
        attempts: u32,
    ) -> Option<Outcome> {
        let count = self.counts.entry(without_keys(path)).or_default();
        (count.sizes, count.last_at) = (count.sizes.max(sizes), now);
        let message = "it passed its engine's `memory`, and --attempts allows it no further engine";
        (count.total() >= attempts).then(|| Outcome::of(subgraph, Status::OverLimit, message))
    }

    pub fn has_lapsed(&self, engine: EngineId) -> bool {
        self.lapsed.contains(&engine)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.unannounced.is_empty()).then_some(self.next_announcement)
    }
}

impl Coordinator {
    pub(super) fn charge(&mut self, engine: EngineId, reason: &str, mut subgraphs: Vec<(String, Path)>) {
        // Work that has lost one engine of a wave may be sent to the next, before that is known to be dead too.
        let alive_at = self.losses.alive_at.remove(&engine).unwrap_or(Time::MAX);
        subgraphs
            .retain(|(_, path)| self.losses.counts.get(&without_keys(path)).is_none_or(|it| it.last_at <= alive_at));
        let paths = Vec::from_iter(subgraphs.iter().map(|(_, path)| without_keys(path)));
        if self.is_endless() {
            let Losses { counts, charged, .. } = &mut self.losses;
            counts.retain(|_, count| self.ledger.progressed_at < count.last_at + crate::STEADY_TIME);
            charged.retain(|_, paths| paths.iter().all(|path| counts.contains_key(path)));
        }
        for path in &paths {
            let count = self.losses.counts.entry(path.clone()).or_default();
            (count.engines, count.last_at) = (count.engines + 1, self.now);
        }
        self.losses.charged.insert(engine, paths);
        self.mortality.note_loss(engine, self.engine_seconds(self.now));
        if self.losses.has_lapsed(engine) {
            self.refund(engine);
        }
        self.review_mortality();
        for (subgraph, path) in subgraphs {
            let count = &self.losses.counts[&without_keys(&path)];
            if count.total() >= self.settings.attempts {
                let engines = count.engines + u32::from(count.sizes);
                let message =
                    format!("it lost {engines} engines, which is all that --attempts allows; the last: {reason}");
                let status = if offshoot_graph::Lack::is_given_in(reason) { Status::OverLimit } else { Status::Failed };
                return self.end_run(Outcome::of(&subgraph, status, &message));
            }
        }
    }

    pub(super) fn on_lapsed(&mut self, engine: EngineId) {
        self.losses.lapsed.insert(engine);
        self.refund(engine);
        if !self.members.contains_key(&engine) {
            self.on_gone(engine);
        }
    }

    fn refund(&mut self, engine: EngineId) {
        self.mortality.excuse(engine);
        let Some(paths) = self.losses.charged.remove(&engine) else { return };
        paths.into_iter().for_each(|path| self.losses.counts.entry(path).or_default().lapses += 1);
        self.broker.overloaded(self.now);
    }

    /// Any engine may be waiting for a chunk that one of them held. `parent` is that of the first.
    pub(super) fn announce_loss(&mut self, parent: Option<Peer>, engines: Vec<EngineId>) {
        self.losses.unannounced.extend(&engines);
        self.announce_losses_if_due();
        if let Some(parent) = parent.filter(|it| it.id != self.outbox.me.id && !self.losses.unannounced.is_empty()) {
            self.tell(parent, FromRoot::Gone(engines));
        }
    }

    pub(super) fn announce_losses_if_due(&mut self) {
        if self.losses.poll_timeout().is_none_or(|due| self.now < due) {
            return;
        }
        let engines = std::mem::take(&mut self.losses.unannounced);
        let at_work = Vec::from_iter(self.members.values().filter(|it| it.parent.is_some()).map(|it| it.peer));
        let further = at_work.len().saturating_sub(PROMPT_ENGINES_MAX);
        self.losses.next_announcement = self.now + GATHERING_AN_ENGINE * further as u32;
        at_work.into_iter().for_each(|to| self.tell(to, FromRoot::Gone(engines.clone())));
    }
}
