//! Marks: the points from which a step can be started again.
//!
//! A mark states a fact: having read this much of each input, the step had this state and had written this much. It
//! names the data by digest, so an out-of-date mark can cost time but can't give a wrong answer.

mod position;
mod screening;
mod store;
mod trouble;

pub(crate) use position::{End, OFFSET_MAX, Pos, digest_of};
pub(crate) use screening::{Territory, screen_ending, screen_files};
pub(crate) use store::{MarkStore, Update};
pub(crate) use trouble::Trouble;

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
        let (mut places, old) = (0.., marks.len() - DENSE_MARKS);
        marks.retain(|_| places.next().is_some_and(|place| place >= old || place % 2 == 1));
    }
}

/// Cuts a list down to a few marks if it is one of many, so that together they stay small. The gaps that are left grow
/// with the distance from the newest. Sealed marks stay, since cuts are made of them.
pub(crate) fn thin_in_a_crowd(marks: &mut Vec<Arc<Mark>>, steps: usize) {
    while steps > CROWD_STEPS && marks.len() > CROWD_MARKS_MAX {
        let progress = |at: usize| marks[at].progress() as f64;
        let newest = progress(marks.len() - 1);
        let loss = |&at: &usize| {
            let (before, after) = (at.checked_sub(1).map_or(0.0, progress), progress(at + 1));
            (after - before) / (newest - progress(at))
        };
        let loose = (0..marks.len() - 1).filter(|&at| !marks[at].sealed);
        let Some(at) = loose.min_by(|a, b| loss(a).total_cmp(&loss(b))) else { return };
        marks.remove(at);
    }
}

/// Puts a mark in its place in a list.
pub(crate) fn insert(marks: &mut Vec<Arc<Mark>>, mark: Arc<Mark>) {
    match marks.binary_search_by_key(&mark.progress(), |other| other.progress()) {
        Ok(at) => marks[at] = mark,
        Err(at) => marks.insert(at, mark),
    }
}
