//! What a step or a sender does with its reader.

use super::Reading;
use super::buffer::{Cell, Found, Part, locate};
use super::{Check, Event, Mode, Reader, ReaderId, Stream, StreamId, Streams, Waiting};
use crate::checkpoints::{End, Pos};
use bytes::Bytes;
use offshoot_graph::{Piece, item};

/// Keeps the work of one turn short when pieces are tiny.
pub(super) const BATCH_PIECES_MAX: usize = 256;

pub(crate) enum Next<T = Piece> {
    /// Each with the position after it. The reader stays where it is until it is advanced.
    Pieces(Vec<(T, Pos)>),
    /// An item of an `each` ended here. This is said once.
    Barrier,
    /// The reader is now past the end.
    End,
    /// Its step will be woken.
    Wait,
}

impl Stream {
    /// Whether a repeatable producer has now failed short of what it once gave a reader, which then fails too.
    pub(super) fn fails_before(&self, pos: Pos) -> bool {
        self.head.end == End::Failed && !self.nondeterministic && !pos.ended() && pos.offset > self.head.offset
    }

    fn barrier_after(&self, offset: u64) -> Option<Pos> {
        self.barriers.get(self.barriers.partition_point(|barrier| barrier.offset <= offset)).copied()
    }

    pub(super) fn next_barrier(&self, offset: u64) -> u64 {
        self.barrier_after(offset).map_or(u64::MAX, |barrier| barrier.offset)
    }

    /// The furthest that one look from `offset` may go.
    pub(super) fn end_of_look(&self, offset: u64) -> u64 {
        self.next_barrier(offset).min(self.end_of_attempt(offset))
    }

    /// How far the data at `offset` may be read, as that of one attempt.
    pub(super) fn end_of_attempt(&self, offset: u64) -> u64 {
        // A new attempt's data is taken apart from what precedes it, so that it is known for news.
        let fresh_from = self.fresh_from.filter(|&fresh| fresh > offset && self.is_raw());
        self.marks.next_change(offset).min(self.withheld_from()).min(fresh_from.unwrap_or(u64::MAX))
    }

    pub(super) fn has_barrier_for(&self, reader: &Reader) -> bool {
        let offset = reader.pos.offset;
        reader.barrier < offset && self.barrier_after(offset - 1).is_some_and(|barrier| barrier.offset == offset)
    }
}

impl Streams {
    pub fn add_reader(&mut self, stream: StreamId) -> ReaderId {
        let id = self.readers.insert(Reader {
            stream,
            sender: None,
            rereads_from: None,
            keeps_fetched: false,
            fetched_to: 0,
            read_back_to: 0,
            file_end: None,
            is_tentative: false,
            is_new: false,
            is_spare: false,
            is_dispensable: false,
            is_passive: false,
            mode: Mode::Unsought,
            pos: Pos::START,
            pin: 0,
            check: Check::Good,
            waiting: Waiting::No,
            rolled_back: None,
            abandoned: false,
            news_from: None,
            barrier: 0,
        });
        self.streams[stream].readers.push(id);
        id
    }

    pub fn remove_reader(&mut self, id: ReaderId) {
        self.close_sender(id);
        let stream = self.readers.remove(id).expect("the reader exists").stream;
        self.streams[stream].readers.retain(|&other| other != id);
        self.touch(stream);
    }

    /// Starts reading at `pos`, once that is checked.
    pub fn seek(&mut self, id: ReaderId, pos: Pos) {
        let reader = &mut self.readers[id];
        let stream = &mut self.streams[reader.stream];
        (reader.pos, reader.pin, reader.barrier) = (pos, pos.offset, pos.offset);
        (reader.fetched_to, reader.read_back_to, reader.file_end, reader.is_new) = (0, 0, None, false);
        reader.check = if pos == Pos::START { Check::Good } else { Check::Pending };
        (reader.rolled_back, reader.news_from) = (None, Some(stream.served));
        if !(stream.is_skippable && pos.ended()) {
            stream.furthest = stream.furthest.max(pos.offset);
        }
        self.set_mode(id, Mode::Active);
    }

    pub(super) fn set_mode(&mut self, id: ReaderId, mode: Mode) {
        let reader = &mut self.readers[id];
        (reader.mode, reader.waiting) = (mode, Waiting::No);
        let stream = reader.stream;
        self.touch(stream);
    }

    /// Has the reader not count, while others read in its place.
    pub fn idle(&mut self, id: ReaderId) {
        self.set_mode(id, Mode::Idle);
    }

    pub fn is_idle(&self, id: ReaderId) -> bool {
        self.readers[id].mode == Mode::Idle
    }

    pub fn is_active(&self, id: ReaderId) -> bool {
        self.readers[id].mode == Mode::Active
    }

    /// The reader wants no more data. One that is rolled back stays so, since its step is about to go back.
    pub fn stop(&mut self, id: ReaderId) {
        if matches!(self.readers[id].mode, Mode::Active | Mode::Idle) {
            self.set_mode(id, Mode::Stopped);
        }
    }

    /// The reader got as far as `pos` in an earlier attempt, and needs only to have that checked.
    pub fn stop_at(&mut self, id: ReaderId, pos: Pos) {
        self.seek(id, pos);
        self.set_mode(id, Mode::Stopped);
        // Or an inbound stream would be fetched again from there.
        let stream = &self.streams[self.readers[id].stream];
        if stream.nondeterministic && !pos.ended() && pos.offset <= stream.head.offset {
            self.check_reader(id);
        }
    }

    /// The reader will seek again, so all that the stream has is kept for it.
    pub fn unseek(&mut self, id: ReaderId) {
        self.set_mode(id, Mode::Unsought);
        self.readers[id].pin = 0;
    }

    /// The stream keeps its data for the reader again, if a full spool had put an end to that.
    pub fn hold_for(&mut self, id: ReaderId) {
        self.readers[id].abandoned = false;
    }

    /// The reader's step has gone back.
    pub fn clear_rollback(&mut self, id: ReaderId) {
        self.readers[id].rolled_back = None;
    }

    /// Says that the reader will seek the start, though its step may have to wait first.
    pub fn set_new(&mut self, id: ReaderId) {
        self.readers[id].is_new = self.readers[id].mode == Mode::Unsought;
    }

    /// Whether a command that went on from the middle for one reader would have to start again for another.
    pub fn will_be_needed_whole(&self, id: StreamId) -> bool {
        let is_new = |reader: &Reader| reader.is_new && reader.mode == Mode::Unsought && !reader.abandoned;
        // The reader of a scope stays new while those inside it read, and the start of an endless stream may be gone.
        let stream = &self.streams[id];
        let has_start = stream.needed_from == 0 && (stream.nondeterministic || !stream.is_endless);
        has_start && stream.remaking >= super::Remaking::Costly && self.counted_readers(id).any(is_new)
    }

    pub fn set_dispensable(&mut self, id: ReaderId) {
        self.readers[id].is_dispensable = true;
    }

    pub fn set_passive(&mut self, id: ReaderId) {
        self.readers[id].is_passive = true;
    }

    pub fn set_tentative(&mut self, id: ReaderId, is_tentative: bool) {
        self.readers[id].is_tentative = is_tentative;
        self.touch(self.readers[id].stream);
    }

    /// Whether the reader could start again with no work for the producer.
    pub fn can_reread(&self, id: ReaderId) -> bool {
        let stream = &self.streams[self.readers[id].stream];
        stream.buffer.is_unbroken(stream.head.offset)
    }

    /// Has what the reader takes after `offset` retained, because its step may have to go back there.
    pub fn set_rereads_from(&mut self, id: ReaderId, offset: Option<u64>) {
        self.readers[id].rereads_from = offset;
    }

    pub fn set_keeps_fetched(&mut self, id: ReaderId, keeps: bool) {
        self.readers[id].keeps_fetched = keeps;
    }

    pub fn stream_of(&self, id: ReaderId) -> StreamId {
        self.readers[id].stream
    }

    pub fn pos(&self, id: ReaderId) -> Pos {
        self.readers[id].pos
    }

    pub fn waiting(&self, id: ReaderId) -> Waiting {
        self.readers[id].waiting
    }

    /// The offset that the reader's step must go back to, if it must.
    pub fn rollback(&self, id: ReaderId) -> Option<u64> {
        self.readers[id].rolled_back
    }

    /// Looks at what comes next: about `bytes_max` of data at most, and none if that is 0.
    pub fn peek(&mut self, id: ReaderId, bytes_max: u64) -> Next {
        self.peek_as(id, bytes_max, Reading::Bytes)
    }

    /// Like [`Self::peek`], but a piece of items is cut too, after the item that reaches `bytes_max`.
    pub fn peek_little(&mut self, id: ReaderId, bytes_max: u64) -> Next {
        let mut next = self.peek(id, bytes_max);
        let (from, stream) = (self.readers[id].pos, &self.streams[self.readers[id].stream]);
        if let Next::Pieces(pieces) = &mut next
            && let [(Piece::Data(items), end)] = &mut pieces[..]
            && !stream.is_raw()
        {
            let mut rest = &items[..];
            while !rest.is_empty() && ((items.len() - rest.len()) as u64) < bytes_max.max(1) {
                item::take_encoded(&mut rest);
            }
            if !rest.is_empty() {
                items.truncate(items.len() - rest.len());
                *end = stream.marks.stamp(from.bare().after(&Piece::Data(items.clone())));
            }
        }
        next
    }

    /// Like [`Self::peek`], for a reader that skims data. It asks for no bytes but those that come first.
    pub fn peek_headers(&mut self, id: ReaderId, bytes_max: u64) -> Next {
        self.peek_as(id, bytes_max, Reading::Headers)
    }

    fn peek_as(&mut self, id: ReaderId, bytes_max: u64, reading: Reading) -> Next {
        let piece =
            |(part, pos)| if let Part::Here(piece) = part { (piece, pos) } else { unreachable!("it has bytes") };
        match self.look(id, bytes_max, reading) {
            Next::Pieces(parts) => Next::Pieces(parts.into_iter().map(piece).collect()),
            Next::Barrier => Next::Barrier,
            Next::End => Next::End,
            Next::Wait => Next::Wait,
        }
    }

    /// How much to look at for the rest of the file that the reader is in, and no more: `bytes_max` at most.
    pub fn rest_of_file(&self, id: ReaderId, bytes_max: u64) -> u64 {
        let reader = &self.readers[id];
        let Found::Cells(cells, at) = self.streams[reader.stream].buffer.find(reader.pos.offset) else {
            return bytes_max;
        };
        let near =
            cells.range(at..).take(BATCH_PIECES_MAX).map(|cell| (cell.end.offset - reader.pos.offset, &cell.part));
        let mut within = near.take_while(|&(length, _)| length < bytes_max);
        within.find(|(_, part)| matches!(part, Part::Here(Piece::FileEnd))).map_or(bytes_max, |(length, _)| length)
    }

    /// Whether what comes next for the reader would be a reference. Looking then has no other effect.
    pub fn may_skim(&self, id: ReaderId, reading: Reading) -> bool {
        let reader = &self.readers[id];
        let (stream, offset) = (&self.streams[reader.stream], reader.pos.offset);
        if !(stream.buffer.has_references() || reading == Reading::Lending) || stream.has_barrier_for(reader) {
            return false;
        }
        let Found::Cells(cells, at) = stream.buffer.find(offset) else { return false };
        let is_lendable = matches!(cells[at].part, Part::Here(Piece::Data(_)))
            || (cells[at].starts_file() && self.may_lend(reader.stream));
        cells[at].start.offset == offset
            && (matches!(cells[at].part, Part::Far(_)) || (is_lendable && reading == Reading::Lending))
    }

    /// Like [`Self::peek`], but with references in the place of data if the reader can use them.
    pub fn look(&mut self, id: ReaderId, bytes_max: u64, reading: Reading) -> Next<Part> {
        if self.readers[id].abandoned && self.readers[id].waiting == Waiting::Data {
            // If it now asks for what was dropped, that has to be made again.
            self.readers[id].waiting = Waiting::No;
        }
        let reader = &mut self.readers[id];
        let (stream_id, pos) = (reader.stream, reader.pos);
        // The room that a reader had before it waited for the disk is still its own: the page itself may have used it
        // up.
        let bytes_max = bytes_max.max(matches!(reader.waiting, Waiting::Disk | Waiting::Chunk).into());
        if bytes_max > 0 && std::mem::take(&mut reader.abandoned) {
            // What was dropped must be made again, even if it was already waiting for data.
            self.touch(stream_id);
        }
        let (reader, stream) = (&mut self.readers[id], &self.streams[stream_id]);
        if reader.mode == Mode::Active && stream.fails_before(pos) {
            (reader.check, reader.barrier) = (Check::Good, u64::MAX);
            self.advance(id, stream.head);
            return Next::End;
        }
        let trusted = (reader.check == Check::Good && !stream.presumed) || (pos.ended() && !stream.nondeterministic);
        if reader.mode != Mode::Active || !trusted {
            return self.wait(id, bytes_max > 0);
        }
        if pos.ended() {
            return Next::End;
        }
        if pos.offset >= stream.withheld_from() {
            return self.wait(id, bytes_max > 0);
        }
        if stream.has_barrier_for(reader) {
            reader.barrier = pos.offset;
            return Next::Barrier;
        }
        if pos.offset == stream.head.offset && stream.head.end.is_final() {
            self.advance(id, stream.head);
            return Next::End;
        }
        if bytes_max == 0 {
            return self.wait(id, false);
        }
        match stream.buffer.find(pos.offset) {
            Found::Missing => self.wait(id, true),
            Found::OnDisk(page) => {
                reader.waiting = Waiting::Disk;
                self.load_page_for(id, page);
                Next::Wait
            }
            Found::Cells(..) => {
                let mut parts = self.gather(stream_id, pos.bare(), bytes_max, reading);
                parts.iter_mut().for_each(|(_, end)| *end = self.streams[stream_id].marks.stamp(*end));
                self.readers[id].waiting = if parts.is_empty() { Waiting::Chunk } else { Waiting::No };
                if !parts.is_empty() {
                    self.prefetch(id);
                }
                if reading == Reading::Bytes && self.streams[stream_id].buffer.has_references() {
                    self.fetch_ahead(id);
                }
                if parts.is_empty() { Next::Wait } else { Next::Pieces(parts) }
            }
        }
    }

    /// For a reader that has just looked at a reference to data, and drops it: where the references that follow it end.
    pub fn end_of_references(&self, id: ReaderId, first_end: Pos) -> Pos {
        let reader = &self.readers[id];
        let stream = &self.streams[reader.stream];
        let (stop, mut at) = (stream.end_of_look(reader.pos.offset), first_end);
        let Found::Cells(cells, first) = stream.buffer.find(at.offset) else { return at };
        for cell in cells.range(first..) {
            let is_data = matches!(&cell.part, Part::Far(reference) if !reference.is_parcel);
            if !is_data || cell.start.offset != at.offset || cell.end.offset > stop {
                break;
            }
            at = cell.end;
        }
        stream.marks.stamp(at)
    }

    /// What follows `pos` in memory, as far as a barrier or a new stamp. Nothing, if the bytes of a reference must come first.
    fn gather(&mut self, id: StreamId, pos: Pos, bytes_max: u64, reading: Reading) -> Vec<(Part, Pos)> {
        let lends = reading == Reading::Lending && self.may_lend(id);
        let stop = self.streams[id].end_of_look(pos.offset);
        if let Some(parcel) = lends.then(|| self.pack(id, pos, stop)).flatten() {
            return vec![parcel];
        }
        let passes_on = matches!(reading, Reading::References | Reading::Lending);
        let is_passed = |cell: &Cell, at: Pos| passes_on && cell.start.offset == at.offset && cell.end.offset <= stop;
        let Found::Cells(cells, first) = self.streams[id].buffer.find(pos.offset) else {
            unreachable!("it is in memory")
        };
        let mut unpacked = None;
        if cells[first].part.is_parcel() && !is_passed(&cells[first], pos) {
            let Some(inner) = self.open_parcel(id, &cells[first].clone()) else { return Vec::new() };
            unpacked = Some(inner);
        }
        let stream = &self.streams[id];
        let found =
            unpacked.as_deref().map_or_else(|| stream.buffer.find(pos.offset), |inner| locate(inner, pos.offset));
        let Found::Cells(cells, first) = found else { unreachable!("it is in memory") };
        // What is in a parcel is lent only with it. A step that passes files on stops before those that could be one.
        let lends = lends && unpacked.is_none();
        let passes_files = reading == Reading::Headers && stream.shared && !stream.sifted;
        let may_pack = lends || (passes_files && unpacked.is_none() && self.may_lend(id));
        let (mut parts, mut at, mut lent) = (Vec::new(), pos, Vec::new());
        for cell in cells.range(first..).take(BATCH_PIECES_MAX) {
            let left = bytes_max.saturating_sub(at.offset - pos.offset);
            let mut to = cell.end.offset.min(stop);
            let too_large = to.saturating_sub(at.offset) > left;
            if cell.start.offset > at.offset || at.offset == stop || (too_large && !parts.is_empty()) {
                break;
            }
            let is_lendable = stream.shared && cell.end.offset - cell.start.offset >= self.limits.lend_bytes_min;
            if reading == Reading::Headers && !parts.is_empty() && (is_lendable || matches!(cell.part, Part::Far(_))) {
                break;
            }
            let is_for_next_turn = if cell.part.is_parcel() {
                !is_passed(cell, at)
            } else {
                may_pack && !parts.is_empty() && cell.starts_file() && self.has_parcel_at(id, at, stop)
            };
            if is_for_next_turn {
                break;
            }
            let is_whole = cell.start.offset == at.offset && to == cell.end.offset;
            let whole = match &cell.part {
                Part::Far(reference) if is_whole && passes_on => {
                    at = cell.end;
                    parts.push((Part::Far(self.shelf.refer(reference.name, reference.shared || stream.shared)), at));
                    continue;
                }
                Part::Far(reference) => match self.shelf.want(reference.name, id).map(Piece::Data) {
                    Some(piece) if piece.fits(&stream.shape) => piece,
                    Some(_) => {
                        self.events.push_back(Event::Diverged(id));
                        break;
                    }
                    None => break,
                },
                Part::Here(piece) => piece.clone(),
            };
            let is_data = matches!(whole, Piece::Data(_));
            if lends && is_whole && is_data && whole.size() as u64 >= self.limits.lend_bytes_min {
                lent.push((parts.len(), at));
            } else if too_large && stream.is_raw() && is_data {
                to = at.offset + left;
            }
            let mut piece = cell.slice(&whole, at.offset, to);
            // A small slice would keep the whole cell alive after the budget has stopped counting it.
            if let Piece::Data(part) = &mut piece
                && stream.is_raw()
                && part.len() * 2 < whole.size()
            {
                *part = Bytes::copy_from_slice(part);
            }
            at = if to == cell.end.offset { cell.end } else { at.after(&piece) };
            parts.push((Part::Here(piece), at));
            if to < cell.end.offset {
                break;
            }
        }
        for (at, start) in lent {
            let (Part::Here(Piece::Data(bytes)), end) = &parts[at] else { unreachable!("only data is lent") };
            parts[at].0 = Part::Far(self.shelve(id, start, *end, &bytes.clone()));
        }
        parts
    }

    fn wait(&mut self, id: ReaderId, hungry: bool) -> Next<Part> {
        let reader = &mut self.readers[id];
        let waiting = if hungry { Waiting::Data } else { Waiting::No };
        if std::mem::replace(&mut reader.waiting, waiting) != waiting && hungry {
            let stream = reader.stream;
            self.touch(stream);
        }
        Next::Wait
    }

    /// Moves past data that has been used.
    pub fn advance(&mut self, id: ReaderId, pos: Pos) {
        self.readers[id].pin = pos.offset;
        self.advance_pinned(id, pos);
        self.touch(self.readers[id].stream);
    }

    /// What the reader has moved past is no longer in use.
    pub fn unpin(&mut self, id: ReaderId) {
        let Reader { pos, pin, .. } = self.readers[id];
        if pin < pos.offset {
            self.advance(id, pos);
        }
    }

    /// Moves past data, and has the stream let go of it now if nothing else needs it.
    pub fn release(&mut self, id: ReaderId, pos: Pos) {
        self.advance(id, pos);
        self.trim(self.readers[id].stream);
    }

    /// Moves past data that is still on its way, and so stays in the stream.
    pub fn advance_pinned(&mut self, id: ReaderId, pos: Pos) {
        let reader = &mut self.readers[id];
        (reader.pos, reader.waiting) = (pos, Waiting::No);
        let stream = &mut self.streams[reader.stream];
        stream.served = stream.served.max(pos.rank());
    }

    /// Whether what the reader takes from `from` on comes from a new attempt at a command. This is said once, and
    /// its step should roll back its outputs at their heads: a reader that is beyond those saw an older attempt.
    pub fn take_news(&mut self, id: ReaderId, from: Pos) -> bool {
        let reader = &mut self.readers[id];
        let stream = &self.streams[reader.stream];
        // What was settled before the attempt is no news, however late a reader comes to it.
        stream.fresh_from.is_some_and(|fresh| from.offset >= fresh.min(stream.ever_settled))
            && reader.news_from.take_if(|rank| from.rank() >= *rank).is_some()
    }

    /// For a stopped reader: whether it needs nothing more. On a nondeterministic stream that means moving to the end.
    pub fn finish_reading(&mut self, id: ReaderId) -> bool {
        let reader = &mut self.readers[id];
        let stream = &self.streams[reader.stream];
        if !stream.nondeterministic {
            return true;
        }
        if reader.mode == Mode::Stopped && reader.check == Check::Good && stream.last().ended() && !stream.presumed {
            (reader.pos, reader.waiting) = (stream.last(), Waiting::No);
            return true;
        }
        self.wait(id, true);
        false
    }

    /// Whether the reader wants no more, and what it has taken is of the present attempt.
    pub fn has_stopped(&self, id: ReaderId) -> bool {
        let reader = &self.readers[id];
        reader.mode == Mode::Stopped && reader.check == Check::Good && !self.streams[reader.stream].is_claimed
    }

    /// Whether the stream has readers, and none needs its producer to go on.
    pub fn is_unwanted(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        let mut readers = self.counted_readers(id).filter(|reader| !reader.is_passive).peekable();
        readers.peek().is_some()
            && readers.all(|reader| {
                reader.mode == Mode::Stopped
                    && (reader.check == Check::Good || !stream.nondeterministic)
                    && !stream.owes_items_to(reader)
            })
    }

    /// Whether a reader has nothing to do until more is produced. A block is always awaited.
    pub fn is_awaited(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        !stream.head.ended()
            && self.counted_readers(id).any(|reader| stream.is_block() || reader.waiting == Waiting::Data)
    }

    /// Those that count and may ask for more, or `None` if the stream has no reader that counts.
    pub fn live_readers(&self, id: StreamId) -> Option<Vec<ReaderId>> {
        let is_live = |&id: &ReaderId| {
            let reader = &self.readers[id];
            reader.counts() && reader.mode != Mode::Stopped && !reader.is_passive
        };
        self.counted_readers(id).next().map(|_| self.streams[id].readers.iter().copied().filter(is_live).collect())
    }

    /// Whether the reader has taken all that there is.
    pub fn is_drained(&self, id: ReaderId) -> bool {
        let reader = &self.readers[id];
        reader.mode == Mode::Active && reader.pos.offset >= self.streams[reader.stream].head.offset
    }

    /// Whether a reader can't have its place checked until more is produced, since an earlier attempt gave it more.
    pub fn has_reader_ahead(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        let is_checked = |reader: &Reader| reader.mode == Mode::Active || stream.nondeterministic;
        let is_ahead = |reader: &Reader| {
            reader.check != Check::Good && is_checked(reader) && reader.pos.rank() > stream.head.rank()
        };
        self.counted_readers(id)
            .any(|reader| is_ahead(reader) || (reader.mode == Mode::Stopped && stream.owes_items_to(reader)))
    }

    pub fn has_unsought(&self, id: StreamId) -> bool {
        self.counted_readers(id).any(|reader| reader.mode == Mode::Unsought)
    }

    /// The readers that have yet to say where they start.
    pub fn unsought(&self, id: StreamId) -> impl Iterator<Item = ReaderId> {
        let is_unsought = |&it: &ReaderId| self.readers[it].counts() && self.readers[it].mode == Mode::Unsought;
        self.streams[id].readers.iter().copied().filter(is_unsought)
    }

    pub(super) fn counted_readers(&self, id: StreamId) -> impl Iterator<Item = &Reader> {
        self.streams[id].readers.iter().map(|&reader| &self.readers[reader]).filter(|reader| reader.counts())
    }
}
