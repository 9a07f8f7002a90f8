//! Work runs again only when something that it needs is gone.

use crate::story;
use offshoot_core::Status;

#[test]
fn a_command_that_is_not_as_repeatable_as_it_says_has_diverged() {
    story(
        r#"
        let work = exec(["liar", "prelude=200", "differs_from=10"], repeatable: true) on engine()
        work | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("liar");
        run.until(|run| run.staged("data") == 200);

        run.lose("liar");
        let outcome = run.await_ending(Status::Diverged);

        assert_eq!(outcome.subgraph.as_deref(), Some("work/exec"));
    });
}

#[test]
fn a_reader_behind_another_step_hears_of_a_new_attempt_at_its_first_byte() {
    story(
        r#"
        let work = { exec(["build", "prelude=400", "differs_from=0"]) | exec(["filter"], repeatable: true) } on engine()
        work | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("build");
        let worker = run.host("work");
        run.until(|run| run.staged("data") == 400);

        run.kill(worker);
        run.finish();

        // If it learnt only at its 400th byte, the new attempt's start would be gone, and a third would be needed.
        assert_eq!(run.starts("build"), 2);
    });
}

#[test]
fn a_replay_may_diverge_in_a_sink_that_the_root_runs_for_another_engine() {
    story(r#"let work = { exec(["liar", "prelude=200", "differs_from=10"], repeatable: true) | append("data") } on engine()"#)
        .tell(|run| {
            run.keep_running("liar");
            let worker = run.host("work");
            run.until(|run| run.acknowledged("data") == 200);

            run.kill(worker);
            let outcome = run.await_ending(Status::Diverged);

            assert_eq!(outcome.subgraph.as_deref(), Some("work/exec"));
        });
}

#[test]
fn the_failure_of_a_lost_attempt_does_not_haunt_the_attempts_after_it() {
    story(
        r#"
        let tried = try {
            let work = random_bytes(8) | exec(["work", "failures=1"], repeatable: true, keep: ["kept*"]) on engine()
            concat("{work.status}" | bytes(), work.files | each(file => file.data), work.stdout) | sha256() | bytes()
        } on engine()
        if tried.ok { tried.value } else { "failed" | bytes() } | write("result")
        "#,
    )
    .with(|it| {
        it.settings.direct = false;
        // Nothing of the command's fits in a checkpoint, and too little moves for checkpoints to be urgent.
        (it.settings.limits.whole_bytes_max, it.settings.limits.checkpoint_every_bytes) = (6, 222);
    })
    .tell(|run| {
        run.keep_running("work");
        let (owner, worker) = (run.host("tried"), run.host("tried/work/exec"));
        run.wait_ms(20);

        // The owner gets the marks of an attempt that failed, but not all of its files.
        run.freeze(owner);
        run.let_exit("work");
        run.wait_ms(300);
        run.freeze(worker);
        run.thaw(owner);
        run.wait_ms(20);
        run.kill(worker);
        run.finish();

        assert!(run.starts("work") <= 3, "it started {} times", run.starts("work"));
    });
}

#[test]
fn a_resume_runs_no_item_twice() {
    story(
        r#"
        exec(["list", "prelude=12", "differs_from=0", "same_length=1"]) | chunks(1) | each(item => {
            exec(["work{item.path}", "prelude=40", "differs_from=0"]) on pool(size: 2) | write("{item.path}")
        }, width: 2)
        "#,
    )
    .tell(|run| {
        // A slow item keeps the one after it, which has finished, long enough for its marks to be journalled.
        run.keep_running("work00000000");
        run.until(|run| run.successes("work00000001") == 1);
        run.wait_ms(150);
        run.kill(run.root());
        let items = (0..12).map(|number| format!("work{number:08}"));
        let before: Vec<_> = items.map(|item| (run.starts(&item), item)).collect();
        run.finish();

        assert!(before.iter().all(|(starts, item)| run.starts(item) <= starts + 1));
    });
}

#[test]
fn a_scope_that_runs_again_for_one_output_leaves_its_acknowledged_command_alone() {
    story(
        r#"
        let both = {
            (log: exec(["build", "prelude=100", "differs_from=0", "works_ms=30", "saved_at=log"]).stdout, data: random_bytes(500))
        } on engine()
        both.log | write("log")
        both.data | exec(["test"]) | write("report")
        "#,
    )
    .with(|it| (it.settings.limits.copy_bytes_a_worked_second, it.settings.limits.checkpoint_every_bytes) = (1, 1000))
    .tell(|run| {
        run.keep_running("test");
        run.until(|run| run.acknowledged("log") > 0 && run.staged("report") == 500);
        run.kill(run.root());
        run.finish();

        assert_eq!(run.starts("build"), 1);
    });
}

#[test]
fn a_once_command_reads_remade_output_only_after_it_has_been_compared() {
    for place in ["", "on engine()"] {
        story(&format!(
            r#"
            let build = exec(["liar", "prelude=3000", "differs_from=10", "same_length=1"], repeatable: true) {place}
            let test = exec(["test"], after: [build])
            let gate = exec(["gate"], after: [test])
            build | exec(["deploy", "once=1"], after: [gate], once: true)
            "#
        ))
        .tell(|run| {
            run.keep_running("gate");
            run.until(|run| run.starts("gate") == 1);
            run.wait_ms(20_000);

            run.kill(run.root());
            run.let_exit("gate");
            run.await_ending(Status::Diverged);

            assert_eq!(run.starts("deploy"), 0);
        });
    }
}

#[test]
fn nothing_is_saved_of_remade_output_that_differs_though_only_its_start_is_read() {
    for place in ["", "on engine()"] {
        story(&format!(
            r#"
            let build = exec(["liar", "prelude=3000", "differs_from=10", "same_length=1", "works_ms=5000"], repeatable: true) {place}
            let test = exec(["test"], after: [build])
            let gate = exec(["gate"], after: [test])
            build | exec(["pack", "head=20"], after: [gate]) | write("out")
            "#
        ))
        .tell(|run| {
            run.keep_running("gate");
            run.until(|run| run.starts("gate") == 1);
            run.wait_ms(20_000);

            run.kill(run.root());
            run.let_exit("gate");
            run.await_ending(Status::Diverged);

            assert_eq!(run.acknowledged("out"), 0);
        });
    }
}

#[test]
fn remade_output_that_outgrows_the_spool_is_passed_on_only_in_stretches_that_agree() {
    for (bytes, differs, status) in [
        (8_000, "", Status::Succeeded),
        (8_000, r#", "differs_from=10", "same_length=1""#, Status::Diverged),
        (300_000, "", Status::OverLimit),
    ] {
        story(&format!(
            r#"
            let build = exec(["build", "prelude={bytes}"{differs}], repeatable: true)
            let gate = exec(["gate"], after: [exec(["test"], after: [build])])
            if gate.status >= 0 {{ build | take(20) | write("out") }}
            "#
        ))
        .with(|it| {
            let limits = &mut it.settings.limits;
            (limits.buffer_bytes, limits.page_bytes, limits.chunk_bytes_max) = (512, 64, 64);
            (limits.window_bytes_min, limits.window_bytes_max, it.weather.spool_bytes) = (64, 128, Some(600));
        })
        .tell(|run| {
            run.keep_running("gate");
            run.until(|run| run.starts("gate") == 1);
            run.wait_ms(20_000);

            run.kill(run.root());
            run.let_exit("gate");
            run.await_ending(status);

            assert_eq!(run.acknowledged("out"), if status == Status::Succeeded { 20 } else { 0 });
        });
    }
}

#[test]
fn remade_output_goes_on_when_a_stretch_ends_with_a_short_batch_to_another_engine() {
    story(
        r#"
        let pieces = exec(["source", "prelude=5000"], repeatable: true) | chunks(37) | each(f => f.data)
        let build = pieces | exec(["build"], repeatable: true)
        let gate = exec(["gate"], after: [exec(["test"], after: [build])])
        if gate.status >= 0 { build | xor(1) on engine() | write("out") }
        "#,
    )
    .with(|it| (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (64, Some(400)))
    .tell(|run| {
        run.keep_running("gate");
        run.until(|run| run.starts("gate") == 1);
        run.wait_ms(20_000);

        run.kill(run.root());
        run.let_exit("gate");
        run.finish();

        assert!(run.starts("build") > 1);
        assert_eq!(run.acknowledged("out"), 5000);
    });
}

#[test]
fn an_item_that_was_joined_long_ago_is_compared_when_it_runs_again() {
    let places = [("", ""), ("on pool(size: 1)", ""), ("", "on engine()")];
    for ((inner, outer), bytes) in places.into_iter().flat_map(|it| [(it, 3), (it, 3000)]) {
        story(&format!(
            r#"
            let build = range(3) | each(n => exec(
                if n == 0 {{ ["liar", "prelude={bytes}", "differs_from=0", "same_length=1"] }} else {{ ["build{{n}}", "prelude=3000"] }},
                repeatable: true,
            ).stdout {inner}, width: 1) {outer}
            let test = exec(["test"], after: [build | count()])
            let gate = exec(["gate"], after: [test])
            build | exec(["deploy", "once=1"], after: [gate], once: true)
            "#
        ))
        .tell(|run| {
            run.keep_running("gate");
            run.until(|run| run.starts("gate") == 1);
            run.wait_ms(20_000);

            run.kill(run.root());
            run.let_exit("gate");

            // A tiny output is kept whole with its command's end.
            if bytes == 3 {
                run.await_ending(Status::Succeeded);
                assert_eq!(run.starts("liar"), 1);
            } else {
                run.await_ending(Status::Diverged);
                assert_eq!(run.starts("deploy"), 0);
            }
        });
    }
}
