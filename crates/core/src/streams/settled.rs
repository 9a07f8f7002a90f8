//! How much of a nondeterministic stream is *settled*: the same in every later attempt, and always to be had again.

use super::{Check, Event, Mode, ReaderId, Stream, StreamId, Streams};
use crate::checkpoints::{End, Pos};
use crate::{Limits, Time};

/// A command may print something before it sets to work, so it is credited with this much from the start.
const HEAD_START: Time = Time::from_millis(250);

impl Stream {
    pub(super) fn settled_rank(&self) -> u64 {
        if self.fixed.is_some() || !self.nondeterministic { u64::MAX } else { self.settled }
    }

    /// Whether it has come slowly enough so far that a copy may be worth making, and none of it has been dropped.
    /// What its readers will make of it isn't known yet, so for their sake it keeps as much as fits in memory.
    pub(super) fn may_be_copied(&self, now: Time, limits: &Limits) -> bool {
        let allowed = |since: Time| {
            (now + HEAD_START).saturating_sub(since).as_secs_f64() * limits.copy_bytes_a_worked_second as f64
        };
        let beyond = self.head.offset.saturating_sub(if self.has_costly_readers { limits.buffer_bytes } else { 0 });
        self.worked_since.is_some_and(|since| beyond as f64 <= allowed(since))
            && self.buffer.base().is_none_or(|base| base == 0)
    }
}

impl Streams {
    pub fn settled_rank(&self, id: StreamId) -> u64 {
        self.streams[id].settled_rank()
    }

    pub fn is_wholly_settled(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        stream.settled_rank() == u64::MAX || (stream.head.ended() && stream.head.rank() <= stream.settled)
    }

    /// Whether the reader has got as far as `pos`, and by settled data.
    pub fn is_settled_at(&self, id: ReaderId, pos: Pos) -> bool {
        let reader = &self.readers[id];
        let stream = &self.streams[reader.stream];
        let is_checked = matches!(reader.mode, Mode::Active | Mode::Stopped) && reader.check == Check::Good;
        !stream.nondeterministic || (is_checked && pos.rank() <= reader.pos.rank().min(stream.settled_rank()))
    }

    /// Whether `pos` is in the stream's settled data. The cut of a scope may be of an earlier attempt, and so may the end
    /// of a reader that has yet to be rolled back.
    pub fn is_settled_to(&self, id: StreamId, pos: Pos) -> bool {
        let stream = &self.streams[id];
        let is_current = if pos.ended() { pos == stream.last() } else { pos == stream.marks.stamp(pos) };
        !stream.nondeterministic || (is_current && pos.rank() <= stream.settled_rank())
    }

    /// Whether all that the reader has taken is settled.
    pub fn is_settled(&self, id: ReaderId) -> bool {
        self.is_settled_at(id, self.readers[id].pos)
    }

    /// Says that all that has been produced is settled. Where it was stopped short depends on timing.
    pub fn settle_so_far(&mut self, id: StreamId) {
        let head = self.streams[id].head;
        self.settle_up_to(id, if head.end == End::Short { head.with_end(End::NotYet) } else { head }.rank());
    }

    pub(super) fn settle_up_to(&mut self, id: StreamId, rank: u64) {
        let stream = &mut self.streams[id];
        let rank = if stream.presumed { 0 } else { rank.min(stream.head.rank()) };
        if rank > stream.settled_rank() {
            self.events.push_back(Event::Settled(id, stream.settled));
            (stream.settled, stream.ever_settled) = (rank, stream.ever_settled.max(rank / 2));
            self.touch(id);
        }
    }

    /// Says that the whole stream is settled and ends here, whatever becomes of its producer.
    pub fn fix(&mut self, id: StreamId, end: Pos) {
        let stream = &mut self.streams[id];
        (stream.fixed, stream.worked_since) = (Some(end), None);
        self.events.push_back(Event::Settled(id, 0));
        self.touch(id);
    }

    pub fn unfix(&mut self, id: StreamId) {
        self.streams[id].fixed = None;
    }

    /// A command begins the work that this stream comes from. It is kept for as long as a copy may be worth making.
    pub fn begin_work(&mut self, id: StreamId) {
        let stream = &mut self.streams[id];
        stream.began_at = Some(self.now);
        stream.worked_since = (stream.nondeterministic && stream.fixed.is_none()).then_some(self.now);
    }

    /// Whether a new reader could have all of it from here.
    pub fn holds_all(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        !stream.may_name_uploads() && stream.head.end.is_final() && stream.buffer.is_unbroken(stream.head.offset)
    }

    /// All that it has been given, if that is in memory.
    pub fn produced(&self, id: StreamId) -> Option<Vec<offshoot_graph::Piece>> {
        self.streams[id].buffer.whole(self.streams[id].head.offset)
    }

    pub fn readers_of(&self, id: StreamId) -> Vec<ReaderId> {
        self.streams[id].readers.clone()
    }
}
