//! Teams share the engines.

use offshoot_fleet::Priority::{self, Essential, Wanted};
use offshoot_graph::Needs;
use offshoot_orchestrator::backend::{Backend, Key, Launch, Placement, Report};
use offshoot_orchestrator::protocol::{Reply, Request, Session};
use offshoot_orchestrator::scheduler::Scheduler;
use offshoot_orchestrator::{LocalOptions, Quota};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Starts(Vec<Key>);

impl Backend for Starts {
    fn start(&mut self, launch: &Launch, _passed_over: &[Needs]) -> Placement {
        self.0.push(launch.key);
        Placement::Started
    }

    fn stop(&mut self, _key: Key, _grace: Duration) {}
}

struct Fleet {
    scheduler: Scheduler<Starts>,
    now: Duration,
    requests: u64,
}

impl Fleet {
    /// Each letter is the team of a run, oldest first.
    fn new(engines: u32, teams: &str) -> Self {
        let options = LocalOptions { quotas: vec![Quota { among: Needs::default(), engines }], ..Default::default() };
        let (mut scheduler, mut now) = (Scheduler::new(&options, Starts::default()), Duration::ZERO);
        for (session, team) in (0..).map(Session).zip(teams.chars()) {
            now += SECOND;
            assert!(scheduler.connect(now, session, Duration::ZERO, SECOND, [].into(), Vec::new()));
            scheduler.join_team(session, &team.to_string());
        }
        Self { scheduler, now, requests: 0 }
    }

    fn ask(&mut self, runs: impl IntoIterator<Item = u64>, priority: Priority) {
        for run in runs {
            self.requests += 1;
            let request = Request::Start { engine: self.requests, needs: Needs::default(), priority };
            self.scheduler.request(self.now, Session(run), request);
            self.scheduler.tick(self.now);
        }
    }

    /// Ends the engines that had these places in the order of starts.
    fn free(&mut self, starts: impl IntoIterator<Item = usize>) {
        for start in starts {
            let key = self.scheduler.backend.0[start];
            self.scheduler.report(self.now, Report::Gone { key });
            self.scheduler.tick(self.now);
        }
    }

    fn served(&self) -> Vec<u64> {
        self.scheduler.backend.0.iter().map(|key| key.session.0).collect()
    }

    /// The runs that are asked for a working engine after this long.
    fn pressed_after(&mut self, seconds: u32) -> Vec<u64> {
        self.now += seconds * SECOND;
        self.scheduler.tick(self.now);
        let is_pressing = |reply: &Reply| matches!(reply, Reply::Reclaim { up_to: Wanted | Essential, .. });
        std::iter::from_fn(|| self.scheduler.poll()).filter(|(_, it)| is_pressing(it)).map(|(run, _)| run.0).collect()
    }
}

#[test]
fn a_free_engine_goes_to_the_team_that_holds_the_fewest() {
    let mut fleet = Fleet::new(4, "aaaaaabbb");
    fleet.ask(0..9, Essential);
    fleet.free(0..4);
    assert_eq!(fleet.served(), [0, 1, 2, 3, 6, 7, 4, 5]);
}

#[test]
fn teams_take_turns_with_a_single_engine() {
    let mut fleet = Fleet::new(1, "aaabbcc");
    fleet.ask(0..7, Essential);
    fleet.free(0..6);
    assert_eq!(fleet.served(), [0, 3, 5, 1, 4, 6, 2]);
}

#[test]
fn a_run_with_part_of_its_engines_gets_the_rest_before_another_teams_backlog() {
    let mut fleet = Fleet::new(3, "abbb");
    fleet.ask([0, 0, 1, 0, 2, 3], Essential);
    fleet.free([2]);
    assert_eq!(fleet.served(), [0, 0, 1, 0]);
}

#[test]
fn an_engine_given_up_to_end_a_deadlock_goes_to_the_oldest_run() {
    let mut fleet = Fleet::new(2, "aab");
    fleet.ask([1, 2, 0, 1, 2], Essential);
    assert_eq!(fleet.pressed_after(1), [2]);
    fleet.free([1]);
    assert_eq!(fleet.served(), [1, 2, 0]);
}

#[test]
fn work_is_taken_only_from_a_team_that_holds_more() {
    let mut even = Fleet::new(6, "baaa");
    even.ask([0, 0, 0, 1, 2, 3, 1], Wanted);
    assert!(even.pressed_after(31).is_empty());

    let mut uneven = Fleet::new(6, "baa");
    uneven.ask([0, 0, 1, 1, 2, 2, 0], Wanted);
    assert_eq!(uneven.pressed_after(31), [2]);
}

#[test]
fn a_runs_priority_counts_within_its_team_and_gains_nothing_against_another() {
    for urgency in [Essential, Wanted] {
        let mut fleet = Fleet::new(1, "abaab");
        fleet.scheduler.set_run_priority(Session(2), 1);
        fleet.scheduler.set_run_priority(Session(3), 9);
        fleet.ask([0, 0, 1, 2, 3, 4], urgency);
        fleet.free(0..5);
        assert_eq!(fleet.served(), [0, 1, 3, 4, 2, 0], "{urgency:?}");
    }
}
