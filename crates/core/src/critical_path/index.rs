//! Finds the attempts that a record names, and the floor of each.

use super::Attempt;
use crate::{Awaited, Dependency};
use std::collections::BTreeMap;

/// Bounds the search among the attempts that ended later, for one that was running.
const OVERLAPS_MAX: usize = 64;

/// A name, and the numbers of items.
type Key<'a> = (&'a str, &'a [u64]);

pub(super) struct Index<'a> {
    /// In the order of their ends.
    pub attempts: &'a [Attempt],
    /// By each subgraph around them, in the same order. With the highest floor so far.
    within: BTreeMap<Key<'a>, Vec<(usize, f64)>>,
}

/// Those of the command itself, of `main`, and of the subgraphs in between. An item also goes by its `each` and its number.
fn keys(Attempt { name, origin, .. }: &Attempt) -> Vec<Key<'_>> {
    let items = |count: usize| &origin.items[..count.min(origin.items.len())];
    let (mut keys, mut depth, mut is_in_label) = (vec![("", items(0)), (&name[..], &origin.items[..])], 0, false);
    for (at, letter) in name.char_indices() {
        match letter {
            '[' => {
                keys.extend([(&name[..at], items(depth)), (&name[..at], items(depth + 1))]);
                (depth, is_in_label) = (depth + 1, true);
            }
            ']' => is_in_label = false,
            '/' if !is_in_label => keys.push((&name[..at], items(depth))),
            _ => {}
        }
    }
    keys
}

impl<'a> Index<'a> {
    pub fn new(attempts: &'a [Attempt]) -> Self {
        let mut index = Self { attempts, within: BTreeMap::new() };
        for (at, attempt) in attempts.iter().enumerate() {
            for key in keys(attempt) {
                index.within.entry(key).or_default().push((at, 0.0));
            }
        }
        for (at, attempt) in attempts.iter().enumerate() {
            let floor = index.floor_of(at);
            for key in keys(attempt) {
                let all = index.within.get_mut(&key).expect("it was added");
                let own = all.partition_point(|&(other, _)| other < at);
                let highest = floor.max(own.checked_sub(1).map_or(0.0, |before| all[before].1));
                all[own..].iter_mut().take_while(|(other, _)| *other == at).for_each(|(_, floor)| *floor = highest);
            }
        }
        index
    }

    fn all_in<'b>(&'b self, name: &'b str, items: &'b [u64]) -> &'b [(usize, f64)] {
        let within: &BTreeMap<Key<'b>, _> = &self.within;
        within.get(&(name, items)).map_or(&[], Vec::as_slice)
    }

    /// Those that had ended by then, and before the waiter did.
    fn ended_in<'b>(&'b self, waiter: usize, on: &'b Dependency, time: f64) -> &'b [(usize, f64)] {
        let all = self.all_in(&on.name, &on.items);
        &all[..all.partition_point(|&(at, _)| at < waiter && self.attempts[at].end <= time)]
    }

    pub fn last_ended<'b>(&self, waiter: usize, on: impl Iterator<Item = &'b Dependency>, time: f64) -> Option<usize> {
        on.filter_map(|it| Some(self.ended_in(waiter, it, time).last()?.0)).max()
    }

    /// Of the other attempts in those that had begun by then, the one whose end is nearest. Word of an end may come late.
    pub fn nearest<'b>(&self, waiter: usize, on: impl Iterator<Item = &'b Dependency>, time: f64) -> Option<usize> {
        let around = |it: &Dependency| {
            let all = self.all_in(&it.name, &it.items);
            let (before, after) = all.split_at(all.partition_point(|&(at, _)| self.attempts[at].end <= time));
            let fits = |&&(at, _): &&(usize, f64)| at != waiter && self.attempts[at].start < time;
            [before.iter().rfind(fits), after.iter().take(OVERLAPS_MAX).find(fits)].map(|it| it.map(|&(at, _)| at))
        };
        let distance = |at: &usize| (self.attempts[*at].end - time).abs();
        on.flat_map(around).flatten().min_by(|a, b| distance(a).total_cmp(&distance(b)))
    }

    /// The command that it last waited for while it ran, if any.
    pub fn feeder(&self, at: usize, time: f64) -> Option<usize> {
        let attempt = &self.attempts[at];
        let feeder = self.nearest(at, attempt.inputs(), time);
        feeder.filter(|&it| self.attempts[it].end.min(time) > attempt.start)
    }

    /// The last attempt at the same command that had ended when this one began.
    pub fn earlier_attempt(&self, at: usize) -> Option<usize> {
        let Attempt { name, origin, start, .. } = &self.attempts[at];
        let is_earlier = |&it: &usize| it < at && self.attempts[it].name == *name && self.attempts[it].end <= *start;
        self.all_in(name, &origin.items).iter().map(|&(at, _)| at).rfind(is_earlier)
    }

    /// All that ended before it have theirs.
    fn floor_of(&self, at: usize) -> f64 {
        let attempt = &self.attempts[at];
        let is_fed = self.feeder(at, attempt.fed).is_some();
        let own = attempt.end - if is_fed { attempt.busy } else { attempt.start };
        let highest = |it: &Dependency, by: f64| self.ended_in(at, it, by).last().map_or(0.0, |(_, floor)| *floor);
        let through = |it: &Dependency| match it.what {
            Awaited::Place => own,
            Awaited::Value | Awaited::Approval => highest(it, attempt.start) + own,
            // The two could have run at once.
            Awaited::Stream if !is_fed => highest(it, attempt.end),
            // No time counts for both.
            Awaited::Files | Awaited::Stream => match self.ended_in(at, it, attempt.end).last() {
                Some(&(last, floor)) => floor + own.min(attempt.end - self.attempts[last].end),
                None => own,
            },
        };
        attempt.dependencies().chain(attempt.waited.iter().flat_map(|it| &it.on)).map(through).fold(own, f64::max)
    }

    pub fn floor(&self) -> f64 {
        self.all_in("", &[]).last().map_or(0.0, |(_, floor)| *floor)
    }
}

impl Attempt {
    pub(super) fn dependencies(&self) -> impl Iterator<Item = &Dependency> {
        self.origin.waits_for.iter().flatten().filter(|it| it.what != Awaited::Place)
    }

    /// Those that it may start before.
    pub(super) fn inputs(&self) -> impl Iterator<Item = &Dependency> {
        self.dependencies().filter(|it| matches!(it.what, Awaited::Files | Awaited::Stream))
    }
}
