//! Random typed graphs with random cuts give the outputs of `--single`. `OFFSHOOT_TEST_SEEDS=A..B` picks other seeds.

use crate::support::*;
use offshoot_sim::generate::{Recipe, generate};

fn seeds() -> std::ops::Range<u64> {
    let range = std::env::var("OFFSHOOT_TEST_SEEDS").unwrap_or("0..60".into());
    let (first, end) = range.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

/// Says how many engines the run with cuts used.
fn check(seed: u64, input_bytes_max: u64, options: &str) -> usize {
    let generated = generate(seed, &Recipe { real_commands: true, input_bytes_max, ..Recipe::default() });
    println!("seed {seed}, with inputs of up to {input_bytes_max} bytes");
    let folder = Folder::new();
    for (name, content) in &generated.inputs {
        folder.write(&format!("in/{name}"), content);
    }
    let single = folder.start(&generated.text, &format!("dir=in out=single --single {options}")).exits();
    if single.status != "succeeded" {
        // The generator doesn't know the memory limit, so it may split a long stream that has no line ends.
        single.assert_says("bytes for one value");
        return 0;
    }
    let spread = folder.run(&generated.text, &format!("dir=in out=spread {options}"));
    assert_eq!(folder.files("spread"), folder.files("single"));
    for name in folder.files("single") {
        assert_same(&folder.read(&format!("spread/{name}")), &folder.read(&format!("single/{name}")));
    }
    spread.assert_nothing_restarted();
    spread.events.distinct_engines()
}

#[test]
fn random_cuts_change_no_output() {
    let engines: usize = seeds().map(|seed| check(seed, 4096, "")).sum();
    assert!(engines > 0);
}

#[test]
fn random_graphs_do_not_deadlock_on_the_smallest_buffers() {
    let engines: usize = seeds().step_by(3).map(|seed| check(seed, 4 * MIB as u64, "--memory 64MiB")).sum();
    assert!(engines > 0);
}
