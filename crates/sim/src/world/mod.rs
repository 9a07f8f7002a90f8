//! Drives the cores of one run, as the real driver would, on a virtual clock.

mod cache;
mod checkpoints;
mod clean_up;
mod command;
mod commands;
mod ending;
mod faults;
mod holding;
mod hosts;
mod journal;
mod machine;
mod network;
mod orchestrator;
mod parking;
mod quiet;
mod runner;
mod scene;
mod spool;
mod stalls;
mod standing;

use crate::check::{Effort, Failure, Leases, Losses, Record};
use crate::dice::Dice;
use crate::oracle::History;
use crate::scenario::{Hazard, Plant, Scenario, Weather};
use crate::storage::Storage;
use crate::{Tally, Tracer};
pub use cache::Cache;
use ending::Phase;
pub use hosts::{Host, draw_hosts};
use journal::Journal;
use machine::{Machine, Task};
pub use network::Meddling;
use network::{Letter, Network};
use offshoot_core::{EngineId, Time};
use offshoot_fleet::{Order, RunnerId};
use orchestrator::Orchestrator;
use runner::{Era, Runner, RunnerTask};
pub use scene::Scene;
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

type Checked = Result<(), Failure>;

/// Something that happens at a set time.
#[derive(Debug)]
enum Due {
    /// Dropped if the engine is gone, and held while it is frozen.
    On(EngineId, Task),
    Runner(RunnerId, RunnerTask),
    Deliver(Letter),
    /// A segment from the first has crossed to the second.
    Segment((EngineId, EngineId)),
    /// From the root with this id.
    Order(EngineId, Order),
    Boot(EngineId),
    /// The runner that this engine is to be gets its ticket.
    Revive(EngineId),
    Terminate(EngineId),
    Wake(EngineId),
    Stutter(EngineId, stalls::Stutter),
    Heal(u64),
    Ambush(Hazard, EngineId),
    StartRoot,
    CrowdEnds,
    /// This root looks whether the run is still its own.
    Look(EngineId),
}

pub struct World<'a> {
    scenario: &'a Scenario,
    weather: Weather,
    tracer: Tracer<'a>,
    tally: &'a mut Tally,
    dice: Dice,

    now: Time,
    /// Everything that has come due but timers, so that strikes fall where there is work and not where it waits.
    steps: u64,
    /// How many the program's data may take. It is worked out only for a run that takes very many.
    steps_for_data: OnceCell<u64>,
    timers_in_a_row: u64,
    /// By time, and then in the order of scheduling.
    agenda: BTreeMap<(Time, u64), Box<Due>>,
    scheduled: u64,

    machines: BTreeMap<EngineId, Machine>,
    runners: BTreeMap<RunnerId, Runner>,
    network: Network,
    hosts: hosts::Hosts,
    meddling: Meddling<'a>,
    orchestrator: Orchestrator,
    quiet: quiet::Quiet,
    holding: holding::Holding,
    parking: parking::Parking,
    storage: Storage,
    journal: Journal,
    cache: Cache,
    checkpoints: BTreeMap<offshoot_graph::StepId, checkpoints::Saved>,
    /// The newest root, alive or not.
    root: EngineId,
    incarnation: u64,
    phase: Phase,
    era: Era,
    standing: standing::Standing,

    /// The commands that a story keeps from exiting.
    lingering: BTreeSet<String>,

    record: Record,
    effort: Effort,
    /// If it is known which commands wait for which.
    losses: Option<Losses>,
    history: History,
    /// The names of the `once` commands among those, which each run starts afresh.
    once: BTreeSet<String>,
    leases: Leases,
    /// When data last moved or a fault last healed, which may be yet to come.
    progress_at: Time,
    /// The step at which the first root ended.
    length: Option<u64>,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, weather: Weather, tracer: Tracer<'a>, tally: &'a mut Tally) -> Self {
        Self {
            scenario,
            record: Record::default(),
            effort: Effort::default(),
            losses: scenario.waits_for.map(|waits_for| Losses::new(waits_for, scenario.tapes.is_some())),
            parking: parking::Parking::new(&weather),
            weather,
            tracer,
            tally,
            dice: Dice::new(scenario.seed, "world"),
            now: Time::ZERO,
            steps: 0,
            steps_for_data: OnceCell::new(),
            timers_in_a_row: 0,
            agenda: BTreeMap::new(),
            scheduled: 0,
            machines: BTreeMap::new(),
            runners: BTreeMap::new(),
            network: Network::default(),
            hosts: hosts::Hosts::new(scenario.hosts.clone()),
            meddling: Meddling::None,
            orchestrator: Orchestrator::default(),
            quiet: Default::default(),
            holding: Default::default(),
            storage: Storage::new(scenario.inputs.clone(), scenario.plant == Some(Plant::SwappedPayloads)),
            journal: Journal::default(),
            cache: Cache::default(),
            checkpoints: BTreeMap::new(),
            root: 0,
            incarnation: 0,
            phase: Phase::Down,
            era: Era::default(),
            standing: Default::default(),
            lingering: BTreeSet::new(),
            history: History::new(),
            once: BTreeSet::new(),
            leases: Leases::new(scenario.settings.lease),
            progress_at: Time::ZERO,
            length: None,
        }
    }

    pub fn with(self, meddling: Meddling<'a>) -> Self {
        Self { meddling, ..self }
    }

    /// Gives the number of steps until the first root ended.
    pub fn run(mut self) -> Result<u64, Failure> {
        let name = match self.meddling {
            Meddling::Mangle(_) => "mangled",
            _ if self.weather.is_calm() => "calm",
            _ => "stormy",
        };
        self.trace(format_args!("==== {name} run: {:?}", self.weather));
        self.count(&format!("{name} runs"));
        let result = self.run_to_end();
        let result = self.judge_lie(result);
        *self.tally.entry("steps".into()).or_default() += self.steps;
        result.map(|()| self.length.unwrap_or(self.steps)).map_err(|failure| {
            let detail = format!("in the {name} run at {:.6?}: {}", self.now, failure.detail);
            Failure { detail, ..failure }
        })
    }

    /// Lets a failure pass that a believed lie explains, and counts it.
    fn judge_lie(&mut self, result: Checked) -> Checked {
        let Some(lie) = self.record.lie.clone() else { return result };
        match result {
            Ok(()) => self.count(if lie.refused { "lies refused" } else { "lies that did no harm" }),
            Err(failure) if lie.excuses(&failure) => {
                self.trace(format_args!("excused: {failure:?}"));
                self.count(&format!("lies that broke {:?}", failure.check));
            }
            Err(failure) => return Err(Failure { detail: format!("after {lie:?}: {}", failure.detail), ..failure }),
        }
        Ok(())
    }

    fn run_to_end(&mut self) -> Checked {
        self.start_root()?;
        while self.go_on()? {}
        Ok(())
    }

    /// Takes a step, and says whether there is more to come.
    fn go_on(&mut self) -> Result<bool, Failure> {
        self.strike()?;
        let stepped = self.step()?;
        Ok(!self.is_over(stepped)?)
    }

    /// Does the next thing that is due, if there is one.
    fn step(&mut self) -> Result<bool, Failure> {
        let Some(((time, _), due)) = self.agenda.pop_first() else { return Ok(false) };
        self.now = time;
        if matches!(*due, Due::On(_, Task::Timer(_)) | Due::Runner(_, RunnerTask::Timer(_)) | Due::Look(_)) {
            self.timers_in_a_row += 1;
        } else {
            (self.steps, self.timers_in_a_row) = (self.steps + 1, 0);
        }
        match *due {
            Due::On(engine, task) => self.perform(engine, task)?,
            Due::Runner(runner, task) => self.run_runner(runner, task)?,
            Due::Revive(engine) => self.revive(engine)?,
            Due::Deliver(letter) => self.deliver(letter)?,
            Due::Segment(pair) => self.send_segment(pair),
            Due::Order(root, order) => self.take_order(root, order),
            Due::Boot(engine) => self.boot(engine)?,
            Due::Terminate(engine) => self.kill(engine, true),
            Due::Wake(engine) => self.wake(engine)?,
            Due::Stutter(engine, stutter) => self.stutter(engine, stutter)?,
            Due::Heal(partition) => self.heal(partition)?,
            Due::Ambush(hazard, victim) => self.spring(hazard, victim)?,
            Due::StartRoot => self.start_root()?,
            Due::CrowdEnds => self.end_crowd(),
            Due::Look(root) => self.look_for_fence(root)?,
        }
        self.answer_if_quiet()?;
        self.storage.lock().failure.take().map_or(Ok(true), Err)
    }

    fn at(&mut self, time: Time, due: Due) {
        self.scheduled += 1;
        self.agenda.insert((time, self.scheduled), Box::new(due));
    }

    /// A random time, at most `longest` from now.
    fn soon(&mut self, longest: Time) -> Time {
        self.now + self.dice.delay(longest)
    }

    fn later(&mut self, longest: Time, engine: EngineId, task: Task) {
        let time = self.soon(longest);
        self.at(time, Due::On(engine, task));
    }

    fn progress(&mut self) {
        self.progress_at = self.progress_at.max(self.now);
    }

    fn count(&mut self, what: &str) {
        *self.tally.entry(what.into()).or_default() += 1;
    }

    fn trace(&self, line: std::fmt::Arguments<'_>) {
        if let Some(trace) = self.tracer {
            trace(format_args!("{:.6} {line}", self.now.as_secs_f64()));
        }
    }
}
