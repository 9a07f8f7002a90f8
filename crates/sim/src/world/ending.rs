//! The life of a run: its roots start, crash or finish, and are resumed until nothing is left to do.

use super::orchestrator::Orchestrator;
use super::{Checked, Due, Meddling, World};
use crate::check::{self, Check, Effort, Failure};
use crate::oracle::{self, Ending};
use crate::scenario::Weather;
use offshoot_core::{Engine, EngineReport, Outcome, Request, Run, Status, Time};
use offshoot_graph::{Node, OnFailure, Op};

/// The ids of each incarnation's engines start this far from the last one's.
pub const IDS_PER_INCARNATION: u64 = 1_000_000_000;
/// A run that takes more steps is going round in circles. Ordinary runs take a few thousand.
const STEPS_MAX: u64 = 600_000;
/// Unless its program has so much data that this many steps for each window of it come to more.
const STEPS_A_WINDOW_MAX: u64 = 8;
/// Renewals come with time, and not with work. So many for each lease that has passed are no steps.
const RENEWALS_A_LEASE_MAX: u64 = 1000;
/// More than this, with nothing else between them, means that an engine spins.
const TIMERS_IN_A_ROW_MAX: u64 = 100_000;
/// A run hangs if nothing moves for this many leases, and for [`RETRY_PATIENCE`] more.
const PATIENCE_LEASES: u32 = 10;
/// Longer than the pause before asking again for a refused engine.
const RETRY_PATIENCE: Time = Time::from_secs(60);
/// A lie that reached the journal may fail each resume in the same way.
const INCARNATIONS_AFTER_A_LIE_MAX: u64 = 20;
/// Every engine must be gone this many leases after its root.
const LINGER_LEASES: u32 = 3;

#[derive(Debug)]
pub enum Phase {
    /// No root is running, and the next is due.
    Down,
    Running {
        since: Time,
    },
    /// The root has finished, and its journal is catching up.
    Closing {
        outcome: Outcome,
        age: Time,
    },
    /// The last root has gone, and the other engines should follow.
    Lingering,
    /// The run hangs, and has been asked for its status.
    Examined(Option<Vec<EngineReport>>),
}

impl Phase {
    pub fn is_closing(&self) -> bool {
        matches!(self, Self::Closing { .. })
    }

    pub fn take_status(&mut self, reports: Vec<EngineReport>) {
        if let Self::Examined(status) = self {
            *status = Some(reports);
        }
    }
}

fn keeps_going(node: &Node) -> bool {
    matches!(&node.op, Op::Command(command) if command.on_failure == OnFailure::KeepGoing)
}

impl World<'_> {
    pub(super) fn start_root(&mut self) -> Checked {
        self.root = self.incarnation * IDS_PER_INCARNATION;
        let lasting = Weather { strikes: Default::default(), ambushes: Default::default(), ..self.weather.clone() };
        let disturbed =
            !lasting.is_calm() || self.hosts.has_slow_link() || matches!(self.meddling, Meddling::Mangle(_));
        self.effort = Effort { disturbed, is_resumed: self.incarnation > 0, ..Effort::default() };
        self.incarnation += 1;
        self.era.is_cancelled = false;
        self.phase = Phase::Running { since: self.now };
        self.storage.lock().reopen();
        let scenario = self.scenario;
        let size_of = |path: &[u8]| Some(scenario.inputs.get(str::from_utf8(path).ok()?)?.len() as u64);
        let mut forecast = offshoot_fleet::forecast(&scenario.program, &scenario.arguments, &size_of);
        forecast.recall(scenario.history.past());
        let run = Run {
            ended: None,
            last_ending: self.journal.ending.clone(),
            succession: self.succession(),
            program: scenario.program.clone(),
            arguments: scenario.arguments.clone(),
            secrets: Default::default(),
            records: Box::new(self.journal.records.clone().into_iter().map(Ok)),
            forecast,
            seed: scenario.seed,
        };
        let comeback = self.parking.comeback.take();
        let replaceable = self.begin_hold();
        self.launch(self.root, |setup, now| {
            let mut root = Engine::root_as(setup, run, replaceable(now), now)?;
            // As with real roots, only one that something will call back may park.
            if scenario.is_served || scenario.meets_crowds {
                root.allow_parking(comeback);
            }
            Ok(root)
        })?;
        self.tell_of_silence();
        Ok(())
    }

    pub(super) fn crash_root(&mut self, power_lost: bool) {
        self.kill(self.root, !power_lost);
        self.journal.crash();
        if power_lost {
            self.journal.lose_power(&mut self.dice);
            self.storage.lock().lose_power(&mut self.dice);
        }
        self.resume();
    }

    fn resume(&mut self) {
        self.count("resumes");
        self.parking.forget_wait();
        let lease = self.scenario.settings.lease;
        let time = self.soon(if self.scenario.is_served { lease / 8 } else { lease * 2 });
        self.resume_at(time);
    }

    pub(super) fn resume_at(&mut self, time: Time) {
        self.note_roots_exit();
        self.phase = Phase::Down;
        self.record.destruction = true;
        let starving = self.orchestrator.starving && self.weather.deadline.is_some();
        self.orchestrator = Orchestrator::default();
        self.orchestrator.starving = starving;
        self.at(time, Due::StartRoot);
    }

    pub(super) fn finish(&mut self, outcome: Outcome) {
        self.length.get_or_insert(self.steps);
        self.era.endings += 1;
        if outcome.status == Status::NoEngine {
            // What earlier roots have left may thaw after that.
            let inherited = self.runners.range_mut(..self.root).flat_map(|(_, runner)| runner.started.values_mut());
            inherited.for_each(|started| started.era.endings += 1);
        }
        let past = self.machines.get(&self.root).and_then(|root| root.core.experience(false));
        past.into_iter().for_each(|past| self.scenario.history.learn(self.scenario.seed, past));
        self.count(&format!("ended as {:?}", outcome.status));
        self.remove(self.root, true);
        self.close_session();
        if let Phase::Running { since } = self.phase {
            self.phase = Phase::Closing { outcome, age: self.now - since };
        }
    }

    /// `stepped` is false if nothing at all was due.
    pub(super) fn is_over(&mut self, stepped: bool) -> Result<bool, Failure> {
        let lease = self.scenario.settings.lease;
        let idle = if stepped { self.now.saturating_sub(self.progress_at) } else { Time::MAX };
        let has_dormant_runners = self.check_dormant_runners()?;
        // If nobody says that a `once` command's runner is gone, the root waits for as long as it could lie dormant.
        let awaits_dead_runner = self.orchestrator.awaited_runners().any(|it| !self.runners.contains_key(&it));
        let dormancy = if awaits_dead_runner && self.weather.deadline.is_none() {
            offshoot_fleet::DORMANCY_MAX
        } else {
            Time::ZERO
        };
        let renewals_max = (self.now.div_duration_f64(lease) as u64).saturating_mul(RENEWALS_A_LEASE_MAX);
        let steps = self.steps.saturating_sub(self.network.renewals.min(renewals_max));
        match &self.phase {
            Phase::Lingering if has_dormant_runners => {}
            Phase::Closing { outcome, age } if !self.journal.busy => self.close(&outcome.clone(), *age)?,
            Phase::Lingering if idle > lease * LINGER_LEASES => return self.check_leaks().map(|()| true),
            _ if self.timers_in_a_row > TIMERS_IN_A_ROW_MAX => {
                return Err(self.examine(Check::Liveness, check::SPINNING));
            }
            _ if steps > STEPS_MAX && steps > *self.steps_for_data.get_or_init(|| self.count_steps_for_data()) => {
                return Err(self.examine(Check::Liveness, "the run goes round in circles"));
            }
            _ if idle
                > self.weather.deadline.unwrap_or_default() + lease * PATIENCE_LEASES + RETRY_PATIENCE + dormancy =>
            {
                return Err(if self.weather.deadline.is_some() && self.orchestrator.has_denied {
                    self.examine(Check::Deadline, "the run waits past the deadline")
                } else {
                    self.examine(Check::Liveness, "the run hangs")
                });
            }
            _ => {}
        }
        Ok(false)
    }

    /// It comes from the reference interpreter, so nothing that the core does can raise it.
    fn count_steps_for_data(&self) -> u64 {
        let windows = oracle::likeliest(self.scenario, &self.history).map_or(0, |reference| reference.windows);
        self.trace(format_args!("!! the program's data fills {windows} windows"));
        windows * STEPS_A_WINDOW_MAX
    }

    fn close(&mut self, outcome: &Outcome, age: Time) -> Checked {
        self.record.kept_going = self.scenario.program.graphs.iter().flat_map(|graph| &graph.nodes).any(keeps_going)
            && self.history.values().flatten().any(|ending| *ending == Ending::Rejected);
        self.check_nothing_was_given_up(outcome)?;
        if let Some(shortfall) = outcome.parked.as_ref().and_then(|parked| parked.shortfall.clone()) {
            check::outputs(self.scenario, &self.history, &self.storage.lock(), false)?;
            self.park(shortfall);
            return Ok(());
        }
        let age = age + self.parking.waited;
        let is_foretold = self.record.foretold == Some(outcome.status);
        // The faults that explain it were those of an earlier root.
        if !is_foretold && !outcome.is_recalled {
            check::ending(outcome, self.scenario, &self.weather, &self.record, &self.storage.lock(), age)?;
        }
        self.record.outcomes.push(outcome.clone());
        let succeeded = outcome.status == Status::Succeeded || check::is_refusal(outcome);
        let reference = check::outputs(self.scenario, &self.history, &self.storage.lock(), succeeded)?;
        self.effort.check(outcome, &reference)?;
        let bystanders = check::bystanders(self.scenario, &self.history, &self.effort, self.root)?;
        (0..bystanders).for_each(|_| self.count("commands spared by losses"));
        self.check_cleaned_up(outcome)?;
        if self.record.lie.is_none() {
            check::events(&self.effort.events, outcome)?;
        }
        self.progress();
        if !succeeded && !is_foretold && !check::blames_once_command(outcome, self.scenario) {
            let is_hopeless = self.record.lie.is_some() && self.incarnation > INCARNATIONS_AFTER_A_LIE_MAX;
            Failure::unless(!is_hopeless, Check::Status, "every resume fails", outcome)?;
            // The user mends what ended the run, and resumes it. Strikes that are still to come stay.
            let Weather { strikes, ambushes, .. } = std::mem::take(&mut self.weather);
            self.weather = Weather { strikes, ambushes, ..Weather::calm() };
            self.note_resume_by_hand();
            self.resume();
            return Ok(());
        }
        if succeeded {
            let agrees = reference.refused == check::is_refusal(outcome);
            Failure::unless(agrees, Check::Status, "a `fail` was missed or made up", outcome)?;
            check::memory(&self.scenario.settings.limits, &reference, self.record.peak_buffered_bytes)?;
        }
        self.weather.strikes.clear();
        self.phase = Phase::Lingering;
        Ok(())
    }

    /// An engine that never reached its root has no lease to run out, and is the orchestrator's to end.
    fn check_leaks(&self) -> Checked {
        let alive: Vec<_> = self.machines.iter().filter(|(_, machine)| machine.greeted).map(|(id, _)| id).collect();
        Failure::unless(alive.is_empty(), Check::Leak, "engines outlive the run", alive)?;
        let open = self.orchestrator.open();
        Failure::unless(open.is_empty(), Check::Leak, "engines were never released", open)
    }

    /// Asks a run that won't end for its status.
    fn examine(&mut self, check: Check, summary: &str) -> Failure {
        self.trace(format_args!("!! {summary}: nothing has moved since {:.6?}", self.progress_at));
        let mut detail = format!("nothing has moved since {:.6?}", self.progress_at);
        self.phase = Phase::Examined(None);
        let (until, last_step) = (self.now + self.scenario.settings.lease * 2, self.scheduled + STEPS_MAX);
        let mut going = self.ask(Request::Status).is_ok();
        while going && matches!(self.phase, Phase::Examined(None)) {
            going = self.step().unwrap_or(false) && self.now < until && self.scheduled < last_step;
        }
        let Phase::Examined(Some(reports)) = &self.phase else {
            return Failure::new(check, summary, detail + ", and the root gives no status");
        };
        for EngineReport { engine, parent, answered, buffered_bytes, spooled_bytes, parts, .. } in reports {
            let silence = if *answered { "" } else { ", no answer" };
            detail +=
                &format!("\n#{engine} under {parent:?}: {buffered_bytes} buffered, {spooled_bytes} spooled{silence}");
            for part in parts {
                detail +=
                    &format!("\n    {}: {:?}, {} in, {} out", part.name, part.wait, part.bytes_in, part.bytes_out);
            }
        }
        Failure::new(check, summary, detail)
    }
}
