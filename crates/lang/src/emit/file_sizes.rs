//! Puts `_sized` before each step that reads a file's `size`, which some files have only once they are complete.

use super::walk;
use offshoot_graph::{Expr, FileHeader, Graph, Node, Op, Shape, Type, WireId};
use offshoot_treatment::{Hidden, Registry, Takes};
use std::collections::BTreeSet;

pub fn provide(graphs: &mut [Graph], registry: &Registry) {
    for id in 0..graphs.len() {
        for at in (0..graphs[id].nodes.len()).rev() {
            let node = &graphs[id].nodes[at];
            let is_files = |&wire: &WireId| graphs[id].wires[wire as usize] == Shape::Stream(Type::File);
            if !node.inputs.first().is_some_and(is_files) {
                continue;
            }
            let is_read = match &node.op {
                Op::Each { body, item_label, .. } => {
                    item_label.iter().any(|label| may_read_size(label, node.args.len()))
                        || reads_size(graphs, *body, node.args.len())
                }
                // One that keeps files measures them itself. In any other lambda, the item is the last parameter.
                Op::Builtin { name, lambdas } if registry.get(name).is_some_and(|it| it.takes == Takes::Files) => {
                    let item =
                        |place| node.args.len() + usize::from(name.starts_with("fold") && place + 1 == lambdas.len());
                    lambdas.iter().enumerate().any(|(place, lambda)| may_read_size(lambda, item(place)))
                }
                _ => false,
            };
            if is_read {
                add_before(&mut graphs[id], at);
            }
        }
    }
}

fn add_before(graph: &mut Graph, at: usize) {
    let sized = graph.wires.len() as WireId;
    graph.wires.push(Shape::Stream(Type::File));
    let inputs = vec![std::mem::replace(&mut graph.nodes[at].inputs[0], sized)];
    let (blocks, args) = (Vec::new(), Vec::new());
    graph
        .nodes
        .insert(at, Node { label: String::new(), op: Hidden::Sized.op(), blocks, args, inputs, outputs: vec![sized] });
}

/// Whether it takes that field of a variable, or uses all of it.
fn may_read_size(expr: &Expr, file: usize) -> bool {
    match expr {
        Expr::Field(record, field) if **record == Expr::Var(file as u32) => {
            FileHeader::record_fields().get(*field as usize).is_some_and(|(name, _)| *name == "size")
        }
        Expr::Var(variable) => *variable as usize == file,
        _ => expr.children().into_iter().any(|child| may_read_size(child, file)),
    }
}

/// Follows a file's record from an argument of a graph into the bodies and lambdas that it is passed to.
fn reads_size(graphs: &[Graph], graph: u32, file: usize) -> bool {
    let (mut seen, mut pending) = (BTreeSet::new(), vec![(graph, file)]);
    while let Some((id, file)) = pending.pop() {
        let graph = &graphs[id as usize];
        if graph.values.iter().any(|value| may_read_size(value, file)) {
            return true;
        }
        for mut node in graph.nodes.iter().cloned() {
            let bodies = walk::bodies(&node.op);
            let lambdas = match &node.op {
                Op::Builtin { lambdas, .. } => lambdas.clone(),
                Op::Each { item_label, .. } => item_label.iter().cloned().collect(),
                _ => Vec::new(),
            };
            let passed_count = if bodies.is_empty() && lambdas.is_empty() { 0 } else { node.args.len() };
            for (place, expr) in walk::expressions(&mut node).into_iter().enumerate() {
                let is_passed = place < passed_count && *expr == Expr::Var(file as u32);
                if is_passed {
                    pending.extend(bodies.iter().map(|&body| (body, place)).filter(|&next| seen.insert(next)));
                }
                let in_lambda = || lambdas.iter().any(|lambda| may_read_size(lambda, place));
                if (is_passed && in_lambda()) || (!is_passed && may_read_size(expr, file)) {
                    return true;
                }
            }
        }
    }
    false
}
