//! Small files travel by reference together, as one chunk: a *parcel*.
//!
//! With a loan for each, or with none, a tree of them would cross the lender's link once for every engine that reads it.
//! A parcel holds whole files, with their headers. A reader that needs any of that fetches it, and the stream keeps the
//! reference for its other readers.

use super::buffer::{Cell, Found, Part};
use super::shelf::Reference;
use super::{Event, StreamId, Streams};
use crate::checkpoints::{End, Pos, Span, validate_files};
use crate::wire::{ChunkName, pack_pieces, unpack_pieces};
use bytes::Bytes;
use offshoot_graph::{Piece, Shape, Type};
use std::collections::VecDeque;
use std::sync::Arc;

/// In multiples of the least that is lent. A larger file is worth a loan of its own.
const FILE_LEAST_LOANS_MAX: u64 = 32;
const PARCEL_LEAST_LOANS_MAX: u64 = 128;
/// Keeps the work of one turn short when files are empty.
const PIECES_MAX: usize = 1024;
const FILES: Shape = Shape::Stream(Type::File);

/// The cells that a parcel's cell stands for. `None` if its bytes aren't those of whole files that end where it does.
pub(super) fn unpack(cell: &Cell, bytes: Bytes) -> Option<VecDeque<Cell>> {
    let (pieces, mut in_file, mut at) = (unpack_pieces(bytes)?, Some(false), cell.start);
    validate_files(&FILES, &mut in_file, &pieces, End::Full).ok()?;
    let place = |piece| {
        let end = at.after(&piece);
        Cell { start: std::mem::replace(&mut at, end), end, part: Part::Here(piece) }
    };
    let cells = pieces.into_iter().map(place).collect();
    (at == cell.end).then_some(cells)
}

/// The parcel that was opened last. An `each` comes back to it for every file.
pub(super) struct Opened {
    name: ChunkName,
    start: Pos,
    cells: Arc<VecDeque<Cell>>,
}

impl Streams {
    /// The cells inside a parcel's cell. If there are none yet, the stream is served again when its bytes have come.
    pub(super) fn open_parcel(&mut self, id: StreamId, cell: &Cell) -> Option<Arc<VecDeque<Cell>>> {
        let Part::Far(Reference { name, .. }) = cell.part else { return None };
        let bytes = self.shelf.want(name, id)?;
        if self.opened_parcel.as_ref().is_none_or(|last| (last.name, last.start) != (name, cell.start)) {
            self.opened_parcel =
                unpack(cell, bytes).map(|cells| Opened { name, start: cell.start, cells: cells.into() });
            self.events.extend(self.opened_parcel.is_none().then_some(Event::Diverged(id)));
        }
        self.opened_parcel.as_ref().map(|opened| opened.cells.clone())
    }

    /// The small files that come next and are whole, and where they end.
    fn next_small_files(&self, id: StreamId, from: Pos, stop: u64) -> Option<(Vec<Piece>, Pos)> {
        let (stream, least) = (&self.streams[id], self.limits.lend_bytes_min);
        let Found::Cells(cells, first) = stream.buffer.find(from.offset) else { return None };
        if cells[first].start != from || !cells[first].starts_file() {
            return None;
        }
        let bytes_max = self.limits.chunk_bytes_max.min(least * PARCEL_LEAST_LOANS_MAX);
        // A step that only wants names would fetch their bodies too, so those are no larger than what is sent unasked.
        let body_bytes_max = if stream.sifted { least } else { least * FILE_LEAST_LOANS_MAX };
        let (mut pieces, mut bytes, mut body_bytes, mut at, mut whole) = (Vec::new(), 0, 0, from, None);
        for cell in cells.range(first..).take(PIECES_MAX) {
            let Part::Here(piece) = &cell.part else { break };
            bytes += piece.size() as u64;
            body_bytes = if matches!(piece, Piece::Data(_)) { body_bytes + piece.size() as u64 } else { 0 };
            if cell.start != at || cell.end.offset > stop || bytes > bytes_max || body_bytes >= body_bytes_max {
                break;
            }
            pieces.push(piece.clone());
            at = cell.end;
            if *piece == Piece::FileEnd {
                whole = Some((pieces.len(), at, bytes));
            }
        }
        let (count, end, _) = whole.filter(|&(.., bytes)| bytes >= least)?;
        pieces.truncate(count);
        Some((pieces, end))
    }

    pub(super) fn has_parcel_at(&self, id: StreamId, from: Pos, stop: u64) -> bool {
        self.next_small_files(id, from, stop).is_some()
    }

    /// Moves the small files that come next, before `stop`, to the shelf. Gives their parcel, and where it ends.
    pub(super) fn pack(&mut self, id: StreamId, from: Pos, stop: u64) -> Option<(Part, Pos)> {
        let (pieces, end) = self.next_small_files(id, from, stop)?;
        // No other chunk starts where a header does.
        let (name, bytes, stream) = (self.name_chunk(id, from), pack_pieces(&pieces), &mut self.streams[id]);
        let reference = self.shelf.shelve_parcel(name, Span::between(from, end), &bytes, stream.shared)?;
        stream.buffer.replace(from, end, reference.clone());
        self.note_chunk(id, name);
        self.account(id);
        Some((Part::Far(reference), end))
    }
}
