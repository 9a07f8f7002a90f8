//! Goes back from a run's end to its start, from each attempt to what it last waited for.

use super::index::Index;
use super::{Attempt, Spent, Stretch};
use crate::{Delay, Waited};
use std::collections::BTreeSet;

struct Walk<'a> {
    index: &'a Index<'a>,
    /// When each began.
    roots: &'a [f64],
    /// All after this is accounted for.
    cursor: f64,
    stretches: Vec<Stretch>,
}

/// The stretches leave no gap, and the latest comes first.
pub(super) fn back_from(index: &Index<'_>, last: usize, roots: &[f64], end: f64) -> Vec<Stretch> {
    let mut walk = Walk { index, roots, cursor: end, stretches: Vec::new() };
    walk.spend(Spent::Finishing, None, index.attempts[last].end);
    let (mut at, mut visited) = (last, BTreeSet::from([last]));
    loop {
        let (what, cause) = walk.pass(at);
        let cause = cause.filter(|&cause| visited.insert(cause));
        walk.spend(what, Some(&index.attempts[at]), cause.map_or(roots[0], |cause| index.attempts[cause].end));
        let Some(cause) = cause else { return walk.stretches };
        at = cause;
    }
}

impl Walk<'_> {
    /// Accounts for the time back to `from`. No wait but an approval goes on while a run has no root.
    fn spend(&mut self, what: Spent, by: Option<&Attempt>, from: f64) {
        let root = self.roots[1..].iter().rfind(|&&root| from < root && root <= self.cursor);
        if let Some(&root) = root.filter(|_| !matches!(what, Spent::Approval | Spent::Resume)) {
            self.spend(what, by, root);
            return self.spend(Spent::Resume, by, from);
        }
        let from = from.max(self.roots[0]);
        if from < self.cursor {
            let (name, items) = by.map(|it| (it.name.clone(), it.origin.items.clone())).unwrap_or_default();
            self.stretches.push(Stretch {
                what,
                name,
                items,
                start: from - self.roots[0],
                seconds: self.cursor - from,
            });
            self.cursor = from;
        }
    }

    /// Accounts for an attempt and its waits, but for the earliest. Gives that wait's kind, and the attempt that ended it.
    fn pass(&mut self, at: usize) -> (Spent, Option<usize>) {
        let (index, attempt) = (self.index, &self.index.attempts[at]);
        if attempt.is_approval {
            return (Spent::Approval, index.last_ended(at, attempt.dependencies(), self.cursor));
        }
        let fed = attempt.fed.min(self.cursor);
        let feeder = index.feeder(at, fed);
        self.spend(Spent::Command, Some(attempt), if feeder.is_some() { fed } else { attempt.start });
        if feeder.is_some() { (Spent::Input, feeder) } else { self.pass_waits(at) }
    }

    fn pass_waits(&mut self, at: usize) -> (Spent, Option<usize>) {
        let (index, attempt) = (self.index, &self.index.attempts[at]);
        let end_of = |it: &Waited| attempt.start - it.micros_ago as f64 / 1e6;
        // No wait before the end of these has delayed it.
        let earlier = index.earlier_attempt(at);
        let bound = index.last_ended(at, attempt.inputs(), self.cursor).max(earlier);
        let bound_at = bound.map_or(f64::MIN, |it| index.attempts[it].end);
        let mut what = if earlier.is_some() { Spent::Retry } else { Spent::Starting };
        for (number, wait) in attempt.waited.iter().enumerate().take_while(|(_, it)| end_of(it) > bound_at) {
            self.spend(what, Some(attempt), end_of(wait));
            what = match wait.what {
                Delay::Input => Spent::Input,
                Delay::Slot => Spent::Slot,
                Delay::Engine => Spent::Engine,
            };
            let next_end = attempt.waited.get(number + 1).map_or(bound_at, |it| end_of(it).max(bound_at));
            let cause = index.nearest(at, wait.on.iter(), end_of(wait));
            if cause.is_some_and(|it| index.attempts[it].end >= next_end) {
                return (what, cause);
            }
        }
        let what = if what == Spent::Starting && bound.is_some() { Spent::Input } else { what };
        // Under a later root, what it depends on may have been there from the start.
        (what, index.last_ended(at, attempt.dependencies(), self.cursor).max(bound))
    }
}
