//! What an engine asks of the run's cache. Every request is about one step, and is safe to repeat.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io;

pub type Digest = [u8; 32];

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Name,
    Open,
    Get(Digest),
    /// Asks which packs there are.
    List,
    Put(Digest, Bytes),
    /// Makes this the step's manifest and removes its other packs, provided that none of `packs` is missing.
    Replace {
        manifest: Vec<Digest>,
        packs: Vec<Digest>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Stands for the step together with its program, its scope and this cache.
    Named(Digest),
    Opened {
        /// The cache's limit. 0 if the run has no cache.
        bytes_max: u64,
        /// The packs that hold its manifest. None if there is no manifest.
        manifest: Vec<Digest>,
    },
    Pack(Option<Bytes>),
    Listed(Vec<Digest>),
    Done,
}

/// Asks about any step. It blocks, and may be called from several threads.
pub type Depot = dyn Fn(&Digest, Request) -> io::Result<Reply> + Send + Sync;

/// The same for one step at one path.
pub(crate) type StepDepot = dyn Fn(Request) -> io::Result<Reply> + Send + Sync;

pub(crate) fn unexpected() -> io::Error {
    io::Error::other("the root's answer doesn't fit the question")
}
