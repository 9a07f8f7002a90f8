//! Keeps bounded buffers from deadlocking a correct program.
//!
//! A full pipe holds its producer back, unless that starves another of the producer's readers while the slow one
//! stands still. Then the pipe *drains* into the spool, up to a share of the quota. It goes further only if the slow
//! reader is *stuck*: waiting for some other input, and not merely busy. At the quota, its data is dropped and made
//! again when it asks.

use super::{Mode, PipeId, ReaderId, Remaking, Streams};
use crate::{Time, Wait};
use std::time::Duration;

/// How long a reader stands still before others stop waiting for it.
pub(super) const STALL_TICK: Duration = Duration::from_millis(20);
/// Added for each pipe that is blocked, so that looking at them takes a small share of the time however many they are.
const STALL_TICK_A_PIPE: Duration = Duration::from_micros(50);
/// How long a stuck reader may hold a full spool, in case the input that it waits for is merely late.
const OVERFLOW_PATIENCE: Duration = Duration::from_secs(2);
/// After this long, a reader whose data can be made again counts as stuck whatever it waits for. An engine, for one,
/// may only come once the readers that are starved have finished and freed their places.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Stall {
    /// Whether it is among the engine's blocked pipes.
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

/// What only the steps around a full pipe can tell.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Diagnosis {
    /// Whether its slowest reader waits for some other input.
    pub stuck: bool,
    /// Whether another reader of its producer has nothing to read.
    pub starving: bool,
}

impl Streams {
    pub(super) fn note_blocked(&mut self, id: PipeId) {
        if !std::mem::replace(&mut self.pipes[id].stall.listed, true) {
            self.blocked.push(id);
            self.stall_review.get_or_insert(self.now + STALL_TICK);
        }
    }

    /// Whether the pipe may take more than its window.
    pub(super) fn may_run_ahead(&self, id: PipeId) -> bool {
        let (pipe, buffer) = (&self.pipes[id], self.limits.buffer_bytes);
        let whole_quota = pipe.stall.stuck && pipe.stall.starving;
        let allowed = buffer / 2 + if whole_quota { self.spool_quota() } else { self.spool_quota() / 2 };
        // Others may fill the memory, but a starved reader can always be fed through the pipe's reserved share. So
        // can a later item go on, if no write will make room: otherwise it holds a slot that an earlier one may need.
        let urgent = pipe.stall.starving || (pipe.eager && self.spool.is_idle());
        let reserved = urgent && pipe.buffer.unsaved_bytes() <= self.limits.window_bytes_min;
        // What waits for an engine gains nothing by piling up in front of a busy disk.
        let piles_up = self.backlog.is_mostly_waiting && self.spool.is_saturated();
        let fits = (self.usage.memory < self.run_ahead_memory() && !piles_up) || reserved;
        (pipe.eager || pipe.stall.draining) && fits && self.usage.unread < allowed
    }

    /// Whether the pipe must wait for a slow disk. What it retains piles up however fast its readers are.
    pub(super) fn waits_for_spool(&self, id: PipeId) -> bool {
        let (pipe, limits) = (&self.pipes[id], &self.limits);
        let piling_up =
            self.retained_from(pipe).is_some() && pipe.buffer.unsaved_bytes() > limits.window_bytes_min + self.lag(id);
        piling_up && self.usage.memory >= limits.buffer_bytes && !self.spool.is_idle()
    }

    /// Whether the spool can take no more of this pipe.
    fn is_spool_full(&self, id: PipeId) -> bool {
        let write_failed = self.pipes[id].buffer.pages.back().is_some_and(|page| !page.saved);
        let unread_max = self.limits.buffer_bytes / 2 + self.spool_quota();
        self.spool.is_idle() && (write_failed || self.is_at_quota() || self.usage.unread >= unread_max)
    }

    /// The full pipes, if it is time to look at them. Each is to be given to [`Self::review_stall`].
    pub fn take_stalled(&mut self) -> Vec<PipeId> {
        if self.stall_review.take_if(|&mut due| due <= self.now).is_none() {
            return Vec::new();
        }
        self.spool.fruitless_at = None;
        let mut blocked = std::mem::take(&mut self.blocked);
        blocked.retain(|&id| self.pipes.contains_key(id));
        blocked
    }

    /// The reader that keeps the pipe full, if it is.
    pub fn slow_reader(&self, id: PipeId) -> Option<ReaderId> {
        self.hindmost(id).filter(|_| self.lag(id) >= self.window(id)).map(|(reader, _)| reader)
    }

    /// For a slot, whether its consumer is absent or waits for some other input.
    pub fn is_consumer_stuck(&self, id: ReaderId) -> Option<bool> {
        let slot = self.readers[id].slot.as_ref()?;
        Some(slot.channel.as_ref().is_none_or(|channel| channel.credit.stuck))
    }

    pub fn review_stall(&mut self, id: PipeId, diagnosis: Diagnosis) {
        // In a storm thousands of pipes stand still for minutes, and waking them all would take the engine's time.
        if self.follow_stall(id, diagnosis) {
            self.touch(id);
        }
        if let Some(due) = self.stall_review.as_mut().filter(|_| self.pipes[id].stall.listed) {
            *due += STALL_TICK_A_PIPE;
        }
    }

    /// Says whether the pipe or its producer may now have something to do.
    fn follow_stall(&mut self, id: PipeId, Diagnosis { stuck, starving }: Diagnosis) -> bool {
        let (lag, window) = (self.lag(id), self.window(id));
        let hindmost = self.hindmost(id).filter(|_| lag >= window && !self.pipes[id].head.ended());
        let Some((slow, reader)) = hindmost else {
            let stall = &mut self.pipes[id].stall;
            *stall = Stall { overflows: stall.overflows, ..Stall::default() };
            return true;
        };
        let (pin, unheard_of) = (reader.needs_from(), reader.mode == Mode::Unsought && reader.slot.is_some());

        let unsought = reader.mode == Mode::Unsought;
        let pipe = &mut self.pipes[id];
        let still = pipe.stall.pin.replace(pin) == Some(pin);
        if !still {
            pipe.stall.moved_at = self.now;
        }
        // Dropping tainted data ends the run, so that waits as long as the run would for the reader's engine.
        let patience = if pipe.tainted { unsought.then_some(self.engine_deadline) } else { Some(BUSY_PATIENCE) };
        let out_of_patience = patience.is_some_and(|patience| self.now >= pipe.stall.moved_at + patience);
        let stuck = stuck || (starving && out_of_patience);
        // A command needn't wait for a reader that is waiting for something else.
        let wanted = starving || (pipe.remaking == Remaking::Costly && stuck && !unheard_of);
        let draining = wanted && (still || pipe.stall.draining || lag > 4 * window.max(pipe.window));
        let changed = stuck != pipe.stall.stuck;
        pipe.stall = Stall { listed: false, draining, starving, stuck, ..pipe.stall };
        self.note_blocked(id);
        let full = still && stuck && starving && !self.may_run_ahead(id) && self.is_spool_full(id);
        let stall = &mut self.pipes[id].stall;
        stall.full_since = full.then(|| stall.full_since.unwrap_or(self.now));
        let patience = if stall.overflows == 0 { OVERFLOW_PATIENCE } else { Duration::ZERO };
        let overflowed = stall.full_since.take_if(|since| self.now >= *since + patience).is_some();
        if overflowed {
            stall.overflows += 1;
            self.readers[slow].abandoned = true;
        }
        changed || overflowed || !unsought || self.may_run_ahead(id)
    }

    /// What holds the pipe's producer back, if anything does.
    pub fn held_by(&self, id: PipeId) -> Option<Wait> {
        if self.waits_for_spool(id) {
            return Some(Wait::Disk);
        }
        let (_, reader) = self.hindmost(id).filter(|_| self.lag(id) >= self.window(id) && !self.may_run_ahead(id))?;
        let spooling = (self.pipes[id].eager || self.pipes[id].stall.draining) && !self.spool.is_idle();
        Some(match reader.slot {
            _ if spooling => Wait::Disk,
            Some(_) => Wait::Credit,
            None => Wait::Reader,
        })
    }
}
