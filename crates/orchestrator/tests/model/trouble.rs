//! Orchestrators that refuse, and engines that don't start.

use crate::programs::each;
use crate::world::{Cloud, World, seconds};
use offshoot_fleet::Policy;
use offshoot_orchestrator::LocalOptions;
use std::time::Duration;

fn storm(trouble: impl FnOnce(&mut Cloud)) -> World {
    let mut world = World::new(0, LocalOptions::default());
    trouble(world.cloud());
    world.with_run(Duration::ZERO, &each("any", 300, 1.0, &[]), &Policy::default())
}

fn failure(world: &World) -> String {
    world.runs[0].outcome.clone().unwrap().unwrap_err()
}

#[test]
fn refusals_for_a_while_cost_little_more_than_that_while() {
    let mut world = storm(|cloud| cloud.refuses_until = seconds(30.0));
    assert!(world.succeed() < seconds(33.5));
    assert!(world.orders < 2 * (2 * 300 + 100), "{}", world.orders);
}

#[test]
fn refusals_for_ever_fail_the_run_at_the_deadline() {
    let mut world = storm(|cloud| cloud.refuses_until = Duration::MAX);
    assert_eq!(world.finish(), Policy::default().deadline);
    assert!(failure(&world).contains("out of stock"), "{}", failure(&world));
}

#[test]
fn engines_that_crash_are_retried_ever_more_slowly() {
    let mut world = storm(|cloud| cloud.crashes_until = Duration::MAX);
    world.run_to(seconds(100.0));
    let starts = world.cloud().starts;
    assert_eq!(world.finish(), Policy::default().deadline);
    assert!(starts < 5 * 300 && world.cloud().starts - starts <= 200 && world.cloud().live_peak <= 300);
    assert!(failure(&world).contains("ended before it reached the root"), "{}", failure(&world));

    assert!(storm(|cloud| cloud.crashes_until = seconds(30.0)).succeed() < seconds(33.5));
}

#[test]
fn engines_that_never_arrive_are_asked_for_again_within_the_deadline() {
    let mut world = storm(|cloud| cloud.swallows_until = seconds(10.0));
    world.succeed();
    assert!(world.cloud().live_peak <= 3 * 300);
}

#[test]
fn delays_of_minutes_are_waited_out() {
    let options = LocalOptions { delay: 280.0..290.0, ..LocalOptions::default() };
    let program = each("a", 2, 0.0, &[each("b", 10, 1.0, &[])]);
    assert!(World::new(0, options).with_run(Duration::ZERO, &program, &Policy::default()).succeed() < seconds(292.0));
}
