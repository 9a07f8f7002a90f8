//! Steps that share a pool by its name, and read one another's output.

mod losses;
mod slots;

use crate::story;
use offshoot_sim::{Scene, Story};

/// Each item builds and then tests, and a last step packs all the reports.
fn stages(size: u32) -> Story {
    story(&format!(
        r#"let workers = pool(size: {size})
        range(6) | each(n => {{
            let build = exec(["build-{{n}}", "prelude=90", "differs_from=0"], keep: ["kept*"]) on workers
            exec(["test-{{n}}"], files: build.files) on workers
        }}, width: 6) | exec(["pack"]) on workers | write("data")"#
    ))
}

#[test]
fn it_keeps_to_its_size_and_nothing_stands_still() {
    for size in 1..=3 {
        stages(size).tell(|run| {
            let began = run.now();
            run.until(|run| {
                assert!(run.engines().len() <= size as usize && run.processes().len() <= size as usize);
                !run.outcomes().is_empty()
            });
            assert!(run.most_starts() == 1 && (run.now() - began).as_secs() < 5);
        });
    }
}

#[test]
fn a_step_that_waits_for_another_leaves_its_slot_to_other_work() {
    stages(2).tell(|run| {
        run.keep_running("build-0");
        run.until(|run| (1..6).all(|n| run.successes(&format!("test-{n}")) == 1));
        assert_eq!((run.place_of("test-0"), run.place_of("pack")), (None, None));
    });
}

#[test]
fn a_loss_at_any_moment_never_leaves_readers_waiting_in_all_the_slots() {
    story(
        r#"let one = pool(size: 1)
        exec(["first", "prelude=200", "differs_from=0"]) on one | exec(["second"]) on one | exec(["third"]) on one | write("data")"#,
    )
    .at_every_step(|run| run.engines().into_iter().for_each(|engine| run.kill(engine)));
}

#[test]
fn a_search_shares_its_slot_with_the_reader_that_ends_it() {
    story(
        r#"let one = pool(size: 1)
        range(1000) | each(n => if n < 2 { "{n}" } else { fail("unneeded") }, stop_early: true) on one | take(2) on one
            | unlines() | write("data")"#,
    )
    .tell(|run| {
        run.until(|run| run.is_over());
        assert_eq!(run.acknowledged("data"), 4);
    });
}

#[test]
fn readers_take_no_slot_between_two_items_that_they_wait_for() {
    story(
        r#"let workers = pool(size: 4)
        let chunks = range(24) | each(n => exec(["encode-{n}", "prelude=9", "works_ms=1000"]) on workers, width: 4)
        range(3) | each(n => chunks | exec(["pack-{n}"]) on workers, width: 3) | write("data")"#,
    )
    .tell(|run| {
        run.until(|run| run.successes("encode-19") == 1);
        assert!((0..3).all(|n| run.starts(&format!("pack-{n}")) == 0));
        run.until(|run| !run.outcomes().is_empty());
        assert!(run.now().as_secs() < 7);
    });
}

#[test]
fn a_reader_starts_early_in_a_slot_that_the_items_leave() {
    story(
        r#"let workers = pool(size: 3)
        range(9) | each(n => exec(["encode-{n}", "prelude=9", "works_ms=1000"]) on workers, width: 2)
            | exec(["pack"]) on workers | write("data")"#,
    )
    .tell(|run| {
        run.until(|run| run.starts("pack") == 1);
        assert_eq!(run.starts("encode-6"), 0);
    });
}

#[test]
fn engines_that_hold_output_stay_for_the_readers_that_wait_behind_a_late_item() {
    for (idle, engines) in [("", 4), (", idle: 10s", 1)] {
        story(&format!(
            r#"let workers = pool(size: 4{idle})
            range(4) | each(n => exec(["build-{{n}}", "prelude={{min(n, 1) * 900}}", "works_ms=100", "differs_from=0"]) on workers, width: 4)
                | exec(["pack"]) on workers | write("data")"#
        ))
        .with(|it| (it.settings.limits.lend_bytes_min, it.settings.limits.copy_bytes_a_worked_second) = (4, 1))
        .tell(|run| {
            run.keep_running("build-0");
            run.until(|run| (1..4).all(|n| run.successes(&format!("build-{n}")) == 1));
            run.wait_ms(60_000);
            assert_eq!(run.engines().len(), engines);
        });
    }
}

#[test]
fn a_step_that_went_back_starts_again_for_a_reader_that_has_no_slot() {
    story(
        r#"let workers = pool(size: 3)
        let built = range(4) | each(n => exec(["build-{n}", "prelude=900", "differs_from=0", "works_ms=100"]) on workers, width: 3)
        range(6) | each(n => built | skip(3000 + n) | exec(["pack-{n}"]) on workers, width: 6) | write("data")"#,
    )
    .with(|it| (it.settings.limits.buffer_bytes, it.settings.limits.copy_bytes_a_worked_second) = (1 << 20, 1))
    .tell(|run| {
        run.keep_running("build-3");
        run.until(|run| run.starts("build-3") == 1);
        run.wait_ms(500);
        run.lose("build-3");
        let lost_at = run.now();
        run.let_exit("build-3");
        run.until(|run| !run.outcomes().is_empty());
        assert!((run.now() - lost_at).as_secs() < 5, "{:?}", run.now() - lost_at);
    });
}

/// Five packs have started beside the last of the builds, each of which takes a second. Those from `others_from` on read
/// other files than the rest.
fn beside_the_last_build(others_from: u32, script: impl Fn(&mut Scene<'_>)) {
    story(&format!(
        r#"let workers = pool(size: 6)
        let built = range(120) | each(n => {{
            exec(["build-{{n}}", "prelude=200", "differs_from=0", "works_ms=1000"], keep: ["kept*"]) on workers
        }}, width: 6)
        let packed = range(6) | each(n => {{
            exec(["pack-{{n}}"], files: built.files | filter(it => it.path == "kept{{n / {others_from}}}")) on workers
        }}, width: 6)
        packed | write("data")"#
    ))
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.buffer_bytes) = (1, 4, 1 << 20);
        // With more, they would wait for their files without a slot.
        limits.spool_bytes = 16_000;
    })
    .tell(|run| {
        run.keep_running("build-119");
        run.until(|run| run.starts("build-119") == 1);
        run.wait_ms(2500);
        assert!((0..5).all(|n| run.hosts(&format!("packed[{n}]/exec")).len() == 1));
        script(run);
    });
}

fn assert_remade_side_by_side(run: &mut Scene<'_>) {
    let lost_at = run.now();
    run.until(|run| (0..119).filter(|n| run.successes(&format!("build-{n}")) > 1).count() >= 18);
    assert!((run.now() - lost_at).as_secs() < 7, "{:?}", run.now() - lost_at);
}

#[test]
fn readers_leave_the_slots_to_the_items_that_make_their_ended_input_again() {
    beside_the_last_build(5, |run| {
        run.kill(run.place_of("build-119").unwrap());
        run.let_exit("build-119");
        assert_remade_side_by_side(run);
    });
}

#[test]
fn readers_leave_the_slots_to_the_items_that_make_their_flowing_input_again() {
    beside_the_last_build(4, |run| {
        run.kill(run.hosts("packed[4]/exec")[0]);
        assert_remade_side_by_side(run);
    });
}
