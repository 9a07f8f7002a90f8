//! What outlasts an engine's core: its recorder, its tapes and its frozen commands.

use super::command::Command;
use super::machine::Task;
use super::{Checked, Due, World};
use crate::ambush::Cue;
use crate::check::{Check, Failure};
use crate::oracle::Ending;
use crate::scenario::Plant;
use crate::script::Script;
use offshoot_core::{
    Clip, CommandOrder, EngineId, Input, Recorder, RecorderAction, TapeLimits, TapeNews, TapeOrder, Time,
};
use offshoot_fleet::RunnerId;
use offshoot_graph::{CommandEvent, Piece};
use std::collections::{BTreeMap, BTreeSet};

/// More than a run has faults.
const THAWS_MAX: u32 = 40;

/// These happen whether or not the runner has a core.
#[derive(Debug)]
pub enum RunnerTask {
    Event(u64, CommandEvent),
    Replay(Clip),
    /// The timer that was set for this time.
    Timer(Time),
}

/// What the checkers know of an attempt whose process has started.
#[derive(Clone, Debug)]
pub struct Started {
    pub script: Script,
    /// Its place among the attempts of its name.
    pub attempt: usize,
    pub era: Era,
    pub thaws: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Era {
    /// How often a root has ended by itself, or started a command of `finally`.
    pub endings: u64,
    /// Whether the newest root has taken a cancel. If it dies before it ends, the next needn't know.
    pub is_cancelled: bool,
}

impl Era {
    fn allows(self, start: Self) -> bool {
        !self.is_cancelled && self.endings == start.endings
    }
}

pub struct Runner {
    recorder: Recorder,
    /// The last that it has been. It is dormant if that is gone.
    pub engine: EngineId,
    dormant_since: Time,
    /// Its commands, while it is dormant.
    parked: BTreeMap<u64, Command>,
    clips: BTreeMap<Clip, Vec<Piece>>,
    protected: BTreeSet<u64>,
    pub started: BTreeMap<u64, Started>,
    /// When each command was matched, by its engine and that engine's number for it; and the one that is being ordered.
    matches: BTreeMap<(EngineId, u64), Era>,
    ordered: u64,
    timer: Option<Time>,
}

impl World<'_> {
    pub(super) fn runner(&mut self, id: RunnerId) -> &mut Runner {
        self.runners.get_mut(&id).expect("the runner is alive")
    }

    pub(super) fn add_runner(&mut self, engine: EngineId, limits: TapeLimits) {
        let (parked, clips, protected, started, matches, ordered, timer, dormant_since) = Default::default();
        let recorder = Recorder::new(engine, limits);
        self.runners.insert(
            engine,
            Runner { recorder, engine, dormant_since, parked, clips, protected, started, matches, ordered, timer },
        );
    }

    pub(super) fn attach_runner(&mut self, id: RunnerId, engine: EngineId) {
        self.runner(id).engine = engine;
        let commands = std::mem::take(&mut self.runner(id).parked);
        let numbers = Vec::from_iter(commands.keys().copied());
        (self.machine(engine).runner, self.machine(engine).commands) = (Some(id), commands);
        // Nothing but being frozen keeps them still.
        numbers.into_iter().for_each(|number| self.stir(engine, number));
    }

    pub(super) fn dormant_runners(&self) -> impl Iterator<Item = RunnerId> {
        self.runners.iter().filter(|(_, runner)| !self.machines.contains_key(&runner.engine)).map(|(&id, _)| id)
    }

    pub(super) fn is_protected(&self, engine: EngineId, command: u64) -> bool {
        self.machines[&engine].runner.is_some_and(|id| self.runners[&id].protected.contains(&command))
    }

    /// The engine's core has exited as an orphan.
    pub(super) fn orphan_runner(&mut self, id: RunnerId, engine: EngineId) -> Checked {
        let now = self.now;
        self.runner(id).recorder.on_orphaned(now);
        self.follow_recorder(id)?;
        if !self.runner(id).recorder.has_tokens() {
            self.remove(engine, true);
            return Ok(());
        }
        self.trace(format_args!("#{engine} lies dormant as runner {id}"));
        self.count("engines fell dormant");
        self.cue(Cue::Orphaned, engine);
        let (mut commands, runner) = (self.machines.remove(&engine).expect("it is alive").commands, self.runner(id));
        commands.retain(|number, _| runner.protected.contains(number));
        commands.values_mut().for_each(|command| command.busy = false);
        (runner.parked, runner.dormant_since) = (commands, now);
        self.review_desk();
        Ok(())
    }

    pub(super) fn order_recorder(&mut self, id: RunnerId, command: u64, order: CommandOrder) -> Checked {
        let order = match (order, self.scenario.plant) {
            (CommandOrder::Tape(TapeOrder::Stamp { .. }), Some(Plant::IgnoredStamps)) => return Ok(()),
            (CommandOrder::Tape(TapeOrder::Begin { token, live_from, copy_rate, .. }), Some(Plant::IgnoredStamps)) => {
                CommandOrder::Tape(TapeOrder::Begin { token, live_from, copy_rate, basis: [0; 32] })
            }
            (order, _) => order,
        };
        let now = self.now;
        self.runner(id).ordered = command;
        self.runner(id).recorder.on_order(now, command, order);
        self.follow_recorder(id)
    }

    pub(super) fn run_runner(&mut self, id: RunnerId, task: RunnerTask) -> Checked {
        let Some(engine) = self.runners.get(&id).map(|runner| runner.engine) else { return Ok(()) };
        if let Some(held) = self.machines.get_mut(&engine).and_then(|machine| machine.held.as_mut()) {
            held.push(Task::Runner(id, task));
            return Ok(());
        }
        let now = self.now;
        match task {
            RunnerTask::Event(attempt, event) => self.runner(id).recorder.on_event(now, attempt, event),
            RunnerTask::Replay(clip) => {
                let is_lost = self.dice.percent(self.weather.page_loss_percent);
                self.count(if is_lost { "clips lost" } else { "clips replayed" });
                self.progress();
                let pieces = self.runner(id).clips.get(&clip).filter(|_| !is_lost).cloned();
                self.runner(id).recorder.on_replayed(now, clip, pieces);
            }
            RunnerTask::Timer(time) if self.runner(id).timer == Some(time) => {
                self.runner(id).timer = None;
                self.runner(id).recorder.tick(now);
            }
            RunnerTask::Timer(_) => {}
        }
        self.follow_recorder(id)?;
        if !self.machines.contains_key(&engine) && !self.runner(id).recorder.has_tokens() {
            self.count("dormancies ran out");
            self.end_runner(id);
        }
        Ok(())
    }

    fn follow_recorder(&mut self, id: RunnerId) -> Checked {
        let engine = self.runner(id).engine;
        while let Some(action) = self.runner(id).recorder.poll_action() {
            if !matches!(action, RecorderAction::Input(_)) {
                self.trace(format_args!("#{engine} recorder > {action:?}"));
            }
            self.act_for_recorder(id, engine, action)?;
        }
        let runner = self.runner(id);
        let due = runner.recorder.poll_timeout();
        if due < runner.timer.unwrap_or(Time::MAX) {
            runner.timer = Some(due);
            self.at(due.max(self.now), Due::Runner(id, RunnerTask::Timer(due)));
        }
        Ok(())
    }

    fn act_for_recorder(&mut self, id: RunnerId, engine: EngineId, action: RecorderAction) -> Checked {
        match action {
            RecorderAction::Order { attempt, order } if self.machines.contains_key(&engine) => {
                self.order_command(engine, attempt, order)?;
            }
            RecorderAction::Order { attempt, order: CommandOrder::Stop } => {
                drop(self.runner(id).parked.remove(&attempt))
            }
            RecorderAction::Order { order: CommandOrder::LogSaved, .. } => {}
            RecorderAction::Order { .. } => {
                return Err(Failure::new(Check::Lease, "an order without a core", format!("{action:?}")));
            }
            RecorderAction::Input(input) => {
                if let Input::Tape(TapeNews::Matched { id: command }) = input {
                    let era = self.era;
                    self.runner(id).matches.insert((engine, command), era);
                    self.count("commands matched");
                    self.cue(Cue::Matched, engine);
                }
                self.at(self.now, Due::On(engine, Task::Input(input)));
            }
            RecorderAction::Record(clip, pieces) => drop(self.runner(id).clips.insert(clip, pieces)),
            RecorderAction::Replay(clip) => {
                let time = self.soon(self.scenario.timing.disk);
                self.at(time, Due::Runner(id, RunnerTask::Replay(clip)));
            }
            RecorderAction::Trim(first) => {
                self.runner(id).clips.retain(|&clip, _| !(Clip { number: 0, ..first }..first).contains(&clip));
                self.count("tapes trimmed");
            }
            RecorderAction::Protect { attempt } => {
                self.runner(id).protected.insert(attempt);
                self.cue(Cue::Offered, engine);
            }
            RecorderAction::Erase { attempt } => {
                self.runner(id).protected.remove(&attempt);
                self.runner(id).clips.retain(|clip, _| clip.attempt != attempt);
            }
            RecorderAction::Freeze { attempt } => self.freeze_command(engine, attempt),
            RecorderAction::Thaw { attempt } => self.thaw_command(id, engine, attempt)?,
        }
        Ok(())
    }

    pub(super) fn freeze_command(&mut self, engine: EngineId, number: u64) {
        let (now, is_planted) = (self.now, self.scenario.plant == Some(Plant::UnfrozenOrphans));
        if let Some(command) = self.machine(engine).commands.get_mut(&number).filter(|_| !is_planted) {
            command.frozen_at.get_or_insert(now);
        }
    }

    fn thaw_command(&mut self, id: RunnerId, engine: EngineId, number: u64) -> Checked {
        self.runner(id).started.entry(number).and_modify(|started| started.thaws += 1);
        let started = self.runner(id).started[&number].clone();
        let runner = &self.runners[&id];
        self.check_thaw(engine, &started, runner.matches[&(engine, runner.ordered)])?;
        self.cue(Cue::Thawed, engine);
        self.losses.iter_mut().for_each(|losses| losses.note_thaw(&started.script.name, engine, self.now));
        let (now, is_planted) = (self.now, self.scenario.plant == Some(Plant::RestartUnderTape));
        let command = self.machines.get_mut(&engine).and_then(|machine| machine.commands.get_mut(&number));
        let Some(command) = command else {
            self.count("results of dormant commands given");
            return Ok(());
        };
        command.ends_at += command.frozen_at.take().map_or(Time::ZERO, |since| now - since);
        command.leaseholder = engine;
        if let Some(attempts) = self.history.get_mut(&started.script.name).filter(|_| is_planted) {
            command.attempt = attempts.len();
            attempts.push(Ending::Unfinished);
            command.process.nonce = attempts.len() as u64;
        }
        let (ends_at, is_running) = (command.ends_at, command.is_running());
        self.count(if is_running { "commands thawed" } else { "results of dormant commands given" });
        self.at(ends_at.max(now), Due::On(engine, Task::Command(number)));
        self.stir(engine, number);
        Ok(())
    }

    /// A thaw is held to all that a start is, and to more.
    fn check_thaw(&self, engine: EngineId, started: &Started, matched: Era) -> Checked {
        self.leases.holds(engine, self.now, "a thaw after the lease")?;
        Failure::unless(started.thaws <= THAWS_MAX, Check::Liveness, "an attempt is thawed over and over", started)?;
        let is_latest = self.history[&started.script.name].len() == started.attempt + 1;
        Failure::unless(is_latest, Check::Thaw, "a thaw after a later start", started)?;
        // Leave that was given before may arrive afterwards, but none is asked for before the match.
        Failure::unless(matched.allows(started.era), Check::Thaw, "a thaw after a cancel or the run's end", started)?;
        self.check_order(engine, &started.script)?;
        self.check_alone(engine, &started.script)
    }

    /// Ends the process, whatever it is doing.
    pub(super) fn end_runner(&mut self, id: RunnerId) {
        if let Some(runner) = self.runners.remove(&id) {
            self.kill(runner.engine, true);
            self.exited(runner.engine);
            self.review_desk();
        }
    }

    /// Says whether any is left. None outlasts the limit.
    pub(super) fn check_dormant_runners(&self) -> Result<bool, Failure> {
        let limit = self.scenario.tapes.as_ref().map_or(Time::ZERO, |limits| limits.dormancy);
        let next = self.agenda.first_key_value().map_or(Time::MAX, |((time, _), _)| *time);
        let late = Vec::from_iter(self.dormant_runners().filter(|id| self.runners[id].dormant_since + limit < next));
        Failure::unless(late.is_empty(), Check::Leak, "dormancy outlasts its limit", late)?;
        Ok(self.dormant_runners().next().is_some())
    }
}
