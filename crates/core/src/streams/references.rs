//! Joins the streams to the shelf: lends their cells, fetches what readers need, and drops what is void.

use super::buffer::{Found, Part};
use super::shelf::{News, Reference, Stake};
use super::{Event, Reader, ReaderId, StreamId, Streams};
use crate::checkpoints::{Pos, Span};
use crate::wire::{Accepts, ChunkName, Note, Portion};
use crate::{Action, ChunkId, EngineId, Peer, Time};
use offshoot_graph::{CachedPart, Piece};

/// A stream is sent as bytes until it has this share of a chunk, so that a small result keeps no engine waiting.
const INLINE_CHUNK_SHARE: u64 = 16;

/// What a reader can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reading {
    Bytes,
    /// Bytes, but it would rather stop before data that can be a reference.
    Headers,
    /// References too, where the stream has them.
    References,
    /// References in place of this engine's own bytes as well, since they are bound for other engines.
    Lending,
}

impl Streams {
    /// Whether some step on this engine reads the stream's bytes.
    pub fn is_opened(&self, id: StreamId) -> bool {
        self.streams[id].opened
    }

    /// Whether any of its data has ever been a reference.
    pub fn has_references(&self, id: StreamId) -> bool {
        self.streams[id].buffer.has_references()
    }

    /// Says that many items, or many engines, read the stream.
    pub fn set_shared(&mut self, id: StreamId) {
        self.streams[id].shared = true;
    }

    /// Says that what an earlier item made of the stream may stand in for reading it.
    pub fn set_skippable(&mut self, id: StreamId) {
        self.streams[id].is_skippable = true;
    }

    /// How a step that passes data on from `reader` to `out` should read.
    pub fn passing(&self, reader: ReaderId, out: StreamId) -> Reading {
        let is_shared = self.streams[self.readers[reader].stream].shared;
        if is_shared && !self.is_opened(out) { Reading::Lending } else { Reading::References }
    }

    /// What an inbound stream would like to be sent.
    pub(super) fn accepts(&self, id: StreamId) -> Accepts {
        let stream = &self.streams[id];
        match () {
            () if self.shelf.is_crowded() || !self.direct => Accepts::OnlyBytes,
            () if stream.opened || stream.taken_in || stream.is_block() => Accepts::Either,
            () => Accepts::References,
        }
    }

    pub(super) fn may_lend(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        let inline_bytes = (self.limits.chunk_bytes_max / INLINE_CHUNK_SHARE).max(self.limits.whole_bytes_max);
        self.direct
            && !stream.is_block()
            && stream.head.offset > inline_bytes
            && !self.shelf.is_crowded()
            && !self.is_at_quota()
    }

    /// Whether lending must wait for the spool, because what is lent and not yet fetched has filled the memory.
    pub(super) fn waits_to_lend(&mut self, id: StreamId) -> bool {
        let waits = self.shelf.payload_bytes() > 0 && self.usage.memory >= self.limits.buffer_bytes;
        if waits && !self.spool.is_idle() {
            self.spool.wait_for_memory(id);
        }
        waits && !self.spool.is_idle()
    }

    pub(super) fn name_chunk(&mut self, id: StreamId, start: Pos) -> ChunkName {
        let log = *self.streams[id].log.get_or_insert_with(|| self.outbox.new_id());
        ChunkName { engine: self.outbox.me.id, log, offset: start.offset }
    }

    /// Whether a hit may give the stream chunks that stay in the cache until some engine needs their bytes.
    pub fn may_hold_cached(&self, id: StreamId) -> bool {
        self.direct && !self.streams[id].is_block() && !self.shelf.is_crowded()
    }

    pub fn produce_cached(&mut self, id: StreamId, parts: Vec<CachedPart>) {
        for part in parts {
            match part {
                CachedPart::Piece(piece) => self.produce(id, [piece]),
                CachedPart::Chunk(chunk) => {
                    let start = self.streams[id].head.bare();
                    let name = self.name_chunk(id, start);
                    let reference = self.shelf.shelve_cached(name, chunk, self.streams[id].shared);
                    let end = reference.span.end_from(start);
                    self.forward(id, start, [(Part::Far(reference), end)]);
                }
            }
        }
    }

    pub fn on_cached_read(&mut self, chunk: ChunkId, bytes: Option<bytes::Bytes>) {
        self.shelf.on_cached_read(chunk, bytes, &mut self.digests);
        self.follow_shelf();
        self.serve_shelf();
    }

    /// Moves the bytes of one of a stream's cells to the shelf, and gives the reference that stands for them.
    pub(super) fn shelve(&mut self, id: StreamId, start: Pos, end: Pos, bytes: &bytes::Bytes) -> Reference {
        let (name, stream) = (self.name_chunk(id, start), &mut self.streams[id]);
        let reference = self.shelf.shelve(name, Span::between(start, end), bytes, stream.shared);
        stream.buffer.replace(start, end, reference.clone());
        self.note_chunk(id, name);
        self.account(id);
        reference
    }

    /// Asks for the chunks that a reader will come to: all that are shared, since others may follow this engine, and
    /// the rest within its window. Those that have gone to the spool are read back a little ahead.
    pub(super) fn fetch_ahead(&mut self, id: ReaderId) {
        let Reader { stream, pos: Pos { offset: at, .. }, fetched_to, read_back_to, .. } = self.readers[id];
        let (buffer, reach) = (&self.streams[stream].buffer, self.reach());
        for (start, reference) in buffer.references_within(at.max(read_back_to)..at + reach) {
            self.shelf.read_back(reference.name, stream);
            self.readers[id].read_back_to = start + reference.span.length;
        }
        let to = at + self.shared_window(stream);
        let mut searched_to = self.streams[stream].head.offset;
        for (start, reference) in buffer.references_from(at.max(fetched_to)) {
            if start >= to && !reference.shared && !self.streams[stream].hoarded {
                searched_to = start;
                break;
            }
            self.shelf.fetch_ahead(reference.name);
        }
        self.readers[id].fetched_to = searched_to;
    }

    /// For a check inside a chunk: whether its bytes are at hand. If not, the stream is served again when they are.
    pub(super) fn awaits_chunk_at(&mut self, id: StreamId, offset: u64) -> bool {
        let Found::Cells(cells, at) = self.streams[id].buffer.find(offset) else { return false };
        matches!(&cells[at].part, Part::Far(reference) if self.shelf.want(reference.name, id).is_none())
    }

    /// Whether a reader has yet to read some of the stream whose bytes are only on other engines.
    pub fn is_at_risk(&self, id: StreamId) -> bool {
        self.streams[id].buffer.references_from(0).any(|(_, reference)| self.shelf.is_at_risk(reference.name))
    }

    /// Whether another engine may still come for something that this one holds or has lent.
    pub fn is_needed(&self) -> bool {
        self.shelf.is_needed()
    }

    /// This engine is in a pool, so shared chunks are kept for its later items.
    pub fn expect_items(&mut self) {
        self.shelf.expect_items();
    }

    pub fn close(&mut self, is_place_wanted: bool) {
        self.shelf.close(is_place_wanted);
    }

    pub fn recall(&mut self) {
        self.shelf.recall(true);
    }

    pub fn add_child(&mut self, peer: Peer) {
        self.shelf.add_child(peer);
    }

    /// `seen` is the run's own figure. The user's counts too, if it is shorter.
    pub fn set_engine_life(&mut self, seen: Option<Time>) {
        self.shelf.set_engine_life(seen.into_iter().chain(self.machine_life).min());
    }

    /// Whether [`Self::review_cover`] is.
    pub fn is_cover_due(&self) -> bool {
        self.shelf.is_cover_due()
    }

    pub fn review_cover(&mut self, stake: Stake) {
        self.shelf.review_cover(stake);
    }

    pub fn on_gone(&mut self, engine: EngineId) {
        self.shelf.on_gone(engine);
        self.follow_shelf();
    }

    pub fn on_silent(&mut self, engine: EngineId) {
        self.shelf.on_silent(engine);
    }

    pub fn on_notes(&mut self, from: Peer, notes: Vec<Note>) {
        notes.into_iter().for_each(|note| self.shelf.on_note(from, note));
        self.follow_shelf();
        self.serve_shelf();
    }

    pub fn on_chunks(&mut self, from: Peer, portions: Vec<Portion>, pieces: Vec<Piece>) {
        let taken = self.shelf.on_chunks(from, portions, pieces, &mut self.digests);
        self.events.extend(taken.err().map(|why| Event::Refused(from, why)));
        self.follow_shelf();
    }

    pub fn tick(&mut self) {
        self.serve_crowds();
        self.shelf.tick();
        self.serve_shelf();
    }

    pub fn has_shelf_work(&self) -> bool {
        self.shelf.has_work()
    }

    pub(super) fn note_chunk(&mut self, id: StreamId, name: ChunkName) {
        if self.streams[id].is_endless {
            self.shelf.let_expire(name);
        }
    }

    pub fn serve_shelf(&mut self) {
        self.shelf.drop_expired();
        while (self.shelf.has_excess_cache() || self.spooled_bytes() > self.spool_quota() / 2)
            && self.shelf.evict(false)
        {}
        self.shelf.set_has_room(!self.is_at_quota(), !self.is_half_full());
        self.shelf.work(&mut self.outbox, self.usage.memory, !self.spool.is_idle());
        self.follow_shelf();
    }

    /// It must come after every call that may void a chunk, before any stream is read.
    pub(super) fn follow_shelf(&mut self) {
        let (mut has_voided, mut has_overflowed, mut has_taken) = (false, false, false);
        let missed_before = self.missed.len();
        for news in self.shelf.take_news() {
            match news {
                News::Arrived(stream) => self.touch(stream),
                News::Voided => has_voided = true,
                News::Missed(name) => self.missed.push(name),
                News::Overflowed => has_overflowed = true,
                News::Taken => has_taken = true,
                News::Claimed(engine) => self.events.push_back(Event::Claimed(engine)),
            }
        }
        // There would be no more room for them the next time.
        if has_overflowed {
            self.missed.truncate(missed_before);
        }
        self.events.extend((self.missed.len() > missed_before).then_some(Event::Missed));
        if has_voided {
            let lending = self.streams.iter().filter(|(_, stream)| stream.buffer.has_references()).map(|(id, _)| id);
            lending.collect::<Vec<_>>().into_iter().for_each(|id| self.drop_void(id, has_overflowed));
        }
        self.events.extend(has_taken.then_some(Event::Fetched));
        self.account_shelf();
    }

    /// What is void leaves a gap. An inbound stream asks for it again at once, and keeps what came before.
    fn drop_void(&mut self, id: StreamId, has_overflowed: bool) {
        let pin = self.pin(id);
        let stream = &mut self.streams[id];
        let dropped = stream.buffer.drop_references(|name| !self.shelf.contains(name));
        if dropped.is_empty() {
            return;
        }
        let is_flowing = stream.inbound.as_ref().is_some_and(|inbound| inbound.channel.is_some());
        let unread = dropped.into_iter().find(|gap| gap.end.offset > pin).map(|gap| gap.start);
        stream.stall.overflows += u32::from(has_overflowed && unread.is_some());
        self.events.extend((unread.is_some() && stream.inbound.is_none()).then_some(Event::Holed(id)));
        if let Some(start) = unread.filter(|_| is_flowing) {
            self.close_channel(id);
            self.truncate(id, self.streams[id].marks.stamp(start));
        }
        self.account(id);
        self.touch(id);
    }

    /// Spills the next chunks, if they have been read or `even_unread`.
    pub(super) fn write_shelf_page(&mut self, even_unread: bool) -> bool {
        let Some((bytes, _)) = self.shelf.next_page().filter(|&(_, is_read)| is_read || even_unread) else {
            return false;
        };
        if !self.begin_write(bytes) {
            return false;
        }
        let page = self.outbox.new_id();
        self.outbox.act(Action::WritePage { page, pieces: self.shelf.begin_page(page) });
        true
    }
}
