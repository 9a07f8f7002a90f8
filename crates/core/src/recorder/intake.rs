//! One input of a recorded attempt: what its process has been given, and whether a later core gives the same.

use crate::checkpoints::{Pos, Stamp};
use crate::{CommandOrder, InputStamp};
use offshoot_graph::Piece;
use std::collections::VecDeque;

/// The start of an input, however it was cut.
#[derive(Default)]
struct Prefix {
    length: u64,
    /// As in a [`Pos`]. `None` while it is empty.
    digest: Option<u64>,
    /// That of the first piece shows at once that a producer has started again.
    first: Option<Stamp>,
    last: Stamp,
    end: Option<Stamp>,
}

impl Prefix {
    /// Their bytes are gone over only if they stop short of the feed's end.
    fn add(&mut self, pieces: &[Piece], InputStamp(end): InputStamp) {
        let start = self.digest.map_or(Pos::START, |digest| Pos::at(self.length, digest));
        self.length += pieces.iter().map(Pos::length_of).sum::<u64>();
        if self.length > start.offset {
            let reached = if self.length == end.offset { end } else { pieces.iter().fold(start, Pos::after) };
            (self.digest, self.last) = (Some(reached.digest), end.rests_on());
            self.first.get_or_insert(end.mark);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Same,
    NotYet,
    Differs,
}

#[derive(Default)]
pub(super) struct Intake {
    given: Prefix,
    /// What the present core has fed of that, until the thaw.
    repeated: Option<Box<Prefix>>,
    /// Of what the core feeds next, or has queued.
    pub stamp: InputStamp,
    /// From the core, and new to the process.
    queued: VecDeque<Piece>,
    is_end_queued: bool,
    /// Whether the runner has yet to answer a feed, and whether the present core waits for that.
    is_busy: bool,
    is_awaited: bool,
    pub is_closed: bool,
}

impl Intake {
    pub fn has_ended(&self) -> bool {
        self.given.end.is_some()
    }

    /// Forgets the last core, and expects the next to feed it from the start.
    pub fn rewind(&mut self) {
        (self.repeated, self.stamp) = (Some(Box::default()), InputStamp::default());
        (self.queued, self.is_end_queued, self.is_awaited) = (VecDeque::new(), false, false);
    }

    pub fn thaw(&mut self) {
        self.repeated = None;
    }

    /// Says whether the process had all of it already, so that the core may feed more at once.
    pub fn feed(&mut self, pieces: Vec<Piece>) -> bool {
        self.queued = pieces.into();
        let Some(repeated) = &mut self.repeated else { return false };
        let (mut known, mut missing) = (Vec::new(), self.given.length.saturating_sub(repeated.length));
        while let Some(piece) = (missing > 0).then(|| super::reel::take_front(&mut self.queued, missing)).flatten() {
            missing = missing.saturating_sub(Pos::length_of(&piece));
            known.push(piece);
        }
        repeated.add(&known, self.stamp);
        self.queued.is_empty()
    }

    pub fn end(&mut self) {
        self.repeated.iter_mut().for_each(|repeated| repeated.end = Some(self.stamp.0.rests_on()));
        self.is_end_queued = !self.has_ended();
    }

    pub fn verdict(&self) -> Verdict {
        let (given, Some(repeated)) = (&self.given, &self.repeated) else { return Verdict::Same };
        if repeated.length < given.length {
            let may_agree = repeated.end.is_none() && repeated.first.is_none_or(|first| Some(first) == given.first);
            return if may_agree { Verdict::NotYet } else { Verdict::Differs };
        }
        let data = |it: &Prefix| (it.length, it.digest, it.first, it.last);
        match (given.end, repeated.end) {
            _ if data(given) != data(repeated) => Verdict::Differs,
            (Some(_), None) if self.queued.is_empty() => Verdict::NotYet,
            (Some(_), end) if end != given.end => Verdict::Differs,
            _ => Verdict::Same,
        }
    }

    /// What the runner can be given now. Only for an attempt that isn't frozen.
    pub fn next_order(&mut self, input: usize) -> Option<CommandOrder> {
        if self.is_busy || self.is_closed {
            return None;
        }
        if !self.queued.is_empty() {
            self.given.add(self.queued.make_contiguous(), self.stamp);
            (self.is_busy, self.is_awaited) = (true, true);
            return Some(CommandOrder::Feed { input, pieces: std::mem::take(&mut self.queued).into() });
        }
        std::mem::take(&mut self.is_end_queued).then(|| {
            self.given.end = Some(self.stamp.0.rests_on());
            CommandOrder::EndInput { input }
        })
    }

    /// The runner has taken a feed. Says whether that was the present core's.
    pub fn on_fed(&mut self) -> bool {
        self.is_busy = false;
        std::mem::take(&mut self.is_awaited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each part with the attempt that it rests on. `$` is the end.
    type Parts<'a> = &'a [(&'static str, u8)];

    fn repeat(given: Parts<'_>, repeated: Parts<'_>) -> Intake {
        let mut intake = Intake::default();
        let take = |intake: &mut Intake, &(text, attempt): &(&'static str, u8)| {
            intake.stamp = InputStamp(Pos { mark: Stamp::of(&attempt), ..Pos::START });
            if text == "$" { intake.end() } else { _ = intake.feed(vec![Piece::Data(text.into())]) }
        };
        for part in given {
            take(&mut intake, part);
            assert!(intake.next_order(0).is_some());
            intake.on_fed();
        }
        intake.rewind();
        repeated.iter().for_each(|part| take(&mut intake, part));
        intake
    }

    #[test]
    fn only_the_same_bytes_from_the_same_attempts_match() {
        let (open, ended): (Parts<'_>, Parts<'_>) = (&[("ab", 1), ("cd", 1)], &[("abcd", 1), ("$", 1)]);
        let cases: [(Parts<'_>, Parts<'_>, Verdict); 11] = [
            (open, &[("a", 1), ("bcd", 1)], Verdict::Same),
            (open, &[("abcd", 1), ("$", 1)], Verdict::Same),
            (open, &[("abc", 1)], Verdict::NotYet),
            (open, &[("abcx", 1)], Verdict::Differs),
            (open, &[("a", 2)], Verdict::Differs),
            (open, &[("ab", 1), ("cd", 2)], Verdict::Differs),
            (open, &[("abc", 1), ("$", 1)], Verdict::Differs),
            (ended, ended, Verdict::Same),
            (ended, open, Verdict::NotYet),
            (ended, &[("abcde", 1)], Verdict::Differs),
            (ended, &[("abcd", 1), ("$", 2)], Verdict::Differs),
        ];
        for (given, repeated, verdict) in cases {
            assert_eq!(repeat(given, repeated).verdict(), verdict, "{given:?}, and then {repeated:?}");
        }
    }

    #[test]
    fn the_process_gets_only_what_is_new() {
        let mut intake = repeat(&[("abc", 1)], &[("ab", 1), ("cde", 1)]);
        intake.thaw();
        let Some(CommandOrder::Feed { pieces, .. }) = intake.next_order(0) else { panic!("nothing is fed") };
        assert_eq!(pieces, [Piece::Data("de".into())]);
    }
}
