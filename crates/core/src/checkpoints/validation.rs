//! Whether checkpoints fit the steps that they claim to be of. They come from other engines, and from the journal.

use super::{Checkpoint, Cut, End, OFFSET_MAX, Pos, STATE_BYTES_MAX, Update, without_keys};
use crate::plan::{Duty, Plan, PlanId, Step, reads};
use crate::validation::{Validity, require};
use offshoot_graph::{Op, Piece, Shape, Type, WireId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A running plan and all that is inside it.
pub(crate) struct Territory<'a> {
    plans: &'a BTreeMap<PlanId, Arc<Plan>>,
    plan: &'a Plan,
    /// Without keys.
    path: Vec<u64>,
}

impl<'a> Territory<'a> {
    /// `plans` holds `plan` and all that it runs.
    pub fn new(plans: &'a BTreeMap<PlanId, Arc<Plan>>, plan: PlanId, path: &[u64]) -> Self {
        Self { plans, plan: &plans[&plan], path: without_keys(path) }
    }

    /// The step at a path, and its plan.
    pub fn step(&self, path: &[u64]) -> Result<(&'a Plan, &'a Step), &'static str> {
        let path = without_keys(path);
        let found = path.strip_prefix(&self.path[..]).and_then(|inside| self.descend(inside));
        found.ok_or("a path that leads to no step")
    }

    fn descend(&self, mut path: &[u64]) -> Option<(&'a Plan, &'a Step)> {
        let mut plan = self.plan;
        loop {
            let step = plan.steps.get(usize::try_from(*path.first()?).ok()?)?;
            let body;
            (body, path) = match (&step.node.op, &path[1..]) {
                (_, []) => return Some((plan, step)),
                (Op::Scope { body, .. }, rest) | (Op::Each { body, .. }, [_, rest @ ..]) => (body, rest),
                (Op::If { then: body, .. }, [0, rest @ ..]) | (Op::If { otherwise: body, .. }, [1, rest @ ..]) => {
                    (body, rest)
                }
                _ => return None,
            };
            plan = &self.plans[body];
        }
    }

    pub fn validate_update(&self, update: &Update) -> Validity {
        let (plan, step) = self.step(update.path())?;
        match update {
            Update::Checkpoints { checkpoints, .. } => {
                checkpoints.iter().try_for_each(|checkpoint| self.validate_checkpoint(plan, step, checkpoint))
            }
            Update::Committed { checkpoint, .. } => self.validate_checkpoint(plan, step, checkpoint),
            Update::Settled { end, .. } => {
                let is_possible = end.is_none_or(|end| end.is_possible() && end.end.is_final());
                require(matches!(step.duty, Duty::Replay(_)) && is_possible, "a connection that can't be settled")
            }
            Update::ForgetItems { .. } | Update::RetireItems { .. } => {
                require(matches!(step.node.op, Op::Each { .. }), "items of a plain step")
            }
        }
    }

    pub fn validate_cut(&self, cut: &Cut) -> Validity {
        cut.iter().try_for_each(|(path, checkpoint)| {
            let (plan, step) = self.step(path)?;
            self.validate_checkpoint(plan, step, checkpoint)
        })
    }

    /// For a checkpoint of the whole plan.
    pub fn validate_frame_checkpoint(&self, checkpoint: &Checkpoint) -> Validity {
        require(
            checkpoint.aligned
                && checkpoint.sink.is_none()
                && (checkpoint.state.is_empty() || checkpoint.done && super::is_provenance(&checkpoint.state)),
            "a step's checkpoint in place of a frame's",
        )?;
        self.validate_ports(self.plan, self.plan.inputs as usize, &self.plan.outputs, checkpoint)
    }

    fn validate_checkpoint(&self, plan: &Plan, step: &Step, checkpoint: &Checkpoint) -> Validity {
        self.validate_ports(plan, reads(&step.node).count(), &step.node.outputs, checkpoint)?;
        let fits = match step.node.op {
            // One that was skipped has nothing to acknowledge.
            _ if step.is_sink() => checkpoint.sink.is_some() || checkpoint.done,
            _ if checkpoint.sink.is_some() || (!checkpoint.done && checkpoint.outs.iter().any(|pos| pos.ended())) => {
                false
            }
            Op::Builtin { .. } => checkpoint.state.len() <= STATE_BYTES_MAX,
            Op::Each { .. } if !checkpoint.done => {
                checkpoint.joined_items().is_some_and(|(count, _)| count <= OFFSET_MAX)
            }
            Op::Command(_) if step.contents.has(crate::plan::Contents::LIVE) => {
                [0, size_of::<u64>()].contains(&checkpoint.state.len())
            }
            Op::Command(_) => checkpoint.done && checkpoint.state.len() <= STATE_BYTES_MAX,
            _ => checkpoint.done && super::is_provenance(&checkpoint.state),
        };
        require(fits, "a checkpoint that its step couldn't have made")
    }

    fn validate_ports(&self, plan: &Plan, ins: usize, outs: &[WireId], checkpoint: &Checkpoint) -> Validity {
        let counts = (checkpoint.ins.len(), checkpoint.outs.len(), checkpoint.saved.len());
        require(
            counts == (ins, outs.len(), if checkpoint.done { outs.len() } else { 0 }),
            "a checkpoint with other connections",
        )?;
        require(checkpoint.ins.iter().chain(&checkpoint.outs).all(|pos| pos.is_possible()), "an impossible position")?;
        require(
            checkpoint.uncaught.is_possible() && (checkpoint.aligned || !checkpoint.done),
            "a checkpoint that contradicts itself",
        )?;
        for ((&wire, &pos), saved) in outs.iter().zip(&checkpoint.outs).zip(&checkpoint.saved) {
            validate_ending(&plan.wires[wire as usize].shape, pos, saved.as_deref())?;
        }
        self.validate_cut(&checkpoint.inner)
    }
}

/// For the end of a connection, with all of its data if that is given.
pub(crate) fn validate_ending(shape: &Shape, end: Pos, pieces: Option<&[Piece]>) -> Validity {
    require(end.is_possible() && end.ended(), "an impossible end")?;
    let Some(pieces) = pieces else { return Ok(()) };
    require(end.end.is_final(), "all the data of a connection that was stopped short")?;
    let is_one = pieces.len() <= 1 || matches!(shape, Shape::Stream(_));
    require(is_one && pieces.iter().all(|piece| piece.fits(shape)), "data that isn't of its connection's type")?;
    validate_files(shape, &mut Some(false), pieces, end.end)?;
    require(pieces.iter().fold(Pos::START, Pos::after) == end.bare(), "data that doesn't match its digest")
}

/// In a stream of files, data comes only between a file's start and its end. `in_file` is `None` while that is unknown.
pub(crate) fn validate_files(shape: &Shape, in_file: &mut Option<bool>, pieces: &[Piece], end: End) -> Validity {
    const OUT_OF_ORDER: &str = "the parts of a file out of order";
    for piece in pieces.iter().filter(|_| *shape == Shape::Stream(Type::File)) {
        let was_in_file = in_file.replace(*piece != Piece::FileEnd);
        require(was_in_file != Some(matches!(piece, Piece::FileStart(_))), OUT_OF_ORDER)?;
    }
    require(end != End::Full || *in_file != Some(true), OUT_OF_ORDER)
}
