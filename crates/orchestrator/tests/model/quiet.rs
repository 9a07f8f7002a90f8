//! One run's roots die, hosts fall silent and the scheduler restarts. It must never say `Quiet` of an engine at work.

use offshoot_fleet::{EngineId, Priority};
use offshoot_graph::Needs;
use offshoot_orchestrator::backend::{Backend, Key, Launch, Placement, Report};
use offshoot_orchestrator::protocol::{HeldEngine, Reply, Request, Session, VERSION};
use offshoot_orchestrator::scheduler::Scheduler;
use offshoot_orchestrator::{LocalOptions, Sleeper};
use std::collections::BTreeMap;
use std::time::Duration;

const SEEDS: u64 = 3000;
const STEPS: u32 = 80;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plant {
    /// A root that greets a restarted scheduler is taken for a new one.
    CensusAfterRestart,
    /// An engine of a silent host is said to have exited.
    SilenceAsExit,
    /// An engine's exit is taken for that of its commands.
    UnseenGuard,
}

struct Process {
    /// The last that it has been.
    engine: Key,
    is_working: bool,
    is_told: bool,
    is_stopped: bool,
    /// Nothing more is heard of it, and its commands work on.
    is_cut_off: bool,
}

#[derive(Default)]
struct Machines {
    processes: BTreeMap<Key, Process>,
    reports: Vec<Report>,
}

impl Backend for Machines {
    fn start(&mut self, &Launch { key, .. }: &Launch, _passed_over: &[Needs]) -> Placement {
        let process = Process { engine: key, is_working: true, is_told: false, is_stopped: false, is_cut_off: false };
        self.processes.insert(key, process);
        Placement::Started
    }

    fn stop(&mut self, key: Key, _grace: Duration) {
        match self.processes.get_mut(&key).filter(|it| !it.is_cut_off) {
            Some(process) => process.is_stopped = true,
            None => self.reports.push(Report::Gone { key }),
        }
    }

    fn orphan(&mut self, key: Key, engine: EngineId) {
        self.processes.entry(key).and_modify(|it| it.is_told |= it.engine.engine == engine);
    }
}

struct World {
    scheduler: Scheduler<Machines>,
    rng: fastrand::Rng,
    plant: Option<Plant>,
    now: Duration,
    /// They count from 0.
    root: Session,
    held: BTreeMap<EngineId, Option<Key>>,
    last_engine: EngineId,
    is_answered: bool,
    answers: u32,
}

impl World {
    fn new(seed: u64, plant: Option<Plant>) -> Self {
        let (now, held, last_engine, is_answered, answers) = Default::default();
        let scheduler = Scheduler::new(&LocalOptions::default(), Machines::default());
        let (rng, root) = (fastrand::Rng::with_seed(seed), Session(0));
        let mut world = Self { scheduler, rng, plant, now, root, held, last_engine, is_answered, answers };
        world.greet(true);
        world
    }

    fn greet(&mut self, is_first: bool) {
        let held = |(&engine, &machine)| {
            serde_json::from_value::<HeldEngine>(
                serde_json::json!({ "engine": engine, "needs": {}, "machine": machine }),
            )
        };
        let engines = self.held.iter().map(|it| held(it).unwrap()).collect();
        assert!(self.scheduler.connect(self.now, self.root, Duration::ZERO, Duration::ZERO, [].into(), engines));
        self.scheduler.identify(self.root, "run".into(), String::new());
        if is_first || self.plant == Some(Plant::CensusAfterRestart) {
            self.scheduler.open_census(self.root);
        }
        if self.root.0 > 0 {
            self.ask(Request::Quiesce { sessions: (0..self.root.0).map(Session).collect() });
        }
    }

    fn ask(&mut self, request: Request) {
        self.scheduler.request(self.now, self.root, request);
    }

    fn new_engine(&mut self) -> EngineId {
        self.last_engine += 1;
        self.last_engine
    }

    fn pick(&mut self, suits: impl Fn(&Process) -> bool) -> Option<Key> {
        let processes = self.scheduler.backend.processes.iter().filter(|(_, it)| !it.is_cut_off && suits(it));
        self.rng.choice(Vec::from_iter(processes.map(|(&key, _)| key)))
    }

    fn process(&mut self, key: Key) -> &mut Process {
        self.scheduler.backend.processes.get_mut(&key).unwrap()
    }

    fn exit(&mut self, key: Key, is_quiet: bool) {
        let exited = Report::Exited { key, reason: String::new(), survivor: None, is_quiet };
        self.scheduler.backend.reports.extend([exited, Report::Gone { key }]);
    }

    fn act(&mut self, has_faults: bool) {
        match self.rng.u32(if has_faults { 0..43 } else { 0..40 }) {
            0..6 => {
                let engine = self.new_engine();
                self.held.insert(engine, None);
                self.ask(Request::Start { engine, needs: Needs::default(), priority: Priority::Essential });
            }
            6..10 if let Some(engine) = self.rng.choice(Vec::from_iter(self.held.keys().copied())) => {
                self.held.remove(&engine);
                self.ask(Request::Release { engine, unused: false, silent: false });
            }
            10..13 => {
                self.scheduler.disconnect(self.now, self.root);
                (self.root, self.held, self.is_answered) = (Session(self.root.0 + 1), BTreeMap::new(), false);
                self.greet(true);
            }
            13..17 if let Some(machine) = self.pick(|it| !it.is_working) => {
                let engine = self.new_engine();
                self.ask(Request::Wake { engine, runner: machine.engine, relents: false });
            }
            17..40 => self.stop_one(),
            40 if let Some(key) = self.pick(|_| true) => {
                self.process(key).is_cut_off = true;
                match self.plant {
                    Some(Plant::SilenceAsExit) => self.exit(key, true),
                    _ => self.scheduler.backend.reports.push(Report::Unaccounted { key, reason: String::new() }),
                }
            }
            41 if let Some(key) = self.pick(|_| true) => {
                self.process(key).is_cut_off = true;
                self.exit(key, self.plant == Some(Plant::UnseenGuard));
            }
            42 => {
                let machines = std::mem::take(&mut self.scheduler.backend);
                self.scheduler = Scheduler::new(&LocalOptions::default(), machines);
                let found = self.scheduler.backend.processes.iter().filter(|(_, it)| !it.is_cut_off);
                for key in Vec::from_iter(found.map(|(&key, _)| key)) {
                    self.scheduler.report(self.now, Report::Found { key, needs: Needs::default() });
                }
                self.greet(false);
            }
            _ => {}
        }
    }

    fn stop_one(&mut self) {
        let Some(key) = self.pick(|it| it.is_stopped || it.is_told && it.is_working) else { return };
        if self.process(key).is_stopped || self.rng.bool() {
            self.scheduler.backend.processes.remove(&key);
            return self.exit(key, true);
        }
        let process = self.process(key);
        (process.is_working, process.is_told) = (false, false);
        let last = process.engine.engine;
        self.scheduler.admit_dormant(
            self.now,
            Sleeper { run: format!("run{VERSION}"), runner: key.engine, machine: key },
            last,
            false,
        );
    }

    /// False after a wrong answer.
    fn settle(&mut self) -> bool {
        self.now += Duration::from_millis(10);
        for report in std::mem::take(&mut self.scheduler.backend.reports) {
            self.scheduler.report(self.now, report);
        }
        self.scheduler.tick(self.now);
        while let Some((session, reply)) = self.scheduler.poll() {
            match reply {
                _ if session != self.root => {}
                Reply::Woken { engine, machine, .. } => {
                    self.held.insert(engine, Some(machine));
                    self.ask(Request::Noted { engine });
                }
                Reply::Quiet => (self.is_answered, self.answers) = (true, self.answers + 1),
                _ => {}
            }
        }
        while let Some((machine, posting)) = self.scheduler.poll_posting() {
            let engine = Key { session: self.root, engine: posting.engine };
            self.scheduler
                .backend
                .processes
                .entry(machine)
                .and_modify(|it| (it.engine, it.is_working) = (engine, true));
        }
        let mut processes = self.scheduler.backend.processes.values();
        !(self.is_answered && processes.any(|it| it.is_working && it.engine.session < self.root))
    }

    fn run(&mut self, has_faults: bool) -> bool {
        (0..STEPS).all(|_| {
            self.act(has_faults);
            self.settle()
        })
    }
}

#[test]
fn quiet_covers_every_engine_that_earlier_roots_ever_had() {
    let mut answers = 0;
    for seed in 0..SEEDS {
        let mut world = World::new(seed, None);
        assert!(world.run(true), "seed {seed}");
        answers += u64::from(world.answers);
    }
    assert!(answers > SEEDS / 2);
}

#[test]
fn with_no_other_fault_it_is_always_said_and_no_dormant_engine_is_ended() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, None);
        assert!(world.run(false), "seed {seed}");
        for _ in 0..STEPS {
            world.stop_one();
            assert!(world.settle(), "seed {seed}");
            assert_eq!(world.pick(|it| !it.is_working && it.is_stopped), None, "seed {seed}");
        }
        assert!(world.is_answered || world.root.0 == 0, "seed {seed}");
    }
}

#[test]
fn a_wrong_quiet_is_caught() {
    for plant in [Plant::CensusAfterRestart, Plant::SilenceAsExit, Plant::UnseenGuard] {
        assert!((0..SEEDS).any(|seed| !World::new(seed, Some(plant)).run(true)), "{plant:?}");
    }
}

#[test]
fn a_root_that_is_connected_or_of_another_run_is_left_alone_and_one_that_was_called_quiet_cannot_return() {
    let mut world = World::new(0, None);
    world.ask(Request::Start { engine: 1, needs: Needs::default(), priority: Priority::Essential });
    world.settle();
    world.root = Session(1);
    world.greet(true);
    assert!(world.settle() && world.pick(|it| it.is_told).is_none());
    world.scheduler.disconnect(world.now, Session(1));
    world.scheduler.disconnect(world.now, Session(0));
    world.scheduler.connect(world.now, Session(9), Duration::ZERO, Duration::ZERO, [].into(), Vec::new());
    world.scheduler.identify(Session(9), "another".into(), String::new());
    world.scheduler.request(world.now, Session(9), Request::Quiesce { sessions: vec![Session(0)] });
    assert!(world.settle() && world.pick(|it| it.is_told).is_none());
    world.greet(false);
    assert!(world.settle() && world.pick(|it| it.is_told).is_some());
    assert!(!world.scheduler.connect(world.now, Session(0), Duration::ZERO, Duration::ZERO, [].into(), Vec::new()));
}
