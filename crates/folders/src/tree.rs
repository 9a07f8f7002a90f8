//! What some folders hold. It is stored in postcard, so the order of the fields is part of the format `folders-5`.

use crate::blobs::{BLOB_BYTES, Chunk};
use crate::protocol::Digest;
use crate::sorted::SortedMap;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// By path from the command's own folder, such as `work/target/a`. A folder sorts before all that it holds.
pub type Tree = SortedMap<Bytes, Entry>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub content: Content,
    pub mode: u32,
    /// In nanoseconds since 1970.
    pub time: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// It has a hash for each [`BLOB_BYTES`].
    File {
        hashes: Box<[Digest]>,
        len: u64,
    },
    Link {
        target: Bytes,
    },
    Folder,
}

/// Where a chunk belongs.
pub struct Part<'a> {
    pub path: &'a Bytes,
    pub offset: u64,
    pub chunk: Chunk,
}

/// The path of the folder that holds this one.
pub fn parent(path: &Bytes) -> Option<Bytes> {
    path.iter().rposition(|&byte| byte == b'/').map(|end| path.slice(..end))
}

/// The path itself, and then each folder above it.
pub fn ancestors(path: &Bytes) -> impl Iterator<Item = Bytes> + use<> {
    std::iter::successors(Some(path.clone()), parent)
}

impl Tree {
    /// Of all its files, in order.
    pub fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        self.iter().flat_map(|(path, entry)| {
            let (hashes, len) = match &entry.content {
                Content::File { hashes, len } => (&hashes[..], *len),
                _ => (&[][..], 0),
            };
            hashes.iter().zip((0..len).step_by(BLOB_BYTES)).map(move |(&hash, offset)| Part {
                path,
                offset,
                chunk: Chunk { hash, len: (len - offset).min(BLOB_BYTES as u64) as u32 },
            })
        })
    }

    pub fn bytes(&self) -> u64 {
        self.parts().map(|part| u64::from(part.chunk.len)).sum()
    }

    /// Whether it can be laid out without leaving the outermost named folders.
    pub fn is_within(&self, is_root: impl Fn(&Bytes) -> bool) -> bool {
        let is_folder = |path| self.get(&path).is_some_and(|entry| entry.content == Content::Folder);
        self.iter().all(|(path, _)| {
            offshoot_filetree::check_relative(path).is_ok() && (parent(path).is_some_and(is_folder) || is_root(path))
        })
    }
}
