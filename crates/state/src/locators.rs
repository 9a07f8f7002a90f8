//! Records that stand in for a body's bytes. The compiler decides which connections carry them.
//!
//! | Bytes | Content |
//! |---|---|
//! | 1 | `BYTES` or `LOCATOR` |
//! | 4 | The length of the rest, little-endian |
//! | The rest | Bytes of the body, or a [`Locator`] in postcard |
//!
//! Records follow one another, and may be cut anywhere. Every attempt gives the same ones for the same bytes.

use crate::encoding::{decode, encode};
use crate::error::{Result, fail};
use crate::prefix::Prefix;
use bytes::{Buf, Bytes};
use offshoot_graph::{Hole, Value};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const BYTES: u8 = 0;
const LOCATOR: u8 = 1;
const HEAD_BYTES: usize = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Locator {
    /// Of an object that the run reads.
    Object { url: String, etag: Option<String>, range: Range<u64> },
    /// Of the body of a file on the root's disk.
    File { path: Bytes, identity: u64, holes: Vec<Hole>, range: Range<u64> },
    /// A whole body, which is in an unfinished upload at its final key.
    Staged { hash: [u8; 32], content: Prefix },
    /// A whole result that is to be joined with others, and is in an unfinished upload at a hidden key. Its record always
    /// has [`offshoot_treatment::PIECE_LOCATOR_BYTES`].
    Piece {
        hash: [u8; 32],
        #[serde(with = "postcard::fixint::le")]
        step: u64,
        #[serde(with = "postcard::fixint::le")]
        len: u64,
        #[serde(with = "postcard::fixint::le")]
        crc: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Run {
    Bytes(Bytes),
    At(Locator),
}

impl Locator {
    /// Empty if it stands for nothing.
    pub fn to_record(&self) -> Bytes {
        let content = encode(self);
        let is_empty = matches!(self, Self::Object { range, .. } | Self::File { range, .. } if range.is_empty());
        if is_empty { Bytes::new() } else { [&head(LOCATOR, content.len())[..], &content].concat().into() }
    }
}

fn head(tag: u8, len: usize) -> Vec<u8> {
    [&[tag][..], &(len as u32).to_le_bytes()].concat()
}

/// What goes before `len` bytes of a body.
pub fn head_of_bytes(len: usize) -> Vec<u8> {
    head(BYTES, len)
}

pub fn record_of_bytes(bytes: &[u8]) -> Bytes {
    if bytes.is_empty() { Bytes::new() } else { [&head_of_bytes(bytes.len()), bytes].concat().into() }
}

/// The argument after those of a source's or a sink's signature, which it has only if it gives or takes records.
pub fn extra_argument(args: &[Value], place: usize) -> Option<bool> {
    if let Some(Value::Bool(given)) = args.get(place) { Some(*given) } else { None }
}

/// Reads records as their bytes come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Parser {
    /// The start of a head, or of a locator's record.
    begun: Vec<u8>,
    /// How many bytes of the body the present record still has.
    bytes_left: usize,
}

impl Parser {
    /// `None` once `data` is used up.
    pub fn next(&mut self, data: &mut Bytes) -> Result<Option<Run>> {
        while !data.is_empty() {
            if self.bytes_left > 0 {
                let bytes = data.split_to(self.bytes_left.min(data.len()));
                self.bytes_left -= bytes.len();
                return Ok(Some(Run::Bytes(bytes)));
            }
            let len_in = |begun: &[u8]| begun.get(1..HEAD_BYTES).map_or(0, |mut len| len.get_u32_le() as usize);
            let missing = HEAD_BYTES + len_in(&self.begun) - self.begun.len();
            self.begun.extend(data.split_to(missing.min(data.len())));
            match (self.begun.len().checked_sub(HEAD_BYTES), self.begun[0]) {
                (Some(0), BYTES) => self.bytes_left = len_in(&std::mem::take(&mut self.begun)),
                (Some(len), LOCATOR) if len == len_in(&self.begun) => {
                    return decode(&std::mem::take(&mut self.begun)[HEAD_BYTES..]).map(Run::At).map(Some);
                }
                (_, BYTES | LOCATOR) => {}
                _ => return misplaced(),
            }
        }
        Ok(None)
    }
}

pub fn misplaced<T>() -> Result<T> {
    fail("a step was given a locator that isn't for it. This is a bug in Offshoot")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_locator_of_a_piece_has_the_length_that_the_core_knows_it_by() {
        for number in [0, u64::MAX] {
            let locator = Locator::Piece { hash: [0; 32], step: number, len: number, crc: number };
            assert_eq!(locator.to_record().len() as u64, offshoot_treatment::PIECE_LOCATOR_BYTES);
        }
    }

    #[test]
    fn records_are_read_however_they_are_cut() {
        let locator = Locator::Object { url: "s3://b/k".into(), etag: Some("e".into()), range: 3..1 << 40 };
        let all = [record_of_bytes(b"ab"), locator.to_record(), locator.to_record(), record_of_bytes(b"\x01")].concat();
        for cut in 1..=all.len() {
            let (mut parser, mut seen) = (Parser::default(), Vec::new());
            for mut piece in all.chunks(cut).map(Bytes::copy_from_slice) {
                parser = decode(&encode(&parser)).unwrap();
                while let Some(run) = parser.next(&mut piece).unwrap() {
                    match run {
                        Run::Bytes(bytes) => seen.extend(bytes),
                        Run::At(found) => seen.push(if found == locator { b'@' } else { b'?' }),
                    }
                }
            }
            assert_eq!(seen, b"ab@@\x01");
        }
    }
}
