//! `stdin` and `stdout`, over real pipes.

use crate::harness::*;
use offshoot_storage::OutputEvent;
use offshoot_treatment::Input;
use std::io::{self, Cursor, Read, Write};
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use tempfile::tempdir;

fn resume_with_input(base: &Path, input: &[u8]) -> Engine {
    let (engine, _) = Engine::resume(base);
    engine.store.set_stdio(Box::new(Cursor::new(input.to_vec())), Box::new(io::sink()));
    engine
}

#[test]
fn stdin_flows_at_once_and_resumes_only_with_the_same_input() {
    let base = tempdir().unwrap();
    let (engine, (reader, mut writer)) = (Engine::create(base.path()), io::pipe().unwrap());
    engine.store.set_stdio(Box::new(reader), Box::new(io::sink()));
    let mut source = engine.start("stdin", 1, &[], None).unwrap();
    assert_eq!(source.step(Input::Room, 1 << 20), Ok(Vec::new()));
    writer.write_all(b"abc").unwrap();
    let first = std::iter::repeat_with(|| source.step(Input::Room, 1 << 20).unwrap()).find(|pieces| !pieces.is_empty());
    assert_eq!(first, Some(data(b"abc")));
    engine.store.finish(false).unwrap();
    assert_fails(source.drain(), "has ended");
    let state = source.state();
    drop((source, engine));

    assert_fails(resume_with_input(base.path(), b"").read("stdin", &[]), "ends after 0 bytes");
    assert_fails(resume_with_input(base.path(), b"abXdef").read("stdin", &[]), "differs at byte 2");
    assert_eq!(
        resume_with_input(base.path(), b"abcdef").start("stdin", 1, &[], Some(&state)).unwrap().drain(),
        Ok(data(b"def"))
    );
    assert_eq!(resume_with_input(base.path(), b"no longer needed").read("stdin", &[]), Ok(data(b"abcdef")));
}

#[test]
fn resuming_with_no_input_is_not_an_empty_input() {
    let base = tempdir().unwrap();
    drop(Engine::create(base.path()));
    assert_fails(resume_with_input(base.path(), b"").read("stdin", &[]), "is empty");
    assert_eq!(resume_with_input(base.path(), b"abc").read("stdin", &[]), Ok(data(b"abc")));
}

#[test]
fn stdin_keeps_to_the_quota() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    engine.store.set_stdio(Box::new(io::repeat(1)), Box::new(io::sink()));
    engine.store.set_spool_quota(12 << 20);
    assert_fails(engine.read("stdin", &[]), "OverLimit");
}

#[test]
fn a_stalled_reader_holds_up_the_sink_and_nothing_else() {
    let base = tempdir().unwrap();
    let (engine, (mut reader, writer)) = (Engine::create(base.path()), io::pipe().unwrap());
    engine.store.set_stdio(Box::new(io::empty()), Box::new(writer));
    engine.store.set_spool_quota(20 << 20);
    let (content, (progress, steps)) = (random(1, 40 << 20), mpsc::channel());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut sink = engine.start("stdout", 1, &[], None).unwrap();
            for block in content.chunks(1 << 20) {
                engine.commit(&sink.put(block).unwrap()).unwrap();
                progress.send(()).unwrap();
            }
            engine.commit(&sink.end().unwrap()).unwrap();
            engine.store.finish(true).unwrap();
        });
        assert_eq!(steps.iter().take(8).count(), 8);
        assert!(std::iter::from_fn(|| steps.recv_timeout(Duration::from_millis(300)).ok()).count() <= 1);
        engine.save("write", 2, "other", &data(b"x")).unwrap();
        let mut printed = Vec::new();
        reader.read_to_end(&mut printed).unwrap();
        assert!(printed == content);
    });
}

#[test]
fn a_closed_stdout_fails_and_resume_says_where_it_continues() {
    let base = tempdir().unwrap();
    let (engine, (mut reader, writer)) = (Engine::create(base.path()), io::pipe().unwrap());
    engine.store.set_stdio(Box::new(io::empty()), Box::new(writer));
    engine.stage("stdout", 2, "stdout", &data(b"abandoned")).unwrap();
    let mut sink = engine.start("stdout", 1, &[], None).unwrap();
    let state = sink.put(b"abc").unwrap();
    let acknowledged = sink.put(b"def").unwrap();
    sink.put(b"retracted").unwrap();
    engine.commit(&state).unwrap();
    reader.read_exact(&mut [0; 3]).unwrap();
    drop(reader);
    engine.commit(&acknowledged).unwrap();
    assert_fails(engine.store.finish(true), "closed by its reader, after offset 3");
    drop((sink, engine));

    let ((engine, _), (mut reader, writer)) = (Engine::resume(base.path()), io::pipe().unwrap());
    engine.store.set_stdio(Box::new(io::empty()), Box::new(writer));
    assert_eq!(engine.events.lock().unwrap()[0], OutputEvent::Notice("stdout continues from offset 3".into()));
    let mut sink = engine.start("stdout", 1, &[], Some(&acknowledged)).unwrap();
    sink.put(b"ghi").unwrap();
    engine.commit(&sink.end().unwrap()).unwrap();
    engine.store.finish(true).unwrap();
    assert_eq!(io::read_to_string(&mut reader).unwrap(), "defghi");
}

#[test]
fn the_end_of_stdout_is_reported_once_it_is_printed_or_refused() {
    for is_read in [true, false] {
        let base = tempdir().unwrap();
        let (engine, (mut reader, writer)) = (Engine::create(base.path()), io::pipe().unwrap());
        engine.store.set_stdio(Box::new(io::empty()), Box::new(writer));
        let (state, (told, outcome)) =
            (engine.stage("stdout", 1, "stdout", &data(&[1; 1 << 20])).unwrap(), mpsc::channel());
        assert!(offshoot_storage::Store::ends_stdout(&state));
        engine.commit(&state).unwrap();
        engine.store.when_printed(move |result| told.send(result).unwrap());
        reader.read_exact(&mut [0; 1000]).unwrap();
        assert!(outcome.try_recv().is_err());
        if is_read {
            reader.read_exact(&mut vec![0; (1 << 20) - 1000]).unwrap();
        }
        drop(reader);
        assert_eq!(outcome.recv().unwrap().is_ok(), is_read);
    }
}

#[test]
fn only_one_stdout_is_acknowledged() {
    let base = tempdir().unwrap();
    let engine = Engine::create(base.path());
    engine.store.set_stdio(Box::new(io::empty()), Box::new(io::sink()));
    engine.save("stdout", 1, "stdout", &data(b"abc")).unwrap();
    assert_fails(engine.start("stdout", 2, &[], None), "`stdout` twice");
    drop(engine);
    assert_fails(resume_with_input(base.path(), b"").start("stdout", 2, &[], None), "`stdout` twice");
}

#[test]
fn a_full_quota_holds_back_a_sink_whose_bytes_are_being_shown() {
    let base = tempdir().unwrap();
    let (engine, (mut reader, writer)) = (Engine::create(base.path()), io::pipe().unwrap());
    engine.store.set_stdio(Box::new(io::empty()), Box::new(writer));
    engine.store.set_spool_quota(100 << 10);
    let content = random(1, 10 << 20);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut sinks =
                [(1, "stdout"), (2, "append")].map(|(at, kind)| engine.start(kind, at, &[kind], None).unwrap());
            for block in content.chunks(1_000_000) {
                sinks.iter_mut().for_each(|sink| engine.commit(&sink.put(block).unwrap()).unwrap());
            }
            engine.store.finish(true).unwrap();
        });
        let mut printed = Vec::new();
        reader.read_to_end(&mut printed).unwrap();
        assert!(printed == content && std::fs::read(base.path().join("append")).unwrap() == content);
    });
}

#[test]
fn a_resumed_root_names_its_offset_though_no_earlier_one_started_stdout() {
    let base = tempdir().unwrap();
    drop(Engine::create(base.path()));
    let (engine, _) = Engine::resume(base.path());
    (0..2).for_each(|_| drop(engine.start("stdout", 1, &[], None).unwrap()));
    let notice = offshoot_storage::OutputEvent::Notice("stdout continues from offset 0".into());
    assert_eq!(*engine.events.lock().unwrap(), [notice]);
}
