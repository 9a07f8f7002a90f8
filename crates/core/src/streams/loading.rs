//! Reads streams' pages back from the [spool](super::spool): whole, or only the stretches that a reader will take.

use super::buffer::Stretch;
use super::{ReaderId, StreamId, Streams};
use crate::{Action, PagePart};
use offshoot_graph::Piece;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Debug)]
struct Load {
    stretches: Vec<Stretch>,
    is_partial: bool,
    bytes: u64,
}

/// The reads that are under way.
#[derive(Debug, Default)]
pub(super) struct Loads {
    by_page: BTreeMap<u64, Load>,
    bytes: u64,
}

impl Streams {
    /// Pages that are read back get a quarter of the buffer. What is sent from them takes as much again.
    fn has_room_to_load(&self, bytes: u64) -> bool {
        let (buffer, coming) = (self.limits.buffer_bytes, self.spool.loads.bytes + bytes);
        self.usage.paged + coming <= buffer / 4 && self.usage.memory + coming <= buffer
    }

    pub(super) fn load_page(&mut self, id: StreamId, at: usize) {
        let page = &self.streams[id].buffer.pages[at];
        self.load_stretches(id, at, vec![Stretch { start: page.start, end: page.end.offset }]);
    }

    /// For a reader that is in the page, or on its way to it.
    pub(super) fn load_page_for(&mut self, reader: ReaderId, at: usize) {
        let reader = &self.readers[reader];
        let (id, page) = (reader.stream, &self.streams[reader.stream].buffer.pages[at]);
        let file_end = reader.file_end.filter(|&end| (reader.pos.offset..end).contains(&page.start.offset));
        self.load_stretches(id, at, vec![Stretch { start: page.start, end: file_end.unwrap_or(page.end.offset) }]);
    }

    /// They are in order, and start in the page.
    pub(super) fn load_stretches(&mut self, id: StreamId, at: usize, mut stretches: Vec<Stretch>) {
        let page = &self.streams[id].buffer.pages[at];
        if page.loading {
            return;
        }
        // A file may start inside a parcel.
        stretches.retain(|it| it.start == page.start || page.has_piece_at(it.start.offset));
        let is_partial = stretches.first().is_none_or(|it| it.start != page.start || it.end < page.end.offset);
        let ranges = page.ranges_of(&stretches);
        let bytes = ranges.iter().map(|range| range.end - range.start).sum::<u64>().max(1);
        let room = if is_partial { bytes } else { self.limits.page_bytes };
        while self.spool.loads.bytes == 0 && !self.has_room_to_load(room) && self.unload_some(Duration::ZERO) {}
        let is_read_for_another = self.spool.is_busy(self.streams[id].buffer.pages[at].id);
        if is_read_for_another || self.spool.loads.bytes > 0 && !self.has_room_to_load(room) {
            return self.spool.wait_for_memory(id);
        }
        let page = &mut self.streams[id].buffer.pages[at];
        page.loading = true;
        self.spool.begin_read(page.id, id);
        self.spool.loads.bytes += bytes;
        self.spool.loads.by_page.insert(page.id, Load { stretches, is_partial, bytes });
        self.outbox.act(Action::ReadPage { page: page.id, part: PagePart::new(ranges) });
    }

    /// Starts reading the page after the reader's, if it will come to that and there is memory to spare.
    pub(super) fn prefetch(&mut self, id: ReaderId) {
        let reader = &self.readers[id];
        let (pages, offset) = (&self.streams[reader.stream].buffer.pages, reader.pos.offset);
        let next = pages.partition_point(|page| page.start.offset <= offset);
        let end = reader.file_end.unwrap_or(u64::MAX).min(offset + self.reach() + 1);
        let is_due = pages.get(next).is_some_and(|page| page.cells.is_none() && page.start.offset < end);
        if is_due && self.has_room_to_load(self.limits.page_bytes) {
            self.load_page_for(id, next);
        }
    }

    pub fn on_page_read(&mut self, page: u64, pieces: Option<Vec<Piece>>) {
        let digests = &mut std::mem::take(&mut self.digests);
        let Some(Load { stretches, is_partial, bytes }) = self.spool.loads.by_page.remove(&page) else {
            self.shelf.on_page_read(page, pieces, digests);
            self.follow_shelf();
            return self.serve_shelf();
        };
        self.spool.loads.bytes -= bytes;
        let place = self.page_is_idle(page);
        self.wake_waiting();
        let Some((id, at)) = place else { return };
        let stream = &mut self.streams[id];
        let page = &mut stream.buffer.pages[at];
        (page.loading, page.is_partial) = (false, is_partial && (page.is_partial || page.cells.is_none()));
        if let Some(cells) = page.cells_of(&stretches, pieces.unwrap_or_default(), digests) {
            stream.loaded.extend(page.cells.is_none().then_some(page.start.offset));
            stream.loaded_at = self.now;
            stream.buffer.load_more(at, cells);
        } else {
            self.spool.dropped.push(stream.buffer.remove_page(at));
            self.drop_pages();
        }
        self.account(id);
    }
}
