//! Who may wake a dormant engine, and who may end it.

use offshoot_fleet::{DORMANCY_MAX, Priority};
use offshoot_graph::Needs;
use offshoot_orchestrator::backend::{Backend, Key, Launch, Placement, Report};
use offshoot_orchestrator::protocol::{HeldEngine, Reply, Request, Session, VERSION};
use offshoot_orchestrator::scheduler::{REAP_AFTER, Scheduler};
use offshoot_orchestrator::{LocalOptions, Sleeper};
use std::time::Duration;

const FIRST: Key = Key { session: Session(1), engine: 1 };

#[derive(Default)]
struct Stops(Vec<Key>);

impl Backend for Stops {
    fn start(&mut self, _launch: &Launch, _passed_over: &[Needs]) -> Placement {
        Placement::Started
    }

    fn stop(&mut self, key: Key, _grace: Duration) {
        self.0.push(key);
    }
}

/// It has one place.
struct Rig {
    scheduler: Scheduler<Stops>,
    now: Duration,
}

impl Rig {
    fn empty() -> Self {
        let options = LocalOptions { capacity: Some(1), ..LocalOptions::default() };
        Self { scheduler: Scheduler::new(&options, Stops::default()), now: Duration::ZERO }
    }

    fn new() -> Self {
        let mut rig = Self::empty();
        rig.connect(1, "run");
        rig.start(1, FIRST.engine, Priority::Essential);
        rig
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.scheduler.tick(self.now);
    }

    fn connect(&mut self, session: u64, run: &str) {
        self.wait(Duration::from_millis(1));
        assert!(self.scheduler.connect(self.now, Session(session), Duration::ZERO, REAP_AFTER, [].into(), Vec::new()));
        self.scheduler.identify(Session(session), run.into(), String::new());
    }

    /// Greets as a root that is older than the scheduler, and has this one engine.
    fn come_back(&mut self, engine: u64, machine: Option<Key>, spared: bool) {
        let held = vec![HeldEngine { engine, machine, spared, ..Default::default() }];
        assert!(self.scheduler.connect(self.now, FIRST.session, REAP_AFTER, REAP_AFTER, [].into(), held));
        self.scheduler.identify(FIRST.session, "run".into(), String::new());
    }

    fn find(&mut self, key: Key) {
        self.scheduler.report(self.now, Report::Found { key, needs: Needs::default() });
    }

    fn ask(&mut self, session: u64, request: Request) -> Vec<Reply> {
        self.scheduler.request(self.now, Session(session), request);
        self.wait(Duration::ZERO);
        std::iter::from_fn(|| self.scheduler.poll()).filter(|it| it.0 == Session(session)).map(|it| it.1).collect()
    }

    fn start(&mut self, session: u64, engine: u64, priority: Priority) {
        self.ask(session, Request::Start { engine, needs: Needs::default(), priority });
    }

    fn fall_dormant(&mut self) {
        self.report(false);
    }

    fn report(&mut self, is_irreplaceable: bool) {
        let sleeper = Sleeper { run: format!("run{VERSION}"), runner: FIRST.engine, machine: FIRST };
        self.scheduler.admit_dormant(self.now, sleeper, FIRST.engine, is_irreplaceable);
    }

    fn wakes(&mut self, session: u64) -> bool {
        let replies = self.ask(session, Request::Wake { engine: 7, runner: FIRST.engine, relents: false });
        self.ask(session, Request::Noted { engine: 7 });
        let is_posted = self.scheduler.poll_posting().is_some_and(|(to, posting)| (to, posting.engine) == (FIRST, 7));
        assert_eq!(matches!(replies[..], [Reply::Woken { machine: FIRST, .. }]), is_posted);
        is_posted
    }

    fn stops(&self) -> &[Key] {
        &self.scheduler.backend.0
    }
}

#[test]
fn only_its_own_run_wakes_it_even_after_the_last_roots_engines_were_reaped() {
    let mut rig = Rig::new();
    rig.scheduler.disconnect(rig.now, FIRST.session);
    rig.fall_dormant();
    rig.wait(REAP_AFTER);
    rig.connect(2, "another");
    rig.connect(3, "run");
    assert_eq!((rig.wakes(2), rig.wakes(3), rig.stops()), (false, true, &[][..]));
    rig.ask(3, Request::Release { engine: 7, unused: false, silent: false });
    assert_eq!(rig.stops(), [FIRST]);
}

#[test]
fn it_keeps_its_place_for_a_command_that_may_not_start_again() {
    for is_irreplaceable in [false, true] {
        let mut rig = Rig::new();
        rig.scheduler.disconnect(rig.now, FIRST.session);
        rig.report(is_irreplaceable);
        rig.connect(2, "another");
        rig.start(2, 1, Priority::Essential);
        rig.wait(REAP_AFTER);
        rig.connect(3, "run");
        assert_eq!((rig.stops().is_empty(), rig.wakes(3)), (is_irreplaceable, is_irreplaceable));
    }
}

#[test]
fn it_gives_way_to_a_later_root_that_could_not_thaw_its_command() {
    for (run, runners, is_kept) in
        [("run", vec![], false), ("run", vec![FIRST.engine], true), ("another", vec![], true)]
    {
        let mut rig = Rig::new();
        rig.scheduler.disconnect(rig.now, FIRST.session);
        rig.report(true);
        rig.connect(2, run);
        rig.ask(2, Request::Inherit { runners });
        rig.start(2, 1, Priority::Essential);
        assert_eq!(rig.stops().is_empty(), is_kept);
    }
}

#[test]
fn it_keeps_its_place_on_its_roots_word_before_it_has_reported() {
    let mut rig = Rig::new();
    rig.ask(1, Request::Spare { engine: FIRST.engine, is_irreplaceable: true });
    rig.connect(2, "another");
    rig.start(2, 1, Priority::Essential);
    assert_eq!(rig.stops(), []);
}

#[test]
fn it_outlasts_a_restart_and_a_posting_that_is_lost() {
    let mut rig = Rig::empty();
    rig.scheduler.report(rig.now, Report::Found { key: FIRST, needs: Needs::default() });
    rig.fall_dormant();
    rig.connect(2, "run");
    assert!(rig.wakes(2));
    rig.fall_dormant();
    assert_eq!(rig.scheduler.poll_posting().map(|(_, posting)| posting.engine), Some(7));
}

#[test]
fn it_gives_way_to_a_request_that_something_waits_for_unless_it_is_being_woken() {
    let mut rig = Rig::new();
    rig.ask(1, Request::Spare { engine: FIRST.engine, is_irreplaceable: false });
    rig.connect(2, "another");
    rig.start(2, 1, Priority::Ahead);
    rig.ask(1, Request::Wake { engine: 7, runner: FIRST.engine, relents: false });
    rig.start(2, 2, Priority::Wanted);
    assert_eq!(rig.stops(), []);
    rig.ask(1, Request::Spare { engine: 7, is_irreplaceable: false });
    assert_eq!(rig.stops(), [FIRST]);
}

#[test]
fn one_that_never_reports_gives_way_once_its_caller_relents() {
    for root in [1, 2] {
        let mut rig = Rig::new();
        rig.scheduler.report(rig.now, Report::Unaccounted { key: FIRST, reason: "its host has gone".into() });
        if root == 1 {
            rig.ask(1, Request::Spare { engine: FIRST.engine, is_irreplaceable: false });
        } else {
            rig.scheduler.disconnect(rig.now, FIRST.session);
            rig.connect(2, "run");
        }
        rig.ask(root, Request::Wake { engine: 7, runner: FIRST.engine, relents: false });
        rig.start(root, 8, Priority::Essential);
        assert_eq!(rig.stops(), []);
        let replies = rig.ask(root, Request::Wake { engine: 7, runner: FIRST.engine, relents: true });
        assert_eq!(rig.stops(), [FIRST]);
        assert!(matches!(replies[..], [Reply::Refused { engine: 7, .. }]), "{replies:?}");
    }
}

#[test]
fn a_call_for_one_that_has_not_come_back_after_a_restart_is_refused() {
    let mut rig = Rig::empty();
    rig.scheduler.gathering_time = Duration::from_secs(3);
    rig.connect(2, "run");
    assert!(rig.ask(2, Request::Wake { engine: 7, runner: FIRST.engine, relents: false }).is_empty());
    while rig.now < rig.scheduler.gathering_time {
        assert!(rig.scheduler.poll().is_none());
        rig.wait(rig.scheduler.poll_timeout().expect("it will look again") - rig.now);
    }
    assert!(matches!(rig.scheduler.poll(), Some((Session(2), Reply::Refused { engine: 7, .. }))));
}

#[test]
fn the_engine_of_a_root_that_has_gone_may_be_at_work_until_it_reports() {
    let mut rig = Rig::new();
    rig.wait(Duration::from_secs(5));
    assert_eq!(rig.scheduler.orphans_age(rig.now), None);
    rig.scheduler.disconnect(rig.now, FIRST.session);
    assert_eq!(rig.scheduler.orphans_age(rig.now), Some(Duration::from_secs(5)));
    rig.fall_dormant();
    assert_eq!(rig.scheduler.orphans_age(rig.now), None);
    rig.find(Key { session: Session(9), engine: 1 });
    assert_eq!(rig.scheduler.orphans_age(rig.now), Some(Duration::MAX));
}

#[test]
fn one_that_nobody_wakes_is_ended() {
    let mut rig = Rig::new();
    rig.ask(1, Request::Spare { engine: FIRST.engine, is_irreplaceable: false });
    rig.wait(DORMANCY_MAX);
    assert_eq!(rig.stops(), []);
    rig.wait(REAP_AFTER);
    assert_eq!(rig.stops(), [FIRST]);
}

/// That root may have been resumed from a copy of the state, while the first one lives.
#[test]
fn a_later_root_ends_it_only_once_it_is_dormant() {
    for request in [Request::Close, Request::Discard { runner: FIRST.engine }] {
        let mut rig = Rig::new();
        rig.connect(2, "run");
        rig.ask(2, request);
        assert_eq!(rig.stops(), []);
        rig.fall_dormant();
        assert_eq!(rig.stops(), [FIRST]);
    }
}

#[test]
fn one_that_was_released_with_a_grace_is_ended_when_it_reports() {
    let mut rig = Rig::new();
    rig.ask(1, Request::Release { engine: FIRST.engine, unused: false, silent: false });
    rig.fall_dormant();
    assert_eq!(rig.stops(), [FIRST; 2]);
}

#[test]
fn one_that_is_found_after_its_run_has_come_back_is_kept() {
    for (engine, machine) in [(FIRST.engine, None), (5, Some(FIRST))] {
        let mut rig = Rig::empty();
        rig.come_back(engine, machine, true);
        rig.find(FIRST);
        rig.fall_dormant();
        assert_eq!((rig.wakes(1), rig.stops()), (true, &[][..]));
    }
}

#[test]
fn one_that_was_woken_outlasts_a_restart_and_counts_once() {
    for is_found_first in [false, true] {
        let mut rig = Rig::empty();
        if is_found_first {
            rig.find(FIRST);
        }
        rig.come_back(7, Some(FIRST), false);
        rig.find(FIRST);
        assert_eq!((rig.scheduler.engines_held(), rig.stops()), (1, &[][..]));
        rig.ask(1, Request::Release { engine: 7, unused: false, silent: false });
        assert_eq!(rig.stops(), [FIRST]);
    }
}

#[test]
fn those_that_were_warm_stay_with_their_own_runs_after_a_restart() {
    let (mut rig, other) = (Rig::empty(), Key { engine: 2, ..FIRST });
    rig.find(FIRST);
    rig.find(other);
    rig.fall_dormant();
    let sleeper = Sleeper { run: format!("another{VERSION}"), runner: FIRST.engine, machine: other };
    rig.scheduler.admit_dormant(rig.now, sleeper, FIRST.engine, false);
    rig.connect(2, "another");
    rig.ask(2, Request::Close);
    rig.connect(3, "run");
    assert_eq!((rig.wakes(3), rig.stops()), (true, &[other][..]));
}
