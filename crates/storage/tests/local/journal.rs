//! The journal, and a crash at each step of appending, committing and compacting.

use crate::harness::*;
use offshoot_storage::{Store, outputs};
use std::fs;
use std::path::Path;
use tempfile::tempdir;

fn journal_len(base: &Path) -> usize {
    fs::metadata(base.join("state/journal")).unwrap().len() as usize
}

#[test]
fn a_folder_holds_one_run_and_has_one_root() {
    let base = tempdir().unwrap();
    let state = base.path().join("state");
    assert_fails(Engine::resume_at(&state), "holds no run");
    let first = Engine::create(base.path());
    first.store.append(b"one", false).unwrap();
    assert_fails(Engine::resume_at(&state), "another root");
    drop(first);
    assert_fails(Store::create(&state, b"", base.path(), observer().0), "offshoot resume");
    for incarnation in 2..5 {
        let (engine, recovered) = Engine::resume(base.path());
        assert_eq!((&recovered.run[..], recovered.records.len()), (&b"the run"[..], 1));
        assert_eq!(engine.store.incarnation(), incarnation);
        engine.store.compact([b"snapshot"]).unwrap();
    }
}

#[test]
fn a_journal_cut_at_any_byte_gives_the_records_before_the_cut() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let (start, mut ends) = (journal_len(base.path()), Vec::new());
    let records: Vec<_> = (0..4).map(|index| random(index, index as usize * 9)).collect();
    for record in &records {
        engine.store.append(record, false).unwrap();
        ends.push(journal_len(base.path()));
    }
    drop(engine);
    let path = base.path().join("state/journal");
    let whole = fs::read(&path).unwrap();
    for cut in start..=whole.len() {
        let garbage = if cut % 2 == 0 { vec![0; 50] } else { Vec::new() };
        let torn = [&whole[..cut], &garbage].concat();
        fs::write(&path, &torn).unwrap();
        let (engine, recovered) = Engine::resume(base.path());
        let kept = ends.iter().filter(|end| torn.get(..**end) == whole.get(..**end)).count();
        assert_eq!(recovered.records, records[..kept]);
        engine.store.append(b"next", false).unwrap();
        drop(engine);
        assert_eq!(Engine::resume(base.path()).1.records.len(), kept + 1);
    }
}

#[test]
fn damage_to_any_synced_byte_is_refused_and_a_hole_in_the_unsynced_tail_is_not() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    engine.store.append(b"synced", true).unwrap();
    let synced = journal_len(base.path());
    engine.store.append(b"lost", false).unwrap();
    engine.store.append(b"reached the disk first", false).unwrap();
    drop(engine);
    let path = base.path().join("state/journal");
    let whole = fs::read(&path).unwrap();
    for at in 0..synced + 10 {
        let mut damaged = whole.clone();
        damaged[at] ^= 0x10;
        fs::write(&path, &damaged).unwrap();
        let outcome = Engine::resume_at(&base.path().join("state"));
        match at {
            13 | 14 => assert_fails(outcome, "another version"),
            _ if at < synced => assert_fails(outcome, "damaged"),
            _ => assert_eq!(outcome.unwrap().1.records, [b"synced"]),
        }
        assert!(at >= synced || fs::read(&path).unwrap() == damaged, "a refusal must change nothing");
    }
}

#[test]
fn a_crash_at_each_step_of_compaction_keeps_the_old_records_or_the_new() {
    let base = tempdir().unwrap();
    let (state, before, after) = (base.path().join("state"), base.path().join("before"), base.path().join("after"));
    let engine = Engine::create(base.path());
    engine.save("write", 1, "a", &data(b"a")).unwrap();
    engine.store.compact([b"first"]).unwrap();
    engine.save("write", 2, "b", &data(b"bb")).unwrap();
    engine.commit(&engine.start("write", 3, &["c"], None).unwrap().put(b"ccc").unwrap()).unwrap();
    copy_folder(&state, &before);
    engine.store.compact([b"second"]).unwrap();
    copy_folder(&state, &after);
    drop(engine);
    let expected = outputs(&before).unwrap();
    assert_eq!(expected.iter().map(|output| output.acknowledged_bytes).collect::<Vec<_>>(), [1, 2, 3]);
    let (ledger, journal) = (fs::read(after.join("ledger")).unwrap(), fs::read(after.join("journal")).unwrap());
    let steps =
        [(ledger.len() - 7, 0), (ledger.len(), 0), (ledger.len(), journal.len() / 2), (ledger.len(), journal.len())];
    for (ledger_len, journal_len) in steps {
        copy_folder(&before, &state);
        fs::write(state.join("ledger"), &ledger[..ledger_len]).unwrap();
        fs::write(state.join("journal.next"), &journal[..journal_len]).unwrap();
        let (engine, recovered) = Engine::resume(base.path());
        assert_eq!(recovered.records, [&b"first"[..], b"commit", b"commit"]);
        engine.store.compact([b"again"]).unwrap();
        assert_eq!(outputs(&state).unwrap(), expected);
    }
    assert_eq!(Engine::resume_at(&after).unwrap().1.records, [b"second"]);
    assert_eq!(outputs(&after).unwrap(), expected);
    fs::write(after.join("ledger"), &ledger[..ledger.len() - 1]).unwrap();
    assert_fails(Engine::resume_at(&after), "damaged");
}

/// The crash is made by undoing the last steps of a commit.
#[test]
fn a_crash_at_each_step_of_a_commit_publishes_all_of_it_or_none() {
    for (is_journalled, published) in [(false, 0), (true, 0), (true, 1), (true, 2), (true, 3), (true, 4)] {
        let base = tempdir().unwrap();
        let (state, out, saved) = (base.path().join("state"), base.path().join("out"), base.path().join("saved"));
        let engine = Engine::create(base.path());
        let tree = [file("x", b"xx"), file("y", b"yyy")].concat();
        let acks = [
            engine.stage("write", 1, "out/a", &data(b"a")).unwrap(),
            engine.stage("write_files", 2, "out", &tree).unwrap(),
            engine.stage("append", 3, "out/log", &data(b"0123456789")).unwrap(),
        ];
        // Links keep the staging files, labels and all, beyond the commit.
        let staged = staged_files(base.path());
        let kept = |index: usize| base.path().join(format!("kept{index}"));
        staged.iter().enumerate().for_each(|(index, path)| fs::hard_link(path, kept(index)).unwrap());
        copy_folder(&state, &saved);
        engine.store.commit(b"all three", &acks.each_ref().map(|ack| &ack[..])).unwrap();
        drop(engine);

        let (journal, start) =
            (fs::read(state.join("journal")).unwrap(), fs::read(saved.join("journal")).unwrap().len());
        let end = start + 24 + u32::from_le_bytes(*journal[start..].first_chunk().unwrap()) as usize;
        copy_folder(&saved, &state);
        fs::write(state.join("journal"), &journal[..if is_journalled { end } else { end - 1 }]).unwrap();
        for (index, name) in ["a", "x", "y", "manifest"].into_iter().enumerate() {
            if index >= published || name == "manifest" {
                let _ = fs::remove_file(out.join(name));
                fs::create_dir_all(staged[index].parent().unwrap()).unwrap();
                fs::rename(kept(index), &staged[index]).unwrap();
            }
        }
        fs::write(out.join("log"), if published == 4 { &b"012\0\0"[..] } else { b"" }).unwrap();
        let status = &outputs(&state).unwrap()[1];
        assert_eq!((status.complete, status.acknowledged_bytes), (published > 0, (published > 0).into()));

        let (engine, recovered) = Engine::resume(base.path());
        assert_eq!(recovered.records.len(), usize::from(is_journalled));
        assert_eq!(["a", "x", "y"].map(|name| out.join(name).exists()), [is_journalled; 3]);
        assert!(outputs(&state).unwrap().iter().all(|output| output.complete == is_journalled));
        assert_eq!(outputs(&state).unwrap().len(), if is_journalled { 3 } else { 0 });
        assert_eq!(outputs(&state).unwrap().get(1).map(|it| it.acknowledged_bytes), is_journalled.then_some(1));
        engine.store.commit(b"again", &acks.each_ref().map(|ack| &ack[..])).unwrap();
        let contents: Vec<_> = files_below(&out).iter().map(|path| fs::read_to_string(path).unwrap()).collect();
        assert_eq!(contents, ["a", "0123456789", "xx", "yyy"]);
    }
}

#[test]
fn a_crash_after_a_tree_has_settled_leaves_no_staging_folder() {
    let base = tempdir().unwrap();
    let (engine, out) = (Engine::create(base.path()), base.path().join("out"));
    let state = engine.stage("write_files", 1, "out", &file("x", b"xx")).unwrap();
    let manifest = staged_files(base.path()).into_iter().find(|path| path.ends_with("manifest")).unwrap();
    engine.commit(&state).unwrap();
    drop(engine);
    fs::create_dir(manifest.parent().unwrap()).unwrap();
    fs::write(manifest, "").unwrap();
    Engine::resume(base.path());
    assert_eq!((files_below(&out), staged_files(base.path())), (vec![out.join("x")], Vec::new()));
}

#[test]
fn losing_what_a_journalled_commit_had_staged_fails_the_run_itself() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    let (state, start) = (engine.stage("write", 1, "out", &data(b"a")).unwrap(), journal_len(base.path()));
    engine.commit(&state).unwrap();
    drop(engine);
    cut_journal_after_record(&base.path().join("state"), start);
    fs::remove_file(base.path().join("out")).unwrap();
    assert_fails(Engine::resume_at(&base.path().join("state")), "Run(Failed(");
}

#[test]
fn damage_to_any_byte_of_a_stored_stream_is_noticed() {
    let base = tempdir().unwrap();
    let (engine, pieces) = (Engine::create(base.path()), file("a", b"body"));
    engine.save("_store", 1, "key", &pieces).unwrap();
    assert_eq!(engine.read("_stored", &["key"]), Ok(pieces));
    let path = files_below(&base.path().join("state/data")).remove(0);
    let sound = fs::read(&path).unwrap();
    for (place, bit) in (0..sound.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
        let mut damaged = sound.clone();
        damaged[place] ^= 1 << bit;
        fs::write(&path, damaged).unwrap();
        assert_fails(engine.read("_stored", &["key"]), "damaged");
    }
}
