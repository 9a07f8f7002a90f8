//! What a run's events add up to.

use offshoot_core::EngineId;
use offshoot_engine::reporting::Rotation;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::PathBuf;

/// The most losses that one look names. The rest are only counted.
const NEWS_MAX: usize = 5;

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    EngineStarted { engine: EngineId, subgraph: String, attempt: u32 },
    EngineLost { engine: EngineId, reason: String },
    EngineFinished { engine: EngineId },
    OutputProgress { path: String, bytes: u64 },
    OutputAcknowledged { path: String, bytes: u64, complete: bool },
}

#[derive(Default)]
pub struct Output {
    pub received_bytes: u64,
    pub saved_bytes: u64,
}

#[derive(Default)]
pub struct Tally {
    path: PathBuf,
    pub bytes_read: u64,
    /// The latest subgraph that each live engine took, and which attempt at it that is.
    pub subgraphs: HashMap<EngineId, (String, u32)>,
    pub engines_lost: u64,
    pub unfinished_outputs: BTreeMap<String, Output>,
    pub complete_outputs: u64,
    complete_bytes: u64,
}

impl Tally {
    /// What is in the file already belongs to an earlier root.
    pub fn from_end_of(path: PathBuf) -> Self {
        let bytes_read = Rotation::of(&path).start + path.metadata().map_or(0, |file| file.len());
        Self { bytes_read, path, ..Self::default() }
    }

    /// Reads the new events, and gives those that deserve a line of their own.
    pub fn catch_up(&mut self) -> io::Result<Vec<String>> {
        let rotation = Rotation::of(&self.path);
        self.bytes_read = self.bytes_read.max(rotation.earlier_start);
        let mut news = Vec::new();
        if self.bytes_read < rotation.start {
            news = self.read_rest(rotation).unwrap_or_default();
            self.bytes_read = rotation.start;
        }
        Ok([news, self.read_rest(rotation)?].concat())
    }

    fn read_rest(&mut self, rotation: Rotation) -> io::Result<Vec<String>> {
        let (path, place) = rotation.locate(&self.path, self.bytes_read).ok_or(io::ErrorKind::NotFound)?;
        let mut file = BufReader::new(File::open(path)?);
        file.seek(SeekFrom::Start(place))?;
        let (mut line, mut news) = (Vec::new(), Vec::new());
        while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            self.bytes_read += line.len() as u64;
            news.extend(self.add(&line));
            news.truncate(NEWS_MAX);
            line.clear();
        }
        Ok(news)
    }

    pub fn add(&mut self, line: &[u8]) -> Option<String> {
        match serde_json::from_slice(line).ok()? {
            Event::EngineStarted { engine, subgraph, attempt } => {
                _ = self.subgraphs.insert(engine, (subgraph, attempt))
            }
            Event::EngineFinished { engine } => _ = self.subgraphs.remove(&engine),
            Event::EngineLost { engine, reason } => {
                self.engines_lost += 1;
                let subgraph = self.subgraphs.remove(&engine).map(|(name, _)| format!(" ({name})")).unwrap_or_default();
                return Some(format!("lost engine {engine}{subgraph}: {reason}"));
            }
            Event::OutputProgress { path, bytes } => {
                self.unfinished_outputs.entry(path).or_default().received_bytes = bytes;
            }
            Event::OutputAcknowledged { path, bytes, complete: false } => {
                let output = self.unfinished_outputs.entry(path).or_default();
                *output = Output { received_bytes: output.received_bytes.max(bytes), saved_bytes: bytes };
            }
            Event::OutputAcknowledged { path, bytes, complete: true } => {
                self.unfinished_outputs.remove(&path);
                self.complete_outputs += 1;
                self.complete_bytes += bytes;
            }
        }
        None
    }

    /// Over all outputs.
    pub fn total(&self) -> Output {
        let sum = |of: fn(&Output) -> u64| self.complete_bytes + self.unfinished_outputs.values().map(of).sum::<u64>();
        Output { received_bytes: sum(|output| output.received_bytes), saved_bytes: sum(|output| output.saved_bytes) }
    }
}
