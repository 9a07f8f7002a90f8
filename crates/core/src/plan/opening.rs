//! Finds the wires whose bytes some step on the same engine reads. The others can cross an engine by reference.
//! It also finds those that are *sifted*: some step, on any engine, reads only their headers.

use super::{Plan, Step, Wire};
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
                bodies.into_iter().for_each(|body| opened.extend(across(plans, id, step, body, |it| it.opened)));
                for (plan, wire) in opened {
                    changed |= !std::mem::replace(&mut plans[plan].wires[wire as usize].opened, true);
                }
                let step = &plans[id].steps[at];
                let mut sifted = Vec::from_iter(sifts(&plans[id], step, registry).iter().map(|&it| (id, it)));
                for body in super::bodies(&step.node.op) {
                    sifted.extend(across(plans, id, step, body as usize, |it| it.sifted));
                }
                for (plan, wire) in sifted {
                    changed |= !std::mem::replace(&mut plans[plan].wires[wire as usize].sifted, true);
                }
            }
        }
    }
}

/// How a step reads its inputs, and those that it reads itself.
fn reading<'a>(step: &'a Step, registry: &Registry) -> (Reads, &'a [WireId]) {
    match &step.node.op {
        Op::Builtin { name, .. } => (registry.get(name).map_or(Reads::All, |it| it.reads), &step.node.inputs[..]),
        Op::Command(_) => (Reads::All, &step.node.inputs[..]),
        Op::Each { .. } => (Reads::Headers, &step.node.inputs[..1]),
        Op::Value | Op::Scope { .. } | Op::If { .. } => (Reads::All, &[][..]),
    }
}

/// The inputs of which a step reads only the headers, or which it passes on to a reader that does.
fn sifts<'a>(plan: &Plan, step: &'a Step, registry: &Registry) -> &'a [WireId] {
    match reading(step, registry) {
        (Reads::Headers, inputs) => inputs,
        (Reads::Nothing, inputs) if plan.wires[step.node.outputs[0] as usize].sifted => inputs,
        (Reads::All | Reads::Cuts | Reads::Nothing, _) => &[],
    }
}

/// The inputs whose bytes a step reads itself, or passes on to a reader that does.
fn opens<'a>(plan: &'a Plan, step: &'a Step, registry: &Registry) -> impl Iterator<Item = WireId> + use<'a> {
    let (reads, inputs) = reading(step, registry);
    inputs.iter().copied().filter(move |&wire| match reads {
        Reads::All | Reads::Cuts => true,
        Reads::Headers => *plan.wires[wire as usize].shape != Shape::Stream(Type::File),
        Reads::Nothing => plan.wires[step.node.outputs[0] as usize].opened,
    })
}

/// The wires that are marked on one side of a body's edge, since they are on the other.
fn across<'a>(
    plans: &'a [Plan],
    id: usize,
    step: &'a Step,
    body: usize,
    is_marked: fn(&Wire) -> bool,
) -> impl Iterator<Item = (usize, WireId)> {
    let has_mark = move |plan: usize, wire: WireId| is_marked(&plans[plan].wires[wire as usize]);
    // The body of an `each` over values has no wire for its item.
    let inputs = step.node.inputs.iter().rev().zip((0..plans[body].inputs).rev());
    let inward = inputs.filter(move |&(_, inner)| has_mark(body, inner)).map(move |(&outer, _)| (id, outer));
    // Other items get a linked item's result from where it was made, whoever reads it here.
    let skipped = usize::from(step.node.output_for_items().is_some());
    let outputs = step.node.outputs.iter().zip(&plans[body].outputs).skip(skipped);
    inward.chain(outputs.filter(move |&(&outer, _)| has_mark(id, outer)).map(move |(_, &inner)| (body, inner)))
}
