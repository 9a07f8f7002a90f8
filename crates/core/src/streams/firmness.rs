//! How much of a stream is *firm*: no retry or caught failure upstream can still take it back.
//!
//! A barrier says that of all before it, unless it is *tentative*: its item was cut from data that wasn't firm. A later
//! barrier then says so in its place, even one at the same offset.

use super::buffer::{Found, Part};
use super::{ReaderId, StreamId, Streams};
use crate::checkpoints::Pos;
use offshoot_graph::Piece;
use std::collections::VecDeque;

/// One stream's barriers take one of these parts of the memory for work. Half of them are more than an `each` has records for.
const WORK_PARTS: u64 = 8;
const BARRIERS_MIN: u64 = 256;

/// Keeps the newer half, the firm one, and at most every other of the rest, evenly spread over their data.
fn thin(barriers: &mut VecDeque<Pos>, firm: u64) {
    let older = barriers.len() / 2;
    let (mut next, end) = (barriers[0].offset, barriers[older].offset);
    let gap = (end - next).div_ceil(older as u64 / 2);
    barriers.retain(|barrier| {
        let is_due = barrier.offset >= next;
        next = if is_due { barrier.offset + gap } else { next };
        is_due || barrier.offset >= end || barrier.offset == firm
    });
}

impl super::Stream {
    pub(super) fn barrier_bytes(&self) -> u64 {
        (self.barriers.capacity() as u64).saturating_sub(BARRIERS_MIN) * size_of::<Pos>() as u64
    }
}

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
        let barriers_max = (self.limits.work_bytes / WORK_PARTS / size_of::<Pos>() as u64).max(BARRIERS_MIN);
        if stream.barriers.len() as u64 >= 1 << barriers_max.ilog2() {
            thin(&mut stream.barriers, stream.firm);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinned_barriers_leave_no_long_stretch_without_one() {
        let mut barriers = VecDeque::new();
        for item in 1..=100_000 {
            if barriers.len() == 256 {
                thin(&mut barriers, 70);
            }
            barriers.push_back(Pos::at(item * 10, 0));
        }
        let offsets = Vec::from_iter(barriers.iter().map(|barrier| barrier.offset));
        assert!(offsets.len() <= 256 && offsets.contains(&70));
        assert!(offsets.windows(2).all(|pair| pair[1] - pair[0] < 1_000_000 / 16));
        assert!(offsets.windows(2).rev().take(127).all(|pair| pair[1] - pair[0] == 10));
    }
}
