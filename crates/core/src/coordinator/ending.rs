//! Ends a run: on time, and by way of the program's `finally` if it has one.
//!
//! `finally` is told how the run ends, so it starts only when nothing else can change that: the commands of `main` are
//! gone, its outputs are out, and the run is still this root's. From then on, no failure but its own can stop it.

use super::{Coordinator, Directive};
use crate::checkpoints::{Path, Territory};
use crate::execution::Storing;
use crate::plan::{Contents, PlanId, Step};
use crate::wire::FromRoot;
use crate::{Action, EngineId, FailureKind, JournalOrder, Outcome, Status, Time};
use offshoot_graph::Value;
use offshoot_treatment::Fault;
use std::collections::BTreeSet;

/// How long after the grace period the last of a log may take to arrive.
pub(crate) const LOG_DELIVERY_MAX: Time = Time::from_millis(500);
/// The longest that a failed run spends on settling what had finished.
const WINDING_UP_MAX: Time = Time::from_secs(5);
/// How long the last output of a `live` command is given to get from the store to its sinks.
const LIVE_DELIVERY: Time = Time::from_millis(500);

const REASON_BYTES_MAX: usize = 8 << 10;
const FINALLY_PLAN: PlanId = 1;
/// No step of `main` has this number, so the checkpoints of `finally` are apart from its.
pub(crate) const FINALLY_STEP: u64 = u32::MAX as u64;

/// `main` is ending, and what its `once` and `live` commands have given is being saved.
#[derive(Default)]
pub(super) struct Saving {
    /// Those that have yet to say that it is.
    engines: BTreeSet<EngineId>,
    pub lingers_until: Option<Time>,
    was_cancelled: bool,
    is_interrupted: bool,
    /// Whether the run has reached its `--timeout`.
    is_overdue: bool,
}

pub(super) enum Stage {
    Main {
        has_finally: bool,
    },
    /// `main` has ended like this, and `finally` comes next.
    Stopping {
        main: Outcome,
        /// The id of the [`JournalOrder::Conclude`] that it waits for, once the commands are gone.
        concluding: Option<u64>,
        was_cancelled: bool,
    },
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
            let reason = if outcome.status == Status::Succeeded { "" } else { &outcome.message };
            let texts = [outcome.subgraph.as_deref().unwrap_or_default(), reason, outcome.status.name()];
            arguments.push(Value::Record(texts.map(|text| self.for_finally(text)).into()));
            (plan, path) = (FINALLY_PLAN, vec![FINALLY_STEP, self.outbox.me.id]);
        }
        self.direct(Directive::StartMain { plan, path, arguments });
    }

    /// It may be posted anywhere, and must fit in a command's variable.
    fn for_finally(&self, text: &str) -> Value {
        let masked = (self.mask)(text.to_owned().into());
        let text = String::from_utf8_lossy(&masked).replace('\0', "");
        Value::string(&text[..text.floor_char_boundary(REASON_BYTES_MAX)])
    }

    /// Drops the outermost frame, and lets go of every engine that works for it.
    pub(super) fn stop_main(&mut self) {
        self.direct(Directive::FlushCheckpoints);
        // The engines go first, so that they stop their commands before they hear that their work is dropped.
        let children = self.members.iter().filter(|(_, member)| member.parent == Some(self.outbox.me.id));
        let children: Vec<EngineId> = children.map(|(&engine, _)| engine).collect();
        children.into_iter().for_each(|child| self.release_engine(child, true));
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

    /// Ends `main` or `finally`, for a cause within it.
    pub fn end_run(&mut self, outcome: Outcome) {
        match &self.stage {
            Stage::Main { .. } if self.is_winding_up() => {}
            // Neither `resume` nor `--reuse` should have to build again because a test failed at once.
            Stage::Main { .. } if is_programs_own(&outcome) && self.once.engines().is_empty() => {
                self.fail_by(outcome, self.now + WINDING_UP_MAX);
                self.direct(Directive::WindUp);
            }
            _ if outcome.status == Status::Succeeded => self.end_now(outcome),
            _ => self.save_and_end(outcome),
        }
    }

    /// Ends it once the output that can't be made again is saved, or at once if that has begun.
    fn save_and_end(&mut self, outcome: Outcome) {
        let mut engines = self.once.engines();
        engines.retain(|engine| self.members.contains_key(engine));
        if engines.is_empty() || self.is_winding_up() || !matches!(self.stage, Stage::Main { .. }) {
            return self.end_now(outcome);
        }
        self.fail_by(outcome, self.saving_deadline());
        self.saving = Some(Saving { engines, ..Saving::default() });
        let at_work = self.members.values().filter(|member| member.parent.is_some()).map(|member| member.peer);
        Vec::from_iter(at_work).into_iter().for_each(|to| self.tell(to, FromRoot::SaveLastOutput));
        self.review_quota();
        self.spend_all_tokens();
        self.direct(Directive::SaveLastOutput);
        self.direct(Directive::WindUp);
    }

    fn fail_by(&mut self, outcome: Outcome, deadline: Time) {
        let outcome = self.with_failures(outcome);
        self.note_if_standing(&outcome);
        self.failure = Some((outcome, deadline));
    }

    fn saving_deadline(&self) -> Time {
        self.now + self.settings.grace + WINDING_UP_MAX
    }

    /// That output is waited for as long as it keeps coming. It has an end, since its commands end with their grace.
    /// Until `--timeout`, so is a store that has yet to answer, and a silent engine, which answers or is lost.
    pub fn follow_saving(&mut self, storing: Storing) {
        let Some(saving) = &self.saving else { return };
        let is_held_up = storing == Storing::Writing
            || self.once.last_commit.is_some()
            || saving.engines.iter().any(|it| self.members.get(it).is_some_and(|member| member.is_silent));
        if storing == Storing::Advanced || (is_held_up && !saving.is_overdue) {
            let deadline = self.saving_deadline();
            self.failure.iter_mut().for_each(|(_, until)| *until = deadline);
        }
    }

    pub(super) fn on_last_output_saved(&mut self, engine: EngineId, had_live_command: bool) {
        if let Some(saving) = &mut self.saving
            && saving.engines.remove(&engine)
            && had_live_command
        {
            saving.lingers_until = Some(self.now + LIVE_DELIVERY);
        }
    }

    pub fn may_finish_winding_up(&self) -> bool {
        let is_over = |saving: &Saving| {
            saving.lingers_until.is_none() && !saving.engines.iter().any(|it| self.members.contains_key(it))
        };
        self.is_winding_up() && self.saving.as_ref().is_none_or(is_over)
    }

    /// Whether a commit may have failed, so that the root's would never all be answered.
    pub fn is_interrupted(&self) -> bool {
        self.saving.as_ref().is_some_and(|saving| saving.is_interrupted)
    }

    pub fn is_winding_up(&self) -> bool {
        self.failure.is_some()
    }

    pub fn finish_winding_up(&mut self) {
        self.failure.take().into_iter().for_each(|(outcome, _)| self.end_now(outcome));
    }

    fn end_now(&mut self, outcome: Outcome) {
        let outcome = self.failure.take().map_or(outcome, |(first, _)| first);
        let outcome = self.with_failures(outcome);
        if matches!(self.stage, Stage::Main { .. }) {
            self.note_if_standing(&outcome);
        }
        let was_cancelled = self.saving.take().is_some_and(|saving| saving.was_cancelled);
        self.announce_jobs();
        if is_programs_own(&outcome) || matches!(outcome.kind, FailureKind::Own | FailureKind::Input) {
            self.direct(Directive::CloseJobs(outcome.failures.iter().map(|it| it.step.clone()).collect()));
        }
        match &self.stage {
            Stage::Over | Stage::Stopping { .. } => {}
            Stage::Main { has_finally: true } => self.stop_for_finally(outcome, was_cancelled),
            Stage::Main { has_finally: false } => self.shut_down(outcome),
            Stage::Finally(main) if outcome.status == Status::Succeeded => self.shut_down(main.clone()),
            Stage::Finally(main) => self.shut_down(unfinished(main, outcome)),
        }
    }

    /// Ends `main` for a cause outside it. That also spoils a success of which `finally` hasn't been told.
    pub fn interrupt(&mut self, outcome: Outcome) {
        match &mut self.stage {
            Stage::Main { .. } => {
                if self.saving.is_none() {
                    self.save_and_end(outcome);
                }
                self.saving.iter_mut().for_each(|saving| saving.is_interrupted = true);
            }
            Stage::Stopping { main, concluding, .. } if main.status == Status::Succeeded => {
                (*main, *concluding) = (outcome, None);
            }
            _ => {}
        }
    }

    /// An `impatient` cancel ends the run at once if it is the second, or finds `finally` running.
    pub(super) fn cancel(&mut self, impatient: bool) {
        let outcome = Outcome::new(Status::Cancelled, "the run was cancelled");
        match &self.stage {
            Stage::Finally(main) | Stage::Stopping { main, was_cancelled: true, .. } if impatient => {
                self.shut_down(unfinished(main, outcome));
            }
            Stage::Main { .. } => match &self.saving {
                None => self.save_and_end(outcome),
                Some(Saving { was_cancelled: true, .. }) if impatient => {
                    self.end_now(outcome);
                    if self.awaits_finally() {
                        self.cancel(true);
                    }
                }
                Some(_) => {}
            },
            _ => self.interrupt(outcome),
        }
        if let Stage::Stopping { was_cancelled, .. } = &mut self.stage {
            *was_cancelled = true;
        }
        self.saving.iter_mut().for_each(|saving| saving.was_cancelled = true);
    }

    pub fn on_journalled(&mut self, id: u64, result: Result<(), Fault>) {
        let is_conclusion = matches!(self.stage, Stage::Stopping { concluding, .. } if concluding == Some(id));
        self.once.last_commit.take_if(|last| *last == id);
        // No later root needs the records of `finally`, so it carries on without a journal that has failed.
        if result.is_ok() || matches!(self.stage, Stage::Finally(_)) {
            self.on_saved(id);
        }
        if let Err(fault) = result {
            self.interrupt(fault.into());
        }
        if is_conclusion && let Stage::Stopping { main, concluding: Some(_), .. } = &self.stage {
            let may_be_undone = main.status != Status::Succeeded && self.may_finally_undo();
            if !matches!(main.status, Status::Succeeded | Status::Cancelled) {
                self.standing_failure = Some(Outcome { may_be_undone, ..main.clone() });
            }
            self.stage = Stage::Finally(Outcome { may_be_undone, ..main.clone() });
            self.deadline = self.now.checked_add(self.settings.finally_timeout);
            self.start_main();
        }
    }

    /// Nothing tells what the commands of `finally` do.
    fn may_finally_undo(&self) -> bool {
        let has_commands = |step: &&Step| step.contents.has(Contents::COMMAND);
        let mut steps = self.plans.values().flat_map(|plan| plan.own_steps()).filter(has_commands);
        self.plans[&FINALLY_PLAN].own_steps().any(|step| has_commands(&step))
            && steps.any(|step| !step.node.blocks.is_empty())
    }

    fn shut_down(&mut self, outcome: Outcome) {
        self.stage = Stage::Over;
        Vec::from_iter(self.members.keys().copied()).into_iter().for_each(|engine| self.stop_granting(engine));
        self.spend_tokens_at_end(outcome.status);
        self.direct(Directive::FlushCheckpoints);
        // The log is kept whole: the commands that are stopped are heard until they are gone.
        let patience = self.settings.lease.min(self.settings.grace + LOG_DELIVERY_MAX);
        if outcome.status != Status::Succeeded {
            let at_work = self.members.iter().filter(|(_, member)| member.parent.is_some());
            for engine in Vec::from_iter(at_work.map(|(&engine, _)| engine)) {
                self.departing.insert(engine, Time::MAX);
                self.follow_orphan(engine, self.now + self.settings.lease);
            }
        } else {
            let silent = self.members.iter().filter(|(_, member)| member.is_silent);
            Vec::from_iter(silent.map(|(&engine, _)| engine))
                .into_iter()
                .for_each(|engine| self.on_release(engine, false));
        }
        self.departing.limit(self.now + patience);
        self.direct(Directive::StopCommands);
        self.dismiss_all();
        let (engine_seconds, bytes_redone) = (self.broker.engine_seconds(self.now), self.bytes_redone);
        self.direct(Directive::ShutDown(Outcome { engine_seconds, bytes_redone, ..outcome }));
    }

    fn stop_for_finally(&mut self, main: Outcome, was_cancelled: bool) {
        (self.stage, self.deadline) = (Stage::Stopping { main, concluding: None, was_cancelled }, None);
        self.spend_all_tokens();
        self.direct(Directive::StopCommands);
        self.stop_main();
    }

    /// For a run whose `main` isn't to go on. The last root's engines may have a lease left.
    pub(super) fn start_ended(&mut self, main: Outcome) {
        self.standing_failure = Some(main.clone()).filter(Outcome::stands);
        if self.awaits_finally() {
            (self.stage, self.deadline) = (Stage::Stopping { main, concluding: None, was_cancelled: false }, None);
            self.spend_all_tokens();
            self.expect_orphans();
        } else {
            self.shut_down(main);
        }
    }

    pub fn outcome_before_finally(&self) -> Option<&Outcome> {
        if let Stage::Stopping { main, .. } = &self.stage { Some(main) } else { None }
    }

    fn awaits_finally(&self) -> bool {
        matches!(self.stage, Stage::Main { has_finally: true } | Stage::Stopping { .. })
    }

    /// Has `finally` wait for the commands of an engine that is let go. None outlasts its lease, which ends here.
    /// One that another engine lets go, or whose work was cut short, is heard out anyway: its own word of a command may come later.
    pub(super) fn expect_departure(&mut self, engine: EngineId, parent: EngineId, is_cut_short: bool) {
        if self.awaits_finally() || self.has_commands_on(engine) || parent != self.outbox.me.id || is_cut_short {
            self.departing.insert(engine, self.now + self.settings.lease);
        }
    }

    /// A silent engine is ended at once: it isn't waited for only to hear the end of a log.
    pub(super) fn on_release(&mut self, engine: EngineId, is_awaited: bool) {
        let is_written_off = !self.awaits_finally() && self.members.get(&engine).is_some_and(|it| it.is_silent);
        if is_written_off {
            self.broker.write_off(engine);
        }
        self.release_engine(engine, is_awaited);
        if is_written_off {
            self.note_unheard(engine);
            self.on_commands_stopped(engine);
        }
    }

    /// Has `finally` wait for engines that are given up with their parent, and that nobody hears from again.
    pub(super) fn expect_orphans(&mut self) {
        if self.awaits_finally() {
            self.orphans_until = Some(self.now + self.settings.lease);
        }
    }

    /// When it next stops waiting for a departing engine, if there is any.
    pub fn departure_deadline(&self) -> Option<Time> {
        self.departing.earliest()
    }

    pub fn abandon_late_departures(&mut self) {
        while let Some(engine) = self.departing.pop_due(self.now) {
            self.note_unheard(engine);
            self.direct(Directive::Forget(engine));
        }
    }

    pub(super) fn on_commands_stopped(&mut self, engine: EngineId) {
        if self.departing.remove(engine).is_some() {
            self.finish_commands_on(engine, crate::CommandEnding::Stopped);
            self.direct(Directive::Forget(engine));
        }
    }

    /// Call it when the root has no stopped commands of its own left. Says whether it did anything.
    pub fn conclude_if_quiet(&mut self) -> bool {
        let Stage::Stopping { main, concluding: concluding @ None, .. } = &mut self.stage else { return false };
        if self.departing.earliest().is_some() || self.orphans_until.is_some() || self.orphans.are_of_earlier_root() {
            return false;
        }
        let (id, main) = (*concluding.insert(self.outbox.new_id()), main.clone());
        self.outbox.act(Action::Journal(JournalOrder::Conclude { id, ending: self.ending(main) }));
        true
    }

    pub(super) fn check_deadline(&mut self) {
        self.orphans_until.take_if(|&mut until| until <= self.now);
        if let Some(saving) = &mut self.saving {
            saving.lingers_until.take_if(|&mut until| until <= self.now);
        }
        if let Some((outcome, _)) = self.failure.as_mut().filter(|(_, until)| *until <= self.now) {
            if self.saving.as_ref().is_some_and(|saving| saving.engines.iter().any(|it| self.members.contains_key(it)))
            {
                outcome.message += "\nThe last output of a `once` or `live` command couldn't be saved in time";
            }
            self.finish_winding_up();
        }
        if self.deadline.take_if(|&mut deadline| deadline <= self.now).is_some() {
            let option = if let Stage::Finally(_) = self.stage { "--finally-timeout" } else { "--timeout" };
            if self.saving.is_none() {
                self.save_and_end(Outcome::new(Status::OverLimit, format!("the run reached its {option}")));
            }
            self.saving.iter_mut().for_each(|saving| saving.is_overdue = true);
        }
    }
}

fn is_programs_own(outcome: &Outcome) -> bool {
    outcome.status == Status::Failed && (outcome.exit_code.is_some() || outcome.recurs)
}

/// How a run ends if its `finally` is stopped by `cause`.
fn unfinished(main: &Outcome, cause: Outcome) -> Outcome {
    let outcome = match main.status {
        Status::Succeeded => cause,
        _ => Outcome {
            message: format!("{}\n`finally` did not finish: {}", main.message, cause.message),
            failures: [&main.failures[..], &cause.failures].concat(),
            ..main.clone()
        },
    };
    Outcome { is_finally_unfinished: true, ..outcome }
}
