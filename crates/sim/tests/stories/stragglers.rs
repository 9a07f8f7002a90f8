//! An item whose commands say `duplicate` doesn't wait for a slow or silent engine.

use crate::story;
use offshoot_core::Event;
use offshoot_sim::{Hazard, Scene, Story};

fn pool(options: &str) -> Story {
    story(&format!(
        r#"range(30) | each(n => exec(["work-{{n}}", "prelude=40", "works_ms=1000"]{options}) on pool(size: 5), width: 5)
            | write("data")"#
    ))
}

fn starts(run: &Scene<'_>) -> usize {
    (0..30).map(|n| run.starts(&format!("work-{n}"))).sum()
}

#[test]
fn a_slow_item_starts_again_elsewhere_and_its_engine_is_replaced() {
    pool(", duplicate: true").tell(|run| {
        run.keep_running("work-0");
        run.until(|run| run.starts("work-0") == 1);
        let slow = run.place_of("work-0").unwrap();
        run.until(|run| run.starts("work-0") == 2);
        run.let_exit("work-0");
        run.until(|run| {
            run.events().iter().any(|it| matches!(it, Event::EngineFinished { engine } if *engine == slow))
        });
        assert_eq!(run.successes("work-29"), 0);
        run.finish();
        assert_eq!(starts(run), 31);
    });
}

#[test]
fn an_item_that_is_slow_anywhere_starts_again_once_and_costs_no_engine() {
    pool(", duplicate: true").tell(|run| {
        run.keep_running("work-0");
        run.wait_ms(500);
        let engines = run.engines();
        run.wait_ms(6000);
        assert_eq!(run.engines(), engines);
        run.wait_ms(60_000);
        assert_eq!(starts(run), 31);
    });
}

#[test]
fn without_the_word_an_item_is_waited_for() {
    pool("").tell(|run| {
        run.keep_running("work-0");
        run.wait_ms(60_000);
        assert_eq!(starts(run), 30);
    });
}

#[test]
fn a_frozen_engine_costs_a_whole_lease_only_without_the_word() {
    for (options, starts) in [(", duplicate: true", 2), ("", 1)] {
        story(&format!(
            r#"range(1) | each(n => exec(["work", "works_ms=900"]{options}) on pool(size: 2)) | write("data")"#
        ))
        .tell(|run| {
            run.until(|run| run.starts("work") == 1);
            run.freeze(run.place_of("work").unwrap());
            run.wait_ms(3500);
            assert_eq!(run.starts("work"), starts);
        });
    }
}

#[test]
fn duplicated_items_survive_any_fault() {
    use Hazard::*;
    for kind in [r#""differs_from=0"]"#, r#""prelude=3"], repeatable: true"#] {
        story(&format!(
            r#"range(12) | each(n => {{
                let long = if n % 5 == 4 {{ 4000 }} else {{ 100 }}
                random_bytes(150, seed: n) | exec(["work-{{n}}", "works_ms={{long}}", {kind}, duplicate: true) on pool(size: 3)
            }}, width: 3) | exec(["pack"]) on engine() | write("data")"#
        ))
        .weathers(&[Kill, Vanish, Freeze, Partition, Drain, RootCrash], 60);
    }
}
