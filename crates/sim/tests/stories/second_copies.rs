//! Output gets a second copy when losses make that pay, and otherwise none.

use crate::story;
use offshoot_core::Status;
use offshoot_sim::{Conditions, Hazard, Scene, Story};
use std::time::Duration;

const MAKERS: &str = r#"
    let makers = range(8) | each(n => exec(["maker{n}", "prelude=200", "differs_from=0", "works_ms=1000"]) on pool(size: 4), width: 4)
"#;
/// One command has acted on the makers' end, and another has yet to read what they made.
const BARRIER: &str = r#"
    let early = exec(["early", "works_ms=100"], after: [makers.status | count()])
    let gate = exec(["gate"], after: [early.status]) on engine()
    makers.stdout | exec(["late"], after: [gate.status]) on engine() | write("data")
"#;
/// Every taker reads all that is made, on an engine that has seen none of it.
const SHUFFLE: &str = r#"
    range(6) | each(n => makers.stdout | exec(["taker{n}", "works_ms=4000"]) on engine(), width: 2) | write("data")
"#;
const SPOT: Option<Duration> = Some(Duration::from_secs(60));

/// Nothing is settled, and nearly all travels by reference.
fn lend(it: &mut Conditions<'_>, machine_life: Option<Duration>) {
    let limits = &mut it.settings.limits;
    (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.buffer_bytes) = (1, 4, 1 << 20);
    it.settings.machine_life = machine_life;
}

fn after_makers(rest: &str, machine_life: Option<Duration>) -> Story {
    story(&format!("{MAKERS}{rest}")).with(move |mut it| lend(&mut it, machine_life))
}

/// Gives the makers' engines, a second after they have ended. The gate stays shut.
fn holders(run: &mut Scene<'_>) -> Vec<u64> {
    run.keep_running("gate");
    let places = |run: &Scene<'_>| Vec::from_iter((4..8).filter_map(|n| run.place_of(&format!("maker{n}"))));
    run.until(|run| run.starts("maker7") == 1 && places(run).len() == 4);
    let holders = places(run);
    run.until(|run| run.successes("maker7") == 1);
    run.wait_ms(1000);
    holders
}

#[test]
fn a_lost_holder_takes_nothing_back_if_machines_are_known_not_to_last() {
    for (machine_life, starts) in [(SPOT, 1), (None, 2)] {
        after_makers(BARRIER, machine_life).tell(|run| {
            let holders = holders(run);
            run.kill(holders[0]);
            run.finish();

            assert_eq!((run.starts("early"), run.most_starts()), (starts, starts));
        });
    }
}

#[test]
fn readers_do_not_wait_out_the_lease_of_a_silent_holder() {
    for is_back in [false, true] {
        after_makers(BARRIER, SPOT).tell(|run| {
            let holder = holders(run)[0];
            run.freeze(holder);
            run.let_exit("gate");
            run.keep_running("late");
            run.wait_ms(4000);
            assert!(run.staged("data") > 1600 && run.engines_lost() == 0, "{}", run.staged("data"));
            if is_back {
                run.thaw(holder)
            } else {
                run.kill(holder)
            }
            run.finish();

            assert_eq!(run.most_starts(), 1);
        });
    }
}

#[test]
fn nothing_is_copied_without_a_loss_unless_machines_are_so_brief_that_it_pays() {
    for (machine_life, is_copied) in [(None, false), (Some(Duration::from_secs(1 << 40)), false), (SPOT, true)] {
        after_makers(BARRIER, machine_life).tell(|run| {
            let holders = holders(run);
            run.wait_ms(5000);

            // The start of each output goes as bytes.
            assert!(holders.iter().all(|&it| (run.sent_bytes(it) >= 400) == is_copied), "{machine_life:?}");
        });
    }
}

#[test]
fn the_first_loss_brings_copies_and_each_later_one_has_them_restored() {
    after_makers(BARRIER, None).tell(|run| {
        let holders = holders(run);
        run.kill(run.place_of("gate").unwrap());
        for holder in holders {
            run.wait_ms(1000);
            run.kill(holder);
        }
        run.finish();

        assert!((0..8).all(|n| run.starts(&format!("maker{n}")) == 1) && run.starts("early") == 1);
    });
}

#[test]
fn copies_are_on_another_machine() {
    for machine in 0..3 {
        after_makers(BARRIER, SPOT).tell(|run| {
            let is_there = |engine: &u64| engine % 3 == machine;
            holders(run).into_iter().filter(is_there).for_each(|engine| run.kill(engine));
            run.finish();

            assert_eq!(run.most_starts(), 1);
        });
    }
}

#[test]
fn output_is_made_again_once_both_copies_are_gone() {
    after_makers(BARRIER, SPOT).tell(|run| {
        holders(run);
        run.engines().into_iter().for_each(|engine| run.kill(engine));
        run.finish();

        assert_eq!((run.starts("maker0"), run.starts("early")), (2, 2));
    });
}

#[test]
fn a_reader_that_has_cached_shared_output_stands_in_for_its_lost_holder() {
    after_makers(SHUFFLE, None).tell(|run| {
        let holders = holders(run);
        holders.into_iter().for_each(|engine| run.kill(engine));
        run.finish();

        assert_eq!(run.most_starts(), 1);
    });
}

#[test]
fn copies_take_no_more_than_the_first_half_of_a_spool() {
    // Each of two holders has 16,000 bytes of its own.
    let program = format!("{MAKERS}{BARRIER}").replace("prelude=200", "prelude=4000").replace("size: 4", "size: 2");
    for (spool_bytes, peaks) in [(40_000, 16_000..22_000), (400_000, 24_000..34_000)] {
        story(&program)
            .with(move |mut it| {
                lend(&mut it, SPOT);
                let limits = &mut it.settings.limits;
                (limits.buffer_bytes, limits.chunk_bytes_max, limits.page_bytes) = (8000, 200, 200);
                (limits.window_bytes_max, limits.window_bytes_min) = (400, 200);
                it.weather.spool_bytes = Some(spool_bytes);
            })
            .tell(|run| {
                run.keep_running("gate");
                run.until(|run| run.starts("gate") == 1);
                run.wait_ms(2000);
                assert!(peaks.contains(&run.peak_spooled_bytes()), "{}", run.peak_spooled_bytes());
                run.finish();

                assert_eq!((run.outcomes()[0].status, run.most_starts()), (Status::Succeeded, 1));
            });
    }
}

#[test]
fn no_fault_mixes_attempts_whose_output_has_copies() {
    use Hazard::*;
    for rest in [BARRIER, SHUFFLE] {
        story(&format!("{MAKERS}{rest}").replace("works_ms=4000", "works_ms=400"))
            .with(|it| (it.settings.limits.copy_bytes_a_worked_second, it.settings.machine_life) = (1, SPOT))
            .weathers(&[Kill, Wave, Vanish, Freeze, Partition, Drain, Capacity, PageLoss, DiskFull], 20);
    }
}
