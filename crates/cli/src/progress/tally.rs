//! What a run's events add up to.

use offshoot_core::EngineId;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::PathBuf;

/// The most losses that one look names. The rest are only counted.
const NEWS_MAX: usize = 5;

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    EngineStarted {
        engine: EngineId,
        subgraph: String,
        attempt: u32,
    },
    EngineLost {
        engine: EngineId,
        reason: String,
    },
    EngineFinished {
        engine: EngineId,
    },
    CommandStarted {
        name: String,
        attempt: u32,
        engine: EngineId,
        #[serde(default)]
        once: bool,
    },
    CommandFinished {
        name: String,
        attempt: u32,
        engine: EngineId,
    },
    OutputProgress {
        path: String,
        bytes: u64,
    },
    OutputAcknowledged {
        path: String,
        bytes: u64,
        complete: bool,
    },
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
    /// The attempts at `once` and `live` commands that have yet to finish.
    pub running_once: HashSet<(EngineId, String, u32)>,
    pub engines_lost: u64,
    pub unfinished_outputs: BTreeMap<String, Output>,
    pub complete_outputs: u64,
    complete_bytes: u64,
}

impl Tally {
    pub fn of(path: PathBuf) -> Self {
        Self { path, ..Self::default() }
    }

    /// What is in the file already belongs to an earlier root.
    pub fn from_end_of(path: PathBuf) -> Self {
        Self { bytes_read: path.metadata().map_or(0, |file| file.len()), path, ..Self::default() }
    }

    /// Reads the new events, and gives those that deserve a line of their own.
    pub fn catch_up(&mut self) -> io::Result<Vec<String>> {
        let (file, mut news) = (File::open(&self.path)?, Vec::new());
        if file.metadata()?.len() < self.bytes_read {
            let earlier = File::open(self.path.with_file_name(offshoot_run::folder::EARLIER_EVENTS));
            news = earlier.and_then(|earlier| self.read_rest(earlier)).unwrap_or_default();
            self.bytes_read = 0;
        }
        Ok([news, self.read_rest(file)?].concat())
    }

    fn read_rest(&mut self, file: File) -> io::Result<Vec<String>> {
        let mut file = BufReader::new(file);
        file.seek(SeekFrom::Start(self.bytes_read))?;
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
            Event::CommandStarted { name, attempt, engine, once } => {
                self.running_once.extend(once.then_some((engine, name, attempt)))
            }
            Event::CommandFinished { name, attempt, engine } => _ = self.running_once.remove(&(engine, name, attempt)),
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
