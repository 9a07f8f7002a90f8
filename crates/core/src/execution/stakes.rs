//! How much finished work the loss of a child's chunks would undo. The shelf weighs that against the cost of second copies.

use super::node::Node;
use super::scope::Site;
use super::{Execution, NodeId, Parent, State};
use crate::plan::{Contents, reads};
use crate::streams::Stake;

/// Whether a new attempt at one of its commands, or at one before it, takes back more than that command.
fn is_entangled(node: &Node) -> bool {
    let (step, wires) = (&node.step().node, &node.plan.wires);
    let is_dealt_out = |&wire: &u32| wires[wire as usize].is_dealt_out && wires[wire as usize].nondeterministic;
    reads(step).any(|wire| wires[wire as usize].nondeterministic)
        || step.outputs.iter().any(is_dealt_out)
        || step.output_for_items().is_some()
}

pub(super) fn of(execution: &Execution) -> Stake {
    let mut stake = Stake::default();
    let around = |&id: &NodeId| match execution.frames[execution.nodes[id].frame].parent {
        Parent::Scope { node, .. } | Parent::Item { node, .. } => Some(node),
        Parent::Run(_) | Parent::Guest(_) => None,
    };
    for (id, node) in execution.nodes.iter().filter(|(_, it)| !it.worked.is_zero() && !it.frozen) {
        // The work of a frame counts once: in its steps while it runs, and then in the step that it is the inside of.
        let is_open = !node.done && matches!(&node.state, State::Scope(it) if matches!(it.site, Site::Here(_)));
        let is_acknowledged = node.step().group.is_some() && execution.is_group_closed(id);
        if is_open || is_acknowledged || execution.frames[node.frame].done {
            continue;
        }
        let share = if let State::Each(each) = &node.state { each.unacknowledged_share() } else { 1.0 };
        if std::iter::successors(Some(id), around).any(|it| is_entangled(&execution.nodes[it])) {
            stake.joint += node.worked.mul_f64(share);
        } else if node.step().contents.has(Contents::HAND_OFF) {
            stake.several += node.worked.mul_f64(share);
        }
    }
    stake
}
