//! Items whose commands have `shared` files.

use crate::story;
use offshoot_sim::{Hazard, Story};
use std::cell::Cell;

/// The build's attempts differ, unless `build` says otherwise.
fn shards(build: &str, options: &str, place: &str) -> Story {
    story(&format!(
        r#"let build = exec(["build", "prelude=300"{build}, keep: ["kept*"]) on engine()
        range(6) | each(n => exec(["shard-{{n}}"], shared: build.files{options}) {place}, width: 4) | write("data")"#
    ))
}

const DIFFERS: &str = r#", "differs_from=0", "same_length=1"]"#;

#[test]
fn a_fault_at_any_moment_leaves_every_item_with_the_same_build() {
    for (build, place) in
        [(DIFFERS, "on pool(size: 2, slots: 2)"), ("], repeatable: true", "on pool(size: 2)"), (DIFFERS, "")]
    {
        let turn = Cell::new(0);
        shards(build, "", place).at_every_step(|run| {
            let (turn, engines) = (turn.replace(turn.get() + 1), run.engines());
            if let Some(&engine) = engines.get(turn / 3 % engines.len().max(1)) {
                run.strike([Hazard::Kill, Hazard::LostCommand, Hazard::Drain][turn % 3], engine);
            }
        });
    }
}

#[test]
fn cached_items_weather_faults() {
    let hazards = [Hazard::Kill, Hazard::LostCommand, Hazard::RootCrash];
    shards(DIFFERS, ", cache: true", "on pool(size: 2)").weathers(&hazards, 40);
}

#[test]
fn a_build_that_an_inner_pool_has_already_is_not_counted_as_redone() {
    story(
        r#"let build = random_bytes(3000, seed: 1) | exec(["build", "differs_from=0"], keep: ["kept*"]) on engine()
        range(4) | each(n => {
            range(2) | each(m => exec(["shard-{n}-{m}"], shared: build.files, repeatable: true) on pool(size: 2), width: 2)
        } on pool(size: 3, slots: 2), width: 2) | write("data")"#,
    )
    .weathers(&[], 8);
}
