//! What an engine asks of the run's cache. Every request is about one step, and is safe to repeat.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io;

pub type Digest = [u8; 32];

/// `path` is a hash of the one that the command runs at. With a `bucket`, the engine may answer for the root.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Name,
    Open {
        path: Digest,
    },
    Get {
        blob: Digest,
        bucket: Option<String>,
    },
    Put {
        blob: Digest,
        bucket: Option<String>,
        content: Bytes,
    },
    /// Asks which of these blobs are missing. If their version has a parent, it is refused as a save would be.
    Check {
        blobs: Vec<Digest>,
        last_drop: Option<Option<Bytes>>,
    },
    /// Adds a version to the run's own scope, unless one of its `blobs` is missing.
    Save {
        path: Digest,
        step_name: String,
        head: Box<Head>,
        blobs: Vec<Digest>,
        /// A version that couldn't be brought back.
        damaged: Option<Digest>,
        /// As in [`Opened`]. A version with a parent is refused if that has changed.
        last_drop: Option<Bytes>,
    },
    /// Has the run's events say why a success's folders won't come back.
    Withhold {
        step_name: String,
        why: String,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Stands for the step together with its program, project, repositories and team, and this cache. The last
    /// is as in [`crate::note_origin`].
    Named(Digest, offshoot_blobs::Drops, Bytes),
    /// Or why the run keeps no folders.
    Opened(Result<Opened, String>),
    Blob(Option<Bytes>),
    Missing(Vec<Digest>),
    Done,
    Dropped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    pub bytes_max: u64,
    pub project: String,
    /// Those that the run reads, with its own first.
    pub scopes: Vec<String>,
    /// With their scopes. The run's own come first, and in each scope the newest.
    pub versions: Vec<(String, Head)>,
    /// The `s3://` prefix below which the step's blobs have their names in hex, if they are in a bucket.
    pub bucket: Option<String>,
    /// It differs after each `cache drop` of one of the step's versions.
    pub last_drop: Option<Bytes>,
}

/// A version as the cache knows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    /// A hash of the inputs and the command. A later version with the same one takes its place.
    pub id: Digest,
    /// Versions with the same shape are sound for the same inputs.
    pub shape: Digest,
    /// The version that it started from.
    pub parent: Option<Digest>,
    /// What its files take when they are laid out.
    pub bytes: u64,
    /// Only engines read it.
    pub body: Bytes,
}

/// Asks about one step. It blocks, and may be called from several threads.
pub type Line = dyn Fn(Request) -> io::Result<Reply> + Send + Sync;

pub fn hex(digest: &Digest) -> String {
    blake3::Hash::from_bytes(*digest).to_string()
}

pub(crate) fn unexpected() -> io::Error {
    io::Error::other("the root's answer doesn't fit the question")
}
