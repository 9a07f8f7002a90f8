//! `write_files`.

use crate::harness::*;
use offshoot_graph::FileKind::{File, Folder, Symlink};
use offshoot_graph::{FileHeader, Piece};
use offshoot_treatment::Input;
use std::fs;
use std::path::Path;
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

/// Large enough for batches, with entries that have no body among its files.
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
fn a_large_tree_resumes_over_the_bodies_of_a_lost_root() {
    let (base, tree) = (tempdir().unwrap(), large_tree(0));
    let engine = Engine::create(base.path());
    let mut sink = engine.start("write_files", 1, &["out"], None).unwrap();
    sink.feed(&tree[..300].concat()).unwrap();
    engine.commit(&sink.state()).unwrap();
    sink.feed(&tree[300..400].concat()).unwrap();
    let saved = sink.state();
    sink.feed(&large_tree(5000)[400..700].concat()).unwrap();
    sink.step(Input::Room, 1).unwrap();
    drop((sink, engine));
    assert!(files_below(base.path()).iter().any(|path| path.ends_with("699")), "no body was left");

    let (engine, _) = Engine::resume(base.path());
    let mut sink = engine.start("write_files", 1, &["out"], Some(&saved)).unwrap();
    sink.feed(&tree[400..].concat()).unwrap();
    engine.commit(&sink.end().unwrap()).unwrap();
    let reader = Engine::create_at(&base.path().join("reader"), base.path());
    assert!(reader.read("read_files", &["out/**"]).unwrap() == joined(tree.concat()));
}

/// It can be staged in its own shape. Some of its files are too large for a batch.
fn plain_tree(seed: u64) -> Vec<Vec<Piece>> {
    let item = |number: u64| {
        let (name, len) =
            (format!("{}/{number:03}", number / 100), if number.is_multiple_of(199) { 100_000 } else { 100 });
        let (kind, mode) = [(Folder, 0o750), (File, 0o444), (File, 0o755), (File, 0o600)][number as usize % 4];
        let mut header = FileHeader::new(name, kind, mode);
        (header.layout.folder_modes, header.notes.folder_times) = (vec![Some(0o710)], vec![Some(1_000_000_000)]);
        header.notes.time = Some(number as i64 * 1_000_000_000);
        let body = (kind == File).then(|| Piece::Data(random(seed + number, len).into()));
        [header.to_piece()].into_iter().chain(body).chain([Piece::FileEnd]).collect()
    };
    (0..800).map(item).collect()
}

fn is_in_shape(base: &Path) -> bool {
    staged_files(base).iter().any(|path| path.iter().any(|name| name == "shape"))
}

/// The path, mode, time and content of everything in `out`.
fn outline(base: &Path) -> Vec<impl PartialEq + use<>> {
    let (out, mut all) = (base.join("out"), Vec::new());
    let mut unseen = vec![out.clone()];
    while let Some(path) = unseen.pop() {
        let metadata = path.metadata().unwrap();
        unseen.extend(path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()));
        let time = metadata.modified().ok().filter(|_| path != out);
        all.push((
            path.strip_prefix(base).unwrap().to_owned(),
            offshoot_os::file_mode(&metadata),
            time,
            fs::read(&path).ok(),
        ));
    }
    all.sort();
    all
}

#[test]
fn a_tree_in_its_own_shape_ends_as_it_would_file_by_file_whatever_comes_between() {
    let (tree, flat) = (plain_tree(0), tempdir().unwrap());
    fs::create_dir(flat.path().join("out")).unwrap();
    Engine::create(flat.path()).save("write_files", 1, "out", &tree.concat()).unwrap();
    let start = |engine: &Engine, state: Option<&[u8]>| engine.start("write_files", 1, &["out"], state).unwrap();
    for between in ["nothing", "commit", "retry", "death", "repeat", "folder", "sibling", "refusal", "death after"] {
        let base = tempdir().unwrap();
        let (base, mut engine) = (base.path(), Engine::create(base.path()));
        let mut sink = start(&engine, None);
        sink.feed(&tree[..500].concat()).unwrap();
        let saved = sink.state();
        sink.feed(&tree[500][..1]).unwrap();
        let has_shapes = cfg!(target_os = "linux") && offshoot_os::DiskWatch::begin(base).is_some();
        assert_eq!(is_in_shape(base), has_shapes);
        sink.feed(&tree[500][1..]).unwrap();
        match between {
            "commit" => engine.commit(&saved).unwrap(),
            "repeat" => [3, 301].iter().for_each(|again| sink.feed(&tree[*again]).unwrap()),
            "folder" => fs::create_dir(base.join("out")).unwrap(),
            "retry" | "death" => {
                sink.feed(&[plain_tree(7)[501..].concat(), file("other", b"attempt")].concat()).unwrap();
                sink.end().unwrap();
                if between == "death" {
                    drop((sink, engine));
                    engine = Engine::resume(base).0;
                }
                sink = start(&engine, Some(&saved));
                sink.feed(&tree[500]).unwrap();
            }
            _ => {}
        }
        sink.feed(&tree[501..].concat()).unwrap();
        let whole = sink.end().unwrap();
        let journal_len = fs::read(base.join("state/journal")).unwrap().len();
        match between {
            "sibling" => {
                let other = engine.stage("write", 2, "out/sibling", &data(b"x")).unwrap();
                engine.store.commit(b"both", &[&whole, &other]).unwrap();
                fs::remove_file(base.join("out/sibling")).unwrap();
            }
            "refusal" => {
                let other = engine.stage("write", 2, "refused", &data(b"x")).unwrap();
                fs::create_dir(base.join("refused")).unwrap();
                assert_fails(engine.store.commit(b"both", &[&whole, &other]), "a folder");
                assert!(!has_shapes || !base.join("out").exists());
                drop((sink, engine));
                let engine = Engine::resume(base).0;
                engine.commit(&start(&engine, Some(&whole)).state()).unwrap();
            }
            "death after" => {
                let manifest = staged_files(base).into_iter().find(|path| path.ends_with("manifest")).unwrap();
                let (staging, records) = (manifest.parent().unwrap(), fs::read(&manifest).unwrap());
                engine.commit(&whole).unwrap();
                drop((sink, engine));
                let journal = fs::read(base.join("state/journal")).unwrap();
                for was_renamed in [true, !has_shapes] {
                    fs::write(base.join("state/journal"), &journal).unwrap();
                    cut_journal_after_record(&base.join("state"), journal_len);
                    fs::create_dir_all(staging).and_then(|()| fs::write(&manifest, &records)).unwrap();
                    if !was_renamed {
                        fs::write(staging.join("named"), 800u64.to_le_bytes()).unwrap();
                        fs::rename(base.join("out"), staging.join("shape")).unwrap();
                    }
                    Engine::resume(base);
                    assert!(outline(base) == outline(flat.path()), "{was_renamed}");
                }
            }
            _ => engine.commit(&whole).unwrap(),
        }
        assert!(outline(base) == outline(flat.path()), "with {between}");
        assert!(!is_in_shape(base), "with {between}");
    }
}

#[test]
fn a_file_that_is_edited_in_a_batch_or_a_shape_is_not_acknowledged() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let whole = engine.stage("write_files", 1, "out", &plain_tree(0).concat()).unwrap();
    fs::write(staged_files(base.path()).iter().find(|path| path.ends_with("702")).unwrap(), [0; 100]).unwrap();
    assert_fails(engine.commit(&whole), "has been changed or removed");
    assert!(files_below(base.path()).iter().all(|path| !path.starts_with(base.path().join("out"))));
}

#[test]
fn what_another_program_does_in_a_shape_is_not_published() {
    let (tree, flat) = (plain_tree(0).concat(), tempdir().unwrap());
    fs::create_dir(flat.path().join("out")).unwrap();
    Engine::create(flat.path()).save("write_files", 1, "out", &tree).unwrap();
    let deeds: [fn(&Path) -> std::io::Result<()>; 3] = [
        |file| fs::write(file.with_extension("bak"), "foreign"),
        |file| fs::create_dir(file.with_file_name("cache")),
        |file| offshoot_os::set_file_mode(file.parent().unwrap(), 0o700),
    ];
    for (number, deed) in deeds.iter().enumerate() {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        let whole = engine.stage("write_files", 1, "out", &tree).unwrap();
        deed(staged_files(base.path()).iter().find(|path| path.ends_with("702")).unwrap()).unwrap();
        engine.commit(&whole).unwrap();
        assert!(outline(base.path()) == outline(flat.path()), "{number}");
    }
}

#[test]
fn an_untouched_shape_becomes_the_folder_itself() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let whole = engine.stage("write_files", 1, "out", &plain_tree(0).concat()).unwrap();
    let files = staged_files(base.path());
    // Not every system has shapes.
    let Some(shape) = files.iter().flat_map(|file| file.ancestors()).find(|it| it.ends_with("shape")) else { return };
    let shape = fs::File::open(shape).unwrap();
    engine.commit(&whole).unwrap();
    shape.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(base.path().join("out").metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
}

/// A user outside the folder's group would lose the bit on the folders of a shape.
#[test]
fn a_tree_in_a_setgid_folder_has_no_shape() {
    let base = tempdir().unwrap();
    offshoot_os::set_file_mode(base.path(), 0o2700).unwrap();
    let engine = Engine::create(base.path());
    engine.stage("write_files", 1, "out", &plain_tree(0).concat()).unwrap();
    assert!(!staged_files(base.path()).is_empty() && !is_in_shape(base.path()));
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs setfacl"]
fn a_default_acl_that_another_program_sets_in_a_shape_is_not_published() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let whole = engine.stage("write_files", 1, "out", &plain_tree(0).concat()).unwrap();
    let file = staged_files(base.path()).into_iter().find(|path| path.ends_with("702")).unwrap();
    let acl = |tool, flags: &[&str], path| std::process::Command::new(tool).args(flags).arg(path).output().unwrap();
    assert!(acl("setfacl", &["-dm", "u:1234:rwx"], file.parent().unwrap()).status.success());
    engine.commit(&whole).unwrap();
    let out = base.path().join("out");
    let listed = acl("getfacl", &["-R", "--skip-base"], &out);
    assert!(listed.status.success() && listed.stdout.is_empty(), "{listed:?}");
}
