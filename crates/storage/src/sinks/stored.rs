//! `_store`: keeps any stream in the state folder, for `_stored` to replay.
//!
//! Each piece is a tag, its length (8 bytes), its CRC-64/NVME (8 bytes), the low half of the CRC of those fields, and its
//! bytes. The journal has where they end.

use super::{Kind, Publisher, SinkState, Stager, not_staged};
use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::folder::DATA;
use crate::journal::Entry;
use crate::prefix::{Prefix, checksum};
use crate::root::Root;
use crate::staging::{Segmented, Segments, read_segments};
use crate::syncs::Syncs;
use bytes::Buf;
use offshoot_graph::Piece;
use std::path::{Path, PathBuf};

const FIELD_BYTES: usize = 17;
const HEADER_BYTES: usize = FIELD_BYTES + 4;

pub fn id(key: &[u8]) -> u64 {
    key_of(&("stored", key))
}

/// Does nothing for a sink of another kind.
pub fn remove(root: &Root, state: &SinkState) -> Result<()> {
    if state.kind != Kind::Stored || !root.keeps_records {
        return Ok(());
    }
    root.journal.append(&Entry::Removed { sink: state.id, bytes: state.log.len })?;
    root.sinks.lock().forget(state.id);
    root.folder.quota.note_removed(state.id, state.log.len);
    Segmented::new(root, state.id).discard();
    Ok(())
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
        write_piece(&mut self.segmented, &mut state.log, piece)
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
