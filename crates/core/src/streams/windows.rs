//! The streams' part of the memory budget: how far each producer may run ahead of its readers.
//!
//! Connections that are flowing share half of the buffer equally. The rest holds data that is retained, or drained
//! ahead of its reader, on its way to the spool. When the buffer is full every window shrinks to the reserved
//! minimum, which is never refused, so that one connection can't starve another.

use super::{Check, Mode, Reader, StreamId, Streams};
use crate::{Limits, Time};

/// Enough to keep the threads on both sides of a hop busy, unless its round trip is long.
const FIRST_WINDOW_CHUNKS: u64 = 8;

/// A stream that has come this many times as fast as a fleeting one, for this many first windows, gets two of them. It has
/// several connections and threads to keep busy, and what more it holds takes only milliseconds to send.
const FAST_FACTOR: u64 = 4;

/// No window is wider than this rate needs. A wider one only leaves the cache, and has more to redo after a death.
const LINK_BYTES_A_SECOND_MAX: f64 = 4e9;
/// Hand-offs that wait for an engine count as flowing, or the first to start would take windows that can't be taken
/// back. Many more than this must be waiting for capacity, and won't start together.
const PENDING_SHARES_MAX: u64 = 512;
/// However small the shares, this engine's producers divide one of these parts of the free buffer for their chunks.
const CHUNKS_BUFFER_PARTS: u64 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    /// Bytes in memory.
    pub memory: u64,
    /// Of those, what is in pages.
    pub paged: u64,
    /// And what is in catalogues.
    pub catalogued: u64,
    /// What catalogues take outside the buffer.
    pub indexes: u64,
    /// And what barriers do, beyond those that any stream may have.
    pub barriers: u64,
    /// Bytes that a reader has yet to take, wherever they are.
    pub unread: u64,
    /// The most of those that can be in memory or in the spool, and not only references.
    pub unread_here: u64,
    /// What is in no page, if that is enough to spill.
    pub spillable: u64,
    /// Streams that take a share.
    flowing: u64,
    /// Those of them that are produced here.
    producing: u64,
}

impl Usage {
    pub(super) fn replace(&mut self, old: Self, new: Self) {
        self.memory = self.memory - old.memory + new.memory;
        self.paged = self.paged - old.paged + new.paged;
        self.catalogued = self.catalogued - old.catalogued + new.catalogued;
        self.indexes = self.indexes - old.indexes + new.indexes;
        self.barriers = self.barriers - old.barriers + new.barriers;
        self.unread = self.unread - old.unread + new.unread;
        self.unread_here = self.unread_here - old.unread_here + new.unread_here;
        self.flowing = self.flowing - old.flowing + new.flowing;
        self.producing = self.producing - old.producing + new.producing;
    }
}

impl Streams {
    /// The buffer shrinks while the rest of the engine needs its memory.
    pub fn set_buffer_bytes(&mut self, bytes: u64) {
        self.limits.buffer_bytes = self.shelf.shrink_buffer(bytes);
    }

    /// Brings the engine's totals up to date with one stream.
    pub(super) fn account(&mut self, id: StreamId) {
        let stream = &self.streams[id];
        let pulling = stream.inbound.as_ref().is_some_and(|inbound| inbound.channel.is_some());
        let serving =
            || !stream.is_block() && stream.readers.iter().any(|&reader| self.readers[reader].sender.is_some());
        let started =
            pulling || (stream.inbound.is_none() && (stream.head.offset > self.limits.window_bytes_min || serving()));
        // An edition is a copy of what has been counted, and has no producer to hold back.
        let unread = if stream.is_edition { 0 } else { self.lag(id) };
        // What is on its way to another engine is in memory, even if the stream has ended and its pages are on disk.
        let flowing = u64::from((started && !stream.head.ended()) || (unread > 0 && serving()));
        let producing = if stream.inbound.is_none() { flowing } else { 0 };
        let (catalogued, indexes) = stream.catalogue.as_ref().map_or((0, 0), |it| (it.memory(), it.index_bytes()));
        let barriers = stream.barrier_bytes();
        let spillable = stream.spillable_bytes(&self.limits);
        let (memory, paged) = (stream.buffer.memory() + catalogued, stream.buffer.paged_bytes);
        let unread = if self.excerpts.contains(&id) { unread.min(memory + paged) } else { unread };
        let unread_here = if stream.buffer.has_references() { unread.min(stream.buffer.own_bytes()) } else { unread };
        let usage =
            Usage { memory, paged, catalogued, indexes, barriers, unread, unread_here, spillable, flowing, producing };
        self.set_usage(id, usage);
        self.account_shelf();
    }

    pub(super) fn set_usage(&mut self, id: StreamId, usage: Usage) {
        let old = std::mem::replace(&mut self.streams[id].usage, usage);
        self.usage.replace(old, usage);
        self.spool.note_usage(id, old, usage);
    }

    pub(super) fn account_shelf(&mut self) {
        let usage = Usage { memory: self.shelf.memory(), ..Usage::default() };
        self.usage.replace(std::mem::replace(&mut self.shelf_usage, usage), usage);
        if std::mem::replace(&mut self.shelf_spooled, self.shelf.spooled_bytes()) > self.shelf.spooled_bytes() {
            self.note_room();
        }
    }

    /// The reader that holds the oldest data in the stream.
    pub(super) fn hindmost(&self, id: StreamId) -> Option<(super::ReaderId, &Reader)> {
        let stream = &self.streams[id];
        let pins = |reader: &Reader| match reader.mode {
            _ if reader.is_spare => false,
            Mode::Idle => false,
            Mode::Unsought | Mode::Active => !reader.abandoned,
            Mode::Stopped => stream.nondeterministic && reader.check != Check::Good,
        };
        let readers = stream.readers.iter().map(|&reader| (reader, &self.readers[reader]));
        let mut hindmost: Option<(_, &Reader)> = None;
        for (id, reader) in readers.filter(|(_, reader)| pins(reader)) {
            if hindmost.is_none_or(|(_, other)| reader.needs_from() < other.needs_from()) {
                hindmost = Some((id, reader));
            }
            // Thousands of items that have yet to begin may follow.
            if reader.needs_from() == 0 {
                break;
            }
        }
        hindmost
    }

    /// The lowest offset that some reader still needs.
    pub(super) fn pin(&self, id: StreamId) -> u64 {
        self.hindmost(id).map_or(u64::MAX, |(_, reader)| reader.needs_from())
    }

    pub(super) fn lag(&self, id: StreamId) -> u64 {
        let stream = &self.streams[id];
        stream.buffer.base().map_or(0, |base| stream.head.offset.saturating_sub(self.pin(id).max(base)))
    }

    /// Above this, data that will wait goes to the spool. If it waits for an engine that will take seconds, so there is
    /// less point in keeping it at hand, and still less when it is the tails of many streams: each may be a slice that
    /// keeps a larger allocation alive.
    pub(super) fn spill_memory(&self) -> u64 {
        let buffer = self.limits.buffer_bytes;
        if self.backlog.is_mostly_waiting { buffer / self.backlog.pending.clamp(8, 64) } else { buffer / 8 * 5 }
    }

    /// Above this, streams that run ahead wait for the spool.
    pub(super) fn run_ahead_memory(&self) -> u64 {
        self.spill_memory() + self.limits.buffer_bytes / 8
    }

    pub(super) fn first_window(&self) -> u64 {
        FIRST_WINDOW_CHUNKS * self.limits.chunk_bytes_max
    }

    pub fn share(&self) -> u64 {
        let sharers = self.usage.flowing + self.backlog.pending.min(PENDING_SHARES_MAX);
        self.limits.buffer_bytes / 2 / sharers.max(1)
    }

    /// The window that the stream would like, as far as its share allows.
    pub(super) fn shared_window(&self, id: StreamId) -> u64 {
        let limits = &self.limits;
        let full = self.usage.memory >= limits.buffer_bytes;
        let share = if full { 0 } else { self.share() };
        share.min(self.streams[id].window).min(limits.window_bytes_max).max(limits.window_bytes_min)
    }

    /// An engine that doesn't exist yet has no credit, so waiting for one costs only the minimum.
    pub(super) fn window(&self, id: StreamId) -> u64 {
        let is_late =
            |reader: &Reader| reader.mode == Mode::Unsought && !(reader.abandoned && self.streams[id].is_read_once);
        if self.counted_readers(id).any(is_late) { self.limits.window_bytes_min } else { self.shared_window(id) }
    }

    pub(super) fn chunk(&self, window: u64) -> u64 {
        let limits = &self.limits;
        (window / 2).max(limits.window_bytes_min).min(limits.chunk_bytes_max)
    }

    /// A chunk costs several messages for each engine that reads it. So many readers, which make every share small, must not
    /// also have their few inputs cut fine.
    fn chunk_to_produce(&self, id: StreamId) -> u64 {
        let Limits { buffer_bytes, chunk_bytes_max, .. } = self.limits;
        let spare = buffer_bytes.saturating_sub(self.usage.memory) / CHUNKS_BUFFER_PARTS;
        let least = self.streams[id].usage.producing * spare / self.usage.producing.max(1);
        self.chunk(self.shared_window(id)).max(least.min(chunk_bytes_max))
    }

    /// How much the stream's producer should emit now. If that is 0, it is woken when there is room.
    pub fn room(&mut self, id: StreamId) -> u64 {
        if self.streams[id].is_block() {
            return self.chunk(self.shared_window(id));
        }
        if self.waits_for_spool(id) {
            self.note_blocked(id);
            return 0;
        }
        let window = self.window(id);
        if self.lag(id) < window {
            return if window < self.shared_window(id) { self.chunk(window) } else { self.chunk_to_produce(id) };
        }
        self.note_blocked(id);
        if self.may_run_ahead(id) { self.chunk_to_produce(id) } else { 0 }
    }

    /// A command's files are asked for as it starts, before the engine that takes them has sought. The least window would
    /// then cut off the start of the first file, which is too short to be lent, and stays in its `each`'s transcript.
    pub fn room_for_files(&mut self, id: StreamId) -> u64 {
        let (room, stream) = (self.room(id), &self.streams[id]);
        let is_sent = || stream.readers.iter().any(|&reader| self.readers[reader].sender.is_some());
        if room > 0 && stream.head.offset == 0 && self.direct && is_sent() { self.chunk_to_produce(id) } else { room }
    }

    /// For an inbound stream: the offset up to which it can take data, and its window.
    pub(super) fn intake(&mut self, id: StreamId) -> (u64, u64) {
        let head = self.streams[id].head.offset;
        if self.streams[id].is_block() {
            return (u64::MAX, self.shared_window(id));
        }
        let (window, lag) = (self.window(id), self.lag(id));
        if self.waits_for_spool(id) {
            self.note_blocked(id);
            return (head, window);
        }
        if lag >= window {
            self.note_blocked(id);
        }
        if self.may_run_ahead(id) {
            let window = self.shared_window(id);
            return (head + window, window);
        }
        (head - lag + window, window)
    }

    /// Takes and gives the time and the offset from which an inbound stream's rate is measured.
    pub(super) fn widen_if_fast(&mut self, id: StreamId, lap @ (since, from): (Time, u64)) -> (Time, u64) {
        let (first, stream) = (self.first_window(), &mut self.streams[id]);
        let bytes = stream.head.offset.saturating_sub(from);
        if bytes < FAST_FACTOR * first {
            return lap;
        }
        let fast = FAST_FACTOR as f64 * self.limits.fleeting_bytes_a_second_min as f64;
        if bytes as f64 >= self.now.saturating_sub(since).as_secs_f64() * fast {
            stream.window = stream.window.max(2 * first);
        }
        (self.now, stream.head.offset)
    }

    /// The producer ran out of credit. If the readers had run out of data too, the round trip needs more window.
    pub(super) fn widen_if_starved(&mut self, id: StreamId, round_trip: Time) {
        let window = self.shared_window(id);
        if self.lag(id) < window / 2 && window < (round_trip.as_secs_f64() * LINK_BYTES_A_SECOND_MAX) as u64 {
            self.streams[id].window = self.streams[id].window.max(window * 2);
        }
    }
}
