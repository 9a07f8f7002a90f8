//! A run that has failed stays failed, and says truly what has failed and what hasn't.

use crate::story;
use offshoot_core::{Event, FailureKind, Status};
use offshoot_sim::{Hazard, Scene};

const FINALLY: &str = r#"treatment finally(status: String) { exec(["clean-up:{status}"]) }"#;

fn test_and_deploy(place: &str, test: &str) -> String {
    format!(
        r#"let tests = exec(["test", {test}]) {place}
        let slow = exec(["slow", "works_ms=300"]) {place}
        exec(["deploy", "once=1"], once: true, after: [tests, slow])"#
    )
}

fn green_jobs<'a>(run: &'a Scene<'_>) -> Vec<&'a str> {
    let name = |event: &'a Event| match event {
        Event::JobFinished { name, failed_step: None } => Some(&**name),
        _ => None,
    };
    run.events().iter().filter_map(name).collect()
}

#[test]
fn a_root_that_is_lost_during_finally_is_followed_by_one_that_only_winds_up() {
    for (place, hazard) in [("", Hazard::RootCrash), ("on engine()", Hazard::PowerLoss)] {
        let program = format!("{FINALLY} --- {}", test_and_deploy(place, r#""failures=1""#));
        story(&program).with(|it| it.settings.request = Some(1)).tell(|run| {
            run.keep_running("clean-up:failed");
            for starts in 1..=2 {
                run.until(|run| run.starts("clean-up:failed") == starts);
                run.strike(hazard, run.root());
            }
            run.let_exit("clean-up:failed");
            let outcome = run.await_ending(Status::Failed);

            assert_eq!((outcome.subgraph.as_deref(), outcome.exit_code), (Some("tests/exec"), Some(1)));
            assert_eq!(["test", "deploy", "clean-up:failed"].map(|it| run.starts(it)), [1, 0, 3]);
        });
    }
}

#[test]
fn a_failure_stands_while_the_other_commands_are_still_being_stopped() {
    story(&test_and_deploy("on engine()", r#""failures=1""#)).with(|it| it.settings.request = Some(1)).tell(|run| {
        run.keep_running("slow");
        run.keep_running("test");
        run.until(|run| run.running("slow") == 1 && run.running("test") == 1);
        run.wait_ms(100);
        run.hold_messages(run.root(), run.place_of("slow").unwrap());
        run.let_exit("test");
        run.wait_ms(300);
        run.kill(run.root());
        run.let_exit("slow");
        run.await_ending(Status::Failed);

        assert_eq!(["test", "deploy"].map(|it| run.starts(it)), [1, 0]);
    });
}

#[test]
fn a_persons_resume_goes_back_into_main() {
    story(&format!("{FINALLY} --- {}", test_and_deploy("", r#""works_ms=1""#)))
        .with(|it| it.settings.request = Some(1))
        .tell(|run| {
            run.keep_running("test");
            run.until(|run| run.running("test") == 1);
            run.strike(Hazard::Cancel, run.root());
            run.until(|run| !run.outcomes().is_empty());
            run.finish();

            assert_eq!(["clean-up:cancelled", "deploy", "clean-up:succeeded"].map(|it| run.starts(it)), [1, 1, 1]);
        });
}

#[test]
fn a_live_reader_is_not_blamed_for_the_failure_of_its_input() {
    story(
        r#"let first = exec(["first"]) on engine()
        let bad = { if first.status == 0 { fail("the feed is bad") } else { "feed" | bytes() } } on engine()
        let server = bad | exec(["server", "once=1"], live: true) on engine() | append("served")"#,
    )
    .tell(|run| {
        run.keep_running("first");
        run.until(|run| run.starts("server") == 1);
        run.let_exit("first");
        let outcome = run.await_ending(Status::Failed);

        let kinds = Vec::from_iter(outcome.failures.iter().map(|it| it.kind));
        assert_eq!(kinds, [FailureKind::Own, FailureKind::Input], "{outcome:?}");
        let step = outcome.subgraph.unwrap();
        assert!(step.starts_with("bad/") && outcome.message.starts_with(&format!("{step}: the feed is bad")));
        assert_eq!(outcome.again, ["server/exec"]);
    });
}

fn chain(last: &str) -> String {
    let link =
        |n: u32, script| format!("let n{n} = exec([\"c{n}\", {script}], after: [n{}]) on one | count()\n", n - 1);
    let links = String::from_iter((1..=5).map(|n| link(n, if n == 4 { last } else { r#""differs_from=0""# })));
    format!("let one = pool(size: 1)\nlet n0 = range(0) | count()\n{links}")
}

#[test]
fn the_jobs_of_a_chain_are_judged_by_their_own_steps() {
    for is_single in [false, true] {
        story(&chain(r#""failures=1""#)).with(move |it| it.settings.single = is_single).tell(|run| {
            run.until(|run| !green_jobs(run).is_empty() || !run.outcomes().is_empty());
            assert_eq!(green_jobs(run), ["n1", "n2", "n3"]);
            run.await_ending(Status::Failed);
        });
    }
}

#[test]
fn they_are_also_when_a_job_outside_the_chain_fails() {
    story(&format!(r#"{} let other = exec(["other", "failures=1"])"#, chain(r#""differs_from=0""#))).tell(|run| {
        run.keep_running("other");
        run.keep_running("c4");
        run.until(|run| run.running("c4") == 1);
        run.wait_ms(20);
        run.let_exit("other");
        run.until(|run| !green_jobs(run).is_empty() || !run.outcomes().is_empty());
        assert_eq!(green_jobs(run), ["n1", "n2", "n3"]);
        run.await_ending(Status::Failed);
    });
}

#[test]
fn a_repeatable_job_that_has_succeeded_never_runs_again() {
    for place in ["", "on engine()"] {
        let program = format!(
            r#"let build = exec(["build"], repeatable: true) {place} | count()
            let test = exec(["test{{build}}"]) {place}"#
        );
        story(&program).tell(|run| {
            run.keep_running("test0");
            run.until(|run| green_jobs(run) == ["build"]);
            run.strike(Hazard::PowerLoss, run.root());
            run.finish();
            assert_eq!(run.starts("build"), 1);
        });
    }
}

#[test]
fn a_reader_names_its_finished_producer_after_a_resume() {
    let producers = [
        r#""prelude=9", "differs_from=0"])"#,
        r#""prelude=900", "differs_from=0", "works_ms=900"])"#,
        r#""prelude=9"], repeatable: true)"#,
    ];
    for (producer, place) in producers.into_iter().flat_map(|it| [(it, ""), (it, "on engine()")]) {
        let program = format!(
            r#"let build = exec(["build", {producer} {place}
            let test = build | exec(["test", "works_ms=500"]) {place} | write("report")"#
        );
        story(&program).at_every_step(|run| {
            run.kill(run.root());
            run.finish();
            for event in run.events() {
                if let Event::CommandStarted { name, origin, .. } = event
                    && name == "test/exec"
                {
                    let names = origin.waits_for.iter().flatten().map(|it| &it.name);
                    assert!(names.into_iter().any(|name| name.starts_with("build")), "{program}: {origin:?}");
                }
            }
        });
    }
}
