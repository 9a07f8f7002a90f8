//! A sink's saved state, which is also its request to be acknowledged.

use crate::encoding::key_of;
use crate::prefix::{Prefix, checksum};
use crate::remote::batch::Batch;
use bytes::Bytes;
use offshoot_graph::Piece;
use offshoot_graph::file::digested_part;
use offshoot_treatment::Want;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// What a file's end counts as. A body is unlikely to hold it.
const FILE_END: [u8; 8] = 0x9E37_79B9_7F4A_7C15_u64.to_le_bytes();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    File,
    Append,
    Stdout,
    Tree,
    Stored,
    /// A file or a tree in object storage.
    Uploads,
    /// `publish`, or `write_files` with `retain`, on a disk or in object storage.
    Rolling(Roll),
}

/// It names its destination, so a root can acknowledge it without having started the sink.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkState {
    /// The same on every attempt.
    pub id: u64,
    pub kind: Kind,
    /// As the program gave it.
    pub path: Bytes,
    /// All the data so far. In a stream of files, the CRC covers their headers too.
    pub received: Prefix,
    /// How many starts and ends of files there have been.
    pub boundaries: u64,
    pub complete: bool,
    /// What has been staged, by sinks that stage something other than the bytes that they receive.
    pub log: Prefix,
    /// The header and the body so far of a file that has started and not ended.
    pub open_file: Option<(Bytes, Prefix)>,
    pub uploads: Batch,
}

impl SinkState {
    pub fn new(id: u64, kind: Kind, path: Bytes) -> Self {
        let (received, log, uploads) = Default::default();
        Self { id, kind, path, received, boundaries: 0, complete: false, log, open_file: None, uploads }
    }

    /// The state that this sink starts in.
    pub fn first(&self) -> Self {
        let kind = if let Kind::Rolling(roll) = self.kind { Kind::Rolling(Roll::new(roll.retain)) } else { self.kind };
        Self::new(self.id, kind, self.path.clone())
    }

    /// Orders the states of one stream.
    pub fn position(&self) -> (u64, u64, bool) {
        (self.received.len, self.boundaries, self.complete)
    }

    /// How many files have ended. A stream of bytes is one.
    pub fn files(&self) -> u64 {
        (self.boundaries / 2).max(self.complete.into())
    }

    pub fn is_first(&self) -> bool {
        self.position() == (0, 0, false)
    }

    /// Equal for equal streams to one path, however they were cut.
    pub fn digest(&self) -> u64 {
        key_of(&(&self.path, self.received, self.position()))
    }

    /// What a sink in this state wants. One that starts complete still has its count to give.
    pub fn wants(&self, has_given_count: bool) -> Want {
        match (has_given_count, self.complete) {
            (true, _) => Want::Nothing,
            (false, true) => Want::Room,
            (false, false) => Want::Input(0),
        }
    }

    /// Each boundary is 8 bytes to the CRC, and none depends on where it is, so the states of two streams can be
    /// combined.
    pub fn count(&mut self, piece: &Piece) {
        let next = self.received.then(&Self::checked_bytes(piece));
        match piece {
            Piece::Data(_) => self.received = next,
            _ => (self.received.crc, self.boundaries) = (next.crc, self.boundaries + 1),
        }
    }

    /// What a piece is to the CRC.
    pub fn checked_bytes(piece: &Piece) -> Cow<'_, [u8]> {
        match piece {
            Piece::Data(data) => Cow::Borrowed(data),
            Piece::FileStart(header) => Cow::Owned(checksum(digested_part(header)).to_le_bytes().into()),
            Piece::FileEnd => Cow::Borrowed(&FILE_END),
        }
    }

    /// Those bytes of all pieces so far.
    pub fn checked(&self) -> Prefix {
        Prefix { len: self.received.len + self.boundaries * FILE_END.len() as u64, ..self.received }
    }

    /// Its name in events and in `status`, if it is an output.
    pub fn shown_path(&self) -> Option<String> {
        (self.kind != Kind::Stored).then(|| self.name())
    }

    pub fn name(&self) -> String {
        String::from_utf8_lossy(&self.path).into_owned()
    }
}

/// The part of a sink's state that only these sinks have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// `None` for `publish`, whose path is that of its one file.
    pub retain: Option<u64>,
    /// The offset in the list of the first record that is still needed.
    pub kept_from: u64,
    /// How many of the records from there on are no versions.
    pub kept: u64,
}

impl Roll {
    pub const fn new(retain: Option<u64>) -> Self {
        Self { retain, kept_from: 0, kept: 0 }
    }

    pub fn of(state: &SinkState) -> Self {
        if let Kind::Rolling(roll) = state.kind { roll } else { Self::new(None) }
    }
}
