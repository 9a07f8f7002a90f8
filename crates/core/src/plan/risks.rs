//! Which failures can come down a connection. Where one can, a step may have to read further than it needs to, or timing
//! would decide whether the failure is seen.

use super::{Contents, Wire};
use offshoot_graph::{Node, Op, WireId};
use offshoot_treatment::Hidden;

/// The risks of a node's outputs. `own` is what it holds or does itself.
pub(super) fn of_outputs(node: &Node, own: Contents, wires: &[Wire]) -> Contents {
    use Contents as C;
    let all = |read: &[WireId]| read.iter().fold(C::default(), |all, &wire| all.with(wires[wire as usize].risks, true));
    let caught = C::BREAKS_OFF.with(C::STILLBORN, true);
    let (blocks, inputs) = (all(&node.blocks), all(&node.inputs));
    // A command sees to its own inputs, and is known to end unless it is unchecked itself.
    let inputs = if matches!(node.op, Op::Command(_)) { inputs.only(caught) } else { inputs };
    let joins = matches!(node.op, Op::Builtin { .. }) && node.inputs.len() > 1 && Hidden::of(&node.op).is_none();
    own.only([C::REJECTS, C::UNCHECKED, C::SEARCH].into_iter().fold(caught, |all, one| all.with(one, true)))
        .with(inputs, true)
        .with(C::STILLBORN, blocks.has(caught))
        .with(C::BREAKS_OFF, joins && inputs.has(C::STILLBORN))
}
