//! Runs that do work twice with no fault, or fail without need, for reasons that haven't been found.

use offshoot_sim::{Options, simulate};

/// Seeds drift, so it has all that are known, and one of them is enough.
#[test]
#[should_panic = "Waste"]
fn open_bug_work_is_done_twice_without_a_fault() {
    let mut reusing = Options { reuses: true, ..Options::default() };
    reusing.recipe.cached_percent = 30;
    let plain = Options::default();
    for (seed, options) in [(770_010_305, &plain), (770_014_440, &plain), (811_218_162, &reusing)] {
        assert_eq!(simulate(seed, options, None).failure, None);
    }
}

#[test]
#[should_panic = "Status"]
fn open_bug_a_run_fails_without_need() {
    for seed in [720_048_255, 720_072_183] {
        assert_eq!(simulate(seed, &Options::default(), None).failure, None);
    }
}
