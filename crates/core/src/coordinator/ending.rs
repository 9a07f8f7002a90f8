//! Ends a run: on time, and by way of the program's `finally` if it has one.

use super::{Coordinator, Directive};
use crate::checkpoints::{Path, Territory};
use crate::plan::PlanId;
use crate::{EngineId, Outcome, Status};
use offshoot_graph::Value;

const FINALLY_PLAN: PlanId = 1;
/// No step of `main` has this number, so the checkpoints of `finally` are apart from its.
const FINALLY_STEP: u64 = u32::MAX as u64;

pub(super) enum Stage {
    Main {
        has_finally: bool,
    },
    /// `main` has ended like this.
    Finally(Outcome),
    Over,
}

impl Coordinator {
    pub(super) fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over)
    }

    /// Starts whichever of `main` and `finally` is due. `finally` runs afresh in each incarnation.
    pub(super) fn start_main(&mut self) {
        let (mut plan, mut path, mut arguments) = (0, Path::new(), self.arguments.clone());
        if let Stage::Finally(outcome) = &self.stage {
            arguments.push(Value::string(outcome.status.name()));
            (plan, path) = (FINALLY_PLAN, vec![FINALLY_STEP, self.outbox.me.id]);
        }
        self.direct(Directive::StartMain { plan, path, arguments });
    }

    /// Drops the outermost frame, and lets go of every engine that works for it.
    pub(super) fn stop_main(&mut self) {
        self.direct(Directive::FlushCheckpoints);
        // The engines go first, so that they stop their commands before they hear that their work is dropped.
        let children = self.members.iter().filter(|(_, member)| member.parent == Some(self.outbox.me.id));
        let children: Vec<EngineId> = children.map(|(&engine, _)| engine).collect();
        children.into_iter().for_each(|child| self.release_engine(child));
        self.direct(Directive::StopMain);
    }

    /// Whichever of `main` and `finally` a path is in, in any incarnation.
    pub(super) fn territory_of(&self, path: &[u64]) -> Territory<'_> {
        match path {
            [FINALLY_STEP, _, ..] if self.plans.contains_key(&FINALLY_PLAN) => {
                Territory::new(&self.plans, FINALLY_PLAN, &path[..2])
            }
            _ => Territory::new(&self.plans, 0, &[]),
        }
    }

    pub fn end_run(&mut self, outcome: Outcome) {
        let outcome = match &self.stage {
            Stage::Over => return,
            Stage::Main { has_finally: true } => return self.begin_finally(outcome),
            Stage::Finally(main) if outcome.status == Status::Succeeded => main.clone(),
            Stage::Finally(main) if main.status != Status::Succeeded => Outcome {
                message: format!("{}\n`finally` did not finish: {}", main.message, outcome.message),
                ..main.clone()
            },
            Stage::Main { .. } | Stage::Finally(_) => outcome,
        };
        self.stage = Stage::Over;
        self.direct(Directive::FlushCheckpoints);
        self.hear_out_unless_succeeded(outcome.status);
        self.dismiss_all();
        let (engine_seconds, bytes_redone) = (self.broker.engine_seconds(self.now), self.bytes_redone);
        self.direct(Directive::ShutDown(Outcome { engine_seconds, bytes_redone, ..outcome }));
    }

    /// Keeps the log whole: the commands that are stopped are heard until they are gone. After a success there are
    /// none.
    fn hear_out_unless_succeeded(&mut self, status: Status) {
        if status != Status::Succeeded {
            let at_work = self.members.iter().filter(|(_, member)| member.parent.is_some());
            self.departing.extend(at_work.map(|(&engine, _)| engine));
            self.direct(Directive::StopCommands);
        }
    }

    pub fn awaits_departures(&self) -> bool {
        !self.departing.is_empty()
    }

    pub fn abandon_departures(&mut self) {
        std::mem::take(&mut self.departing).into_iter().for_each(|engine| self.direct(Directive::Forget(engine)));
    }

    pub(super) fn on_commands_stopped(&mut self, engine: EngineId) {
        if self.departing.remove(&engine) {
            self.direct(Directive::Forget(engine));
        }
    }

    /// Puts `finally` in the place of a `main` that has ended.
    fn begin_finally(&mut self, outcome: Outcome) {
        self.hear_out_unless_succeeded(outcome.status);
        self.stop_main();
        (self.stage, self.deadline) = (Stage::Finally(outcome), self.now.checked_add(self.settings.finally_timeout));
        self.start_main();
    }

    pub(super) fn check_deadline(&mut self) {
        if self.deadline.take_if(|&mut deadline| deadline <= self.now).is_some() {
            let option = if let Stage::Finally(_) = self.stage { "--finally-timeout" } else { "--timeout" };
            self.end_run(Outcome::new(Status::OverLimit, format!("the run reached its {option}")));
        }
    }
}
