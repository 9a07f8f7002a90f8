//! The promises hold while the store of a run's state is silent at times.

use offshoot_sim::{Hazard, Options, over_seeds, simulate};

const SEEDS: u64 = 400;

#[test]
fn every_promise_holds_when_the_root_is_unsure_of_its_run() {
    let recoveries = over_seeds(0..SEEDS, |seed| {
        let (dormancy, is_served) = (seed % 2 == 0, seed % 3 == 0);
        let hazards = [Hazard::Freeze, if seed % 5 == 0 { Hazard::RootCrash } else { Hazard::Freeze }].into();
        let options = Options { has_bucket: true, dormancy, is_served, hazards, ..Options::default() };
        let verdict = simulate(seed, &options, None);
        assert_eq!(verdict.failure, None, "--seed {seed} with {options:?}");
        verdict.tally.get("roots made sure again").copied().unwrap_or(0)
    });
    assert!(recoveries.into_iter().sum::<u64>() > SEEDS / 40);
}
