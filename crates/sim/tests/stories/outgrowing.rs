//! A command that passes its `memory` runs again with the next size. Every checker is on.

use crate::story;
use offshoot_core::{Event, MoveReason, Status};
use offshoot_sim::{Hazard, Scene, Story};

/// Item 2 needs the second size, and item 5 the third.
fn uneven(prefix: &str, place: &str, options: &str) -> Story {
    story(&format!(
        r#"{prefix}
        range(24) | each(n => exec(["work-{{n}}", "prelude=70", "differs_from=9", "works_ms=1000",
            "memory={{if n == 2 {{ 15 }} else if n == 5 {{ 25 }} else {{ 10 }}}}"]{options}) on {place}, width: 4) | write("data")"#
    ))
}

const PLACES: [(&str, &str); 5] = [
    ("", "engine(memory: [10, 20, 30])"),
    ("", "pool(size: 4, memory: [10, 20, 30])"),
    ("", "pool(size: 2, slots: 2, memory: [10, 20, 30])"),
    ("let sizes = if len(dir) > 0 { [10, 5, 20, 30] } else { [10] }", "pool(size: 8, slots: 4, memory: sizes)"),
    ("let workers = pool(size: 2, slots: 2, memory: [10, 20, 30])", "workers"),
];

fn enlargements(run: &Scene<'_>) -> usize {
    run.events().iter().filter(|it| matches!(it, Event::SubgraphMoved { reason: MoveReason::Memory, .. })).count()
}

#[test]
fn only_the_large_items_run_again_and_each_has_its_engine_to_itself() {
    for ((prefix, place), options) in PLACES.into_iter().zip(["", ", retries: 1", "", "", ", cache: true"]) {
        uneven(prefix, place, options).tell(|run| {
            run.until(|run| {
                let processes = run.processes();
                for (engine, _) in processes.iter().filter(|(_, name)| run.starts(name) > 1) {
                    assert_eq!(processes.iter().filter(|(other, _)| other == engine).count(), 1, "{place}");
                }
                assert!(processes.len() <= 4, "{place}");
                !run.outcomes().is_empty()
            });
            let starts = Vec::from_iter((0..24).map(|n| run.starts(&format!("work-{n}"))));
            assert_eq!((starts[2], starts[5], starts.iter().sum(), enlargements(run)), (2, 3, 27, 3), "{place}");
            // 27 attempts take 7 s on 4 slots.
            assert!(run.now().as_secs_f64() < 9.5, "{place}: {:?}", run.now());
        });
    }
}

#[test]
fn they_do_so_while_faults_hit() {
    use Hazard::*;
    let hazards = [Kill, Vanish, Freeze, Drain, HandOff, RootCrash, LostCommand, Capacity, SmallSpool];
    PLACES.into_iter().for_each(|(prefix, place)| uneven(prefix, place, "").weathers(&hazards, 12));
}

const LARGE: &str = r#"exec(["large", "prelude=70", "memory=25"])"#;

#[test]
fn past_the_last_size_the_run_is_over_its_limit() {
    story(&format!(r#"{LARGE} on engine(memory: [10, 20]) | write("data")"#)).tell_once(|run| {
        let outcome = run.await_ending(Status::OverLimit);
        assert!(outcome.message.contains("`memory`") && outcome.recurs, "{outcome:?}");
        assert_eq!(run.starts("large"), 2);
    });
}

#[test]
fn each_size_counts_as_an_attempt() {
    let program = format!(r#"{LARGE} on engine(memory: [10, 20, 30]) | write("data")"#);
    story(&program)
        .with(|it| it.weather.attempts = Some(3))
        .tell_once(|run| run.until(|run| run.successes("large") == 1));
    story(&program).with(|it| it.weather.attempts = Some(2)).tell_once(|run| {
        assert!(run.await_ending(Status::OverLimit).message.contains("--attempts"));
    });
}

/// The spool is too small for what passes between them, so they must share the pool's one slot.
#[test]
fn a_large_step_and_a_small_one_that_wait_for_each_other_both_run() {
    for (first, second) in [(15, 10), (10, 15), (15, 25), (25, 15)] {
        let program = format!(
            r#"let one = pool(size: 1, memory: [10, 20, 30])
            let made = exec(["make", "prelude=40000", "memory={first}"], repeatable: true) on one
            made | exec(["use", "memory={second}"]) on one | write("data")"#
        );
        story(&program).with(|it| it.weather.spool_bytes = Some(64)).tell_once(|run| {
            assert_eq!(run.await_ending(Status::Succeeded).subgraph, None);
        });
    }
}
