//! A command carries on from its checkpoint only while all that it rests on stands.

use crate::story;
use offshoot_sim::{Options, Tally, over_seeds, simulate};

#[test]
fn what_it_reads_is_settled_however_quickly_that_was_made() {
    let program = r#"let data = exec(["prepare", "prelude=900", "differs_from=0"]) on engine()
        data | exec(["train", "differs_from=0"], checkpoint_files: ["saved"]) on engine() | write("model")"#;
    story(program).tell(|run| {
        run.keep_running("train");
        run.until(|run| run.running("train") == 1);
        run.wait_ms(3000);
        run.kill(run.root());
        run.until(|run| run.starts("train") == 2);
        assert_eq!((run.starts("prepare"), run.count("checkpoints used")), (1, 1));
    });
}

#[test]
fn every_promise_holds_when_commands_carry_on_from_checkpoints() {
    let tallies = over_seeds(0..300, |seed| {
        let mut options = Options { dormancy: seed % 4 == 0, gives_notice: true, ..Options::default() };
        (options.recipe.checkpoint_percent, options.recipe.has_followers) = (70, seed % 2 == 1);
        options.recipe.cached_percent = if seed % 6 == 2 { 50 } else { 0 };
        let verdict = simulate(seed, &options, None);
        assert_eq!(verdict.failure, None, "seed {seed}");
        verdict.tally
    });
    let tally = Tally::from_iter(tallies.into_iter().flatten());
    assert!(tally.contains_key("checkpoints used") && tally.contains_key("checkpoints outdated"));
}
