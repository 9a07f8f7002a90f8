//! A pool's slots are held by items that can't go on before another has had one.

use crate::story;
use offshoot_sim::{Hazard, Story};

#[test]
fn a_linked_item_that_is_revived_gets_a_slot_although_the_holder_may_not_run_again() {
    story(
        r#"
        let input = random_bytes(500) | exec(["make", "prelude=7", "differs_from=22"])
        let graph = [
            { n: 4, needs: ["1", "0"] }, { n: 3, needs: ["0", "1"] }, { n: 2, needs: ["0"] }, { n: 0, needs: [] },
            { n: 1, needs: ["0"] },
        ]
        let made = items<{ n: Int, needs: List<String> }>(graph) | each((it, before) => {
            let own = input.stdout | exec(["own{it.n}", "differs_from=150", "once=1"], live: true) on pool(size: 1, slots: 1)
            let sum = concat(before | each(f => f.data), own.stdout) | sha256() | bytes()
            (x: own.stdout, files: sum | file("{it.n}") on pool(size: 2, slots: 1))
        } on pool(size: 1, slots: 2, tags: ["a"]), label: it => "{it.n}", after: it => it.needs, width: 3) on engine()
        made.files | each(f => f.data) | write("data")
        "#,
    )
    .weathers(&[Hazard::SmallSpool], 24);
}

/// Outputs that wait for their turn soon have no more room.
fn cramped(program: &str) -> Story {
    story(program).with(|it| (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (256, Some(1000)))
}

#[test]
fn a_retried_item_is_given_a_slot_on_an_engine_where_it_has_not_failed() {
    cramped(
        r#"
        range(3) | each(n => {
            let first = (2 - n) / 2
            let argv = ["part{n}", "prelude={5 + n * 4000}", "works_ms={first * 500}", "failures={first}"]
            exec(argv, repeatable: true, retries: 1) on pool(size: 2, slots: 1)
        }, width: 3) | write("data")
        "#,
    )
    .tell(|run| {
        run.finish();
        let hosts = run.hosts("each[0]/exec");
        assert!(matches!(hosts[..], [first, second] if first != second), "{hosts:?}");
    });
}

#[test]
fn a_retried_item_returns_to_its_engine_if_the_others_are_held_by_items_that_may_not_run_again() {
    cramped(
        r#"
        let shared = pool(size: 2, slots: 1)
        let flaky = exec(["flaky", "prelude=5", "works_ms=500", "failures=1"], repeatable: true, retries: 1) on shared
        let holder = exec(["holder", "prelude=4000", "differs_from=0", "once=1"], live: true) on shared
        concat(flaky, holder) | write("data")
        "#,
    )
    .tell(|run| {
        run.finish();
        assert_eq!((run.starts("flaky"), run.starts("holder")), (2, 1));
    });
}

#[test]
#[should_panic = "a command started twice without a fault"]
fn open_bug_a_command_that_gives_way_starts_twice_without_a_fault() {
    story(
        r#"
        range(2) | each(n => {
            let gate = exec(["gate{n}", "works_ms={1000 - n * 1000}"])
            let input = exec(["make{n}", "works_ms={n * 30000}"])
            input.stdout | exec(["use{n}"], after: [gate.status]) on pool(size: 1, slots: 1)
        }, width: 2) | write("data")
        "#,
    )
    .tell(|run| run.finish());
}
