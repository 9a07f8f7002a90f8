//! What may be acknowledged, and what stands once it is.

use crate::story;

#[test]
fn marks_of_two_attempts_with_the_same_length_make_no_cut() {
    story(
        r#"
        let items = { range(2) | each(n => exec(["item{n}", "prelude=20", "differs_from=0", "same_length=1"])) } on engine()
        let saver = { items | xor(1) | append("log") } on engine()
        "#,
    )
    .tell(|run| {
        run.keep_running("item0");
        run.keep_running("item1");
        let (root, producer, saver) = (run.root(), run.host("items"), run.host("saver"));
        run.until(|run| run.staged("log") == 20);
        run.wait_ms(20);

        // The root hears that the saver has the first attempt's item, but not that the producer made it.
        run.hold_messages(producer, root);
        run.let_exit("item0");
        run.wait_ms(50);
        // Then it hears that the next producer has made another, before the saver does.
        run.freeze(saver);
        run.kill(producer);
        run.until(|run| run.successes("item0") == 2);
        run.wait_ms(500);

        assert_eq!(run.acknowledged("log"), 0);
    });
}

#[test]
fn an_item_that_was_reported_whole_is_not_run_again_when_its_engine_dies_at_once() {
    story(
        r#"
        let items = { range(2) | each(n => exec(["item{n}", "prelude=20", "differs_from=0"])) } on engine()
        items | write("log")
        "#,
    )
    .tell(|run| {
        run.keep_running("item1");
        let producer = run.host("items");
        run.until(|run| run.starts("item1") == 1);
        run.wait_ms(10);
        assert_eq!(run.acknowledged("log"), 0);

        run.kill(producer);
        run.finish();

        assert_eq!(run.starts("item0"), 1);
    });
}

#[test]
fn nothing_is_acknowledged_that_could_not_go_on_without_a_value_that_is_lost() {
    story(
        r#"
        let banner = exec(["banner", "prelude=40", "differs_from=0"]) | text()
        let numbers = range(2) | each(n => exec(["item{n}", "prelude=20", "differs_from=0"]) | sha256())
        numbers | map(number => "{banner} {number}") | unlines() | append("log")
        "#,
    )
    .tell(|run| {
        run.keep_running("item1");
        run.until(|run| run.starts("item1") == 1);
        run.wait_ms(500);

        // The banner is too long for a mark to hold, and the next attempt gives another.
        run.kill(run.root());
        run.finish();
    });
}

#[test]
fn a_cut_leaves_out_a_sink_that_has_gone_on_without_it() {
    story(
        r#"
        let log = exec(["log", "prelude=2", "differs_from=0", "same_length=1"]) | chunks(9) | each(file => file.data)
        log | write("first")
        exec(["build", "prelude=300", "differs_from=0", "works_ms=2000"]) | chunks(400) | each(part => {
            let saved = try { log | append("log") on pool(size: 1) }
            concat(part.data, "{saved.value ?? 0}" | bytes()) | write("both") on pool(size: 1)
            part.data | write("part")
        } on engine())
        "#,
    )
    .weathers(&[], 30);
}

#[test]
fn what_a_live_command_prints_is_acknowledged_while_it_runs_and_outlasts_its_reader() {
    story(r#"exec(["tail", "prelude=200", "once=1"], live: true) on engine() | xor(1) on engine() | append("log")"#)
        .tell(|run| {
            run.keep_running("tail");
            run.until(|run| run.staged("log") > 0);
            let reader = run.host("xor");
            run.kill(reader);
            run.until(|run| run.acknowledged("log") == 200);

            assert_eq!((run.starts("tail"), run.running("tail")), (1, 1));
        });
}
