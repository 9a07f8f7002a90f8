//! Engines are given back only where that frees what is lacking, or brings a limit back into force.

use crate::programs::{each, with_capacity};
use crate::world::{World, seconds};
use offshoot_fleet::Policy;
use offshoot_graph::Needs;
use offshoot_orchestrator::LocalOptions;
use offshoot_orchestrator::backend::{Key, Report};
use offshoot_orchestrator::protocol::{HeldEngine, Request, Session};
use std::time::Duration;

const SEEDS: u64 = 100;

fn patient() -> Policy {
    Policy { deadline: seconds(3600.0), ..Policy::default() }
}

#[test]
fn a_wait_for_one_host_costs_the_runs_on_others_nothing() {
    for seed in 0..SEEDS {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut world = World::new(seed, LocalOptions::default());
        world.cloud().small_host = Some(("scarce", rng.usize(1..=3)));
        for _ in 0..4 {
            world = world.with_run(Duration::ZERO, &each("scarce", rng.u64(1..=3), 100.0, &[]), &patient());
        }
        let bystander = each("plenty", rng.u64(4..=9), 5.0 + rng.f64() * 60.0, &[]);
        let mut world = world.with_run(seconds(1.0 + rng.f64() * 60.0), &bystander, &patient());
        world.succeed();
        assert_eq!(world.runs[4].evictions, 0, "seed {seed}");
    }
}

#[test]
fn a_wide_run_gives_up_its_one_engine_on_the_host_that_another_cannot_do_without() {
    for width in 2..8 {
        let mut world = World::new(width.into(), LocalOptions::default());
        (world.cloud().small_host, world.cloud().small_hosts_guest) = (Some(("scarce", 1)), Some(width - 1));
        let mut world = world
            .with_run(Duration::ZERO, &each("plenty", width.into(), 1000.0, &[]), &patient())
            .with_run(seconds(10.0), &each("scarce", 1, 1.0, &[]), &Policy::default());
        world.succeed();
        assert_eq!(world.runs[0].evictions, 1, "width {width}");
    }
}

#[test]
fn what_was_granted_while_others_were_away_is_given_back_and_no_more() {
    for seed in 0..SEEDS {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let capacity = rng.u32(2..=8);
        let mut world = World::new(seed, with_capacity(capacity));
        let first = rng.u32(1..capacity);
        for count in [first, capacity - first] {
            world = world.with_run(Duration::ZERO, &each("any", count.into(), 100.0, &[]), &patient());
        }
        let (now, session, returned) = (seconds(10.0), Session(99), rng.u32(1..=capacity));
        world.run_to(now);
        let held = Vec::from_iter((0..returned.into()).map(|engine| HeldEngine { engine, ..Default::default() }));
        for &HeldEngine { engine, .. } in &held {
            world.scheduler.report(now, Report::Found { key: Key { session, engine }, needs: Needs::default() });
        }
        world.scheduler.connect(now, session, 2 * now, Duration::ZERO, [].into(), held);
        world.run_to(seconds(12.0));
        let evictions: u32 = world.runs.iter().map(|run| run.evictions).sum();
        assert_eq!((world.scheduler.engines_held(), evictions), (capacity, returned), "seed {seed}");
        world.scheduler.request(world.now(), session, Request::Close);
        world.succeed();
    }
}
