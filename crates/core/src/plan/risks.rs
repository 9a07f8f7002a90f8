//! Which failures can come down a connection. Where one can, a step may have to read further than it needs to, or timing
//! would decide whether the failure is seen.

use super::{Contents, Wire};
use offshoot_graph::{Graph, Node, Op, WireId};
use offshoot_treatment::Hidden;

/// How many scopes deep a command is looked for. It ends the search in a recursion.
const DEPTH_MAX: u32 = 8;

/// The risks of a node's outputs. `own` is what it holds or does itself.
pub(super) fn of_outputs(node: &Node, own: Contents, wires: &[Wire], graphs: &[Graph]) -> Contents {
    use Contents as C;
    let all = |read: &[WireId]| read.iter().fold(C::default(), |all, &wire| all.with(wires[wire as usize].risks, true));
    let caught = C::BREAKS_OFF.with(C::STILLBORN, true);
    let (blocks, inputs) = (all(&node.blocks), all(&node.inputs));
    // A command sees to its own inputs, and is known to end unless it is unchecked itself.
    let inputs = if passes_inputs_on(node, graphs, 0) { inputs } else { inputs.only(caught) };
    let joins = matches!(node.op, Op::Builtin { .. }) && node.inputs.len() > 1 && Hidden::of(&node.op).is_none();
    own.only([C::REJECTS, C::UNCHECKED, C::SEARCH].into_iter().fold(caught, |all, one| all.with(one, true)))
        .with(inputs, true)
        .with(C::STILLBORN, blocks.has(caught))
        .with(C::BREAKS_OFF, joins && inputs.has(C::STILLBORN))
}

/// Whether an input may reach an output with no command between them.
fn passes_inputs_on(node: &Node, graphs: &[Graph], depth: u32) -> bool {
    let Op::Scope { body, .. } = node.op else { return !matches!(node.op, Op::Command(_)) };
    let graph = &graphs[body as usize];
    let mut reached: Vec<WireId> = (0..graph.inputs).collect();
    for inner in &graph.nodes {
        let reads_one = inner.inputs.iter().any(|wire| reached.contains(wire));
        if reads_one && (depth == DEPTH_MAX || passes_inputs_on(inner, graphs, depth + 1)) {
            reached.extend(&inner.outputs);
        }
    }
    graph.outputs.iter().any(|wire| reached.contains(wire))
}
