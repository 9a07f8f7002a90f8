//! What a step's last success left, and what it was given.
//!
//! It is stored in postcard, so the order of the fields here is part of the format that `folders-1` names.

use crate::Digest;
use crate::sorted::SortedMap;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// By path from the command's own folder, such as `work/target/a`. A folder sorts before all that it holds.
pub type Tree = SortedMap<Bytes, Entry>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub packs: Vec<Pack>,
    pub kept: Tree,
    /// For the content of each file in `kept`, its parts in order.
    pub places: SortedMap<Digest, Vec<Extent>>,
    /// With the times that they had when the command started.
    pub inputs: Tree,
    /// The hash of the command and its `env`, keyed by the cache, since that may hold secrets.
    pub command: Digest,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pack {
    /// The hash of its content, before compression.
    pub name: Digest,
    pub len: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    /// Its place in [`Manifest::packs`].
    pub pack: u32,
    pub offset: u32,
    pub len: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub content: Content,
    pub mode: u32,
    /// In nanoseconds since 1970.
    pub time: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    File { digest: Digest, len: u64 },
    Link { target: Bytes },
    Folder,
}

/// The path of the folder that holds this one.
pub fn parent(path: &Bytes) -> Option<Bytes> {
    path.iter().rposition(|&byte| byte == b'/').map(|end| path.slice(..end))
}
