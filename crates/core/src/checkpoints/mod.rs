//! Marks: the points from which a step can be started again.
//!
//! A mark states a fact: having read this much of each input, the step had this state and had written this much. It
//! names the data by digest, so an out-of-date mark can cost time but can't give a wrong answer.

mod position;
mod store;
mod trouble;
mod validation;

pub(crate) use position::{End, OFFSET_MAX, Pos, digest_of};
pub(crate) use store::{MarkStore, Update};
pub(crate) use trouble::Trouble;
pub(crate) use validation::{Territory, screen_ending, screen_files};

use bytes::Bytes;
use offshoot_graph::Piece;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A step's place in the running graph, the same on every attempt: the numbers of the steps, branches and items that
/// lead to it. Where those depend on tainted values, a [`key`] of the values is part of the path.
pub(crate) type Path = Vec<u64>;

const KEY_BIT: u64 = 1 << 63;

pub(crate) fn key(digest: u64) -> u64 {
    digest | KEY_BIT
}

/// The place alone, whatever values it was reached with.
pub(crate) fn without_keys(path: &[u64]) -> Path {
    path.iter().copied().filter(|part| part & KEY_BIT == 0).collect()
}

/// Marks of several steps that agree wherever the steps are connected.
pub(crate) type Cut = Vec<(Path, Arc<Mark>)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// On its blocks, and then on its inputs.
    pub ins: Vec<Pos>,
    pub outs: Vec<Pos>,
    pub state: Bytes,
    /// Whether the step had finished.
    pub done: bool,
    /// Whether it may be part of a cut that is acknowledged.
    pub sealed: bool,
    pub tainted: bool,
    /// For a sink, the state is what gets acknowledged.
    pub sink: Option<Staging>,
    /// If done, each output that is small enough to keep whole.
    pub saved: Vec<Option<Vec<Piece>>>,
    /// For a step with others inside: their cut or, if done, their sinks that still wait to be acknowledged.
    pub inner: Cut,
    /// If done, what failed in it without being caught.
    pub trouble: Trouble,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Staging {
    OnRoot,
    Elsewhere,
}

impl Mark {
    /// Orders the marks of one attempt at one step. Never 0.
    pub fn progress(&self) -> u64 {
        if self.done { u64::MAX } else { 1 + self.ins.iter().chain(&self.outs).map(|pos| pos.rank()).sum::<u64>() }
    }

    pub fn ending(&self, port: usize) -> Ending {
        Ending { pos: self.outs[port], pieces: self.saved.get(port).cloned().flatten() }
    }
}

/// How a connection ended, and all of it if it is small.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ending {
    pub pos: Pos,
    pub pieces: Option<Vec<Piece>>,
}

/// Marks are copied to every ancestor, so a larger state waits for a better moment, unless it is a sink's.
pub(crate) const STATE_BYTES_MAX: usize = 16 << 10;
/// The newest marks are all kept: at the default spacing they cover more than what is ever in flight.
const DENSE_MARKS: usize = 32;
const MARKS_MAX: usize = 80;
/// An engine with more steps than this keeps fewer marks of each.
pub(crate) const CROWD_STEPS: usize = 256;
const CROWD_MARKS_MAX: usize = 8;

/// Adds a mark to a step's list, in place of any that aren't before it. Old marks are thinned out, so that going
/// back costs at most a fixed share more than the distance.
pub(crate) fn push(marks: &mut Vec<Arc<Mark>>, mark: Arc<Mark>) {
    let progress = mark.progress();
    while marks.pop_if(|last| last.progress() >= progress).is_some() {}
    marks.push(mark);
    if marks.len() > MARKS_MAX {
        remove_least_missed(marks, marks.len() - DENSE_MARKS, |_| true);
    }
}

/// Cuts a list down to a few marks if it is one of many, so that together they stay small. Sealed marks stay, since cuts
/// are made of them.
pub(crate) fn thin_in_a_crowd(marks: &mut Vec<Arc<Mark>>, steps: usize) {
    while steps > CROWD_STEPS
        && marks.len() > CROWD_MARKS_MAX
        && remove_least_missed(marks, marks.len() - 1, |mark| !mark.sealed)
    {}
}

/// Removes one of the `oldest` marks that `may_go`, if there is any, so that gaps grow with the distance from the newest.
fn remove_least_missed(marks: &mut Vec<Arc<Mark>>, oldest: usize, may_go: impl Fn(&Mark) -> bool) -> bool {
    // A last mark has no distance from the others.
    let newest = marks.iter().rfind(|mark| !mark.done).map_or(0, |mark| mark.progress()) as f64;
    let places: Vec<f64> = marks[..=oldest].iter().map(|mark| (mark.progress() as f64).min(newest)).collect();
    let loss =
        |at: usize| (places[at + 1] - at.checked_sub(1).map_or(0.0, |before| places[before])) / (newest - places[at]);
    let losses = (0..oldest).filter(|&at| may_go(&marks[at])).map(|at| (loss(at), at));
    losses.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, at)| marks.remove(at)).is_some()
}

/// Puts a mark in its place in a list.
pub(crate) fn insert(marks: &mut Vec<Arc<Mark>>, mark: Arc<Mark>) {
    match marks.binary_search_by_key(&mark.progress(), |other| other.progress()) {
        Ok(at) => marks[at] = mark,
        Err(at) => marks.insert(at, mark),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn going_back_any_distance_costs_little_more_than_that_distance() {
        const COUNT: u64 = 50_000;
        let mut marks = Vec::new();
        for offset in 1..=COUNT {
            push(&mut marks, Arc::new(Mark { outs: vec![Pos { offset, ..Pos::START }], ..Mark::default() }));
        }
        assert_eq!(marks.len(), MARKS_MAX);
        for wanted in 1..COUNT {
            let found = marks.iter().map(|mark| mark.outs[0].offset).rfind(|&offset| offset <= wanted).unwrap_or(0);
            assert!((COUNT - found) * 2 <= (COUNT - wanted) * 3, "going back to {wanted} ends at {found}");
        }
    }
}
