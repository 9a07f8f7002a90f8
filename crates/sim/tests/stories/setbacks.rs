//! A command that takes its output back, or reads its input again, costs no other command a second start.

use crate::story;

#[test]
fn a_retry_does_not_cost_a_command_whose_output_came_through_other_engines() {
    story(
        r#"
        let built = exec(["build", "prelude=400"], repeatable: true) on engine()
        let packed = built | xor(1) on engine()
        packed | exec(["test", "failures=2"], repeatable: true, retries: 2) on engine() | write("report")
        "#,
    )
    .tell(|run| {
        run.keep_running("test");
        run.until(|run| run.successes("build") == 1);
        run.wait_ms(500);
        run.finish();

        assert_eq!((run.starts("build"), run.starts("test")), (1, 3));
    });
}

#[test]
fn output_that_is_taken_back_does_not_cost_what_its_reader_had_from_other_commands() {
    story(
        r#"
        let build = exec(["build", "prelude=400", "differs_from=0"]) on engine()
        let caught = try { exec(["source", "prelude=100", "failures=1000"]) | exec(["filter", "prelude=50", "differs_from=0"]) }
        concat(build, caught.stdout) | exec(["pack", "differs_from=0"]) | write("package")
        "#,
    )
    .tell(|run| {
        run.keep_running("source");
        run.until(|run| run.staged("package") > 450);
        run.wait_ms(500);
        run.finish();

        assert_eq!(["build", "source", "filter", "pack"].map(|command| run.starts(command)), [1, 1, 1, 2]);
    });
}

#[test]
fn an_item_that_starts_again_from_its_checkpoints_does_not_cost_another_retry() {
    story(
        r#"
        let flaky = exec(["flaky", "prelude=600", "differs_from=500", "failures=1"], retries: 1)
        flaky | chunks(1000) | each(part => {
            let early = try { part.data | lines() | map(line => "{99 / (len(line) - 2)}") | unlines() | take(40) }
            concat(early.value, part.data | xor(1) | sha256() | bytes(), part.data | xor(2))
        }) | write("parts")
        "#,
    )
    .weathers(&[], 100);
}

#[test]
fn a_retry_leaves_alone_what_came_before_its_output_and_is_acknowledged() {
    story(
        r#"
        let flaky = exec(["flaky", "prelude=20", "differs_from=0", "failures=1"], retries: 1)
        let other = exec(["other", "prelude=20", "differs_from=0"])
        concat(random_bytes(40), flaky) | chunks(16) | each(part => part.data) | append("parts")
        other | write("other")
        "#,
    )
    .with(|it| it.settings.limits.checkpoint_every_bytes = 1 << 20)
    .tell(|run| {
        run.keep_running("flaky");
        run.keep_running("other");
        run.until(|run| run.acknowledged("parts") > 0);
        run.let_exit("flaky");
        run.until(|run| run.successes("flaky") == 1);
        run.finish();

        assert_eq!(["flaky", "other"].map(|command| run.starts(command)), [2, 1]);
    });
}

#[test]
fn output_that_is_taken_back_inside_an_item_does_not_cost_the_later_items() {
    story(
        r#"
        random_bytes(400) | chunks(200) | each(part => {
            let caught = try {
                exec(["source-{part.path}", "prelude=100", "failures=1000"]) | exec(["filter-{part.path}", "prelude=50", "differs_from=0"])
            }
            concat(part.data, caught.stdout) | gzip(1) | sha256()
        }, width: 2) | unlines() | write("digests")
        "#,
    )
    .tell(|run| {
        run.keep_running("source-00000000");
        run.keep_running("source-00000001");
        run.wait_ms(500);
        run.let_exit("source-00000000");
        run.wait_ms(500);
        run.finish();

        assert_eq!(run.most_starts(), 1);
    });
}

#[test]
fn a_search_whose_reader_had_stopped_keeps_the_item_that_is_being_retried() {
    story(
        r#"
        let flaky = range(9) | each(n => exec(["flaky{n}", "prelude=100", "differs_from=0", "failures=2"], retries: 2) on engine(), width: 1, stop_early: true)
        flaky | take(5) | write("start")
        "#,
    )
    .tell(|run| {
        run.keep_running("flaky0");
        run.until(|run| run.staged("start") == 5);
        run.wait_ms(100);
        run.finish();

        assert_eq!((run.starts("flaky0"), run.starts("flaky1")), (3, 0));
    });
}

#[test]
fn a_retry_does_not_start_a_command_again_for_output_that_is_never_read() {
    for parts in ["build, flaky", "flaky, build"] {
        story(&format!(
            r#"
        let build = {{ exec(["build", "prelude=400", "differs_from=0"]) | xor(1) }} on engine()
        let flaky = exec(["flaky", "prelude=100", "differs_from=0", "failures=1"], retries: 1) | xor(1)
        concat({parts}) | take(70) | write("start")
        "#
        ))
        .tell(|run| {
            run.keep_running("flaky");
            run.until(|run| run.successes("build") == 1);
            run.wait_ms(500);
            run.finish();

            assert_eq!(["build", "flaky"].map(|command| run.starts(command)), [1, 2]);
        });
    }
}

#[test]
fn a_retry_in_the_middle_of_a_file_costs_no_earlier_item() {
    story(
        r#"
        range(2) | each(n => exec(["item{n}", "prelude=150", "differs_from=0", "failures={n}"], retries: 1), width: 1)
            on engine() | chunks(1000) | each(part => part.data | gzip() | gunzip()) | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("item1");
        run.wait_ms(100);
    });
}

#[test]
fn an_item_keeps_its_file_for_a_retry_outside_it() {
    story(
        r#"
        let flaky = exec(["flaky", "prelude=100", "differs_from=0", "failures=1"], retries: 1)
        random_bytes(300) | chunks(300) | each(part => {
            concat(exec(["own", "prelude=100"]), concat(part.data, flaky))
        }) | write("data")
        "#,
    )
    .with(|it| it.settings.limits.checkpoint_every_bytes = 1 << 20)
    .tell(|run| {
        run.keep_running("flaky");
        run.wait_ms(100);
    });
}
