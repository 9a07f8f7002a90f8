//! A command's `output_pipes` are streams of one attempt, however far apart their readers are.

use offshoot_sim::generate::{Generated, generate};
use offshoot_sim::{Options, over_seeds, simulate};

#[test]
fn every_promise_holds_when_commands_write_to_pipes() {
    let are_piped = over_seeds(0..300, |seed| {
        let mut options = Options { dormancy: seed % 4 == 0, reuses: seed % 5 == 1, ..Options::default() };
        options.recipe.output_pipes_percent = 80;
        assert_eq!(simulate(seed, &options, None).failure, None, "seed {seed}");
        generate(seed, &options.recipe).text.contains(".pipes.")
    });
    assert!(are_piped.into_iter().filter(|&is_piped| is_piped).count() > 50);
}

/// Each attempt writes other bytes, and each reader takes one pipe to its end before it begins on the next.
#[test]
fn a_shuffle_never_mixes_attempts() {
    let program = r#"treatment main() {
        let m = exec(["m", "prelude=3000", "differs_from=0", "works_ms=300"], output_pipes: ["a", "b"]) on engine()
        let n = exec(["n", "prelude=3000", "differs_from=0"], output_pipes: ["a", "b"]) on engine()
        exec(["x", "differs_from=9"], pipes: (p: m.pipes.a, q: n.pipes.a)) on engine() | write("x")
        exec(["y", "differs_from=9"], pipes: (p: n.pipes.b, q: m.pipes.b)) on engine() | write("y")
        concat(m.pipes.b, m.pipes.a) | write("z")
    }"#;
    over_seeds(0..60, |seed| {
        let options = Options { program: Some(Generated::written(program)), ..Options::default() };
        assert_eq!(simulate(seed, &options, None).failure, None, "seed {seed}");
    });
}
