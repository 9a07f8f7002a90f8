//! The steps that let a connection be settled, and that hold a sink's result back until its output is acknowledged.
//! They come after a plan's own steps, so they change no path.

use super::rewrite::node;
use super::{Contents, Copying, Duty, Need, Plan, PlanId, Step, reads};
use offshoot_graph::{CommandOption, Expr, Graph, Node, Op, Place, Shape, Type, WireId};
use offshoot_treatment::Hidden;

/// The graph that copies a connection to the run's state, or replays it. Its arguments are the copy's key, and for a
/// copy whether it is beside the quota, or for a replay how the connection ended.
pub(super) fn copier(shape: &Shape, duty: Duty) -> Graph {
    let keyed = |node| vec![Node { args: vec![Expr::Var(0)], ..node }];
    let (wires, inputs, outputs, nodes) = match duty {
        Duty::Replay(_) => (vec![shape.clone()], 0, vec![0], keyed(node("", Hidden::Stored.op(), &[], &[0]))),
        _ => {
            let store = Node { args: vec![Expr::Var(0), Expr::Var(1)], ..node("", Hidden::Store.op(), &[0], &[1]) };
            (vec![shape.clone(), Shape::Block(Type::Int)], 1, vec![], vec![store])
        }
    };
    Graph { values: vec![], wires, inputs, outputs, nodes }
}

/// Whether a step's input is only watched for a failure, as `try` does with the results of its sinks.
fn is_watched(node: &Node, input: usize) -> bool {
    let first_watched = |node: &Node| if let [Expr::Const(count)] = &node.args[..] { count.as_int() } else { 0 };
    Hidden::of(&node.op) == Some(Hidden::Failures) && input as i64 >= first_watched(node)
}

/// Puts a gate behind a sink whose input could differ between attempts. `variables` counts the plan's variables.
/// A step that watches the sink for a failure goes round the gate, unless it `is_waiting`.
pub(super) fn add_gate(plan: &mut Plan, sink: usize, variables: u32, is_waiting: impl Fn(&Node) -> bool) {
    let (result, staged) = (plan.steps[sink].node.outputs[0], plan.wires.len() as WireId);
    plan.wires.push(plan.wires[result as usize].clone());
    plan.steps[sink].node.outputs[0] = staged;
    for node in plan.steps.iter_mut().map(|step| &mut step.node) {
        for at in 0..node.inputs.len() {
            if node.inputs[at] == result && is_watched(node, at) && !is_waiting(node) {
                node.inputs[at] = staged;
            }
        }
    }
    let label = plan.steps[sink].node.label.clone();
    let gate =
        Node { blocks: vec![staged], args: vec![Expr::Var(variables)], ..node(&label, Op::Value, &[], &[result]) };
    plan.steps.push(Step { nondeterministic_blocks: true, ..added(gate, Duty::Gate, Contents::default()) });
    plan.standing += 1;
}

/// Gives each connection that could differ between attempts the two steps that would settle it.
pub(super) fn add_copies(plan: &mut Plan, mut plan_for: impl FnMut(&Shape, Duty) -> PlanId) {
    for (wire, producer) in (0..).zip(plan.producers()) {
        let Some(producer) = producer.filter(|_| plan.wires[wire as usize].nondeterministic) else { continue };
        let (copy, label) = (plan.steps.len() as u32, plan.steps[producer as usize].node.label.clone());
        let steps = [(Duty::Copy(wire), &[wire][..], &[][..]), (Duty::Replay(wire), &[], &[wire])];
        for (duty, inputs, outputs) in steps {
            let op = Op::Scope { body: plan_for(&plan.wires[wire as usize].shape, duty), place: Place::Root };
            let contents = if outputs.is_empty() { Contents::SINK } else { Contents::default() };
            plan.steps.push(added(node(&label, op, inputs, outputs), duty, contents));
        }
        plan.wires[wire as usize].copying = Some(Copying { producer, copy, replay: copy + 1, need: Need::None });
    }
}

pub(super) fn added(node: Node, duty: Duty, contents: Contents) -> Step {
    let (group, after) = (None, None);
    Step {
        node,
        duty,
        contents,
        acknowledges: false,
        nondeterministic: true,
        varies: false,
        is_relay: false,
        nondeterministic_blocks: false,
        group,
        after,
    }
}

/// A gate waits until what it reads is settled. A command's checkpoints would be of no use if that were made anew.
fn needs_settled(step: &Step) -> bool {
    step.duty == Duty::Gate || matches!(&step.node.op, Op::Command(command) if command.has(CommandOption::Checkpoint))
}

/// Finds the connections that must be settled for such steps, in any plan.
pub(super) fn find_needs(plans: &mut [Plan]) {
    plans.iter_mut().for_each(|plan| plan.has_gates = plan.steps.iter().any(needs_settled));
    let mut spreading = true;
    while std::mem::take(&mut spreading) {
        for id in 0..plans.len() {
            let holds_one = plans[id].bodies().any(|body| plans[body as usize].has_gates);
            spreading |= holds_one && !std::mem::replace(&mut plans[id].has_gates, true);
        }
    }
    let has_gates: Vec<bool> = plans.iter().map(|plan| plan.has_gates).collect();
    for plan in plans.iter_mut().filter(|plan| plan.has_gates) {
        let waits = |step: &&Step| needs_settled(step) || super::bodies(&step.node.op).any(|it| has_gates[it as usize]);
        let goals: Vec<WireId> = plan.steps.iter().filter(waits).flat_map(|step| reads(&step.node)).collect();
        goals.into_iter().for_each(|goal| need_cone(plan, goal));
    }
    // A linked item's gates wait for the results of other items as well.
    let linked = plans.iter().flat_map(|plan| &plan.steps).filter(|step| step.node.output_for_items().is_some());
    for body in Vec::from_iter(linked.flat_map(|step| super::bodies(&step.node.op))) {
        let plan = &mut plans[body as usize];
        if plan.has_gates {
            need_cone(plan, plan.outputs[0]);
        }
    }
}

/// To settle `goal`, all that it is made from is committed. So whatever else reads any of that needs a copy.
fn need_cone(plan: &mut Plan, goal: WireId) {
    let mut cone =
        plan.cone([goal], |wire| plan.wires[wire as usize].copying.is_some_and(|it| !plan.is_gate(it.producer)));
    // A cutoff goes with its producer, so that what is copied is its output.
    for (at, cutoff) in plan.steps.iter().enumerate().filter(|(_, step)| step.duty == Duty::Cutoff) {
        cone[at] |= plan.wires[cutoff.node.inputs[0] as usize].copying.is_some_and(|it| cone[it.producer as usize]);
    }
    for wire in plan.wires_leaving(&cone) {
        let wire = &mut plan.wires[wire as usize];
        let Some(copying) = &mut wire.copying else { continue };
        // Any other producer may stop short of its value when its readers stop, unless a copy still reads it.
        let producer = &plan.steps[copying.producer as usize];
        let always_gives = producer.is_root_sink() || matches!(producer.node.op, Op::Command(_) | Op::Value);
        let is_tiny = matches!(*wire.shape, Shape::Block(Type::Int | Type::Bool));
        copying.need = if is_tiny && always_gives { Need::Inline } else { Need::Copy };
    }
}

impl Plan {
    /// Whether it is a copy that reads only as far as the program does.
    pub fn is_copy_of_cutoff(&self, step: &Step) -> bool {
        let Duty::Copy(wire) = step.duty else { return false };
        self.wires[wire as usize].copying.is_some_and(|it| self.steps[it.producer as usize].duty == Duty::Cutoff)
    }

    fn is_gate(&self, step: u32) -> bool {
        self.steps[step as usize].duty == Duty::Gate
    }

    /// The step that produces each wire, if it is one of this plan's.
    fn producers(&self) -> Vec<Option<u32>> {
        let mut producers = vec![None; self.wires.len()];
        for (number, step) in (0..).zip(&self.steps[..self.standing]) {
            step.node.outputs.iter().for_each(|&wire| producers[wire as usize] = Some(number));
        }
        producers
    }

    /// Which steps these wires are made from, going upstream through the nondeterministic ones that `follows` picks.
    pub fn cone(&self, wires: impl IntoIterator<Item = WireId>, follows: impl Fn(WireId) -> bool) -> Vec<bool> {
        let (mut inside, mut open) = (vec![false; self.standing], Vec::from_iter(wires));
        while let Some(wire) = open.pop() {
            let Some(Copying { producer, .. }) = self.wires[wire as usize].copying else { continue };
            if follows(wire) && !std::mem::replace(&mut inside[producer as usize], true) {
                open.extend(reads(&self.steps[producer as usize].node));
            }
        }
        inside
    }

    /// The nondeterministic wires that go from a set of steps to a step outside it, or out of the plan.
    pub fn wires_leaving(&self, inside: &[bool]) -> Vec<WireId> {
        let outside = self.steps.iter().zip(inside).filter(|(_, inside)| !**inside);
        let mut wires: Vec<WireId> =
            outside.flat_map(|(step, _)| reads(&step.node)).chain(self.outputs.clone()).collect();
        wires.retain(|&wire| self.wires[wire as usize].copying.is_some_and(|it| inside[it.producer as usize]));
        wires.sort_unstable();
        wires.dedup();
        wires
    }
}
