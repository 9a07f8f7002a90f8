//! A *spare* sender serves a second attempt from whatever its stream holds anyway. It doesn't count among the readers, so
//! it keeps no data, holds no producer back and rewinds none.

use super::buffer::Found;
use super::{Mode, ReaderId, Remaking, StreamId, Streams};

impl Streams {
    /// Adds a sender beside `first`. If that `is_silent` it holds the stream up, and will most likely be replaced. So the
    /// new one is then an ordinary sender, provided that the data is at hand or cheap to make again.
    pub fn add_spare_sender(&mut self, first: ReaderId, is_silent: bool) -> ReaderId {
        let id = self.readers[first].stream;
        let stream = &self.streams[id];
        let is_cheap = stream.remaking == Remaking::Cheap && !stream.nondeterministic && stream.inbound.is_none();
        let is_at_hand = self.can_reread(first) && !self.is_bypassed(id);
        let (was_shared, sender) = (stream.shared, self.add_reader(id));
        self.readers[sender].is_spare = !(is_silent && (is_cheap || is_at_hand));
        self.open_sender(sender);
        self.streams[id].shared = was_shared;
        sender
    }

    pub fn make_regular(&mut self, id: ReaderId) {
        self.readers[id].is_spare = false;
        self.touch(self.readers[id].stream);
    }

    /// Whether it is a spare that wants data which is gone.
    pub fn is_stranded(&self, id: ReaderId) -> bool {
        let reader = &self.readers[id];
        let stream = &self.streams[reader.stream];
        let is_behind = reader.mode == Mode::Active && reader.pos.offset < stream.head.offset;
        reader.is_spare && is_behind && matches!(stream.buffer.find(reader.pos.offset), Found::Missing)
    }

    /// Has the stream pass through this engine, where a spare can read it.
    pub fn keep_from_bypass(&mut self, id: StreamId) {
        self.streams[id].direct = false;
    }

    /// Says whether to take all of an inbound stream's bytes before its reader comes to them.
    pub fn set_hoarded(&mut self, id: StreamId, is_hoarded: bool) {
        self.streams[id].hoarded = is_hoarded;
        self.set_eager(id, is_hoarded);
    }

    /// Whether a sender's consumer may be waiting for the producer.
    pub fn has_sent_all(&self, id: ReaderId) -> bool {
        let reader = &self.readers[id];
        let head = self.streams[reader.stream].head;
        reader.mode != Mode::Stopped && !head.ended() && reader.pos.offset >= head.offset
    }

    /// Whether an inbound stream's producer may be waiting for its readers.
    pub fn may_be_full(&self, id: StreamId) -> bool {
        !self.streams[id].head.ended()
            && (self.is_bypassed(id) || self.has_unsought(id) || self.slow_reader(id).is_some())
    }
}
