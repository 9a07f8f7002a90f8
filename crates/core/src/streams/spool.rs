//! Moves pipes' data between memory and disk, a page at a time.
//!
//! The spool is a cache. A page that is lost, damaged or evicted leaves a gap, and a reader that reaches a gap has
//! the data made again. Pages that every reader has passed are evicted first.

use super::buffer::Cell;
use super::{Mode, PipeId, Streams};
use crate::{Action, Time};
use offshoot_graph::Piece;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const PAGE_BYTES_MIN: u64 = 32 << 10;
const BUFFER_BYTES_A_PAGE: u64 = 4 << 10;
const WRITES_MAX: usize = 4;
/// After a failed write the quota is what was in use, until it is worth trying for more.
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(10);
/// A page that was read back stays this long under pressure, so that its reader can get room to use it.
const LOADED_PATIENCE: Duration = Duration::from_millis(200);
/// A reader that is further behind than this has no use for older boundaries.
const PASSED_BOUNDARIES_MAX: usize = 64;

#[derive(Debug)]
struct Record {
    /// `None` once it is dropped, while a write or a read is still under way.
    pipe: Option<PipeId>,
    start: u64,
    bytes: u64,
    busy: bool,
}

#[derive(Debug, Default)]
pub(super) struct Spool {
    pages: BTreeMap<u64, Record>,
    /// Pages that a buffer has just let go of.
    pub(super) dropped: Vec<u64>,
    pub bytes: u64,
    writes: usize,
    writing_bytes: u64,
    loading_bytes: u64,
    /// Pipes whose reads wait for memory.
    waiting: Vec<PipeId>,
    /// Whether the last page that it tried to write was over the quota.
    refused: bool,
    /// A lower quota, and when it was set.
    disk_full: Option<(u64, Time)>,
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
}

impl Streams {
    pub fn spool_quota(&self) -> u64 {
        let lowered = self.spool.disk_full.filter(|&(_, since)| self.now < since + FULL_DISK_PATIENCE);
        lowered.map_or(self.limits.spool_bytes, |(quota, _)| quota)
    }

    /// Whether the next page may not fit.
    pub fn is_at_quota(&self) -> bool {
        self.spool.refused || self.spool.bytes + self.limits.page_bytes > self.spool_quota()
    }

    /// Lets go of what no reader needs.
    pub(super) fn trim(&mut self, id: PipeId) {
        let pin = self.pin(id);
        let retained_from = self.retained_from(&self.pipes[id]);
        let pipe = &mut self.pipes[id];
        let kept_from = retained_from.filter(|_| pipe.stall.overflows == 0);
        if kept_from != Some(0) && pipe.head.offset > self.limits.whole_bytes_max {
            pipe.buffer.trim(kept_from.map_or(pin, |from| from.min(pin)), &mut self.spool.dropped);
        }
        while pipe.boundaries.get(PASSED_BOUNDARIES_MAX).is_some_and(|boundary| boundary.offset < pin) {
            pipe.boundaries.pop_front();
        }
        self.drop_pages();
        self.unload_pages(id, false);
    }

    /// Frees the memory of saved pages: all of them, or those that no reader is in or just before.
    fn unload_pages(&mut self, id: PipeId, all: bool) {
        let pipe = &mut self.pipes[id];
        let reach = self.limits.page_bytes * 2;
        pipe.loaded.retain(|&start| {
            let pages = &pipe.buffer.pages;
            let Ok(at) = pages.binary_search_by_key(&start, |page| page.start.offset) else { return false };
            let near = start.saturating_sub(reach)..pages[at].end.offset;
            let mut readers = pipe.readers.iter().map(|&reader| &self.readers[reader]);
            let used = !all && readers.any(|reader| reader.mode == Mode::Active && near.contains(&reader.pos.offset));
            if !used && pages[at].saved {
                pipe.buffer.unload(at);
            }
            used
        });
    }

    pub(super) fn drop_pages(&mut self) {
        while let Some(page) = self.spool.dropped.pop() {
            match self.spool.pages.get_mut(&page) {
                Some(record) if record.busy => record.pipe = None,
                Some(_) => self.free_page(page),
                None => {}
            }
        }
    }

    fn free_page(&mut self, page: u64) {
        self.spool.bytes -= self.spool.pages.remove(&page).expect("the page exists").bytes;
        (self.spool.fruitless_at, self.spool.refused) = (None, false);
        self.outbox.act(Action::DropPage { page });
    }

    /// Makes room in memory, if it is filling up.
    pub fn spill(&mut self) {
        let (buffer, page_bytes) = (self.limits.buffer_bytes, self.limits.page_bytes);
        let threshold = self.spill_memory();
        while self.usage.memory.saturating_sub(self.spool.writing_bytes) > threshold && !self.spool.is_saturated() {
            let memory = self.usage.memory;
            if self.spool.fruitless_at.is_some_and(|at| memory.abs_diff(at) < page_bytes) {
                return;
            }
            let pressed = memory.saturating_sub(self.spool.writing_bytes) >= buffer / 8 * 7;
            let progress = self.unload_some(LOADED_PATIENCE) || self.write_page(pressed) || self.evict();
            self.spool.fruitless_at = (!progress).then_some(memory);
        }
    }

    fn write_page(&mut self, pressed: bool) -> bool {
        let limits = &self.limits;
        let candidates = self.pipes.iter().filter(|(_, pipe)| {
            let waits_long =
                self.retained_from(pipe).is_some() || pipe.eager || pipe.stall.draining || pipe.head.ended();
            pipe.buffer.loose_bytes > if pipe.stall.draining { 0 } else { limits.whole_bytes_max }
                && (pressed || waits_long || pipe.usage.unread > pipe.window)
        });
        let Some((id, _)) = candidates.max_by_key(|(_, pipe)| pipe.buffer.loose_bytes) else { return false };
        // With many readers, each can only use a window's worth of a page before another needs the memory. But the
        // index of pages must stay a small part of the buffer.
        let for_index = self.spool.bytes / (limits.buffer_bytes / BUFFER_BYTES_A_PAGE).max(1);
        let page_bytes = self.share().max(PAGE_BYTES_MIN).max(for_index).min(limits.page_bytes);
        self.spool.refused = self.spool.bytes + self.pipes[id].buffer.next_page_bytes(page_bytes) > self.spool_quota();
        if self.spool.refused {
            return false;
        }
        let page = self.outbox.new_id();
        let buffer = &mut self.pipes[id].buffer;
        let pieces = buffer.begin_page(page, page_bytes);
        let start = buffer.pages.back().expect("it was just added").start.offset;
        let bytes = pieces.iter().map(|piece| piece.size() as u64).sum();
        self.spool.pages.insert(page, Record { pipe: Some(id), start, bytes, busy: true });
        self.spool.bytes += bytes;
        self.spool.writing_bytes += bytes;
        self.spool.writes += 1;
        self.outbox.act(Action::WritePage { page, pieces });
        true
    }

    /// Frees the saved pages of the pipe that has had them longest, if that is at least `age`.
    fn unload_some(&mut self, age: Duration) -> bool {
        let loaded = self.pipes.iter().filter(|(_, pipe)| !pipe.loaded.is_empty() && self.now >= pipe.loaded_at + age);
        let Some((id, _)) = loaded.filter(|(_, pipe)| !pipe.queued).min_by_key(|(_, pipe)| pipe.loaded_at) else {
            return false;
        };
        self.unload_pages(id, true);
        self.account(id);
        true
    }

    /// At the quota: drops the oldest data of the pipe that retains the most behind its readers.
    fn evict(&mut self) -> bool {
        if !self.is_at_quota() {
            return false;
        }
        let limits = &self.limits;
        let passed = |id: PipeId| {
            let pipe = &self.pipes[id];
            let oldest =
                pipe.buffer.oldest_end().filter(|_| !pipe.is_block() && pipe.head.offset > limits.whole_bytes_max)?;
            Some((self.pin(id).min(pipe.head.offset).checked_sub(oldest)?, id, oldest))
        };
        let Some((_, id, oldest)) = self.pipes.keys().filter_map(passed).max() else { return false };
        self.pipes[id].buffer.trim(oldest, &mut self.spool.dropped);
        self.drop_pages();
        self.account(id);
        true
    }

    /// Ends a write or a read. Gives the page's pipe and its place there, unless it was dropped meanwhile.
    fn page_is_idle(&mut self, page: u64) -> Option<(PipeId, usize)> {
        let record = self.spool.pages.get_mut(&page)?;
        record.busy = false;
        let Some(id) = record.pipe else {
            self.free_page(page);
            return None;
        };
        let start = record.start;
        let at = self.pipes[id].buffer.pages.partition_point(|other| other.start.offset < start);
        self.touch(id);
        Some((id, at))
    }

    pub fn on_page_written(&mut self, page: u64, saved: bool) {
        self.spool.writes -= 1;
        self.spool.writing_bytes -= self.spool.pages[&page].bytes;
        self.spool.fruitless_at = None;
        if let Some((id, at)) = self.page_is_idle(page) {
            let pipe = &mut self.pipes[id];
            pipe.buffer.pages[at].saved = saved;
            if saved {
                pipe.loaded.push(pipe.buffer.pages[at].start.offset);
            } else {
                if at + 1 == pipe.buffer.pages.len() {
                    pipe.buffer.undo_page();
                }
                self.free_page(page);
            }
        }
        if !saved {
            self.spool.disk_full = Some((self.spool.bytes.min(self.spool_quota()), self.now));
        }
        // Producers that wait for memory may go on.
        for at in 0..self.blocked.len() {
            if self
                .pipes
                .get(self.blocked[at])
                .is_some_and(|pipe| pipe.eager || self.retained_from(pipe).is_some() || pipe.stall.draining)
            {
                self.touch(self.blocked[at]);
            }
        }
    }

    /// Pages that are read back get a quarter of the buffer. What is sent from them takes as much again.
    fn has_room_for_page(&self) -> bool {
        let (buffer, coming) = (self.limits.buffer_bytes, self.spool.loading_bytes + self.limits.page_bytes);
        self.usage.paged + coming <= buffer / 4 && self.usage.memory + coming <= buffer
    }

    pub(super) fn load_page(&mut self, id: PipeId, at: usize) {
        if self.pipes[id].buffer.pages[at].loading {
            return;
        }
        while self.spool.loading_bytes == 0 && !self.has_room_for_page() && self.unload_some(Duration::ZERO) {}
        let has_room = self.has_room_for_page();
        let page = &mut self.pipes[id].buffer.pages[at];
        let record = self.spool.pages.get_mut(&page.id).expect("a saved page has a record");
        if self.spool.loading_bytes > 0 && !has_room {
            if !self.spool.waiting.contains(&id) {
                self.spool.waiting.push(id);
            }
            return;
        }
        (page.loading, record.busy) = (true, true);
        self.spool.loading_bytes += record.bytes.max(1);
        let page = page.id;
        self.outbox.act(Action::ReadPage { page });
    }

    /// Starts reading the page after the one that holds `offset`, if there is memory to spare.
    pub(super) fn prefetch(&mut self, id: PipeId, offset: u64) {
        let pages = &self.pipes[id].buffer.pages;
        let next = pages.partition_point(|page| page.start.offset <= offset);
        if self.has_room_for_page() && pages.get(next).is_some_and(|page| page.cells.is_none()) {
            self.load_page(id, next);
        }
    }

    pub fn on_page_read(&mut self, page: u64, pieces: Option<Vec<Piece>>) {
        self.spool.loading_bytes -= self.spool.pages[&page].bytes.max(1);
        let place = self.page_is_idle(page);
        std::mem::take(&mut self.spool.waiting).into_iter().for_each(|id| self.touch(id));
        let Some((id, at)) = place else { return };
        let pipe = &mut self.pipes[id];
        let page = &mut pipe.buffer.pages[at];
        page.loading = false;
        let mut end = page.start;
        let cell = |piece| {
            let after = end.after_in(pipe.file_form, &piece);
            Cell { start: std::mem::replace(&mut end, after), end: after, piece }
        };
        let cells: VecDeque<Cell> = pieces.into_iter().flatten().map(cell).collect();
        if end == page.end || end.offset > page.end.offset {
            pipe.loaded.push(page.start.offset);
            pipe.loaded_at = self.now;
            pipe.buffer.load(at, cells);
        } else {
            self.spool.dropped.push(pipe.buffer.remove_page(at));
            self.drop_pages();
        }
        self.account(id);
    }
}
