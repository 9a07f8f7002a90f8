//! One output of a recorded attempt, which each core reads from the start: first from clips, and then from the runner.

use crate::checkpoints::Pos;
use offshoot_graph::Piece;
use std::collections::VecDeque;

/// The first piece, cut to `length_max` if it is data.
pub(super) fn take_front(pieces: &mut VecDeque<Piece>, length_max: u64) -> Option<Piece> {
    match pieces.front_mut()? {
        Piece::Data(data) if data.len() as u64 > length_max => Some(Piece::Data(data.split_to(length_max as usize))),
        _ => pieces.pop_front(),
    }
}

pub(super) enum Step {
    Give(Vec<Piece>),
    Replay { number: u64 },
    Read { bytes_max: usize },
}

#[derive(Default)]
pub(super) struct Reel {
    /// How many clips the runner has given, and how many of those have been loaded for the present core.
    clips: u64,
    played: u64,
    /// What the core has yet to take of the last of those.
    loaded: VecDeque<Piece>,
    /// The most that the core's unanswered read takes.
    pub request: Option<usize>,
    is_replaying: bool,
    is_reading: bool,
    /// For a `live` command: where each clip that isn't trimmed begins in its stream, and then where the last one ends.
    bounds: VecDeque<u64>,
    /// How much of the next clip to be replayed the present core has already.
    known: u64,
}

impl Reel {
    pub fn new(live_from: Option<u64>) -> Self {
        Self { bounds: live_from.into_iter().collect(), ..Self::default() }
    }

    pub fn rewind(&mut self) {
        let bounds = std::mem::take(&mut self.bounds);
        *self = Self { clips: self.clips, is_reading: self.is_reading, bounds, ..Self::default() };
    }

    /// The number of the first clip that isn't trimmed.
    pub fn first_clip(&self) -> u64 {
        self.clips + 1 - self.bounds.len() as u64
    }

    /// Has the next core read from here. False if that part isn't on the reel.
    pub fn wind_to(&mut self, offset: u64) -> bool {
        let begun = self.bounds.partition_point(|&bound| bound <= offset);
        let Some(at) = begun.checked_sub(1).filter(|_| Some(&offset) <= self.bounds.back()) else { return false };
        (self.played, self.known) = (self.first_clip() + at as u64, offset - self.bounds[at]);
        true
    }

    /// Forgets the clips that end by this offset, and gives their size.
    pub fn trim(&mut self, offset: u64) -> u64 {
        let begun = self.bounds.partition_point(|&bound| bound <= offset);
        let (start, count) = (self.bounds[0], begun.saturating_sub(1).min((self.played - self.first_clip()) as usize));
        self.bounds.drain(..count);
        self.bounds[0] - start
    }

    pub fn needs_clips(&self) -> bool {
        self.played < self.clips
    }

    pub fn is_drained(&self) -> bool {
        !self.needs_clips() && self.loaded.is_empty()
    }

    /// Takes the runner's answer, and gives its number.
    pub fn add_clip(&mut self, pieces: &[Piece]) -> u64 {
        if self.request.is_some() && self.is_drained() {
            (self.played, self.loaded) = (self.played + 1, pieces.iter().cloned().collect());
        }
        self.bounds.extend(self.bounds.back().map(|end| end + pieces.iter().map(Pos::length_of).sum::<u64>()));
        (self.clips, self.is_reading) = (self.clips + 1, false);
        self.clips - 1
    }

    /// An earlier core may have asked for it.
    pub fn awaits(&self, number: u64) -> bool {
        self.is_replaying && number == self.played
    }

    pub fn load(&mut self, pieces: Vec<Piece>) {
        (self.played, self.loaded, self.is_replaying) = (self.played + 1, pieces.into(), false);
        while let Some(piece) = (self.known > 0).then(|| take_front(&mut self.loaded, self.known)).flatten() {
            self.known = self.known.saturating_sub(Pos::length_of(&piece));
        }
    }

    pub fn next_step(&mut self) -> Option<Step> {
        let bytes_max = self.request?;
        if !self.loaded.is_empty() {
            let (mut pieces, mut room) = (Vec::new(), bytes_max as u64);
            while let Some(piece) = (room > 0).then(|| take_front(&mut self.loaded, room)).flatten() {
                room = room.saturating_sub(Pos::length_of(&piece));
                pieces.push(piece);
            }
            self.request = None;
            Some(Step::Give(pieces))
        } else if self.needs_clips() {
            (!std::mem::replace(&mut self.is_replaying, true)).then_some(Step::Replay { number: self.played })
        } else {
            (!std::mem::replace(&mut self.is_reading, true)).then_some(Step::Read { bytes_max })
        }
    }
}
