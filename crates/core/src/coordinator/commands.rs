//! The events about commands. Each attempt that starts finishes once, whatever becomes of its engine.

use super::Coordinator;
use crate::wire::{Begun, FromRoot};
use crate::{Action, CommandEnding, EngineId, Event, FailedStep, FailureKind, Finished, LogPlace, LogTail, Memo, Time};
use offshoot_graph::{Attachment, Findings, Tests, Usage};
use std::collections::BTreeMap;

pub(super) struct RunningCommand {
    path: Box<[u64]>,
    name: String,
    attempt: u32,
    since: Time,
    is_remembered: bool,
    once: bool,
    /// It will fail the run once its later steps have ended.
    failed_step: Option<String>,
}

/// A run that may never end remembers at least so many of its items' commands, and at most twice as many.
const REMEMBERED_COMMANDS: usize = 8192;

/// How often each command has started, by a digest of its name.
#[derive(Default)]
pub(super) struct Starts {
    outside_items: BTreeMap<u64, u32>,
    recent: BTreeMap<u64, u32>,
    older: BTreeMap<u64, u32>,
    /// How many of the recent ones were running when the oldest were last forgotten.
    carried_over: usize,
}

impl Starts {
    pub fn of(&mut self, name: &str) -> &mut u32 {
        let key = crc_fast::crc64_nvme(name.as_bytes());
        let counts = if name.contains('[') { &mut self.recent } else { &mut self.outside_items };
        counts.entry(key).or_insert_with(|| self.older.remove(&key).unwrap_or(0))
    }

    pub fn is_full(&self) -> bool {
        self.recent.len() == self.carried_over + REMEMBERED_COMMANDS
    }

    pub fn forget_oldest<'a>(&mut self, running: impl Iterator<Item = &'a RunningCommand>) {
        self.older = std::mem::take(&mut self.recent);
        running.for_each(|command| _ = self.of(&command.name));
        self.carried_over = self.recent.len();
    }
}

/// A run's message names no more earlier failures once it is this long.
const EXTENDED_MESSAGE_BYTES_MAX: usize = 2000;

impl Coordinator {
    /// `log` is the name of the command, or of the step that it has reached. Its steps are logged under its attempt.
    pub(super) fn on_command_started(&mut self, engine: EngineId, log: &str, begun: Option<Box<Begun>>) {
        *self.log_attempt(log) += 1;
        let attempt = *self.log_attempt(log);
        let Some(Begun { id, path, origin, waited, once, restarts, thawed, name, subject }) = begun.map(|it| *it)
        else {
            return;
        };
        self.on_command_finished(engine, id, CommandEnding::Stopped, None, Default::default(), None);
        self.outbox.act(Action::Event(Event::CommandStarted {
            name: name.clone(),
            attempt,
            engine,
            origin: *origin,
            waited: waited.into(),
            once: once && !restarts,
            thawed,
        }));
        let is_remembered = subject.is_some();
        if let Some(subject) = subject {
            let memo = Memo::Started { name: name.clone(), subject };
            self.outbox.act(Action::Remember((engine, id), memo));
        }
        self.commands.insert(
            (engine, id),
            RunningCommand { path, name, attempt, since: self.now, is_remembered, once, failed_step: None },
        );
    }

    pub(super) fn has_command_running_in(&self, subgraph: &[u64]) -> bool {
        self.commands.values().any(|command| command.path.starts_with(subgraph))
    }

    pub(super) fn once_commands_on(&self, engine: EngineId) -> usize {
        self.commands.range((engine, 0)..=(engine, u64::MAX)).filter(|(_, command)| command.once).count()
    }

    pub(super) fn on_step_started(&mut self, engine: EngineId, id: u64, log: &str, failed_step: Option<String>) {
        self.commands.entry((engine, id)).and_modify(|command| command.failed_step = failed_step);
        let Some(RunningCommand { name, attempt, .. }) = self.commands.get(&(engine, id)) else { return };
        let Some(step) = log.strip_prefix(name).and_then(|rest| rest.strip_prefix('/')) else { return };
        let event = Event::StepStarted { name: name.clone(), attempt: *attempt, engine, step: step.into() };
        self.outbox.act(Action::Event(event));
    }

    /// Those of the commands whose later steps are still running.
    pub(super) fn add_failed_steps(&mut self, outcome: &mut crate::Outcome) {
        for command in self.commands.values_mut() {
            if let Some(step) =
                command.failed_step.take().filter(|_| outcome.message.len() < EXTENDED_MESSAGE_BYTES_MAX)
            {
                let step = format!("{}/{step}", command.name);
                outcome.message += &format!(". `{step}` had failed too");
                outcome.failures.push(FailedStep { step, kind: FailureKind::Own, exit_code: None });
            }
        }
    }

    /// It isn't the latest attempt if a duplicate or a replacement has started since.
    pub(super) fn own_log_attempt(&self, engine: EngineId, id: u64) -> Option<u32> {
        let running = self.commands.get(&(engine, id)).map(|command| command.attempt);
        running.or_else(|| self.last_words.get(&(engine, id)).copied())
    }

    pub(super) fn on_command_finished(
        &mut self,
        engine: EngineId,
        id: u64,
        outcome: CommandEnding,
        reason: Option<String>,
        (exit_code, usage, mut findings): (Option<i64>, Usage, Box<Findings<String>>),
        finished: Option<Box<Finished>>,
    ) {
        let Some(RunningCommand { name, attempt, since, is_remembered, .. }) = self.commands.remove(&(engine, id))
        else {
            return;
        };
        if self.departing.contains(engine) {
            self.last_words.insert((engine, id), attempt);
        }
        let seconds = (self.now - since).as_micros() as f64 / 1e6;
        let masked = |text: String| String::from_utf8_lossy(&(self.mask)(text.into())).into();
        let reason = reason.map(masked);
        for text in findings.tests.iter_mut().flat_map(Tests::texts_mut) {
            *text = masked(std::mem::take(text));
        }
        if is_remembered {
            self.outbox.act(Action::Remember((engine, id), Memo::Ended { finished, tests: findings.tests.clone() }));
        }
        let event =
            Event::CommandFinished { name, attempt, engine, outcome, reason, exit_code, seconds, usage, findings };
        self.outbox.act(Action::Event(event));
    }

    pub(super) fn on_attachment(&mut self, from: super::Peer, command: u64, piece: Box<Attachment>) {
        let receipt = FromRoot::Logged { id: command, place: None };
        let running = self.commands.get(&(from.id, command)).map(|it| (it.name.clone(), it.attempt));
        let Some((name, attempt)) = running else { return self.tell(from, receipt) };
        let id = self.on_receipt(from, receipt);
        self.outbox.act(Action::Attach { id, of: (from.id, command), name, attempt, piece });
    }

    pub(super) fn on_log_tail(&mut self, from: super::Peer, command: u64, names: Vec<String>, tail: Box<LogTail>) {
        let Some(attempt) = self.own_log_attempt(from.id, command) else { return };
        let id = self.on_receipt(from, FromRoot::LogMended { id: command, place: None });
        self.outbox.act(Action::MendLog { id, names, attempt, tail });
    }

    pub fn on_logged(&mut self, id: u64, last: Option<LogPlace>) {
        if let Some((_, FromRoot::Logged { place, .. } | FromRoot::LogMended { place, .. })) =
            self.receipts.get_mut(&id)
        {
            *place = last;
        }
        self.on_saved(id);
    }

    pub(super) fn has_commands_on(&self, engine: EngineId) -> bool {
        self.commands.range((engine, 0)..=(engine, u64::MAX)).next().is_some()
    }

    /// Nothing more will be heard from this engine.
    pub(super) fn finish_commands_on(&mut self, engine: EngineId, outcome: CommandEnding) {
        let ids = Vec::from_iter(self.commands.range((engine, 0)..=(engine, u64::MAX)).map(|(&(_, id), _)| id));
        ids.into_iter().for_each(|id| self.on_command_finished(engine, id, outcome, None, Default::default(), None));
        self.last_words.extract_if((engine, 0)..=(engine, u64::MAX), |_, _| true).for_each(drop);
    }

    pub(super) fn note_unheard(&mut self, engine: EngineId) {
        self.outbox.act(Action::Remember((engine, 0), Memo::Unheard));
    }

    /// The run is over.
    pub fn finish_commands(&mut self) {
        while let Some((&(engine, _), _)) = self.commands.first_key_value() {
            self.finish_commands_on(engine, CommandEnding::Stopped);
        }
    }
}
