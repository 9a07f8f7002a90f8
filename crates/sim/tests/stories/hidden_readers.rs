//! Only the program's own readers create demand: not a copy, nor an `each` that keeps a stream for later items.

use crate::story;
use offshoot_sim::Hazard;

const LOSSES: [Hazard; 3] = [Hazard::Kill, Hazard::RootCrash, Hazard::Vanish];

/// Only the first few of its lines are numbers.
const NUMBERS: &str = r#"exec(["list", "prelude=900", "differs_from=0"]) | lines() | enumerate()
    | map(line => to_int(if line.index < 9 { "{line.index}" } else { "unneeded, refused by the program" }))"#;
const SEARCH: &str = r#"range(1000) | each(n => if n < 9 {
    exec(["item{n}", "prelude=9", "differs_from=0"]) | count()
} else { fail("unneeded") }, width: 2, stop_early: true)"#;

/// Each has sinks that are waited for, behind a `take` of `found`.
const AWAITED_SINKS: [&str; 5] = [
    r#"let saved = found | take(2) | to_json() | write("first")"#,
    r#"let saved = { found | take(2) | to_json() | write("first") } on engine()"#,
    r#"let saved = found | take(2) | to_json() | exec(["pack", "differs_from=0"]) | write("first")"#,
    r#"let saved = (try { found | take(2) | to_json() | write("first") }).ok"#,
    r#"let more = found | take(4) | count()
       let size = found | take(2) | to_json() | write("first")
       let saved = more + size"#,
];

#[test]
fn a_sink_that_is_waited_for_needs_only_what_it_takes() {
    for (source, sink) in [SEARCH, NUMBERS].into_iter().flat_map(|it| AWAITED_SINKS.map(|sink| (it, sink))) {
        let next = r#"exec(["next", "prelude=3", "needs=first"], env: { SAVED: "{saved}" }) | write("next")"#;
        let story = story(&format!("let found = {source}\n{sink}\n{next}"));
        story.tell(|run| {
            run.finish();
            assert_eq!(run.acknowledged("next"), 3, "{sink}");
        });
        story.weathers(&LOSSES, 40);
    }
}

/// Each gives a number from the start of `found`.
const EARLY_READERS: [&str; 4] = [
    "found | first()",
    "(found | take(n + 1) | count()) on pool(size: 2)",
    "(found | first()) + (found | take(3) | count())",
    "range(2) | each(m => found | take(m + 1) | count()) | count()",
];

#[test]
fn items_that_stop_short_of_a_failure_in_an_outer_stream_finish() {
    for (source, reader) in [SEARCH, NUMBERS].into_iter().flat_map(|it| EARLY_READERS.map(|reader| (it, reader))) {
        let story = story(&format!(
            r#"
            let found = {source}
            range(5) | each(n => {{
                let number = {reader}
                exec(["use{{n}}", "prelude=2"], env: {{ NUMBER: "{{number}}" }}).stdout
            }}, width: 2) | write("used")
            "#
        ));
        story.tell(|run| {
            run.finish();
            assert_eq!(run.acknowledged("used"), 10, "{reader}");
        });
        story.weathers(&LOSSES, 40);
    }
}

#[test]
fn items_finish_while_the_server_that_they_have_read_from_runs_on() {
    story(
        r#"
        let server = exec(["server", "prelude=30", "differs_from=0", "unchecked=1"], check: false).stdout on engine()
        server | take(1) | write("first")
        range(5) | each(n => (server | take(4)) on pool(size: 2), width: 2) | write("ports")
        "#,
    )
    .tell(|run| {
        run.keep_running("server");
        run.until(|run| run.acknowledged("ports") == 20);
        assert_eq!(run.starts("server"), 1);
    });
}

#[test]
fn a_search_inside_an_item_that_has_given_its_result_is_needed_after_the_root_dies() {
    story(
        r#"
        range(2) | each(n => {
            let probe = try {
                range(1) | each(m => {
                    exec(["probe{n}", "failures=1000"])
                    bytes("mirror")
                }, stop_early: true) | take(5) | count()
            }
            concat(bytes("found\n"), bytes("{probe.ok}"))
        }, width: 1, stop_early: true) | lines() | first() | bytes() | write("out")
        "#,
    )
    .tell(|run| {
        run.keep_running("probe0");
        run.until(|run| run.running("probe0") == 1);
        run.wait_ms(1000);
        run.kill(run.root());
        run.finish();
        assert_eq!(run.acknowledged("out"), "found".len());
    });
}
