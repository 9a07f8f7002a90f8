//! After a `resume`, a command starts once, however late its readers say where they are.

use crate::story;

fn assert_starts_once(program: &str) {
    story(program).at_every_step(|run| {
        run.kill(run.root());
        run.finish();
        assert!(run.most_starts_since_resume() <= 1);
    });
}

#[test]
fn a_reader_goes_back_to_before_where_an_item_begins_to_differ() {
    assert_starts_once(
        r#"
        range(1) | each(n => concat(random_bytes(150), exec(["item", "prelude=200", "differs_from=0", "works_ms=300"])))
            on engine() | lines() | unlines() | write("data")
        "#,
    );
}

#[test]
fn a_reader_that_waits_for_a_value_is_thought_of_from_the_start() {
    assert_starts_once(
        r#"
        let output = exec(["build", "prelude=300", "works_ms=300"], repeatable: true) on engine()
        let size = output | append("log")
        output | xor(size % 32) | write("data")
        "#,
    );
}

#[test]
fn a_command_that_runs_again_for_one_output_keeps_the_other() {
    assert_starts_once(
        r#"
        let build = exec(["build", "prelude=100"], repeatable: true)
        let size = build.stderr | exec(["slow", "works_ms=300"]) | write("log")
        build.stdout | xor(1) | exec(["test"], after: [size]) | write("data")
        "#,
    );
}

#[test]
fn a_new_attempt_does_not_take_back_what_a_slow_step_has_yet_to_replay_before_it() {
    story(
        r#"
        let parts = random_bytes(6000) | chunks(1000) | sort_by(part => part.path)
        let report = exec(["report", "prelude=8"], keep: ["kept*"])
        let all = try { concat(parts, report.files) }
        if all.ok {}
        all.value | each(part => part.data | exec(["sum{part.path}"], repeatable: true) | sha256() | bytes(), width: 1) | append("out")
        "#,
    )
    .tell(|run| {
        run.keep_running("report");
        run.until(|run| run.acknowledged("out") == 6 * 64);
        run.let_exit("report");
        run.kill(run.root());
        run.finish();
        assert!(run.starts("report") <= 2);
    });
}

#[test]
fn a_held_hand_off_that_is_moved_lets_none_inside_it_start() {
    story(
        r#"
        let one = pool(size: 1)
        let made = { (exec(["work", "prelude=40"]) on engine()).stdout | xor(1) } on one
        made | write("out")
        "#,
    )
    .tell(|run| {
        run.keep_running("work");
        run.until(|run| run.starts("work") == 1);
        run.wait_ms(100);
        run.kill(run.root());
        run.wait_ms(3000);
        run.wait_ms(100);
        let outer = *run.hosts("made").last().unwrap();
        run.strike(offshoot_sim::Hazard::Drain, outer);
        run.wait_ms(500);
    });
}

#[test]
fn a_failure_under_keep_going_stands_for_the_next_root_of_the_same_request() {
    for place in ["", "on engine()", "on pool(size: 1)"] {
        story(&format!(
            r#"
            range(3) | each(n => exec(["test{{n}}", "prelude=9", "failures={{n % 2}}"]) {place} | write("report{{n}}"), keep_going: true)
            exec(["other"])
            "#
        ))
        .with(|it| it.settings.request = Some(1))
        .tell(|run| {
            run.keep_running("other");
            run.until(|run| run.starts("test1") == 1 && run.successes("test2") == 1);
            for _ in 0..2 {
                run.wait_ms(20_000);
                run.kill(run.root());
            }
            run.let_exit("other");
            run.await_ending(offshoot_core::Status::Failed);

            assert_eq!(run.starts("test1"), 1);
        });
    }
}

#[test]
fn a_failure_under_keep_going_stands_although_the_output_before_it_is_needed_again() {
    for place in ["", "on engine()", "on pool(size: 2)"] {
        story(&format!(
            r#"
            range(2)
                | each(n => exec(["test{{n}}", "prelude=600", "failures={{n}}"]).stdout {place}, width: 2, keep_going: true)
                | write("log")
            "#
        ))
        .with(|it| it.settings.request = Some(1))
        .tell(|run| {
            run.keep_running("test0");
            run.until(|run| run.starts("test1") == 1);
            for _ in 0..2 {
                run.wait_ms(20_000);
                run.kill(run.root());
            }
            run.let_exit("test0");
            run.await_ending(offshoot_core::Status::Failed);

            assert_eq!(run.starts("test1"), 1);
        });
    }
}
