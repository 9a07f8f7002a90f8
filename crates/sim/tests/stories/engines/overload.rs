//! A busy core costs no engine, and a machine that stalls costs time but hardly any attempts.

use crate::story;
use offshoot_core::Status;
use offshoot_sim::{Hazard, Scene, Story};

const LEAVES: usize = 12;

fn tree() -> Story {
    story(&format!(
        r#"treatment branch() -> Stream<Byte> {{ range({LEAVES}) | each(n => exec(["work{{n}}"]) on engine(), width: {LEAVES}) }}
        --- branch() on engine() | write("data")"#
    ))
}

fn await_leaves(run: &mut Scene<'_>) {
    (0..LEAVES).for_each(|n| run.keep_running(&format!("work{n}")));
    run.until(|run| run.processes().len() == LEAVES);
}

/// Every engine stands still for longer than the lease.
fn stall(run: &mut Scene<'_>, root_wakes_first: bool) {
    let mut engines = run.engines();
    engines.insert(if root_wakes_first { 0 } else { engines.len() }, run.root());
    engines.iter().for_each(|&engine| run.freeze(engine));
    run.wait_ms(12_000);
    engines.iter().for_each(|&engine| run.thaw(engine));
}

#[test]
fn a_root_that_is_busy_for_several_leases_loses_no_engine_whenever_that_begins() {
    story(r#"range(2) | each(n => exec(["work{n}"]) on engine(), width: 2) | write("data")"#).at_every_step(|run| {
        run.occupy_root();
        run.wait_ms(25_000);
        run.finish();
        assert_eq!((run.engines_lost(), run.most_starts()), (0, 1));
    });
}

fn nested() -> Story {
    story(r#"{ exec(["work"]) on engine() } on engine() | write("data")"#)
}

#[test]
fn engines_whose_cores_are_busy_for_two_leases_are_not_lost() {
    nested().tell(|run| {
        run.keep_running("work");
        run.until(|run| run.starts("work") == 1);
        run.engines().into_iter().for_each(|engine| run.occupy(engine));
        run.wait_ms(25_000);
        run.finish();
        assert_eq!((run.engines_lost(), run.starts("work")), (0, 1));
    });
}

#[test]
fn an_engine_whose_core_is_stuck_is_replaced() {
    nested().tell(|run| {
        run.keep_running("work");
        run.until(|run| run.starts("work") == 1);
        run.occupy(run.place_of("work").unwrap());
        run.wait_ms(41_000);
        assert_eq!((run.engines_lost(), run.starts("work")), (1, 2));
    });
}

#[test]
fn an_engine_that_dies_while_the_root_is_busy_is_the_only_one_replaced() {
    tree().tell(|run| {
        await_leaves(run);
        run.occupy_root();
        run.strike(Hazard::Vanish, run.place_of("work0").unwrap());
        run.wait_ms(25_000);
        run.finish();
        assert_eq!((run.engines_lost(), run.starts("work0"), run.starts("work1")), (1, 2, 1));
    });
}

#[test]
fn stalls_of_the_whole_machine_do_not_use_up_the_attempts() {
    tree().with(|it| it.settings.attempts = 2).tell(|run| {
        for round in 0..6 {
            await_leaves(run);
            stall(run, round % 2 == 0);
        }
        run.finish();
        assert_eq!(Vec::from_iter(run.outcomes().iter().map(|it| it.status)), [Status::Succeeded]);
    });
}

#[test]
fn work_that_stalls_every_engine_still_comes_to_an_end() {
    tree().with(|it| it.weather.attempts = Some(2)).tell_once(|run| {
        for _ in 0..11 {
            await_leaves(run);
            assert!(run.outcomes().is_empty());
            stall(run, true);
        }
        run.until(|run| !run.outcomes().is_empty());
        assert!(run.outcomes()[0].message.contains("it lost 11 engines"), "{:?}", run.outcomes());
    });
}
