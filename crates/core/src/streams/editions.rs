//! An *edition* is a copy of a stream of files that has ended, for readers that carry on while the stream is made again.
//!
//! It has the stream's positions and stamps, holds the same chunks, and shares its pages of the spool. Nothing produces it, so it
//! is never rolled back or settled, and a reader that comes to a gap is [stranded](super::Event::Stranded).

use super::stream::Stream;
use super::{Check, Event, Mode, Next, ReaderId, Reading, StreamId, Streams};
use crate::checkpoints::{End, Pos, Span};

const FIRST_READERS: usize = 16;

/// How far a stream's catalogue has come.
pub(crate) enum Listing {
    /// To a full end.
    Whole,
    UnderWay,
    Impossible,
}

impl Streams {
    /// `None` unless the stream has ended, and all its headers are known.
    pub fn add_edition(&mut self, id: StreamId) -> Option<StreamId> {
        let stream = &self.streams[id];
        let is_provisional = stream.settled_rank() == 0 && stream.ever_settled == 0 && !stream.may_name_uploads();
        let is_whole = stream.head.end == End::Full && stream.inbound.is_none() && !stream.presumed;
        // The stream needs room for what it is given again.
        if !is_provisional || !is_whole || self.is_half_full() || self.list_held(id) != self.streams[id].head.bare() {
            return None;
        }
        let stream = &self.streams[id];
        let mut edition = Stream {
            head: stream.head,
            buffer: stream.buffer.copy(|page, is_saved| match is_saved {
                true => self.spool.share(page),
                false => self.outbox.new_id(),
            }),
            catalogue: stream.catalogue.clone(),
            marks: stream.marks.clone(),
            barriers: stream.barriers.clone(),
            is_edition: true,
            nondeterministic: true,
            retained: true,
            shared: true,
            ..Stream::blank(stream.shape.clone(), stream.window)
        };
        (edition.fresh_from, edition.produced, edition.served) = (stream.fresh_from, stream.produced, stream.served);
        (edition.opened, edition.sifted, edition.direct) = (stream.opened, stream.sifted, stream.direct);
        (edition.firm, edition.remaking, edition.is_download) = (stream.firm, stream.remaking, stream.is_download);
        let edition = self.streams.insert(edition);
        self.account(edition);
        Some(edition)
    }

    /// No new reader will come to it, so it keeps only what is unread.
    pub fn retire_edition(&mut self, id: StreamId) {
        let stream = &mut self.streams[id];
        stream.retained = false;
        stream.readers.iter().for_each(|&reader| self.readers[reader].rereads_from = None);
        let has_readers =
            stream.readers.iter().any(|&it| matches!(self.readers[it].mode, Mode::Active | Mode::Unsought));
        stream.catalogue.take_if(|_| !has_readers);
        self.touch(id);
    }

    /// The steps of a graph come before those of their items, which may be thousands.
    pub fn first_readers(&self, id: StreamId) -> impl Iterator<Item = ReaderId> {
        self.streams[id].readers.iter().copied().take(FIRST_READERS)
    }

    pub fn is_unread_edition(&self, id: StreamId) -> bool {
        self.streams[id].readers.is_empty()
    }

    /// Each keeps its position, and what is known of that.
    pub fn move_readers(&mut self, readers: &[ReaderId], from: StreamId, to: StreamId) {
        for &id in readers {
            let reader = &mut self.readers[id];
            (reader.stream, reader.fetched_to, reader.read_back_to) = (to, 0, 0);
        }
        self.streams[from].readers.retain(|&it| self.readers[it].stream == from);
        self.streams[to].readers.extend(readers);
        self.touch(from);
        self.touch(to);
    }

    /// The reader will start again. If some of its stream is lost, that is said now and not when it gets there.
    pub fn warn_of_holes(&mut self, reader: ReaderId) {
        let id = self.readers[reader].stream;
        let is_holed = self.has_references(id) && !self.is_inbound(id) && !self.is_unbroken(id);
        self.events.extend(is_holed.then_some(Event::Holed(id)));
    }

    /// Adds what was between two positions of another stream, without its bytes.
    pub fn forward_hole(&mut self, id: StreamId, from: Pos, to: Pos) {
        let start = self.streams[id].head.bare();
        let end = Span::between(from, to).end_from(start);
        self.streams[id].head = end;
        self.note_hole(id, start..end);
        self.note_produced(id, start.offset);
    }

    /// Lists the stream, with a reader that waits wherever the list does.
    pub fn list_to_end(&mut self, scout: ReaderId) -> Listing {
        let id = self.readers[scout].stream;
        if self.readers[scout].mode != Mode::Active || self.readers[scout].check != Check::Good {
            self.seek(scout, Pos::START);
        }
        loop {
            let listed = self.list_held(id);
            let stream = &self.streams[id];
            if listed == stream.head.bare() && stream.head.end == End::Full && !stream.presumed {
                return Listing::Whole;
            }
            if listed.offset != self.readers[scout].pos.offset {
                self.advance(scout, stream.marks.stamp(listed));
            }
            match self.look(scout, 1, Reading::Headers) {
                Next::Barrier => {}
                Next::Wait => return Listing::UnderWay,
                Next::Pieces(_) | Next::End => return Listing::Impossible,
            }
        }
    }
}
