//! Who gets a named pool's last slot, and when.

use crate::story;
use offshoot_sim::Scene;

fn assert_ends_within_a_lease(run: &mut Scene<'_>) {
    let began = run.now();
    run.until(|run| !run.outcomes().is_empty());
    assert!((run.now() - began).as_secs() < 5, "{:?}", run.now() - began);
}

#[test]
fn a_reader_gets_the_last_slot_once_only_built_ins_are_left_to_give_its_files() {
    story(
        r#"let workers = pool(size: 1)
        let built = range(21) | each(n => {
            exec(["build{n}", "prelude=2000", "differs_from=0"]) on workers | file("{n % 7}/{n}")
        })
        range(7) | each(n => {
            let mine = built | filter(it => parent(it.path) == "{n}") | sort_by(it => it.path)
            exec(["pack{n}", "head=10"], files: mine) on workers
        }, width: 7) | write("data")"#,
    )
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.buffer_bytes, limits.spool_bytes, limits.page_bytes) = (8000, 16_000, 400);
        (limits.copy_bytes_a_worked_second, limits.chunk_bytes_max, limits.window_bytes_max) = (1, 100, 400);
    })
    .tell(assert_ends_within_a_lease);
}
