//! What the root learns of attempts at commands, so that the cache and `--reuse` can keep their results.

use crate::{EngineId, Time};
use offshoot_graph::{Piece, Provenance, StepId};
use serde::{Deserialize, Serialize};

/// One attempt at a command: its engine, and its id there.
pub type AttemptId = (EngineId, u64);

/// A command that is cached, or that could be reused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subject {
    /// As in [`offshoot_graph::CacheRequest`].
    pub step: StepId,
    pub identity: [u8; 32],
    pub awaited: Provenance,
    /// Its engine's system and processor, if it has `cache: true`.
    pub cached_on: Option<String>,
    pub programs: Vec<offshoot_graph::HostProgram>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Memo {
    Started {
        name: String,
        subject: Subject,
    },
    Ended {
        finished: Option<Box<Finished>>,
        tests: Option<offshoot_graph::Tests>,
    },
    /// The engine has gone without its last word, so it may have started commands that the root never heard of.
    Unheard,
}

/// An attempt's own account of what it read and gave, if it exited with 0. It is stored, so the order of its fields is
/// part of a format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finished {
    pub identity: [u8; 32],
    /// Its own, and that of all that it waited for, its inputs included.
    pub provenance: Provenance,
    pub rests_on: Provenance,
    /// As its `timeout` counts.
    pub worked: Time,
    /// Each as a cache request for the command is given it.
    pub inputs: Vec<String>,
    /// The [content](offshoot_graph::StreamDigest::content) of `stdout`, `stderr` and `files`.
    pub outputs: [[u8; 32]; 3],
    /// The pieces of those that are small, unless the command is cached.
    pub small: [Option<Vec<Piece>>; 3],
}

impl Finished {
    /// Whether this attempt made those outputs from those inputs.
    pub fn bears_out(&self, identity: &[u8; 32], inputs: &[String], outputs: &[[u8; 32]; 3]) -> bool {
        self.identity == *identity && self.inputs == inputs && self.outputs == *outputs
    }
}
