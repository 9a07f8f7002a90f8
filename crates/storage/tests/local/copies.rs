//! A state folder, and a copy of it.

use crate::harness::*;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A run that has acknowledged a part of `out`, and has died. Gives the copy of its state.
fn copied(base: &Path) -> PathBuf {
    let engine = Engine::create(base);
    engine.commit(&engine.start("write", 1, &["out"], None).unwrap().put(b"acknowledged").unwrap()).unwrap();
    drop(engine);
    copy_folder(&base.join("state"), &base.join("copy"));
    base.join("copy")
}

#[test]
fn a_copy_of_a_state_is_told_from_the_state_itself() {
    let base = tempfile::tempdir().unwrap();
    let copy = copied(base.path());
    std::fs::rename(base.path().join("state"), base.path().join("moved")).unwrap();
    for _ in 0..2 {
        assert_eq!(Engine::resume_at(&copy).unwrap().0.store.is_a_copy(true), Ok(true));
        assert_eq!(Engine::resume_at(&base.path().join("moved")).unwrap().0.store.is_a_copy(true), Ok(false));
    }
}

#[test]
fn giving_up_a_copy_leaves_what_the_run_has_staged() {
    let base = tempfile::tempdir().unwrap();
    offshoot_storage::discard_staging(&copied(base.path())).unwrap();
    assert_eq!(staged_files(base.path()).len(), 1);
    offshoot_storage::discard_staging(&base.path().join("state")).unwrap();
    assert_eq!(staged_files(base.path()).len(), 0);
}

#[test]
fn what_is_staged_beside_a_state_folder_is_found_after_both_have_moved() {
    let base = tempfile::tempdir().unwrap();
    let engine = Engine::create_at(&base.path().join("data/state"), base.path());
    let state = engine.start("write", 1, &["out"], None).unwrap().put(b"acknowledged").unwrap();
    engine.commit(&state).unwrap();
    drop(engine);
    std::fs::rename(base.path().join("data"), base.path().join("moved")).unwrap();
    let (engine, _) = Engine::resume_at(&base.path().join("moved/state")).unwrap();
    engine.commit(&engine.start("write", 1, &["out"], Some(&state)).unwrap().end().unwrap()).unwrap();
    engine.store.finish(true).unwrap();
    assert_eq!(std::fs::read(base.path().join("out")).unwrap(), b"acknowledged");
    assert_eq!(staged_files(base.path()).len(), 0);
}

#[test]
fn a_copy_from_the_first_second_of_a_run_is_one_too() {
    let base = tempfile::tempdir().unwrap();
    let engine = Engine::create(base.path());
    engine.save("write", 1, "out", &data(b"acknowledged")).unwrap();
    drop(engine);
    copy_folder(&base.path().join("state"), &base.path().join("copy"));
    assert_eq!(Engine::resume_at(&base.path().join("copy")).unwrap().0.store.is_a_copy(true), Ok(true));
    assert_eq!(Engine::resume(base.path()).0.store.is_a_copy(true), Ok(false));
}

#[cfg(unix)]
#[test]
fn of_two_roots_that_each_hold_an_output_only_one_gives_way() {
    let base = tempfile::tempdir().unwrap();
    let copy = Engine::resume_at(&copied(base.path())).unwrap().0;
    let original = Engine::resume(base.path()).0;
    let hold = |root: &Engine, place, name| {
        root.start("write", place, &[name], None).and_then(|mut sink| sink.feed(&data(b"x")).map(|()| sink))
    };
    let (_own, copys) = (hold(&original, 2, "a").unwrap(), hold(&copy, 3, "b").unwrap());
    assert_fails(hold(&copy, 2, "a"), "another root");
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| hold(&original, 3, "b").map(drop));
        std::thread::sleep(Duration::from_millis(200));
        drop((copys, copy));
        assert_eq!(waiter.join().unwrap(), Ok(()));
    });
}
