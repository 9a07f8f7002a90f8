//! The critical path of runs whose answer is known.

use offshoot_core::{Awaited, CommandEnding, CriticalPath, Dependency, Event, Origin, Spent, Status, Time, Timeline};
use offshoot_sim::{Scene, Story};

fn path_of(run: &mut Scene<'_>) -> CriticalPath {
    run.finish();
    let mut timeline = Timeline::default();
    timeline.start_root(0.0);
    for (time, event) in run.event_times().iter().map(Time::as_secs_f64).zip(run.events().iter().cloned()) {
        match event {
            Event::CommandStarted { name, attempt, engine, origin, waited, .. } => {
                timeline.start_command(time, (name, attempt, engine), origin, waited);
            }
            Event::CommandFinished { name, attempt, engine, outcome, findings, .. } => {
                timeline.finish_command(
                    time,
                    &(name, attempt, engine),
                    outcome,
                    findings.input_micros,
                    findings.worked_micros,
                );
            }
            Event::EngineRequested { subgraph, .. } => timeline.request_engine(time, &subgraph),
            Event::EngineStarted { engine, subgraph, .. } => timeline.start_engine(time, engine, &subgraph),
            Event::EngineLost { engine, .. } | Event::EngineFinished { engine } => timeline.end_engine(time, engine),
            _ => timeline.note_time(time),
        }
    }
    timeline.finish_run(0.0, Status::Succeeded, None);
    timeline.critical_path().unwrap()
}

/// Its stretches of half a second or more, in whole seconds, and its floor.
fn assert_path(path: &CriticalPath, expected: &str, floor_seconds: f64) {
    let long = path.stretches.iter().filter(|it| it.seconds > 0.499);
    let long = Vec::from_iter(long.map(|it| match it.what {
        Spent::Command => format!("{} {}", it.name, it.seconds.round()),
        what => format!("{what:?} {}", it.seconds.round()),
    }));
    assert_eq!((&*long.join(", "), path.floor_seconds.round()), (expected, floor_seconds), "{path:#?}");
    assert!((path.totals.values().sum::<f64>() - path.seconds).abs() < 1e-6, "{path:#?}");
}

fn check(story: &Story, expected: &str, floor_seconds: f64) {
    story.tell(|run| assert_path(&path_of(run), expected, floor_seconds));
}

#[test]
fn it_goes_through_the_slower_of_two_values() {
    for on in ["", "on engine()"] {
        let program = format!(
            r#"let build = exec(["build", "works_ms=10000"]) {on}
            let lint = exec(["lint", "works_ms=2000"]) {on}
            let docs = exec(["docs", "works_ms=7000"], after: [lint.status]) {on}
            let ship = exec(["ship", "works_ms=3000"], after: [build.status, lint.status]) {on}"#
        );
        check(&crate::story(&program), "build/exec 10, ship/exec 3", 13.0);
    }
}

#[test]
fn a_wait_for_an_engine_is_on_it_only_if_nothing_else_took_longer() {
    let program = r#"let local = exec(["local", "works_ms=4000"])
        let far = exec(["far", "works_ms=2000"]) on engine()
        let last = exec(["last", "works_ms=1000"], after: [local.status, far.status])"#;
    for (milliseconds, expected) in [(1000, "local/exec 4, last/exec 1"), (6000, "Engine 6, far/exec 2, last/exec 1")] {
        crate::story(program).tell(|run| {
            run.set_capacity(0);
            run.wait_ms(milliseconds);
            run.set_capacity(8);
            // It has the orchestrator look at its queue.
            run.crowd_out(false);
            assert_path(&path_of(run), expected, 5.0);
        });
    }
}

#[test]
fn it_has_the_items_that_held_the_slot() {
    // Two slots take 3 + 2 + 7 and 4 + 6 seconds.
    for place in ["on pool(size: 2), width: 5", "on pool(size: 2), width: 2", "on engine(), width: 2", ", width: 2"] {
        let program = format!(
            r#"let all = [3, 4, 2, 6, 7] | items() | each(n => exec(["job{{n}}", "works_ms={{n}}000"]) {place}) | write("data")"#
        );
        check(&crate::story(&program), "all[0]/exec 3, all[2]/exec 2, all[4]/exec 7", 7.0);
    }
}

#[test]
fn it_has_each_of_the_brief_items_that_were_queued_for_one_slot() {
    let program =
        r#"range(40) | each(n => exec(["job{n}", "works_ms=20"]) on pool(size: 1), width: 4) | write("data")"#;
    crate::story(program).tell(|run| {
        let path = path_of(run);
        let items = path.stretches.iter().filter(|it| it.what == Spent::Command).map(|it| it.items[0]);
        assert_eq!(Vec::from_iter(items), Vec::from_iter(0..40));
    });
}

#[test]
fn it_has_the_steps_that_share_a_named_pool() {
    let program = r#"let one = pool(size: 1)
        let gate = exec(["gate", "works_ms=1000"])
        let first = exec(["first", "works_ms=4000"]) on one
        let second = exec(["second", "works_ms=2000"], after: [gate.status]) on one"#;
    check(&crate::story(program), "first/exec 4, second/exec 2", 4.0);
}

#[test]
fn a_reader_is_not_charged_for_its_wait_for_input() {
    let program = r#"let make = exec(["make", "works_ms=6000"]) on engine()
        let pack = make.stdout | exec(["pack", "works_ms=8000"]) on engine()
        pack.stdout | write("data")"#;
    check(&crate::story(program), "make/exec 6, pack/exec 2", 8.0);
}

#[test]
fn it_has_an_attempt_that_was_lost() {
    let program = r#"let build = exec(["build", "works_ms=2000"]) on engine()
        let test = exec(["test", "works_ms=5000"], after: [build.status]) on engine()"#;
    crate::story(program).tell(|run| {
        run.until(|run| run.running("test") == 1);
        run.wait_ms(3000);
        run.lose("test");
        assert_path(&path_of(run), "build/exec 2, test/exec 3, test/exec 5", 7.0);
    });
}

#[test]
fn it_has_every_part_of_a_long_chain() {
    let link = |n: u32| format!("let n{n} = exec([\"c{n}_{{n{}}}\", \"works_ms=1000\"]) on one | count()\n", n - 1);
    let links = String::from_iter((1..=30).map(link));
    let program = format!(
        r#"let one = pool(size: 1)
        let n0 = range(1) | count()
        {links}let last = exec(["last{{n30}}", "works_ms=1000"])"#
    );
    crate::story(&program).tell(|run| assert_eq!(path_of(run).floor_seconds.round(), 31.0));
}

#[test]
fn it_has_the_wait_for_an_engine_that_runs_no_command() {
    let program = r#"exec(["make", "prelude=9", "works_ms=1000"]) | gzip() on engine() | write("data")"#;
    crate::story(&format!("let made = {program}")).tell(|run| {
        run.set_capacity(0);
        run.wait_ms(6000);
        run.set_capacity(8);
        run.crowd_out(false);
        assert_path(&path_of(run), "made/exec 1, Engine 5", 1.0);
    });
}

/// A run whose one command has taken its first second.
fn after_a_command() -> Timeline {
    let (mut timeline, id) = (Timeline::default(), ("build".to_owned(), 2, 7));
    timeline.start_root(0.0);
    timeline.start_command(0.0, id.clone(), Origin::default(), Vec::new());
    timeline.finish_command(1.0, &id, CommandEnding::Succeeded, 0, None);
    timeline
}

#[test]
fn a_slow_reader_is_charged_with_all_its_work_however_late_it_last_waited() {
    let (mut timeline, id) = (Timeline::default(), |name: &str| (name.to_owned(), 1, 1));
    let stream = Dependency { name: "decode".into(), items: Vec::new(), what: Awaited::Stream };
    timeline.start_root(0.0);
    timeline.start_command(0.0, id("decode"), Origin::default(), Vec::new());
    timeline.start_command(0.0, id("encode"), Origin { items: Vec::new(), waits_for: Some(vec![stream]) }, Vec::new());
    timeline.finish_command(10.0, &id("decode"), CommandEnding::Succeeded, 0, Some(1_000_000));
    timeline.finish_command(11.0, &id("encode"), CommandEnding::Succeeded, 10_000_000, Some(10_000_000));
    timeline.finish_run(11.0, Status::Succeeded, None);
    let path = timeline.critical_path().unwrap();
    assert_path(&path, "decode 1, encode 10", 11.0);
}

#[test]
fn a_run_without_a_root_waits_for_what_it_was_parked_for() {
    let mut timeline = after_a_command();
    for (end, start, parked_for) in
        [(2.0, 3.0, Some(Spent::Approval)), (5.0, 8.0, None), (9.0, 14.0, Some(Spent::Engine))]
    {
        timeline.finish_run(end, Status::Cancelled, parked_for);
        timeline.start_root(start);
    }
    timeline.finish_run(14.0, Status::Cancelled, None);
    assert_path(&timeline.critical_path().unwrap(), "build 1, Approval 2, Resume 5, Engine 6", 1.0);
}

#[test]
fn a_run_that_ends_in_a_wait_has_it_on_its_path_unless_it_could_do_without() {
    for (status, engine, approval) in
        [(Status::Cancelled, "Engine 6", "Approval 6"), (Status::Succeeded, "Finishing 6", "Finishing 6")]
    {
        let mut timeline = after_a_command();
        timeline.request_engine(1.0, "test");
        timeline.finish_run(7.0, status, None);
        assert_path(&timeline.critical_path().unwrap(), &format!("build 1, {engine}"), 1.0);

        // The pool has an engine already.
        let mut timeline = after_a_command();
        timeline.start_engine(1.0, 8, "all[0]");
        timeline.request_engine(1.0, "all[1]");
        timeline.finish_run(7.0, status, None);
        assert_path(&timeline.critical_path().unwrap(), "build 1, Finishing 6", 1.0);
        timeline.note_unanswered(0.5);
        let path = timeline.critical_path().unwrap();
        assert_path(&path, &format!("build 1, {approval}"), 1.0);
        assert_eq!((path.stretches[0].attempt, path.stretches[0].engine), (Some(2), Some(7)));
    }
}
