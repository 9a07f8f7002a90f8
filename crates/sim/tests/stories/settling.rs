//! A finished command is settled while its readers still run, and then never runs again.

use crate::story;
use offshoot_sim::{Hazard, Scene};

/// The build works for a second, so a copy of its output is worth making.
const BUILD_AND_TEST: &str = r#"
    let build = exec(["build", "prelude=300", "differs_from=0", "works_ms=1000"]) on engine()
    build | exec(["test", "differs_from=0"]) on engine() | write("report")
"#;

fn until_the_build_is_settled(run: &mut Scene<'_>) {
    run.keep_running("test");
    run.until(|run| run.successes("build") == 1);
    run.wait_ms(2000);
}

#[test]
fn a_build_is_not_run_again_when_the_root_dies_during_its_test() {
    story(BUILD_AND_TEST).tell(|run| {
        until_the_build_is_settled(run);
        for _ in 0..2 {
            let starts = run.starts("test");
            run.strike(Hazard::PowerLoss, run.root());
            run.until(|run| run.starts("test") > starts);
            run.wait_ms(100);
        }
        run.finish();

        assert_eq!(run.starts("build"), 1);
    });
}

#[test]
fn nor_when_the_engine_that_owns_them_both_dies() {
    story(&format!("let owner = {{ {BUILD_AND_TEST} }} on engine()")).tell(|run| {
        let owner = run.host("owner");
        until_the_build_is_settled(run);
        run.kill(owner);
        run.finish();

        assert_eq!(run.starts("build"), 1);
    });
}

#[test]
fn a_fault_at_any_moment_of_the_copy_costs_at_most_the_build() {
    let story = story(&format!(
        "let owner = {{ {} }} on engine()",
        BUILD_AND_TEST.replace("=0\"]", "=0\", \"works_ms=4000\"]")
    ));
    story.at_every_step(|run| run.strike(Hazard::PowerLoss, run.root()));
    story.at_every_step(|run| run.engines().first().copied().into_iter().for_each(|owner| run.kill(owner)));
}

#[test]
fn a_build_is_settled_before_its_tests_quick_failure_ends_the_run() {
    // As with `files`, all of the build has come before the test starts.
    let failing =
        BUILD_AND_TEST.replace(r#""test", "differs_from=0"]"#, r#""test", "failures=1"], after: [build | count()]"#);
    for program in [failing.replace(" on engine()", ""), failing] {
        story(&program).tell(|run| {
            run.until(|run| run.successes("build") == 1);
            let built = run.now();
            run.until(|run| run.copied_bytes() >= 300);

            assert!((run.now() - built).as_millis() < 500, "it waited as a run that goes on does");
            assert_eq!(run.await_ending(offshoot_core::Status::Failed).exit_code, Some(1));
        });
    }
}

#[test]
fn a_builds_file_appears_while_its_test_still_runs() {
    story(&format!(r#"{BUILD_AND_TEST} build | write("artifact")"#)).tell(|run| {
        until_the_build_is_settled(run);

        assert!(run.acknowledged("artifact") >= 300);
        assert_eq!(run.acknowledged("report"), 0);
    });
}

#[test]
fn a_result_waits_for_the_command_that_its_output_is_made_from() {
    story(
        r#"
        let build = exec(["build", "prelude=100", "differs_from=0"]) on engine()
        let saved = build | take(10) | write("start")
        build | exec(["next", "needs=start"], after: [saved], repeatable: true) | write("rest")
        "#,
    )
    .tell(|run| {
        run.keep_running("build");
        run.until(|run| run.staged("start") == 10);
        run.wait_ms(3000);

        assert_eq!((run.acknowledged("start"), run.starts("next")), (0, 0));
    });
}

/// The block's output has ended, but the block has not, so nothing of it can be settled yet.
#[test]
fn a_copy_inside_a_block_does_not_stand_for_the_command_before_that_block() {
    story(
        r#"
        let first = exec(["first", "prelude=50", "differs_from=0"])
        let saved = first | write("first")
        "{saved}" | bytes() | write("saved")
        let made = {
            let part = first | exec(["build", "prelude=300", "differs_from=0"]) on engine()
            first | exec(["slow", "prelude=1", "differs_from=0"]) | write("other")
            concat(part.stdout, "end" | bytes())
        }
        let sizes = made | chunks(100) | each(piece => {
            let size = piece.data | write("piece-{piece.path}")
            "{size}" | bytes()
        })
        sizes | write("sizes")
        "#,
    )
    .tell(|run| {
        run.keep_running("slow");
        run.until(|run| run.successes("build") == 1);
        run.wait_ms(3000);
        run.strike(Hazard::PowerLoss, run.root());
        run.finish();
    });
}

#[test]
fn output_that_its_reader_has_already_taken_is_kept_for_the_copy() {
    story(&BUILD_AND_TEST.replace(" on engine()", ""))
        .with(|it| it.settings.limits.copy_bytes_a_worked_second = 1 << 40)
        .tell(|run| {
            until_the_build_is_settled(run);
            run.kill(run.root());
            run.finish();

            assert_eq!(run.starts("build"), 1);
        });
}

#[test]
fn only_what_an_unfinished_step_reads_is_copied() {
    story(
        r#"
        let checkout = exec(["checkout", "prelude=200", "differs_from=0", "same_length=1", "works_ms=1000"])
        let build = checkout | exec(["build", "differs_from=0", "same_length=1", "works_ms=1000"])
        build.stderr | write("log")
        build | exec(["test", "differs_from=0"]) | write("report")
        "#,
    )
    .with(|it| it.settings.limits.copy_bytes_a_worked_second = 1 << 40)
    .tell(|run| {
        until_the_build_is_settled(run);

        assert_eq!((run.copied_bytes(), run.acknowledged("log")), (200, 100));
    });
}

#[test]
fn a_result_arrives_on_another_engine_once_the_value_that_it_started_with_is_settled() {
    story(
        r#"
        treatment publish(mask: Int) -> Block<Int> { random_bytes(100) | xor(mask) | write("masked") }
        ---
        let build = exec(["build", "prelude=100", "differs_from=0"])
        let saved = publish(build | take(5) | count()) on engine()
        build | exec(["next", "differs_from=0", "needs=masked"], after: [saved]) | write("rest")
        "#,
    )
    .tell(|run| {
        run.keep_running("build");
        run.until(|run| run.staged("masked") == 100);
        run.wait_ms(100);
        assert_eq!(run.starts("next"), 0);
    });
}

#[test]
fn costly_work_is_settled_although_cheap_bulky_work_beside_it_is_not() {
    story(
        r#"
        let bulky = exec(["bulky", "prelude=3000", "differs_from=0"])
        let late = concat(exec(["gate", "works_ms=1000"], repeatable: true), random_bytes(100))
        let costly = late | exec(["costly", "differs_from=0", "works_ms=2000"])
        bulky | exec(["test", "differs_from=0"], pipes: (p: costly.stdout)) | write("report")
        "#,
    )
    .tell(|run| {
        run.keep_running("test");
        run.wait_ms(4000);
        run.kill(run.root());
        run.finish();

        assert_eq!((run.starts("bulky"), run.starts("costly")), (2, 1));
    });
}

#[test]
fn output_that_fits_in_a_checkpoint_is_settled_with_no_copy() {
    let program = BUILD_AND_TEST.replace(r#""prelude=300""#, r#""prelude=8", "same_length=1""#);
    story(&format!(r#"{program} build | write("artifact")"#)).tell(|run| {
        until_the_build_is_settled(run);

        assert_eq!((run.acknowledged("artifact"), run.copied_bytes()), (8, 0));
    });
}

#[test]
fn the_time_that_a_command_takes_to_get_its_files_pays_for_no_copy() {
    story(
        r#"
        let tree = range(400) | each(n => "x" | bytes() | file("{n}"))
        let build = exec(["build", "prelude=20", "head=1", "differs_from=0"], files: tree)
        build | exec(["test", "differs_from=0"]) | write("report")
        "#,
    )
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.chunk_bytes_max, limits.whole_bytes_max, limits.copy_bytes_a_worked_second) = (64, 1, 300);
        it.timing.command = std::time::Duration::from_millis(20);
    })
    .tell_once(|run| {
        until_the_build_is_settled(run);

        assert_eq!(run.copied_bytes(), 0);
        run.finish();
    });
}

#[test]
fn no_copy_is_made_of_work_that_may_yet_be_void() {
    story(
        r#"
        treatment check(n: Int) -> Stream<Byte> {
            exec(["build", "prelude=300", "differs_from=0", "works_ms=1000"]) | exec(["test", "differs_from=0", "prelude={n}"])
        }
        ---
        check(exec(["draw", "prelude=20", "differs_from=0"]) | take(5) | count()) | write("report")
        "#,
    )
    .with(|it| it.settings.limits.copy_bytes_a_worked_second = 1 << 40)
    .tell(|run| {
        run.keep_running("draw");
        until_the_build_is_settled(run);

        assert_eq!(run.copied_bytes(), 0);
    });
}

#[test]
fn what_waits_for_the_result_of_a_failed_commands_output_is_skipped() {
    for place in ["", "on engine()"] {
        story(&format!(
            r#"
            range(1) | each(n => {{
                let build = exec(["build", "prelude=100", "differs_from=0", "failures=1"])
                let saved = {{ build | take(5) | write("start") }} {place}
                "{{saved}}" | bytes() | write("size<start")
            }}, keep_going: true)
            "#
        ))
        .tell(|run| {
            run.keep_running("build");
            run.until(|run| run.staged("start") == 5);
            run.wait_ms(20);
            run.finish();

            assert_eq!(run.outcomes().len(), 2);
        });
    }
}

#[test]
fn small_settled_output_whose_page_is_lost_is_given_again_from_its_checkpoint() {
    story(
        r#"let small = { exec(["small", "prelude=8", "differs_from=0", "works_ms=200"]) | xor(1) } on engine()
        let slow = exec(["slow", "prelude=8", "differs_from=0", "works_ms=5000"]).stdout
        concat(slow, small) | write("data")"#,
    )
    .weathers(&[Hazard::PageLoss, Hazard::Kill], 500);
}
