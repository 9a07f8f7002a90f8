//! The format of a stream that a run keeps in its state folder.
//!
//! Each piece is a tag, its length (8 bytes), its CRC-64/NVME (8 bytes), the low half of the CRC of those fields, and its
//! bytes. The journal has where they end.

use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::folder::DATA;
use crate::prefix::{Prefix, checksum};
use crate::staging::{Segmented, Segments, read_segments};
use bytes::Buf;
use offshoot_graph::Piece;
use std::path::{Path, PathBuf};

const FIELD_BYTES: usize = 17;

const HEADER_BYTES: usize = FIELD_BYTES + 4;

pub fn id(key: &[u8]) -> u64 {
    key_of(&("stored", key))
}

fn seal(fields: &[u8]) -> [u8; 4] {
    (checksum(fields) as u32).to_le_bytes()
}

/// Adds a piece at `end`, which moves past it.
pub fn write_piece(segmented: &mut Segmented, end: &mut Prefix, piece: &Piece) -> Result<()> {
    let (tag, content) = piece.parts();
    let fields = [&[tag][..], &(content.len() as u64).to_le_bytes(), &checksum(content).to_le_bytes()].concat();
    let header = [&fields[..], &seal(&fields)].concat();
    for part in [&header[..], content] {
        segmented.write(end.len, part)?;
        *end = end.then(part);
    }
    Ok(())
}

/// The piece at `offset`, and the offset of the next.
pub fn read_piece(segments: &mut Segments, offset: u64) -> Result<(Piece, u64)> {
    let Some(piece) = sound_piece(|offset, length| segments.read(offset, length), offset)? else {
        return fail(format!(
            "the stored output of a command, in `{}`, is damaged or missing",
            segments.path.display()
        ));
    };
    Ok(piece)
}

pub fn sound_piece(mut read: impl FnMut(u64, usize) -> Result<Vec<u8>>, offset: u64) -> Result<Option<(Piece, u64)>> {
    let header = read(offset, HEADER_BYTES)?;
    // A damaged length must not bring the whole stream into memory.
    if let Some((mut fields, _)) =
        header.split_at_checked(FIELD_BYTES).filter(|(fields, check)| seal(fields) == **check)
    {
        let (tag, length, crc) = (fields.get_u8(), fields.get_u64_le(), fields.get_u64_le());
        let start = offset + HEADER_BYTES as u64;
        let content = read(start, length as usize)?;
        if checksum(&content) == crc
            && let Some(piece) = Piece::from_parts(tag, content.into())
        {
            return Ok(Some((piece, start + length)));
        }
    }
    Ok(None)
}

/// What another run may have stored in its state folder. Reading it changes nothing there.
pub struct StoredStream(PathBuf);

impl StoredStream {
    /// What other sinks have staged is among them, and has no pieces.
    pub fn all_in(state: &Path) -> impl Iterator<Item = Self> + use<> {
        std::fs::read_dir(state.join(DATA)).into_iter().flatten().flatten().map(|entry| Self(entry.path()))
    }

    /// Up to the first that is damaged or missing.
    pub fn pieces(&self) -> impl Iterator<Item = Piece> + use<> {
        let (path, mut open, mut offset) = (self.0.clone(), None, 0);
        std::iter::from_fn(move || {
            let piece;
            (piece, offset) = sound_piece(|at, length| read_segments(&path, &mut open, at, length), offset).ok()??;
            Some(piece)
        })
    }
}
