//! Tells each consumer where its connection comes from.
//!
//! Addresses travel along the tree and data doesn't. An engine that would only pass a stream from one other engine
//! to another is *bypassed*: it hands on the producer's address in place of its own.

use super::stream::Deposit;
use super::{Event, Inbound, ReaderId, StreamId, Streams};
use crate::checkpoints::{End, Ending, Pos};
use crate::wire::Source;
use bytes::Bytes;
use offshoot_graph::Piece;

impl Streams {
    /// Says where the stream's data now comes from.
    pub fn set_source(&mut self, id: StreamId, source: Source) {
        self.close_channel(id);
        if self.streams[id].withheld.is_some() {
            self.truncate(id, crate::checkpoints::Pos::START);
        }
        if let Source::Ended { ending, settled } = &source {
            self.adopt_ending(id, ending.clone());
            self.settle_up_to(id, if *settled { u64::MAX } else { 0 });
        }
        self.streams[id].inbound = Some(Box::new(Inbound { source, channel: None }));
    }

    /// The engine that the stream's data came from is no longer to be asked.
    pub fn lose_source(&mut self, id: StreamId) {
        if matches!(self.streams[id].inbound.as_deref(), Some(Inbound { source: Source::At { .. }, .. })) {
            self.set_source(id, Source::Unknown);
        }
    }

    /// Says that the stream's producer is on this engine.
    pub fn make_local(&mut self, id: StreamId) {
        if self.streams[id].inbound.is_some() {
            self.close_channel(id);
            self.streams[id].inbound = None;
        }
    }

    /// From now on the stream comes to this engine, and runs ahead of its readers into the spool.
    pub fn take_in(&mut self, id: StreamId) {
        let stream = &mut self.streams[id];
        (stream.direct, stream.eager, stream.taken_in) = (false, true, true);
        self.touch(id);
    }

    /// Like [`Self::take_in`], but references will do.
    pub fn await_whole(&mut self, id: StreamId) {
        let stream = &mut self.streams[id];
        (stream.direct, stream.eager, stream.is_wanted_whole) = (false, true, true);
        self.touch(id);
    }

    /// Whether a reader may get no engine, and so not say where it starts, until the stream has come.
    pub fn is_wanted_whole(&self, id: StreamId) -> bool {
        self.streams[id].is_wanted_whole
    }

    /// Says how far the stream's producer is committed.
    pub fn set_floor(&mut self, id: StreamId, pos: Pos) {
        if self.streams[id].nondeterministic {
            self.streams[id].floor = pos;
        }
    }

    /// From now on nothing is let go for having been read.
    pub fn keep_whole(&mut self, id: StreamId) {
        self.streams[id].retained = true;
    }

    /// Keeps the stream for a reader that gives its place to an earlier step. If the spool has already failed it in that,
    /// the two can neither run together nor take turns.
    pub fn deposit(&mut self, id: StreamId) {
        self.keep_whole(id);
        match self.streams[id].deposit {
            Deposit::None => self.streams[id].deposit = Deposit::Kept,
            Deposit::Missed => self.events.push_back(Event::NoRoomForTurns(id)),
            Deposit::Kept | Deposit::Spoiled => {}
        }
    }

    /// Whether it would go round this engine, if both of its ends were elsewhere.
    pub fn may_be_bypassed(&self, id: StreamId) -> bool {
        self.streams[id].direct && self.direct && self.counted_readers(id).count() == 1
    }

    pub(super) fn is_bypassed(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        let unopened = stream.inbound.as_ref().is_some_and(|inbound| inbound.channel.is_none());
        if !(unopened && stream.direct && self.direct && stream.buffer.base().is_none()) {
            return false;
        }
        let mut readers = self.counted_readers(id);
        let sender = readers.next().and_then(|reader| reader.sender.as_ref());
        sender.is_some_and(|sender| sender.channel.is_none()) && readers.next().is_none()
    }

    /// What a sender's consumer should be told.
    pub(super) fn offer(&self, id: ReaderId, unplaced: bool) -> Source {
        let reader = &self.readers[id];
        let (stream, sender) = (&self.streams[reader.stream], reader.sender.as_ref().expect("it is a sender"));
        if let Some(inbound) = stream.inbound.as_ref().filter(|_| self.is_bypassed(reader.stream)) {
            return if reader.is_spare { sender.announced.clone() } else { inbound.source.clone() };
        }
        let here = Source::At { engine: self.outbox.me, sender: sender.id, token: vec![sender.id] };
        if sender.announced == here {
            return here;
        }
        let settled = stream.nondeterministic && self.is_wholly_settled(reader.stream);
        if let Source::Ended { ending: ending @ Ending { pos, pieces: Some(_), .. }, .. } = &sender.announced
            && *pos == stream.head
        {
            return Source::Ended { ending: ending.clone(), settled };
        }
        if let Some(pieces) = self.whole(reader.stream) {
            let ending = Ending { pos: stream.head, marks: self.marks(reader.stream), pieces: Some(pieces) };
            return Source::Ended { ending, settled };
        }
        // A block is likely to fit in a message once it exists, and a scope that hasn't started may be bypassed.
        // But once it is being made anew, a consumer that has an earlier value must find that out, and that takes a seek.
        let is_awaited = stream.is_block() && !stream.head.ended() && !sender.asks && stream.fresh_from.is_none();
        if unplaced || is_awaited { Source::Unknown } else { here }
    }

    /// The sender's offer with a fresh token, if it has changed. An `unplaced` producer may yet start on another
    /// engine.
    pub fn new_offer(&mut self, id: ReaderId, unplaced: bool) -> Option<Source> {
        let mut source = self.offer(id, unplaced);
        let sender = self.readers[id].sender.as_mut().expect("it is a sender");
        let is_unchanged = match (&sender.announced, &source) {
            // Their positions stand for their data, which may be large.
            (Source::Ended { ending: old, settled: was }, Source::Ended { ending, settled }) => {
                (old.pos, old.pieces.is_some(), was) == (ending.pos, ending.pieces.is_some(), settled)
            }
            (announced, source) => announced == source,
        };
        if is_unchanged {
            return None;
        }
        sender.announced = source.clone();
        if let Source::At { token, .. } = &mut source {
            token.push(self.outbox.new_id());
        }
        Some(source)
    }

    /// If the sender's stream is a large block that is at hand and has other readers, offers all of it. Gives its
    /// value, its end and whether that is settled.
    pub fn offer_shared_block(&mut self, id: ReaderId) -> Option<(Bytes, Pos, bool)> {
        let stream_id = self.readers[id].stream;
        let stream = &self.streams[stream_id];
        let is_large = !stream.is_small(self.limits.whole_bytes_max);
        let is_shared = stream.is_block() && is_large && stream.head.end == End::Full && stream.readers.len() > 1;
        let pieces = (is_shared && !stream.presumed).then(|| stream.buffer.whole(stream.head.offset))??;
        let [Piece::Data(value)] = &pieces[..] else { return None };
        let block = (value.clone(), stream.head, stream.nondeterministic && self.is_wholly_settled(stream_id));
        self.readers[id].sender.as_mut().expect("it is a sender").announced = Source::Ended {
            ending: Ending { pos: block.1, marks: Default::default(), pieces: Some(pieces) },
            settled: block.2,
        };
        Some(block)
    }

    /// Announcements wait until the engine has nothing else to do, by when a small stream is often complete.
    pub(super) fn watch_senders(&mut self, id: StreamId) {
        for at in 0..self.streams[id].readers.len() {
            let reader = self.streams[id].readers[at];
            let Some(sender) = &self.readers[reader].sender else { continue };
            let known = matches!(sender.announced, Source::At { engine, sender: number, .. } if (engine, number) == (self.outbox.me, sender.id));
            let settled = known && sender.channel.is_some();
            if !settled && !std::mem::replace(&mut self.streams[id].announcing, true) {
                self.events.push_back(Event::Unannounced(id));
            }
            if self.streams[id].head.ended() {
                self.events.push_back(Event::Delivering(reader));
            }
        }
    }

    /// Answers [`Event::Unannounced`] with the senders whose offers to look at.
    pub fn senders_to_announce(&mut self, id: StreamId) -> Vec<ReaderId> {
        let Some(stream) = self.streams.get_mut(id) else { return Vec::new() };
        stream.announcing = false;
        stream.readers.iter().copied().filter(|&reader| self.readers[reader].sender.is_some()).collect()
    }

    /// The sender's consumer needs data from a source that had ended.
    pub fn on_need(&mut self, id: ReaderId) {
        let stream = self.readers[id].stream;
        self.readers[id].sender.as_mut().expect("it is a sender").announced = Source::Unknown;
        if self.is_bypassed(stream) {
            self.revive_source(stream);
        }
        self.touch(stream);
    }

    /// If the stream's producer has finished and is gone, has it started again by whoever owns it.
    pub(super) fn revive_source(&mut self, id: StreamId) {
        let Some(Inbound { source: source @ Source::Ended { ending, .. }, .. }) = self.streams[id].inbound.as_deref()
        else {
            return;
        };
        if ending.pieces.is_some() {
            return self.set_source(id, source.clone());
        }
        self.set_source(id, Source::Unknown);
        // Otherwise each level of a nest multiplies what its readers have made again.
        let stream = &mut self.streams[id];
        stream.retained |= std::mem::replace(&mut stream.was_revived, true);
        self.events.push_back(Event::SourceNeeded(id));
    }
}
