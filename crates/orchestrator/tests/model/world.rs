//! Runs and a real scheduler on a clock that jumps from event to event.

use crate::run::{Each, Run};
use offshoot_fleet::{EngineId, Order, Policy};
use offshoot_graph::Needs;
use offshoot_orchestrator::backend::{Backend, Key, Launch, Placement, Report};
use offshoot_orchestrator::protocol::{Reply, Request, Session};
use offshoot_orchestrator::scheduler::Scheduler;
use offshoot_orchestrator::{Desk, LocalOptions};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const LATENCY: Duration = Duration::from_millis(1);
/// For a process to start, or to end.
const PROCESS_TIME: Duration = Duration::from_millis(10);
const TIME_MAX: Duration = Duration::from_secs(100_000);

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

enum Event {
    Begin(Each, Policy),
    Request(Session, Request),
    Reply(Session, Reply),
    Boot(Key),
    /// A blank engine comes to the desk.
    Report(Key),
    /// It has its ticket, and reaches its root.
    Arrive(Key),
    Gone(Key),
}

/// The back end, which also holds what is to happen.
#[derive(Default)]
pub struct Cloud {
    /// Until when every start is refused.
    pub refuses_until: Duration,
    /// Until when every engine dies as it starts.
    pub crashes_until: Duration,
    /// Until when engines are accepted, and never heard of again.
    pub swallows_until: Duration,
    /// The engines with this tag have one host, with this many places.
    pub small_host: Option<(&'static str, usize)>,
    /// The start with this number lands there too, whatever its tag.
    pub small_hosts_guest: Option<u32>,
    on_small_host: BTreeSet<Key>,
    pub starts: u32,
    pub live_peak: usize,
    /// How long each engine that has ended was paid for.
    pub charges: Vec<Duration>,
    live: BTreeMap<Key, Duration>,
    now: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    sequence: u64,
}

impl Cloud {
    fn after(&mut self, wait: Duration, event: Event) {
        self.sequence += 1;
        self.events.insert((self.now + wait, self.sequence), event);
    }
}

impl Backend for Cloud {
    fn start(&mut self, launch: &Launch, _passed_over: &[Needs]) -> Placement {
        if self.now < self.refuses_until {
            return Placement::Refused { reason: "out of stock".into(), permanent: false };
        }
        if let Some((_, places)) = self.small_host.filter(|(tag, _)| launch.needs.tags == [*tag]) {
            if self.on_small_host.len() == places {
                return Placement::Full { reason: "its host is full".into(), among: Needs::default() };
            }
            self.on_small_host.insert(launch.key);
        }
        self.on_small_host.extend((self.small_hosts_guest == Some(self.starts)).then_some(launch.key));
        self.starts += 1;
        self.live.insert(launch.key, self.now);
        self.live_peak = self.live_peak.max(self.live.len());
        if self.swallows_until <= self.now {
            self.after(
                launch.delay + PROCESS_TIME,
                if launch.desk.is_some() { Event::Report } else { Event::Boot }(launch.key),
            );
        }
        Placement::Started
    }

    fn stop(&mut self, key: Key, _grace: Duration) {
        self.after(PROCESS_TIME, Event::Gone(key));
    }

    fn holders(&self, _needs: &Needs) -> Option<BTreeSet<Key>> {
        self.small_host.map(|_| self.on_small_host.clone())
    }

    fn worth_ending(&self, needs: &Needs, _is_essential: bool) -> Option<BTreeSet<Key>> {
        self.holders(needs)
    }
}

pub struct World {
    pub scheduler: Scheduler<Cloud>,
    pub runs: Vec<Run>,
    pub ended_at: BTreeMap<usize, Duration>,
    pub orders: u32,
    asked: BTreeSet<Key>,
    /// The engine that each blank one was promised to be, and those that have been told so.
    machines: BTreeMap<Key, Key>,
    posted: BTreeSet<Key>,
    teams: &'static str,
    priorities: Vec<i32>,
    seed: u64,
}

impl World {
    pub fn new(seed: u64, options: LocalOptions) -> Self {
        let scheduler = Scheduler::new(&LocalOptions { seed: Some(seed), ..options }, Cloud::default());
        let (runs, ended_at, orders, asked, machines, posted) = Default::default();
        Self { scheduler, runs, ended_at, orders, asked, machines, posted, teams: "", priorities: Vec::new(), seed }
    }

    /// Each letter is the team of a run, oldest first.
    pub fn with_teams(self, teams: &'static str) -> Self {
        Self { teams, ..self }
    }

    /// Those of the runs, oldest first.
    pub fn with_priorities(self, priorities: &[i32]) -> Self {
        Self { priorities: priorities.into(), ..self }
    }

    pub fn with_stock(mut self, share: f64) -> Self {
        let mut desk = Desk::new(String::new()).unwrap();
        desk.session = Session(u64::MAX);
        self.scheduler.keep_stock(share, desk);
        self
    }

    pub fn with_run(mut self, start: Duration, program: &Each, policy: &Policy) -> Self {
        self.cloud().after(start, Event::Begin(program.clone(), policy.clone()));
        self
    }

    pub fn cloud(&mut self) -> &mut Cloud {
        &mut self.scheduler.backend
    }

    pub fn now(&self) -> Duration {
        self.scheduler.backend.now
    }

    /// Goes on until nothing is left to happen, checks that nothing hangs or leaks, and says when the last run ended.
    pub fn finish(&mut self) -> Duration {
        self.run_until(|world| world.now() > TIME_MAX);
        for run in &self.runs {
            let waiting: Vec<_> = run.broker.waiting().take(5).collect();
            assert!(run.outcome.is_some(), "seed {}: stuck at {:?} with {waiting:?}", self.seed, self.now());
        }
        assert_eq!((self.scheduler.engines_held(), self.cloud().live.len()), (0, 0), "seed {}", self.seed);
        *self.ended_at.values().max().unwrap()
    }

    pub fn succeed(&mut self) -> Duration {
        let end = self.finish();
        self.runs.iter().for_each(|run| assert_eq!(run.outcome, Some(Ok(())), "seed {}", self.seed));
        end
    }

    pub fn run_until(&mut self, stop: impl Fn(&Self) -> bool) {
        while !stop(self) && self.step() {}
    }

    pub fn kill(&mut self, run: usize, engine: EngineId) {
        let key = Key { session: Session(run as u64), engine };
        self.kill_machine(
            self.machines.iter().find(|(_, engine)| **engine == key).map_or(key, |(machine, _)| *machine),
        );
    }

    /// Whether it is starting, warm or at work.
    pub fn kill_any(&mut self, rng: &mut fastrand::Rng) {
        rng.choice(self.cloud().live.keys().copied()).into_iter().for_each(|key| self.kill_machine(key));
    }

    fn kill_machine(&mut self, key: Key) {
        self.scheduler
            .report(self.now(), Report::Exited { key, reason: "killed".into(), survivor: None, is_quiet: true });
        self.cloud().after(Duration::ZERO, Event::Gone(key));
    }

    /// Wakes the world then, whether or not anything else happens.
    pub fn run_to(&mut self, time: Duration) {
        let wait = time.saturating_sub(self.now());
        self.cloud().after(wait, Event::Reply(Session(0), Reply::Pong));
        self.run_until(|world| world.now() >= time);
    }

    fn step(&mut self) -> bool {
        let event = self.cloud().events.first_key_value().map(|((at, _), _)| *at);
        let timers = self.runs.iter().filter_map(|run| run.wake_at).chain(self.scheduler.poll_timeout());
        let Some(now) = timers.chain(event).min().map(|at| at.max(self.now())) else { return false };
        self.cloud().now = now;
        let mut woken: BTreeSet<_> =
            (0..self.runs.len()).filter(|&run| self.runs[run].wake_at.is_some_and(|at| at <= now)).collect();
        while let Some(entry) = self.cloud().events.first_entry().filter(|entry| entry.key().0 <= now) {
            let event = entry.remove();
            woken.extend(self.handle(now, event));
        }
        self.scheduler.tick(now);
        while let Some((session, reply)) = self.scheduler.poll() {
            self.cloud().after(LATENCY, Event::Reply(session, reply));
        }
        while let Some((machine, posting)) = self.scheduler.poll_posting() {
            let engine = self.machines[&machine];
            assert!(engine.engine == posting.engine && self.posted.insert(machine), "a machine served two runs");
            self.cloud().after(PROCESS_TIME, Event::Arrive(engine));
        }
        woken.into_iter().for_each(|run| self.step_run(now, run));
        true
    }

    /// Names the run that it concerns.
    fn handle(&mut self, now: Duration, event: Event) -> Option<usize> {
        match event {
            Event::Begin(program, policy) => {
                self.scheduler.connect(
                    now,
                    Session(self.runs.len() as u64),
                    Duration::ZERO,
                    Duration::ZERO,
                    [].into(),
                    Vec::new(),
                );
                if let Some(team) = self.teams.get(self.runs.len()..=self.runs.len()) {
                    self.scheduler.join_team(Session(self.runs.len() as u64), team);
                }
                if let Some(&priority) = self.priorities.get(self.runs.len()) {
                    self.scheduler.set_run_priority(Session(self.runs.len() as u64), priority);
                }
                self.runs.push(Run::new(now, program, policy, self.seed));
                return Some(self.runs.len() - 1);
            }
            Event::Request(session, request) => self.scheduler.request(now, session, request),
            Event::Reply(session, Reply::Machine { engine, machine }) => {
                self.machines.insert(machine, Key { session, engine });
                self.cloud().after(LATENCY, Event::Request(session, Request::Noted { engine }));
            }
            Event::Report(key) if self.cloud().live.contains_key(&key) => _ = self.scheduler.admit(now, key),
            Event::Report(_) => {}
            Event::Reply(Session(run), reply) => {
                self.runs.get_mut(run as usize)?.broker.notice(now, reply.into_notice()?);
                return Some(run as usize);
            }
            Event::Boot(key) if !self.cloud().live.contains_key(&key) => {}
            Event::Boot(key) if now < self.cloud().crashes_until => self.kill(key.session.0 as usize, key.engine),
            Event::Boot(Key { session: Session(run), engine })
            | Event::Arrive(Key { session: Session(run), engine }) => {
                self.runs[run as usize].broker.arrived(now, engine);
                self.cloud().after(LATENCY, Event::Request(Session(run), Request::Arrived { engine }));
                return Some(run as usize);
            }
            Event::Gone(key) => {
                self.cloud().on_small_host.remove(&key);
                let since = self.cloud().live.remove(&key);
                self.cloud().charges.extend(since.map(|since| now - since));
                self.scheduler.report(now, Report::Gone { key });
            }
        }
        None
    }

    fn step_run(&mut self, now: Duration, run: usize) {
        let session = Session(run as u64);
        for order in self.runs[run].step(now) {
            self.orders += 1;
            let request = match order {
                Order::Start { engine, needs, priority } if self.asked.insert(Key { session, engine }) => {
                    Request::Start { engine, needs, priority }
                }
                Order::Start { engine, priority, .. } => Request::Prioritize { engine, priority },
                Order::Unmet { engines } => Request::Unmet { engines },
                Order::Quiesce { .. } => unreachable!("no run has a second root"),
                Order::Dormancy(_) => unreachable!("no want names a runner"),
                Order::Offer { engine } => Request::Offer { engine },
                Order::Shun { engine } => Request::Shun { engine },
                Order::Arrived { engine } => Request::Arrived { engine },
                Order::Release { engine, unused, silent } => Request::Release { engine, unused, silent },
            };
            self.cloud().after(LATENCY, Event::Request(session, request));
        }
        assert!(self.runs[run].wake_at.is_none_or(|at| at > now), "seed {}: the broker would spin", self.seed);
        if self.runs[run].outcome.is_some() {
            // Only the order among teams depends on a run's goodbye.
            if !self.teams.is_empty() && !self.ended_at.contains_key(&run) {
                self.cloud().after(LATENCY, Event::Request(session, Request::Close));
            }
            self.ended_at.entry(run).or_insert(now);
        }
    }
}
