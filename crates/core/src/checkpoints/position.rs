//! A place in a connection.

use offshoot_graph::file::digested_part;
use offshoot_graph::{Piece, Provenance};
use serde::{Deserialize, Serialize};

/// A file's header counts as this much more than its length, so that windows also bound the number of tiny files.
const FILE_WEIGHT: u64 = 255;
/// Added to the CRC's state at a file's end. A CRC weighs it by its place, so it fixes the file's own length, and a
/// body that holds a header can't pass for two files.
const FILE_END_SEAL: u64 = 0x9E37_79B9_7F4A_7C15;

/// Eight pebibytes, which no connection reaches. The ranks of all of a step's connections then add up without overflow.
pub(crate) const OFFSET_MAX: u64 = 1 << 53;

/// The digest of a value's encoding.
pub(crate) fn digest_of(value: &impl Serialize) -> u64 {
    crc_fast::crc64_nvme(&postcard::to_extend(value, Vec::with_capacity(128)).expect("it always encodes"))
}

pub(super) fn crc(state: u64, bytes: &[u8]) -> u64 {
    offshoot_graph::crc::advance(state, bytes)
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

/// Tells apart the attempts at commands that a part of a nondeterministic connection rests on, since two attempts may
/// give the same bytes and leave the world outside different. The default rests on none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp(u32);

impl Stamp {
    pub fn of(attempt: &impl Serialize) -> Self {
        Self((digest_of(attempt) as u32).max(1))
    }

    /// Of what rests on both.
    pub fn and(self, other: Self) -> Self {
        if other == Self::default() { self } else { Self::of(&(self.0.wrapping_mul(0x9E37_79B1), other)) }
    }

    /// Changes a digest, unless it is the default.
    pub fn mark(self, digest: u64) -> u64 {
        digest ^ u64::from(self.0)
    }
}

/// Equal positions have the same data before them.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
#[serde(from = "StoredPos", into = "StoredPos")]
pub(crate) struct Pos {
    pub offset: u64,
    /// The state of CRC-64/NVME.
    pub digest: u64,
    /// Whether it is past the connection's end, which is at `offset`.
    pub end: End,
    /// Of the data just before it.
    pub mark: Stamp,
    /// Of the end. Only a full one has one.
    pub stamp: Stamp,
    /// The connection's, when this was given out. It isn't compared, since a `repeatable` command's attempts differ in it.
    pub provenance: Provenance,
}

impl PartialEq for Pos {
    fn eq(&self, other: &Self) -> bool {
        let compared = |&Self { offset, digest, end, mark, stamp, provenance: _ }| (offset, digest, end, mark, stamp);
        compared(self) == compared(other)
    }
}

#[derive(Serialize, Deserialize)]
struct StoredPos(u64, u64, StoredEnd);

#[derive(Serialize, Deserialize)]
enum StoredEnd {
    NotYet,
    Full,
    Short,
    Caught(u16),
    Refused,
    Failed,
    Stamped { end: End, mark: Stamp, stamp: Stamp },
    Traced { end: End, mark: Stamp, stamp: Stamp, provenance: Provenance },
}

impl From<Pos> for StoredPos {
    fn from(pos: Pos) -> Self {
        let Pos { mark, stamp, provenance, .. } = pos;
        let end = match pos.end {
            end if provenance != Provenance::NONE => StoredEnd::Traced { end, mark, stamp, provenance },
            end if pos.rests_on() != Stamp::default() => StoredEnd::Stamped { end, mark, stamp },
            End::NotYet => StoredEnd::NotYet,
            End::Full => StoredEnd::Full,
            End::Short => StoredEnd::Short,
            End::Caught(level) => StoredEnd::Caught(level),
            End::Refused => StoredEnd::Refused,
            End::Failed => StoredEnd::Failed,
        };
        Self(pos.offset, pos.digest, end)
    }
}

impl From<StoredPos> for Pos {
    fn from(StoredPos(offset, digest, end): StoredPos) -> Self {
        let pos = Self::at(offset, digest);
        match end {
            StoredEnd::NotYet => pos,
            StoredEnd::Full => pos.with_end(End::Full),
            StoredEnd::Stamped { end, mark, stamp } => Self { mark, ..pos }.ending(end, stamp),
            StoredEnd::Traced { end, mark, stamp, provenance } => Self { mark, provenance, ..pos }.ending(end, stamp),
            StoredEnd::Short => pos.with_end(End::Short),
            StoredEnd::Caught(level) => pos.with_end(End::Caught(level)),
            StoredEnd::Refused => pos.with_end(End::Refused),
            StoredEnd::Failed => pos.with_end(End::Failed),
        }
    }
}

impl Pos {
    pub const START: Self = Self::at(0, u64::MAX);

    pub const fn at(offset: u64, digest: u64) -> Self {
        Self { offset, digest, end: End::NotYet, mark: Stamp(0), stamp: Stamp(0), provenance: Provenance::NONE }
    }

    /// The place in the data alone, as a buffer knows it.
    pub fn bare(self) -> Self {
        Self::at(self.offset, self.digest)
    }

    /// The stamp of all that comes before it.
    pub fn rests_on(self) -> Stamp {
        if self.stamp == Stamp::default() { self.mark } else { self.stamp }
    }

    /// What a reader that is here has waited for.
    pub fn waited_for(self) -> Provenance {
        if self.ended() { self.provenance } else { self.provenance.partial() }
    }

    /// Each unit of offset is one byte to the CRC, and no piece counts its own offset. So a [`super::Span`] works.
    pub fn after(self, piece: &Piece) -> Self {
        let digest = match piece {
            Piece::Data(bytes) => crc(self.digest, bytes),
            Piece::FileStart(header) => crc(crc(self.digest, digested_part(header)), &[0; FILE_WEIGHT as usize]),
            Piece::FileEnd => crc(self.digest, &[0]) ^ FILE_END_SEAL,
        };
        Self::at(self.offset + Self::length_of(piece), digest)
    }

    /// How far a piece moves the offset.
    pub fn length_of(piece: &Piece) -> u64 {
        match piece {
            Piece::Data(data) => data.len() as u64,
            Piece::FileStart(header) => digested_part(header).len() as u64 + FILE_WEIGHT,
            Piece::FileEnd => 1,
        }
    }

    /// Whether any connection has such a place.
    pub fn is_possible(self) -> bool {
        self.offset <= OFFSET_MAX && (self.offset > 0 || self.with_end(End::NotYet) == Self::START)
    }

    pub fn with_end(self, end: End) -> Self {
        self.ending(end, Stamp::default())
    }

    pub fn ending(self, end: End, stamp: Stamp) -> Self {
        Self { end, stamp: if end == End::Full { stamp } else { Stamp::default() }, ..self }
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

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::FileHeader;

    fn end_of(pieces: &[Piece]) -> Pos {
        pieces.iter().fold(Pos::START, Pos::after)
    }

    fn file(header: &FileHeader, body: &[u8]) -> Vec<Piece> {
        let data = body.chunks(700).map(|part| Piece::Data(part.to_vec().into()));
        [header.to_piece()].into_iter().chain(data).chain([Piece::FileEnd]).collect()
    }

    #[test]
    fn a_provenance_is_stored_but_a_position_of_an_earlier_release_agrees_without_it() {
        let stored = [5, 9, 6, 1, 3, 4];
        let old = Pos { mark: Stamp(3), ..Pos::at(5, 9) }.ending(End::Full, Stamp(4));
        let new = Pos { provenance: Provenance::unique(1, 2), ..old };
        let (encode, decode) =
            (|pos| postcard::to_stdvec(&pos).unwrap(), |it: &[u8]| postcard::from_bytes::<Pos>(it).unwrap());
        assert_eq!((decode(&stored), encode(old)), (new, stored.into()));
        assert_eq!(decode(&encode(new)).provenance, new.provenance);
    }

    #[test]
    fn a_time_moves_neither_offset_nor_digest() {
        let mut dated = FileHeader::plain("a");
        dated.notes.time = Some(1 << 60);
        assert_eq!(end_of(&file(&dated, b"body")), end_of(&file(&FileHeader::plain("a"), b"body")));
    }

    #[test]
    fn where_a_file_ends_is_part_of_the_digest() {
        let header = FileHeader::plain("a");
        let barrier = [&[0], &header.to_piece().parts().1[..], &[0; FILE_WEIGHT as usize]].concat();
        let early = end_of(&[file(&header, b"x"), file(&header, &[b"y", &barrier[..], b"z"].concat())].concat());
        let late = end_of(&[file(&header, &[b"x", &barrier[..], b"y"].concat()), file(&header, b"z")].concat());
        assert_eq!(early.offset, late.offset);
        assert_ne!(early.digest, late.digest);
    }
}
