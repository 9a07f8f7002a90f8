//! What a rolling sink has staged of each file.

use crate::lost_staging;
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece};
use offshoot_state::encoding::{decode, encode};
use offshoot_state::error::Result;
use offshoot_state::prefix::{BLOCK_BYTES, Prefix};
use offshoot_state::staging::{Segmented, Segments, read_segments};
use offshoot_state::stored_stream::{sound_piece, write_piece};
use std::path::Path;

#[derive(Clone)]
pub struct Record {
    pub header: FileHeader,
    /// Its place in the sink's stream.
    pub index: u64,
    pub body: Prefix,
    /// Where that starts in the log of bodies.
    pub body_start: u64,
    /// Once it has appeared, the files before this offset of the list are removed.
    pub kept_from: u64,
}

impl Record {
    /// The record at `offset`, which moves on to the next.
    pub fn read(list: &mut Segments, offset: &mut u64) -> Result<Self> {
        let path = list.path.clone();
        Self::read_with(|at, length| list.read(at, length), &path, offset)
    }

    pub fn read_with(read: impl FnMut(u64, usize) -> Result<Vec<u8>>, list: &Path, offset: &mut u64) -> Result<Self> {
        let Some((piece, next)) = sound_piece(read, *offset)? else {
            return lost_staging(&"an output", list);
        };
        let (header, index, body, body_start, kept_from): (Bytes, _, _, _, _) = decode(piece.parts().1)?;
        *offset = next;
        Ok(Self { header: FileHeader::decode(&header), index, body, body_start, kept_from })
    }

    pub fn append(&self, list: &mut Segmented, end: &mut Prefix) -> Result<()> {
        let header = self.header.to_piece();
        let fields = encode(&(header.parts().1, self.index, self.body, self.body_start, self.kept_from));
        write_piece(list, end, &Piece::Data(fields.into()))
    }

    /// Whether it replaces earlier ones of its path, and is never removed.
    pub fn is_version(&self) -> bool {
        self.header.notes.is_version()
    }

    /// Whether both are plain files with the same bytes.
    pub fn repeats(&self, other: &Self) -> bool {
        !self.is_version()
            && !other.is_version()
            && (self.body, &self.header.layout.holes) == (other.body, &other.header.layout.holes)
    }

    pub fn content_bytes(&self) -> u64 {
        self.body.len + self.header.layout.hole_bytes()
    }

    /// With zeros for its holes. It fails before its last block if the log of `bodies` is damaged.
    pub fn content(&self, bodies: &Path) -> impl Iterator<Item = Result<Vec<u8>>> + Send + use<> {
        let (record, bodies) = (self.clone(), bodies.to_owned());
        let (mut offset, mut read, mut open) = (0, Prefix::default(), None);
        let mut next = move || {
            let (is_hole, run) = record.header.layout.run_at(offset);
            let length = run.min(record.content_bytes() - offset).min(BLOCK_BYTES as u64) as usize;
            offset += length as u64;
            if is_hole || length == 0 {
                return Ok((length > 0).then(|| vec![0; length]));
            }
            let block = read_segments(&bodies, &mut open, record.body_start + read.len, length)?;
            read = read.then(&block);
            if block.len() < length || read.len == record.body.len && read != record.body {
                return lost_staging(&String::from_utf8_lossy(&record.header.path), &bodies);
            }
            Ok(Some(block))
        };
        std::iter::from_fn(move || next().transpose())
    }
}
