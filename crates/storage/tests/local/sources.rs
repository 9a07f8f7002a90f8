//! `read` and `read_files`.

use crate::harness::*;
use offshoot_treatment::{Input, Want};
use std::fs;
use std::path::Path;
use tempfile::tempdir;

fn make(base: &Path, files: &[(&str, &[u8])]) {
    for (name, body) in files {
        fs::create_dir_all(base.join(name).parent().unwrap()).unwrap();
        fs::write(base.join(name), body).unwrap();
        offshoot_os::set_file_mode(&base.join(name), 0o644).unwrap();
    }
}

#[test]
fn a_source_carries_on_from_every_state() {
    let base = tempdir().unwrap();
    let body = random(1, 9000);
    make(base.path(), &[("in/a", &body), ("in/b/empty", b""), ("in/b/skipped", b"x"), ("in/c", b"c")]);
    let engine = Engine::create(base.path());
    let tree = [file("a", &body), file("b/empty", b""), file("c", b"c")].concat();
    for (name, args, expected) in [("read", &["in/a"][..], data(&body)), ("read_files", &["in/**", "**/skip*"], tree)] {
        let (mut source, mut before) = (engine.start(name, 1, args, None).unwrap(), Vec::new());
        while source.0.wants() == Want::Room {
            before.extend(source.step(Input::Room, 700).unwrap());
            let rest = engine.start(name, 1, args, Some(&source.state())).unwrap().drain().unwrap();
            assert_eq!(joined([before.clone(), rest].concat()), expected);
        }
    }
}

#[test]
fn a_changed_file_is_noticed_while_reading_on_a_restart_and_after_resume() {
    for (name, path) in [("read", "in/a"), ("read_files", "in/*")] {
        let base = tempdir().unwrap();
        make(base.path(), &[("in/a", &[1; 5000])]);
        let engine = Engine::create(base.path());
        let mut source = engine.start(name, 1, &[path], None).unwrap();
        source.step(Input::Room, 2000).unwrap();
        let state = source.state();
        make(base.path(), &[("in/a", &[2; 5000])]);
        fs::File::open(base.path().join("in/a")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_fails(source.drain(), "in/a` has changed");
        assert_fails(engine.start(name, 1, &[path], Some(&state)), "a`");
        assert_fails(engine.read(name, &[path]), "has changed");
        engine.store.compact([b""]).unwrap();
        drop((source, engine));
        assert_fails(Engine::resume_at(&base.path().join("state")), "in/a` has changed");
    }
}

#[test]
fn an_added_or_removed_match_is_noticed() {
    let base = tempdir().unwrap();
    make(base.path(), &[("in/a", b"a"), ("in/b", b"b")]);
    let engine = Engine::create(base.path());
    engine.read("read_files", &["in/*"]).unwrap();
    make(base.path(), &[("in/c", b"c")]);
    assert_fails(engine.read("read_files", &["in/*"]), "at `c`");
    ["in/b", "in/c"].iter().for_each(|name| fs::remove_file(base.path().join(name)).unwrap());
    assert_fails(engine.read("read_files", &["in/*"]), "at its end");
}

#[test]
fn a_missing_input_is_named() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    assert_fails(engine.read("read", &["nowhere"]), "nowhere`: No such file");
    assert_fails(engine.read("read", &["state"]), "it is a folder");
    assert_fails(engine.read("read_files", &["nowhere/*.ts"]), "nowhere`: No such file");
    assert_fails(engine.read("read_files", &["nothing.ts"]), "nothing.ts`: No such file");
    assert_fails(engine.read("read_files", &["*.ts"]), "no file matches `*.ts`");
}

#[test]
fn a_glob_passes_over_the_state_folder_and_staging_files() {
    let base = tempdir().unwrap();
    make(base.path(), &[("a", b"a")]);
    let engine = Engine::create(base.path());
    let state = engine.stage("write", 1, "out.tar", &data(b"x")).unwrap();
    assert_eq!(engine.read("read_files", &["**", "out.tar"]), Ok(file("a", b"a")));
    assert_eq!(engine.read("read_files", &[&format!("{}/**", base.path().display()), "out.tar"]), Ok(file("a", b"a")));
    engine.commit(&state).unwrap();
}
