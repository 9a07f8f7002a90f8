//! A replacement is asked for at an engine's first silence, and its commands wait for the lease.

use crate::story;
use offshoot_core::{EngineId, Event};
use offshoot_sim::{Hazard, Scene, Story};
use std::time::Duration;

const PLACES: [&str; 2] = ["engine()", "pool(size: 1)"];

/// Engines take six seconds to come, and the link needs over a second for the command's files.
fn slow_to_replace(place: &str) -> Story {
    story(&format!(
        r#"range(1) | each(n => {{
            exec(["work", "works_ms=2000", "differs_from=0"], files: random_bytes(6000) | file("in")) on {place}
        }}) | write("data")"#
    ))
    .with(|conditions| {
        (conditions.timing.boot, conditions.timing.bulk) = (Duration::from_secs(5), Duration::from_millis(20))
    })
}

fn worker(run: &mut Scene<'_>) -> EngineId {
    run.until(|run| run.starts("work") == 1);
    run.place_of("work").unwrap()
}

#[test]
fn the_replacement_has_its_inputs_when_the_lease_ends_and_starts_no_sooner() {
    for place in PLACES {
        slow_to_replace(place).tell(|run| {
            let first = worker(run);
            run.strike(Hazard::Vanish, first);
            run.until(|run| run.events().iter().any(|it| matches!(it, Event::EngineLost { .. })));
            assert_eq!(run.starts("work"), 1);
            assert!(run.place_of("work").is_some());
            run.wait_ms(100);
            assert_eq!(run.starts("work"), 2);
        });
    }
}

#[test]
fn an_engine_that_is_heard_again_carries_on_and_its_replacement_is_let_go() {
    for place in PLACES {
        slow_to_replace(place).with(|_| {}).tell(|run| {
            run.keep_running("work");
            let first = worker(run);
            run.freeze(first);
            run.until(|run| run.running("work") == 2);
            run.thaw(first);
            run.until(|run| run.engines() == [first]);
            run.finish();
            let starts = run.events().iter().filter(|it| matches!(it, Event::EngineStarted { .. })).count();
            assert_eq!((run.starts("work"), run.engines_lost(), starts), (1, 0, 1));
        });
    }
}

#[test]
fn all_that_is_below_a_silent_engine_is_asked_for_with_it() {
    story(r#"{ { exec(["work", "works_ms=60000"]) on engine() | xor(1) } on engine() | xor(1) } on engine() | write("data")"#)
        .with(|conditions| {
            conditions.settings.policy.ask_ahead = true;
            conditions.timing.boot = Duration::from_secs(5);
        })
        .tell(|run| {
            worker(run);
            let is_top = |event: &Event| match *event {
                Event::EngineStarted { engine, depth: 1, .. } => Some(engine),
                _ => None,
            };
            run.strike(Hazard::Vanish, run.events().iter().find_map(is_top).unwrap());
            run.wait_ms(10_200);
            assert_eq!(run.starts("work"), 2);
        });
}

#[test]
fn a_parent_that_was_paused_doubts_none_of_its_children() {
    story(r#"exec(["work", "works_ms=20000"]) on engine() | write("data")"#).tell(|run| {
        worker(run);
        run.freeze(run.root());
        run.wait_ms(5000);
        run.finish();
        assert_eq!(run.events().iter().filter(|it| matches!(it, Event::EngineRequested { .. })).count(), 1);
    });
}

#[test]
fn a_reader_goes_round_a_frozen_holder_to_an_engine_that_has_the_same_data() {
    story(
        r#"let build = exec(["build", "prelude=3000", "differs_from=0"]) on engine()
        let pause = exec(["pause"], check: false)
        range(2) | each(n => {
            if n == 0 {
                build.stdout | exec(["early"]) on engine()
            } else {
                build.stdout | exec(["late"], after: [pause.status]) on engine()
            }
        }, width: 2) | write("data")"#,
    )
    .with(|conditions| {
        (conditions.settings.limits.lend_bytes_min, conditions.settings.limits.copy_bytes_a_worked_second) = (8, 0)
    })
    .tell(|run| {
        ["pause", "early"].into_iter().for_each(|command| run.keep_running(command));
        let holder = run.host("build/exec");
        run.wait_ms(2000);
        assert_eq!(run.successes("build"), 1);
        run.freeze(holder);
        run.let_exit("pause");
        run.wait_ms(2000);
        assert_eq!((run.successes("late"), run.starts("late"), run.starts("build")), (1, 1, 1));
    });
}

#[test]
fn late_asks_at_every_level_leave_a_deep_engine_most_of_its_lease() {
    let levels =
        (1..8).fold(r#"exec(["work"]) on engine()"#.to_owned(), |inner, _| format!("{{ {inner} }} on engine()"));
    let deep = story(&format!(r#"{levels} | write("data")"#)).with(|it| it.settings.lease = Duration::from_secs(10));
    for lateness_ms in [500, 1000, 1500, 2000, 2500] {
        deep.tell_once(|run| {
            run.keep_running("work");
            worker(run);
            run.wait_ms(10_000);
            let links = Vec::from_iter(run.events().iter().filter_map(|event| match event {
                Event::EngineStarted { engine, parent, .. } => Some((*engine, *parent)),
                _ => None,
            }));
            assert_eq!(links.len(), 8);
            links.iter().for_each(|&(child, parent)| run.hold_messages(child, parent));
            run.wait_ms(lateness_ms);
            links.iter().for_each(|&(child, parent)| run.release_messages(child, parent));
            run.wait_ms(50);

            links.iter().for_each(|&(child, parent)| run.hold_messages(child, parent));
            run.wait_ms(7000);
            links.iter().for_each(|&(child, parent)| run.release_messages(child, parent));
            run.wait_ms(11_000);
            assert_eq!(run.engines_lost(), 0, "asks were {lateness_ms} ms late");
            run.let_exit("work");
        });
    }
}

#[test]
fn an_engine_with_children_has_over_five_sixths_of_its_lease_at_any_moment() {
    let nested = story(r#"{ exec(["work"]) on engine() } on engine() | write("data")"#)
        .with(|it| it.settings.lease = Duration::from_secs(10));
    for moment_ms in [500, 1000, 1500, 2000, 2500] {
        nested.tell_once(|run| {
            run.keep_running("work");
            worker(run);
            run.wait_ms(10_000 + moment_ms);
            let (root, engines) = (run.root(), run.engines());
            engines.iter().for_each(|&engine| run.hold_messages(root, engine));
            run.wait_ms(8500);
            engines.iter().for_each(|&engine| run.release_messages(root, engine));
            run.wait_ms(11_000);
            assert_eq!(run.engines_lost(), 0, "at {moment_ms} ms");
            run.let_exit("work");
        });
    }
}
