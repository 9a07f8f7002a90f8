//! How much of a stream is *firm*: no retry or caught failure upstream can still take it back.
//!
//! A barrier says that of all before it, unless it is *tentative*: its item was cut from data that wasn't firm. A later
//! barrier then says so in its place, even one at the same offset.

use super::buffer::{Found, Part};
use super::{ReaderId, StreamId, Streams};
use offshoot_graph::Piece;

impl Streams {
    /// Whether a later place has come at which a sink of files could be acknowledged: the end of a file, or of a firm item
    /// if the stream is nondeterministic.
    pub fn has_later_stop_for(&self, id: ReaderId) -> bool {
        let (stream, offset) = (&self.streams[self.readers[id].stream], self.readers[id].pos.offset);
        if stream.nondeterministic || offset >= stream.head.offset {
            return stream.firm > offset;
        }
        let Found::Cells(cells, at) = stream.buffer.find(offset) else { return false };
        cells.range(at..).any(|cell| matches!(cell.part, Part::Here(Piece::FileEnd)))
    }

    /// Puts a barrier at the stream's head.
    pub fn checkpoint_barrier(&mut self, id: StreamId, is_firm: bool) {
        let stream = &mut self.streams[id];
        if !stream.nondeterministic {
            return;
        }
        let (head, is_repeated) =
            (stream.head, stream.barriers.back().is_some_and(|it| it.offset == stream.head.offset));
        stream.add_barrier(head);
        if is_firm && std::mem::replace(&mut stream.firm, head.offset) < head.offset && is_repeated {
            for &reader in &stream.readers {
                let told = &mut self.readers[reader].barrier;
                *told -= u64::from(*told == head.offset);
            }
        }
        self.touch(id);
    }

    /// Whether all that the reader has taken is before a firm barrier.
    pub fn is_firm(&self, id: ReaderId) -> bool {
        self.readers[id].pos.offset <= self.firm_offset(self.readers[id].stream)
    }

    pub fn firm_offset(&self, id: StreamId) -> u64 {
        self.streams[id].firm
    }

    /// Says that a failure downstream waits for the stream's next firm barrier.
    pub fn await_firm(&mut self, id: StreamId) {
        if !std::mem::replace(&mut self.streams[id].is_firm_awaited, true) {
            self.touch(id);
        }
    }

    pub fn is_firm_awaited(&self, id: StreamId) -> bool {
        self.streams[id].is_firm_awaited
    }
}
