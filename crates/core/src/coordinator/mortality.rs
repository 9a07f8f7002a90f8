//! How long the run's engines last, which tells parents whether second copies pay. Until one is lost, nothing is said.

use super::Coordinator;
use crate::wire::FromRoot;
use crate::{EngineId, Peer, Time};
use std::collections::VecDeque;

/// Earlier losses are forgotten, so that a storm shows even after a long calm.
const LOSSES_MAX: usize = 16;
/// Every engine is told when the figure has changed by this factor.
const CHANGE: u32 = 2;

#[derive(Default)]
pub(super) struct Mortality {
    /// Each with the seconds that all engines had had by then.
    losses: VecDeque<(EngineId, f64)>,
    /// The same for the last that was forgotten.
    since: f64,
    told: Option<Time>,
}

impl Mortality {
    pub fn note_loss(&mut self, engine: EngineId, engine_seconds: f64) {
        self.losses.push_back((engine, engine_seconds));
        if self.losses.len() > LOSSES_MAX {
            self.since = self.losses.pop_front().map_or(0.0, |(_, seconds)| seconds);
        }
    }

    /// It was only starved, and copies would add to the load.
    pub fn excuse(&mut self, engine: EngineId) {
        self.losses.retain(|(lost, _)| *lost != engine);
    }

    /// Says whether there is news to tell.
    fn review(&mut self, engine_seconds: impl FnOnce() -> f64) -> bool {
        let mean = || Time::from_secs_f64((engine_seconds() - self.since).max(0.0) / self.losses.len() as f64);
        let life = (!self.losses.is_empty()).then(mean);
        let is_news = match (self.told, life) {
            (Some(told), Some(life)) => told.max(life) > told.min(life) * CHANGE,
            _ => self.told != life,
        };
        if is_news {
            self.told = life;
        }
        is_news
    }
}

impl Coordinator {
    pub fn review_mortality(&mut self) {
        if self.mortality.review(|| self.broker.engine_seconds(self.now)) {
            let peers = Vec::from_iter(self.members.values().map(|member| member.peer));
            peers.into_iter().for_each(|to| self.tell(to, FromRoot::EngineLife(self.mortality.told)));
        }
    }

    pub(super) fn tell_of_mortality(&mut self, newcomer: Peer) {
        if self.mortality.told.is_some() {
            self.tell(newcomer, FromRoot::EngineLife(self.mortality.told));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_figure_follows_the_latest_losses_and_is_told_only_when_it_has_changed_much() {
        let mut mortality = Mortality::default();
        let seconds = |it: &mut Mortality, now: f64| it.review(|| now).then(|| it.told.map(|life| life.as_secs()));
        assert_eq!(seconds(&mut mortality, 1000.0), None);
        mortality.note_loss(1, 1000.0);
        assert_eq!(
            [1000.0, 1900.0, 2100.0].map(|now| seconds(&mut mortality, now)),
            [Some(Some(1000)), None, Some(Some(2100))]
        );
        mortality.excuse(1);
        assert_eq!(seconds(&mut mortality, 2100.0), Some(None));
        (0..=16).for_each(|engine| mortality.note_loss(engine, 1e6 + 10.0 * engine as f64));
        assert_eq!(seconds(&mut mortality, 1e6 + 160.0), Some(Some(10)));
    }
}
