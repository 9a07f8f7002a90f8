//! A loss costs only what ran or lay on the lost engines, what ran below them, and what had waited for that. Without
//! dormancy, it also costs what lay below them.

use super::{Check, Failure};
use offshoot_core::{EngineId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// Whether the first command waits for the second, directly or not.
pub type WaitsFor = fn(&str, &str) -> bool;

/// For word of a success to reach the root.
const WORD_TIME: Time = Time::from_millis(20);

#[derive(Debug)]
struct Attempt {
    engine: EngineId,
    succeeded_at: Option<Time>,
    is_lost: bool,
}

/// Grants a command one more start for each lost attempt, at itself or at a command that it waits for.
pub struct Losses {
    waits_for: WaitsFor,
    has_dormancy: bool,
    attempts: BTreeMap<String, Vec<Attempt>>,
    /// What they still start is lost too.
    orphans: BTreeSet<EngineId>,
}

impl Losses {
    pub fn new(waits_for: WaitsFor, has_dormancy: bool) -> Self {
        Self { waits_for, has_dormancy, attempts: BTreeMap::new(), orphans: BTreeSet::new() }
    }

    pub fn note_kill(&mut self, victim: EngineId, below: BTreeSet<EngineId>, now: Time) {
        for attempt in self.attempts.values_mut().flatten() {
            let outlives = self.has_dormancy && attempt.succeeded_at.is_some_and(|at| at + WORD_TIME <= now);
            attempt.is_lost |= attempt.engine == victim || below.contains(&attempt.engine) && !outlives;
        }
        self.orphans.extend(below);
    }

    fn latest(&mut self, name: &str) -> Option<&mut Attempt> {
        self.attempts.get_mut(name)?.last_mut()
    }

    pub fn note_success(&mut self, name: &str, now: Time) {
        self.latest(name).into_iter().for_each(|attempt| attempt.succeeded_at = Some(now));
    }

    pub fn note_thaw(&mut self, name: &str, engine: EngineId, now: Time) {
        if let Some(attempt) = self.latest(name) {
            (attempt.engine, attempt.succeeded_at) = (engine, attempt.succeeded_at.and(Some(now)));
        }
    }

    pub fn check_start(&mut self, name: &str, engine: EngineId) -> Result<(), Failure> {
        let causes = self.attempts.iter().filter(|(other, _)| *other == name || (self.waits_for)(name, other));
        let granted = causes.flat_map(|(_, attempts)| attempts).filter(|it| it.is_lost).count();
        let earlier = self.attempts.entry(name.into()).or_default();
        let summary = "a command started again, although no loss had cost it anything";
        Failure::unless(earlier.len() <= granted, Check::Waste, summary, (name, &earlier))?;
        earlier.push(Attempt { engine, succeeded_at: None, is_lost: self.orphans.contains(&engine) });
        Ok(())
    }
}
