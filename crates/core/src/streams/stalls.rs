//! Keeps bounded buffers from deadlocking a correct program.
//!
//! A full stream holds its producer back, unless that starves another of the producer's readers while the slow one
//! stands still. Then the stream *drains* into the spool, up to a share of the quota. It goes further only if the slow
//! reader is *stuck*: waiting for some other input, and not merely busy. At the quota, its data is dropped and made
//! again when it asks.

use super::{Mode, ReaderId, Remaking, Stream, StreamId, Streams, Waiting};
use crate::{Time, Wait};
use std::time::Duration;

/// How long a reader stands still before others stop waiting for it.
pub(super) const STALL_TICK: Duration = Duration::from_millis(20);
/// One that has stood still for this many ticks is looked at ever more seldom. A command may leave its input alone for
/// minutes, on each of a machine's hundreds of engines.
const STILL_TICKS: u32 = 32;
const STALL_TICK_MAX: Duration = Duration::from_millis(500);
/// Added for each stream that is blocked, so that looking at them takes a small share of the time however many they
/// are.
const STALL_TICK_A_STREAM: Duration = Duration::from_micros(50);
/// How long a stuck reader may hold a full spool, in case the input that it waits for is merely late.
const OVERFLOW_PATIENCE: Duration = Duration::from_secs(2);
/// After this long, a reader whose data can be made again counts as stuck whatever it waits for. An engine, for one,
/// may only come once the readers that are starved have finished and freed their places.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Stall {
    /// Whether it is among the engine's blocked streams.
    #[serde(skip)]
    listed: bool,
    /// The hindmost reader's offset at the last tick.
    pin: Option<u64>,
    moved_at: Time,
    pub(super) draining: bool,
    /// Whether another reader is starved meanwhile.
    starving: bool,
    pub(super) stuck: bool,
    full_since: Option<Time>,
    /// How often data that a reader needed was dropped.
    pub(super) overflows: u32,
}

/// What only the steps around a full stream can tell.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Diagnosis {
    /// Whether its slowest reader waits for some other input.
    pub stuck: bool,
    /// Whether another reader of its producer has nothing to read.
    pub starving: bool,
}

impl Streams {
    pub(super) fn note_blocked(&mut self, id: StreamId) {
        let stall = &mut self.streams[id].stall;
        if !std::mem::replace(&mut stall.listed, true) {
            let still_for = stall.pin.map_or(Duration::ZERO, |_| self.now - stall.moved_at);
            let due = self.now + (still_for / STILL_TICKS).clamp(STALL_TICK, STALL_TICK_MAX);
            self.blocked.push(id);
            self.stall_review = Some(self.stall_review.map_or(due, |earlier| earlier.min(due)));
        }
    }

    pub(super) fn stall_review_at(&self) -> Option<Time> {
        self.stall_review.map(|due| due + STALL_TICK_A_STREAM * self.blocked.len() as u32)
    }

    pub fn set_read_once(&mut self, id: StreamId) {
        self.streams[id].is_read_once = true;
    }

    /// A `shared` source that outgrows the spool isn't kept for readers that haven't begun. It is read again if need be.
    pub(super) fn abandon_late_sharers(&mut self, id: StreamId) {
        let stream = &self.streams[id];
        if !stream.is_read_once || stream.remaking != Remaking::Cheap || stream.nondeterministic {
            return;
        }
        let is_reading = |reader: &super::Reader| {
            reader.mode == Mode::Active
                && (reader.pos.offset > 0 || reader.sender.is_some() || reader.waiting != Waiting::No)
        };
        let is_too_large =
            self.spooled_bytes() > self.spool_quota() / 5 * 2 || stream.buffer.base().is_some_and(|base| base > 0);
        if is_too_large && self.counted_readers(id).any(|reader| is_reading(reader) && !reader.pos.ended()) {
            for &reader in &stream.readers {
                let reader = &mut self.readers[reader];
                reader.abandoned |= !is_reading(reader);
            }
        }
    }

    /// Whether the stream may take more than its window.
    pub(super) fn may_run_ahead(&self, id: StreamId) -> bool {
        let (stream, buffer) = (&self.streams[id], self.limits.buffer_bytes);
        let awaits_stretch = self.awaits_stretch(id);
        let whole_quota = (stream.stall.stuck && stream.stall.starving) || awaits_stretch || self.must_come_whole(id);
        // What runs ahead only by choice leaves room on the engines that hold its chunks too.
        let has_room = match whole_quota || self.excerpts.contains(&id) {
            true => self.usage.unread_here < buffer / 2 + self.spool_quota(),
            false => self.usage.unread < buffer / 2 + self.spool_quota() / 2,
        };
        // Others may fill the memory, but a starved reader can always be fed through the stream's reserved share. So
        // can a later item go on, if no write will make room: otherwise it holds a sender that an earlier one may need.
        let urgent = stream.stall.starving || awaits_stretch || (stream.eager && self.spool.is_idle());
        // What can't spill may fill the memory for good, and all of the stream then passes through that share.
        let is_fed_from_spare = stream.stall.starving && self.usage.memory < buffer + self.limits.page_bytes;
        let share = if is_fed_from_spare { self.limits.page_bytes } else { self.limits.window_bytes_min };
        let reserved = urgent && stream.buffer.unsaved_bytes() <= share;
        // What waits for an engine gains nothing by piling up in front of a busy disk.
        let piles_up = self.backlog.is_mostly_waiting && self.spool.is_saturated();
        let fits = (self.usage.memory < self.run_ahead_memory() && !piles_up) || reserved;
        (stream.eager || stream.stall.draining || awaits_stretch) && fits && has_room
    }

    /// Whether the stream must wait for a slow disk. What it retains piles up however fast its readers are.
    pub(super) fn waits_for_spool(&self, id: StreamId) -> bool {
        let (stream, limits) = (&self.streams[id], &self.limits);
        let piling_up = self.retained_from(stream).is_some()
            && stream.buffer.unsaved_bytes() > limits.window_bytes_min + self.lag(id);
        piling_up && self.usage.memory >= limits.buffer_bytes && !self.spool.is_idle()
    }

    /// Whether the spool can take no more of this stream.
    fn is_spool_full(&self, id: StreamId) -> bool {
        let write_failed = self.streams[id].buffer.pages.back().is_some_and(|page| !page.saved);
        let unread_max = self.limits.buffer_bytes / 2 + self.spool_quota();
        self.spool.is_idle() && (write_failed || self.is_at_quota() || self.usage.unread_here >= unread_max)
    }

    /// Whether a stream that runs ahead only by choice can't go on until its readers move.
    pub fn is_out_of_room(&self, id: StreamId) -> bool {
        let is_behind = self.usage.unread >= self.limits.buffer_bytes / 2 + self.spool_quota() / 2;
        is_behind && !self.excerpts.contains(&id) || self.is_spool_full(id)
    }

    pub fn cannot_take_in(&self, id: StreamId) -> bool {
        self.must_come_whole(id) && self.slow_reader(id).is_some() && self.is_spool_full(id)
    }

    /// Whether it is taken in while its reader stands still, as one does that waits for the producer's place.
    fn must_come_whole(&self, id: StreamId) -> bool {
        let Stream { taken_in, stall, .. } = &self.streams[id];
        *taken_in && stall.pin.is_some() && self.now >= stall.moved_at + OVERFLOW_PATIENCE
    }

    /// The full streams, if it is time to look at them. Each is to be given to [`Self::review_stall`].
    pub fn take_stalled(&mut self) -> Vec<StreamId> {
        if self.stall_review_at().is_none_or(|due| self.now < due) {
            return Vec::new();
        }
        self.stall_review = None;
        self.spool.fruitless_at = None;
        let mut blocked = std::mem::take(&mut self.blocked);
        blocked.retain(|&id| self.streams.contains_key(id));
        blocked
    }

    /// The reader that keeps the stream full, if it is.
    pub fn slow_reader(&self, id: StreamId) -> Option<ReaderId> {
        self.hindmost(id).filter(|_| self.lag(id) >= self.window(id)).map(|(reader, _)| reader)
    }

    /// Whether the spool was too full to go on keeping data for the reader.
    pub fn is_abandoned(&self, id: ReaderId) -> bool {
        self.readers[id].abandoned
    }

    /// For a sender, whether its consumer is absent or waits for some other input.
    pub fn is_consumer_stuck(&self, id: ReaderId) -> Option<bool> {
        let sender = self.readers[id].sender.as_ref()?;
        Some(sender.channel.as_ref().is_none_or(|channel| channel.credit.stuck))
    }

    /// Whether its slowest reader is about to lose its data, for lack of room.
    pub fn is_about_to_overflow(&self, id: StreamId) -> bool {
        self.streams[id].stall.full_since.is_some_and(|since| self.now >= since + OVERFLOW_PATIENCE)
    }

    /// Drops all that a stream holds, as if the spool had lost it. Says whether that was anything.
    pub fn forfeit(&mut self, id: StreamId) -> bool {
        let held = self.lag(id);
        if held > self.limits.whole_bytes_max {
            let stream = &mut self.streams[id];
            stream.buffer.trim(stream.head.offset, &mut self.spool.dropped);
            self.drop_pages();
            self.account(id);
            self.touch(id);
        }
        held > self.limits.whole_bytes_max
    }

    /// Room has been made for it, so it begins to wait again.
    pub fn reprieve(&mut self, id: StreamId) {
        self.streams[id].stall.full_since = None;
    }

    /// What connections that are flowing share.
    pub fn flowing_bytes_max(&self) -> u64 {
        self.limits.buffer_bytes / 2
    }

    /// Whether items may be read that have no place yet.
    pub fn has_room_to_read_ahead(&self) -> bool {
        self.usage.unread < self.limits.buffer_bytes / 2 + self.spool_quota() / 8
    }

    pub fn review_stall(&mut self, id: StreamId, diagnosis: Diagnosis) {
        if self.awaits_stretch(id) && !self.may_run_ahead(id) && self.is_spool_full(id) {
            self.events.push_back(super::Event::NoRoomToCompare(id));
        }
        // In a storm thousands of streams stand still for minutes, and waking them all would take the engine's time.
        if self.follow_stall(id, diagnosis) {
            self.touch(id);
        }
    }

    /// Says whether the stream or its producer may now have something to do.
    fn follow_stall(&mut self, id: StreamId, Diagnosis { stuck, starving }: Diagnosis) -> bool {
        let (lag, window) = (self.lag(id), self.window(id));
        let hindmost = self.hindmost(id).filter(|_| lag >= window && !self.streams[id].head.ended());
        let Some((slow, reader)) = hindmost else {
            let stall = &mut self.streams[id].stall;
            *stall = Stall { overflows: stall.overflows, ..Stall::default() };
            return true;
        };
        let (pin, unheard_of) = (reader.needs_from(), reader.mode == Mode::Unsought && reader.sender.is_some());

        let unsought = reader.mode == Mode::Unsought;
        let stream = &mut self.streams[id];
        let still = stream.stall.pin.replace(pin) == Some(pin);
        if !still {
            stream.stall.moved_at = self.now;
        }
        // Dropping nondeterministic data ends the run, so that waits as long as the run would for the reader's engine.
        let patience =
            if stream.nondeterministic { unsought.then_some(self.engine_deadline) } else { Some(BUSY_PATIENCE) };
        let out_of_patience = patience.is_some_and(|patience| self.now >= stream.stall.moved_at + patience);
        let stuck = stuck || (starving && out_of_patience);
        // A command needn't wait for a reader that is waiting for something else.
        let wanted = starving || (stream.remaking == Remaking::Costly && stuck && !unheard_of);
        let draining = wanted && (still || stream.stall.draining || lag > 4 * window.max(stream.window));
        let (changed, was_draining) = (stuck != stream.stall.stuck, stream.stall.draining);
        stream.stall = Stall { listed: false, draining, starving, stuck, ..stream.stall };
        if draining != was_draining {
            self.account(id);
        }
        self.note_blocked(id);
        let full = still && stuck && starving && !self.may_run_ahead(id) && self.is_spool_full(id);
        let stall = &mut self.streams[id].stall;
        stall.full_since = full.then(|| stall.full_since.unwrap_or(self.now));
        let patience = if stall.overflows == 0 { OVERFLOW_PATIENCE } else { Duration::ZERO };
        let overflowed = stall.full_since.take_if(|since| self.now >= *since + patience).is_some();
        if overflowed {
            stall.overflows += 1;
            self.readers[slow].abandoned = true;
        }
        changed || overflowed || !unsought || self.may_run_ahead(id)
    }

    /// What holds the stream's producer back, if anything does.
    pub fn held_by(&self, id: StreamId) -> Option<Wait> {
        if self.waits_for_spool(id) {
            return Some(Wait::Disk);
        }
        let (_, reader) = self.hindmost(id).filter(|_| self.lag(id) >= self.window(id) && !self.may_run_ahead(id))?;
        let spooling = (self.streams[id].eager || self.streams[id].stall.draining) && !self.spool.is_idle();
        Some(match reader.sender {
            _ if spooling => Wait::Disk,
            Some(_) => Wait::Credit,
            None => Wait::Reader,
        })
    }
}
