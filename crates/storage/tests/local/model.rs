//! Random staging, rollbacks, commits, compactions and power losses, against a list of pieces.

use crate::harness::*;
use fastrand::Rng;
use offshoot_graph::{FileHeader, Piece};
use offshoot_storage::outputs;
use offshoot_treatment::Fault;
use std::fs;
use std::path::{Path, PathBuf};

const SEEDS: u64 = 20;
const STEPS: usize = 120;

/// A saved state, and the stream that it stands for.
#[derive(Clone)]
struct Mark {
    state: Vec<u8>,
    pieces: Vec<Piece>,
}

struct World {
    rng: Rng,
    base: PathBuf,
    kind: &'static str,
    engine: Option<Engine>,
    sink: Option<Running>,
    pieces: Vec<Piece>,
    /// From every attempt, in the order in which they were saved.
    marks: Vec<Mark>,
    acknowledged: Mark,
    records: Vec<Vec<u8>>,
    /// The number of records, and the journal's length, when it was last known to be synced.
    synced: (usize, u64),
    stale_starts: usize,
}

impl World {
    fn new(seed: u64, kind: &'static str, base: &Path) -> Self {
        let engine = Engine::create(base);
        engine.store.append(b"first", true).unwrap();
        let sink = engine.start(kind, 1, &["out/it"], None).unwrap();
        let first = Mark { state: sink.state(), pieces: Vec::new() };
        let mut world = Self {
            rng: Rng::with_seed(seed),
            base: base.into(),
            kind,
            engine: Some(engine),
            sink: Some(sink),
            pieces: Vec::new(),
            marks: Vec::new(),
            acknowledged: first,
            records: vec![b"first".to_vec()],
            synced: (0, 0),
            stale_starts: 0,
        };
        world.note_sync();
        world
    }

    fn engine(&self) -> &Engine {
        self.engine.as_ref().unwrap()
    }

    fn note_sync(&mut self) {
        self.synced = (self.records.len(), self.base.join("state/journal").metadata().unwrap().len());
    }

    fn is_in_file(&self) -> bool {
        self.pieces.last().is_some_and(|piece| *piece != Piece::FileEnd)
    }

    /// No two attempts give the same bytes.
    fn feed(&mut self, may_start_file: bool) {
        let has_files = matches!(self.kind, "write_files" | "_store");
        let piece = if has_files && !self.is_in_file() {
            FileHeader::plain(format!("{}/{}", self.rng.u8(..3), self.rng.u64(..))).to_piece()
        } else if has_files && (self.rng.bool() || !may_start_file) {
            Piece::FileEnd
        } else {
            let len = if self.rng.u8(..12) == 0 { self.rng.usize(1..3 << 20) } else { self.rng.usize(1..2000) };
            Piece::Data(random(self.rng.u64(..), len).into())
        };
        self.sink.as_mut().unwrap().feed(std::slice::from_ref(&piece)).unwrap();
        self.pieces.push(piece);
        if self.rng.bool() {
            self.marks.push(Mark { state: self.sink.as_ref().unwrap().state(), pieces: self.pieces.clone() });
        }
    }

    fn commit(&mut self) {
        let current: Vec<_> = self.marks.iter().filter(|mark| self.pieces.starts_with(&mark.pieces)).collect();
        let Some(mark) = self.rng.choice(current).cloned() else { return };
        self.engine().commit(&mark.state).unwrap();
        self.records.push(b"commit".to_vec());
        // So that all of the journal's present length is known to be durable.
        self.engine().store.append(b"sync", true).unwrap();
        self.records.push(b"sync".to_vec());
        self.note_sync();
        if mark.pieces.len() > self.acknowledged.pieces.len() {
            self.acknowledged = mark;
        }
    }

    /// Tries states from the newest down, as an engine does, though with those of all attempts among them.
    fn restart(&mut self, is_intact: bool) {
        let mut old = self.sink.take();
        let above: Vec<_> =
            self.marks.iter().filter(|mark| mark.pieces.starts_with(&self.acknowledged.pieces)).cloned().collect();
        let tried = self.rng.usize(..=above.len());
        for mark in above[..tried].iter().rev().chain([&self.acknowledged]) {
            match self.engine().start(self.kind, 1, &["out/it"], Some(&mark.state)) {
                Ok(sink) => {
                    // A state holds the header of its open file, so that alone needs nothing staged.
                    let is_header = matches!(mark.pieces.last(), Some(Piece::FileStart(_)));
                    let staged = &mark.pieces[..mark.pieces.len() - usize::from(is_header)];
                    assert!(self.pieces.starts_with(staged), "it accepted a state of another attempt");
                    old.iter_mut().for_each(|old| assert_fails(old.feed(&data(b"zombie")), "newer attempt"));
                    (self.sink, self.pieces) = (Some(sink), mark.pieces.clone());
                    return;
                }
                Err(fault) => {
                    assert_eq!(fault, Fault::StaleState);
                    assert!(!is_intact || !self.pieces.starts_with(&mark.pieces), "it refused a good state");
                    self.stale_starts += 1;
                }
            }
        }
        panic!("it refused the acknowledged state");
    }

    fn crash(&mut self, loses_power: bool) {
        (self.sink, self.engine) = (None, None);
        if loses_power {
            let journal = fs::File::options().write(true).open(self.base.join("state/journal")).unwrap();
            journal.set_len(self.rng.u64(self.synced.1..=journal.metadata().unwrap().len())).unwrap();
            self.spoil_unsynced_data();
        }
        let (engine, recovered) = Engine::resume(&self.base);
        assert!(self.records.starts_with(&recovered.records));
        assert!(recovered.records.len() >= if loses_power { self.synced.0 } else { self.records.len() });
        (self.engine, self.records) = (Some(engine), recovered.records);
        self.note_sync();
        self.restart(!loses_power);
    }

    /// Flips the last byte of any staged piece that isn't acknowledged, or cuts its file there.
    fn spoil_unsynced_data(&mut self) {
        let Some(Piece::Data(piece)) = self.rng.choice(&self.pieces[self.acknowledged.pieces.len()..]) else { return };
        let Some(ending) = piece.last_chunk::<16>() else { return };
        for path in files_below(&self.base) {
            let mut content = fs::read(&path).unwrap();
            if let Some(at) = content.windows(16).position(|window| window == ending) {
                content[at + 15] ^= 1;
                fs::write(path, if self.rng.bool() { &content[..at + 15] } else { &content }).unwrap();
            }
        }
    }

    /// Exactly what is acknowledged has its final name.
    fn check_visible(&self, is_complete: bool) {
        let (path, pieces) = (self.base.join("out/it"), &self.acknowledged.pieces);
        match self.kind {
            "write" => assert!(fs::read(path).ok() == is_complete.then(|| bytes_of(pieces))),
            "append" => assert!(fs::read(path).unwrap() == bytes_of(pieces)),
            "write_files" => {
                let files: Vec<_> = pieces.split_inclusive(|piece| *piece == Piece::FileEnd).collect();
                let files: Vec<_> = files.into_iter().filter(|file| file.last() == Some(&Piece::FileEnd)).collect();
                for file in &files {
                    let Piece::FileStart(header) = &file[0] else { unreachable!() };
                    let name = String::from_utf8(FileHeader::decode(header).path.to_vec()).unwrap();
                    assert!(fs::read(path.join(name)).unwrap() == bytes_of(file));
                }
                let is_visible = |file: &&PathBuf| is_complete || !file.to_string_lossy().contains(".offshoot-");
                assert_eq!(files_below(&path).iter().filter(is_visible).count(), files.len());
            }
            _ if is_complete => {
                return assert!(self.engine().read("_stored", &["out/it"]).unwrap() == joined(pieces.clone()));
            }
            _ => return assert_fails(self.engine().read("_stored", &["out/it"]), "before it has been stored"),
        }
        let status = &outputs(&self.base.join("state")).unwrap()[0];
        assert_eq!((status.acknowledged_bytes, status.complete), (bytes_of(pieces).len() as u64, is_complete));
    }

    fn run(mut self) -> usize {
        for _ in 0..STEPS {
            match self.rng.u8(..24) {
                0 | 1 => self.commit(),
                2 | 3 => self.restart(true),
                4 => self.crash(false),
                5 => self.crash(true),
                6 => {
                    self.engine().store.compact([b"snapshot"]).unwrap();
                    self.records = vec![b"snapshot".to_vec()];
                    self.note_sync();
                }
                7 | 8 => {
                    self.records.push(random(self.rng.u64(..), 40));
                    self.engine().store.append(self.records.last().unwrap(), false).unwrap();
                }
                9 => self.check_visible(false),
                _ => self.feed(true),
            }
        }
        if matches!(self.kind, "write_files" | "_store") && self.is_in_file() {
            self.feed(false);
        }
        let state = self.sink.as_mut().unwrap().end().unwrap();
        self.check_visible(false);
        self.engine().commit(&state).unwrap();
        self.acknowledged = Mark { state, pieces: self.pieces.clone() };
        self.check_visible(true);
        self.stale_starts
    }
}

fn check(kind: &'static str) {
    let run = |seed| {
        println!("seed {seed}");
        World::new(seed, kind, tempfile::tempdir().unwrap().path()).run()
    };
    assert!((0..SEEDS).map(run).sum::<usize>() > 0, "no stale state was ever tried");
}

#[test]
fn write_follows_the_model() {
    check("write");
}

#[test]
fn append_follows_the_model() {
    check("append");
}

#[test]
fn write_files_follows_the_model() {
    check("write_files");
}

#[test]
fn store_follows_the_model() {
    check("_store");
}
