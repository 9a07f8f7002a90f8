//! Moves content to and from the cache, by way of the host's store.
//!
//! A blob is one large chunk or a run of small ones, compressed. Its name follows from their hashes, and so does where a
//! run ends. So a tree alone says which blobs hold it, and trees that are alike share most of them.

use crate::protocol::{Digest, Line, Reply, Request, unexpected};
use crate::tree::{Part, Tree};
use offshoot_blobs::Stash;
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The most that a blob holds of files.
pub const BLOB_BYTES: usize = 1 << 20;
/// Even if compression makes it longer.
pub const STORED_BLOB_BYTES_MAX: u64 = 2 << 20;
/// A chunk of this size is worth a request of its own.
const ALONE_BYTES: u32 = 256 << 10;
/// A run ends after a chunk with a chance of its weight in this. A change to one small file sends its whole run.
const RUN_WEIGHT: u32 = 512 << 10;
/// What a chunk weighs besides its length.
const CHUNK_WEIGHT: u32 = 1 << 10;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub hash: Digest,
    pub len: u32,
}

impl Chunk {
    pub fn of(content: &[u8]) -> Self {
        Self { hash: blake3::hash(content).into(), len: content.len() as u32 }
    }
}

pub struct Blob(pub Vec<Chunk>);

impl Blob {
    pub fn of(parts: &[Part<'_>]) -> Self {
        Self(parts.iter().map(|part| part.chunk).collect())
    }

    pub fn name(&self) -> Digest {
        let mut hasher = blake3::Hasher::new();
        self.0.iter().fold(&mut hasher, |hasher, chunk| hasher.update(&chunk.hash)).finalize().into()
    }

    fn is_in(&self, mut content: &[u8]) -> bool {
        self.0.iter().all(|chunk| content.split_off(..chunk.len as usize).is_some_and(|it| Chunk::of(it) == *chunk))
            && content.is_empty()
    }
}

/// The parts that make up each blob of a tree's files.
pub fn runs(tree: &Tree) -> Vec<Vec<Part<'_>>> {
    let (mut runs, mut room) = (Vec::<Vec<Part<'_>>>::new(), 0);
    for part in tree.parts() {
        let Chunk { hash, len } = part.chunk;
        if len > room || len >= ALONE_BYTES {
            runs.last_mut().into_iter().for_each(Vec::shrink_to_fit);
            runs.push(Vec::new());
            room = BLOB_BYTES as u32;
        }
        runs.last_mut().expect("one has been begun").push(part);
        let is_last = len >= ALONE_BYTES || draw(&hash) % RUN_WEIGHT < len + CHUNK_WEIGHT;
        room = if is_last { 0 } else { room - len };
    }
    runs
}

pub fn draw(hash: &Digest) -> u32 {
    u32::from_le_bytes(*hash.first_chunk().expect("it is longer"))
}

/// No other error here is of its kind.
pub fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "some of them have gone from the cache, or are damaged")
}

pub struct Carrier<'a> {
    pub line: &'a Line,
    pub bucket: Option<String>,
    pub stash: Stash,
    /// To or from the cache.
    pub moved_bytes: AtomicU64,
}

impl Carrier<'_> {
    pub fn get(&self, blob: &Blob) -> io::Result<Vec<u8>> {
        let len = blob.0.iter().map(|chunk| chunk.len as usize).sum();
        let unpack = |packed: &[u8]| zstd::bulk::decompress(packed, len).ok().filter(|it| blob.is_in(it));
        let name = blob.name();
        if let Some(content) = self.stash.get(&name, |packed| unpack(&packed)) {
            return Ok(content);
        }
        let Reply::Blob(packed) = (self.line)(Request::Get { blob: name, bucket: self.bucket.clone() })? else {
            return Err(unexpected());
        };
        let packed = packed.ok_or_else(damaged)?;
        self.moved_bytes.fetch_add(packed.len() as u64, Relaxed);
        unpack(&packed).inspect(|_| self.stash.put(&name, &packed)).ok_or_else(damaged)
    }

    pub fn put(&self, blob: &Blob, content: Vec<u8>) -> io::Result<()> {
        // Other scopes' versions may rest on a blob of this name.
        if !blob.is_in(&content) {
            return Err(io::Error::other("they changed while they were read"));
        }
        let (name, packed) = (blob.name(), zstd::bulk::compress(&content, COMPRESSION_LEVEL)?);
        drop(content);
        self.moved_bytes.fetch_add(packed.len() as u64, Relaxed);
        self.stash.put(&name, &packed);
        (self.line)(Request::Put { blob: name, bucket: self.bucket.clone(), content: packed.into() }).map(drop)
    }
}
