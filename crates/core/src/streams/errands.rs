//! The owner's side of having a child [fetch the input](super::shelf) of a hand-off that has yet to be placed.

use super::{StreamId, Streams};
use crate::wire::Note;
use crate::{EngineId, Peer};
use std::collections::{BTreeMap, BTreeSet};

/// Of one hand-off. The rest is fetched when it starts.
const CHUNKS_MAX: usize = 4096;

/// What one child has been told of one hand-off's input.
#[derive(Debug)]
pub(crate) struct Errand {
    number: u64,
    pub engine: Peer,
    reached: BTreeMap<StreamId, u64>,
    chunks: usize,
    logs: BTreeSet<(EngineId, u64)>,
}

impl Streams {
    pub fn new_errand(&mut self, engine: Peer) -> Errand {
        Errand { number: self.outbox.new_id(), engine, reached: BTreeMap::new(), chunks: 0, logs: BTreeSet::new() }
    }

    /// Whether some of what it names has been taken back.
    pub fn is_outdated(&self, errand: &Errand) -> bool {
        errand.reached.iter().any(|(&id, &offset)| self.streams.get(id).is_none_or(|it| it.head.offset < offset))
    }

    /// Tells the child of the chunks that have come since. Those on its own machine are quick to fetch, and are left out
    /// unless it has time to spare.
    pub fn extend_errand(&mut self, errand: &mut Errand, id: StreamId, has_time: bool) {
        let (stream, to) = (&self.streams[id], errand.engine);
        let from = errand.reached.insert(id, stream.head.offset).unwrap_or(0);
        let fresh = stream.buffer.references_from(from).take(CHUNKS_MAX - errand.chunks);
        let loans = fresh.filter_map(|(_, reference)| self.shelf.describe(reference.name));
        let is_worth_it = |holder: Peer| holder.id != to.id && (has_time || holder.address.ip() != to.address.ip());
        let loans = Vec::from_iter(loans.filter(|loan| is_worth_it(loan.holder)));
        errand.chunks += loans.len();
        errand.logs.extend(loans.iter().map(|loan| (loan.name.engine, loan.name.log)));
        if !loans.is_empty() {
            self.shelf.tell_berth(to, Note::Expect { errand: errand.number, loans });
        }
    }

    /// If the hand-off has gone to another engine of the same machine, that is told where the chunks are.
    pub fn end_errand(&mut self, Errand { number, engine, logs, .. }: Errand, delegate: Option<Peer>) {
        if logs.is_empty() {
            return;
        }
        self.shelf.tell_berth(engine, Note::Unexpect { errand: number });
        if let Some(delegate) = delegate.filter(|it| it.id != engine.id && it.address.ip() == engine.address.ip()) {
            self.shelf.tell_berth(delegate, Note::Beside { engine, logs });
        }
    }

    /// The holders of a stream's first chunks, each with the length of one.
    pub fn holders(&self, id: StreamId) -> impl Iterator<Item = (Peer, u64)> {
        let loans = self.streams[id].buffer.references_from(0).map(|(_, it)| self.shelf.describe(it.name));
        loans.map_while(|loan| loan.map(|it| (it.holder, it.span.length)))
    }

    /// Says that the stream is an item's own part of an outer one. Its shared chunks count as unread only there.
    pub fn note_excerpt(&mut self, id: StreamId) {
        let stream = &self.streams[id];
        let is_excerpt = !stream.shared && stream.buffer.references_from(0).next().is_some_and(|(_, it)| it.shared);
        if is_excerpt && self.excerpts.insert(id) {
            self.account(id);
        }
    }
}
