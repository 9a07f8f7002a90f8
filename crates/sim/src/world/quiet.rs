//! A service that sees roots exit, and an orchestrator that has their engines stop. A root's name is its incarnation.

use super::ending::IDS_PER_INCARNATION;
use super::machine::Task;
use super::{Checked, World};
use crate::check::{Check, Failure};
use crate::scenario::Plant;
use offshoot_core::{EngineId, Input, Succession, Time};
use offshoot_fleet::{Notice, RootName};

#[derive(Default)]
pub struct Quiet {
    exited: Vec<RootName>,
    /// Those that the newest root asks about.
    asked: Option<Vec<RootName>>,
    /// Each root has a machine of its own, with its name. This is when that gave its last pulse.
    silent_since: std::collections::BTreeMap<u64, Time>,
}

impl World<'_> {
    /// Some roots are resumed by hand.
    pub(super) fn succession(&mut self) -> Option<Succession> {
        let is_served = self.scenario.is_served && self.dice.percent(90);
        let (name, exited) = (self.incarnation, self.quiet.exited.clone());
        let machine = (is_served && self.dice.percent(70)).then_some(name);
        is_served.then_some(Succession { incarnation: name as u32, name, exited, machine })
    }

    /// Sometimes the machine has outlived its root.
    pub(super) fn tell_of_silence(&mut self) {
        let Some(root) = self.machines.get(&self.root) else { return };
        let Some(machine) = root.core.last_roots_machine() else { return };
        let mut since = self.quiet.silent_since[&machine] + root.skew;
        if self.scenario.plant == Some(Plant::EarlyPulse) {
            since = since.saturating_sub(self.scenario.settings.lease / 2);
        }
        if self.dice.percent(70) {
            self.count("silences that count");
            self.later(self.scenario.timing.control, self.root, Task::Input(Input::LastPulse(since)));
        }
    }

    pub(super) fn note_roots_exit(&mut self) {
        self.quiet.asked = None;
        self.quiet.silent_since.insert(self.incarnation, self.now);
        if self.scenario.is_served && self.dice.percent(80) {
            self.quiet.exited.push(self.incarnation);
        }
    }

    fn engines_of(&self, roots: &[RootName]) -> Vec<EngineId> {
        self.machines.keys().copied().filter(|id| roots.contains(&(id / IDS_PER_INCARNATION + 1))).collect()
    }

    /// Some engines are out of its reach, and sometimes it has restarted.
    pub(super) fn quiesce(&mut self, mut roots: Vec<RootName>) {
        self.count(if roots.len() > 1 { "inquiries after several roots" } else { "inquiries after one root" });
        for engine in self.engines_of(&roots) {
            if self.dice.percent(85) {
                self.later(self.scenario.timing.control, engine, Task::Input(Input::RootGone));
            }
        }
        match self.scenario.plant {
            Some(Plant::HastyQuiet) => roots.clear(),
            Some(Plant::QuietOfLastRoot) => drop(roots.drain(..roots.len() - 1)),
            _ => {}
        }
        self.quiet.asked = self.dice.percent(90).then_some(roots);
    }

    pub(super) fn answer_if_quiet(&mut self) -> Checked {
        let Some(roots) = &self.quiet.asked else { return Ok(()) };
        let have_exited = roots.iter().all(|root| self.quiet.exited.contains(root));
        Failure::unless(have_exited, Check::Lease, "a root that may be alive is taken for dead", roots)?;
        if self.engines_of(roots).is_empty() {
            self.quiet.asked = None;
            self.count("earlier roots found quiet");
            self.notify(Notice::Quiet);
        }
        Ok(())
    }
}
