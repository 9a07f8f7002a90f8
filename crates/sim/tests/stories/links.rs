//! What crosses each link, when many engines read the same files.

use crate::story;
use offshoot_sim::{Hazard, Story};
use std::cell::Cell;

const SHARDS: usize = 5;

/// `tree` makes the files. Each shard gets them as `given`.
fn shards(tree: &str, given: &str) -> Story {
    story(&format!(
        r#"let tree = {tree}
        range({SHARDS}) | each(n => exec(["shard-{{n}}", "prelude=3"], files: {given}) on engine(), width: {SHARDS})
            | sha256() | bytes() | write("data")"#
    ))
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.chunk_bytes_max, limits.lend_bytes_min, limits.page_bytes) = (1024, 256, 2048);
        (limits.buffer_bytes, limits.window_bytes_max) = (1 << 20, 16 << 10);
    })
}

#[test]
fn small_files_cross_each_link_once_and_the_roots_only_if_they_start_there() {
    const BYTES: usize = 20_000;
    let whole = r#"concat(tree, "x" | bytes() | file("other"))"#;
    for (place, given) in [("", "tree"), ("", whole), ("on engine()", "tree"), ("on engine()", whole)] {
        shards(&format!("{{ random_bytes({BYTES}) | chunks(100) }} {place}"), given).tell(|run| {
            run.finish();
            let others = (0..SHARDS).flat_map(|n| run.hosts(&format!("each[{n}]/exec"))).chain(run.hosts("tree"));
            let sent: Vec<usize> = others.map(|engine| run.sent_bytes(engine)).collect();
            let root = run.sent_bytes(run.root());
            assert!(sent.len() >= SHARDS && sent.iter().all(|&it| it < BYTES * 3), "{place} {given}: {sent:?}");
            assert!(root < if place.is_empty() { BYTES * 2 } else { BYTES / 2 }, "{place} {given}: {root}");
        });
    }
}

#[test]
fn names_fetch_no_body_that_could_have_a_loan_of_its_own() {
    let tree = "{ random_bytes(20000) | chunks(300) } on engine()";
    shards(tree, r#"tree | filter(it => it.path == "00000050")"#).tell(|run| {
        run.finish();
        let sent = run.sent_bytes(run.hosts("tree")[0]);
        assert!(sent < 5000, "{sent}");
    });
}

#[test]
fn a_fault_at_any_moment_leaves_every_shard_with_all_the_small_files() {
    let turn = Cell::new(0);
    shards("{ random_bytes(2500) | chunks(100) } on engine()", "tree").at_every_step(|run| {
        let (turn, engines) = (turn.replace(turn.get() + 1), run.engines());
        if let Some(&engine) = engines.get(turn / 2 % engines.len().max(1)) {
            run.strike([Hazard::Kill, Hazard::Drain][turn % 2], engine);
        }
    });
}

#[test]
fn an_each_finds_the_end_of_a_batch_among_files_that_travel_together() {
    story(
        r#"
        let parts = random_bytes(300) on engine() | chunks(40)
        parts | batches(3) on engine() | flatten() | each(part => part.data) | write("data")
        let pairs = outer_join_by(parts | skip(1), parts | take(2), it => it.path, it => it.path) on engine()
        pairs | each(pair => pair.left) | each(part => part.data) | write("joined")
        "#,
    )
    .weathers(&[], 60);
}
