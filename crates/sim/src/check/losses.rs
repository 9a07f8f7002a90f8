//! A loss costs only what ran or lay on the lost engines, and what had waited for that.

use super::{Check, Failure};
use offshoot_core::EngineId;
use std::collections::{BTreeMap, BTreeSet};

/// Whether the first command waits for the second, directly or not.
pub type WaitsFor = fn(&str, &str) -> bool;

/// Grants a command one more start for each lost attempt, at itself or at a command that it waits for.
pub struct Losses {
    waits_for: WaitsFor,
    /// By command: for each attempt its engine, and those above, with which that is lost.
    attempts: BTreeMap<String, Vec<Vec<EngineId>>>,
    killed: BTreeSet<EngineId>,
}

impl Losses {
    pub fn new(waits_for: WaitsFor) -> Self {
        Self { waits_for, attempts: BTreeMap::new(), killed: BTreeSet::new() }
    }

    pub fn note_kill(&mut self, engine: EngineId) {
        self.killed.insert(engine);
    }

    pub fn check_start(&mut self, name: &str, engines: Vec<EngineId>) -> Result<(), Failure> {
        let is_lost = |engines: &&Vec<EngineId>| engines.iter().any(|it| self.killed.contains(it));
        let causes = self.attempts.iter().filter(|(other, _)| *other == name || (self.waits_for)(name, other));
        let granted = causes.flat_map(|(_, attempts)| attempts).filter(is_lost).count();
        let earlier = self.attempts.entry(name.into()).or_default();
        let summary = "a command started again, although no loss had cost it anything";
        Failure::unless(earlier.len() <= granted, Check::Waste, summary, (name, &earlier, &self.killed))?;
        earlier.push(engines);
        Ok(())
    }
}
