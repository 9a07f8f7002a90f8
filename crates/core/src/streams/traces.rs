//! A trace names a chunk without holding it, so it keeps no engine, spool or loan in use.

use super::shelf::Reference;
use super::{Event, ReaderId, Remaking, StreamId, Streams};
use crate::checkpoints::Span;
use crate::wire::ChunkName;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Trace {
    name: ChunkName,
    span: Span,
    shared: bool,
    is_parcel: bool,
}

impl Trace {
    pub fn of(reference: &Reference) -> Self {
        Self { name: reference.name, span: reference.span, shared: reference.shared, is_parcel: reference.is_parcel }
    }

    pub fn name(self) -> ChunkName {
        self.name
    }

    pub fn is_parcel(self) -> bool {
        self.is_parcel
    }
}

/// Where a traced chunk is, from the safest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Whereabouts {
    Here,
    /// It is void, or nothing held it any more.
    Gone,
    /// It is kept on another engine, in case a reader has to start again.
    Elsewhere,
    /// A reader has yet to fetch it from there.
    Awaited,
}

impl Streams {
    pub fn locate(&self, trace: Trace) -> Whereabouts {
        self.shelf.locate(trace.name, trace.span)
    }

    /// The engines that made the first chunks of a stream which are held by reference, each with the length of one.
    pub fn lenders(&self, id: StreamId) -> impl Iterator<Item = (crate::EngineId, u64)> {
        self.streams[id].buffer.references_from(0).map(|(_, it)| (it.name.engine, it.span.length))
    }

    /// Whether it takes bytes in place of references, for want of room to keep track of more.
    pub fn is_shelf_crowded(&self) -> bool {
        self.shelf.is_crowded()
    }

    pub fn refer_to(&mut self, trace: Trace) -> Option<Reference> {
        (self.locate(trace) != Whereabouts::Gone).then(|| self.shelf.refer(trace.name, trace.shared))
    }

    /// Has this engine take the chunk off its holder, if it is on another.
    pub fn bring_home(&mut self, trace: Trace) {
        if self.locate(trace) > Whereabouts::Gone {
            self.shelf.bring_home(trace.name);
        }
    }

    /// Whether a reader has yet to come to this offset.
    pub fn is_unread_from(&self, id: StreamId, offset: u64) -> bool {
        self.pin(id) <= offset
    }

    /// Has the producer go back to this offset, between turns.
    pub fn ask_again_from(&mut self, id: StreamId, offset: u64) {
        self.events.push_back(Event::Missing(id, offset));
    }

    /// Whether a reader may yet ask for what comes just before this offset.
    pub fn may_be_asked_before(&self, id: StreamId, offset: u64) -> bool {
        let stream = &self.streams[id];
        let retained_from = self.retained_from(stream).map_or(u64::MAX, |from| from.max(stream.needed_from));
        retained_from < offset || self.pin(id) < offset
    }

    /// Whether its data can be had again with no command, and is then the same.
    pub fn is_cheap(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        stream.remaking == Remaking::Cheap && !stream.nondeterministic && !stream.is_from_search
    }

    /// Has a gap in the stream made again now, and not only once this reader has come to it.
    pub fn ask_for_all(&mut self, reader: ReaderId) {
        let id = self.stream_of(reader);
        match self.streams[id].buffer.first_gap(self.streams[id].head.offset) {
            Some(_) if self.is_inbound(id) => self.refetch(id),
            Some(offset) => self.events.push_back(Event::Missing(id, offset)),
            None => {}
        }
    }

    /// The chunks that [`Event::Missed`] has told of, in order.
    pub fn take_missed(&mut self) -> Vec<ChunkName> {
        self.missed.sort_unstable();
        std::mem::take(&mut self.missed)
    }
}
