//! Room that is kept for a large engine, beside runs that can't give theirs back.

use offshoot_fleet::Priority;
use offshoot_graph::Needs;
use offshoot_orchestrator::LocalOptions;
use offshoot_orchestrator::backend::{Backend, Key, Launch, Placement};
use offshoot_orchestrator::protocol::{Request, Session};
use offshoot_orchestrator::scheduler::Scheduler;
use std::time::Duration;

const CORES: u64 = 4;

/// The cores of each of its engines.
#[derive(Default)]
struct Host(Vec<(Key, u64)>);

impl Backend for Host {
    fn start(&mut self, launch: &Launch, passed_over: &[Needs]) -> Placement {
        let wanted = passed_over.iter().chain([&launch.needs]).filter_map(|needs| needs.cpus);
        if wanted.chain(self.0.iter().map(|(_, cores)| *cores)).sum::<u64>() > CORES {
            return Placement::Full { reason: "full".into(), among: launch.needs.clone() };
        }
        self.0.push((launch.key, launch.needs.cpus.unwrap()));
        Placement::Started
    }

    fn stop(&mut self, _key: Key, _grace: Duration) {}
}

/// Each request has a run, the lowest being the oldest, and its cores. Gives the runs that were served in that time.
fn served_within(seconds: u64, requests: &[(u64, u64)]) -> Vec<u64> {
    let mut scheduler = Scheduler::new(&LocalOptions::default(), Host::default());
    for run in 0..3 {
        assert!(scheduler.connect(Duration::ZERO, Session(run), Duration::ZERO, Duration::ZERO, [].into(), Vec::new()));
    }
    for (engine, &(run, cores)) in (1..).zip(requests) {
        let needs = Needs { cpus: Some(cores), ..Needs::default() };
        scheduler.join_team(Session(run), &run.to_string());
        scheduler.request(
            Duration::ZERO,
            Session(run),
            Request::Start { engine, needs, priority: Priority::Essential },
        );
        scheduler.tick(Duration::ZERO);
    }
    (0..seconds * 4).for_each(|quarter| scheduler.tick(Duration::from_millis(quarter * 250)));
    scheduler.backend.0.iter().map(|(key, _)| key.session.0).collect()
}

#[test]
fn a_stuck_run_that_does_not_give_way_gets_room_that_is_kept_for_another() {
    for (holder, large, small) in [(1, 0, 2), (2, 0, 1)] {
        let requests = [(holder, 1), (large, CORES), (small, 1), (holder, 1)];
        assert_eq!(served_within(4, &requests), [holder]);
        assert_eq!(served_within(120, &requests), [holder, holder]);
    }
}

#[test]
fn a_run_that_holds_nothing_never_gets_it() {
    assert_eq!(served_within(120, &[(1, 1), (0, CORES), (2, 1)]), [1]);
}

#[test]
fn room_is_not_kept_from_the_essential_engines_of_the_run_that_waits() {
    assert_eq!(served_within(1, &[(0, 1), (0, CORES), (0, 1), (1, 1)]), [0, 0]);
}
