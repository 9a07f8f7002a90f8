//! A run's events, read as they are written.

use serde::Deserialize;
use serde_json::Value;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;

/// An `engine_started` event.
#[derive(Clone, Debug, Deserialize)]
pub struct Engine {
    pub engine: u64,
    pub parent: u64,
    pub depth: u32,
    pub pid: u32,
    pub subgraph: String,
    pub attempt: u32,
}

pub struct Events {
    path: PathBuf,
    bytes_read: u64,
    pub all: Vec<Value>,
}

impl Events {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, bytes_read: 0, all: Vec::new() }
    }

    pub(super) fn catch_up(&mut self) {
        let Ok(mut file) = File::open(&self.path) else { return };
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(self.bytes_read)).and_then(|_| file.read_to_end(&mut bytes)).unwrap();
        for line in bytes.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n")) {
            self.bytes_read += line.len() as u64;
            self.all.push(serde_json::from_slice(line).unwrap());
        }
    }

    pub fn of(&self, kind: &str) -> Vec<&Value> {
        self.all.iter().filter(|event| event["event"] == kind).collect()
    }

    pub fn started(&self) -> Vec<Engine> {
        self.of("engine_started").into_iter().map(|event| Engine::deserialize(event).unwrap()).collect()
    }

    /// The subgraphs that were started again, sorted.
    pub fn restarted(&self) -> Vec<String> {
        let again = self.started().into_iter().filter(|engine| engine.attempt > 1);
        let mut names: Vec<_> = again.map(|engine| engine.subgraph).collect();
        names.sort();
        names
    }

    pub fn distinct_engines(&self) -> usize {
        self.started().iter().map(|engine| engine.pid).collect::<std::collections::BTreeSet<_>>().len()
    }

    pub fn lost(&self) -> Vec<u64> {
        self.of("engine_lost").iter().map(|event| event["engine"].as_u64().unwrap()).collect()
    }

    pub fn received(&self, path: &str) -> usize {
        self.latest_bytes("output_progress", path)
    }

    pub fn acknowledged(&self, path: &str) -> usize {
        self.latest_bytes("output_acknowledged", path)
    }

    pub fn is_complete(&self, path: &str) -> bool {
        self.of("output_acknowledged").iter().any(|event| event["path"] == path && event["complete"] == true)
    }

    fn latest_bytes(&self, kind: &str, path: &str) -> usize {
        let latest = self.of(kind).into_iter().rfind(|event| event["path"] == path);
        latest.map_or(0, |event| event["bytes"].as_u64().unwrap() as usize)
    }
}
