//! The root's disk: input files, and each sink's staged and acknowledged bytes.
//!
//! Promise 2 is checked here, at the moment that something would break it.

mod treatments;

pub use treatments::registry;

use crate::check::{Check, Failure};
use crate::dice::{DIGEST_START, Dice, digest};
use bytes::Bytes;
use offshoot_graph::Piece;
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// Starts the path of what `_store` keeps, which is no output of the program.
const STORED: &str = "stored:";
/// In a path, it precedes the path of an output whose result this one is made from.
pub const COMES_AFTER: &str = "<";

/// What a sink saves, and a commit acknowledges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SinkState {
    path: String,
    pub length: usize,
    digest: u64,
    pub complete: bool,
}

impl SinkState {
    fn empty(path: String) -> Self {
        Self { path, length: 0, digest: DIGEST_START, complete: false }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Failure> {
        postcard::from_bytes(bytes).map_err(|_| Failure::new(Check::Interface, "a state that no sink saved", ""))
    }
}

#[derive(Debug, Default)]
pub struct Staging {
    /// The command whose output it stores, if any.
    command: Option<String>,
    pub bytes: Vec<u8>,
    /// Where each piece ends in `bytes`, and which kind it is.
    pieces: Vec<(usize, Piece)>,
    synced: usize,
    generation: u64,
    pub acknowledged: Option<SinkState>,
    /// Whether it has its final name.
    pub published: bool,
}

impl Staging {
    fn holds(&self, state: &SinkState) -> bool {
        self.bytes.get(..state.length).is_some_and(|bytes| digest(DIGEST_START, bytes) == state.digest)
    }

    /// Whether going back to `state` would take back something acknowledged.
    fn is_past(&self, state: &SinkState) -> bool {
        self.acknowledged.as_ref().is_some_and(|acknowledged| state.length < acknowledged.length)
    }

    fn is_sealed(&self) -> bool {
        self.acknowledged.as_ref().is_some_and(|acknowledged| acknowledged.complete)
    }

    fn truncate(&mut self, length: usize) {
        self.bytes.truncate(length);
        self.synced = self.synced.min(length);
        let whole = self.pieces.partition_point(|(end, _)| *end < length);
        self.pieces.truncate(if length == 0 { 0 } else { whole + 1 });
        if let Some((end, _)) = self.pieces.last_mut() {
            *end = length;
        }
    }
}

#[derive(Debug, Default)]
pub struct Disk {
    inputs: BTreeMap<String, Bytes>,
    sinks: BTreeMap<String, Staging>,
    swap_payloads: bool,
    /// Whether the last job only waited for a stored stream to grow.
    pub has_napped: bool,
    /// A treatment can't fail the simulation itself, so it leaves its finding here.
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, Default)]
pub struct Storage(Arc<Mutex<Disk>>);

impl Storage {
    pub fn new(inputs: BTreeMap<String, Bytes>, swap_payloads: bool) -> Self {
        Self(Arc::new(Mutex::new(Disk { inputs, swap_payloads, ..Disk::default() })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().expect("a panic ends the simulation")
    }
}

impl Disk {
    /// The program's own sinks, by path.
    pub fn outputs(&self) -> impl Iterator<Item = (&String, &Staging)> {
        self.sinks.iter().filter(|(path, _)| !path.starts_with(STORED))
    }

    /// How much the run's state holds of commands' outputs.
    pub fn stored_bytes(&self) -> usize {
        self.sinks.iter().filter(|(path, _)| path.starts_with(STORED)).map(|(_, staging)| staging.bytes.len()).sum()
    }

    pub fn is_published(&self, path: &str) -> bool {
        self.sinks.get(path).is_some_and(|staging| staging.published)
    }

    /// Whether the outputs of the command with this name are stored for good.
    pub fn has_stored(&self, command: &str) -> bool {
        self.sinks.values().any(|staging| staging.command.as_deref() == Some(command) && staging.is_sealed())
    }

    fn violation(&mut self, summary: &str, state: &SinkState) -> Failure {
        let staging = self.sinks.entry(state.path.clone()).or_default();
        let detail =
            format!("{state:?}, with {} staged and {:?} acknowledged", staging.bytes.len(), staging.acknowledged);
        self.failure.get_or_insert(Failure::new(Check::Acknowledged, summary, detail)).clone()
    }

    fn refuse(&mut self, summary: &str, state: &SinkState) -> Fault {
        Fault::Failed(self.violation(summary, state).summary)
    }

    fn fenced(&mut self, path: &str, generation: u64) -> Result<&mut Staging, Fault> {
        let staging = self.sinks.entry(path.into()).or_default();
        if generation < staging.generation {
            return Err(Fault::Failed(format!("{path} has been started again")));
        }
        staging.generation = generation;
        Ok(staging)
    }

    fn start(&mut self, state: &SinkState, generation: u64) -> Result<(), Fault> {
        let staging = self.fenced(&state.path, generation)?;
        if !staging.holds(state) {
            return Err(Fault::StaleState);
        }
        if staging.is_past(state) {
            return Err(self.refuse("a sink started below its acknowledged bytes", state));
        }
        staging.truncate(state.length);
        Ok(())
    }

    fn stage(&mut self, state: &mut SinkState, generation: u64, piece: Piece) -> Result<(), Fault> {
        let staging = self.fenced(&state.path, generation)?;
        if staging.is_sealed() {
            return Err(self.refuse("a sink wrote past its acknowledged end", state));
        }
        let bytes: &[u8] = if let Piece::Data(bytes) | Piece::FileStart(bytes) = &piece { bytes } else { &[0] };
        staging.bytes.extend_from_slice(bytes);
        (state.length, state.digest) = (staging.bytes.len(), digest(state.digest, bytes));
        staging.pieces.push((state.length, piece));
        Ok(())
    }

    /// The first part of a commit.
    pub fn sync(&mut self, state: &SinkState) -> Result<(), Failure> {
        let staging = self.staged(state)?;
        staging.synced = staging.synced.max(state.length);
        Ok(())
    }

    /// The commit's record is now in the journal.
    pub fn acknowledge(&mut self, state: &SinkState) -> Result<(), Failure> {
        let earlier = state.path.split_once(COMES_AFTER).filter(|_| state.complete);
        if earlier.is_some_and(|(_, earlier)| !self.is_published(earlier)) {
            return Err(self.violation("an output was acknowledged before one whose result it is made from", state));
        }
        let staging = self.staged(state)?;
        let longer = staging.is_sealed() && staging.acknowledged.as_ref().is_some_and(|end| end.length != state.length);
        if longer || staging.is_past(state) {
            return Err(self.violation("an acknowledged output changed its length", state));
        }
        if !staging.is_sealed() {
            staging.acknowledged = Some(state.clone());
        }
        Ok(())
    }

    /// The last part of a commit.
    pub fn publish(&mut self, state: &SinkState) {
        self.sinks.entry(state.path.clone()).or_default().published |= state.complete;
    }

    fn staged(&mut self, state: &SinkState) -> Result<&mut Staging, Failure> {
        if !self.sinks.get(&state.path).is_some_and(|staging| staging.holds(state)) {
            return Err(self.violation("a commit of a state that isn't staged", state));
        }
        Ok(self.sinks.entry(state.path.clone()).or_default())
    }

    /// A new root finishes the commits in its journal, and counts its generations from the start.
    pub fn reopen(&mut self) {
        for staging in self.sinks.values_mut() {
            (staging.published, staging.generation) = (staging.is_sealed(), 0);
        }
    }

    pub fn lose_power(&mut self, dice: &mut Dice) {
        for staging in self.sinks.values_mut() {
            staging.truncate(dice.range(staging.synced as u64..=staging.bytes.len() as u64) as usize);
            // A file's length can reach the disk before its content does.
            if let Some(byte) = staging.bytes.get_mut(staging.synced).filter(|_| dice.percent(30)) {
                *byte = !*byte;
            }
        }
    }
}
