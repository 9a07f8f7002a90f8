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

/// How often a pool is given an item whose command fails twice.
fn assert_placements(body: &str, placements: usize) {
    let body = body.replace("FLAKY", r#"exec(["flaky", "prelude=50", "differs_from=0", "failures=2"], retries: 2)"#);
    story(&format!("range(1) | each(n => {{ {body} }} on pool(size: 2))")).tell(|run| {
        run.finish();
        assert_eq!((run.starts("flaky"), run.hosts("each[0]/block").len()), (3, placements), "{body}");
    });
}

#[test]
fn a_lone_command_goes_back_to_its_pool_to_be_retried() {
    assert_placements("FLAKY", 3);
}

#[test]
fn one_that_shares_its_hand_off_is_retried_where_it_is() {
    assert_placements(r#"FLAKY | write("data")"#, 1);
    assert_placements(r#"exec(["build", "differs_from=0"]) | FLAKY"#, 1);
}

#[test]
fn items_go_back_with_an_outer_stream_that_is_retried() {
    story(
        r#"
        let outer = exec(["flaky", "prelude=60", "differs_from=0", "failures=1"], retries: 1)
        range(3) | each(n => outer | take(20), width: 2) | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("flaky");
        run.wait_ms(200);
    });
}
