//! Drives sources and sinks as an engine would.
#![allow(dead_code, reason = "each test binary uses a part")]

pub mod rolling;

use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind, Piece, Shape, Type, Value, item};
use offshoot_storage::{Observer, OutputEvent, Recovered, Store, register};
use offshoot_treatment::{Fault, Input, Output, Registry, Start, Treatment, Want};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

static GENERATION: AtomicU64 = AtomicU64::new(1);

/// Dropping it, with its treatments, is what killing the root does to the disk.
pub struct Engine {
    pub store: Arc<Store>,
    registry: Registry,
    pub value_bytes_max: usize,
    pub events: Arc<Mutex<Vec<OutputEvent>>>,
}

pub fn observer() -> (Observer, Arc<Mutex<Vec<OutputEvent>>>) {
    let events = Arc::new(Mutex::new(Vec::new()));
    let seen = events.clone();
    (Arc::new(move |event| seen.lock().unwrap().push(event)), events)
}

impl Engine {
    /// Keeps its state in `state` below `base`.
    pub fn create(base: &Path) -> Self {
        Self::create_at(&base.join("state"), base)
    }

    pub fn create_at(state: &Path, base: &Path) -> Self {
        let (observer, events) = observer();
        Self::with(Store::create(state, b"the run", base, observer).unwrap(), events)
    }

    pub fn resume(base: &Path) -> (Self, Recovered) {
        Self::resume_at(&base.join("state")).unwrap()
    }

    pub fn resume_at(state: &Path) -> Result<(Self, Recovered), offshoot_storage::Error> {
        let (observer, events) = observer();
        Store::open(state, observer).map(|(store, recovered)| (Self::with(store, events), recovered))
    }

    /// As `resume --again NAME`.
    pub fn resume_again(state: &Path, name: &str) -> Self {
        let ((observer, events), again) = (observer(), vec![name.into()]);
        let opened = Store::open_if(state, observer, Default::default(), again, &|| Ok(()), &|_| None, &mut |_| {});
        Self::with(opened.unwrap().0, events)
    }

    pub fn detached() -> Self {
        Self::with(Store::detached(), Arc::default())
    }

    /// Another engine of this root's run.
    pub fn child(&self) -> Self {
        let child = Self::detached();
        let (root, own) = (Arc::downgrade(&self.store), Arc::downgrade(&child.store));
        child.store.connect_to_root(move |question| {
            let (root, own) = (root.upgrade().unwrap(), own.upgrade().unwrap());
            std::thread::spawn(move || {
                let answer = root.answer(&question).unwrap().unwrap();
                drop(root);
                own.answer(&answer).unwrap()
            });
        });
        child
    }

    fn with(store: Arc<Store>, events: Arc<Mutex<Vec<OutputEvent>>>) -> Self {
        let mut registry = Registry::default();
        register(&mut registry, store.clone());
        Self { store, registry, value_bytes_max: 32 << 20, events }
    }

    /// `place` stands for its place in the graph. Every argument but the first is a list. `append` may replace.
    pub fn start(&self, name: &str, place: u64, args: &[&str], state: Option<&[u8]>) -> Result<Running, Fault> {
        let mut values: Vec<_> = args.iter().take(1).map(|arg| Value::string(*arg)).collect();
        if name == "read_files" {
            values.push(Value::List(args[1..].iter().map(|arg| Value::string(*arg)).collect()));
        }
        if name == "write_files" {
            values.push(Value::List(args[1..].iter().map(|retain| Value::Int(retain.parse().unwrap())).collect()));
        }
        if name == "append" {
            values.push(Value::Bool(true));
        }
        let start = Start {
            name,
            path: &[place],
            args: &values,
            lambdas: &[],
            inputs: &[],
            output: &Shape::Stream(Type::Byte),
            state,
            generation: GENERATION.fetch_add(1, Relaxed),
            value_bytes_max: self.value_bytes_max,
            scratch: &std::env::temp_dir(),
        };
        (self.registry.get(name).unwrap().start)(start).map(Running)
    }

    pub fn commit(&self, state: &[u8]) -> Result<(), Fault> {
        self.store.commit(b"commit", &[state])
    }

    /// Runs a sink to its end, and gives its last state.
    pub fn stage(&self, name: &str, place: u64, path: &str, pieces: &[Piece]) -> Result<Vec<u8>, Fault> {
        let mut sink = self.start(name, place, &[path], None)?;
        sink.feed(pieces)?;
        sink.end()
    }

    pub fn save(&self, name: &str, place: u64, path: &str, pieces: &[Piece]) -> Result<(), Fault> {
        self.commit(&self.stage(name, place, path, pieces)?)
    }

    pub fn read(&self, name: &str, args: &[&str]) -> Result<Vec<Piece>, Fault> {
        self.start(name, 0, args, None)?.drain()
    }
}

pub struct Running(pub Box<dyn Treatment>);

impl Running {
    pub fn step(&mut self, input: Input, room: usize) -> Result<Vec<Piece>, Fault> {
        let mut out = Output::new(room);
        self.0.step(input, &mut out).map(|()| out.pieces)
    }

    pub fn state(&self) -> Vec<u8> {
        self.0.save().unwrap()
    }

    pub fn feed(&mut self, pieces: &[Piece]) -> Result<(), Fault> {
        pieces.iter().try_for_each(|piece| self.step(Input::Piece(piece.clone()), 1).map(drop))
    }

    /// Feeds bytes, and gives the state after them.
    pub fn put(&mut self, bytes: &[u8]) -> Result<Vec<u8>, Fault> {
        self.feed(&data(bytes)).map(|()| self.state())
    }

    pub fn end(&mut self) -> Result<Vec<u8>, Fault> {
        assert_eq!(self.step(Input::End, 1)?.len(), 1);
        assert_eq!(self.0.wants(), Want::Nothing);
        Ok(self.state())
    }

    /// Everything that it still emits, with adjacent data joined.
    pub fn drain(&mut self) -> Result<Vec<Piece>, Fault> {
        let mut pieces = Vec::new();
        while self.0.wants() == Want::Room {
            pieces.extend(self.step(Input::Room, 256 << 10)?);
        }
        Ok(joined(pieces))
    }
}

/// Headers lose their notes, which may differ between attempts.
pub fn joined(pieces: Vec<Piece>) -> Vec<Piece> {
    let runs = pieces.chunk_by(|a, b| matches!((a, b), (Piece::Data(_), Piece::Data(_))));
    let join = |run: &[Piece]| match &run[0] {
        Piece::Data(_) => Piece::Data(bytes_of(run).into()),
        // Without its times, and without the modes of its folders if those are as usual.
        Piece::FileStart(header) => {
            let mut header = FileHeader { notes: Default::default(), ..FileHeader::decode(header) };
            if header.layout.folder_modes.iter().all(|mode| *mode == Some(0o755)) {
                header.layout.folder_modes.clear();
            }
            header.to_piece()
        }
        Piece::FileEnd => Piece::FileEnd,
    };
    runs.map(join).collect()
}

pub fn bytes_of(pieces: &[Piece]) -> Vec<u8> {
    pieces.iter().map(|piece| if let Piece::Data(data) = piece { &data[..] } else { &[] }).collect::<Vec<_>>().concat()
}

pub fn data(bytes: &[u8]) -> Vec<Piece> {
    bytes.chunks(256 << 10).map(|chunk| Piece::Data(Bytes::copy_from_slice(chunk))).collect()
}

pub fn count(bytes: i64) -> Vec<Piece> {
    vec![Piece::Data(item::to_bytes(&Value::Int(bytes)))]
}

pub fn entry(path: &[u8], kind: FileKind, mode: u32, body: &[u8]) -> Vec<Piece> {
    let header = FileHeader::new(Bytes::copy_from_slice(path), kind, mode);
    [vec![header.to_piece()], data(body), vec![Piece::FileEnd]].concat()
}

pub fn file(path: &str, body: &[u8]) -> Vec<Piece> {
    entry(path.as_bytes(), FileKind::File, 0o644, body)
}

pub fn random(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

/// Every file below `folder`, sorted.
pub fn files_below(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// What runs with their state in `base` have staged or kept outside it, sorted.
pub fn staged_files(base: &Path) -> Vec<PathBuf> {
    let is_staged = |path: &PathBuf| path.to_string_lossy().contains(".offshoot-") && !path.ends_with(".gitignore");
    files_below(base).into_iter().filter(is_staged).collect()
}

pub fn copy_folder(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    for file in files_below(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

#[track_caller]
pub fn assert_fails<T>(outcome: Result<T, impl std::fmt::Debug>, words: &str) {
    let Err(error) = outcome else { panic!("it succeeded, instead of failing with {words:?}") };
    assert!(format!("{error:?}").contains(words), "{error:?} doesn't say {words:?}");
}

/// Removes what follows the first record from `start` on. Facts that a commit notes may come before it.
pub fn cut_journal_after_record(state: &Path, start: usize) {
    const RECORD_TAGS: [u8; 2] = [2, 3];
    let journal = fs::read(state.join("journal")).unwrap();
    let end = start + 24 + u32::from_le_bytes(*journal[start..].first_chunk().unwrap()) as usize;
    if !RECORD_TAGS.contains(&journal[start + 24]) {
        return cut_journal_after_record(state, end);
    }
    fs::write(state.join("journal"), &journal[..end]).unwrap();
}
