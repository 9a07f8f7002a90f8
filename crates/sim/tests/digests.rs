//! The promises hold when commands and requests for engines have to wait for an image's digest.

use offshoot_sim::generate::{Recipe, generate};
use offshoot_sim::{Options, over_seeds, simulate};

const SEEDS: u64 = 400;

#[test]
fn every_promise_holds_when_each_hand_off_has_an_image() {
    let images = over_seeds(0..SEEDS, |seed| {
        let mut options = Options::default();
        options.recipe.cached_percent = if seed % 3 == 0 { 70 } else { 0 };
        let mut program =
            generate(seed, &Recipe { input_bytes_max: 256, real_commands: false, ..options.recipe.clone() });
        program.text =
            program.text.replace(" engine(", r#" engine(image: "a", "#).replace(" pool(", r#" pool(image: "b", "#);
        let has_image = program.text.contains("image");
        options.program = Some(program);
        assert_eq!(simulate(seed, &options, None).failure, None, "seed {seed}");
        u64::from(has_image)
    });
    assert!(images.into_iter().sum::<u64>() > SEEDS / 4);
}
