//! The owner's side of having a child [fetch the input](super::shelf) of a hand-off that has yet to be placed.

use super::buffer::{Found, Part};
use super::{StreamId, Streams};
use crate::wire::{ChunkName, Loan, Note};
use crate::{EngineId, Peer};
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece, item};
use std::collections::{BTreeMap, BTreeSet};

/// Of one hand-off. The rest is fetched when it starts.
const CHUNKS_MAX: usize = 4096;

/// What one child has been told of one hand-off's input.
#[derive(Debug)]
pub(crate) struct Errand {
    /// Lower ones are fetched first.
    number: u64,
    pub engine: Peer,
    /// The offset up to which it has been told of the input.
    reached: u64,
    chunks: usize,
    /// The highest offset that it has been told of in each log.
    logs: BTreeMap<(EngineId, u64), u64>,
}

impl Errand {
    pub fn new(number: u64, engine: Peer) -> Self {
        Self { number, engine, reached: 0, chunks: 0, logs: BTreeMap::new() }
    }

    fn is_news(&mut self, name: ChunkName) -> bool {
        let log = (name.engine, name.log);
        let is_news = self.chunks < CHUNKS_MAX && self.logs.get(&log).is_none_or(|&told| told < name.offset);
        self.logs.extend(is_news.then_some((log, name.offset)));
        self.chunks += usize::from(is_news);
        is_news
    }
}

/// A file whose body is on other engines.
pub(crate) struct FarFile {
    /// Its header, as the item that a lambda is given.
    pub record: Bytes,
    pub chunks: Vec<Loan>,
}

impl Streams {
    /// Whether some of the input has been taken back since.
    pub fn is_outdated(&self, errand: &Errand, input: StreamId) -> bool {
        self.streams[input].head.offset < errand.reached
    }

    /// Tells the child of the input's chunks that have come since. Those on its own machine are quick to fetch, and are left
    /// out once the hand-off could start.
    pub fn follow_errand(&mut self, errand: &mut Errand, input: StreamId) {
        let head = self.streams[input].head;
        let from = std::mem::replace(&mut errand.reached, head.offset);
        let fresh = self.far_chunks(input, from).take(CHUNKS_MAX - errand.chunks);
        let chunks =
            Vec::from_iter(fresh.filter(|it| !head.ended() || it.holder.address.ip() != errand.engine.address.ip()));
        self.add_to_errand(errand, &chunks);
    }

    pub fn add_to_errand(&mut self, errand: &mut Errand, chunks: &[Loan]) {
        let to = errand.engine;
        let loans =
            Vec::from_iter(chunks.iter().filter(|it| it.holder.id != to.id && errand.is_news(it.name)).cloned());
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
            self.shelf.tell_berth(delegate, Note::Beside { engine, logs: BTreeSet::from_iter(logs.into_keys()) });
        }
    }

    /// Those from this offset on, up to any that is in the cache.
    pub fn far_chunks(&self, id: StreamId, from: u64) -> impl Iterator<Item = Loan> {
        self.streams[id].buffer.references_from(from).map_while(|(_, it)| self.shelf.describe(it.name))
    }

    /// Those at the start of a stream that have at least this much in references, as far as their headers are in memory.
    pub fn far_files(&self, id: StreamId, bytes_min: u64) -> Vec<FarFile> {
        let Found::Cells(cells, 0) = self.streams[id].buffer.find(0) else { return Vec::new() };
        let (mut files, mut open) = (Vec::new(), None::<(&Bytes, Vec<Loan>)>);
        for cell in cells.iter().take(CHUNKS_MAX) {
            match (&cell.part, &mut open) {
                (Part::Here(Piece::FileStart(header)), _) => open = Some((header, Vec::new())),
                (Part::Far(it), Some((_, chunks))) if !it.is_parcel => chunks.extend(self.shelf.describe(it.name)),
                (Part::Here(Piece::FileEnd), _) => files.extend(open.take()),
                _ => {}
            }
        }
        let large =
            files.into_iter().filter(|(_, chunks)| chunks.iter().map(|it| it.span.length).sum::<u64>() >= bytes_min);
        let record = |header| item::to_bytes(&FileHeader::decode(header).to_record());
        large.map(|(header, chunks)| FarFile { record: record(header), chunks }).collect()
    }

    /// Whether chunks travel by reference at all.
    pub fn is_direct(&self) -> bool {
        self.direct
    }

    /// Says that the stream is an item's own part of an outer one. Its shared chunks count as unread only there, so it runs
    /// ahead however much of that is unread.
    pub fn note_excerpt(&mut self, id: StreamId) {
        let stream = &self.streams[id];
        let is_excerpt = !stream.shared && stream.buffer.references_from(0).next().is_some_and(|(_, it)| it.shared);
        if is_excerpt && self.excerpts.insert(id) {
            self.account(id);
        }
    }
}
