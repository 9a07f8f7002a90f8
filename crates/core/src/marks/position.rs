//! A place in a connection.

use crc_fast::{CrcAlgorithm, Digest};
use offshoot_graph::Piece;
use serde::{Deserialize, Serialize};

/// A file's header counts as this much more than its length, so that windows also bound the number of tiny files.
const FILE_WEIGHT: u64 = 255;

/// Eight pebibytes, which no connection reaches. The ranks of all of a step's connections then add up without overflow.
pub(crate) const OFFSET_MAX: u64 = 1 << 53;

/// The digest of a value's encoding.
pub(crate) fn digest_of(value: &impl Serialize) -> u64 {
    crc_fast::crc64_nvme(&postcard::to_extend(value, Vec::with_capacity(128)).expect("it always encodes"))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum End {
    #[default]
    NotYet,
    Full,
    /// Its producer was stopped, because every reader had stopped.
    Short,
    /// It was cut short by a failure that the `try` this many levels out deals with.
    Caught(u16),
    /// It was cut short by a `fail` that nothing catches, as every later attempt on the same input would be.
    Refused,
    /// It was cut short by a command whose failure fails the run. A later attempt may get further.
    Failed,
}

impl End {
    /// Whether a step that meets it is skipped.
    pub fn is_failure(self) -> bool {
        self > Self::Short
    }

    /// Whether readers are told of it, as they are of any end but a short one.
    pub fn is_final(self) -> bool {
        self == Self::Full || self.is_failure()
    }
}

/// Equal positions have the same data before them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pos {
    pub offset: u64,
    /// The state of CRC-64/NVME.
    pub digest: u64,
    /// Whether it is past the connection's end, which is at `offset`.
    pub end: End,
}

impl Pos {
    pub const START: Self = Self { offset: 0, digest: u64::MAX, end: End::NotYet };

    pub fn after(self, piece: &Piece) -> Self {
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, self.digest);
        match piece {
            Piece::Data(bytes) | Piece::FileStart(bytes) => digest.update(bytes),
            Piece::FileEnd => digest.update(&self.offset.to_le_bytes()),
        }
        Self { offset: self.offset + Self::length_of(piece), digest: digest.get_state(), end: End::NotYet }
    }

    /// How far a piece moves the offset.
    pub fn length_of(piece: &Piece) -> u64 {
        match piece {
            Piece::Data(data) => data.len() as u64,
            Piece::FileStart(header) => header.len() as u64 + FILE_WEIGHT,
            Piece::FileEnd => 1,
        }
    }

    /// Whether any connection has such a place.
    pub fn is_possible(self) -> bool {
        self.offset <= OFFSET_MAX && (self.offset > 0 || self.digest == Self::START.digest)
    }

    pub fn with_end(self, end: End) -> Self {
        Self { end, ..self }
    }

    pub fn ended(self) -> bool {
        self.end != End::NotYet
    }

    /// Orders positions, with a connection's end after its last byte.
    pub fn rank(self) -> u64 {
        self.offset * 2 + u64::from(self.ended())
    }

    /// Whether it depends on anything from `offset` on, an end there included.
    pub fn is_past(self, offset: u64) -> bool {
        self.rank() > offset * 2
    }
}
