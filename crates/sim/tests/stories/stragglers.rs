//! A hand-off whose commands say `duplicate` doesn't wait for a slow or silent engine.

use crate::story;
use offshoot_core::{Event, MoveReason};
use offshoot_sim::{Hazard, Scene, Story};

const DUPLICATE: &str = ", duplicate: true";
const PLACES: [&str; 2] = ["pool(size: 5)", "engine()"];

/// Thirty items of a second, of which the third has `setting` too. A command reads them all.
fn items(setting: &str, options: &str, place: &str) -> Story {
    let word = if options == DUPLICATE { "duplicate=1" } else { "" };
    story(&format!(
        r#"range(30) | each(n => {{
            let setting = if n == 2 {{ "{setting}" }} else {{ "" }}
            random_bytes(90, seed: n) | exec(["work-{{n}}", setting, "works_ms=1000", "differs_from=0", "{word}"]{options}) on {place}
        }}, width: 5) | exec(["pack"]) on engine() | write("data")"#
    ))
}

fn starts(run: &Scene<'_>) -> usize {
    (0..30).map(|n| run.starts(&format!("work-{n}"))).sum()
}

fn stragglers(run: &Scene<'_>) -> usize {
    run.events().iter().filter(|it| matches!(it, Event::SubgraphMoved { reason: MoveReason::Straggler, .. })).count()
}

#[test]
fn a_duplicate_that_succeeds_first_is_used_and_takes_no_reader_back() {
    for place in PLACES {
        items("straggles_ms=60000", DUPLICATE, place).tell(|run| {
            run.until(|run| run.starts("work-2") == 1);
            let slow = run.place_of("work-2").unwrap();
            run.until(|run| run.running("work-2") == 2);
            run.until(|run| run.events().contains(&Event::EngineFinished { engine: slow }));
            assert_eq!(run.successes("work-29"), 0);
            run.wait_ms(5000);
            assert_eq!(run.outcomes().len(), 1);
            assert_eq!((starts(run), run.starts("pack"), stragglers(run)), (31, 1, 1));
        });
    }
}

#[test]
fn an_item_that_is_merely_large_is_raced_once_and_loses_no_time() {
    for place in PLACES {
        items("works_ms=40000", DUPLICATE, place).tell(|run| {
            run.until(|run| run.starts("work-2") == 1);
            run.wait_ms(40_500);
            assert_eq!(run.outcomes().len(), 1);
            assert_eq!((starts(run), run.successes("work-2"), stragglers(run)), (31, 1, 0));
        });
    }
}

#[test]
fn duplicates_count_against_the_width() {
    for place in PLACES {
        items("works_ms=9000", DUPLICATE, place).tell(|run| {
            run.until(|run| {
                assert!(run.processes().iter().filter(|(_, name)| name != "pack").count() <= 5);
                run.is_over()
            });
            assert_eq!(starts(run), 31);
        });
    }
}

#[test]
fn a_duplicate_that_is_lost_leaves_the_first_attempt_alone() {
    for place in PLACES {
        items("works_ms=20000", DUPLICATE, place).tell(|run| {
            run.until(|run| run.starts("work-2") == 1);
            let first = run.place_of("work-2").unwrap();
            run.until(|run| run.starts("work-2") == 2);
            let is_second = |(engine, name): &(_, String)| name == "work-2" && *engine != first;
            run.kill(run.processes().into_iter().find(is_second).unwrap().0);
            run.finish();
            assert_eq!((run.starts("work-2"), run.successes("work-2")), (2, 1));
        });
    }
}

#[test]
fn a_duplicate_that_fails_is_dropped_and_fails_nothing() {
    for place in PLACES {
        // The first to end fails.
        story(&format!(
            r#"range(8) | each(n => {{
                let settings = if n == 7 {{ ["straggles_ms=9000", "failures=1"] }} else {{ ["", ""] }}
                exec(["work-{{n}}", settings[0], settings[1], "works_ms=100", "duplicate=1"], duplicate: true, retries: 1) on {place}
            }}, width: 4) | write("data")"#
        ))
        .tell(|run| {
            run.until(|run| run.starts("work-7") == 1);
            run.keep_running("work-7");
            run.until(|run| run.running("work-7") == 2);
            run.let_exit("work-7");
            run.finish();
            assert_eq!((run.starts("work-7"), run.successes("work-7")), (2, 1));
        });
    }
}

#[test]
fn a_straggler_is_raced_although_large_items_have_had_their_share_of_duplicates() {
    story(
        r#"range(24) | each(n => {
            let setting = if n == 4 || n == 8 || n == 12 { "works_ms=2500" } else if n == 22 { "straggles_ms=60000" } else { "" }
            exec(["work-{n}", setting, "works_ms=200", "duplicate=1"], duplicate: true) on pool(size: 3)
        }, width: 3) | write("data")"#,
    )
    .tell(|run| {
        run.wait_ms(25_000);
        assert_eq!(run.outcomes().len(), 1);
    });
}

#[test]
fn without_the_word_an_item_is_waited_for() {
    for place in PLACES {
        items("straggles_ms=60000", "", place).tell(|run| {
            run.finish();
            assert_eq!(starts(run), 30);
        });
    }
}

#[test]
fn unrepeatable_output_is_held_back_until_its_command_has_ended() {
    for (options, is_held) in [(DUPLICATE, true), (", duplicate: true, repeatable: true", false), ("", false)] {
        story(&format!(r#"exec(["make", "prelude=500"]{options}) on engine() | write("data")"#)).tell(|run| {
            run.keep_running("make");
            run.wait_ms(2000);
            assert_eq!(run.staged("data") == 0, is_held);
        });
    }
}

#[test]
fn output_that_is_too_large_to_hold_back_comes_out() {
    story(r#"exec(["make", "prelude=40000", "differs_from=0"], duplicate: true) on engine() | write("data")"#)
        .with(|conditions| conditions.settings.limits.spool_bytes = 4000)
        .tell(|run| {
            run.finish();
            assert_eq!(run.starts("make"), 1);
        });
}

#[test]
fn a_frozen_engine_costs_a_whole_lease_only_without_the_word() {
    for place in PLACES {
        for (options, is_over) in [(DUPLICATE, true), ("", false)] {
            story(&format!(
                r#"range(1) | each(n => exec(["work", "works_ms=900"]{options}) on {place}) | write("data")"#
            ))
            .tell(|run| {
                run.until(|run| run.starts("work") == 1);
                run.freeze(run.place_of("work").unwrap());
                run.wait_ms(4200);
                assert_eq!(
                    (run.starts("work"), run.outcomes().len()),
                    (1 + usize::from(is_over), usize::from(is_over))
                );
            });
        }
    }
}

#[test]
fn at_full_capacity_a_frozen_readers_replacement_takes_its_place_and_not_its_producers() {
    story(
        r#"let made = exec(["make", "prelude=3000"]) on engine()
        made | exec(["use"]) on engine() | write("data")"#,
    )
    .with(|it| it.weather.capacity = Some(2))
    .tell(|run| {
        run.keep_running("make");
        run.until(|run| run.starts("make") == 1 && run.starts("use") == 1);
        run.freeze(run.place_of("use").unwrap());
        run.until(|run| run.starts("use") == 2);
        run.let_exit("make");
        run.finish();
        assert_eq!((run.starts("make"), run.engines_lost()), (1, 1));
    });
}

#[test]
fn a_hand_off_with_no_command_needs_no_word() {
    for place in PLACES {
        story(&format!(r#"range(1) | each(n => random_bytes(3000) | xor(1) on {place}) | write("data")"#)).tell(
            |run| {
                run.until(|run| run.staged("data") > 500);
                run.engines().into_iter().for_each(|engine| run.freeze(engine));
                run.wait_ms(4200);
                assert_eq!(run.outcomes().len(), 1);
            },
        );
    }
}

#[test]
fn duplicated_items_survive_any_fault() {
    use Hazard::*;
    for place in ["pool(size: 3)", "engine()"] {
        for kind in [r#""differs_from=0"]"#, r#""prelude=3"], repeatable: true"#] {
            story(&format!(
                r#"range(12) | each(n => {{
                    let long = if n % 5 == 4 {{ 4000 }} else {{ 0 }}
                    let setting = if n == 4 {{ "works_ms" }} else {{ "straggles_ms" }}
                    random_bytes(150, seed: n) | exec(["work-{{n}}", "{{setting}}={{long}}", "duplicate=1", {kind}, duplicate: true) on {place}
                }}, width: 3) | exec(["pack"]) on engine() | write("data")"#
            ))
            .weathers(&[Kill, Vanish, Freeze, Partition, Drain, RootCrash], 60);
        }
    }
}

#[test]
fn a_duplicate_that_makes_more_than_a_stopped_first_attempt_takes_no_reader_back() {
    story(
        r#"let data = random_bytes(600, seed: 1) | exec(["make", "differs_from=0"])
        let made = range(8) | each(n => {
            let argv = ["work-{n}", "straggles_ms={if n == 1 { 900 } else { 0 }}", "duplicate=1"]
            data.stdout | take(300) | exec(argv, duplicate: true, repeatable: true) | xor(1)
        } on engine(), width: 4)
        let packed = try { made | exec(["pack", "head=500", "differs_from=0", "failures=1"]) }
        packed.stdout | write("data")"#,
    )
    .weathers(&[], 40);
}
