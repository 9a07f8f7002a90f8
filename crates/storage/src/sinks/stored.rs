//! `_store`: keeps any stream in the state folder, for `_stored` to replay.
//!
//! Each piece is a tag, its length (8 bytes), its CRC-64/NVME (8 bytes) and its bytes. The journal has where they end.

use super::{Publisher, SinkState, Stager, not_staged};
use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::prefix::checksum;
use crate::root::Root;
use crate::staging::{Segmented, Segments};
use crate::syncs::Syncs;
use bytes::Buf;
use offshoot_graph::Piece;
use std::path::Path;

const HEADER_BYTES: usize = 17;
const DATA: u8 = 1;
const FILE_START: u8 = 2;
const FILE_END: u8 = 3;

pub fn id(key: &[u8]) -> u64 {
    key_of(&("stored", key))
}

/// The piece at `offset` of a stream that is `len` long, and the offset of the next.
pub fn read_piece(segments: &mut Segments, offset: u64, len: u64) -> Result<(Piece, u64)> {
    let header = segments.read(offset, HEADER_BYTES)?;
    if header.len() == HEADER_BYTES {
        let mut header = &header[..];
        let (tag, length, crc) = (header.get_u8(), header.get_u64_le().min(len), header.get_u64_le());
        let start = offset + HEADER_BYTES as u64;
        let content = segments.read(start, length as usize)?;
        match (checksum(&content) == crc).then_some(tag) {
            Some(DATA) => return Ok((Piece::Data(content.into()), start + length)),
            Some(FILE_START) => return Ok((Piece::FileStart(content.into()), start + length)),
            Some(FILE_END) => return Ok((Piece::FileEnd, start)),
            _ => {}
        }
    }
    fail(format!("the stored output of a command, in `{}`, is damaged or missing", segments.path.display()))
}

pub struct Stored {
    segmented: Segmented,
}

impl Stored {
    pub fn new(root: &Root, state: &SinkState) -> Self {
        Self { segmented: Segmented::new(root, state.id) }
    }
}

impl Stager for Stored {
    fn rewind(&mut self, _root: &Root, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        self.segmented.rewind(acknowledged.log, to.log)
    }

    fn stage(&mut self, _root: &Root, state: &mut SinkState, piece: &Piece) -> Result<()> {
        let (tag, content): (u8, &[u8]) = match piece {
            Piece::Data(data) => (DATA, data),
            Piece::FileStart(header) => (FILE_START, header),
            Piece::FileEnd => (FILE_END, &[]),
        };
        let header = [&[tag][..], &(content.len() as u64).to_le_bytes(), &checksum(content).to_le_bytes()].concat();
        for part in [&header, content] {
            self.segmented.write(state.log.len, part)?;
            state.log = state.log.then(part);
        }
        Ok(())
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        self.segmented.remember(state.log, was_saved);
    }

    fn pause(&mut self) {
        self.segmented.close();
    }
}

impl Publisher for Stored {
    fn staging(&self) -> &Path {
        &self.segmented.segments.path
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn prepare(&mut self, _root: &Root, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if self.segmented.prepare(from.log, to.log, syncs)? { Ok(()) } else { not_staged(to, self.staging()) }
    }

    fn publish(&mut self, _root: &Root, _from: &SinkState, _to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        Ok(())
    }

    fn discard(&mut self, _root: &Root) {
        self.segmented.discard();
    }
}
