//! Runs that want more engines than there are.

use crate::programs::{self, each, nested, pooled_tree, rigid_tree, with_capacity};
use crate::run::Each;
use crate::world::{World, seconds};
use offshoot_fleet::Policy;
use offshoot_orchestrator::LocalOptions;
use std::time::Duration;

const NOW: Duration = Duration::ZERO;

/// `OFFSHOOT_MODEL_SEEDS=20000` makes a longer search.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("OFFSHOOT_MODEL_SEEDS").map_or(300, |count| count.parse().unwrap())
}

fn random_world(seed: u64, runs: usize, policy: &Policy) -> World {
    random_world_of_teams(seed, runs, "", policy)
}

fn random_world_of_teams(seed: u64, runs: usize, teams: &'static str, policy: &Policy) -> World {
    let rng = &mut fastrand::Rng::with_seed(seed);
    let programs: Vec<_> = (0..runs).map(|_| programs::random(rng, 3)).collect();
    let least = programs.iter().map(Each::least).max().unwrap();
    let options = LocalOptions {
        delay: [0.0..0.0, 0.5..20.0][rng.usize(..2)].clone(),
        refuse: [0.0, 0.1, 0.5][rng.usize(..3)],
        quotas: Vec::from_iter(rng.bool().then(|| format!("a={least}").parse().unwrap())),
        starts_per_second: (rng.u8(..4) == 0).then_some(2.0),
        ..with_capacity(least + [0, 0, 1, 3, 10][rng.usize(..5)])
    };
    let capacity = options.capacity.unwrap() as usize;
    let priorities = Vec::from_iter((0..runs).map(|run| (seed % 2 * (seed >> (2 * run + 1) & 3)) as i32));
    let mut world = programs.iter().fold(
        World::new(seed, options)
            .with_teams(teams)
            .with_priorities(&priorities)
            .with_stock([0.0, 0.15, 5.0][seed as usize % 3]),
        |world, program| world.with_run(seconds(rng.f64() * rng.f64() * 10.0), program, policy),
    );
    world.run_until(|world| world.runs.len() == runs);
    for _ in 0..rng.usize(..4) {
        world.run_to(world.now() + seconds(rng.f64() * 30.0));
        let run = rng.usize(..runs);
        rng.choice(world.runs[run].parents.keys().copied()).into_iter().for_each(|engine| world.kill(run, engine));
    }
    world.succeed();
    assert!(world.cloud().live_peak <= capacity, "seed {seed}");
    world
}

#[test]
fn a_run_finishes_on_the_least_capacity_that_could_serve_it() {
    let evictions: u32 = seeds().map(|seed| random_world(seed, 1, &Policy::default()).runs[0].evictions).sum();
    assert!(evictions > 0);
}

#[test]
fn runs_that_share_that_capacity_all_finish() {
    // Waiting for other runs counts toward the deadline, and these take turns.
    let policy = Policy { deadline: seconds(100_000.0), ..Policy::default() };
    seeds().for_each(|seed| _ = random_world(seed, 4, &policy));
}

#[test]
fn runs_of_several_teams_all_finish() {
    let policy = Policy { deadline: seconds(100_000.0), ..Policy::default() };
    for seed in seeds() {
        let teams = ["abab", "aaab", "abcd", "abbca", "aabbcc"][seed as usize % 5];
        random_world_of_teams(seed, teams.len(), teams, &policy);
    }
}

#[test]
fn a_nested_run_does_not_wait_for_another_teams_backlog() {
    const TEAMS: &str = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaab";
    let policy = Policy { deadline: seconds(100_000.0), ..Policy::default() };
    let chain = |depth, work| (1..depth).fold(each("leaf", 1, work, &[]), |inner, _| each("top", 1, 0.0, &[inner]));
    let (late, mut starved) = (TEAMS.len() - 1, Vec::new());
    for (backlog_depth, depth) in (1..=3).flat_map(|backlog| (1..=3).map(move |depth| (backlog, depth))) {
        for (capacity, work) in (depth.max(backlog_depth)..=6).flat_map(|it| [(it, 10.0), (it, 100.0)]) {
            let world = (0..late).fold(World::new(0, with_capacity(capacity)).with_teams(TEAMS), |world, run| {
                world.with_run(seconds(run as f64 * 0.1), &chain(backlog_depth, work), &policy)
            });
            let mut world = world.with_run(seconds(5.0), &chain(depth, 1.0), &policy);
            world.succeed();
            let rounds = world.ended_at[&late].as_secs_f64() / work;
            if rounds > 4.0 {
                starved.push(format!("{depth} deep behind {backlog_depth} on {capacity}: {rounds:.1} x {work} s"));
            }
        }
    }
    assert!(starved.is_empty(), "{starved:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    let summary = |world: World| (world.now(), world.orders);
    assert_eq!(summary(random_world(7, 1, &Policy::default())), summary(random_world(7, 1, &Policy::default())));
}

#[test]
fn trees_finish_on_few_engines_without_thrashing() {
    for (program, capacity) in [(pooled_tree(), 4), (pooled_tree(), 10), (rigid_tree(), 4), (rigid_tree(), 10)] {
        let mut world = World::new(0, with_capacity(capacity)).with_run(NOW, &program, &Policy::default());
        let end = world.succeed();
        println!("capacity {capacity}: {end:.0?}, {} evictions, {} orders", world.runs[0].evictions, world.orders);
        assert!(world.runs[0].evictions < 80);
    }
}

#[test]
fn parents_that_hold_every_place_make_room_for_children() {
    let program = each("any", 4, 0.0, &[each("any", 1, 1.0, &[])]);
    let mut world = World::new(0, with_capacity(4)).with_run(NOW, &program, &Policy::default());
    assert!(world.succeed() < seconds(5.0));
    assert!(world.runs[0].evictions > 0);
}

#[test]
fn a_storm_keeps_every_place_busy_with_few_orders() {
    let mut world = World::new(0, with_capacity(200)).with_run(NOW, &each("any", 3000, 400.0, &[]), &Policy::default());
    assert!(world.succeed() < seconds(15.0 * 401.0));
    assert_eq!((world.cloud().starts, world.runs[0].evictions), (3000, 0));
    assert!(world.orders < 4 * 3000, "{}", world.orders);
}

#[test]
fn too_little_capacity_is_named_at_the_deadline() {
    let mut world = World::new(0, with_capacity(3)).with_run(NOW, &nested(4), &Policy::default());
    assert!((seconds(300.0)..seconds(301.0)).contains(&world.finish()));
    let message = world.runs[0].outcome.clone().unwrap().unwrap_err();
    let expected = "`main[0]/step0[0]/step0[0]/step0[0]` needs engine(tags: [\"any\"]), and none came within 300s: \
        the orchestrator's capacity is 3, and all are in use; this run holds 3";
    assert_eq!(message, expected);
}

#[test]
fn a_quota_of_zero_fails_at_once_and_another_delays_only_its_kind() {
    let program = each("top", 1, 0.0, &[each("gpu", 4, 10.0, &[]), each("cpu", 30, 40.0, &[])]);
    let world = |quota: &str| {
        let options = LocalOptions { quotas: vec![quota.parse().unwrap()], ..LocalOptions::default() };
        World::new(0, options).with_run(NOW, &program, &Policy::default())
    };
    let mut forbidden = world("gpu=0");
    assert!(forbidden.finish() < seconds(1.0));
    assert!(forbidden.runs[0].outcome.clone().unwrap().unwrap_err().contains("quota"));
    assert!(world("gpu=1").succeed() < seconds(41.0));
}

#[test]
fn a_late_run_gets_its_share_from_a_greedy_one() {
    for work in [5.0, 1000.0] {
        let (policy, greedy) = (Policy::default(), each("any", 400, work, &[]));
        let mut world =
            World::new(0, with_capacity(20)).with_run(NOW, &greedy, &policy).with_run(seconds(1.0), &greedy, &policy);
        world.run_to(seconds(if work < 30.0 { 12.0 } else { 400.0 }));
        let held: Vec<_> = world.runs.iter().map(|run| run.parents.len()).collect();
        assert_eq!(held, [10, 10], "items of {work} s");
        assert_eq!(world.runs[0].evictions, if work < 30.0 { 0 } else { 10 });
    }
}

#[test]
fn starts_keep_to_their_rate() {
    let options = LocalOptions { starts_per_second: Some(10.0), ..LocalOptions::default() };
    let mut world = World::new(0, options).with_run(NOW, &each("any", 100, 0.0, &[]), &Policy::default());
    assert!((seconds(9.9)..seconds(10.5)).contains(&world.succeed()));
    assert_eq!(world.cloud().starts, 100);
}

#[test]
fn a_pool_engine_with_no_room_for_its_child_is_seldom_tried_again() {
    let pool = Each {
        pool: Some(2),
        width: 2,
        ..each("parent", 600, 0.0, &[Each { pool: Some(1), ..each("child", 1, 1.0, &[]) }])
    };
    let mut world = World::new(0, with_capacity(3)).with_run(NOW, &pool, &Policy::default());
    assert!(world.succeed() < seconds(610.0));
    assert!((1..10).contains(&world.runs[0].evictions), "{} evictions", world.runs[0].evictions);
}

#[test]
fn a_pool_is_suggested_once_where_short_items_queue_for_slow_engines() {
    for (work, pool, times) in [(1.0, None, 1), (100.0, None, 0), (1.0, Some(5), 0)] {
        let options = LocalOptions { capacity: Some(5), ..programs::cloudy() };
        let program = Each { pool, ..each("any", 60, work, &[]) };
        let mut world = World::new(0, options).with_run(NOW, &program, &Policy::default());
        world.succeed();
        assert_eq!(world.runs[0].advice.iter().filter(|advice| advice.contains("pool(")).count(), times);
    }
}
