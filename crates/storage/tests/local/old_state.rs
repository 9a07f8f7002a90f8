//! A state folder that knows less than its run has acknowledged.

use crate::harness::*;
use offshoot_graph::Piece;
use std::fs;
use tempfile::{TempDir, tempdir};

const KINDS: [&str; 3] = ["write", "append", "write_files"];

/// The first two pieces are the same for every `rest`.
fn stream(kind: &str, rest: &[u8]) -> Vec<Piece> {
    match kind {
        "write_files" => [&file("it", b"ab")[..2], &data(rest), &[Piece::FileEnd]].concat(),
        _ => [data(b"a"), data(b"b"), data(rest)].concat(),
    }
}

/// Leaves a backup from when "ab" was acknowledged, and gives that state. The run itself went on to "abcd".
fn run_ahead_of_backup(kind: &str, completes: bool) -> (TempDir, Vec<u8>) {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    copy_folder(&base.path().join("state"), &base.path().join("first"));
    let (mut sink, pieces) = (engine.start(kind, 1, &["out"], None).unwrap(), stream(kind, b"cd"));
    sink.feed(&pieces[..2]).unwrap();
    let state = sink.state();
    engine.commit(&state).unwrap();
    copy_folder(&base.path().join("state"), &base.path().join("backup"));
    sink.feed(if completes { &pieces[2..] } else { &pieces[2..3] }).unwrap();
    engine.commit(&if completes { sink.end().unwrap() } else { sink.state() }).unwrap();
    engine.store.finish(completes).unwrap();
    (base, state)
}

#[test]
fn a_restored_folder_accepts_the_same_bytes_and_no_others() {
    let cases = KINDS.into_iter().flat_map(|kind| [true, false].map(|completes| (kind, completes)));
    for ((kind, completes), backup) in cases.flat_map(|case| [(case, "first"), (case, "backup")]) {
        println!("{kind} from {backup}, complete: {completes}");
        let (base, state) = run_ahead_of_backup(kind, completes);
        let replay = |rest: &[u8]| {
            copy_folder(&base.path().join(backup), &base.path().join("state"));
            let (engine, _) = Engine::resume(base.path());
            let (state, skipped) = if backup == "first" { (None, 0) } else { (Some(&state[..]), 2) };
            let mut sink = engine.start(kind, 1, &["out"], state)?;
            sink.feed(&stream(kind, rest)[skipped..])?;
            engine.commit(&sink.end()?)
        };
        let content = || fs::read(base.path().join(if kind == "write_files" { "out/it" } else { "out" })).ok();
        let before = content();
        for rest in [&b"cX"[..], b"c", b""].into_iter().chain(completes.then_some(&b"cde"[..])) {
            assert_fails(replay(rest), "Diverged");
            assert_eq!(content(), before);
        }
        replay(b"cd").unwrap();
        assert_eq!(content().unwrap(), b"abcd");
    }
}

#[test]
fn status_shows_nothing_that_a_restored_folder_could_replace() {
    for kind in ["write", "write_files"] {
        let base = tempdir().unwrap();
        let (engine, state) = (Engine::create(base.path()), base.path().join("state"));
        let (mut sink, pieces) = (engine.start(kind, 1, &["out"], None).unwrap(), stream(kind, b"cd"));
        sink.feed(&pieces[..2]).unwrap();
        engine.commit(&sink.state()).unwrap();
        sink.feed(&pieces[2..3]).unwrap();

        // The root dies just after its journal record: the labels are the old ones, and no record follows.
        let staged = staged_files(base.path()).into_iter();
        let labels: Vec<_> = staged.map(|path| (offshoot_os::label(&path).unwrap().unwrap(), path)).collect();
        let start = fs::read(state.join("journal")).unwrap().len();
        engine.commit(&sink.state()).unwrap();
        drop((sink, engine));
        cut_journal_after_record(&state, start);
        for (label, path) in labels {
            offshoot_os::set_label(&fs::File::open(path).unwrap(), &label).unwrap();
        }

        let shown =
            || offshoot_storage::outputs(&state).unwrap().pop().map(|it| (it.acknowledged_bytes, it.needed_bytes));
        assert_eq!(shown(), Some((2, 4)), "{kind}");
        Engine::resume(base.path());
        assert_eq!(shown(), Some((4, 4)), "{kind}");
    }
}

#[test]
fn status_takes_nothing_back_when_an_open_file_is_named_after_it_has_read_the_journal() {
    let base = tempdir().unwrap();
    let (engine, state) = (Engine::create(base.path()), base.path().join("state"));
    let (mut sink, pieces) = (engine.start("write_files", 1, &["out"], None).unwrap(), stream("write_files", b"cd"));
    sink.feed(&pieces[..2]).unwrap();
    let start = fs::read(state.join("journal")).unwrap().len();
    engine.commit(&sink.state()).unwrap();
    let read = base.path().join("read");
    copy_folder(&state, &read);
    cut_journal_after_record(&read, start);

    sink.feed(&pieces[2..]).unwrap();
    engine.commit(&sink.state()).unwrap();
    assert_eq!(fs::read(base.path().join("out/it")).unwrap(), b"abcd");
    assert_eq!(offshoot_storage::outputs(&read).unwrap()[0].acknowledged_bytes, 2);
}

#[test]
fn a_second_root_with_a_copy_cannot_spoil_the_first_roots_output() {
    for kind in ["write", "write_files"] {
        let base = tempdir().unwrap();
        let first = Engine::create(base.path());
        copy_folder(&base.path().join("state"), &base.path().join("copy"));
        let (second, _) = Engine::resume_at(&base.path().join("copy")).unwrap();
        let mut sink = first.start(kind, 1, &["out"], None).unwrap();
        sink.feed(&stream(kind, b"11")).unwrap();
        assert_fails(second.start(kind, 1, &["out"], None), "another root");
        let overtaken = sink.end().unwrap();
        let other = second.stage(kind, 1, "out", &stream(kind, b"22")).unwrap();
        assert_fails(first.commit(&overtaken), "changed or removed");
        second.commit(&other).unwrap();
        assert_fails(first.save(kind, 1, "out", &stream(kind, b"11")), "Diverged");
        assert_eq!(fs::read(base.path().join(if kind == "write" { "out" } else { "out/it" })).unwrap(), b"ab22");
    }
}
