//! `write_files`.

use crate::harness::*;
use offshoot_graph::FileKind::{File, Folder, Symlink};
use offshoot_graph::{FileHeader, Piece};
use std::fs;
use tempfile::tempdir;

#[test]
fn a_tree_is_read_back_as_it_was_written() {
    let base = tempdir().unwrap();
    let tree = [
        entry(b"bin/run", File, 0o755, b"#!/bin/sh"),
        vec![FileHeader::link("bin/up", &b"../caf\xe9"[..]).to_piece(), Piece::FileEnd],
        entry(b"caf\xe9", File, 0o400, &random(1, 3 << 20)),
        entry(b"empty/folder", Folder, 0o750, b""),
        entry(b"nothing", File, 0o640, b""),
    ]
    .concat();
    for state in ["first", "over the first"] {
        Engine::create_at(&base.path().join(state), base.path()).save("write_files", 1, "out", &tree).unwrap();
    }
    assert_eq!(fs::read_dir(base.path().join("out")).unwrap().count(), 4);
    assert!(Engine::create(base.path()).read("read_files", &["out/**"]).unwrap() == joined(tree));
}

#[test]
fn nothing_is_written_outside_the_folder_or_twice() {
    let refused = [
        (file("../escaped", b"x"), "`..`"),
        ([entry(b"link", Symlink, 0o777, b"../outside"), file("link/escaped", b"x")].concat(), "twice"),
        (file("old link/escaped", b"x"), "a file or a link"),
        ([entry(b"link", Symlink, 0o777, b"old link"), file("link/escaped", b"x")].concat(), "twice"),
        ([file("a/b", b"x"), file("a", b"x")].concat(), "twice"),
        ([file("a", b"1"), file("a", b"2")].concat(), "twice"),
        (entry(b"folder", Folder, 0o755, b"body"), "can't have a body"),
    ];
    for (pieces, words) in refused {
        let base = tempdir().unwrap();
        ["out", "outside"].iter().for_each(|name| fs::create_dir(base.path().join(name)).unwrap());
        offshoot_os::symlink("../outside".as_ref(), &base.path().join("out/old link")).unwrap();
        assert_fails(
            Engine::create(base.path()).save("write_files", 1, "out", &[file("fine", b"x"), pieces].concat()),
            words,
        );
        assert!(files_below(&base.path().join("outside")).is_empty());
        assert!(["escaped", "out/fine", "out/a"].iter().all(|name| !base.path().join(name).exists()));
    }
}

#[test]
fn a_retry_may_give_the_same_names_in_another_order() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    engine.stage("write_files", 1, "out", &[file("a", b"1"), file("b", b"1"), file("c", b"1")].concat()).unwrap();
    engine.save("write_files", 1, "out", &[file("b", b"2"), file("a", b"2")].concat()).unwrap();
    assert_eq!(
        files_below(&base.path().join("out")).iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>(),
        [b"2"; 2]
    );
}

#[test]
fn a_tree_that_ends_in_the_middle_of_a_file_is_refused() {
    let base = tempfile::tempdir().unwrap();
    let torn = &file("a", b"half")[..2];
    assert_fails(Engine::create(base.path()).save("write_files", 1, "out", torn), "out of order");
}

/// Large enough for blanks, with entries that have no body among its files.
fn large_tree(seed: u64) -> Vec<Vec<Piece>> {
    let item = |number: u64| match (format!("{number:04}"), number % 7) {
        (name, 0) => vec![FileHeader::link(name, "0001").to_piece(), Piece::FileEnd],
        (name, 1) => entry(name.as_bytes(), Folder, 0o750, b""),
        (name, 2) => entry(name.as_bytes(), File, 0o400, b""),
        (name, _) => entry(name.as_bytes(), File, 0o755, &random(seed + number, 100)),
    };
    (0..1000).map(item).collect()
}

#[test]
fn a_large_tree_resumes_over_the_bodies_and_blanks_of_a_lost_root() {
    let (base, tree) = (tempdir().unwrap(), large_tree(0));
    let engine = Engine::create(base.path());
    let mut sink = engine.start("write_files", 1, &["out"], None).unwrap();
    sink.feed(&tree[..300].concat()).unwrap();
    engine.commit(&sink.state()).unwrap();
    sink.feed(&tree[300..400].concat()).unwrap();
    let saved = sink.state();
    sink.feed(&large_tree(5000)[400..700].concat()).unwrap();
    drop((sink, engine));
    assert!(files_below(base.path()).iter().any(|path| path.ends_with("700")), "no blank was left");

    let (engine, _) = Engine::resume(base.path());
    let mut sink = engine.start("write_files", 1, &["out"], Some(&saved)).unwrap();
    sink.feed(&tree[400..].concat()).unwrap();
    engine.commit(&sink.end().unwrap()).unwrap();
    let reader = Engine::create_at(&base.path().join("reader"), base.path());
    assert!(reader.read("read_files", &["out/**"]).unwrap() == joined(tree.concat()));
}
