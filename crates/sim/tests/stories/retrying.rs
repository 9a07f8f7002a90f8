//! A retry costs its own command, and what had read from it.

use crate::story;

#[test]
fn a_retried_item_whose_reader_stops_early_runs_until_it_succeeds_and_no_further() {
    let item = r#"exec(["flaky", "prelude=100", "differs_from=0", "failures=1"], retries: 1)"#;
    story(&format!(r#"range(1) | each(n => {item}) | take(5) | write("start")"#)).tell(|run| {
        run.keep_running("flaky");
        run.until(|run| run.staged("start") == 5);
        run.finish();

        assert_eq!(run.starts("flaky"), 2);
    });
}

#[test]
fn a_command_that_fails_before_it_has_read_its_input_does_not_cost_that_input() {
    story(
        r#"
        let built = concat(random_bytes(100), exec(["build", "prelude=400", "differs_from=0"]))
        built | exec(["test", "failures=2"], repeatable: true, retries: 2) | write("report")
        "#,
    )
    .tell(|run| {
        run.finish();
        assert_eq!((run.starts("build"), run.starts("test")), (1, 3));
    });
}

#[test]
fn a_retry_does_not_cost_what_its_reader_had_from_other_commands() {
    story(
        r#"
        let parts = range(3) | each(n => exec(["part{n}", "prelude=200", "differs_from=0", "failures={n / 2}"], retries: 1))
        let build = exec(["build", "prelude=200", "differs_from=0"]) on engine()
        concat(build, parts) | exec(["pack", "differs_from=0"]) | write("package")
        "#,
    )
    .tell(|run| {
        run.keep_running("part2");
        run.until(|run| run.staged("package") > 800);
        run.finish();

        assert_eq!(["build", "part0", "part1", "part2"].map(|command| run.starts(command)), [1, 1, 1, 2]);
    });
}
