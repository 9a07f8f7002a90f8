//! `write`, `append` and `_store`.

use crate::harness::*;
use offshoot_storage::{OutputEvent, outputs};
use offshoot_treatment::Fault;
use std::fs;
use tempfile::tempdir;

#[test]
fn a_file_appears_whole_when_it_is_acknowledged() {
    let base = tempdir().unwrap();
    let (engine, out) = (Engine::create(base.path()), base.path().join("new/folder/é out"));
    let mut sink = engine.start("write", 1, &["new/folder/é out"], None).unwrap();
    engine.commit(&sink.put(b"hello ").unwrap()).unwrap();
    let status = outputs(&base.path().join("state")).unwrap().remove(0);
    assert_eq!(fs::read(status.staging.unwrap()).unwrap(), b"hello ");
    sink.put(b"world").unwrap();
    let complete = sink.end().unwrap();
    assert!(!out.exists());
    engine.commit(&complete).unwrap();
    engine.commit(&complete).unwrap();
    assert_eq!(files_below(&base.path().join("new")), std::slice::from_ref(&out));
    assert_eq!(fs::read(&out).unwrap(), b"hello world");
    let acknowledged =
        |bytes, complete| OutputEvent::Acknowledged { path: "new/folder/é out".into(), bytes, complete };
    let mut events = engine.events.lock().unwrap().clone();
    assert_eq!(events[0], OutputEvent::Progress { path: "new/folder/é out".into(), bytes: 6 });
    events.retain(|event| !matches!(event, OutputEvent::Progress { .. }));
    assert_eq!(events, [acknowledged(6, false), acknowledged(11, true)]);

    drop((sink, engine));
    fs::remove_dir_all(base.path().join("new")).unwrap();
    let (engine, _) = Engine::resume(base.path());
    assert_eq!(engine.start("write", 1, &["new/folder/é out"], Some(&complete)).unwrap().drain(), Ok(count(11)));
    assert!(!base.path().join("new").exists());
}

#[test]
fn an_empty_stream_replaces_a_file_from_before_the_run() {
    for kind in ["write", "append"] {
        let base = tempdir().unwrap();
        fs::write(base.path().join("out"), "old").unwrap();
        offshoot_os::set_file_mode(&base.path().join("out"), 0o600).unwrap();
        Engine::create(base.path()).save(kind, 1, "out", &[]).unwrap();
        let metadata = base.path().join("out").metadata().unwrap();
        assert_eq!((metadata.len(), offshoot_os::file_mode(&metadata)), (0, 0o600));
        Engine::create_at(&base.path().join("second"), base.path()).save(kind, 1, "out", &data(b"new")).unwrap();
        assert_eq!(fs::read(base.path().join("out")).unwrap(), b"new");
    }
}

#[test]
fn a_replay_from_below_what_is_acknowledged_is_only_compared() {
    for (kind, completes) in [("write", false), ("append", false), ("write", true), ("append", true)] {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        let mut sink = engine.start(kind, 1, &["out"], None).unwrap();
        engine.commit(&sink.put(b"abcd").unwrap()).unwrap();
        if completes {
            sink.put(b"ef").unwrap();
            engine.commit(&sink.end().unwrap()).unwrap();
        }
        assert_fails(engine.stage(kind, 1, "out", &data(b"abXdef")), "Diverged");
        assert_fails(engine.stage(kind, 1, "out", &data(b"abc")), "Diverged");
        engine.save(kind, 1, "out", &[data(b"a"), data(b"bcdef")].concat()).unwrap();
        assert_eq!(fs::read(base.path().join("out")).unwrap(), b"abcdef");
    }
}

#[test]
fn a_removed_staging_file_is_stale_until_it_holds_acknowledged_bytes() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let remove = || fs::remove_file(outputs(&base.path().join("state")).unwrap()[0].staging.as_ref().unwrap()).unwrap();
    let mut sink = engine.start("write", 1, &["out"], None).unwrap();
    let state = sink.put(b"abc").unwrap();
    remove();
    assert_fails(engine.commit(&state), "changed or removed");
    assert_eq!(engine.start("write", 1, &["out"], Some(&state)).err(), Some(Fault::StaleState));
    let mut sink = engine.start("write", 1, &["out"], None).unwrap();
    engine.commit(&sink.put(b"abc").unwrap()).unwrap();
    remove();
    assert_fails(engine.start("write", 1, &["out"], Some(&state)), "changed or removed");
}

#[test]
fn an_output_that_was_edited_between_roots_is_not_continued() {
    for kind in ["write", "append"] {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        let state = engine.start(kind, 1, &["out/it"], None).unwrap().put(b"abc").unwrap();
        engine.commit(&state).unwrap();
        drop(engine);
        fs::write(staged_files(base.path()).pop().unwrap_or(base.path().join("out/it")), "aXc").unwrap();
        let (engine, _) = Engine::resume(base.path());
        let finished =
            engine.start(kind, 1, &["out/it"], Some(&state)).and_then(|mut sink| engine.commit(&sink.end()?));
        assert_fails(finished, "changed or removed");
    }
}

#[test]
fn a_path_is_written_once_whatever_its_spelling() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    fs::create_dir(base.path().join("dir")).unwrap();
    offshoot_os::symlink("dir".as_ref(), &base.path().join("link")).unwrap();
    for (index, folder) in (10..).zip(["./dir/", "dir/../dir", "link"]) {
        let mut first = engine.start("write", index, &[&format!("dir/{index}")], None).unwrap();
        let state = first.put(b"first").unwrap();
        let second = engine.stage("write", index + 10, &format!("{folder}/{index}"), &data(b"second")).unwrap();
        assert_fails(first.put(b"more"), "twice");
        assert_fails(engine.commit(&second), "twice");
        assert_fails(engine.commit(&state), "twice");
        assert!(!base.path().join(format!("dir/{index}")).exists());
    }
    let both = [1, 2].map(|place| engine.stage("write", place, "dir/out", &data(b"x")).unwrap());
    assert_fails(engine.store.commit(b"", &[&both[0], &both[1]]), "twice");
    assert!(!base.path().join("dir/out").exists());

    engine.save("write", 3, "dir/other", &data(b"kept")).unwrap();
    assert_fails(engine.save("write_files", 4, "link", &file("other", b"second")), "twice");
    drop(engine);
    assert_fails(Engine::resume(base.path()).0.save("write", 5, "dir/other", &data(b"second")), "twice");
    assert_eq!(fs::read(base.path().join("dir/other")).unwrap(), b"kept");
}

#[test]
fn a_path_that_is_read_is_not_written_whichever_starts_first() {
    let base = tempdir().unwrap();
    fs::create_dir(base.path().join("in")).unwrap();
    ["a", "b", "in/c.txt"].iter().for_each(|name| fs::write(base.path().join(name), "input").unwrap());
    let engine = Engine::create(base.path());
    engine.read("read", &["a"]).unwrap();
    assert_fails(engine.stage("write", 1, "./a", &[]), "reads and writes");
    let mut sink = engine.start("append", 2, &["b"], None).unwrap();
    assert_fails(engine.read("read", &["b"]), "reads and writes");
    assert_fails(sink.put(b"output"), "reads and writes");
    engine.read("read_files", &["in/*.txt"]).unwrap();
    assert_fails(engine.save("write_files", 3, "in", &file("c.txt", b"output")), "reads and writes");
    assert_fails(engine.stage("write", 4, "in/new.txt", &[]), "reads and writes");
    engine.save("write", 5, "in/new.tar", &[]).unwrap();
    ["a", "b", "in/c.txt"].iter().for_each(|name| assert_eq!(fs::read(base.path().join(name)).unwrap(), b"input"));
}

#[test]
fn what_is_not_a_file_is_not_replaced() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    assert!(std::process::Command::new("mkfifo").arg(base.path().join("pipe")).status().unwrap().success());
    assert_fails(engine.stage("write", 1, "pipe", &[]), "a device or a pipe");
    assert_fails(engine.read("read", &["pipe"]), "stdin()");
    assert_fails(engine.stage("write", 2, "state", &[]), "it is a folder");
    assert_fails(engine.stage("write", 3, "folder/", &[]), "isn't the name of a file");
    assert_fails(engine.stage("write", 4, "state/journal", &[]), "its own record");
    assert_fails(Engine::detached().stage("write", 5, "out", &[]), "only by the root");
}

#[test]
fn one_output_that_cannot_be_published_holds_back_the_whole_commit() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let acks: Vec<_> =
        (0..400).map(|index| engine.stage("write", index, &format!("out/{index}"), &data(b"x")).unwrap()).collect();
    let acks: Vec<_> = acks.iter().map(|ack| &ack[..]).collect();
    fs::create_dir_all(base.path().join("out/200")).unwrap();
    assert_fails(engine.store.commit(b"", &acks), "it is a folder");
    assert!((0..400).all(|index| !base.path().join(format!("out/{index}")).is_file()));
    fs::remove_dir(base.path().join("out/200")).unwrap();
    engine.store.commit(b"", &acks).unwrap();
    assert!((0..400).all(|index| base.path().join(format!("out/{index}")).is_file()));
}

#[test]
fn only_success_removes_what_is_staged_and_stored() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    fs::create_dir(base.path().join("out")).unwrap();
    engine.stage("write", 1, "out/abandoned", &data(b"x")).unwrap();
    engine.stage("write_files", 2, "out", &file("abandoned too", b"x")).unwrap();
    engine.save("_store", 3, "key", &data(b"stored")).unwrap();
    engine.store.finish(false).unwrap();
    drop(engine);
    let (engine, _) = Engine::resume(base.path());
    assert_eq!(engine.read("_stored", &["key"]), Ok(data(b"stored")));
    assert_eq!((staged_files(base.path()).len(), fs::read_dir(base.path().join("out")).unwrap().count()), (3, 0));
    fs::write(&files_below(&base.path().join("state/data"))[0], [1; 23]).unwrap();
    assert_fails(engine.read("_stored", &["key"]), "damaged");
    engine.store.finish(true).unwrap();
    assert_eq!(fs::read_dir(base.path().join("out")).unwrap().count(), 0);
    assert!(!base.path().join("state/data").exists());
    assert_eq!(fs::read_dir(base.path()).unwrap().count(), 2);
}

#[test]
fn only_what_is_unacknowledged_counts_against_the_quota() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    engine.store.set_spool_quota(10 << 20);
    let (mut sink, block) = (engine.start("append", 1, &["out"], None).unwrap(), random(1, 5 << 20));
    (0..4).for_each(|_| engine.commit(&sink.put(&block).unwrap()).unwrap());
    assert_fails(sink.put(&block.repeat(4)), "OverLimit");
    assert!(fs::read(base.path().join("out")).unwrap() == block.repeat(4));
}

#[test]
fn a_status_is_stored_though_its_commands_output_has_filled_the_quota() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let mut output = engine.start("_store", 1, &["output"], None).unwrap();
    engine.commit(&output.put(&random(1, 2 << 20)).unwrap()).unwrap();
    engine.store.set_spool_quota(1 << 20);
    engine.save("_store", 2, "status", &data(b"0")).unwrap();
    assert_fails(engine.save("_store", 3, "more", &data(&random(2, 1 << 20))), "OverLimit");
}

#[test]
fn a_path_that_an_abandoned_attempt_staged_may_be_written_from_elsewhere() {
    for (abandoned, body) in ["write", "append"].into_iter().flat_map(|kind| [(kind, &b"new"[..]), (kind, b"")]) {
        for (kind, path, pieces) in [
            ("write", "out/it", data(body)),
            ("append", "out/it", data(body)),
            ("write_files", "out", file("it", body)),
        ] {
            let base = tempdir().unwrap();
            let engine = Engine::create(base.path());
            let mut old = engine.start(abandoned, 1, &["out/it"], None).unwrap();
            old.put(b"abandoned").unwrap();
            // Its last step may still be under way when the next attempt starts.
            let state = engine.stage(kind, 2, path, &pieces).unwrap();
            drop(old);
            engine.commit(&state).unwrap();
            assert_fails(engine.stage(abandoned, 3, "out/it", &[]), "twice");
            engine.store.finish(true).unwrap();
            assert_eq!(files_below(&base.path().join("out")), [base.path().join("out/it")]);
            assert_eq!(fs::read(base.path().join("out/it")).unwrap(), body, "{kind} after {abandoned}");
        }
    }
}

#[test]
fn items_that_are_numbered_anew_may_swap_their_paths() {
    for kind in ["write", "append"] {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        engine.stage(kind, 0, "a", &data(b"old")).unwrap();
        engine.stage(kind, 1, "b", &data(b"old")).unwrap();
        let states = [(0, "b"), (1, "a")].map(|(item, path)| engine.stage(kind, item, path, &data(path.as_bytes())));
        states.into_iter().for_each(|state| engine.commit(&state.unwrap()).unwrap());
        ["a", "b"].iter().for_each(|path| assert_eq!(fs::read(base.path().join(path)).unwrap(), path.as_bytes()));
    }
}

#[test]
fn a_failure_leaves_no_staging_file_that_holds_nothing() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let sinks = [("write", "out/a"), ("append", "out/b"), ("write_files", "out")];
    (0..).zip(sinks).for_each(|(place, (kind, path))| drop(engine.start(kind, place, &[path], None).unwrap()));
    engine.store.finish(false).unwrap();
    assert!(engine.start("write", 9, &["out/late"], None).is_err());
    assert_eq!(files_below(&base.path().join("out")), [base.path().join("out/b")]);
    assert_eq!([&base.path().join("out"), base.path()].map(|it| fs::read_dir(it).unwrap().count()), [1, 2]);
    drop(engine);
    let (engine, _) = Engine::resume(base.path());
    (0..).zip(sinks).for_each(|(place, (kind, path))| engine.save(kind, place, path, &[]).unwrap());
    assert_eq!(fs::read_dir(base.path().join("out")).unwrap().count(), 2);
}

/// Earlier versions staged beside the output.
#[test]
fn what_is_staged_among_the_outputs_is_carried_on_from() {
    for (kind, path, begun) in
        [("write", "out/it", data(b"ab")), ("write_files", "out", file("it", b"ab")[..2].to_vec())]
    {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        let mut sink = engine.start(kind, 1, &[path], None).unwrap();
        sink.feed(&begun).unwrap();
        let state = sink.state();
        engine.commit(&state).unwrap();
        drop((sink, engine));
        let staging = outputs(&base.path().join("state")).unwrap().remove(0).staging.unwrap();
        fs::create_dir_all(base.path().join("out")).unwrap();
        fs::rename(&staging, base.path().join("out").join(staging.file_name().unwrap())).unwrap();
        fs::remove_dir_all(staging.parent().unwrap()).unwrap();

        let (engine, _) = Engine::resume(base.path());
        let mut sink = engine.start(kind, 1, &[path], Some(&state)).unwrap();
        sink.put(b"cd").unwrap();
        sink.feed(&file("it", b"")[if kind == "write" { 2 } else { 1 }..]).unwrap();
        engine.commit(&sink.end().unwrap()).unwrap();
        assert_eq!(files_below(&base.path().join("out")), [base.path().join("out/it")]);
        assert_eq!(fs::read(base.path().join("out/it")).unwrap(), b"abcd");
    }
}

#[test]
fn a_run_that_is_given_up_loses_its_staging_and_keeps_its_outputs() {
    let base = tempdir().unwrap();
    fs::write(base.path().join("done"), "old").unwrap();
    let engine = Engine::create(base.path());
    engine.save("write", 1, "done", &data(b"new")).unwrap();
    engine.stage("write_files", 2, "out", &file("it", b"x")).unwrap();
    engine.store.finish(false).unwrap();
    drop(engine);
    assert_eq!(staged_files(base.path()).len(), 3);
    offshoot_storage::discard_staging(&base.path().join("state")).unwrap();
    assert_eq!(fs::read_dir(base.path()).unwrap().count(), ["done", "state"].len());
    assert_eq!(fs::read(base.path().join("done")).unwrap(), b"new");
}

#[test]
fn an_edit_in_any_part_of_a_large_staging_file_is_found() {
    let body = random(1, (32 << 20) + 5);
    for place in [None, Some(0), Some(20 << 20), Some(body.len() - 1)] {
        let base = tempfile::tempdir().unwrap();
        let root = Engine::create(base.path());
        let mut running = root.start("write", 1, &["out"], None).unwrap();
        running.feed(&data(&body)).unwrap();
        let staged = std::fs::File::options().write(true).open(&staged_files(base.path())[0]).unwrap();
        place.inspect(|&place| offshoot_os::write_at(&staged, place as u64, &[!body[place]]).unwrap());
        assert_eq!(running.end().and_then(|state| root.commit(&state)).is_ok(), place.is_none());
    }
}

#[test]
fn a_staging_file_that_is_edited_in_place_is_not_acknowledged() {
    let body = random(1, 100_000);
    for (sink, pieces) in [("write", data(&body)), ("append", data(&body)), ("write_files", file("a", &body))] {
        let base = tempfile::tempdir().unwrap();
        let root = Engine::create(base.path());
        let mut running = root.start(sink, 1, &["out"], None).unwrap();
        running.feed(&pieces).unwrap();
        let staged = files_below(base.path()).into_iter().find(|it| it.metadata().unwrap().len() == 100_000).unwrap();
        offshoot_os::write_at(&std::fs::File::options().write(true).open(staged).unwrap(), 4096, &[0; 4096]).unwrap();
        assert_fails(running.end().and_then(|state| root.commit(&state)), "has been changed or removed");
    }
}

/// Most of them rest until their commit, which is large enough to be written in parts.
#[test]
fn a_crowd_of_finished_sinks_is_checked_and_published_like_a_few() {
    for (kind, path, pieces) in [("write", "/f", data(b"right")), ("write_files", "", file("f", b"right"))] {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        let stage = |n: u64| engine.stage(kind, n, &format!("out/{n}{path}"), &pieces).unwrap();
        let states = Vec::from_iter((0..600).map(stage));

        let before = staged_files(base.path());
        let edited = stage(600);
        let is_body = |path: &_| !before.contains(path) && fs::read(path).unwrap() == b"right";
        fs::write(staged_files(base.path()).into_iter().find(is_body).unwrap(), "wrong").unwrap();
        assert_fails(engine.commit(&edited), "has been changed or removed");

        let record = random(1, 1 << 20);
        engine.store.commit(&record, &Vec::from_iter(states.iter().map(|state| &state[..]))).unwrap();
        (0..600).for_each(|n| assert_eq!(fs::read(base.path().join(format!("out/{n}/f"))).unwrap(), b"right"));
        assert_eq!(outputs(&base.path().join("state")).unwrap().iter().filter(|it| it.complete).count(), 600);
        engine.store.finish(true).unwrap();
        assert_eq!(staged_files(base.path()), [""; 0].map(std::path::PathBuf::from));
    }
}
