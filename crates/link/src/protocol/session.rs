//! The pipes to one peer, and which of them takes a message.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::breadth::{BULK_PIPES_MAX, Breadth, Way};
use super::frame::Piece;
use super::outbox::Message;
use super::pipe::{Patience, Pipe, Upkeep};
use super::throttle::{Path, Throttle};
use crate::TrafficClass;

pub const CONTROL: usize = 0;
pub const URGENT: usize = 1;
pub(super) const FIRST_BULK: usize = 2;
pub const PIPES_MAX: usize = FIRST_BULK + BULK_PIPES_MAX;

/// A message for a remote peer goes in fragments of this size, so that a break costs no more than what was on its way.
const FRAGMENT_BYTES_MAX: usize = 64 << 10;

/// A bulk pipe with this much unwritten is behind, and messages go to another.
const BACKLOG_BYTES: usize = 256 << 10;
/// Beyond this, the control pipe takes only what it must. Nothing throttles it.
const CONTROL_BACKLOG_BYTES: usize = 64 << 10;
/// How long control messages may still take to leave once their peer is forgotten.
const FAREWELL_GRACE: Duration = Duration::from_millis(500);

/// A crowded link can hold a sound connection up for this many silence timeouts, and replacing it only adds to the crowd.
const CROWDED_SILENCES: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Distance {
    SameMachine,
    /// Over a link, which others may be filling.
    Remote,
}

/// What follows from a pipe's turn to write.
pub struct Transmitted {
    pub wake_at: Option<Instant>,
    /// Pipes that have new work.
    pub wake: Range<usize>,
}

pub struct Session {
    silence: Duration,
    seed: u64,
    /// Made when first used, so that most peers cost one.
    pipes: Vec<Pipe>,
    /// Only for a remote peer.
    throttle: Option<Throttle>,
    breadth: Breadth,
    /// Whether either side has asked for the urgent pipe.
    carries_leases: bool,
    /// Whether the peer was forgotten, and nothing has been sent to it since.
    forgotten: bool,
}

impl Session {
    pub fn new(now: Instant, silence: Duration, distance: Distance, control_upkeep: Upkeep, seed: u64) -> Session {
        let patience = Patience { until_redial: Some(silence), until_hang_up: silence * CROWDED_SILENCES };
        let pipes = vec![Pipe::new(now, silence, patience, control_upkeep, seed)];
        let throttle = (distance == Distance::Remote).then(|| Throttle::new(now, silence));
        Session { silence, seed, pipes, throttle, breadth: Breadth::new(now), carries_leases: false, forgotten: false }
    }

    pub fn pipe(&mut self, now: Instant, index: usize) -> &mut Pipe {
        assert!(index < PIPES_MAX);
        self.carries_leases |= index == URGENT;
        while self.pipes.len() <= index {
            self.pipes.reserve_exact(1);
            let is_urgent = self.pipes.len() == URGENT;
            let silences = if self.throttle.is_some() || is_urgent { CROWDED_SILENCES } else { 1 };
            let patience =
                Patience { until_redial: is_urgent.then_some(self.silence), until_hang_up: self.silence * silences };
            let seed = self.seed ^ self.pipes.len() as u64;
            self.pipes.push(Pipe::new(now, self.silence, patience, Upkeep::Nothing, seed));
        }
        &mut self.pipes[index]
    }

    pub fn pipes(&mut self) -> &mut [Pipe] {
        &mut self.pipes
    }

    pub fn control(&mut self) -> &mut Pipe {
        &mut self.pipes[CONTROL]
    }

    pub fn carries_leases(&self) -> bool {
        self.carries_leases
    }

    pub fn is_forgotten(&self) -> bool {
        self.forgotten
    }

    /// Whether some of what was sent has got nowhere for a long time.
    pub fn is_stuck(&self, now: Instant) -> bool {
        self.pipes.iter().any(|pipe| pipe.is_stuck(now))
    }

    /// Whether direct connections have been made, and have passed no data.
    pub fn shuns_direct(&self, now: Instant) -> bool {
        self.pipes.iter().any(|pipe| pipe.shuns_direct(now))
    }

    /// Queues a message, and returns its pipe, and any others that have new work.
    pub fn push(&mut self, now: Instant, class: TrafficClass, message: Message) -> (usize, Range<usize>) {
        self.forgotten = false;
        let index = match class {
            // Once that pipe exists, even unconnected, the control pipe passes a full relay.
            TrafficClass::Urgent if self.pipe(now, URGENT).was_ever_connected() => URGENT,
            TrafficClass::Control | TrafficClass::Urgent => CONTROL,
            TrafficClass::Either if self.pipes[CONTROL].unacknowledged_bytes() < CONTROL_BACKLOG_BYTES => CONTROL,
            TrafficClass::Bulk | TrafficClass::Either => self.choose_bulk_pipe(),
        };
        if self.throttle.is_some() && message.bytes() > FRAGMENT_BYTES_MAX {
            message.into_fragments(FRAGMENT_BYTES_MAX).for_each(|fragment| self.pipe(now, index).push(now, fragment));
        } else {
            self.pipe(now, index).push(now, message);
        }
        if index >= FIRST_BULK {
            self.note_bulk(now, 0);
        }
        (index, if class == TrafficClass::Bulk { self.widen(now) } else { 0..0 })
    }

    /// [`Pipe::poll_transmit`], within what the throttle allows. It must follow each read.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        index: usize,
        mut budget: usize,
        awaiting: Option<u64>,
        out: &mut Vec<Piece>,
    ) -> Transmitted {
        let (pipe, mut wake) = (&mut self.pipes[index], 0..0);
        let unwritten = pipe.unwritten_bytes();
        let mut throttle = self.throttle.as_mut().filter(|_| index != URGENT);
        if index == CONTROL {
            if let Some(throttle) = throttle.filter(|throttle| throttle.awaits_answer() && !pipe.is_pinging()) {
                throttle.handle_answer(now);
                wake = FIRST_BULK..PIPES_MAX;
            }
            throttle = None;
        }
        let mut throttle = throttle.filter(|_| unwritten > 0);
        budget = throttle.as_mut().map_or(budget, |throttle| budget.min(throttle.allowance(now)));
        pipe.poll_transmit(now, budget, awaiting, out);
        let mut wake_at = pipe.poll_timeout(budget > 0);
        let written = unwritten - pipe.unwritten_bytes();
        if let Some(throttle) = throttle {
            wake_at = wake_at.into_iter().chain(throttle.poll_timeout(now)).min();
            if throttle.handle_written(now, written) {
                self.control().ping();
                wake = CONTROL..URGENT;
            }
        }
        if index >= FIRST_BULK && written > 0 {
            self.note_bulk(now, written);
        }
        wake.end = wake.end.min(self.pipes.len());
        Transmitted { wake_at, wake }
    }

    /// Takes what a bulk pipe's connection has met, each time that it has the control pipe ping.
    pub fn handle_path(&mut self, path: Option<Path>) {
        self.throttle.iter_mut().for_each(|throttle| throttle.handle_path(path));
    }

    pub fn forget(&mut self, now: Instant) {
        self.throttle.iter_mut().for_each(|throttle| *throttle = Throttle::new(now, self.silence));
        self.forgotten = true;
        self.breadth = Breadth::new(now);
        for (index, pipe) in self.pipes.iter_mut().enumerate() {
            pipe.forget(now, if index == CONTROL { FAREWELL_GRACE } else { Duration::ZERO });
        }
    }

    /// Those of the bulk pipes in use that are connected.
    fn bulk_pipes(&self) -> impl Iterator<Item = (usize, &Pipe)> {
        let used = self.pipes.iter().enumerate().skip(FIRST_BULK).take(self.breadth.pipes());
        used.filter(|(_, pipe)| pipe.terms().is_some())
    }

    /// The first pipe that isn't behind, since fewer pipes mean fewer threads and less reordering.
    fn choose_bulk_pipe(&self) -> usize {
        let backlogs = self.bulk_pipes().map(|(index, pipe)| (pipe.unwritten_bytes().max(BACKLOG_BYTES), index));
        backlogs.min().map_or(FIRST_BULK, |(_, index)| index)
    }

    fn note_bulk(&mut self, now: Instant, written_bytes: usize) {
        let busy = self.bulk_pipes().filter(|(_, pipe)| pipe.unwritten_bytes() > 0).count();
        self.breadth.note(now, busy, written_bytes);
    }

    /// Gives the pipes that may have been told to connect.
    fn widen(&mut self, now: Instant) -> Range<usize> {
        let way = match &self.throttle {
            None => Way::SameMachine,
            Some(throttle) if throttle.is_strained() => Way::Strained,
            Some(throttle) if throttle.is_far() => Way::Far,
            Some(_) => Way::Near,
        };
        if !self.breadth.review(now, way, self.bulk_pipes().count()) {
            return 0..0;
        }
        let used = FIRST_BULK..FIRST_BULK + self.breadth.pipes();
        for index in used.clone() {
            if self.pipe(now, index).terms().is_none() {
                self.pipes[index].connect();
            }
        }
        used
    }
}
