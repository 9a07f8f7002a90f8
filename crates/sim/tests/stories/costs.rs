//! What a fault costs: little more than what was in flight.

use crate::story;
use offshoot_sim::{Hazard, Scene};
use std::time::Duration;

/// A few windows and checkpoints, of a stream that is many times as long.
const REDONE_BYTES_MAX: u64 = 2000;

const CHAIN: &str = r#"
    let work = { random_bytes(20000) | xor(1) on engine() | xor(2) } on engine()
    work | xor(3) | write("data")
"#;

fn assert_little_is_redone(program: &str, fault: impl Fn(&mut Scene<'_>)) {
    story(program).tell(|run| {
        run.until(|run| run.staged("data") > 10_000);
        fault(run);
        run.finish();

        let redone = run.outcomes()[0].bytes_redone;
        assert!(run.engines_lost() > 0 && redone < REDONE_BYTES_MAX, "{redone} bytes were redone");
    });
}

#[test]
fn a_lost_engine_goes_on_from_near_where_it_was() {
    for place in 0..2 {
        assert_little_is_redone(CHAIN, |run| run.kill(run.engines()[place]));
    }
}

#[test]
fn a_resumed_run_keeps_what_it_had_staged() {
    story(CHAIN).tell(|run| {
        run.until(|run| run.staged("data") > 10_000);
        run.kill(run.root());
        while run.outcomes().is_empty() {
            assert!(run.staged("data") as u64 > 10_000 - REDONE_BYTES_MAX);
            run.wait_ms(1);
        }
    });
}

#[test]
fn a_moved_subgraph_loses_no_engine() {
    for hazard in [Hazard::Drain, Hazard::Leave] {
        story(CHAIN).tell(|run| {
            run.until(|run| run.staged("data") > 10_000);
            let old = run.host("work");
            run.strike(hazard, old);
            run.until(|run| run.hosts("work").len() == 2);
            assert!(run.staged("data") < 20_000);
            run.finish();

            assert_eq!((run.hosts("work").len(), run.engines_lost()), (2, 0));
        });
    }
}

const ITEMS: &str = r#"range(4) | each(n => exec(["item{n}", "prelude=100", "differs_from=0"]) on engine(), width: 2)"#;

#[test]
fn a_lost_item_costs_no_other_item_whatever_reads_them() {
    for reader in ["xor(1) on engine()", "lines() | unlines()", "gzip() | gunzip()", "sha256() | bytes()"] {
        story(&format!(r#"{ITEMS} | {reader} | write("data")"#)).tell(|run| {
            run.keep_running("item2");
            run.until(|run| run.successes("item3") == 1);
            run.wait_ms(50);
            run.lose("item2");
            run.wait_ms(50);
            run.finish();

            assert_eq!(["item0", "item1", "item2", "item3"].map(|item| run.starts(item)), [1, 1, 2, 1], "{reader}");
        });
    }
}

#[test]
fn a_resume_goes_on_from_the_first_item_that_was_not_joined() {
    story(&format!(r#"{ITEMS} | append("data")"#)).tell(|run| {
        run.keep_running("item2");
        run.until(|run| run.acknowledged("data") >= 200);
        run.strike(Hazard::PowerLoss, run.root());
        run.finish();

        assert_eq!(["item0", "item1"].map(|item| run.starts(item)), [1, 1]);
    });
}

#[test]
fn a_lost_test_does_not_cost_the_build_that_it_reads() {
    story(
        r#"
        let build = exec(["build", "prelude=2000", "differs_from=0"]) on engine()
        let test = build | exec(["test", "differs_from=0"]) on engine()
        test | write("report")
        "#,
    )
    .tell(|run| {
        run.keep_running("test");
        let tester = run.host("test/exec");
        run.until(|run| run.staged("report") >= 2000);
        run.kill(tester);
        run.finish();

        assert_eq!((run.starts("build"), run.starts("test")), (1, 2));
    });
}

#[test]
fn items_behind_a_slow_one_run_to_their_ends() {
    let items = r#"range(5) | each(n => exec(["item{n}", "prelude=1000", "differs_from=0"]), width: 3)"#;
    story(&format!(r#"{items} | write("data")"#)).tell(|run| {
        ["item0", "item1", "item2"].into_iter().for_each(|item| run.keep_running(item));
        run.wait_ms(10);
        run.let_exit("item0");
        run.let_exit("item2");
        run.until(|run| run.successes("item4") == 1);

        assert_eq!(run.running("item1"), 1);
    });
}

#[test]
fn a_fast_each_goes_on_from_near_where_it_was() {
    let items = r#"let work = { range(40) | each(n => random_bytes(500, seed: n)) } on engine(); work | write("data")"#;
    assert_little_is_redone(items, |run| run.kill(run.engines()[0]));
}

#[test]
fn a_reader_on_a_third_engine_hears_of_a_new_attempt_at_its_first_byte() {
    story(
        r#"
        let build = exec(["build", "prelude=600", "differs_from=0"]) on engine()
        let filter = build | exec(["filter"], repeatable: true) on engine()
        filter | xor(1) on engine() | write("data")
        "#,
    )
    .with(|it| (it.settings.direct, it.settings.limits.copy_bytes_a_worked_second) = (false, 1))
    .tell(|run| {
        run.keep_running("build");
        run.until(|run| run.staged("data") == 600);
        for name in ["build/exec", "filter/exec"] {
            let engine = run.host(name);
            run.kill(engine);
        }
        run.finish();

        assert_eq!(run.starts("build"), 2);
    });
}

#[test]
fn a_finished_hand_off_needs_no_engine_after_a_resume() {
    story(
        r#"concat(random_bytes(8) on engine(), exec(["gate"], repeatable: true)) | sha256() | bytes() | write("sum")"#,
    )
    .tell(|run| {
        run.keep_running("gate");
        run.wait_ms(500);
        run.kill(run.root());
        run.finish();

        assert!(run.hosts("random_bytes").is_empty());
    });
}

#[test]
fn saved_items_are_remembered_for_a_reader_that_goes_over_their_results_again() {
    story(
        r#"
        let sizes = range(6) | each(n => exec(["item{n}", "prelude=50", "differs_from=0", "saved_at={n}"]) | write("{n}"))
        sizes | map(size => "{size}") | unlines() | exec(["list", "differs_from=0"]) | write("sizes")
        "#,
    )
    .tell(|run| {
        run.keep_running("item5");
        run.until(|run| run.starts("item5") == 1);
        run.wait_ms(200);
        run.kill(run.root());
    });
}

#[test]
fn quick_items_with_much_output_are_reported_without_waiting_for_the_timer() {
    let items = r#"range(20) | each(n => exec(["item{n}", "prelude=300"], repeatable: true))"#;
    story(&format!(r#"let work = {{ {items} }} on engine(); work | write("data")"#)).tell(|run| {
        run.until(|run| run.starts("item8") == 1);
        run.kill(run.engines()[0]);
        run.finish();

        assert_eq!(run.starts("item0"), 1);
    });
}

#[test]
fn word_of_a_new_attempt_crosses_an_engine_that_has_no_checkpoints() {
    story(r#"exec(["build", "prelude=600", "differs_from=0"]) on engine() | xor(1) on engine() | write("data")"#)
        .with(|it| {
            (it.settings.limits.checkpoint_every_bytes, it.settings.limits.copy_bytes_a_worked_second) = (1 << 20, 1);
        })
        .tell(|run| {
            run.keep_running("build");
            run.until(|run| run.staged("data") == 600);
            run.engines().into_iter().for_each(|engine| run.kill(engine));
            run.finish();

            assert_eq!(run.starts("build"), 2);
        });
}

#[test]
fn a_window_widens_for_a_long_round_trip() {
    story(r#"random_bytes(100_000) on engine() | write("data")"#)
        .with(|it| {
            (it.settings.limits.window_bytes_max, it.settings.limits.buffer_bytes) = (1 << 16, 1 << 20);
            (it.timing.control, it.timing.bulk) = (Duration::from_millis(100), Duration::from_millis(100));
        })
        .tell_once(|run| {
            run.until(|run| run.staged("data") == 100_000);

            // On the virtual clock. The first window would need 400 round trips.
            assert!(run.now() < Duration::from_secs(4), "{:?}", run.now());
        });
}
