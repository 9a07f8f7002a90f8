//! Whether marks fit the steps that they claim to be of. They come from other engines, and from the journal.

use super::{Cut, End, Mark, OFFSET_MAX, Pos, STATE_BYTES_MAX, Update, without_keys};
use crate::plan::{Plan, PlanId, Step, reads};
use crate::validation::{Sense, require};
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

    pub fn screen_update(&self, update: &Update) -> Sense {
        let (plan, step) = self.step(update.path())?;
        match update {
            Update::Marks { marks, .. } => marks.iter().try_for_each(|mark| self.screen_mark(plan, step, mark)),
            Update::Floor { mark, .. } => self.screen_mark(plan, step, mark),
            Update::ForgetItems { .. } => require(matches!(step.node.op, Op::Each { .. }), "items of a plain step"),
        }
    }

    pub fn screen_cut(&self, cut: &Cut) -> Sense {
        cut.iter().try_for_each(|(path, mark)| {
            let (plan, step) = self.step(path)?;
            self.screen_mark(plan, step, mark)
        })
    }

    /// For a mark of the whole plan.
    pub fn screen_seal(&self, mark: &Mark) -> Sense {
        require(mark.sealed && mark.sink.is_none() && mark.state.is_empty(), "a seal that is a step's mark")?;
        self.screen_ports(self.plan, self.plan.inputs as usize, &self.plan.outputs, mark)
    }

    fn screen_mark(&self, plan: &Plan, step: &Step, mark: &Mark) -> Sense {
        self.screen_ports(plan, reads(&step.node).count(), &step.node.outputs, mark)?;
        let fits = match step.node.op {
            // One that was skipped has nothing to acknowledge.
            _ if step.is_sink() => mark.sink.is_some() || mark.done,
            _ if mark.sink.is_some() || (!mark.done && mark.outs.iter().any(|pos| pos.ended())) => false,
            Op::Builtin { .. } => mark.state.len() <= STATE_BYTES_MAX,
            // Its state counts the items that it has joined.
            Op::Each { .. } if !mark.done => {
                mark.state[..].try_into().is_ok_and(|joined| u64::from_le_bytes(joined) <= OFFSET_MAX)
            }
            _ => mark.done && mark.state.is_empty(),
        };
        require(fits, "a mark that its step couldn't have made")
    }

    fn screen_ports(&self, plan: &Plan, ins: usize, outs: &[WireId], mark: &Mark) -> Sense {
        let counts = (mark.ins.len(), mark.outs.len(), mark.saved.len());
        require(counts == (ins, outs.len(), if mark.done { outs.len() } else { 0 }), "a mark with other connections")?;
        require(mark.ins.iter().chain(&mark.outs).all(|pos| pos.is_possible()), "an impossible position")?;
        require(mark.trouble.is_possible() && (mark.sealed || !mark.done), "a mark that contradicts itself")?;
        for ((&wire, &pos), saved) in outs.iter().zip(&mark.outs).zip(&mark.saved) {
            screen_ending(&plan.wires[wire as usize].shape, pos, saved.as_deref())?;
        }
        self.screen_cut(&mark.inner)
    }
}

/// For the end of a connection, with all of its data if that is given.
pub(crate) fn screen_ending(shape: &Shape, end: Pos, pieces: Option<&[Piece]>) -> Sense {
    require(end.is_possible() && end.ended(), "an impossible end")?;
    let Some(pieces) = pieces else { return Ok(()) };
    require(end.end.is_final(), "all the data of a connection that was stopped short")?;
    let is_one = pieces.len() <= 1 || matches!(shape, Shape::Stream(_));
    require(is_one && pieces.iter().all(|piece| piece.fits(shape)), "data that isn't of its connection's type")?;
    screen_files(shape, &mut Some(false), pieces, end.end)?;
    let ends_there =
        |form| pieces.iter().fold(Pos::START, |pos, piece| pos.after_in(form, piece)).with_end(end.end) == end;
    require(
        ends_there(Default::default()) || ends_there(offshoot_graph::FileForm::First),
        "data that doesn't match its digest",
    )
}

/// In a stream of files, data comes only between a file's start and its end. `in_file` is `None` while that is unknown.
pub(crate) fn screen_files(shape: &Shape, in_file: &mut Option<bool>, pieces: &[Piece], end: End) -> Sense {
    const OUT_OF_ORDER: &str = "the parts of a file out of order";
    for piece in pieces.iter().filter(|_| *shape == Shape::Stream(Type::File)) {
        let was_in_file = in_file.replace(*piece != Piece::FileEnd);
        require(was_in_file != Some(matches!(piece, Piece::FileStart(_))), OUT_OF_ORDER)?;
    }
    require(end != End::Full || *in_file != Some(true), OUT_OF_ORDER)
}
