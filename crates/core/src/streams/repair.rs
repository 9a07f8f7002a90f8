//! Brings a stream's readers and its producer into agreement: checks, rewinds and rollbacks.

use super::buffer::{Found, Part};
use super::stream::Deposit;
use super::{Check, Event, Mode, Reader, ReaderId, Remaking, StreamId, Streams, Waiting, parcels};
use crate::checkpoints::{End, Pos};
use offshoot_graph::{Piece, item};
use std::time::Duration;

/// Readers that take turns to fall behind would have a repeatable command run again for each spoolful.
const RERUNS_FOR_ROOM_MAX: u32 = 4;

/// Built-ins cost less to replay, but readers that keep undoing one another's progress must still come to an end.
const REWINDS_FOR_ROOM_MAX: u32 = 64;

/// More than faults would ever cause. It ends a loop that a spool too small to retain the data can't break.
const NONDETERMINISTIC_REMAKES_MAX: u32 = 256;

/// Once it has run out it is never given again: a scope that starts anew would finish from its checkpoints meanwhile.
const RESTART_PATIENCE: Duration = Duration::from_secs(1);

enum Verdict {
    Agrees,
    Differs,
    /// It saw data after this offset, which has since been made anew.
    Stale(u64),
    NotYet,
}

fn is_inside_item(items: &[u8], offset: u64) -> bool {
    let mut rest = items;
    while ((items.len() - rest.len()) as u64) < offset {
        item::take_encoded(&mut rest);
    }
    (items.len() - rest.len()) as u64 > offset
}

impl Streams {
    pub(super) fn check_readers(&mut self, stream: StreamId) {
        _ = (0..self.streams[stream].readers.len()).all(|at| self.check_reader(self.streams[stream].readers[at]));
    }

    /// Says whether the stream is still of use.
    pub(super) fn check_reader(&mut self, id: ReaderId) -> bool {
        let Reader { stream, pos, check, mode, .. } = self.readers[id];
        if check == Check::Good || !matches!(mode, Mode::Active | Mode::Stopped) {
            return true;
        }
        match self.judge(id) {
            Verdict::NotYet => {}
            Verdict::Agrees => {
                self.readers[id].check = Check::Good;
                self.events.push_back(Event::Readable(id));
                if self.is_nondeterministic(stream) && self.settled_rank(stream) > 0 {
                    self.events.push_back(Event::Checked(id));
                }
            }
            Verdict::Stale(offset) => self.roll_back_reader(id, offset),
            Verdict::Differs if self.streams[stream].nondeterministic => {
                let mut barriers = self.streams[stream].barriers.iter().map(|barrier| barrier.offset);
                // It isn't sent the barrier at which it sought, and what is before that may be acknowledged.
                let sought = self.streams[stream].buffer.base().filter(|_| self.is_inbound(stream));
                let offset = barriers.rfind(|&offset| pos.is_past(offset));
                let offset = offset.or(sought.filter(|&offset| offset < pos.offset));
                // Old barriers are forgotten, but not where the present attempt's data begins.
                let offset = offset.unwrap_or_else(|| self.streams[stream].marks.last_change(pos.offset));
                self.roll_back_reader(id, offset);
            }
            Verdict::Differs => {
                self.events.push_back(Event::Diverged(stream));
                return false;
            }
        }
        true
    }

    fn judge(&mut self, id: ReaderId) -> Verdict {
        let reader = &self.readers[id];
        let (stream_id, pos, stopped) = (reader.stream, reader.pos, reader.mode == Mode::Stopped || reader.pos.ended());
        let stream = &self.streams[stream_id];
        let head = stream.head;
        let verdict = |agrees| if agrees { Verdict::Agrees } else { Verdict::Differs };
        // A reader that got this far without this attempt goes back even if the bytes agree. No digest covers the times of
        // files, and what it skipped would be gone when those behind it asked.
        let is_of_another = !stopped && pos.rank() > stream.served;
        if let Some(offset) = stream.fresh_from.filter(|&offset| is_of_another && pos.is_past(offset)) {
            return Verdict::Stale(offset);
        }
        if pos == head || Some(pos) == stream.fixed {
            return Verdict::Agrees;
        }
        if stopped && !stream.nondeterministic {
            // Nothing rests on this reader, but two whole attempts that differ must not pass unnoticed.
            return match (pos.end, head.end) {
                (End::Failed, _) => Verdict::Agrees,
                (seen, made) if seen.is_final() && made.is_final() && made != End::Failed => Verdict::Differs,
                (seen, _) if seen.is_final() => Verdict::NotYet,
                _ => Verdict::Agrees,
            };
        }
        if let Some(offset) = stream.fresh_from.filter(|_| pos.rank() > stream.produced.max(head.rank())) {
            return Verdict::Stale(offset);
        }
        if pos.rank() > head.with_end(End::NotYet).rank() {
            // An active reader makes a stopped producer go on.
            let more_to_come =
                head.end == End::NotYet || (head.end == End::Short && !stopped) || stream.fails_before(pos);
            return if more_to_come { Verdict::NotYet } else { Verdict::Differs };
        }
        if pos.ended() || pos.offset == head.offset {
            return verdict(pos == head.with_end(End::NotYet));
        }
        // A reader that has stopped needs no data, and the stamp says which attempt it read.
        if stopped && self.pos_at(stream_id, pos.offset).is_none() {
            return verdict(stream.marks.stamp(pos) == pos);
        }
        if self.pos_at(stream_id, pos.offset).is_none() && self.awaits_chunk_at(stream_id, pos.offset) {
            return Verdict::NotYet;
        }
        match self.pos_at(stream_id, pos.offset) {
            Some(actual) => verdict(actual == pos),
            None => match self.streams[stream_id].buffer.find(pos.offset) {
                Found::Cells(..) => Verdict::Differs,
                Found::Missing => Verdict::NotYet,
                Found::OnDisk(page) => {
                    self.load_page(stream_id, page);
                    Verdict::NotYet
                }
            },
        }
    }

    /// The stream's position at an offset, if that is known without the disk. An offset in another attempt's data may
    /// be inside an item of this one's, where there is none.
    pub(super) fn pos_at(&self, id: StreamId, offset: u64) -> Option<Pos> {
        let stream = &self.streams[id];
        let found = match stream.buffer.find(offset) {
            Found::Cells(cells, at) => match &cells[at].part {
                Part::Here(Piece::Data(items))
                    if !stream.is_raw() && is_inside_item(items, offset - cells[at].start.offset) =>
                {
                    None
                }
                Part::Here(piece) => cells[at].pos_at(Some(piece), offset),
                Part::Far(reference) if reference.is_parcel && offset > cells[at].start.offset => {
                    let inner = parcels::unpack(&cells[at], self.shelf.bytes(reference.name)?)?;
                    let cell = inner.iter().find(|cell| offset < cell.end.offset)?;
                    cell.pos_at(cell.piece(), offset)
                }
                Part::Far(reference) => {
                    cells[at].pos_at(self.shelf.bytes(reference.name).map(Piece::Data).as_ref(), offset)
                }
            },
            _ if offset == 0 => Some(Pos::START),
            _ if offset == stream.head.offset => Some(stream.head.with_end(End::NotYet)),
            _ => stream.barriers.iter().rfind(|barrier| barrier.offset == offset).copied(),
        };
        found.map(|pos| stream.marks.stamp(pos))
    }

    pub fn set_rewind_due(&mut self, id: StreamId, is_due: bool) {
        self.streams[id].is_rewind_due = is_due;
        self.touch(id);
    }

    /// Rewinds the producer if a reader wants what the stream no longer holds.
    pub(super) fn remake_missing(&mut self, id: StreamId) {
        let stream = &self.streams[id];
        if stream.is_rewind_due {
            return;
        }
        // A producer that has more to do shouldn't do that first, only to be sent back for a reader that comes late.
        let is_under_way = stream.head.offset > 0 && !stream.head.ended();
        let lacks_start = || matches!(stream.buffer.find(0), Found::Missing) && self.will_be_needed_whole(id);
        let lacking = stream.readers.iter().copied().filter(|&reader| {
            let reader = &self.readers[reader];
            if reader.is_new && reader.mode == Mode::Unsought {
                return is_under_way && !reader.abandoned && lacks_start();
            }
            let hungry = reader.waiting == Waiting::Data;
            let gone = if reader.pos.offset < stream.head.offset {
                matches!(stream.buffer.find(reader.pos.offset), Found::Missing)
            } else {
                stream.head.end == End::Short && (hungry || reader.check != Check::Good)
            };
            reader.mode == Mode::Active && gone && !reader.is_spare && !reader.abandoned && !reader.pos.ended()
        });
        let Some(reader) = lacking.min_by_key(|&reader| self.readers[reader].pos.offset) else {
            self.streams[id].missed_since.take_if(|since| self.now < *since + RESTART_PATIENCE);
            return;
        };
        if self.readers[reader].is_dispensable || self.streams[id].is_edition {
            return self.events.push_back(Event::Stranded(reader));
        }
        if self.may_go_unneeded(id) {
            return self.note_blocked(id);
        }
        let stream = &self.streams[id];
        let offset = self.readers[reader].pos.offset.min(stream.head.offset);
        let overflows_max = match stream.remaking {
            _ if stream.nondeterministic => 0,
            Remaking::Restarting => 0,
            Remaking::Costly => RERUNS_FOR_ROOM_MAX,
            Remaking::Cheap => REWINDS_FOR_ROOM_MAX,
        };
        if stream.stall.overflows > overflows_max {
            return self.events.push_back(Event::Overflowed(id));
        }
        if stream.remakes == NONDETERMINISTIC_REMAKES_MAX {
            return self.events.push_back(Event::RemadeTooOften(id, stream.remakes));
        }
        if stream.nondeterministic {
            // Making it again may roll back what this reader's own start depends on, and then it would ask once more.
            let stream = &mut self.streams[id];
            (stream.retained, stream.remakes) = (stream.retained || stream.remakes > 0, stream.remakes + 1);
        }
        if self.streams[id].deposit == Deposit::Spoiled {
            self.streams[id].deposit = Deposit::Missed;
        }
        self.streams[id].missed_at = Some(self.readers[reader].pos);
        if self.is_inbound(id) { self.refetch(id) } else { self.events.push_back(Event::Missing(id, offset)) }
    }

    /// A step that goes back runs ahead again, past where its readers had stopped it. They are given time to do so once
    /// more, before a command runs again for the rest of a stream that was stopped with them.
    fn may_go_unneeded(&mut self, id: StreamId) -> bool {
        let stream = &mut self.streams[id];
        let is_costly_rest = stream.head.end == End::Short && stream.is_retained();
        is_costly_rest && self.now < *stream.missed_since.get_or_insert(self.now) + RESTART_PATIENCE
    }

    /// Goes back to a position in the stream's own data. Readers beyond it are checked when it gets there again.
    pub fn truncate(&mut self, id: StreamId, to: Pos) {
        self.cut_back(id, to, to);
    }

    /// Forgets all of the stream's data, and carries on from a position that may be of another attempt.
    pub fn restart_at(&mut self, id: StreamId, pos: Pos) {
        self.cut_back(id, Pos::START, pos);
        let stream = &mut self.streams[id];
        (stream.fresh_from, stream.produced) = (None, pos.rank());
    }

    fn cut_back(&mut self, id: StreamId, keep: Pos, head: Pos) {
        let stream = &mut self.streams[id];
        (stream.log, stream.withheld, stream.is_claimed) = (None, None, false);
        stream.buffer.truncate(keep.bare(), &mut self.spool.dropped);
        stream.catalogue.take_if(|_| keep.offset == 0);
        stream.catalogue.iter_mut().for_each(|catalogue| catalogue.cut_back(keep.offset));
        stream.marks = stream.marks.up_to(head);
        while stream.barriers.pop_back_if(|barrier| barrier.offset > keep.offset).is_some() {}
        stream.firm = stream.firm.min(keep.offset);
        (stream.head, stream.presumed, stream.settled) = (head, false, stream.settled.min(keep.offset * 2));
        for &reader in &stream.readers {
            let reader = &mut self.readers[reader];
            reader.fetched_to = reader.fetched_to.min(keep.offset);
            if reader.check == Check::Good && reader.pos.is_past(keep.offset) && stream.fixed.is_none() {
                reader.check = Check::Again;
            }
        }
        self.drop_pages();
        self.account(id);
        self.touch(id);
    }

    /// Goes back to `to`, after which a nondeterministic stream's data will be new, unless it was settled. A step may have
    /// no checkpoint as late as that, and what its readers made of it may be acknowledged.
    pub fn roll_back(&mut self, id: StreamId, to: Pos) {
        if self.streams[id].head != to {
            self.truncate(id, to);
        }
        let stream = &mut self.streams[id];
        if stream.nondeterministic {
            // A producer on another engine may not know, and would refuse a reader that stayed ahead.
            let firm = if stream.inbound.is_some() { 0 } else { stream.ever_settled };
            let (offset, rank) = (to.offset.max(firm), to.rank().max(firm * 2));
            let was_fresh = stream.fresh_from.is_some();
            (stream.fresh_from, stream.produced, stream.served) = (Some(offset), rank, stream.served.min(rank));
            // What comes before is no news to a reader that lags, unless it has yet to hear of an earlier attempt.
            self.roll_back_readers(id, offset, |unheard| {
                unheard.filter(|_| was_fresh).unwrap_or(u64::MAX).min(2 * offset)
            });
        }
    }

    /// Says that whatever the stream's producer gives from now on is new.
    pub fn freshen(&mut self, id: StreamId) {
        if !self.streams[id].head.ended() {
            self.roll_back(id, self.streams[id].head);
        }
    }

    /// `news_from` gives a reader's next, from its present one.
    pub(super) fn roll_back_readers(&mut self, id: StreamId, offset: u64, news_from: impl Fn(Option<u64>) -> u64) {
        for at in 0..self.streams[id].readers.len() {
            let reader_id = self.streams[id].readers[at];
            let reader = &mut self.readers[reader_id];
            (reader.news_from, reader.pin) = (Some(news_from(reader.news_from)), reader.pin.min(offset));
            let sought = matches!(reader.mode, Mode::Active | Mode::Stopped) || reader.rolled_back.is_some();
            if sought && reader.pos.is_past(offset) {
                self.roll_back_reader(reader_id, offset);
            }
        }
    }

    /// Has the reader's step go back to the start, whatever the stream holds.
    pub fn send_back(&mut self, id: ReaderId) {
        self.roll_back_reader(id, 0);
    }

    /// The same, unless it has taken nothing, or has yet to say where it is.
    pub fn send_back_if_begun(&mut self, id: ReaderId) {
        let reader = &self.readers[id];
        let sought = matches!(reader.mode, Mode::Active | Mode::Stopped) || reader.rolled_back.is_some();
        if sought && reader.pos.is_past(0) {
            self.send_back(id);
        }
    }

    fn roll_back_reader(&mut self, id: ReaderId, offset: u64) {
        self.set_mode(id, Mode::Unsought);
        let reader = &mut self.readers[id];
        reader.pin = reader.pin.min(offset);
        if reader.sender.is_some() {
            return self.roll_back_sender(id, offset);
        }
        reader.rolled_back = Some(reader.rolled_back.map_or(offset, |earlier| earlier.min(offset)));
        self.events.push_back(Event::RolledBack(id));
    }
}
