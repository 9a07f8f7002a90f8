//! A pool's slots are held by items that can't go on before another has had one.

use crate::story;
use offshoot_sim::Hazard;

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
