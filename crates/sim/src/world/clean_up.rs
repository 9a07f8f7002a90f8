//! Checks that `finally` runs alone, and is told the truth.

use super::{Checked, World};
use crate::check::{self, Check, Failure};
use crate::generate::CLEAN_UP;
use crate::script::Script;
use offshoot_core::{EngineId, Outcome, Status};

impl World<'_> {
    /// A command is about to start.
    pub(super) fn check_clean_up(&self, engine: EngineId, script: &Script) -> Checked {
        let Some(status) = script.name.strip_prefix(CLEAN_UP).filter(|_| !self.is_orphan(engine)) else {
            return Ok(());
        };
        let machines = self.machines.range(self.root..).map(|(_, machine)| machine);
        let guarded = machines.filter(|machine| machine.guarded_until.is_none_or(|until| until >= self.now));
        let running = guarded.flat_map(|machine| machine.commands.values()).filter(|command| command.is_running());
        let others = Vec::from_iter(running.map(|it| &it.process.script.name).filter(|it| !it.starts_with(CLEAN_UP)));
        Failure::unless(others.is_empty(), Check::Lease, "`finally` started beside a command of `main`", others)?;
        if status == "succeeded" {
            check::outputs(self.scenario, &self.history, &self.storage.lock(), true)?;
        }
        Ok(())
    }

    /// A root has ended by itself.
    pub(super) fn check_cleaned_up(&self, outcome: &Outcome) -> Checked {
        let is_due = self.scenario.cleans_up && outcome.status == Status::Succeeded;
        let told = Vec::from_iter(self.effort.starts.keys().filter_map(|name| name.strip_prefix(CLEAN_UP)));
        let is_true = told.len() <= 1 && (!is_due || told == ["succeeded"]);
        Failure::unless(is_true, Check::Status, "`finally` wasn't told how the run ended", (told, outcome))
    }
}
