//! Runs that do work twice with no fault, or fail without need.

use crate::story;

#[test]
#[should_panic = "a command started twice without a fault"]
fn open_bug_a_retry_restarts_another_reader_of_its_input() {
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
