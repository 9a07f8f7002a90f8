//! Brings a pipe's readers and its producer into agreement: checks, rewinds and retractions.

use super::buffer::Found;
use super::{Check, Event, Mode, PipeId, ReaderId, Remaking, Streams, Waiting};
use crate::checkpoints::{End, Pos};

/// Readers that take turns to fall behind would have a repeatable command run again for each spoolful.
const RERUNS_FOR_ROOM_MAX: u32 = 4;

/// Built-ins cost less to replay, but readers that keep undoing one another's progress must still come to an end.
const REWINDS_FOR_ROOM_MAX: u32 = 64;

/// More than faults would ever cause. It ends a loop that a spool too small to retain the data can't break.
const TAINTED_REMAKES_MAX: u32 = 256;

enum Verdict {
    Agrees,
    Differs,
    /// It saw data after this offset, which has since been made anew.
    Stale(u64),
    NotYet,
}

impl Streams {
    pub(super) fn check_readers(&mut self, pipe: PipeId) {
        for at in 0..self.pipes[pipe].readers.len() {
            let id = self.pipes[pipe].readers[at];
            let reader = &self.readers[id];
            if reader.check == Check::Good || !matches!(reader.mode, Mode::Active | Mode::Stopped) {
                continue;
            }
            let pos = reader.pos;
            match self.judge(id) {
                Verdict::NotYet => {}
                Verdict::Agrees => {
                    self.readers[id].check = Check::Good;
                    self.events.push_back(Event::Readable(id));
                }
                Verdict::Stale(offset) => self.retract_reader(id, offset),
                Verdict::Differs if self.pipes[pipe].tainted => {
                    let mut boundaries = self.pipes[pipe].boundaries.iter().map(|boundary| boundary.offset);
                    let offset = boundaries.rfind(|&offset| pos.is_past(offset));
                    self.retract_reader(id, offset.unwrap_or(0));
                }
                Verdict::Differs => return self.events.push_back(Event::Diverged(pipe)),
            }
        }
    }

    fn judge(&mut self, id: ReaderId) -> Verdict {
        let reader = &self.readers[id];
        let (pipe_id, pos, stopped) = (reader.pipe, reader.pos, reader.mode == Mode::Stopped || reader.pos.ended());
        let pipe = &self.pipes[pipe_id];
        let head = pipe.head;
        let verdict = |agrees| if agrees { Verdict::Agrees } else { Verdict::Differs };
        if pos == head {
            return Verdict::Agrees;
        }
        if stopped && !pipe.tainted {
            // Nothing rests on this reader, but two whole attempts that differ must not pass unnoticed.
            return match (pos.end, head.end) {
                (End::Failed, _) => Verdict::Agrees,
                (seen, made) if seen.is_final() && made.is_final() && made != End::Failed => Verdict::Differs,
                (seen, _) if seen.is_final() => Verdict::NotYet,
                _ => Verdict::Agrees,
            };
        }
        if let Some(offset) = pipe.fresh_from.filter(|_| pos.rank() > pipe.produced.max(head.rank())) {
            return Verdict::Stale(offset);
        }
        if pos.rank() > head.with_end(End::NotYet).rank() {
            // An active reader makes a stopped producer go on.
            let more_to_come =
                head.end == End::NotYet || (head.end == End::Short && !stopped) || pipe.fails_before(pos);
            return if more_to_come { Verdict::NotYet } else { Verdict::Differs };
        }
        if pos.ended() || pos.offset == head.offset {
            return verdict(pos == head.with_end(End::NotYet));
        }
        match self.pos_at(pipe_id, pos.offset) {
            Some(actual) => verdict(actual == pos),
            None => match pipe.buffer.find(pos.offset) {
                Found::Cells(..) => Verdict::Differs,
                Found::Missing if stopped => Verdict::Differs,
                Found::Missing => Verdict::NotYet,
                Found::OnDisk(page) => {
                    self.load_page(pipe_id, page);
                    Verdict::NotYet
                }
            },
        }
    }

    /// The pipe's position at an offset, if that is known without the disk.
    pub(super) fn pos_at(&self, id: PipeId, offset: u64) -> Option<Pos> {
        let pipe = &self.pipes[id];
        match pipe.buffer.find(offset) {
            Found::Cells(cells, at) => cells[at].pos_at(offset),
            _ if offset == 0 => Some(Pos::START),
            _ if offset == pipe.head.offset => Some(pipe.head.with_end(End::NotYet)),
            _ => pipe.boundaries.iter().rfind(|boundary| boundary.offset == offset).copied(),
        }
    }

    /// Rewinds the producer if a reader wants what the pipe no longer holds.
    pub(super) fn remake_missing(&mut self, id: PipeId) {
        let pipe = &self.pipes[id];
        let lacking = pipe.readers.iter().copied().filter(|&reader| {
            let reader = &self.readers[reader];
            let hungry = reader.waiting == Waiting::Data;
            let gone = if reader.pos.offset < pipe.head.offset {
                matches!(pipe.buffer.find(reader.pos.offset), Found::Missing)
            } else {
                pipe.head.end == End::Short && (hungry || reader.check != Check::Good)
            };
            reader.mode == Mode::Active && gone && !reader.abandoned && !reader.pos.ended()
        });
        let Some(reader) = lacking.min_by_key(|&reader| self.readers[reader].pos.offset) else { return };
        let offset = self.readers[reader].pos.offset.min(pipe.head.offset);
        let overflows_max = match pipe.remaking {
            _ if pipe.tainted => 0,
            Remaking::Restarting => 0,
            Remaking::Costly => RERUNS_FOR_ROOM_MAX,
            Remaking::Cheap => REWINDS_FOR_ROOM_MAX,
        };
        if pipe.stall.overflows > overflows_max || pipe.remakes == TAINTED_REMAKES_MAX {
            return self.events.push_back(Event::Overflowed(id));
        }
        if pipe.tainted {
            // Making it again may retract what this reader's own start depends on, and then it would ask once more.
            let pipe = &mut self.pipes[id];
            (pipe.retained, pipe.remakes) = (pipe.retained || pipe.remakes > 0, pipe.remakes + 1);
        }
        if self.is_inbound(id) { self.refetch(id) } else { self.events.push_back(Event::Missing(id, offset)) }
    }

    /// Goes back to a position in the pipe's own data. Readers beyond it are checked when it gets there again.
    pub fn truncate(&mut self, id: PipeId, to: Pos) {
        self.cut_back(id, to, to);
    }

    /// Forgets all of the pipe's data, and carries on from a position that may be of another attempt.
    pub fn restart_at(&mut self, id: PipeId, pos: Pos) {
        self.cut_back(id, Pos::START, pos);
        let pipe = &mut self.pipes[id];
        (pipe.fresh_from, pipe.produced) = (None, pos.rank());
    }

    fn cut_back(&mut self, id: PipeId, keep: Pos, head: Pos) {
        let pipe = &mut self.pipes[id];
        pipe.buffer.truncate(keep, &mut self.spool.dropped);
        while pipe.boundaries.pop_back_if(|boundary| boundary.offset > keep.offset).is_some() {}
        (pipe.head, pipe.presumed) = (head, false);
        for &reader in &pipe.readers {
            let reader = &mut self.readers[reader];
            if reader.check == Check::Good && reader.pos.is_past(keep.offset) {
                reader.check = Check::Again;
            }
        }
        self.drop_pages();
        self.account(id);
        self.touch(id);
    }

    /// Goes back to `to`, after which a tainted pipe's data will be new.
    pub fn retract(&mut self, id: PipeId, to: Pos) {
        if self.pipes[id].head != to {
            self.truncate(id, to);
        }
        let pipe = &mut self.pipes[id];
        if pipe.tainted {
            (pipe.fresh_from, pipe.produced, pipe.served) = (Some(to.offset), to.rank(), pipe.served.min(to.rank()));
            self.retract_readers(id, to.offset);
        }
    }

    /// Says that whatever the pipe's producer gives from now on is new.
    pub fn freshen(&mut self, id: PipeId) {
        if !self.pipes[id].head.ended() {
            self.retract(id, self.pipes[id].head);
        }
    }

    pub(super) fn retract_readers(&mut self, id: PipeId, offset: u64) {
        for at in 0..self.pipes[id].readers.len() {
            let reader_id = self.pipes[id].readers[at];
            let reader = &mut self.readers[reader_id];
            (reader.news_from, reader.pin) = (Some(0), reader.pin.min(offset));
            let sought = matches!(reader.mode, Mode::Active | Mode::Stopped) || reader.retracted.is_some();
            if sought && reader.pos.is_past(offset) {
                self.retract_reader(reader_id, offset);
            }
        }
    }

    fn retract_reader(&mut self, id: ReaderId, offset: u64) {
        self.set_mode(id, Mode::Unsought);
        let reader = &mut self.readers[id];
        reader.pin = reader.pin.min(offset);
        if reader.slot.is_some() {
            return self.retract_slot(id, offset);
        }
        reader.retracted = Some(reader.retracted.map_or(offset, |earlier| earlier.min(offset)));
        self.events.push_back(Event::Retracted(id));
    }
}
