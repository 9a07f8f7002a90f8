//! Moves streams' data between memory and disk, a page at a time.
//!
//! The spool is a cache. A page that is lost, damaged or evicted leaves a gap, and a reader that reaches a gap has
//! the data made again. Pages that every reader has passed are evicted first.

use super::loading::Loads;
use super::stream::{Deposit, Stream};
use super::windows::Usage;
use super::{Mode, StreamId, Streams};
use crate::{Action, Limits, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const PAGE_BYTES_MIN: u64 = 32 << 10;
const BUFFER_BYTES_A_PAGE: u64 = 4 << 10;
/// Each page's entries take a few hundred bytes, and hundreds of streams can only write small pages. An engine keeps one
/// such page for this much of its memory.
const MEMORY_BYTES_A_SMALL_PAGE: u64 = 8 << 10;
const INDEX_BYTES_A_PAGE: u64 = 384;
const WRITES_MAX: usize = 4;
/// After a failed write the quota is what was in use, until it is worth trying for more.
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(10);
/// A page that was read back stays this long under pressure, so that its reader can get room to use it.
const LOADED_PATIENCE: Duration = Duration::from_millis(200);
/// A reader that is further behind than this has no use for older barriers.
const PASSED_BARRIERS_MAX: usize = 64;

#[derive(Debug)]
struct Record {
    /// The last to write or read it. `None` once it is dropped, while that is still under way.
    stream: Option<StreamId>,
    /// How many [editions](super::editions) have it too.
    sharers: u32,
    start: u64,
    bytes: u64,
    busy: bool,
}

#[derive(Debug, Default)]
pub(super) struct Spool {
    pages: BTreeMap<u64, Record>,
    /// Pages that a buffer has just let go of.
    pub(super) dropped: Vec<u64>,
    /// In the pages of streams.
    bytes: u64,
    writes: usize,
    writing_bytes: u64,
    pub(super) loads: Loads,
    /// The streams that have enough to spill, by how much, and those that have pages in memory.
    spillable: BTreeSet<(u64, StreamId)>,
    paged: BTreeSet<StreamId>,
    /// Streams whose reads wait for memory.
    waiting: Vec<StreamId>,
    /// Whether the last page that it tried to write was over the quota.
    refused: bool,
    /// A lower quota, and when it was set.
    disk_full: Option<(u64, Time)>,
    /// What its disk had free after the last write, if that is known.
    free_disk_bytes: Option<u64>,
    /// The engine's memory when it last found nothing to spill.
    pub(super) fruitless_at: Option<u64>,
}

impl Spool {
    pub(super) fn is_idle(&self) -> bool {
        self.writes == 0
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.writes == WRITES_MAX
    }

    pub(super) fn note_usage(&mut self, id: StreamId, old: Usage, new: Usage) {
        if old.spillable != new.spillable {
            self.spillable.remove(&(old.spillable, id));
            self.spillable.extend((new.spillable > 0).then_some((new.spillable, id)));
        }
        match (old.paged, new.paged) {
            (0, 1..) => _ = self.paged.insert(id),
            (1.., 0) => _ = self.paged.remove(&id),
            _ => {}
        }
    }

    pub(super) fn begin_read(&mut self, page: u64, id: StreamId) {
        let record = self.pages.get_mut(&page).expect("a saved page has a record");
        (record.stream, record.busy) = (Some(id), true);
    }

    pub(super) fn is_busy(&self, page: u64) -> bool {
        self.pages[&page].busy
    }

    /// One more buffer has the saved page.
    pub(super) fn share(&mut self, page: u64) -> u64 {
        self.pages.get_mut(&page).expect("a saved page has a record").sharers += 1;
        page
    }

    /// Has the stream served again when a page has been written or read.
    pub(super) fn wait_for_memory(&mut self, id: StreamId) {
        if !self.waiting.contains(&id) {
            self.waiting.push(id);
        }
    }
}

impl Stream {
    pub(super) fn spillable_bytes(&self, limits: &Limits) -> u64 {
        let (bytes, is_pinned) = (self.buffer.loose_bytes, self.is_block() && self.is_small(0));
        if !is_pinned && (self.stall.draining || bytes > limits.whole_bytes_max) { bytes } else { 0 }
    }
}

impl Streams {
    pub fn spool_quota(&self) -> u64 {
        let lowered = self.spool.disk_full.filter(|&(_, since)| self.now < since + FULL_DISK_PATIENCE);
        let quota = lowered.map_or(self.limits.spool_bytes.saturating_add(self.excused_bytes()), |(quota, _)| quota);
        self.indexable_bytes().map_or(quota, |most| most.min(quota))
    }

    /// Once the index is large, how much the spool can hold before that leaves other work too little memory.
    fn indexable_bytes(&self) -> Option<u64> {
        let index = Some(self.page_index_bytes()).filter(|&bytes| bytes > 0)?;
        let pages_left = (self.limits.held_bytes_max / 4 * 3).saturating_sub(index) / INDEX_BYTES_A_PAGE;
        Some(self.spooled_bytes().saturating_add(pages_left.saturating_mul(self.limits.page_bytes)))
    }

    pub(super) fn spooled_bytes(&self) -> u64 {
        self.spool.bytes + self.shelf.spooled_bytes()
    }

    /// Counts a write that is about to start, unless it would pass the quota.
    pub(super) fn begin_write(&mut self, bytes: u64) -> bool {
        // A page of references has no bytes, but a full disk refuses it too.
        self.spool.refused = self.spooled_bytes() + bytes.max(1) > self.spool_quota();
        if !self.spool.refused {
            (self.spool.writes, self.spool.writing_bytes) = (self.spool.writes + 1, self.spool.writing_bytes + bytes);
        }
        !self.spool.refused
    }

    /// The shelf has dropped pages.
    pub(super) fn note_room(&mut self) {
        (self.spool.fruitless_at, self.spool.refused) = (None, false);
    }

    /// Whether the next page may not fit.
    pub fn is_at_quota(&self) -> bool {
        self.spool.refused || self.spooled_bytes() + self.limits.page_bytes > self.spool_quota()
    }

    pub fn is_half_full(&self) -> bool {
        self.spool.refused || self.spooled_bytes() >= self.spool_quota() / 2
    }

    pub fn note_free_disk(&mut self, bytes: u64) {
        self.spool.free_disk_bytes = Some(bytes);
    }

    /// Whether the spool has as much as is still free on its disk, which may be far less than the quota.
    pub fn has_half_of_disk(&self) -> bool {
        self.spool.free_disk_bytes.is_some_and(|free| self.spooled_bytes() >= free)
    }

    /// Whether its disk has refused a page so lately that this may be why a reader lost its data.
    pub fn has_filled_disk(&self) -> bool {
        self.spool.disk_full.is_some_and(|(_, since)| self.now < since + FULL_DISK_PATIENCE * 3)
    }

    /// Lets go of what no reader needs.
    pub(super) fn trim(&mut self, id: StreamId) {
        self.abandon_late_sharers(id);
        self.streams[id].review_pace(self.now, &self.limits);
        let pin = self.pin(id);
        let retained_from = self.retained_from(&self.streams[id]);
        let stream = &mut self.streams[id];
        stream.buffer.pass(pin.min(stream.head.offset));
        let kept_from = retained_from.filter(|_| stream.stall.overflows == 0).map(|from| from.max(stream.needed_from));
        if stream.deposit == Deposit::Kept && stream.stall.overflows > 0 {
            stream.deposit = Deposit::Spoiled;
        }
        if kept_from != Some(0) && stream.head.offset > self.limits.whole_bytes_max {
            stream.buffer.trim(kept_from.map_or(pin, |from| from.min(pin)), &mut self.spool.dropped);
        }
        while stream.barriers.get(PASSED_BARRIERS_MAX).is_some_and(|barrier| barrier.offset < pin) {
            stream.barriers.pop_front();
        }
        self.drop_pages();
        self.unload_pages(id, false);
    }

    /// What is before this offset is no longer kept in case of a loss.
    pub fn retain_only_from(&mut self, id: StreamId, offset: u64) {
        if !self.streams[id].is_block() {
            self.streams[id].needed_from = offset;
            self.touch(id);
        }
    }

    /// Lets go of all that names uploads, if this stream does. Some have expired, so a replay must make them again.
    pub fn drop_perished(&mut self, id: StreamId) {
        if !self.streams[id].may_name_uploads() {
            return;
        }
        for id in Vec::from_iter(self.streams.iter().filter(|(_, stream)| stream.may_name_uploads()).map(|(id, _)| id))
        {
            let stream = &mut self.streams[id];
            stream.buffer.trim(stream.head.offset, &mut self.spool.dropped);
            stream.has_perished = stream.inbound.is_some();
            self.account(id);
            self.touch(id);
        }
        self.drop_pages();
    }

    /// How far ahead of a reader a page is read, and kept in memory.
    pub(super) fn reach(&self) -> u64 {
        self.limits.page_bytes * 2
    }

    /// Frees the memory of saved pages: all of them, or those that no reader is in or just before.
    fn unload_pages(&mut self, id: StreamId, all: bool) {
        let reach = self.reach();
        let stream = &mut self.streams[id];
        stream.loaded.retain(|&start| {
            let pages = &stream.buffer.pages;
            let Ok(at) = pages.binary_search_by_key(&start, |page| page.start.offset) else { return false };
            let near = start.saturating_sub(reach)..pages[at].end.offset;
            let mut readers = stream.readers.iter().map(|&reader| &self.readers[reader]);
            let used = !all && readers.any(|reader| reader.mode == Mode::Active && near.contains(&reader.pos.offset));
            if !used && pages[at].saved {
                stream.buffer.unload(at);
            }
            used
        });
    }

    pub(super) fn drop_pages(&mut self) {
        while let Some(page) = self.spool.dropped.pop() {
            match self.spool.pages.get_mut(&page) {
                Some(record) if record.sharers > 0 => record.sharers -= 1,
                Some(record) if record.busy => record.stream = None,
                Some(_) => self.free_page(page),
                None => {}
            }
        }
    }

    fn free_page(&mut self, page: u64) {
        self.spool.bytes -= self.spool.pages.remove(&page).expect("the page exists").bytes;
        (self.spool.fruitless_at, self.spool.refused) = (None, false);
        self.outbox.drop_page(page);
    }

    /// Spills, if the memory is filling up, and lets in what has waited for that.
    pub fn spill(&mut self) {
        self.make_room();
        self.admit_large_values();
    }

    fn make_room(&mut self) {
        let (buffer, page_bytes) = (self.limits.buffer_bytes, self.limits.page_bytes);
        let threshold = self.spill_memory();
        while self.usage.memory.saturating_sub(self.spool.writing_bytes) > threshold && !self.spool.is_saturated() {
            let memory = self.usage.memory;
            if self.spool.fruitless_at.is_some_and(|at| memory.abs_diff(at) < page_bytes) {
                return;
            }
            let pressed = memory.saturating_sub(self.spool.writing_bytes) >= buffer / 8 * 7;
            let progress = self.unload_some(LOADED_PATIENCE)
                || self.shelf.unload_one(LOADED_PATIENCE)
                || self.shelf.drop_spent()
                || self.write_shelf_page(false)
                || self.evict_for_index()
                || self.write_page(pressed)
                || self.write_shelf_page(true)
                || (self.is_at_quota() && self.shelf.evict(false))
                || (self.is_at_quota() && self.evict_for_quota())
                || (self.is_at_quota() && self.shelf.evict(true));
            self.shelf.drop_pages(&mut self.outbox);
            self.follow_shelf();
            self.spool.fruitless_at = (!progress).then_some(memory);
        }
    }

    pub fn mark_only_copy(&mut self, id: StreamId) {
        self.streams[id].is_only_copy = true;
    }

    pub fn is_only_copy(&self, id: StreamId) -> bool {
        self.streams[id].is_only_copy
    }

    fn write_page(&mut self, pressed: bool) -> bool {
        let limits = &self.limits;
        let may_write = |&id: &StreamId| {
            let stream = &self.streams[id];
            let waits_long =
                || self.retained_from(stream).is_some() || stream.eager || stream.stall.draining || stream.head.ended();
            stream.spillable_bytes(limits) > 0
                && (pressed || waits_long() || stream.usage.unread > stream.window)
                && !(stream.is_only_copy && stream.buffer.next_page_end(limits.page_bytes) > self.pin(id))
        };
        let Some(id) = self.spool.spillable.iter().rev().map(|&(_, id)| id).find(may_write) else { return false };
        // With many readers, each can only use a window's worth of a page before another needs the memory. But the
        // index of pages must stay a small part of the buffer.
        let for_index = self.spool.bytes / (limits.buffer_bytes / BUFFER_BYTES_A_PAGE).max(1);
        let page_bytes = self.share().max(PAGE_BYTES_MIN).max(for_index).min(limits.page_bytes);
        if !self.begin_write(self.streams[id].buffer.next_page_bytes(page_bytes)) {
            return false;
        }
        let page = self.outbox.new_id();
        let buffer = &mut self.streams[id].buffer;
        let pieces = buffer.begin_page(page, page_bytes);
        let start = buffer.pages.back().expect("it was just added").start.offset;
        let bytes = pieces.iter().map(|piece| piece.size() as u64).sum();
        self.spool.pages.insert(page, Record { stream: Some(id), sharers: 0, start, bytes, busy: true });
        self.spool.bytes += bytes;
        self.outbox.act(Action::WritePage { page, pieces });
        self.account(id);
        true
    }

    /// Frees the saved pages of the stream that has had them longest, if that is at least `age`.
    pub(super) fn unload_some(&mut self, age: Duration) -> bool {
        let paged = self.spool.paged.iter().map(|&id| (id, &self.streams[id]));
        let loaded = paged.filter(|(_, stream)| !stream.loaded.is_empty() && self.now >= stream.loaded_at + age);
        let Some((id, _)) = loaded.filter(|(_, stream)| !stream.queued).min_by_key(|(_, stream)| stream.loaded_at)
        else {
            return false;
        };
        self.unload_pages(id, true);
        self.account(id);
        true
    }

    /// Of pages, catalogues and barriers.
    pub fn index_bytes(&self) -> u64 {
        self.page_index_bytes() + self.usage.indexes + self.usage.barriers
    }

    /// What the index takes for the pages beyond those that any engine's memory allows for.
    fn page_index_bytes(&self) -> u64 {
        let allowed_for = self.limits.resident_bytes / MEMORY_BYTES_A_SMALL_PAGE;
        (self.spool.pages.len() as u64).saturating_sub(allowed_for) * INDEX_BYTES_A_PAGE
    }

    /// Keeps the index of pages small, at the cost of what is only retained in case an engine is lost.
    fn evict_for_index(&mut self) -> bool {
        let limits = &self.limits;
        let large_pages = (self.spool.bytes / limits.page_bytes).min(limits.work_bytes / 2 / INDEX_BYTES_A_PAGE);
        let pages_max = large_pages + limits.resident_bytes / MEMORY_BYTES_A_SMALL_PAGE;
        self.spool.pages.len() as u64 > pages_max
            && self.evict(|stream| stream.deposit == Deposit::None && !stream.buffer.pages.is_empty())
    }

    /// A run may end for want of what is kept for a reader's turn, so that stays until a page really doesn't fit.
    fn evict_for_quota(&mut self) -> bool {
        let is_full = self.spool.refused;
        self.evict(|stream| is_full || stream.deposit != Deposit::Kept)
    }

    /// Drops the oldest data of the stream that retains the most behind its readers.
    fn evict(&mut self, may_lose: impl Fn(&Stream) -> bool) -> bool {
        let limits = &self.limits;
        let passed = |id: StreamId| {
            let stream = Some(&self.streams[id]).filter(|stream| may_lose(stream))?;
            let oldest = stream
                .buffer
                .oldest_end()
                .filter(|_| !stream.is_block() && stream.head.offset > limits.whole_bytes_max)?;
            Some((self.pin(id).min(stream.head.offset).checked_sub(oldest)?, id, oldest))
        };
        let Some((_, id, oldest)) = self.streams.keys().filter_map(passed).max() else { return false };
        let stream = &mut self.streams[id];
        stream.buffer.trim(oldest, &mut self.spool.dropped);
        if stream.deposit == Deposit::Kept {
            stream.deposit = Deposit::Spoiled;
        }
        self.drop_pages();
        self.account(id);
        true
    }

    /// Ends a write or a read. Gives the page's stream and its place there, unless it was dropped meanwhile.
    pub(super) fn page_is_idle(&mut self, page: u64) -> Option<(StreamId, usize)> {
        let record = self.spool.pages.get_mut(&page)?;
        record.busy = false;
        let Some(id) = record.stream else {
            self.free_page(page);
            return None;
        };
        let start = record.start;
        let pages = &self.streams.get(id)?.buffer.pages;
        let at = pages.partition_point(|other| other.start.offset < start);
        pages.get(at).filter(|it| it.id == page)?;
        self.touch(id);
        Some((id, at))
    }

    pub(super) fn wake_waiting(&mut self) {
        std::mem::take(&mut self.spool.waiting).into_iter().for_each(|id| self.touch(id));
    }

    pub fn on_page_written(&mut self, page: u64, saved: bool) {
        self.spool.writes -= 1;
        let is_shelfs = self.shelf.has_page(page);
        self.spool.writing_bytes -=
            if is_shelfs { self.shelf.on_page_written(page, saved) } else { self.spool.pages[&page].bytes };
        self.wake_waiting();
        self.serve_shelf();
        self.spool.fruitless_at = None;
        if let Some((id, at)) = self.page_is_idle(page) {
            let stream = &mut self.streams[id];
            stream.buffer.pages[at].saved = saved;
            if saved {
                stream.loaded.push(stream.buffer.pages[at].start.offset);
            } else {
                if at + 1 == stream.buffer.pages.len() {
                    stream.buffer.undo_page();
                }
                self.free_page(page);
            }
        }
        if !saved {
            self.spool.disk_full = Some((self.spooled_bytes().min(self.spool_quota()), self.now));
        }
        // Producers that wait for memory may go on. In a storm, hundreds of others wait for their readers.
        for at in 0..self.blocked.len() {
            let id = self.blocked[at];
            if self.streams.get(id).is_some_and(|stream| !stream.queued) && self.has_got_memory(id) {
                self.touch(id);
            }
        }
    }

    fn has_got_memory(&self, id: StreamId) -> bool {
        let is_retained = || self.retained_from(&self.streams[id]).is_some();
        (self.may_run_ahead(id) || (is_retained() && self.lag(id) < self.window(id))) && !self.waits_for_spool(id)
    }
}
