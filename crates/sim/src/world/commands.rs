//! Runs an engine's commands, and keeps the history of their attempts for the oracle.

use super::command::Command;
use super::machine::{Machine, Task};
use super::runner::{RunnerTask, Started};
use super::{Checked, Due, World};
use crate::ambush::Cue;
use crate::check::{Check, Failure};
use crate::generate::CLEAN_UP;
use crate::oracle::Ending;
use crate::scenario::Plant;
use crate::script::Script;
use offshoot_core::{CommandOrder, EngineId, Event, Input, Time};
use offshoot_graph::{CommandEvent, CommandOutcome, CommandSpec};

impl World<'_> {
    pub(super) fn order_command(&mut self, engine: EngineId, id: u64, order: CommandOrder) -> Checked {
        let logs_for_ever = self.scenario.plant == Some(Plant::EndlessLogs);
        let Machine { commands, trees, unshared, .. } = self.machine(engine);
        match (order, commands.get_mut(&id)) {
            (CommandOrder::Spawn(spec), None) => self.spawn(engine, id, &spec)?,
            (CommandOrder::Unshare, _) => drop(unshared.insert(id)),
            (CommandOrder::Interrupt, Some(command)) if !command.is_running() => {}
            (CommandOrder::Stop | CommandOrder::Interrupt, Some(_)) => self.lose_command(engine, id),
            (order, Some(command)) => {
                let detail = (engine, id, std::mem::discriminant(&order));
                command.witness.see_order(&order);
                let starts = matches!(order, CommandOrder::Go);
                Failure::unless(command.obey(order), Check::Interface, "an order to a command out of turn", detail)?;
                Failure::unless(
                    command.share(trees),
                    Check::Interface,
                    "shared files that were never laid out",
                    detail,
                )?;
                if starts || command.go_if_laid_out() {
                    self.start_process(engine, id)?;
                }
            }
            (CommandOrder::LogSaved, None) if logs_for_ever => {
                let time = self.soon(self.scenario.timing.job);
                self.report_at(time, engine, id, CommandEvent::Log("more".into()));
            }
            // Its last event is still on the way.
            (_, None) => {}
        }
        self.stir(engine, id);
        Ok(())
    }

    fn spawn(&mut self, engine: EngineId, id: u64, spec: &CommandSpec) -> Checked {
        let script = Script::parse(&spec.argv);
        if let Some(tree) = spec.shared_tree {
            let is_there = !self.machine(engine).unshared.contains(&tree.id);
            Failure::unless(is_there, Check::Interface, "shared files that have been removed", &script.name)?;
            self.count(if tree.is_new { "shared files laid out" } else { "shared files used again" });
        }
        self.once.extend((spec.once || spec.live).then(|| script.name.clone()));
        self.history.entry(script.name.clone()).or_default();
        let command = Command::new(spec, script, engine, &mut self.dice);
        self.machine(engine).commands.insert(id, command);
        if spec.shared_tree.is_some_and(|tree| self.machine(engine).unmade.contains(&tree.id)) {
            self.lose_command(engine, id);
            return Ok(());
        }
        if spec.held || spec.files || spec.shared || !spec.checkpoint_files.is_empty() {
            Ok(())
        } else {
            self.start_process(engine, id)
        }
    }

    fn start_process(&mut self, engine: EngineId, id: u64) -> Checked {
        let script = self.machine(engine).commands[&id].process.script.clone();
        let attempt = self.history[&script.name].len();
        let ends_at = self.now
            + Time::from_millis(script.works_ms + if attempt == 0 { script.straggles_ms } else { 0 })
                .mul_f64(self.hosts.slowness_of(engine))
            + self.scenario.extra_work(&script.name);
        if let Some(saved) = self.machine(engine).commands[&id].saved.filter(|_| attempt > 0) {
            self.cut_off_attempts(&script.name, saved.stdout_bytes);
        }
        self.record_start(engine, &script)?;
        if let Some(runner) = self.machine(engine).runner {
            let started = Started { script: script.clone(), attempt, era: self.era, thaws: 0 };
            self.runner(runner).started.insert(id, started);
        }
        if ends_at > self.now {
            self.at(ends_at, Due::On(engine, Task::Command(id)));
        }
        let followed = script.follows.and_then(|name| self.history.get(&name)).map_or(0, Vec::len);
        let command = self.machine(engine).commands.get_mut(&id).expect("it is spawned");
        command.followed = followed;
        self.swap_checkpoint(engine, id);
        let attempts = self.history[&script.name].clone();
        self.machine(engine).commands.get_mut(&id).expect("it is spawned").start(attempt, &attempts, ends_at);
        Ok(())
    }

    /// A `live` command starts again, and has been told that so much is saved.
    fn cut_off_attempts(&mut self, name: &str, told: u64) {
        self.count(if told > 0 { "live commands carried on" } else { "live commands started afresh" });
        for ending in self.history.get_mut(name).into_iter().flatten() {
            let saved = if let Ending::CutOff { saved } = *ending { saved.min(told) } else { told };
            *ending = Ending::CutOff { saved };
        }
    }

    /// A command starts after the output whose result it waits for, and never after one that it is part of.
    pub(super) fn check_order(&self, engine: EngineId, script: &Script) -> Checked {
        let is_there = |path: &String| self.storage.lock().is_published(path);
        let is_early = script.needs.as_ref().is_some_and(|path| !is_there(path));
        Failure::unless(
            !is_early,
            Check::Acknowledged,
            "a command started before the output that it waits for",
            script,
        )?;
        let is_late = script.saved_at.as_ref().is_some_and(is_there) && !self.is_orphan(engine);
        Failure::unless(!is_late, Check::Acknowledged, "a settled command started again", script)
    }

    /// Whether the engine is an earlier root's, or has been given up.
    pub(super) fn is_orphan(&self, id: EngineId) -> bool {
        let is_given_up = |event: &Event| matches!(event, Event::EngineLost { engine, .. } | Event::EngineFinished { engine } if *engine == id);
        id < self.root || self.effort.events.iter().any(is_given_up)
    }

    /// Only `duplicate` lets a command start beside another attempt at it, even an earlier root's.
    pub(super) fn check_alone(&self, engine: EngineId, script: &Script) -> Checked {
        let is_guarded = |machine: &Machine| machine.guarded_until.is_none_or(|until| until > self.now);
        let runs_it = |machine: &Machine| {
            machine
                .commands
                .values()
                .any(|it| it.process.script.name == script.name && it.is_running() && it.has_started)
        };
        let may_race = script.duplicate || self.scenario.has_unmarked_races;
        let others = self.machines.iter().filter(|(_, machine)| is_guarded(machine) && runs_it(machine));
        let others = Vec::from_iter(others.map(|(&other, _)| other).filter(|_| !may_race));
        Failure::unless(others.is_empty(), Check::Lease, "two attempts at once", (&script.name, engine, others))
    }

    fn record_start(&mut self, engine: EngineId, script: &Script) -> Checked {
        self.check_order(engine, script)?;
        self.check_clean_up(engine, script)?;
        self.check_ending_stands(engine, &script.name)?;
        self.check_alone(engine, script)?;
        if let Some(losses) = &mut self.losses {
            losses.check_start(&script.name, engine)?;
        }
        self.era.endings += u64::from(script.name.starts_with(CLEAN_UP) && !self.is_orphan(engine));
        let attempts = self.history.entry(script.name.clone()).or_default();
        let attempt = attempts.len();
        Failure::unless(!script.once || attempt == 0, Check::Once, "a once command started twice", &script.name)?;
        // It was stopped with its readers, and a retry has since taken one of them back.
        let is_wanted_after_all =
            script.unchecked && attempts.last() == Some(&Ending::Unfinished) && !self.effort.rejections.is_empty();
        attempts.push(Ending::Unfinished);
        // An earlier root's engines have lower numbers.
        self.effort.duplicable.extend(script.duplicate.then(|| script.name.clone()));
        if engine >= self.root && !is_wanted_after_all {
            *self.effort.starts.entry(script.name.clone()).or_default() += 1;
            self.effort.places.entry(script.name.clone()).or_default().push((engine, self.effort.events.len()));
        }
        self.count(if attempt == 0 { "commands started" } else { "commands started again" });
        if attempt > 0 {
            self.cue(Cue::Restarted, engine);
        }
        Ok(())
    }

    pub(super) fn stir(&mut self, engine: EngineId, id: u64) {
        let command = self.machine(engine).commands.get_mut(&id);
        if command.is_some_and(|command| !std::mem::replace(&mut command.busy, true)) {
            self.later(self.scenario.timing.command, engine, Task::Command(id));
        }
    }

    pub(super) fn advance_command(&mut self, engine: EngineId, id: u64) -> Checked {
        let Some(command) = self.machine(engine).commands.get_mut(&id) else { return Ok(()) };
        command.busy = false;
        if command.frozen_at.is_some() {
            return Ok(());
        }
        let mut command = self.machine(engine).commands.remove(&id).expect("it is there");
        if command.is_running() {
            self.leases.holds(command.leaseholder, self.now, "a command ran without a lease")?;
        }
        let attempts = self.history.get_mut(&command.process.script.name).expect("its start was recorded");
        let rejected =
            attempts.iter().filter(|ending| matches!(ending, Ending::Rejected | Ending::Salvaged { .. })).count()
                as u64;
        let mut events = Vec::new();
        command.lingers = self.now < command.ends_at || self.lingering.contains(&command.process.script.name);
        let moved = command.advance(rejected < command.process.script.failures, &mut self.dice, &mut events);
        if command.is_rejected() && command.salvage {
            attempts[command.attempt] = Ending::Salvaged { input_digest: command.process.input_digest };
        } else if command.is_rejected() {
            attempts[command.attempt] = Ending::Rejected;
        } else if let (Some(CommandEvent::Finished(_)), true) = (events.last(), command.lacks_memory()) {
            self.count("commands out of memory");
            // It costs what a loss does.
            (self.effort.disturbed, self.record.sizes_passed) = (true, self.record.sizes_passed + 1);
        } else if let Some(CommandEvent::Finished(_)) = events.last() {
            attempts[command.attempt] =
                Ending::Accepted { input_digest: command.process.input_digest, followed: command.followed };
        }
        let finished = matches!(events.last(), Some(CommandEvent::Finished(_)));
        if finished && command.is_rejected() && command.salvage {
            self.count("failures caught");
        } else if finished && command.is_rejected() && engine >= self.root {
            *self.effort.rejections.entry(command.process.script.name.clone()).or_default() += 1;
        }
        events.into_iter().for_each(|event| self.report(engine, id, &mut command, event));
        if !finished {
            self.machine(engine).commands.insert(id, command);
            if moved {
                self.stir(engine, id);
            }
        }
        Ok(())
    }

    fn report(&mut self, engine: EngineId, id: u64, command: &mut Command, event: CommandEvent) {
        command.witness.see_event(&event);
        if event == CommandEvent::Finished(CommandOutcome::Accepted(0)) {
            self.losses.iter_mut().for_each(|losses| losses.note_success(&command.process.script.name, self.now));
            self.note_witness(&command.process.script.name, std::mem::take(&mut command.witness));
        }
        let goes_on = self.scenario.plant == Some(Plant::EndlessLogs) && matches!(event, CommandEvent::Finished(_));
        let event = if goes_on { CommandEvent::Log("more".into()) } else { event };
        command.events_at = command.events_at.max(self.soon(self.scenario.timing.job));
        self.report_at(command.events_at, engine, id, event);
    }

    fn report_at(&mut self, time: offshoot_core::Time, engine: EngineId, id: u64, event: CommandEvent) {
        let due = match self.machine(engine).runner {
            Some(runner) => Due::Runner(runner, RunnerTask::Event(id, event)),
            None => Due::On(engine, Task::Input(Input::Command { id, event })),
        };
        self.at(time, due);
    }

    /// The guard kills or freezes an engine's commands when its lease runs out, even if the engine is frozen.
    pub(super) fn guard_commands(&mut self, engine: EngineId) {
        let (now, machine) = (self.now, self.machine(engine));
        if machine.guarded_until.is_some_and(|until| until < now) {
            let commands: Vec<u64> = machine.commands.keys().copied().collect();
            for id in commands {
                if self.is_protected(engine, id) {
                    self.freeze_command(engine, id)
                } else {
                    self.lose_command(engine, id)
                }
            }
        }
    }

    /// The core has renewed its lease too late for the guard. It knows of no freeze, and would never ask for a thaw.
    pub(super) fn kill_lapsed_commands(&mut self, engine: EngineId) {
        let lapsed =
            self.machine(engine).commands.iter().filter(|(_, it)| it.frozen_at.is_some() && it.leaseholder == engine);
        Vec::from_iter(lapsed.map(|(&id, _)| id)).into_iter().for_each(|id| self.lose_command(engine, id));
    }

    pub(super) fn lose_command(&mut self, engine: EngineId, id: u64) {
        let mut command = self.machine(engine).commands.remove(&id).expect("it is running");
        self.machine(engine).unmade.extend(command.unmade_tree());
        self.report(engine, id, &mut command, CommandEvent::Finished(CommandOutcome::Lost));
    }
}
