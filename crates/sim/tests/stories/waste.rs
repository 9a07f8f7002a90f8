//! Runs that might do work twice with no fault, or fail without need.

use crate::story;
use std::time::Duration;

#[test]
fn a_retry_does_not_restart_another_reader_of_its_input() {
    story(
        r#"
        let graph = [{ n: 1, needs: ["0"] }, { n: 0, needs: [] }]
        let made = items<{ n: Int, needs: List<String> }>(graph) | each((it, before) => {
            let input = before | each(f => f.data)
            input | exec(["flaky{it.n}", "head=8", "failures=2"], retries: 2) on pool(size: 3, slots: 2)
            let other = input | exec(["other{it.n}", "prelude=8"], repeatable: true) on pool(size: 2, slots: 1)
            other.stdout | sha256() | bytes() | file("{it.n}")
        } on pool(size: 1, slots: 2), label: it => "{it.n}", after: it => it.needs, width: 2)
        made | each(f => f.data) | write("data")
        "#,
    )
    .weathers(&[], 100);
}

#[test]
#[should_panic = "a command started twice without a fault"]
fn open_bug_a_search_starts_again_for_a_retry_that_it_does_not_read() {
    story(
        r#"
        let size = exec(["flaky", "prelude=9", "failures=2", "differs_from=0"], retries: 2).stdout | take(1) | count()
        let tried = try {
            let sums = range(9) | each(n => {
                exec(["own{n}", "prelude=9", "works_ms=900"]).stdout | sha256()
            }, width: 2, stop_early: true) on engine()
            (found: if size == 0 { sums | take(2) | unlines() } else { fail("too long") })
        } on engine()
        if tried.ok { tried.found } else { "failed" | bytes() } | write("data")
        "#,
    )
    .weathers(&[], 200);
}

#[test]
#[should_panic = "it may run only once"]
fn open_bug_an_item_that_is_read_again_stops_its_once_command() {
    story(
        r#"
        random_bytes(2000) | chunks(2000) | each(it => {
            exec(["deploy", "once=1"], once: true)
            let copied = { it.data | xor(1) }
            copied
        }) | exec(["slow"]) | write("data")
        "#,
    )
    .with(|it| (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (400, Some(440)))
    .tell(|run| {
        run.keep_running("deploy");
        run.until(|run| run.staged("data") > 1500);
        run.hand_off("copied");
        run.wait_ms(1000);
    });
}

#[test]
fn a_finished_live_command_leaves_its_place_to_an_earlier_step() {
    story(
        r#"
        let gate = exec(["gate", "unchecked=1"], check: false).status
        let early = if gate >= 0 { random_bytes(9) on engine() } else { random_bytes(9) }
        let followed = exec(["tail", "prelude=3000", "once=1"], live: true) on engine()
        concat(early, followed) | write("data")
        "#,
    )
    .with(|it| {
        (it.weather.capacity, it.weather.spool_bytes, it.settings.limits.buffer_bytes) = (Some(1), Some(500), 400);
        it.weather.deadline = Some(Duration::from_secs(20));
    })
    .tell(|run| {
        run.keep_running("gate");
        run.until(|run| run.successes("tail") == 1);
        run.finish();
        assert_eq!(run.outcomes()[0].message, "every output is acknowledged");
    });
}
