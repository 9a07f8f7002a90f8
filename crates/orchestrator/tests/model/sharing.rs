//! Engines change hands between items.

use crate::programs::{each, with_capacity};
use crate::run::Each;
use crate::world::{World, seconds};
use offshoot_fleet::Policy;

fn pool(size: usize, items: u64, work: f64) -> Each {
    Each { pool: Some(size), width: size, ..each("any", items, work, &[]) }
}

/// Each run has the second at which it begins, and its priority.
fn fleet(capacity: u32, teams: &'static str, runs: &[(f64, i32, Each)]) -> World {
    let priorities = Vec::from_iter(runs.iter().map(|run| run.1));
    let world = World::new(0, with_capacity(capacity)).with_teams(teams).with_priorities(&priorities);
    runs.iter().fold(world, |world, (at, _, program)| world.with_run(seconds(*at), program, &Policy::default()))
}

fn held_at(world: &mut World, time: f64) -> Vec<usize> {
    world.run_to(seconds(time));
    world.runs.iter().map(|run| if run.outcome.is_none() { run.parents.len() } else { 0 }).collect()
}

fn succeed_with_no_work_killed(world: &mut World) {
    world.succeed();
    assert!(world.runs.iter().all(|run| run.evictions == 0));
}

#[test]
fn an_urgent_run_gets_all_but_one_engine_as_bulk_items_end() {
    let mut world = fleet(8, "aa", &[(0.0, 0, pool(8, 400, 2.0)), (5.0, 10, pool(8, 32, 2.0))]);
    assert_eq!(held_at(&mut world, 6.5), [1, 7]);
    succeed_with_no_work_killed(&mut world);
    assert!(world.ended_at[&1] < seconds(5.0 + 12.0));
    assert!(world.cloud().starts <= 8 + 8 + 8, "{} starts", world.cloud().starts);
}

#[test]
fn a_lower_priority_takes_nothing_and_waits_until_its_deadline() {
    let lower = |deadline| {
        let patient = Policy { deadline: seconds(deadline), ..Policy::default() };
        let world = World::new(0, with_capacity(4)).with_teams("aa").with_priorities(&[10, -10]);
        let world = world.with_run(seconds(0.0), &pool(4, 40, 40.0), &Policy::default());
        world.with_run(seconds(2.0), &pool(4, 4, 40.0), &patient)
    };
    let mut world = lower(500.0);
    assert_eq!(held_at(&mut world, 390.0), [4, 0]);
    succeed_with_no_work_killed(&mut world);
    assert_ends_at(lower(300.0), 302.0);
}

/// The second run, for lack of an engine.
fn assert_ends_at(mut world: World, time: f64) {
    world.finish();
    assert!(world.runs[1].outcome.as_ref().is_some_and(Result::is_err) && world.runs[0].evictions == 0);
    assert!((seconds(time)..seconds(time + 1.0)).contains(&world.ended_at[&1]), "{:?}", world.ended_at);
}

#[test]
fn a_priority_gains_nothing_against_another_team() {
    let long = pool(12, 2000, 2.0);
    let mut world = fleet(12, "aab", &[(0.0, 10, long.clone()), (1.0, 10, long.clone()), (3.0, 0, long)]);
    let held = held_at(&mut world, 7.0);
    assert_eq!((held[0] + held[1], held[2]), (6, 6));
}

#[test]
fn a_short_run_passes_a_long_one_and_long_ones_share_equally() {
    let runs = [(0.0, 0, pool(10, 40_000, 2.0)), (101.0, 0, pool(8, 16, 2.0)), (200.0, 0, pool(10, 10_000, 2.0))];
    let mut world = fleet(10, "aaa", &runs);
    assert_eq!(held_at(&mut world, 103.0), [2, 8]);
    assert_eq!(held_at(&mut world, 1500.0), [5, 0, 5]);
    let starts = world.cloud().starts;
    world.run_to(seconds(2000.0));
    assert_eq!(world.cloud().starts, starts, "engines went to and fro");
}

#[test]
fn a_backlog_of_small_runs_does_not_keep_a_pool_of_higher_priority_or_a_poorer_team_to_one_engine() {
    const ONE_TEAM: &str = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";
    const TWO_TEAMS: &str = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaab";
    for (teams, priority, share) in [(ONE_TEAM, 1, 8), (TWO_TEAMS, 0, 3)] {
        let mut runs = Vec::from_iter((0..40).map(|run| (f64::from(run) * 0.01, 0, pool(1, 1, 5.0))));
        runs.push((1.0, priority, pool(8, 100, 2.0)));
        let mut world = fleet(8, teams, &runs);
        assert_eq!(held_at(&mut world, 8.0)[40], share);
        succeed_with_no_work_killed(&mut world);
    }
}

#[test]
fn a_run_that_can_give_nothing_is_passed_over_for_one_that_can() {
    let rigid = each("any", 1, 0.0, &vec![each("any", 1, 25.0, &[]); 7]);
    let mut world = fleet(12, "aaa", &[(0.0, 0, rigid), (0.5, 0, pool(4, 100, 2.0)), (3.0, 1, pool(3, 30, 2.0))]);
    assert_eq!(held_at(&mut world, 5.0), [8, 1, 3]);
    succeed_with_no_work_killed(&mut world);
}

#[test]
fn a_long_item_is_cut_short_only_for_a_first_engine_and_a_shorter_deadline_holds() {
    let behind = |work, policy| {
        fleet(4, "aa", &[(0.0, 0, pool(4, 8, work))]).with_run(seconds(1.0), &pool(4, 100, 2.0), &policy)
    };
    for (work, evictions) in [(100.0, 0), (1000.0, 1)] {
        let mut world = behind(work, Policy::default());
        world.succeed();
        assert_eq!(world.runs[0].evictions, evictions);
        assert_ends_at(behind(work, Policy { deadline: seconds(40.0), ..Policy::default() }), 41.0);
    }
}

#[test]
fn what_other_teams_leave_of_their_shares_goes_to_the_shorter_run() {
    let runs = [(0.0, 0, pool(12, 4000, 2.0)), (0.1, 0, pool(1, 400, 2.0)), (101.0, 0, pool(8, 16, 2.0))];
    assert_eq!(held_at(&mut fleet(12, "abc", &runs), 103.0), [4, 1, 7]);
}

#[test]
fn a_wide_run_counts_as_longer_from_its_start() {
    let runs = [(0.0, 0, pool(24, 240, 0.25)), (0.1, 0, pool(4, 40, 0.25))];
    assert_eq!(held_at(&mut fleet(6, "aa", &runs), 0.9), [2, 4]);
}

#[test]
fn a_few_places_stay_free_while_short_runs_keep_coming_and_only_then() {
    let mut runs = vec![(0.0, 0, pool(48, 4800, 3.0))];
    runs.extend((0..60).map(|run| (1.0 + f64::from(run) * 0.5, 0, pool(2, 2, 0.4))));
    let mut world = fleet(48, "", &runs);
    assert_eq!(held_at(&mut world, 0.9), [48]);
    assert_eq!(held_at(&mut world, 45.0)[0], 48);
    for (run, (began, ..)) in runs.iter().enumerate().skip(20) {
        assert!(world.ended_at[&run] < seconds(began + 0.45), "run {run} waited for an engine");
    }
}
