//! Tells each consumer where its connection comes from.
//!
//! Addresses travel along the tree and data doesn't. An engine that would only pass a stream from one other engine
//! to another is *bypassed*: it hands on the producer's address in place of its own.

use super::{Inbound, PipeId, Producer, ReaderId};
use crate::Engine;
use crate::agenda::Errand;
use crate::marks::Ending;
use crate::message::{Source, ToHost, ToOwner};
use crate::run::{FrameId, NodeId};

/// The far end of a slot, as this engine knows it.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Port {
    /// An input of a scope that this engine handed off.
    Input(NodeId, u32),
    /// An output of a graph that was handed to this engine.
    Output(FrameId, u32),
}

impl Engine {
    /// Says where the pipe's data now comes from.
    pub(crate) fn set_source(&mut self, id: PipeId, source: Source) {
        self.close_channel(id);
        if let Source::Ended(ending) = &source {
            self.adopt_ending(id, ending.clone());
        }
        self.pipes[id].inbound = Some(Box::new(Inbound { source, channel: None }));
    }

    /// The engine that the pipe's data came from is no longer to be asked.
    pub(crate) fn lose_source(&mut self, id: PipeId) {
        if matches!(self.pipes[id].inbound.as_deref(), Some(Inbound { source: Source::At { .. }, .. })) {
            self.set_source(id, Source::Unknown);
        }
    }

    /// Says that the pipe's producer is on this engine.
    pub(crate) fn make_local(&mut self, id: PipeId) {
        if self.pipes[id].inbound.is_some() {
            self.close_channel(id);
            self.pipes[id].inbound = None;
        }
    }

    pub(super) fn is_bypassed(&self, id: PipeId) -> bool {
        let pipe = &self.pipes[id];
        let unopened = pipe.inbound.as_ref().is_some_and(|inbound| inbound.channel.is_none());
        if !(unopened && pipe.direct && self.settings.direct && pipe.buffer.base().is_none()) {
            return false;
        }
        let mut readers = self.counted_readers(id);
        let slot = readers.next().and_then(|reader| reader.slot.as_ref());
        slot.is_some_and(|slot| slot.channel.is_none()) && readers.next().is_none()
    }

    /// What a slot's consumer should be told.
    pub(super) fn offer(&self, id: ReaderId) -> Source {
        let reader = &self.readers[id];
        let (pipe, slot) = (&self.pipes[reader.pipe], reader.slot.as_ref().expect("it is a slot"));
        if let Some(inbound) = pipe.inbound.as_ref().filter(|_| self.is_bypassed(reader.pipe)) {
            return inbound.source.clone();
        }
        let here = Source::At { engine: self.me, slot: slot.id, ticket: vec![slot.id] };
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
        let unplaced =
            matches!(pipe.producer, Producer::Node(node) if pipe.inbound.is_none() && self.is_unplaced(node));
        if unplaced || (pipe.block && !pipe.head.ended()) { Source::Unknown } else { here }
    }

    /// The slot's offer with a fresh ticket, if it has changed.
    pub(crate) fn new_offer(&mut self, id: ReaderId) -> Option<Source> {
        let mut source = self.offer(id);
        let slot = self.readers[id].slot.as_mut().expect("it is a slot");
        if slot.announced == source {
            return None;
        }
        slot.announced = source.clone();
        if let Source::At { ticket, .. } = &mut source {
            ticket.push(self.new_id());
        }
        Some(source)
    }

    /// Announcements wait until the engine has nothing else to do, by when a small stream is often complete.
    pub(super) fn watch_slots(&mut self, id: PipeId) {
        for at in 0..self.pipes[id].readers.len() {
            let reader = self.pipes[id].readers[at];
            let Some(slot) = &self.readers[reader].slot else { continue };
            let known = matches!(slot.announced, Source::At { engine, slot: number, .. } if (engine, number) == (self.me, slot.id));
            let (port, settled) = (slot.port, known && slot.channel.is_some());
            if !settled && !std::mem::replace(&mut self.pipes[id].announcing, true) {
                self.agenda.defer(Errand::Announce(id));
            }
            if let (Port::Output(frame, _), true) = (port, self.pipes[id].head.ended()) {
                self.review(frame);
            }
        }
    }

    pub(crate) fn announce(&mut self, id: PipeId) {
        let Some(pipe) = self.pipes.get_mut(id) else { return };
        pipe.announcing = false;
        for at in 0..pipe.readers.len() {
            let reader = self.pipes[id].readers[at];
            let Some(port) = self.readers[reader].slot.as_ref().map(|slot| slot.port) else { continue };
            match port {
                Port::Input(node, port) if self.is_shipped(node) => {
                    if let Some(source) = self.new_offer(reader) {
                        self.tell_host(node, ToHost::Input { port, source });
                    }
                }
                Port::Input(..) => {}
                Port::Output(frame, port) => {
                    if let Some(source) = self.new_offer(reader) {
                        self.tell_owner(frame, ToOwner::Output { port, source });
                    }
                }
            }
        }
    }

    /// The slot's consumer needs data from a source that had ended.
    pub(crate) fn on_need(&mut self, id: ReaderId) {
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
        match self.pipes[id].producer {
            Producer::Port(frame, port) => self.tell_owner(frame, ToOwner::NeedInput { port }),
            Producer::Node(node) => self.need_output(node, id),
            Producer::Item(..) => unreachable!("an item's body is made here"),
        }
    }
}
