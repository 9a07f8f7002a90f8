//! A restarted orchestrator keeps to its limits while it learns what is running.

use offshoot_fleet::Priority;
use offshoot_graph::Needs;
use offshoot_orchestrator::backend::{Backend, Key, Launch, Placement, Report};
use offshoot_orchestrator::protocol::{HeldEngine, Request, Session};
use offshoot_orchestrator::scheduler::Scheduler;
use offshoot_orchestrator::{LocalOptions, Quota};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Counter(usize);

impl Backend for Counter {
    fn start(&mut self, _launch: &Launch, _passed_over: &[Needs]) -> Placement {
        self.0 += 1;
        Placement::Started
    }

    fn stop(&mut self, _key: Key, _grace: Duration) {}
}

fn gpu() -> Needs {
    Needs { tags: vec!["gpu".into()], ..Needs::default() }
}

fn with_one_gpu() -> Scheduler<Counter> {
    let options = LocalOptions { quotas: vec![Quota { among: gpu(), engines: 1 }], ..LocalOptions::default() };
    Scheduler::new(&options, Counter::default())
}

/// An older run comes back with these engines, and asks for another.
fn come_back(scheduler: &mut Scheduler<Counter>, session: Session, engines: &[u64]) {
    let held_engines =
        engines.iter().map(|&engine| HeldEngine { engine, needs: gpu(), ..Default::default() }).collect();
    assert!(scheduler.connect(Duration::ZERO, session, 60 * SECOND, SECOND, [].into(), held_engines));
    scheduler.request(
        Duration::ZERO,
        session,
        Request::Start { engine: 9, needs: gpu(), priority: Priority::Essential },
    );
    scheduler.tick(Duration::ZERO);
}

#[test]
fn a_machine_that_was_found_counts_as_the_kind_that_its_run_says() {
    let mut scheduler = with_one_gpu();
    let key = Key { session: Session(1), engine: 1 };
    scheduler.report(Duration::ZERO, Report::Found { key, needs: Needs::default() });
    come_back(&mut scheduler, key.session, &[1]);
    assert_eq!(scheduler.backend.0, 0);
}

#[test]
fn nothing_starts_until_the_others_have_had_time_to_come_back() {
    let mut scheduler = with_one_gpu();
    scheduler.gathering_time = 3 * SECOND;
    come_back(&mut scheduler, Session(1), &[]);
    let key = Key { session: Session(2), engine: 1 };
    scheduler.report(SECOND, Report::Found { key, needs: gpu() });
    scheduler.tick(4 * SECOND);
    assert_eq!(scheduler.backend.0, 0);
    scheduler.report(5 * SECOND, Report::Gone { key });
    scheduler.tick(5 * SECOND);
    assert_eq!(scheduler.backend.0, 1);
}
