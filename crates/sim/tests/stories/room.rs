//! Runs with very little memory or spool.

use crate::story;
use offshoot_core::{Limits, Status};
use offshoot_sim::{Hazard, Story};
use std::cell::Cell;
use std::time::Duration;

#[test]
fn a_command_whose_output_is_retained_waits_for_a_slow_disk() {
    story(
        r#"
        let data = random_bytes(7000) on engine()
        let output = data | exec(["copy", "differs_from=0", "once=1"], pipes: (p: data, q: data), once: true) on engine()
        output | append("data") on engine()
        "#,
    )
    .with(|it| (it.settings.limits.buffer_bytes, it.timing.disk) = (2000, Duration::from_millis(60)))
    .tell(|_| {});
}

#[test]
fn later_items_may_fill_a_pool_while_data_too_small_to_spool_fills_the_buffer() {
    story(
        r#"
        let data = random_bytes(1030) on engine()
        let all = range(4) | each(n => {
            data | chunks(516) | each(piece => { random_bytes(255) on engine() } on pool(size: 3))
        }, width: 5) on engine()
        all | append("data")
        "#,
    )
    .with(|it| {
        let limits = it.settings.limits.clone();
        it.settings.limits = Limits {
            buffer_bytes: 60,
            window_bytes_max: 46,
            window_bytes_min: 41,
            chunk_bytes_max: 60,
            page_bytes: 30,
            whole_bytes_max: 96,
            ..limits
        };
    })
    .weathers(&[Hazard::HandOff], 60);
}

#[test]
fn the_spool_may_fill_for_a_file_that_waits_for_a_pools_slot() {
    story(
        r#"
        let data = random_bytes(373)
        let built = data | exec(["build", "differs_from=156"]) on engine()
        range(4) | each(n => {
            built | chunks(388) | each(piece => { concat(piece.data, data, data) | sha256() } on pool(size: 1)) | unlines()
        }, width: 2) on engine() | write("sums")
        "#,
    )
    .with(|it| (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (12, Some(340)))
    .weathers(&[Hazard::Drain, Hazard::Partition, Hazard::Wave], 40);
}

#[test]
fn small_pieces_that_a_lagging_reader_has_passed_are_let_go() {
    story(r#"random_bytes(4500) | xor(1) | chunks(1500) | each(piece => piece.data, width: 3) | append("data")"#)
        .with(|it| {
            let limits = it.settings.limits.clone();
            it.settings.limits = Limits {
                buffer_bytes: 30,
                window_bytes_min: 27,
                chunk_bytes_max: 25,
                page_bytes: 13,
                whole_bytes_max: 1,
                ..limits
            };
            it.weather.disk_full_percent = 100;
        })
        .weathers(&[Hazard::HandOff], 60);
}

#[test]
fn an_item_does_not_wait_for_memory_behind_one_of_a_later_each() {
    story(
        r#"
        treatment stage(data: Stream<Byte>, at: String, size: Int) -> Stream<Byte> {
            data | chunks(size) | each(part => {
                part.data | exec(["{at}{part.path}", "differs_from=0", "same_length=1"], pipes: (p: part.data, q: part.data), cache: true)
            }, width: 2) on engine()
        }
        ---
        let first = random_bytes(600) | stage("a", 200) | stage("b", 5000)
        first | write("data")
        "#,
    )
    .with(|it| (it.settings.limits.work_bytes, it.settings.limits.buffer_bytes) = (1024, 64))
    .tell(|run| {
        run.until(|run| !run.outcomes().is_empty());
        assert!(run.now() < Duration::from_secs(1), "{:?}", run.now());
    });
}

/// What a command has sent is retained, in pages that are far smaller than they could be.
fn small_pages(resident_bytes: u64) -> Story {
    story(r#"random_bytes(20000) | exec(["copy", "differs_from=100"]) | sha256() on engine() | bytes() | write("sum")"#)
        .with(move |it| {
            it.settings.limits = Limits {
                resident_bytes,
                buffer_bytes: 400,
                window_bytes_max: 100,
                window_bytes_min: 50,
                chunk_bytes_max: 50,
                page_bytes: 1 << 20,
                whole_bytes_max: 16,
                ..it.settings.limits.clone()
            };
        })
}

#[test]
fn small_pages_that_are_only_retained_make_way_for_new_ones() {
    let spooled_most = |resident_bytes| {
        let most = Cell::new(0);
        small_pages(resident_bytes).tell_once(|scene| {
            scene.finish();
            most.set(scene.peak_spooled_bytes());
        });
        most.get()
    };
    let (unbounded, bounded) = (spooled_most(u64::MAX), spooled_most(32 << 10));
    assert!(unbounded > 15000 && bounded < 5000, "{unbounded} and {bounded}");
    small_pages(32 << 10).weathers(&[Hazard::Drain, Hazard::Partition, Hazard::Wave], 40);
}

#[test]
fn no_engine_starts_items_while_events_lag() {
    let each = r#"range(40) | each(n => exec(["job-{n}", "works_ms=100"]) on pool(size: 2), width: 2)"#;
    let starts = |run: &offshoot_sim::Scene| (0..40).map(|n| run.starts(&format!("job-{n}"))).sum::<usize>();
    for (place, first) in [("", 3), ("on engine()", 3), ("on engine()", 0)] {
        story(&format!("let all = {each} {place}\nall | write(\"data\")"))
            .with(|it| it.settings.policy.deadline = std::time::Duration::from_secs(10))
            .tell(|run| {
                run.until(|run| starts(run) >= first);
                run.let_events_lag(true);
                run.wait_ms(10_000);
                let before = starts(run);
                run.wait_ms(30_000);
                assert!(starts(run) == before && before < 20 && !run.is_over(), "{before}");
                run.let_events_lag(false);
                run.finish();
                assert_eq!((starts(run), run.engines_lost()), (40, 0));
            });
    }
}

/// The first item is parked until `source` ends. By then the others have every place, and `bytes` each to give.
fn parked_behind_later_items(bytes: u64, place: &str) -> Story {
    story(&format!(
        r#"
        exec(["source", "prelude=3", "differs_from=0", "same_length=1", "works_ms=3000"]) | chunks(1) | enumerate() | each(it => {{
            let size = "{{it.index}}" | bytes() | write("o{{it.index}}")
            let length = if it.index == 0 {{ 0 }} else {{ {bytes} }}
            let large = exec(["large{{it.index}}", "prelude={{length}}", "differs_from=0"]).stdout {place}
            concat(large, exec(["last{{it.index}}"], after: [size]).stdout)
        }}, width: 2) | write("data")
        "#
    ))
    .with(|it| (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (400, Some(2400)))
}

#[test]
fn items_that_outgrow_the_spool_give_way_to_a_parked_one() {
    for place in ["", "on engine()", "on pool(size: 1)"] {
        parked_behind_later_items(7000, place).tell(|scene| {
            scene.await_ending(Status::Succeeded);
            assert_eq!(["source", "large0", "large1"].map(|name| scene.starts(name)), [1, 1, 2], "{place}");
        });
    }
}

#[test]
fn an_item_that_holds_up_a_parked_one_gets_the_whole_spool() {
    parked_behind_later_items(1000, "").tell(|scene| {
        scene.await_ending(Status::Succeeded);
        assert_eq!(scene.most_starts(), 1);
    });
}
