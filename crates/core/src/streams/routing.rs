//! Tells each consumer where its connection comes from.
//!
//! Addresses travel along the tree and data doesn't. An engine that would only pass a stream from one other engine
//! to another is *bypassed*: it hands on the producer's address in place of its own.

use super::{Event, Inbound, PipeId, ReaderId, Streams};
use crate::checkpoints::Ending;
use crate::wire::Source;

impl Streams {
    /// Says where the pipe's data now comes from.
    pub fn set_source(&mut self, id: PipeId, source: Source) {
        self.close_channel(id);
        if let Source::Ended(ending) = &source {
            self.adopt_ending(id, ending.clone());
        }
        self.pipes[id].inbound = Some(Box::new(Inbound { source, channel: None }));
    }

    /// The engine that the pipe's data came from is no longer to be asked.
    pub fn lose_source(&mut self, id: PipeId) {
        if matches!(self.pipes[id].inbound.as_deref(), Some(Inbound { source: Source::At { .. }, .. })) {
            self.set_source(id, Source::Unknown);
        }
    }

    /// Says that the pipe's producer is on this engine.
    pub fn make_local(&mut self, id: PipeId) {
        if self.pipes[id].inbound.is_some() {
            self.close_channel(id);
            self.pipes[id].inbound = None;
        }
    }

    pub(super) fn is_bypassed(&self, id: PipeId) -> bool {
        let pipe = &self.pipes[id];
        let unopened = pipe.inbound.as_ref().is_some_and(|inbound| inbound.channel.is_none());
        if !(unopened && pipe.direct && self.direct && pipe.buffer.base().is_none()) {
            return false;
        }
        let mut readers = self.counted_readers(id);
        let slot = readers.next().and_then(|reader| reader.slot.as_ref());
        slot.is_some_and(|slot| slot.channel.is_none()) && readers.next().is_none()
    }

    /// What a slot's consumer should be told.
    pub(super) fn offer(&self, id: ReaderId, unplaced: bool) -> Source {
        let reader = &self.readers[id];
        let (pipe, slot) = (&self.pipes[reader.pipe], reader.slot.as_ref().expect("it is a slot"));
        if let Some(inbound) = pipe.inbound.as_ref().filter(|_| self.is_bypassed(reader.pipe)) {
            return inbound.source.clone();
        }
        let here = Source::At { engine: self.outbox.me, slot: slot.id, ticket: vec![slot.id] };
        if slot.announced == here {
            return here;
        }
        if matches!(&slot.announced, Source::Ended(Ending { pos, pieces: Some(_) }) if *pos == pipe.head) {
            return slot.announced.clone();
        }
        if let Some(pieces) = self.whole(reader.pipe) {
            return Source::Ended(Ending { pos: pipe.head, pieces: Some(pieces) });
        }
        // A block is likely to fit in a message once it exists, and a scope that hasn't started may be bypassed.
        if unplaced || (pipe.is_block() && !pipe.head.ended()) { Source::Unknown } else { here }
    }

    /// The slot's offer with a fresh ticket, if it has changed. An `unplaced` producer may yet start on another engine.
    pub fn new_offer(&mut self, id: ReaderId, unplaced: bool) -> Option<Source> {
        let mut source = self.offer(id, unplaced);
        let slot = self.readers[id].slot.as_mut().expect("it is a slot");
        if slot.announced == source {
            return None;
        }
        slot.announced = source.clone();
        if let Source::At { ticket, .. } = &mut source {
            ticket.push(self.outbox.new_id());
        }
        Some(source)
    }

    /// Announcements wait until the engine has nothing else to do, by when a small stream is often complete.
    pub(super) fn watch_slots(&mut self, id: PipeId) {
        for at in 0..self.pipes[id].readers.len() {
            let reader = self.pipes[id].readers[at];
            let Some(slot) = &self.readers[reader].slot else { continue };
            let known = matches!(slot.announced, Source::At { engine, slot: number, .. } if (engine, number) == (self.outbox.me, slot.id));
            let settled = known && slot.channel.is_some();
            if !settled && !std::mem::replace(&mut self.pipes[id].announcing, true) {
                self.events.push_back(Event::Unannounced(id));
            }
            if self.pipes[id].head.ended() {
                self.events.push_back(Event::Delivering(reader));
            }
        }
    }

    /// Answers [`Event::Unannounced`] with the slots whose offers to look at.
    pub fn slots_to_announce(&mut self, id: PipeId) -> Vec<ReaderId> {
        let Some(pipe) = self.pipes.get_mut(id) else { return Vec::new() };
        pipe.announcing = false;
        pipe.readers.iter().copied().filter(|&reader| self.readers[reader].slot.is_some()).collect()
    }

    /// The slot's consumer needs data from a source that had ended.
    pub fn on_need(&mut self, id: ReaderId) {
        let pipe = self.readers[id].pipe;
        self.readers[id].slot.as_mut().expect("it is a slot").announced = Source::Unknown;
        if self.is_bypassed(pipe) {
            self.revive_source(pipe);
        }
        self.touch(pipe);
    }

    /// If the pipe's producer has finished and is gone, has it started again by whoever owns it.
    pub(super) fn revive_source(&mut self, id: PipeId) {
        let Some(Inbound { source: Source::Ended(ending), .. }) = self.pipes[id].inbound.as_deref() else { return };
        if ending.pieces.is_some() {
            return self.adopt_ending(id, ending.clone());
        }
        self.set_source(id, Source::Unknown);
        self.events.push_back(Event::SourceNeeded(id));
    }
}
