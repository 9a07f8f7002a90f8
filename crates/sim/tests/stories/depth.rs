//! A lease has the same margin at any depth, and a cut anywhere still stops all below it within one.

use crate::story;
use offshoot_core::{EngineId, Event};
use offshoot_sim::{Scene, Story};
use std::time::Duration;

const LEASE_MS: u64 = 2000;

fn chain(depth: usize) -> Story {
    let innermost = r#"exec(["work"]) on engine()"#.to_owned();
    let levels = (1..depth).fold(innermost, |inner, _| format!("{{ {inner} }} on engine()"));
    story(&format!(r#"{levels} | write("data")"#)).with(|it| it.settings.lease = Duration::from_millis(LEASE_MS))
}

/// Gives the root, and then an engine for each level.
fn await_chain(run: &mut Scene<'_>) -> Vec<EngineId> {
    run.keep_running("work");
    run.until(|run| run.starts("work") == 1);
    run.wait_ms(LEASE_MS);
    let engines = run.events().iter().filter_map(|event| match event {
        Event::EngineStarted { engine, .. } => Some(*engine),
        _ => None,
    });
    [run.root()].into_iter().chain(engines).collect()
}

#[test]
fn short_stops_of_every_engine_lose_none_at_any_depth() {
    for depth in [1, 2, 3, 8, 24] {
        chain(depth).tell(|run| {
            await_chain(run).into_iter().skip(1).for_each(|engine| run.stutter(engine, 450, 10 * LEASE_MS));
            run.wait_ms(12 * LEASE_MS);
            assert_eq!((run.engines_lost(), run.starts("work")), (0, 1), "at depth {depth}");
        });
    }
}

#[test]
fn short_stops_of_the_root_too_lose_none() {
    chain(24).tell(|run| {
        await_chain(run).into_iter().for_each(|engine| run.stutter(engine, 300, 10 * LEASE_MS));
        run.wait_ms(12 * LEASE_MS);
        assert_eq!((run.engines_lost(), run.starts("work")), (0, 1));
    });
}

/// Every other link is sound, so the root goes on hearing from all of them.
#[test]
fn all_below_a_cut_between_any_parent_and_child_stop_within_a_lease() {
    for (level, is_downwards) in (0..6).flat_map(|level| [(level, true), (level, false)]) {
        chain(6).tell(|run| {
            let engines = await_chain(run);
            let (parent, child) = (engines[level], engines[level + 1]);
            let (from, to) = if is_downwards { (parent, child) } else { (child, parent) };
            run.hold_messages(from, to);
            run.wait_ms(LEASE_MS + 1);
            assert!(!run.engines().iter().any(|it| engines[level + 1..].contains(it)), "below level {level}");
        });
    }
}

#[test]
fn word_that_is_held_up_on_its_way_to_or_from_the_root_prolongs_no_lease() {
    for is_downwards in [true, false] {
        chain(6).tell(|run| {
            let engines = await_chain(run);
            let (from, to) = if is_downwards { (engines[0], engines[3]) } else { (engines[3], engines[0]) };
            run.hold_messages(from, to);
            run.wait_ms(3 * LEASE_MS / 2);
            run.hold_messages(engines[2], engines[3]);
            run.wait_ms(LEASE_MS / 2);
            run.release_messages(from, to);
            run.wait_ms(LEASE_MS / 2 + 1);
            assert!(!run.engines().iter().any(|it| engines[3..].contains(it)));
        });
    }
}

#[test]
fn deep_engines_that_cannot_reach_the_root_for_two_leases_keep_theirs_through_their_parents() {
    chain(6).tell(|run| {
        let engines = await_chain(run);
        for &engine in &engines[2..] {
            run.hold_messages(engine, engines[0]);
            run.hold_messages(engines[0], engine);
        }
        run.wait_ms(2 * LEASE_MS);
        run.finish();
        assert_eq!((run.engines_lost(), run.starts("work")), (0, 1));
    });
}
