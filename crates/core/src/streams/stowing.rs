//! Turns a stream at rest into plain data, and back. It then takes no memory, and no search of the streams comes to it.

use super::{Check, Reader, ReaderId, Stream, StreamId, Streams};
use crate::checkpoints::Pos;
use crate::plan::Wire;
use offshoot_graph::{Piece, Provenance};

/// Marks are stored without their provenance.
type Stowed = (Stream, Provenance, Vec<Piece>, Vec<Reader>);

/// What the shelf's maps take for a chunk, beyond what it counts.
const REFERENCE_BYTES: usize = 512;

impl Streams {
    /// Whether it has only this many readers, and none is being checked.
    pub fn is_at_rest(&self, id: StreamId, readers: usize) -> bool {
        let stream = &self.streams[id];
        let is_checked = |reader: &Reader| reader.check == Check::Good || reader.rolled_back.is_some();
        stream.inbound.is_none()
            && stream.readers.len() == readers
            && stream.readers.iter().all(|&it| is_checked(&self.readers[it]))
    }

    /// Whether stowing it would lose none of the data that it holds.
    pub fn fits_in_stowage(&self, id: StreamId) -> bool {
        self.streams[id].buffer.base().is_none() || self.small_data(id).is_some()
    }

    /// Whether it holds all that has been produced.
    pub fn is_unbroken(&self, id: StreamId) -> bool {
        self.streams[id].buffer.is_unbroken(self.streams[id].head.offset)
    }

    /// Frees the spare room of a stream that may rest for long. Gives what its data takes that streams don't count.
    pub fn compact(&mut self, id: StreamId) -> u64 {
        let stream = &mut self.streams[id];
        stream.barriers.shrink_to_fit();
        let references = stream.buffer.references_from(0).count();
        (stream.barriers.len() * size_of::<Pos>() + stream.buffer.compact() + references * REFERENCE_BYTES) as u64
    }

    fn small_data(&self, id: StreamId) -> Option<Vec<Piece>> {
        let stream = &self.streams[id];
        stream.is_small(self.limits.whole_bytes_max).then(|| stream.buffer.whole(stream.head.offset))?
    }

    /// Appends a stream that is at rest, with its readers, and with its data if that is small.
    pub fn stow(&self, id: StreamId, out: Vec<u8>) -> Vec<u8> {
        let stream = &self.streams[id];
        let readers = Vec::from_iter(stream.readers.iter().map(|&reader| &self.readers[reader]));
        let stowed = (stream, stream.marks.provenance, self.small_data(id).unwrap_or_default(), readers);
        postcard::to_extend(&stowed, out).expect("it always encodes")
    }

    /// Takes what [`Self::stow`] appended. The readers are in the order in which they were first added.
    pub fn unstow(&mut self, wire: &Wire, bytes: &mut &[u8]) -> (StreamId, Vec<ReaderId>) {
        let ((mut stream, provenance, pieces, readers), rest): (Stowed, _) =
            postcard::take_from_bytes(bytes).expect("it is as it was stowed");
        (*bytes, stream.shape, stream.marks.provenance) = (rest, wire.shape.clone(), provenance);
        pieces.into_iter().fold(Pos::START, |pos, piece| stream.buffer.push(pos, piece));
        let id = self.streams.insert(stream);
        let readers = Vec::from_iter(readers.into_iter().map(|it| self.readers.insert(Reader { stream: id, ..it })));
        self.streams[id].readers.clone_from(&readers);
        self.account(id);
        self.touch(id);
        (id, readers)
    }
}
