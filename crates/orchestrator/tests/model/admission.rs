//! Only the front of a line has roots, and a machine that is short of processor time costs no run its work.

use offshoot_fleet::Priority::Essential;
use offshoot_graph::Needs;
use offshoot_orchestrator::LocalOptions;
use offshoot_orchestrator::backend::{Backend, Key, Launch, Placement, Report};
use offshoot_orchestrator::parked::ParkedLine;
use offshoot_orchestrator::protocol::{Reply, Request, Session};
use offshoot_orchestrator::scheduler::Scheduler;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Machine {
    started: Vec<Key>,
    is_busy: bool,
    is_absent: bool,
}

impl Backend for Machine {
    fn start(&mut self, launch: &Launch, _passed_over: &[Needs]) -> Placement {
        if self.is_busy {
            return Placement::Busy { reason: "busy".into() };
        }
        if self.is_absent {
            return Placement::Refused { reason: "no host".into(), permanent: false };
        }
        self.started.push(launch.key);
        Placement::Started
    }

    fn stop(&mut self, _key: Key, _grace: Duration) {}
}

fn scheduler(capacity: u32) -> Scheduler<Machine> {
    Scheduler::new(&LocalOptions { capacity: Some(capacity), ..Default::default() }, Machine::default())
}

fn ask(scheduler: &mut Scheduler<Machine>, now: Duration, run: u64, engine: u64) {
    scheduler.request(now, Session(run), Request::Start { engine, needs: Needs::default(), priority: Essential });
    scheduler.tick(now);
}

fn begin(scheduler: &mut Scheduler<Machine>, now: Duration, run: u64, age: Option<Duration>) {
    assert!(scheduler.connect(now, Session(run), age.unwrap_or_default(), Duration::ZERO, [].into(), Vec::new()));
    age.inspect(|_| scheduler.note_called(Session(run), Needs::default(), true));
    ask(scheduler, now, run, 1);
}

fn line(runs: usize, oldest_age: Duration) -> Vec<ParkedLine> {
    let (runs, oldest_age_ms) = (runs as u32, oldest_age.as_millis() as u64);
    vec![ParkedLine { runs, engines: runs.into(), oldest_age_ms, ..Default::default() }]
}

/// Each run's latest word.
fn far_runs(scheduler: &mut Scheduler<Machine>) -> Vec<u64> {
    let far = |(Session(run), reply)| match reply {
        Reply::Queued { far, .. } | Reply::Refused { far, .. } => Some((run, far)),
        _ => None,
    };
    let words = BTreeMap::from_iter(std::iter::from_fn(|| scheduler.poll()).filter_map(far));
    words.into_iter().filter_map(|(run, far)| far.then_some(run)).collect()
}

#[test]
fn the_back_of_a_queue_is_far_and_so_is_a_newcomer_behind_parked_runs() {
    let mut scheduler = scheduler(1);
    (0..7).for_each(|run| begin(&mut scheduler, STEP * run as u32, run, None));
    assert_eq!(far_runs(&mut scheduler), [4, 5, 6]);

    let (mut scheduler, now) = (self::scheduler(1), STEP * 100);
    begin(&mut scheduler, Duration::ZERO, 0, None);
    scheduler.call_parked(now, "service", line(50, STEP));
    begin(&mut scheduler, now, 1, None);
    assert_eq!(far_runs(&mut scheduler), [1]);
    assert_eq!(scheduler.unmet()[&Needs::default()], 50);
    scheduler.tick(now * 3);
    assert!(scheduler.unmet().is_empty());
}

#[test]
fn only_the_front_of_the_runs_that_are_refused_keeps_its_roots() {
    let mut scheduler = scheduler(100);
    scheduler.backend.is_absent = true;
    (0..5).for_each(|run| begin(&mut scheduler, STEP * run as u32, run, None));
    assert_eq!(far_runs(&mut scheduler), [2, 3, 4]);
    for round in 1..10 {
        (0..5).rev().for_each(|run| ask(&mut scheduler, STEP * 20 * round, run, 1 + u64::from(round)));
        assert_eq!(far_runs(&mut scheduler), [2, 3, 4]);
    }
}

/// Roots take half a second to start, and runs two seconds. Some calls are lost, and two replicas report the same line.
#[test]
fn a_line_is_served_in_order_with_few_roots_and_no_idle_place() {
    const RUNS: u64 = 2000;
    const PLACES: usize = 40;
    let (mut scheduler, mut dice) = (scheduler(PLACES as u32), fastrand::Rng::with_seed(1));
    let (mut parked, mut starting, mut working) = (VecDeque::from_iter(0..RUNS), VecDeque::new(), VecDeque::new());
    let (mut now, mut served, mut roots_max) = (STEP * 100, 0, 0);
    while served < RUNS as usize {
        now += STEP;
        for _ in 0..2 {
            let calls = scheduler.call_parked(now, "service", line(parked.len(), now))[0].runs as usize;
            starting
                .extend(parked.drain(..if dice.u8(..20) == 0 { 0 } else { calls }).map(|run| (now + 5 * STEP, run)));
        }
        while let Some((_, run)) = starting.pop_front_if(|(at, _)| *at <= now) {
            begin(&mut scheduler, now, run, Some(now - Duration::from_millis(run)));
        }
        while let Some((_, key)) = working.pop_front_if(|(at, _)| *at <= now) {
            scheduler.report(now, Report::Gone { key });
        }
        scheduler.tick(now);
        working.extend(scheduler.backend.started[served..].iter().map(|&key| (now + 20 * STEP, key)));
        served = scheduler.backend.started.len();
        roots_max = roots_max.max(RUNS as usize - parked.len() - served);
    }
    assert!(scheduler.backend.started.is_sorted());
    assert!(roots_max <= 4 * PLACES, "{roots_max} roots waited");
    let floor = STEP * 20 * (RUNS as u32 / PLACES as u32);
    assert!(now - STEP * 100 < floor.mul_f64(1.03), "it took until {now:?}");
}

#[test]
fn a_wait_for_processor_time_takes_no_engine_back() {
    let mut scheduler = scheduler(100);
    (0..2).for_each(|run| begin(&mut scheduler, Duration::ZERO, run, None));
    scheduler.backend.is_busy = true;
    (0..2).for_each(|run| ask(&mut scheduler, Duration::ZERO, run, 2));
    (0..600).for_each(|step| scheduler.tick(STEP * step));
    for (_, reply) in std::iter::from_fn(|| scheduler.poll()) {
        assert!(matches!(reply, Reply::Accepted { .. } | Reply::Queued { .. }), "{reply:?}");
    }
    scheduler.backend.is_busy = false;
    scheduler.report(STEP * 600, Report::Room);
    scheduler.tick(STEP * 600);
    assert_eq!(scheduler.engines_held(), 4);
}
