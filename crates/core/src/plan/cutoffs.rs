//! Keeps a needed copy from asking more of a stream than the program does.
//!
//! A *cutoff* is a step between the producer and all the readers. It ends the stream once the program's own readers have
//! stopped, and the copy is of that much. No later attempt may read further, since it would take that end for the true one.
//! So a stream gets a cutoff only if its data alone decides where its readers stop.

use super::rewrite::node;
use super::settling::added;
use super::{Contents, Duty, Need, Plan, Step, bodies, reads};
use offshoot_graph::{Op, Shape, Type, WireId};
use offshoot_treatment::Hidden;

/// Bounds the time and the stack for one stream, in a graph that may call itself.
const READERS_FOLLOWED_MAX: u32 = 200;

/// A wire, with its plan.
pub(super) type PlanWire = (usize, WireId);

#[derive(Default)]
pub(super) struct Cutoffs {
    pub streams: Vec<PlanWire>,
    /// Results of `take` that get a copy, so that it runs to its end whatever becomes of their readers.
    pub anchors: Vec<PlanWire>,
}

/// How much of a connection is read.
enum Extent {
    Whole,
    /// The same part in every attempt, given the `anchors`. Unless `is_taken`, that is most likely all of it.
    Steady {
        is_taken: bool,
        anchors: Vec<PlanWire>,
    },
    /// It may depend on something else, such as a command that exits early.
    Varying,
}

impl Extent {
    const STEADY: Self = Self::Steady { is_taken: false, anchors: Vec::new() };

    /// With two readers.
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Whole, _) | (_, Self::Whole) => Self::Whole,
            (Self::Varying, _) | (_, Self::Varying) => Self::Varying,
            (Self::Steady { is_taken, anchors }, Self::Steady { is_taken: is_too, anchors: more }) => {
                Self::Steady { is_taken: is_taken || is_too, anchors: [anchors, more].concat() }
            }
        }
    }

    /// Of the input of a step that may stop by itself, or not be reached.
    fn at_most(self) -> Self {
        if matches!(self, Self::Whole) { Self::STEADY } else { self }
    }
}

/// For plans whose needs are known.
pub(super) fn find(plans: &[Plan]) -> Cutoffs {
    let mut found = Cutoffs::default();
    for (id, plan) in plans.iter().enumerate() {
        for (number, _) in plan.copyings().filter(|(_, copying)| copying.need == Need::Copy) {
            let wire = &plan.wires[number as usize];
            let may_matter = wire.risks.has(Contents::REJECTS.with(Contents::MAY_NOT_END, true));
            // A stream of files can't end at any place.
            if may_matter
                && matches!(&*wire.shape, Shape::Stream(item) if *item != Type::File)
                && let Extent::Steady { is_taken: true, anchors } =
                    (Walk { plans, callers: Vec::new(), followed: 0 }).own_readers((id, number))
            {
                found.streams.push((id, number));
                found.anchors.extend(anchors);
            }
        }
    }
    found
}

/// For a plan that has no copies.
pub(super) fn add(plan: &mut Plan, stream: WireId) {
    let uncut = plan.wires.len() as WireId;
    plan.wires.push(plan.wires[stream as usize].clone());
    let mut nodes = plan.steps.iter_mut().map(|step| &mut step.node);
    let producer = nodes.find(|node| node.outputs.contains(&stream)).expect("it is made here");
    producer.outputs.iter_mut().filter(|wire| **wire == stream).for_each(|wire| *wire = uncut);
    let cutoff = node(&producer.label, Hidden::Copy.op(), &[uncut], &[stream]);
    plan.steps.push(added(cutoff, Duty::Cutoff, Contents::UNREPEATABLE));
    plan.standing += 1;
}

/// Whether the step waits only for what built-ins make of its graph's arguments. Otherwise it may be skipped in one attempt,
/// and run in the next.
fn starts_alike(plan: &Plan, step: &Step) -> bool {
    let is_plain = |it: &Step| matches!(it.node.op, Op::Builtin { .. } | Op::Value) && reads(&it.node).next().is_none();
    let is_fixed = |block| plan.own_steps().any(|it| it.node.outputs.contains(block) && is_plain(it));
    step.after.is_none() && step.node.blocks.iter().all(is_fixed)
}

/// Follows one stream downstream.
struct Walk<'a> {
    plans: &'a [Plan],
    /// The steps that it is inside, each with its plan.
    callers: Vec<(usize, &'a Step)>,
    followed: u32,
}

impl<'a> Walk<'a> {
    fn readers(&mut self, (id, wire): PlanWire) -> Extent {
        let is_copied = self.plans[id].wires[wire as usize].copying.is_some_and(|it| it.need == Need::Copy);
        match self.own_readers((id, wire)) {
            // Such a stream gets no cutoff.
            Extent::Varying if is_copied => Extent::Whole,
            extent => extent,
        }
    }

    fn own_readers(&mut self, (id, wire): PlanWire) -> Extent {
        let plan = &self.plans[id];
        let mut extent = plan.outputs.iter().position(|&it| it == wire).map_or(Extent::STEADY, |port| self.leave(port));
        for step in &plan.steps[..plan.standing] {
            if step.node.blocks.contains(&wire) {
                return Extent::Whole;
            }
            for (port, _) in (0..).zip(&step.node.inputs).filter(|(_, input)| **input == wire) {
                extent = extent.and(self.reader(id, step, port));
            }
        }
        extent
    }

    fn leave(&mut self, port: usize) -> Extent {
        let Some((id, caller)) = self.callers.pop() else { return Extent::Varying };
        let extent = self.readers((id, caller.node.outputs[port]));
        self.callers.push((id, caller));
        extent
    }

    fn reader(&mut self, id: usize, step: &'a Step, port: WireId) -> Extent {
        self.followed += 1;
        let node = &step.node;
        if self.followed > READERS_FOLLOWED_MAX || !starts_alike(&self.plans[id], step) {
            return Extent::Varying;
        }
        let reaches_out = |hidden: Hidden| hidden.stages() || matches!(hidden, Hidden::Fetch | Hidden::Ranges);
        match &node.op {
            &Op::Scope { body, .. } => self.enter(id, step, (body as usize, port)),
            Op::If { .. } => bodies(&node.op)
                .fold(Extent::STEADY, |all, body| all.and(self.enter(id, step, (body as usize, port)).at_most())),
            Op::Value => Extent::STEADY,
            _ if node.inputs.len() > 1 || Hidden::of(&node.op).is_some_and(reaches_out) => Extent::Varying,
            _ if step.is_sink() && node.outputs.len() == 1 => Extent::Whole,
            Op::Builtin { name, .. } if !step.is_sink() => self.builtin(id, step, name),
            Op::Builtin { .. } | Op::Command(_) | Op::Each { .. } => Extent::Varying,
        }
    }

    fn enter(&mut self, id: usize, step: &'a Step, input: PlanWire) -> Extent {
        self.callers.push((id, step));
        let extent = self.own_readers(input);
        self.callers.pop();
        extent
    }

    fn builtin(&mut self, id: usize, step: &Step, name: &str) -> Extent {
        let (plan, outputs) = (&self.plans[id], &step.node.outputs);
        let extent = outputs.iter().fold(Extent::STEADY, |all, &wire| all.and(self.readers((id, wire)).at_most()));
        let may_copy = plan.has_gates && plan.wires[outputs[0] as usize].copying.is_some();
        match (name, extent) {
            ("take" | "first", Extent::Steady { anchors, .. }) => Extent::Steady { is_taken: true, anchors },
            ("take" | "first", _) if may_copy => Extent::Steady { is_taken: true, anchors: vec![(id, outputs[0])] },
            (_, extent) => extent,
        }
    }
}
