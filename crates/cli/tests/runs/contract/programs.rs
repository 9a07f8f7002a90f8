//! Every program in `programs/`, with and without its hand-offs, against an answer worked out here.

use crate::support::data::{assert_one_build, numbered_lines};
use crate::support::processes::Signal;
use crate::support::*;
use std::collections::BTreeSet;

/// Not a multiple of any buffer's size.
const SIZE: usize = 24 * MIB + 12_345;

/// Gives the events of the run with hand-offs.
#[track_caller]
fn check(folder: &Folder, name: &str, words: &str, expected: &[u8]) -> Events {
    let single = folder.run(&program(name), &format!("{words} out=single --single"));
    assert_eq!(single.events.distinct_engines(), 0);
    assert_same(&folder.read("single"), expected);
    let spread = folder.run(&program(name), &format!("{words} out=spread"));
    assert_same(&folder.read("spread"), expected);
    spread.assert_nothing_restarted();
    assert_eq!(spread.bytes_redone(), 0);
    spread.events
}

fn depths(events: &Events) -> Vec<u32> {
    let mut depths: Vec<_> = events.started().iter().map(|engine| engine.depth).collect();
    depths.sort();
    depths
}

#[test]
fn relay() {
    let folder = Folder::new();
    let events = check(&folder, "relay", "source=in", &xor(folder.input("in", SIZE), 15));
    assert_eq!((depths(&events), events.distinct_engines()), (vec![1; 4], 4));
}

#[test]
fn nested() {
    let folder = Folder::new();
    let events = check(&folder, "nested", "source=in", &xor(folder.input("in", SIZE), NESTED_MASK));
    assert_eq!((depths(&events), events.distinct_engines()), (vec![1, 2, 3, 4], 4));
}

#[test]
fn nested_with_data_relayed_along_the_tree() {
    let folder = Folder::new();
    check(&folder, "nested", "source=in --relay", &xor(folder.input("in", SIZE), NESTED_MASK));
}

#[test]
fn diamond() {
    let folder = Folder::new();
    let input = folder.input("in", SIZE);
    let events = check(&folder, "diamond", "source=in", &[sha256(&input).as_bytes(), &input].concat());
    assert_eq!(events.distinct_engines(), 3);
}

#[test]
fn live_cut() {
    let folder = Folder::new();
    check(&folder, "live_cut", "source=in", sha256(&xor(folder.input("in", SIZE), 15)).as_bytes());
}

#[test]
fn records() {
    let folder = Folder::new();
    let texts: [&[u8]; 5] = [b"INFO caf\xc3\xa9", b"a DEBUG line", b"", b"ends with CR\r", b"\xff\0 not text"];
    let mut dice = fastrand::Rng::with_seed(1);
    let mut lines: Vec<_> = (0..200_000).map(|_| texts[dice.usize(..texts.len())]).collect();
    lines.push(b"an unfinished line");
    folder.write("in", lines.join(&b'\n'));
    let kept = lines.into_iter().filter(|&line| line != texts[1]);
    let expected: Vec<_> = kept.flat_map(|line| [b"> ", line, b"\n"].concat()).collect();
    assert_eq!(check(&folder, "records", "source=in", &expected).distinct_engines(), 1);
}

#[test]
fn storm() {
    let digests: String = (0..30).map(|seed| sha256(&noise(2 * MIB, seed))).collect();
    assert_eq!(check(&Folder::new(), "storm", "count=30 size=2MiB", digests.as_bytes()).distinct_engines(), 30);
}

#[test]
fn orphans() {
    assert_eq!(
        depths(&check(&Folder::new(), "orphans", "trace=trace", numbered_lines(1..101).as_bytes())),
        [1, 2, 3, 4]
    );
}

#[test]
fn unrepeatable() {
    for options in ["--single", ""] {
        let folder = Folder::new();
        folder.run(&program("unrepeatable"), &format!("out=out {options}"));
        assert_one_build(&folder);
    }
}

fn check_tree(sizes: [usize; 4], options: &str) -> Events {
    check_tree_of(&program("tree"), sizes, options, |_, _| ())
}

fn check_tree_of(text: &str, sizes: [usize; 4], options: &str, meanwhile: fn(&Folder, &mut Run<'_>)) -> Events {
    let folder = Folder::new();
    let names = [0, 1, 2, 3].map(|number| format!("{number}.bin"));
    for (name, size) in names.iter().zip(sizes) {
        folder.input(&format!("in/{name}"), size);
    }
    let mut run = folder.start(text, &format!("source=in out=out {options}"));
    meanwhile(&folder, &mut run);
    let ended = run.succeeds();
    assert_eq!(folder.files("out"), names);
    for name in names {
        assert_same(&folder.read(&format!("out/{name}")), &xor(folder.read(&format!("in/{name}")), 15));
    }
    ended.assert_nothing_restarted();
    ended.assert_kept_to(256);
    ended.events
}

const UNEVEN_SIZES: [usize; 4] = [70 * MIB + 1, 0, 1, 8 * MIB];

#[test]
fn tree() {
    assert_eq!(check_tree(UNEVEN_SIZES, "--single").distinct_engines(), 0);
    assert_eq!(depths(&check_tree(UNEVEN_SIZES, "")).last(), Some(&4));
}

#[test]
fn tree_with_slow_starts_and_refusals() {
    check_tree(UNEVEN_SIZES, "--delay 0.1..1.5 --refuse 0.3 --seed 1");
}

/// On a slow machine, the pools of `tree.flow` let idle engines go, and get others later.
fn tree_that_keeps_its_engines() -> String {
    program("tree").replace("pool(", "pool(idle: 1h, ")
}

fn pids_at(events: &Events, depth: u32) -> BTreeSet<u32> {
    events.started().iter().filter(|engine| engine.depth == depth).map(|engine| engine.pid).collect()
}

#[test]
#[ignore = "needs 8 GB of disk"]
fn tree_uses_80_engines_at_most() {
    let events = check_tree_of(&tree_that_keeps_its_engines(), [15 * 64 * MIB; 4], "", |_, _| ());
    let counts = [1, 2, 3, 4].map(|depth| pids_at(&events, depth).len());
    assert!(matches!(counts, [4, 4, 4..=24, 4..=48]), "{counts:?}");
}

#[test]
#[ignore = "needs 4 GB of disk"]
fn tree_uses_80_engines_if_its_leaves_are_slow() {
    // A pool grows only when an item waits, so the leaves stand still until all are there.
    let events = check_tree_of(&tree_that_keeps_its_engines(), [8 * 64 * MIB; 4], "--lease 30m", |folder, run| {
        let leaves = run.wait_for("48 leaves had started", |events| {
            let leaves = pids_at(events, 4);
            leaves.iter().for_each(|&pid| folder.signal(pid, Signal::STOP));
            (leaves.len() >= 48).then_some(leaves)
        });
        leaves.into_iter().for_each(|pid| folder.signal(pid, Signal::CONT));
    });
    assert_eq!([1, 2, 3, 4].map(|depth| pids_at(&events, depth).len()), [4, 4, 24, 48]);
}

#[test]
fn every_program_has_a_test_here() {
    for entry in std::fs::read_dir("../../programs").unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let Some(stem) = name.strip_suffix(".flow") else { continue };
        assert!(include_str!("programs.rs").contains(&format!("fn {stem}()")), "{name}");
    }
}
