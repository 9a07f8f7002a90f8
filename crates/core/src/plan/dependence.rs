//! Whether a sink depends on a `try`'s look for a source. Only such a sink may write what the look found missing.

use super::{Contents, Plan, PlanId, Step, bodies};
use offshoot_graph::{Op, Shape, Type};
use offshoot_treatment::Hidden;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Bounds a trace through recursion. Past it, each output of a call depends on all of its inputs.
const CALLS_ENTERED_MAX: u32 = 64;

/// The plans of a run, in which steps are found by the paths that they were started with.
pub struct Dependence {
    plans: Arc<BTreeMap<PlanId, Arc<Plan>>>,
}

/// One step on the way to a place.
#[derive(Clone, Copy)]
struct Level<'a> {
    plan: &'a Plan,
    step: usize,
    /// The branch or item of it that the way goes on in.
    part: Option<u64>,
}

impl Dependence {
    /// `None` if no step looks for a source.
    pub(crate) fn new(plans: &Arc<BTreeMap<PlanId, Arc<Plan>>>) -> Option<Self> {
        let looks =
            |step: &Step| matches!(Hidden::of(&step.node.op), Some(Hidden::MissingRead | Hidden::MissingReadFiles));
        plans.values().flat_map(|plan| &plan.steps).any(looks).then(|| Self { plans: plans.clone() })
    }

    /// Whether the sink starts on, or saves, something that comes of the step.
    pub fn holds(&self, sink: &[u64], step: &[u64]) -> bool {
        let (Some(from), Some(to)) = (self.way_to(step), self.way_to(sink)) else { return false };
        let Some(fork) = from.iter().zip(&to).position(|(a, b)| (a.step, a.part) != (b.step, b.part)) else {
            return false;
        };
        let mut tracer = Tracer { plans: &self.plans, calls_left: CALLS_ENTERED_MAX };
        let mut reached = vec![true];
        for level in from[fork + 1..].iter().rev() {
            let wires = tracer.spread(level.plan, &[], Some((level.step, &reached)));
            reached = picked(&wires, &level.plan.outputs);
        }
        let (plan, origin) = (from[fork].plan, from[fork].step);
        let mut wires = tracer.spread(plan, &[], Some((origin, &reached)));
        // `append` makes its file as it starts.
        let shows_early = to.last().is_some_and(|sink| sink.plan.steps[sink.step].contents.has(Contents::LIVE_SINK));
        for (at, level) in to.iter().enumerate().skip(fork) {
            let node = &level.plan.steps[level.step].node;
            let inputs = picked(&wires, &node.inputs);
            match to.get(at + 1) {
                _ if picked(&wires, &node.blocks).contains(&true) => return true,
                Some(_) if matches!(node.op, Op::Each { .. }) && inputs[0] => return true,
                Some(inner) => wires = tracer.spread(inner.plan, &inputs, None),
                None => return inputs.contains(&true) && !shows_early,
            }
        }
        false
    }

    /// `None` unless it leads into `main`.
    fn way_to(&self, mut path: &[u64]) -> Option<Vec<Level<'_>>> {
        let (mut plan, mut way) = (&**self.plans.get(&0)?, Vec::new());
        loop {
            let step = *path.split_off_first()? as usize;
            let op = &plan.steps.get(step)?.node.op;
            let part =
                if matches!(op, Op::If { .. } | Op::Each { .. }) { path.split_off_first().copied() } else { None };
            way.push(Level { plan, step, part });
            if path.is_empty() {
                return Some(way);
            }
            let branch = if matches!(op, Op::If { .. }) { part? as usize } else { 0 };
            plan = &self.plans[&bodies(op).nth(branch)?];
        }
    }
}

fn picked(wires: &[bool], which: &[u32]) -> Vec<bool> {
    which.iter().map(|&wire| wires[wire as usize]).collect()
}

struct Tracer<'a> {
    plans: &'a BTreeMap<PlanId, Arc<Plan>>,
    calls_left: u32,
}

impl Tracer<'_> {
    /// Which wires of a plan are reached, given which of its node's inputs are, and which outputs of one of its steps.
    fn spread(&mut self, plan: &Plan, inputs: &[bool], origin: Option<(usize, &[bool])>) -> Vec<bool> {
        // The body of an `each` over values has no wire for its item.
        let mut wires = inputs[inputs.len().saturating_sub(plan.inputs as usize)..].to_vec();
        wires.resize(plan.wires.len(), false);
        // The gates of sinks' results come after their readers.
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for (at, step) in plan.steps[..plan.standing].iter().enumerate() {
                let outputs = match origin {
                    Some((origin, outputs)) if origin == at => outputs.to_vec(),
                    _ => self.outputs_of(plan, step, &wires),
                };
                for (&wire, is_reached) in step.node.outputs.iter().zip(outputs) {
                    has_grown |= is_reached && !std::mem::replace(&mut wires[wire as usize], true);
                }
            }
        }
        wires
    }

    fn outputs_of(&mut self, plan: &Plan, step: &Step, wires: &[bool]) -> Vec<bool> {
        let (node, inputs) = (&step.node, picked(wires, &step.node.inputs));
        let awaited = step.after.map_or(&[][..], |member| &plan.steps[member as usize].node.outputs);
        let gives_files = |&wire: &u32| *plan.wires[wire as usize].shape == Shape::Stream(Type::File);
        let all = match &node.op {
            _ if node.blocks.iter().chain(awaited).any(|&wire| wires[wire as usize]) => true,
            _ if !inputs.contains(&true) => false,
            Op::Scope { .. } | Op::If { .. } if self.calls_left > 0 => {
                self.calls_left -= 1;
                let mut outputs = vec![false; node.outputs.len()];
                for body in Vec::from_iter(bodies(&node.op).map(|body| &self.plans[&body])) {
                    let inner = picked(&self.spread(body, &inputs, None), &body.outputs);
                    outputs.iter_mut().zip(inner).for_each(|(output, inner)| *output |= inner);
                }
                return outputs;
            }
            // The files of its first input may appear before it has looked at the others.
            op @ Op::Builtin { .. } if Hidden::of(op).is_none() && node.outputs.iter().any(gives_files) => inputs[0],
            _ => true,
        };
        vec![all; node.outputs.len()]
    }
}
