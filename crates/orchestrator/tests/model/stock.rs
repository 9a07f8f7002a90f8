//! Many runs on one orchestrator, which keeps engines warm for them.

use crate::programs::{cloudy, each};
use crate::world::{World, seconds};
use offshoot_fleet::Policy;
use offshoot_orchestrator::LocalOptions;

struct Day {
    /// Seconds added to each run, with its engines, in rising order.
    waits: Vec<(f64, u64)>,
    engine_seconds: f64,
    /// With a minimum charge of 60 s.
    charged_seconds: f64,
    world: World,
}

impl Day {
    fn wait(&self, share: f64, engines: Option<u64>) -> f64 {
        let waits: Vec<_> = self.waits.iter().filter(|(_, size)| engines.is_none_or(|it| it == *size)).collect();
        waits[(waits.len() as f64 * share) as usize].0
    }
}

/// Runs come at random: 90% with 3 engines, 9% with 12 and 1% with 80, and a median of 150 s of work.
fn day(runs_a_day: f64, runs: usize, share: f64, options: LocalOptions, deaths: usize) -> Day {
    let (mut rng, mut world) = (fastrand::Rng::with_seed(1), World::new(1, options).with_stock(share));
    let (mut plan, mut at) = (Vec::new(), 0.0);
    for _ in 0..runs {
        at -= (1.0 - rng.f64()).ln() * 86_400.0 / runs_a_day;
        let engines = match rng.u8(..100) {
            0 => 80,
            1..10 => 12,
            _ => 3,
        };
        let work = 150.0 * 3f64.powf(2.0 * rng.f64() - 1.0);
        world = world.with_run(seconds(at), &each("any", engines, work, &[]), &Policy::default());
        plan.push((at + work, engines));
    }
    for death in 1..=deaths {
        world.run_to(seconds(at * death as f64 / deaths as f64));
        world.kill_any(&mut rng);
    }
    world.succeed();
    let added = |(run, (end, engines)): (usize, (f64, u64))| (world.ended_at[&run].as_secs_f64() - end, engines);
    let mut waits: Vec<_> = plan.into_iter().enumerate().map(added).collect();
    waits.sort_by(|one, other| one.0.total_cmp(&other.0));
    let mut total = |least: f64| world.cloud().charges.iter().map(|charge| charge.as_secs_f64().max(least)).sum();
    Day { waits, engine_seconds: total(0.0), charged_seconds: total(60.0), world }
}

#[test]
fn a_stock_takes_the_wait_off_most_runs_within_its_share() {
    let [cold, warm] = [0.0, 0.15].map(|share| day(5000.0, 400, share, cloudy(), 0));
    assert!(cold.wait(0.5, None) > 10.0 && warm.wait(0.5, None) < 0.5, "{}", warm.wait(0.5, None));
    assert!(warm.engine_seconds <= 1.15 * cold.engine_seconds);
    let (usage, none) = (warm.world.scheduler.usage(), cold.world.scheduler.usage());
    assert!(usage.warm_time <= usage.used_time.mul_f64(0.15) && none.warm_time.is_zero(), "{usage:?}");
    let counted = (usage.used_time + usage.warm_time).as_secs_f64();
    assert!((counted / warm.engine_seconds - 1.0).abs() < 0.05, "{counted} of {}", warm.engine_seconds);
}

#[test]
fn a_stock_keeps_within_the_capacity_while_machines_die() {
    let mut day = day(2000.0, 150, 2.0, LocalOptions { capacity: Some(100), ..cloudy() }, 60);
    assert!(day.world.cloud().live_peak <= 100 && !day.world.scheduler.usage().warm_time.is_zero());
}

#[test]
fn there_is_no_stock_where_starts_are_quick() {
    assert!(day(5000.0, 50, 0.15, LocalOptions::default(), 0).world.scheduler.usage().warm_time.is_zero());
}

/// The table in `journal/warm-stock.md`.
#[test]
#[ignore = "takes minutes; run it with --ignored --nocapture to see the table"]
fn trade_offs() {
    for runs_a_day in [5000.0, 50_000.0] {
        let cold = day(runs_a_day, 3000, 0.0, cloudy(), 0);
        for share in [0.0, 0.1, 0.15, 0.2] {
            let day = day(runs_a_day, 3000, share, cloudy(), 0);
            let (median, slowest, large) = (day.wait(0.5, None), day.wait(0.99, None), day.wait(0.5, Some(80)));
            let (time, charged) =
                (day.engine_seconds / cold.engine_seconds, day.charged_seconds / cold.charged_seconds);
            println!("| {runs_a_day} | {share} | {median:.2} | {slowest:.1} | {large:.1} | {time:.3} | {charged:.3} |");
            assert!(time <= 1.0 + share);
        }
    }
}
