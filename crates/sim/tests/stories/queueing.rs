//! A pool's items are sent ahead, and wait on their engines for their turn.

use crate::story;
use offshoot_core::Event;
use offshoot_sim::{Hazard, Scene, Story};
use std::cell::{Cell, RefCell};
use std::time::Duration;

/// Item `n` runs the command `work-n` on its number.
fn pool(items: u32, options: &str, place: &str, width: u32) -> Story {
    story(&format!(
        r#"range({items}) | each(n => "{{n}}" | bytes() | exec(["work-{{n}}", "prelude=40"]{options}) on pool({place}),
            width: {width}) | write("data")"#
    ))
}

/// Runs to the end, and gives the most commands that ran at once: in all, and on one engine.
fn peaks(run: &mut Scene<'_>) -> (usize, usize) {
    let peaks = RefCell::new((0, 0));
    run.until(|run| {
        let (running, mut peaks) = (run.processes(), peaks.borrow_mut());
        let beside = |engine| running.iter().filter(|(other, _)| other == engine).count();
        *peaks =
            (peaks.0.max(running.len()), running.iter().map(|(engine, _)| beside(engine)).fold(peaks.1, usize::max));
        run.is_over()
    });
    peaks.into_inner()
}

fn await_queued(run: &mut Scene<'_>, running: &str, queued: &str) {
    run.keep_running(running);
    run.until(|run| run.starts(running) == 1 && run.place_of(queued).is_some());
    run.wait_ms(500);
    assert_eq!((run.place_of(queued), run.starts(queued)), (run.place_of(running), 0));
}

#[test]
fn commands_keep_to_width_and_slots() {
    for (size, slots, width) in [(4, 1, 4), (4, 1, 2), (2, 3, 4), (2, 2, 30), (3, 1, 1)] {
        pool(40, "", &format!("size: {size}, slots: {slots}"), width).tell(|run| {
            let (in_all, on_one) = peaks(run);
            assert!(in_all <= width as usize && on_one <= slots, "{in_all} at once, and {on_one} on one engine");
        });
    }
}

#[test]
fn a_command_outside_the_pool_counts_towards_the_width() {
    story(
        r#"range(20) | each(n => exec(["first-{n}", "prelude=9"]) on pool(size: 3) | exec(["second-{n}"]), width: 2)
            | write("data")"#,
    )
    .tell(|run| {
        run.keep_running("second-0");
        run.keep_running("second-1");
        run.wait_ms(2000);
        assert_eq!((run.successes("first-1"), run.starts("first-2"), run.starts("second-2")), (1, 0, 0));
    });
}

#[test]
fn a_width_of_one_runs_the_commands_in_order() {
    pool(30, "", "size: 2", 1).tell(|run| {
        let is_in_order =
            |run: &Scene<'_>, n| run.starts(&format!("work-{n}")) <= run.starts(&format!("work-{}", n - 1));
        run.until(|run| {
            assert!((1..30).all(|n| is_in_order(run, n)));
            run.is_over()
        });
    });
}

#[test]
fn the_next_command_starts_without_a_word_from_the_owner() {
    pool(2, "", "size: 1", 1).tell(|run| {
        await_queued(run, "work-0", "work-1");
        let engine = run.engines()[0];
        run.hold_messages(run.root(), engine);
        run.hold_messages(engine, run.root());
        run.let_exit("work-0");
        run.wait_ms(100);
        assert_eq!(run.starts("work-1"), 1);
    });
}

#[test]
fn a_queued_item_goes_to_an_engine_that_falls_free() {
    pool(12, "", "size: 2", 2).tell(|run| {
        run.keep_running("work-0");
        run.wait_ms(2000);
        assert!((1..12).all(|n| run.successes(&format!("work-{n}")) == 1));
    });
}

#[test]
fn a_queued_item_loses_no_attempt_and_claims_nothing() {
    story(
        r#"range(2) | each(n => {
            if n == 0 { exec(["build"]) } else { exec(["deploy", "once=1"], once: true) }
        } on pool(size: 1)) | write("data")"#,
    )
    .tell(|run| {
        await_queued(run, "build", "deploy");
        run.kill(run.engines()[0]);
        run.finish();
        assert_eq!((run.outcomes().len(), run.starts("deploy")), (1, 1));
        let attempts = run.events().iter().filter_map(|event| match event {
            Event::EngineStarted { subgraph, attempt, .. } if subgraph.contains("[1]") => Some(*attempt),
            _ => None,
        });
        assert_eq!(attempts.collect::<Vec<_>>(), [1]);
    });
}

#[test]
fn a_queued_item_leaves_an_engine_that_is_drained() {
    pool(3, "", "size: 1", 1).tell(|run| {
        await_queued(run, "work-0", "work-1");
        run.strike(Hazard::Drain, run.engines()[0]);
        run.until(|run| run.starts("work-0") == 2);
        assert_eq!(run.starts("work-1"), 0);
    });
}

#[test]
fn enough_short_items_are_queued_to_cover_a_round_trip() {
    let program = r#"range(99) | each(n => exec(["tiny-{n}"]).status on pool(size: 1)) | to_json() | write("data")"#;
    story(program).tell(|run| {
        await_queued(run, "tiny-40", "tiny-41");
        let engine = run.engines()[0];
        run.hold_messages(engine, run.root());
        run.let_exit("tiny-40");
        run.wait_ms(100);
        assert_eq!((run.starts("tiny-50"), run.starts("tiny-70")), (1, 0));
    });
}

#[test]
fn queued_items_survive_any_fault() {
    use Hazard::*;
    for options in ["", ", repeatable: true", ", retries: 1"] {
        story(&format!(
            r#"random_bytes(2000) | chunks(150) | each(piece => {{
                piece.data | exec(["work-{{piece.path}}"]{options}) on pool(size: 2, slots: 2)
            }}, width: 3) | xor(1) on engine() | write("data")"#
        ))
        .weathers(&[Kill, Vanish, Freeze, Partition, Drain, RootCrash, LostCommand], 60);
    }
}

#[test]
fn an_item_that_waits_only_for_its_sinks_result_gives_up_its_place() {
    story(
        r#"exec(["list", "prelude=120", "differs_from=0"]) | lines() | take(6) | enumerate() | each(line => {
            let n = line.index
            let saved = exec(["make-{n}", "prelude=9", "works_ms=100"]) on engine() | write("part-{n}")
            exec(["check-{n}", "prelude=3", "works_ms=100"], after: [saved]).stdout
        }, width: 2) | write("data")"#,
    )
    .tell(|run| {
        let is_within_width = |run: &Scene<'_>| run.processes().iter().filter(|(_, name)| name != "list").count() <= 2;
        run.keep_running("list");
        run.until(|run| {
            assert!(is_within_width(run));
            run.successes("make-5") == 1
        });
        run.wait_ms(500);
        let released = run.events().iter().filter(|it| matches!(it, Event::EngineFinished { .. })).count();
        assert_eq!((released, run.starts("check-0")), (6, 0));
        run.let_exit("list");
        run.until(|run| {
            assert!(is_within_width(run));
            run.is_over()
        });
        assert_eq!(run.most_starts(), 1);
    });
}

/// How an item reaches its pool: by its name or not, and with an input or not.
const SPELLINGS: [(&str, &str); 4] = [
    ("", "pool(size: 4)"),
    ("", "workers"),
    (r#""x" | bytes() |"#, "pool(size: 4)"),
    (r#""x" | bytes() |"#, "workers"),
];

fn timed_items(milliseconds: &[u64], (input, place): (&str, &str), width: u32) -> Story {
    let name = if place == "workers" { "let workers = pool(size: 4)" } else { "" };
    story(&format!(
        r#"{name}
        items({milliseconds:?}) | enumerate() | each(it =>
            {input} exec(["work-{{it.index}}", "works_ms={{it.item}}"]) on {place}, width: {width}) | write("data")"#
    ))
}

fn started(run: &Scene<'_>, count: usize) -> usize {
    (0..count).filter(|n| run.starts(&format!("work-{n}")) > 0).count()
}

#[test]
fn few_items_pass_one_that_could_run() {
    let lengths = Vec::from_iter((0..40).map(|n| if n % 13 < 2 { 20_000 } else { 1000 }));
    for (spelling, width) in SPELLINGS.into_iter().flat_map(|it| [(it, 4), (it, 12)]) {
        // Only an item with something to receive is sent ahead. It is asked back after a round, and waits for two more.
        // Others are passed only by those that get their slots at the same moment.
        let passes_max = if spelling.0.is_empty() { 4 - 1 } else { 3 * 4 };
        timed_items(&lengths, spelling, width).tell_once(|run| {
            run.until(|run| {
                let first_unstarted = (0..40).find(|n| run.starts(&format!("work-{n}")) == 0).unwrap_or(40);
                assert!(started(run, 40) - first_unstarted <= passes_max, "{first_unstarted} waits: {spelling:?}");
                run.is_over()
            });
        });
    }
}

#[test]
fn no_slot_stays_idle_beside_an_item_that_could_run() {
    /// Some round trips of the plain network, and an engine's start.
    const IDLE_MAX: Duration = Duration::from_millis(50);
    for (seed, (spelling, width)) in SPELLINGS.into_iter().flat_map(|it| [(it, 4), (it, 12)]).enumerate() {
        let lengths = Vec::from_iter((0..40).map(|n| 100 << ((n * n * 7 + n * seed as u64) % 11 % 7)));
        timed_items(&lengths, spelling, width).tell_once(|run| {
            let idle_since = Cell::new(None);
            run.until(|run| {
                assert!(idle_since.get().is_none_or(|since| run.now() - since <= IDLE_MAX), "{spelling:?}, {width}");
                let is_idle = run.processes().len() < 4 && started(run, 40) < 40;
                idle_since.set(is_idle.then(|| idle_since.get().unwrap_or(run.now())));
                run.is_over()
            });
        });
    }
}
