//! The passes over a whole program, once every graph is closed.

use super::{Owner, guards, numbered, walk};
use offshoot_graph::{Graph, GraphId, Op};
use offshoot_treatment::Registry;
use std::collections::{HashMap, HashSet};

/// The graphs that `entries` can reach, with those first.
pub fn finish(graphs: Vec<(Graph, Owner)>, entries: &[GraphId], registry: &Registry) -> Vec<Graph> {
    let (mut graphs, owners) = guards::apply(&graphs, entries, registry);
    let mut labelled = vec![false; graphs.len()];
    for id in 0..graphs.len() {
        drop_unread_outputs(&mut graphs, &owners, id);
        if !labelled[id] {
            number_labels(&mut graphs, &owners, id, &mut labelled);
        }
    }
    graphs
}

/// Stops a result that nobody reads, such as most commands' `stderr`, from crossing a `let`, an `each` or a cut.
fn drop_unread_outputs(graphs: &mut [Graph], owners: &[Owner], id: usize) {
    let mut graph = std::mem::take(&mut graphs[id]);
    let readers = graph.nodes.iter().flat_map(|node| node.blocks.iter().chain(&node.inputs));
    let read: HashSet<_> = readers.chain(&graph.outputs).copied().collect();
    for node in &mut graph.nodes {
        let bodies: Vec<_> = walk::bodies(&node.op).into_iter().map(|body| body as usize).collect();
        if bodies.is_empty() || owners[bodies[0]] == Owner::Treatment {
            continue;
        }
        for body in bodies {
            let mut outer = node.outputs.iter();
            graphs[body].outputs.retain(|_| outer.next().is_some_and(|wire| read.contains(wire)));
        }
        node.outputs.retain(|wire| read.contains(wire));
    }
    let kept: Vec<_> = (0..graph.inputs).chain(graph.nodes.iter().flat_map(|node| node.outputs.clone())).collect();
    let new_ids = numbered(&kept);
    graph.wires = kept.iter().map(|&wire| graph.wires[wire as usize].clone()).collect();
    graph.nodes.iter_mut().flat_map(walk::wires).chain(&mut graph.outputs).for_each(|wire| *wire = new_ids[wire]);
    graphs[id] = graph;
}

/// Makes labels unique, as `xor`, `xor#2` and so on, among all nodes whose names have the same prefix.
fn number_labels(graphs: &mut [Graph], owners: &[Owner], id: usize, labelled: &mut [bool]) {
    let mut nodes = Vec::new();
    siblings(graphs, id, labelled, &mut nodes);
    // A `let` keeps its plain name, which is what a user types to move it.
    let is_let = |op: &Op| matches!(op, Op::Scope { body, .. } if owners[*body as usize] == Owner::Let);
    nodes.sort_by_key(|&(graph, node)| !is_let(&graphs[graph].nodes[node].op));
    let mut counts = HashMap::new();
    for (graph, node) in nodes {
        let label = &mut graphs[graph].nodes[node].label;
        let count = counts.entry(label.clone()).and_modify(|count| *count += 1).or_insert(1);
        if *count > 1 {
            *label = format!("{label}#{count}");
        }
    }
}

/// Finds the labelled nodes of a graph, and those inside its nodes that add nothing to a name.
fn siblings(graphs: &[Graph], id: usize, labelled: &mut [bool], found: &mut Vec<(usize, usize)>) {
    labelled[id] = true;
    for (index, node) in graphs[id].nodes.iter().enumerate() {
        if !node.label.is_empty() {
            found.push((id, index));
        } else if !matches!(node.op, Op::Each { .. }) {
            walk::bodies(&node.op).into_iter().for_each(|body| siblings(graphs, body as usize, labelled, found));
        }
    }
}
