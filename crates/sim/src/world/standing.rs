//! Checks that what a root has told for good stands, until a person asks for the run again.

use super::{Checked, World};
use crate::check::{Check, Failure};
use crate::generate::CLEAN_UP;
use offshoot_core::{EngineId, Event, Status};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Standing {
    /// How often a person has resumed the run.
    resumes: u64,
    /// The status that `finally` has been given since.
    told: Option<String>,
    /// Each with the root that first said so.
    sound_jobs: BTreeMap<String, EngineId>,
}

impl World<'_> {
    /// Without one, each root is a person's `resume`.
    pub(super) fn present_request(&self) -> Option<u64> {
        let first = self.scenario.settings.request.or(self.scenario.is_served.then_some(0))?;
        Some(first + self.standing.resumes)
    }

    pub(super) fn note_resume_by_hand(&mut self) {
        self.standing = Standing { resumes: self.standing.resumes + 1, ..Standing::default() };
    }

    /// A command is about to start.
    pub(super) fn check_ending_stands(&mut self, engine: EngineId, command: &str) -> Checked {
        if self.present_request().is_none() || self.is_orphan(engine) {
            return Ok(());
        }
        let (status, told) = (command.strip_prefix(CLEAN_UP), self.standing.told.take());
        self.standing.told = status.map(String::from);
        let is_same = match (told.as_deref(), status) {
            // A success can still be spoilt, but has nothing left to run.
            (Some(told), Some(status)) => told == status || told == Status::Succeeded.name(),
            (told, _) => told.is_none(),
        };
        Failure::unless(is_same, Check::Status, "a run went on after `finally` was told of its end", (told, command))
    }

    pub(super) fn check_job_stands(&mut self, event: &Event) -> Checked {
        match event {
            // Those of `finally` run again, and may have any name.
            _ if self.scenario.cleans_up || self.record.lie.is_some() => {}
            Event::JobFinished { name, failed_step: None } => {
                _ = self.standing.sound_jobs.entry(name.clone()).or_insert(self.root)
            }
            Event::CommandStarted { name, engine, .. } => {
                let ends = name.match_indices(['/', '[']).map(|(end, _)| end).chain([name.len()]);
                let teller = ends.into_iter().find_map(|end| self.standing.sound_jobs.get(&name[..end]));
                // Another engine may start a command that nothing needs, before it hears so.
                let is_over = teller.is_some_and(|&teller| teller != self.root || *engine == self.root);
                return Failure::unless(!is_over, Check::Events, "a job ran again after its success", name);
            }
            _ => {}
        }
        Ok(())
    }
}
