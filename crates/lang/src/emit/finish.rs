//! The passes over a whole program, once every graph is closed.

use super::verify::{Rules, verify};
use super::{Owner, chains, checksums, file_forms, file_sizes, guards, numbered, plain_bodies, walk};
use offshoot_graph::{Graph, GraphId, Node, Op};
use offshoot_treatment::{Hidden, Registry};
use std::collections::{HashMap, HashSet};

type Graphs = [(Graph, Owner)];

/// The graphs that `entries` can reach, with those first. Each entry comes with its number of arguments.
pub fn finish(graphs: &Graphs, entries: &[(GraphId, usize)], registry: &Registry) -> Result<Vec<Graph>, String> {
    let check = |graphs: &Graphs, entries: &[_], guarded, pass: &str| {
        let rules = Rules { guarded };
        verify(graphs, entries, rules).map_err(|rule| format!("after {pass}, it no longer holds that {rule}"))
    };
    check(graphs, entries, false, "checking types")?;
    let mut graphs = guards::apply(graphs, &Vec::from_iter(entries.iter().map(|(id, _)| *id)), registry);
    let entries: Vec<_> = (0..).zip(entries.iter().map(|(_, args)| *args)).collect();
    checksums::read_on(&mut graphs);
    check(&graphs, &entries, true, "guarding against failures")?;
    plain_bodies::simplify(&mut graphs);
    (0..graphs.len()).for_each(|id| drop_unread_outputs(&mut graphs, id));
    check(&graphs, &entries, true, "dropping unread results")?;
    chains::join(&mut graphs, registry);
    check(&graphs, &entries, true, "joining chains")?;
    number_all_labels(&mut graphs);
    graphs.iter_mut().for_each(|(graph, _)| label_trials(graph));
    let (mut graphs, owners): (Vec<_>, Vec<_>) = graphs.into_iter().unzip();
    file_sizes::provide(&mut graphs, registry);
    file_forms::choose(&mut graphs, &entries);
    let graphs: Vec<_> = graphs.into_iter().zip(owners).collect();
    check(&graphs, &entries, true, "choosing the forms of files")?;
    Ok(graphs.into_iter().map(|(graph, _)| graph).collect())
}

/// Stops a result that nobody reads, such as most commands' `stderr`, from crossing a `let`, an `each` or a cut.
fn drop_unread_outputs(graphs: &mut Graphs, id: usize) {
    let mut graph = std::mem::take(&mut graphs[id].0);
    let readers = graph.nodes.iter().flat_map(|node| node.blocks.iter().chain(&node.inputs));
    let passed_on = graph.nodes.iter().flat_map(Node::output_for_items);
    let read: HashSet<_> = readers.chain(&graph.outputs).copied().chain(passed_on).collect();
    for node in &mut graph.nodes {
        let bodies: Vec<_> = walk::bodies(&node.op).into_iter().map(|body| body as usize).collect();
        if bodies.is_empty() || graphs[bodies[0]].1 == Owner::Treatment {
            continue;
        }
        for body in bodies {
            let mut outer = node.outputs.iter();
            graphs[body].0.outputs.retain(|_| outer.next().is_some_and(|wire| read.contains(wire)));
        }
        node.outputs.retain(|wire| read.contains(wire));
    }
    drop_unused_wires(&mut graph);
    graphs[id].0 = graph;
}

pub(super) fn drop_unused_wires(graph: &mut Graph) {
    let kept: Vec<_> = (0..graph.inputs).chain(graph.nodes.iter().flat_map(|node| node.outputs.clone())).collect();
    let new_ids = numbered(&kept);
    graph.wires = kept.iter().map(|&wire| graph.wires[wire as usize].clone()).collect();
    graph.nodes.iter_mut().flat_map(walk::wires).chain(&mut graph.outputs).for_each(|wire| *wire = new_ids[wire]);
}

fn number_all_labels(graphs: &mut Graphs) {
    let mut labelled = vec![false; graphs.len()];
    for id in 0..graphs.len() {
        if !labelled[id] {
            number_labels(graphs, id, &mut labelled);
        }
    }
}

/// Makes labels unique, as `xor`, `xor#2` and so on, among all nodes whose names have the same prefix.
fn number_labels(graphs: &mut Graphs, id: usize, labelled: &mut [bool]) {
    let mut nodes = Vec::new();
    siblings(graphs, id, labelled, &mut nodes);
    // A `let` keeps its plain name, which is what a user types to move it.
    let is_let = |op: &Op| matches!(op, Op::Scope { body, .. } if graphs[*body as usize].1 == Owner::Let);
    nodes.sort_by_key(|&(graph, node)| !is_let(&graphs[graph].0.nodes[node].op));
    let mut counts = HashMap::new();
    for (graph, node) in nodes {
        let label = &mut graphs[graph].0.nodes[node].label;
        let count = counts.entry(label.clone()).and_modify(|count| *count += 1).or_insert(1);
        if *count > 1 {
            *label = format!("{label}#{count}");
        }
    }
}

/// Finds the labelled nodes of a graph, and those inside its nodes that add nothing to a name.
fn siblings(graphs: &Graphs, id: usize, labelled: &mut [bool], found: &mut Vec<(usize, usize)>) {
    labelled[id] = true;
    for (index, node) in graphs[id].0.nodes.iter().enumerate() {
        if !node.label.is_empty() {
            found.push((id, index));
        } else if !matches!(node.op, Op::Each { .. }) {
            walk::bodies(&node.op).into_iter().for_each(|body| siblings(graphs, body as usize, labelled, found));
        }
    }
}

/// Names each step that only tries what another is about to do after that one, since its failure is reported for it.
fn label_trials(graph: &mut Graph) {
    let mut waiting: HashMap<_, String> = HashMap::new();
    for node in graph.nodes.iter_mut().rev() {
        match (Hidden::of(&node.op), node.outputs.first().and_then(|wire| waiting.get(wire)).cloned()) {
            (Some(Hidden::Unless), Some(label)) => waiting.extend(node.inputs.last().map(|&wire| (wire, label))),
            (Some(hidden), Some(label)) if hidden.is_trial() && node.label.is_empty() => {
                node.label = label;
            }
            _ => waiting.extend(node.blocks.iter().map(|&wire| (wire, node.label.clone()))),
        }
    }
}
