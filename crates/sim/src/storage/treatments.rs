//! Sources and sinks on the simulated disk, under the names and signatures of the real ones.

use super::{STORED, SinkState, Storage};
use crate::scenario::BUILTINS;
use bytes::Bytes;
use offshoot_graph::{Piece, Shape, Type, Value};
use offshoot_treatment::{
    Builtin, Cost, Fails, Fault, Input, Output, Reads, Registry, Role, Start, Takes, Treatment, Want,
};
use std::sync::Arc;

type Started = Result<Box<dyn Treatment>, Fault>;
type Starter = fn(&Storage, Start<'_>) -> Started;

const ENDS: [(&str, Role, Starter); 8] = [
    ("read(path: String) -> Stream<Byte>", Role::Source, read),
    ("write(data: Stream<Byte>, path: String) -> Block<Int>", Role::Sink { live: false }, write),
    ("append(data: Stream<Byte>, path: String) -> Block<Int>", Role::Sink { live: true }, write),
    // These two keep all that they are given, so that the order of their acknowledgements is checked as for the others.
    ("publish(versions: Stream<String>, path: String) -> Block<Int>", Role::Sink { live: true }, write),
    (
        "write_files(files: Stream<File>, dir: String, retain: Option<Int> = none) -> Block<Int>",
        Role::Sink { live: false },
        write,
    ),
    ("_store<T>(data: Stream<T>, key: String) -> Block<Int>", Role::Sink { live: false }, store),
    ("_stored<T>(key: String) -> Stream<T>", Role::Source, stored),
    ("_follow<T>(key: String) -> Stream<T>", Role::Source, follow),
];

/// The pure built-ins, and sources and sinks that use `storage`. An engine with none can't start them.
pub fn registry(storage: Option<&Storage>) -> Registry {
    let mut registry = BUILTINS.clone();
    for (signature, role, starter) in ENDS {
        let storage = storage.cloned();
        let start = Arc::new(move |start: Start<'_>| match &storage {
            Some(storage) => starter(storage, start),
            None => Err(Fault::Failed("a source or sink was started away from the root".into())),
        });
        registry.add(Builtin {
            signature,
            doc: "",
            role,
            cost: Cost::Blocking,
            fails: Fails::Never,
            takes: Takes::Declared,
            reads: Reads::All,
            start,
        });
    }
    registry
}

fn read(storage: &Storage, start: Start<'_>) -> Started {
    let (disk, path) = (storage.lock(), start.args[0].to_text());
    let mut content = disk.inputs.get(&path).ok_or_else(|| Fault::Failed(format!("{path} doesn't exist")))?.clone();
    if disk.swap_payloads {
        let (first, second) = content.split_at(content.len() / 2);
        content = [second, first].concat().into();
    }
    let pieces = if content.is_empty() { Vec::new() } else { vec![(content.len(), Piece::Data(content.clone()))] };
    Source::start(content, pieces, start)
}

fn stored(storage: &Storage, start: Start<'_>) -> Started {
    let (mut disk, path) = (storage.lock(), format!("{STORED}{}", start.args[0].to_text()));
    match disk.sinks.get(&path).filter(|staging| staging.is_sealed()) {
        Some(staging) => Source::start(staging.bytes.clone().into(), staging.pieces.clone(), start),
        None => Err(disk.refuse("stored output was read before it was acknowledged", &SinkState::empty(path))),
    }
}

fn follow(storage: &Storage, start: Start<'_>) -> Started {
    let (storage, path) = (storage.clone(), format!("{STORED}{}", start.args[0].to_text()));
    Ok(Box::new(Source { growing: Some((storage, path)), ..Source::new(Bytes::new(), Vec::new(), &start)? }))
}

fn write(storage: &Storage, start: Start<'_>) -> Started {
    Sink::start(storage, start.args[0].to_text(), start)
}

fn store(storage: &Storage, start: Start<'_>) -> Started {
    let path = format!("{STORED}{}", start.args[0].to_text());
    storage.lock().sinks.entry(path.clone()).or_default().command = Some(start.name.into());
    Sink::start(storage, path, start)
}

struct Source {
    content: Bytes,
    pieces: Vec<(usize, Piece)>,
    /// Whether its data may be cut anywhere, or holds whole items.
    divisible: bool,
    offset: usize,
    /// Where more may yet be acknowledged.
    growing: Option<(Storage, String)>,
}

impl Source {
    fn start(content: Bytes, pieces: Vec<(usize, Piece)>, start: Start<'_>) -> Started {
        Ok(Box::new(Self::new(content, pieces, &start)?))
    }

    fn new(content: Bytes, pieces: Vec<(usize, Piece)>, start: &Start<'_>) -> Result<Self, Fault> {
        let offset = start.state.map_or(Ok(0), postcard::from_bytes).map_err(|_| Fault::StaleState)?;
        let divisible = matches!(start.output, Shape::Stream(Type::Byte | Type::File));
        Ok(Self { content, pieces, divisible, offset, growing: None })
    }

    fn look_for_more(&mut self) {
        let Some((storage, path)) = self.growing.clone() else { return };
        let mut disk = storage.lock();
        if let Some((staging, state)) = disk.sinks.get(&path).and_then(|it| Some((it, it.acknowledged.as_ref()?))) {
            self.content = staging.bytes[..state.length].to_vec().into();
            self.pieces = staging.pieces.clone();
            self.growing.take_if(|_| state.complete);
        }
        disk.has_napped = self.growing.is_some() && self.offset >= self.content.len();
    }
}

impl Treatment for Source {
    fn wants(&self) -> Want {
        if self.offset < self.content.len() || self.growing.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<(), Fault> {
        if self.offset >= self.content.len() {
            self.look_for_more();
            return Ok(());
        }
        let (end, piece) = &self.pieces[self.pieces.partition_point(|(end, _)| *end <= self.offset)];
        let mut end = self.content.len().min(*end);
        if let Piece::Data(_) = piece {
            if self.divisible {
                end = end.min(self.offset + out.room());
            }
            out.data(self.content.slice(self.offset..end));
        } else {
            out.piece(piece.clone());
        }
        self.offset = end;
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        postcard::to_stdvec(&self.offset).ok()
    }
}

struct Sink {
    storage: Storage,
    state: SinkState,
    generation: u64,
    counted: bool,
}

impl Sink {
    fn start(storage: &Storage, path: String, start: Start<'_>) -> Started {
        let state = start.state.map_or(Ok(SinkState::empty(path)), SinkState::decode);
        let state = state.map_err(|failure| Fault::Failed(failure.summary))?;
        storage.lock().start(&state, start.generation)?;
        Ok(Box::new(Self { storage: storage.clone(), state, generation: start.generation, counted: false }))
    }
}

impl Treatment for Sink {
    fn wants(&self) -> Want {
        match (self.state.complete, self.counted) {
            (false, _) => Want::Input(0),
            (true, false) => Want::Room,
            (true, true) => Want::Nothing,
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        let mut disk = self.storage.lock();
        if let Input::Piece(piece) = input {
            let is_kept = matches!(piece, Piece::Data(_)) || self.state.path.starts_with(STORED);
            return if is_kept { disk.stage(&mut self.state, self.generation, piece) } else { Ok(()) };
        }
        disk.fenced(&self.state.path, self.generation)?;
        (self.state.complete, self.counted) = (true, true);
        out.value(&Value::Int(self.state.length as i64));
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        postcard::to_stdvec(&self.state).ok()
    }
}
