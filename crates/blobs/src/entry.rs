//! One line of a listing.

use crate::Hash;
use crate::receipts::Receipts;
use bytes::Bytes;
use offshoot_graph::FileTime;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

/// A file is cut at multiples of this, and at its holes.
pub const CHUNK_BYTES: u64 = 256 << 10;
/// Stands for the time at which a tree is laid out.
pub const UNDATED: FileTime = FileTime::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// That of a folder with something in it ends in `/`. Entries are sorted by it, so a folder precedes what it holds.
    pub path: Bytes,
    pub mode: u32,
    pub time: FileTime,
    pub kind: Kind,
    /// Of an object that was listed and not read, so that its chunk's hash is that of its version. Empty if the store gave none.
    pub etag: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Folder,
    Symlink(Bytes),
    /// To the earlier file with this path.
    HardLink(Bytes),
    File {
        len: u64,
        first: Chunk,
    },
    /// Of the file before it.
    More(Chunk),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub offset: u64,
    pub len: u32,
    pub hash: Hash,
}

impl Entry {
    pub fn chunk(&self) -> Option<&Chunk> {
        if let Kind::File { first: chunk, .. } | Kind::More(chunk) = &self.kind { Some(chunk) } else { None }
    }

    pub fn chunk_mut(&mut self) -> Option<&mut Chunk> {
        if let Kind::File { first: chunk, .. } | Kind::More(chunk) = &mut self.kind { Some(chunk) } else { None }
    }

    pub fn is_more(&self) -> bool {
        matches!(self.kind, Kind::More(_))
    }

    /// Whether it is a file that its first chunk fills.
    pub fn is_whole_file(&self) -> bool {
        matches!(self.kind, Kind::File { len, first } if len == u64::from(first.len))
    }

    /// With no last `/`, which would lead through a link.
    pub fn name(&self) -> &[u8] {
        self.path.strip_suffix(b"/").unwrap_or(&self.path)
    }

    pub fn place_in(&self, tree: &Path) -> PathBuf {
        tree.join(offshoot_os::path_from_bytes(self.name()))
    }

    pub fn holds(&self, other: &Self) -> bool {
        self.path.ends_with(b"/") && other.path.starts_with(&self.path)
    }

    /// The bytes of its chunk, if that is a file which has them in their place.
    pub(crate) fn read_from(&self, path: &Path, receipts: Option<&Receipts>) -> io::Result<Option<Bytes>> {
        if path.symlink_metadata()?.is_file() {
            self.read_in(&offshoot_os::open_plain(path)?, receipts)
        } else {
            Ok(None)
        }
    }

    pub(crate) fn read_in(&self, file: &File, receipts: Option<&Receipts>) -> io::Result<Option<Bytes>> {
        let Some(chunk) = self.chunk() else { return Ok(None) };
        let bytes = offshoot_os::read_at(file, chunk.offset, chunk.len as usize)?;
        let is_right = match self.etag {
            Some(_) => receipts.is_some_and(|receipts| receipts.has(&chunk.hash, &bytes)),
            None => blake3::hash(&bytes) == chunk.hash,
        };
        Ok(is_right.then(|| bytes.into()))
    }

    /// Names it in an error, which keeps its kind.
    pub fn blame(&self) -> impl Fn(io::Error) -> io::Error {
        |error| io::Error::new(error.kind(), format!("`{}`: {error}", String::from_utf8_lossy(self.name())))
    }
}
