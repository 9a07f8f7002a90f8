//! Goes back from a run's end to its start, from each attempt to what it last waited for.

use super::index::Index;
use super::{Attempt, Root, Spent, Stretch, Timeline};
use crate::{Delay, Waited};
use std::collections::BTreeSet;

struct Walk<'a> {
    index: &'a Index<'a>,
    roots: &'a [Root],
    /// All after this is accounted for.
    cursor: f64,
    stretches: Vec<Stretch>,
}

/// The stretches leave no gap, and the latest comes first.
pub(super) fn back_from(index: &Index<'_>, last: usize, timeline: &Timeline) -> Vec<Stretch> {
    let (began, finishing) = (timeline.roots[0].began, index.attempts[last].end);
    let mut walk = Walk { index, roots: &timeline.roots, cursor: timeline.latest, stretches: Vec::new() };
    for lack in timeline.lacks.ended.iter().rev().take_while(|lack| lack.end > finishing) {
        walk.spend(Spent::Finishing, None, lack.end);
        walk.spend(lack.what, None, lack.start.max(finishing));
    }
    walk.spend(Spent::Finishing, None, finishing);
    let (mut at, mut visited) = (last, BTreeSet::from([last]));
    loop {
        let (what, cause) = walk.pass(at);
        let cause = cause.filter(|&cause| visited.insert(cause));
        walk.spend(what, Some(&index.attempts[at]), cause.map_or(began, |cause| index.attempts[cause].end));
        let Some(cause) = cause else { return walk.stretches };
        at = cause;
    }
}

impl Walk<'_> {
    /// Accounts for the time back to `from`. Before a root's start, the run has waited for an approval, or for what that
    /// root follows.
    fn spend(&mut self, mut what: Spent, by: Option<&Attempt>, from: f64) {
        let (roots, is_for_approval) = (self.roots, what == Spent::Approval);
        for root in roots[1..].iter().rev().take_while(|root| from < root.began && !is_for_approval) {
            if root.began <= self.cursor && root.follows != what {
                self.add_stretch(std::mem::replace(&mut what, root.follows), by, root.began);
            }
        }
        self.add_stretch(what, by, from.max(roots[0].began));
    }

    fn add_stretch(&mut self, what: Spent, by: Option<&Attempt>, from: f64) {
        if from < self.cursor {
            let (name, items) = by.map(|it| (it.name.clone(), it.origin.items.clone())).unwrap_or_default();
            let (attempt, engine) = by.and_then(|it| it.id).unzip();
            let (start, seconds) = (from - self.roots[0].began, self.cursor - from);
            self.stretches.push(Stretch { what, name, items, attempt, engine, start, seconds });
            self.cursor = from;
        }
    }

    /// Accounts for an attempt and its waits, but for the earliest. Gives that wait's kind, and the attempt that ended it.
    fn pass(&mut self, at: usize) -> (Spent, Option<usize>) {
        let (index, attempt) = (self.index, &self.index.attempts[at]);
        if attempt.id.is_none() {
            return (Spent::Approval, index.last_ended(at, attempt.dependencies(), self.cursor));
        }
        let feeder = index.feeder(at, attempt.fed.min(self.cursor));
        self.spend(Spent::Command, Some(attempt), if feeder.is_some() { attempt.busy } else { attempt.start });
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
