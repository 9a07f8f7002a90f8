//! An event says that a job is over, as soon as it can't run again.

use crate::story;
use offshoot_core::{Event, Status};
use offshoot_sim::{Hazard, Scene};

fn succeeded<'a>(run: &'a Scene<'_>) -> Vec<&'a str> {
    let name = |event: &'a Event| match event {
        Event::JobFinished { name, failed_step: None } => Some(&**name),
        _ => None,
    };
    run.events().iter().filter_map(name).collect()
}

fn build_and_test(build: &str, test: &str) -> String {
    format!(
        r#"let build = exec(["build", "prelude=300", {build}) on engine()
        let test = build | exec(["test", "differs_from=0", {test}) on engine() | write("report")"#
    )
}

#[test]
fn a_job_is_over_while_its_reader_runs_if_its_output_is_settled() {
    let program = build_and_test(r#""differs_from=0", "works_ms=1000"]"#, "]");
    story(&program).tell(|run| {
        run.keep_running("test");
        run.until(|run| !succeeded(run).is_empty());
        assert_eq!(succeeded(run), ["build"]);
        let tester = run.host("test/exec");
        run.kill(tester);
        run.let_exit("test");
        run.until(|run| succeeded(run).len() == 2);
        assert!(run.acknowledged("report") > 0 && run.starts("build") == 1);
    });
}

#[test]
fn it_is_not_over_while_a_reader_may_need_it_again() {
    for build in [r#""differs_from=0"]"#, "], repeatable: true"] {
        let story = story(&build_and_test(build, "]")).with(|it| it.settings.limits.copy_bytes_a_worked_second = 0);
        story.tell(|run| {
            run.keep_running("test");
            run.until(|run| run.successes("build") == 1);
            run.wait_ms(5000);
            assert_eq!(succeeded(run), [""; 0], "{build}");
            run.let_exit("test");
            run.finish();
            assert_eq!(succeeded(run).len(), 2);
        });
        story.weathers(&[Hazard::Kill, Hazard::LostCommand, Hazard::SmallSpool], 12);
    }
}

#[test]
fn a_finished_job_has_succeeded_when_anothers_failure_ends_the_run() {
    let program = build_and_test(r#""differs_from=0"]"#, r#""failures=1"], after: [build | count()]"#);
    story(&program).with(|it| it.settings.limits.copy_bytes_a_worked_second = 0).tell(|run| {
        run.until(|run| !succeeded(run).is_empty() || !run.outcomes().is_empty());
        assert_eq!(succeeded(run), ["build"]);
        run.await_ending(Status::Failed);
    });
}

#[test]
fn word_of_a_caught_failure_comes_before_its_job_is_over() {
    let check = r#"if (exec(["cover", "prelude=9"]) | count()) > LEAST { fail("too low") }"#;
    let shapes = [
        "try { CHECK }",
        "try { { CHECK } on engine() }",
        "{ { let inner = try { CHECK }; inner.ok } on engine() } on engine()",
        "range(3) | each(n => { let inner = try { if n == 1 { CHECK } }; inner.ok } on pool(size: 2))",
        "{ let unread = try { CHECK }; 1 }",
    ];
    for (shape, (least, caught)) in shapes.iter().flat_map(|shape| [(shape, ("0", true)), (shape, ("999", false))]) {
        let job = shape.replace("CHECK", &check.replace("LEAST", least));
        story(&format!("let tests = {job}\nlet other = exec([\"other\", \"works_ms=9000\"])")).tell(|run| {
            run.finish();
            let word = |event: &Event| match event {
                Event::FailureCaught { job } => Some(format!("caught {job}")),
                Event::JobFinished { name, .. } => Some(name.clone()),
                _ => None,
            };
            let mut words = Vec::from_iter(run.events().iter().filter_map(word).filter(|word| word != "other"));
            words.dedup();
            assert_eq!(words, ["caught tests", "tests"][usize::from(!caught)..], "{job}");
        });
    }
}
