//! The pipes to one peer, and which of them takes a message.

use std::time::{Duration, Instant};

use super::outbox::Message;
use super::pipe::{Pipe, Upkeep};
use crate::Lane;

pub const CONTROL: usize = 0;
const FIRST_BULK: usize = 1;
pub const PIPES_MAX: usize = 4;

/// A bulk pipe with this much unwritten is behind, and messages go to another.
const BACKLOG_BYTES: usize = 1 << 20;
/// Another pipe is opened when all have been behind for this long.
const BACKLOG_PATIENCE: Duration = Duration::from_millis(30);
/// How long control messages may still take to leave once their peer is forgotten.
const FAREWELL_GRACE: Duration = Duration::from_millis(500);

pub struct Session {
    silence: Duration,
    seed: u64,
    /// Made when first used, so that most peers cost one.
    pipes: Vec<Pipe>,
    behind_since: Option<Instant>,
    /// Whether the peer was forgotten, and nothing has been sent to it since.
    forgotten: bool,
}

impl Session {
    pub fn new(now: Instant, silence: Duration, control_upkeep: Upkeep, seed: u64) -> Session {
        let pipes = vec![Pipe::new(now, silence, control_upkeep, seed)];
        Session { silence, seed, pipes, behind_since: None, forgotten: false }
    }

    pub fn pipe(&mut self, now: Instant, index: usize) -> &mut Pipe {
        assert!(index < PIPES_MAX);
        while self.pipes.len() <= index {
            self.pipes.reserve_exact(1);
            self.pipes.push(Pipe::new(now, self.silence, Upkeep::Nothing, self.seed ^ self.pipes.len() as u64));
        }
        &mut self.pipes[index]
    }

    pub fn pipes(&mut self) -> &mut [Pipe] {
        &mut self.pipes
    }

    pub fn control(&mut self) -> &mut Pipe {
        &mut self.pipes[CONTROL]
    }

    pub fn is_forgotten(&self) -> bool {
        self.forgotten
    }

    /// Queues a message, and returns the pipe that has new work.
    pub fn push(&mut self, now: Instant, lane: Lane, message: Message) -> usize {
        self.forgotten = false;
        let index = match lane {
            Lane::Control => CONTROL,
            Lane::Bulk => self.choose_bulk_pipe(now),
        };
        self.pipe(now, index).push(message);
        // A pipe that is behind is already being worked on, so only the new one needs attention.
        let widened = (lane == Lane::Bulk).then(|| self.widen(now)).flatten();
        widened.unwrap_or(index)
    }

    pub fn forget(&mut self, now: Instant) {
        self.forgotten = true;
        self.behind_since = None;
        for (index, pipe) in self.pipes.iter_mut().enumerate() {
            pipe.forget(now, if index == CONTROL { FAREWELL_GRACE } else { Duration::ZERO });
        }
    }

    /// The first pipe that isn't behind, since fewer pipes mean fewer threads and less reordering.
    fn choose_bulk_pipe(&mut self, now: Instant) -> usize {
        let connected = self.pipes.iter().enumerate().skip(FIRST_BULK).filter(|(_, pipe)| pipe.terms().is_some());
        let backlogs = connected.map(|(index, pipe)| (pipe.unwritten_bytes().max(BACKLOG_BYTES - 1), index));
        let (backlog, index) = backlogs.min().unwrap_or((0, FIRST_BULK));
        self.behind_since = (backlog >= BACKLOG_BYTES).then(|| self.behind_since.unwrap_or(now));
        index
    }

    fn widen(&mut self, now: Instant) -> Option<usize> {
        self.behind_since.filter(|since| now >= *since + BACKLOG_PATIENCE)?;
        self.behind_since = None;
        let spare = (FIRST_BULK..PIPES_MAX).find(|&index| self.pipes.get(index).and_then(Pipe::terms).is_none())?;
        self.pipe(now, spare).connect();
        Some(spare)
    }
}
