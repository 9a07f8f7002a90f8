//! What waiting for engines costs a run, and what is paid to shorten it.

use crate::programs::{cloudy, each, nested, pooled_tree, rigid_tree};
use crate::run::{Each, Run};
use crate::world::{World, seconds};
use offshoot_fleet::{Forecast, Policy};
use offshoot_orchestrator::LocalOptions;
use std::time::Duration;

fn policy(ask_ahead: bool, extra: f64, spares: u32) -> Policy {
    Policy { ask_ahead, extra, spares, ..Policy::default() }
}

fn world(seed: u64, program: &Each, policy: &Policy) -> World {
    World::new(seed, cloudy()).with_run(Duration::ZERO, program, policy)
}

/// One figure for each seed, in rising order.
fn sample(seeds: u64, measure: impl Fn(u64) -> f64) -> Vec<f64> {
    let mut figures: Vec<_> = (0..seeds).map(measure).collect();
    figures.sort_by(f64::total_cmp);
    figures
}

fn engine_seconds(mut world: World, charge_min: f64) -> f64 {
    world.succeed();
    world.cloud().charges.iter().map(|charge| charge.as_secs_f64().max(charge_min)).sum()
}

/// Kills an engine of the rigid tree as soon as all 80 are at work, and says how long it is until 80 are again.
fn recovery(mut world: World, depth: usize) -> f64 {
    let whole = |world: &World| world.runs.first().is_some_and(|run| run.parents.len() == 80);
    world.run_until(whole);
    let (run, killed_at) = (&world.runs[0], world.now());
    let (victim, before) = (*run.parents.keys().find(|&&engine| run.depth(engine) == depth).unwrap(), run.assignments);
    world.kill(0, victim);
    world.run_until(|world| world.runs[0].assignments > before && whole(world));
    assert!(whole(&world));
    (world.now() - killed_at).as_secs_f64()
}

/// No engine ends before it is killed.
fn long_tree() -> Each {
    let mut tree = rigid_tree();
    tree.children[0].children[0].children[0].work = seconds(1000.0);
    tree
}

#[test]
fn quick_starts_bring_no_extras_or_spares() {
    for program in [pooled_tree(), rigid_tree()] {
        let mut world = World::new(0, LocalOptions::default()).with_run(Duration::ZERO, &program, &Policy::default());
        assert!(world.succeed() < seconds(15.1));
        assert_eq!(world.cloud().starts, 80);
    }
}

#[test]
fn the_wait_is_paid_once() {
    for program in [pooled_tree(), rigid_tree(), nested(4), nested(8)] {
        let ends = sample(30, |seed| world(seed, &program, &Policy::default()).succeed().as_secs_f64());
        assert!(ends[29] <= 15.0 + 21.0, "{ends:?}");
    }
}

#[test]
fn a_large_batch_does_not_idle_for_the_few_engines_above_it() {
    let top_is_there = |seed| {
        let mut world = world(seed, &long_tree(), &Policy::default());
        let at_depth_2 = |run: &Run| run.parents.keys().filter(|&&engine| run.depth(engine) == 2).count();
        world.run_until(|world| world.runs.first().is_some_and(|run| at_depth_2(run) == 4));
        world.now().as_secs_f64()
    };
    let times = sample(30, top_is_there);
    assert!(times[15] <= 8.0, "{times:?}");
}

#[test]
fn a_storm_is_asked_for_at_once() {
    let options = LocalOptions { delay: 20.0..20.0, ..LocalOptions::default() };
    let mut world =
        World::new(0, options).with_run(Duration::ZERO, &each("any", 300, 1.0, &[]), &policy(false, 0.0, 0));
    world.run_to(seconds(0.002));
    assert_eq!(world.cloud().starts, 300);
}

#[test]
fn a_spare_replaces_a_leaf_and_a_subtree_costs_one_wait() {
    let times = |depth| sample(30, |seed| recovery(world(seed, &long_tree(), &Policy::default()), depth));
    assert!(times(4)[29] <= 2.0, "{:?}", times(4));
    assert!(times(2)[29] <= 20.1, "{:?}", times(2));
}

#[test]
fn a_small_kind_has_a_spare_in_a_large_run() {
    let mut world = world(0, &long_tree(), &Policy::default());
    world.run_to(seconds(60.0));
    // One for each of the two top kinds, and two for each of the others.
    assert_eq!(world.scheduler.engines_held(), 80 + 6);
}

#[test]
fn extras_and_spares_add_at_most_a_fifth() {
    for program in [pooled_tree(), rigid_tree(), nested(4), nested(2), nested(1)] {
        let median = |policy| sample(30, |seed| engine_seconds(world(seed, &program, &policy), 0.0))[15];
        let ratio = median(Policy::default()) / median(policy(true, 0.0, 0));
        assert!(ratio <= 1.2, "{ratio}");
    }
}

#[test]
fn the_broker_counts_what_the_back_end_charges() {
    let mut world = world(1, &rigid_tree(), &Policy::default());
    let end = world.succeed();
    let counted = world.runs[0].broker.engine_seconds(end);
    assert!((counted / engine_seconds(world, 0.0) - 1.0).abs() < 0.001);
}

#[test]
fn foreseen_engines_that_nobody_wants_are_let_go() {
    let mut world = world(0, &each("a", 1, 1000.0, &[]), &Policy::default());
    world.run_to(seconds(0.1));
    world.runs[0].broker.forecast(seconds(0.1), Forecast::of_engines([(Default::default(), 32)]));
    world.run_to(seconds(21.0));
    assert!(world.scheduler.engines_held() > 32);
    world.run_to(seconds(31.0));
    assert_eq!(world.scheduler.engines_held(), 1);
}

/// The table in `journal/asking-ahead.md`. It also checks what that page concludes.
#[test]
#[ignore = "takes a minute; run it with --ignored --nocapture to see the table"]
fn trade_offs() {
    const SEEDS: u64 = 200;
    let spread = |figures: Vec<f64>| (figures[figures.len() / 2], figures[figures.len() - 1]);
    let policies = [
        (false, 0.0, 0),
        (true, 0.0, 0),
        (true, 0.0, 2),
        (true, 0.1, 2),
        (true, 0.25, 0),
        (true, 0.25, 1),
        (true, 0.25, 2),
        (true, 0.25, 6),
        (true, 0.5, 2),
        (true, 1.0, 2),
    ];
    for (name, program) in [("pooled", pooled_tree()), ("rigid", rigid_tree()), ("nested", nested(4))] {
        let medians = policies.map(|(ahead, extra, spares)| {
            let world = |seed| world(seed, &program, &policy(ahead, extra, spares));
            let (median, slowest) = spread(sample(SEEDS, |seed| world(seed).succeed().as_secs_f64()));
            let [used, charged] =
                [0.0, 60.0].map(|min| spread(sample(SEEDS, |seed| engine_seconds(world(seed), min))).0);
            println!(
                "| {name} | {ahead} | {extra} | {spares} | {median:.1} | {slowest:.1} | {used:.0} | {charged:.0} |"
            );
            median
        });
        assert!(medians[1..].iter().all(|median| *median < medians[0]));
    }
    for (ahead, extra, spares) in policies {
        let times = |depth| {
            spread(sample(SEEDS, |seed| recovery(world(seed, &long_tree(), &policy(ahead, extra, spares)), depth)))
        };
        println!("| {ahead} | {extra} | {spares} | leaf {:.1?} | level 2 {:.1?} |", times(4), times(2));
    }
}
