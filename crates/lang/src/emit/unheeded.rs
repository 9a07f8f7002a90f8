//! Finds each `try` whose streams are saved, while nothing asks whether they were cut short.

use super::{Builder, Owner, is_sink, walk};
use offshoot_graph::{GraphId, Node, Op, Shape, WireId};
use offshoot_treatment::{Hidden, Registry};

/// What becomes of a wire.
type Fate = u8;
/// Something does more with it than pass it on.
const HEEDED: Fate = 1;
/// It is a stream, and so is all between it and a sink.
const SAVED: Fate = 2;

/// Gives their bodies. A treatment's wire has the fates that it has in any of its calls.
pub fn unheeded_tries(builder: &Builder, registry: &Registry) -> Vec<GraphId> {
    let mut fates: Vec<_> = builder.graphs.iter().map(|(graph, _)| vec![0; graph.wires.len()]).collect();
    let ids = 0..builder.graphs.len();
    let mut sweep = |has_grown, id| spread(builder, registry, id, &mut fates) | has_grown;
    while ids.clone().chain(ids.clone().rev()).fold(false, &mut sweep) {}
    let mut found = Vec::new();
    for ((graph, _), fates) in builder.graphs.iter().zip(&fates) {
        for node in &graph.nodes {
            if let (Op::Scope { body, .. }, Some((&failures, results))) = (&node.op, node.outputs.split_last())
                && builder.owner(*body) == Owner::Try
                && fates[failures as usize] & HEEDED == 0
                && results.iter().any(|&wire| fates[wire as usize] & SAVED != 0)
            {
                found.push(*body);
            }
        }
    }
    found
}

/// Whether it is one of the steps by which a `try` makes its `ok` and `failures`, and hands them on.
fn only_passes_on(node: &Node) -> bool {
    match &node.op {
        Op::Value => !node.args[0].can_fail(),
        op => node.label == "try" || Hidden::of(op) == Some(Hidden::Recover),
    }
}

/// Passes fates upstream in one graph, and into and out of its bodies. Says whether any grew.
fn spread(builder: &Builder, registry: &Registry, id: usize, fates: &mut [Vec<Fate>]) -> bool {
    let mut has_grown = false;
    let mut add = |fates: &mut [Vec<Fate>], graph: usize, wire: WireId, fate: Fate| {
        let is_stream = matches!(builder.graphs[graph].0.wires[wire as usize], Shape::Stream(_));
        let (known, fate) = (&mut fates[graph][wire as usize], if is_stream { fate } else { fate & !SAVED });
        has_grown |= fate & !*known != 0;
        *known |= fate;
    };
    for node in builder.graphs[id].0.nodes.iter().rev() {
        let later = node.outputs.iter().fold(0, |all, &wire| all | fates[id][wire as usize]);
        let own = match &node.op {
            _ if only_passes_on(node) => later,
            op if is_sink(op, registry) => HEEDED | SAVED,
            _ => HEEDED | later,
        };
        let bodies = walk::bodies(&node.op);
        let read_here = if bodies.is_empty() { node.inputs.len() } else { matches!(node.op, Op::Each { .. }).into() };
        node.blocks.iter().chain(&node.inputs[..read_here]).for_each(|&wire| add(fates, id, wire, own));
        for body in bodies.into_iter().map(|body| body as usize) {
            let inner = &builder.graphs[body].0;
            for (&inner, &outer) in inner.outputs.iter().zip(&node.outputs) {
                add(fates, body, inner, fates[id][outer as usize]);
            }
            // The items of an `each` are an input of its body only if they are files.
            for (&outer, inner) in node.inputs.iter().rev().zip((0..inner.inputs as usize).rev()) {
                add(fates, id, outer, fates[body][inner]);
            }
        }
    }
    has_grown
}
