//! Checkpoints: the points from which a step can be started again.
//!
//! A checkpoint states a fact: having read this much of each input, the step had this state and had written this much.
//! It names the data by digest, so an out-of-date checkpoint can cost time but can't give a wrong answer.

mod claims;
pub(crate) mod cuts;
mod digests;
mod frontier;
mod leaves;
mod marks;
mod position;
mod seams;
mod span;
mod store;
mod tokens;
mod uncaught;
mod validation;

pub(crate) use claims::Claims;
pub use digests::Digests;
pub(crate) use digests::SPAN_BYTES_MIN;
pub(crate) use frontier::{Floors, Frontier};
pub(crate) use marks::{Marks, Variation};
pub(crate) use position::{End, OFFSET_MAX, Pos, Stamp, digest_of};
pub(crate) use seams::{Seam, Seams};
pub(crate) use span::Span;
pub use span::checksum;
pub(crate) use store::{CheckpointStore, Update};
pub(crate) use tokens::{Keepsake, Token, Tokens};
pub(crate) use uncaught::Uncaught;
pub(crate) use validation::{Territory, validate_ending, validate_files};

use crate::plan::{Plan, Step, reads};
use bytes::Bytes;
use offshoot_graph::{Op, Piece, Provenance};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A step's place in the running graph, the same on every attempt: the numbers of the steps, branches and items that
/// lead to it. Where those depend on nondeterministic values, a [`key`] of the values is part of the path.
pub(crate) type Path = Vec<u64>;

const KEY_BIT: u64 = 1 << 63;

pub(crate) fn key(digest: u64) -> u64 {
    digest | KEY_BIT
}

/// The place alone, whatever values it was reached with.
pub(crate) fn without_keys(path: &[u64]) -> Path {
    path.iter().copied().filter(|part| part & KEY_BIT == 0).collect()
}

/// Checkpoints of several steps that agree wherever the steps are connected.
pub(crate) type Cut = Vec<(Path, Arc<Checkpoint>)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    /// On its blocks, and then on its inputs.
    pub ins: Vec<Pos>,
    pub outs: Vec<Pos>,
    pub state: Bytes,
    /// Whether the step had finished.
    pub done: bool,
    /// Whether it may be part of a cut that is acknowledged.
    pub aligned: bool,
    pub variation: Variation,
    /// For a sink, the state is what gets acknowledged.
    pub sink: Option<Staging>,
    /// If done, each output that is small enough to keep whole.
    pub saved: Vec<Option<Vec<Piece>>>,
    /// For a step with others inside: their cut or, if done, their sinks that still wait to be acknowledged.
    pub inner: Cut,
    /// If done, what failed in it without being caught.
    pub uncaught: Uncaught,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Staging {
    OnRoot,
    Elsewhere,
}

impl Checkpoint {
    /// Orders the checkpoints of one attempt at one step. Never 0.
    pub fn progress(&self) -> u64 {
        if self.done { u64::MAX } else { 1 + self.ins.iter().chain(&self.outs).map(|pos| pos.rank()).sum::<u64>() }
    }

    /// About what it takes in memory.
    pub fn weight(&self) -> u64 {
        const FIXED_BYTES: usize = 320;
        let saved = self.saved.iter().flatten().flatten().map(|piece| size_of::<Piece>() + piece.size());
        let marks: usize = self.variation.marks().iter().map(|marks| size_of_val(&marks.earlier[..])).sum();
        let positions = (self.ins.len() + self.outs.len()) * size_of::<Pos>() + marks;
        (FIXED_BYTES * (1 + self.inner.len()) + positions + self.state.len() + saved.sum::<usize>()) as u64
    }

    /// If it could be that of an `each` that is under way: how many items it has joined, and what those rest on.
    pub fn joined_items(&self) -> Option<(u64, Provenance)> {
        let (count, rest) = self.state.split_first_chunk().filter(|(_, rest)| !self.done && is_provenance(rest))?;
        Some((u64::from_le_bytes(*count), Provenance::from_bytes(rest)))
    }

    pub fn holds_sink(&self) -> bool {
        self.sink.is_some() || self.inner.iter().any(|(_, inner)| inner.sink.is_some())
    }

    /// Whether `resume` would run its step, or one inside it, again.
    pub fn holds_unfinished(&self) -> bool {
        self.uncaught.unfinished || self.inner.iter().any(|(_, inner)| inner.uncaught.unfinished)
    }

    /// Whether it is of a command that has finished before this input, whose rest may yet fail. No other reader has that end
    /// on a deterministic connection.
    pub fn owes_rest_of(&self, plan: &Plan, step: &Step, port: usize) -> bool {
        matches!(step.node.op, Op::Command(_))
            && self.ins[port].end == End::Short
            && reads(&step.node).nth(port).is_some_and(|wire| !plan.wires[wire as usize].nondeterministic)
    }

    pub fn ending(&self, port: usize) -> Ending {
        Ending { pos: self.outs[port], marks: self.marks(port), pieces: self.saved.get(port).cloned().flatten() }
    }

    pub fn is_nondeterministic(&self) -> bool {
        !matches!(self.variation, Variation::None)
    }

    /// Of what one output has been given.
    pub fn marks(&self, port: usize) -> Marks {
        self.variation.marks().get(port).unwrap_or(&Marks::default()).up_to(self.outs[port])
    }
}

/// A state leaves out one that is none.
fn is_provenance(state: &[u8]) -> bool {
    state.is_empty() || state.len() == size_of::<Provenance>()
}

/// How a connection ended, and all of it if it is small.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ending {
    pub pos: Pos,
    pub marks: Marks,
    pub pieces: Option<Vec<Piece>>,
}

/// Checkpoints are copied to every ancestor, so a larger state waits for a better moment, unless it is a sink's. It has
/// room for the 64 KiB that a treatment may hold, and for what describes those.
pub(crate) const STATE_BYTES_MAX: usize = 65 << 10;
/// The newest checkpoints are all kept: at the default spacing they cover more than what is ever in flight.
const DENSE_CHECKPOINTS: usize = 32;
const CHECKPOINTS_MAX: usize = 80;
/// Thinning reads the whole list, which is too dear to do for each item of an `each`.
const THINNED_AT_ONCE: usize = 6;
/// An engine with more steps than this keeps fewer checkpoints of each.
pub(crate) const CROWD_STEPS: usize = 256;
const CROWD_CHECKPOINTS_MAX: usize = 8;

/// Adds a checkpoint to a step's list, in place of any that aren't before it. Old checkpoints are thinned out, so that
/// going back costs at most a fixed share more than the distance.
pub(crate) fn push(checkpoints: &mut Vec<Arc<Checkpoint>>, checkpoint: Arc<Checkpoint>) {
    let progress = checkpoint.progress();
    while checkpoints.pop_if(|last| last.progress() >= progress).is_some() {}
    checkpoints.push(checkpoint);
    if checkpoints.len() > CHECKPOINTS_MAX {
        // The step goes back there if the item that it is in is lost, and what came before may be acknowledged.
        let item_start = checkpoints.iter().rfind(|it| it.aligned && !it.done).map(|it| it.progress());
        let may_go = |checkpoint: &Checkpoint| Some(checkpoint.progress()) != item_start;
        remove_least_missed(checkpoints, checkpoints.len() - DENSE_CHECKPOINTS, THINNED_AT_ONCE, may_go);
    }
}

/// Cuts a list down to a few checkpoints if it is one of many, so that together they stay small. Aligned checkpoints
/// stay, since cuts are made of them.
pub(crate) fn thin_in_a_crowd(checkpoints: &mut Vec<Arc<Checkpoint>>, steps: usize) {
    while steps > CROWD_STEPS
        && checkpoints.len() > CROWD_CHECKPOINTS_MAX
        && remove_least_missed(checkpoints, checkpoints.len() - 1, 1, |checkpoint| !checkpoint.aligned)
    {}
}

/// Removes `count` of the `oldest` checkpoints that `may_go`, so that gaps grow with the distance from the newest. Says
/// whether there were so many.
fn remove_least_missed(
    checkpoints: &mut Vec<Arc<Checkpoint>>,
    oldest: usize,
    count: usize,
    may_go: impl Fn(&Checkpoint) -> bool,
) -> bool {
    // With no choice there is nothing to weigh, and a step in a crowd comes here with each checkpoint.
    let mut candidates = (0..oldest).filter(|&at| may_go(&checkpoints[at]));
    if let (1, only, None) = (count, candidates.next(), candidates.next()) {
        return only.map(|at| checkpoints.remove(at)).is_some();
    }
    // A last checkpoint has no distance from the others.
    let newest =
        checkpoints.iter().rfind(|checkpoint| !checkpoint.done).map_or(0, |checkpoint| checkpoint.progress()) as f64;
    let place = |it: &Arc<Checkpoint>| ((it.progress() as f64).min(newest), may_go(it));
    let mut places = Vec::from_iter(checkpoints[..=oldest].iter().map(place));
    (0..count).all(|_| {
        let (mut before, mut least) = (0.0, None::<(f64, usize)>);
        for (at, pair) in places.windows(2).enumerate() {
            let ((place, may_go), (after, _)) = (pair[0], pair[1]);
            let loss = (after - std::mem::replace(&mut before, place)) / (newest - place);
            if may_go && least.is_none_or(|(least, _)| loss.total_cmp(&least).is_lt()) {
                least = Some((loss, at));
            }
        }
        least.map(|(_, at)| (places.remove(at), checkpoints.remove(at))).is_some()
    })
}

/// Puts a checkpoint in its place in a list.
pub(crate) fn insert(checkpoints: &mut Vec<Arc<Checkpoint>>, checkpoint: Arc<Checkpoint>) {
    match checkpoints.binary_search_by_key(&checkpoint.progress(), |other| other.progress()) {
        Ok(at) => checkpoints[at] = checkpoint,
        Err(at) => checkpoints.insert(at, checkpoint),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(offset: u64, aligned: bool) -> Arc<Checkpoint> {
        Arc::new(Checkpoint { outs: vec![Pos { offset, ..Pos::START }], aligned, ..Checkpoint::default() })
    }

    #[test]
    fn a_checkpoint_replaces_those_that_are_not_before_it_and_the_last_is_after_all() {
        let mut checkpoints = vec![at(1, false), at(2, false), at(3, false)];
        push(&mut checkpoints, at(2, true));
        assert_eq!(checkpoints.iter().map(|it| it.aligned).collect::<Vec<_>>(), [false, true]);
        push(&mut checkpoints, Arc::new(Checkpoint { done: true, ..(*at(2, true)).clone() }));
        assert_eq!(checkpoints.len(), 3);
    }

    #[test]
    fn thinning_spares_the_start_of_the_present_item() {
        let mut checkpoints = Vec::new();
        for offset in 1..=1000 {
            push(&mut checkpoints, at(offset, offset <= 7));
            assert!(CHECKPOINTS_MAX.min(offset as usize) - checkpoints.len() < THINNED_AT_ONCE);
        }
        assert!(checkpoints.iter().any(|it| it.outs[0].offset == 7));
    }

    #[test]
    fn only_a_crowd_is_cut_down_and_never_by_an_aligned_checkpoint() {
        for (steps, aligned_every, left) in [(CROWD_STEPS, 10, 30), (CROWD_STEPS + 1, 10, 8), (CROWD_STEPS + 1, 2, 15)]
        {
            let mut checkpoints = Vec::from_iter((1..=30).map(|offset| at(offset, offset % aligned_every == 0)));
            thin_in_a_crowd(&mut checkpoints, steps);
            assert_eq!(checkpoints.len(), left);
        }
    }

    #[test]
    fn going_back_any_distance_costs_little_more_than_that_distance() {
        const COUNT: u64 = 50_000;
        let mut checkpoints = Vec::new();
        for offset in 1..=COUNT {
            push(
                &mut checkpoints,
                Arc::new(Checkpoint { outs: vec![Pos { offset, ..Pos::START }], ..Checkpoint::default() }),
            );
        }
        assert_eq!(checkpoints.len(), CHECKPOINTS_MAX);
        for wanted in 1..COUNT {
            let found = checkpoints
                .iter()
                .map(|checkpoint| checkpoint.outs[0].offset)
                .rfind(|&offset| offset <= wanted)
                .unwrap_or(0);
            assert!((COUNT - found) * 2 <= (COUNT - wanted) * 3, "going back to {wanted} ends at {found}");
        }
    }
}
