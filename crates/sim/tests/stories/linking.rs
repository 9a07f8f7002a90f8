//! Items that wait for one another.

use crate::story;
use offshoot_sim::{Hazard, Story};

/// Item `n` runs `build-n`. Items 1 and 2 name 0, item 3 names both of those, and item 4 names none.
fn diamond(script: &str, place: &str) -> Story {
    story(&format!(
        r#"range(5) | each((n, earlier) => exec(["build-{{n}}", "prelude=60", "differs_from=0"{script}], files: earlier, keep: ["kept*"]).files
                on {place} | under("{{n}}"),
            label: n => "{{n}}", after: n => [[], ["0"], ["0"], ["1", "2"], []][n], width: 3)
            | each(file => file.data) | sha256() | bytes() | write("data")"#
    ))
}

#[test]
fn an_item_has_no_place_before_those_that_it_names_have_ended() {
    diamond("", "engine()").tell(|run| {
        run.keep_running("build-1");
        run.until(|run| run.successes("build-2") + run.successes("build-4") == 2);
        run.wait_ms(500);
        assert_eq!((run.place_of("build-3"), run.most_starts()), (None, 1));
    });
}

#[test]
fn a_loss_at_any_moment_leaves_one_consistent_build() {
    for place in ["engine()", "pool(size: 2)"] {
        diamond("", place).at_every_step(|run| run.engines().into_iter().take(1).for_each(|engine| run.kill(engine)));
    }
}

#[test]
fn items_that_took_long_are_settled_and_outlive_the_root() {
    diamond(r#", "works_ms=3000""#, "pool(size: 2)").tell(|run| {
        run.keep_running("build-3");
        run.until(|run| run.starts("build-3") == 1);
        run.wait_ms(8000);
        run.kill(run.root());
        run.until(|run| run.starts("build-3") == 2);
        assert_eq!([0, 1, 2, 4].map(|n| run.starts(&format!("build-{n}"))), [1; 4]);
    });
}

#[test]
fn it_holds_in_any_weather() {
    diamond("", "pool(size: 2)").weathers(<Hazard as clap::ValueEnum>::value_variants(), 150);
}

/// An engine asserts that it holds nothing once its last subgraph has gone.
#[test]
fn nothing_is_kept_of_an_inner_each_that_has_ended() {
    story(
        r#"
        let names = range(3) | each(n => {
            items(["a"]) | each(name => "{n}" | bytes() | file(name), label: name => name, after: name => slice([name], 0, 0))
                | map(file => file.path) | unlines()
        }) on engine()
        names | write("names")
        "#,
    )
    .tell(|run| {
        run.finish();
        assert_eq!(run.acknowledged("names"), 6);
    });
}

/// All the results together would take several times the memory.
#[test]
fn unsettled_results_are_let_go_again_after_a_loss() {
    story(
        r#"range(300) | each((n, earlier) => exec(["build-{n}", "prelude=60", "differs_from=0"], files: earlier, keep: ["kept*"]).files
                on pool(size: 1) | under("{n}"),
            label: n => "{n}", after: n => if n < 2 { [] } else { ["1"] }, width: 3)
            | map(file => file.path) | unlines() | write("data")"#,
    )
    .with(|it| (it.settings.limits.work_bytes, it.settings.limits.held_bytes_max) = (256 << 10, 512 << 10))
    .tell_once(|run| {
        run.until(|run| run.successes("build-3") == 1);
        run.engines().into_iter().for_each(|engine| run.kill(engine));
        run.finish();
        assert!(run.starts("build-1") > 1, "its result was only on the engine that was lost");
        assert!(run.outcomes().iter().all(|outcome| outcome.status == offshoot_core::Status::Succeeded));
    });
}

/// Results that can't be stowed would together take several times the memory.
fn with_large_results(first: &str, reader: &str) -> Story {
    story(&format!(
        r#"range(400) | each(n => if n == 0 {{ {first} | file("0") }} else {{ random_bytes(100, n) | file("{{n}}") }},
            label: n => "{{n}}", after: n => if n < 2 {{ [] }} else {{ ["1"] }}, width: 3)
            | each(file => file.data) {reader} | write("data")"#
    ))
    .with(|it| (it.settings.limits.work_bytes, it.settings.limits.held_bytes_max) = (256 << 10, 512 << 10))
}

#[test]
fn later_items_wait_while_results_for_a_slow_one_crowd_the_memory() {
    with_large_results(r#"exec(["slow"])"#, "").tell_once(|run| {
        run.keep_running("slow");
        run.wait_ms(5000);
        run.let_exit("slow");
        run.await_ending(offshoot_core::Status::Succeeded);
    });
}

#[test]
fn later_items_wait_while_results_for_a_slow_reader_crowd_the_memory() {
    with_large_results(r#"exec(["first"])"#, "| xor(1) on engine()").tell_once(|run| {
        run.until(|run| run.staged("data") > 0);
        let reader = run.host("xor");
        run.freeze(reader);
        run.wait_ms(2000);
        run.thaw(reader);
        run.await_ending(offshoot_core::Status::Succeeded);
    });
}

#[test]
fn items_that_wait_for_joins_weather_faults() {
    with_large_results(r#"exec(["first", "prelude=60"]) on engine()"#, "| xor(1) on engine()")
        .weathers(&[Hazard::Kill, Hazard::LostCommand, Hazard::RootCrash], 6);
}
