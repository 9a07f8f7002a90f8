//! What an attempt asks of the root. Every request is safe to repeat.

use bytes::Bytes;
use offshoot_graph::StepId;
use serde::{Deserialize, Serialize};
use std::io;

pub type Digest = [u8; 32];

/// It is stored, so the order of its fields is a format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// As in [`offshoot_graph::Basis`].
    pub basis: Digest,
    /// As in [`crate::Snapshot`].
    pub number: u64,
    /// Each holds the next pieces of a stream of files.
    pub files: Vec<Digest>,
    /// What had been printed to `stdout` and to `stderr`. Only the last pack of each is less than full.
    pub printed: [Vec<Digest>; 2],
}

impl Manifest {
    pub fn packs(&self) -> impl Iterator<Item = Digest> {
        self.files.iter().chain(self.printed.iter().flatten()).copied()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the step's manifest. From now on no other attempt may change it.
    Open,
    /// Asks for a turn to move packs.
    TakeTurn,
    EndTurn,
    Get(Digest),
    Put(Digest, Bytes),
    /// Replaces the manifest and removes the packs that this one lacks. It ends the turn.
    Commit(Manifest),
    /// The command has succeeded, so its checkpoint is needed only if its result is lost.
    Retire,
    /// Gives a checkpoint up, and removes the packs that the manifest lacks. It ends the turn.
    Discard,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Manifest(Manifest),
    Pack(Bytes),
    Missing,
    Damaged,
    /// It has no turn.
    Busy,
    Done,
    /// The state has no room for the pack.
    Full,
}

/// Asks about a step, for the attempt with this random number. It waits for as long as its last argument agrees.
/// The error is `TimedOut` if the root gave no answer, and `Unsupported` if it keeps no checkpoints.
pub type Line = dyn Fn(StepId, u64, Request, &(dyn Fn() -> bool + Sync)) -> io::Result<Reply> + Send + Sync;
