//! Ends a run: on time, and by way of the program's `finally` if it has one.

use crate::engine::Life;
use crate::marks::{Path, Territory};
use crate::plan::PlanId;
use crate::run::Parent;
use crate::{Engine, Outcome, Status, Time};
use offshoot_graph::Value;

const FINALLY_PLAN: PlanId = 1;
/// No step of `main` has this number, so the marks of `finally` are apart from its.
const FINALLY_STEP: u64 = u32::MAX as u64;

pub(super) enum Stage {
    Main {
        has_finally: bool,
    },
    /// `main` has ended like this, but the call that ended it may still be using its frames.
    Ended(Outcome),
    Finally(Outcome),
}

pub(super) struct Ending {
    pub stage: Stage,
    /// When the stage's time is up.
    pub deadline: Option<Time>,
}

impl Engine {
    /// Starts whichever of `main` and `finally` is due.
    pub(super) fn start_main(&mut self) {
        let root = self.as_root();
        let (mut arguments, mut plan) = (root.arguments.clone(), 0);
        if let Stage::Finally(outcome) = &root.ending.stage {
            arguments.push(Value::string(outcome.status.name()));
            plan = FINALLY_PLAN;
        }
        self.as_root().main = self.start_frame(plan, Parent::Run, arguments, &[], &[]);
    }

    /// The path of an outermost frame. `finally` runs afresh in each incarnation.
    pub(crate) fn run_path(&self, plan: PlanId) -> Path {
        if plan == FINALLY_PLAN { vec![FINALLY_STEP, self.me.id] } else { Path::new() }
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

    pub(crate) fn end_run(&mut self, outcome: Outcome) {
        if self.life != Life::Running {
            return;
        }
        let stage = &mut self.as_root().ending.stage;
        let outcome = match stage {
            Stage::Main { has_finally: true } => return *stage = Stage::Ended(outcome),
            Stage::Ended(_) => return,
            Stage::Finally(main) if outcome.status == Status::Succeeded => main.clone(),
            Stage::Finally(main) if main.status != Status::Succeeded => Outcome {
                message: format!("{}\n`finally` did not finish: {}", main.message, outcome.message),
                ..main.clone()
            },
            Stage::Main { .. } | Stage::Finally(_) => outcome,
        };
        self.flush_marks();
        self.hear_out_unless_succeeded(outcome.status);
        self.dismiss_all();
        let (now, redone) = (self.now, self.redone);
        let root = self.as_root();
        let (engine_seconds, bytes_redone) = (root.broker.engine_seconds(now), root.bytes_redone.max(redone));
        self.part(Some(Outcome { engine_seconds, bytes_redone, ..outcome }));
    }

    /// After a success, no command is running.
    fn hear_out_unless_succeeded(&mut self, status: Status) {
        if status != Status::Succeeded {
            let at_work = self.as_root().members.iter().filter(|(_, member)| member.parent.is_some());
            let at_work = at_work.map(|(&engine, _)| engine).collect();
            self.hear_out(at_work);
        }
    }

    /// Puts `finally` in the place of a `main` that has ended.
    pub(crate) fn follow_ending(&mut self) {
        let Some(Ending { stage: Stage::Ended(outcome), .. }) = self.root.as_ref().map(|root| &root.ending) else {
            return;
        };
        let (stage, deadline) = (Stage::Finally(outcome.clone()), self.now.checked_add(self.settings.finally_timeout));
        self.hear_out_unless_succeeded(outcome.status);
        self.stop_main();
        self.as_root().ending = Ending { stage, deadline };
        self.start_main();
    }

    pub(super) fn check_deadline(&mut self) {
        let now = self.now;
        let ending = &mut self.as_root().ending;
        if ending.deadline.take_if(|&mut deadline| deadline <= now).is_some() {
            let option = if let Stage::Finally(_) = ending.stage { "--finally-timeout" } else { "--timeout" };
            self.end_run(Outcome::new(Status::OverLimit, format!("the run reached its {option}")));
        }
    }
}
