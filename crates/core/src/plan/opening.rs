//! Finds the wires whose bytes some step on the same engine reads. The others can cross an engine by reference.

use super::{Plan, Step};
use offshoot_graph::{Op, Place, Shape, Type, WireId};
use offshoot_treatment::{Reads, Registry};

/// A plan is shared by all its callers, so a wire counts as opened if it is for any of them.
pub(super) fn find(plans: &mut [Plan], roots: usize, registry: &Registry, single: bool) {
    let mut on_root: Vec<bool> = (0..plans.len()).map(|id| id < roots).collect();
    let mut changed = true;
    while std::mem::take(&mut changed) {
        for id in 0..plans.len() {
            for at in (0..plans[id].standing).rev() {
                let step = &plans[id].steps[at];
                let is_local = match &step.node.op {
                    Op::Scope { place: Place::Root, .. } => on_root[id],
                    Op::Scope { place: Place::Engine(_) | Place::Pool { .. }, .. } => single,
                    _ => true,
                };
                let bodies: Vec<usize> =
                    super::bodies(&step.node.op).filter(|_| is_local).map(|it| it as usize).collect();
                for &body in bodies.iter().filter(|_| on_root[id]).collect::<Vec<_>>() {
                    changed |= !std::mem::replace(&mut on_root[body], true);
                }
                let mut opened: Vec<(usize, WireId)> = opens(&plans[id], step, registry).map(|it| (id, it)).collect();
                bodies.into_iter().for_each(|body| opened.extend(across(plans, id, step, body)));
                for (plan, wire) in opened {
                    changed |= !std::mem::replace(&mut plans[plan].wires[wire as usize].opened, true);
                }
            }
        }
    }
}

/// The inputs whose bytes a step reads itself, or passes on to a reader that does.
fn opens<'a>(plan: &'a Plan, step: &'a Step, registry: &Registry) -> impl Iterator<Item = WireId> + use<'a> {
    let (reads, inputs) = match &step.node.op {
        Op::Builtin { name, .. } => (registry.get(name).map_or(Reads::All, |it| it.reads), &step.node.inputs[..]),
        Op::Command(_) => (Reads::All, &step.node.inputs[..]),
        Op::Each { .. } => (Reads::Headers, &step.node.inputs[..1]),
        Op::Value | Op::Scope { .. } | Op::If { .. } => (Reads::All, &[][..]),
    };
    inputs.iter().copied().filter(move |&wire| match reads {
        Reads::All => true,
        Reads::Headers => *plan.wires[wire as usize].shape != Shape::Stream(Type::File),
        Reads::Nothing => plan.wires[step.node.outputs[0] as usize].opened,
    })
}

/// The wires that are opened on one side of a body's edge, since they are on the other.
fn across<'a>(plans: &'a [Plan], id: usize, step: &'a Step, body: usize) -> impl Iterator<Item = (usize, WireId)> {
    let is_opened = |plan: usize, wire: WireId| plans[plan].wires[wire as usize].opened;
    // The body of an `each` over values has no wire for its item.
    let inputs = step.node.inputs.iter().rev().zip((0..plans[body].inputs).rev());
    let inward = inputs.filter(move |&(_, inner)| is_opened(body, inner)).map(move |(&outer, _)| (id, outer));
    // Other items get a linked item's result from where it was made, whoever reads it here.
    let skipped = usize::from(step.node.output_for_items().is_some());
    let outputs = step.node.outputs.iter().zip(&plans[body].outputs).skip(skipped);
    inward.chain(outputs.filter(move |&(&outer, _)| is_opened(id, outer)).map(move |(_, &inner)| (body, inner)))
}
