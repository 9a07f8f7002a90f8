//! A `try` waits to hear from all that could fail in it, and none of that may wait for the `try` in turn.

use crate::story;

#[test]
fn a_resumed_search_learns_what_is_needed_although_its_result_waits_for_the_try() {
    story(
        r#"
        let found = try {
            let tried = range(1000) | each(n => if n < 3 {
                exec(["item{n}", "prelude=9"], repeatable: true) | sha256()
            } else { fail("unneeded") }, width: 1, stop_early: true)
            (x: tried | take(3) on engine() | unlines())
        }
        let shown = if found.ok { found.x } else { "failed" | bytes() }
        shown | write("found")
        "#,
    )
    .tell(|run| {
        run.keep_running("item2");
        run.until(|run| run.running("item2") == 1);
        run.wait_ms(1000);
        run.kill(run.root());
        run.finish();

        assert_eq!(run.acknowledged("found"), 3 * 65);
    });
}

#[test]
fn a_command_that_exits_while_it_is_being_fed_reads_on_to_see_whether_its_input_fails() {
    story(
        r#"
        let checked = try { range(500) | map(n => "{1000 / (n + 1)}") | unlines() | exec(["head", "head=200"]) }
        "{checked.ok}" | bytes() | write("ok")
        "#,
    )
    .with(|it| (it.settings.limits.buffer_bytes, it.settings.limits.spool_bytes) = (128, 0))
    .tell(|run| {
        run.finish();
        assert_eq!(run.acknowledged("ok"), "true".len());
    });
}

#[test]
fn a_command_that_exits_early_still_meets_the_failure_of_an_input_that_was_stored() {
    story(
        r#"
        let checked = try {
            let status = (exec(["long", "prelude=900", "failures=1000"]) | exec(["head", "head=1"])).status
            "{status}" | bytes()
        }
        checked.value | exec(["deploy", "once=1"], once: true) | write("deployed")
        "#,
    )
    .tell(|run| {
        run.finish();
        assert_eq!(run.acknowledged("deployed"), 0);
    });
}

/// The search's result is acknowledged while the item that gave it still runs its check.
fn finishes_the_check(readers: &str, fault: impl Fn(&mut offshoot_sim::Scene<'_>)) {
    story(&format!(
        r#"
        let found = {{
            let candidates = range(3) | each(n => {{
                exec(["check{{n}}"])
                "candidate {{n}}\n" | bytes()
            }}, stop_early: true, width: 1)
            {readers}
        }} on engine()
        found | exec(["use", "once=1"], once: true) | write("out")
        "#
    ))
    .tell(|run| {
        run.keep_running("check1");
        run.until(|run| run.running("check1") == 1 && run.acknowledged("out") > 0);
        run.wait_ms(500);
        fault(run);
        run.finish();
        assert_eq!(run.starts("check1"), 2, "{readers}");
    });
}

const SEARCH_READERS: [&str; 3] = [
    "candidates | lines() | take(2) | unlines()",
    "candidates | lines() on engine() | take(2) on engine() | unlines()",
    "{ concat(candidates | take(1), candidates | take(24)) } on engine()",
];

#[test]
fn the_item_that_a_search_has_used_runs_to_its_end_after_a_loss() {
    for readers in SEARCH_READERS {
        finishes_the_check(readers, |run| run.kill(run.hosts("found")[0]));
        finishes_the_check(readers, |run| run.kill(run.root()));
    }
}

#[test]
fn and_after_a_move() {
    for readers in SEARCH_READERS {
        finishes_the_check(readers, |run| {
            run.hand_off("found");
            run.wait_ms(2000);
        });
    }
}

#[test]
fn the_next_item_is_needed_by_an_each_that_has_stopped_reading_its_file() {
    story(
        r#"
        range(2) | each(n => exec(["make{n}", "prelude=40000"]).stdout, stop_early: true)
            | file("all") | each(file => file.data | take(4)) | write("magic")
        "#,
    )
    .tell(|run| {
        run.finish();
        assert_eq!(run.acknowledged("magic"), 4);
    });
}

#[test]
fn a_failure_past_what_a_command_reads_counts_whatever_is_lost() {
    let numbers = r#"range(500) | map(n => to_int(if n < 499 { "{n}" } else { "unneeded, refused by the program" }))"#;
    for loses_reader in [false, true] {
        story(&format!(r#"{numbers} on engine() | to_json() | exec(["head", "head=20"]) on engine()"#)).tell(|run| {
            if loses_reader {
                let reader = run.host("exec");
                run.kill(reader);
            }
            assert!(run.await_ending(offshoot_core::Status::Failed).message.contains("unneeded"));
        });
    }
}
