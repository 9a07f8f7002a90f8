//! A step that starts with a value which could differ between attempts has no cut before its end. Behind a source that
//! may never end, nothing would then be acknowledged or dropped. So the commands that such a value comes from have
//! their outputs stored first, as for a `once` command.

use super::contents::Inventory;
use super::{Contents, reads};
use offshoot_graph::{Graph, Op};
use offshoot_treatment::Hidden;

/// For each node, whether the values that it waits for are to be stored. `inputs` are the risks of the graph's,
/// and `varying` says which of them could differ between attempts.
pub(super) fn needs_stored_values(
    graph: &Graph,
    inventory: &Inventory<'_>,
    inputs: &[Contents],
    varying: &[bool],
) -> Vec<bool> {
    let mut is_endless = Vec::from_iter(inputs.iter().map(|risks| risks.has(Contents::ENDLESS)));
    // A command that may not end by itself could never be stored.
    let mut is_unstorable = Vec::from_iter(inputs.iter().map(|risks| risks.has(Contents::UNCHECKED)));
    is_endless.resize(graph.wires.len(), false);
    is_unstorable.resize(graph.wires.len(), false);
    // Nor could one that reads what the graph around it may acknowledge only at this one's end.
    is_unstorable.iter_mut().zip(varying).for_each(|(is_unstorable, varies)| *is_unstorable |= varies);
    let needs = graph.nodes.iter().map(|node| {
        let contents = inventory.of(&node.op);
        let (streams, values) = match Hidden::of(&node.op) {
            Some(Hidden::Until) => node.inputs.split_at(1),
            _ => (&node.inputs[..], &node.blocks[..]),
        };
        let goes_on = contents.has(Contents::ENDLESS.with(Contents::LIVE, true))
            || streams.iter().any(|&wire| is_endless[wire as usize]);
        let may_not_end = contents.has(Contents::UNCHECKED)
            || (goes_on && contents.has(Contents::COMMAND) && contents.has(Contents::UNREPEATABLE))
            || reads(node).any(|wire| is_unstorable[wire as usize]);
        for &wire in &node.outputs {
            (is_endless[wire as usize], is_unstorable[wire as usize]) = (goes_on, may_not_end);
        }
        goes_on && !matches!(node.op, Op::Command(_)) && !values.iter().any(|&wire| is_unstorable[wire as usize])
    });
    needs.collect()
}
