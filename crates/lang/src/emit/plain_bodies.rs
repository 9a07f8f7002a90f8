//! Gives the items of an `each` their files' bytes directly, where only `data` is read and no file can be a link or have
//! holes. That saves a step for each item, and an engine has room for only so many steps.

use super::{Owner, walk};
use offshoot_graph::{Graph, Node, Op, Shape, Type, WireId};
use offshoot_treatment::Hidden;

/// Their files' bodies are their content.
const PLAIN_MAKERS: [&str; 4] = ["chunks", "chunks_at", "content_chunks", "file"];
const PASSERS: [&str; 3] = ["filter", "skip", "take"];
/// How many steps upstream a maker is looked for.
const DISTANCE_MAX: usize = 16;

type Graphs = [(Graph, Owner)];

/// It leaves wires that no node makes.
pub fn simplify(graphs: &mut Graphs) {
    for id in 0..graphs.len() {
        let plain_body = |node: &Node| match node.op {
            Op::Each { body, .. } if is_plain(graphs, id, node.inputs[0], DISTANCE_MAX) => Some(body as usize),
            _ => None,
        };
        for body in graphs[id].0.nodes.iter().filter_map(plain_body).collect::<Vec<_>>() {
            let mut inputs = Vec::new();
            if is_only_data_read(graphs, body, 0, &mut inputs) {
                inputs.into_iter().for_each(|(graph, input)| give_bytes(&mut graphs[graph].0, input));
            }
        }
    }
}

fn is_plain(graphs: &Graphs, id: usize, wire: WireId, distance: usize) -> bool {
    let place = |node: &Node| node.outputs.iter().position(|&output| output == wire);
    let maker = graphs[id].0.nodes.iter().find_map(|node| Some((node, place(node)?)));
    let Some((node, output)) = maker.filter(|_| distance > 0) else { return false };
    match &node.op {
        Op::Builtin { name, .. } if output == 0 && PASSERS.contains(&name.as_str()) => {
            is_plain(graphs, id, node.inputs[0], distance - 1)
        }
        Op::Builtin { name, .. } => output == 0 && PLAIN_MAKERS.contains(&name.as_str()),
        &Op::Scope { body, .. } => {
            is_plain(graphs, body as usize, graphs[body as usize].0.outputs[output], distance - 1)
        }
        _ => false,
    }
}

/// Gathers a graph's input in `inputs`, with those of the bodies that it is passed to.
fn is_only_data_read(graphs: &Graphs, id: usize, input: WireId, inputs: &mut Vec<(usize, WireId)>) -> bool {
    let (graph, owner) = &graphs[id];
    inputs.push((id, input));
    let mut reads_only_data = |node: &Node, port: usize| match &node.op {
        // Inside a `try` it has its failures as a second output.
        Op::Builtin { .. } => Hidden::of(&node.op) == Some(Hidden::Content) && node.outputs.len() == 1,
        Op::Scope { .. } | Op::If { .. } => walk::bodies(&node.op)
            .into_iter()
            .all(|body| is_only_data_read(graphs, body as usize, port as WireId, inputs)),
        _ => false,
    };
    let ports =
        graph.nodes.iter().flat_map(|node| node.inputs.iter().enumerate().map(move |(port, &wire)| (node, port, wire)));
    *owner != Owner::Treatment
        && !graph.outputs.contains(&input)
        && ports.filter(|&(.., wire)| wire == input).all(|(node, port, _)| reads_only_data(node, port))
}

fn give_bytes(graph: &mut Graph, input: WireId) {
    let is_content = |node: &mut Node| Hidden::of(&node.op) == Some(Hidden::Content) && node.inputs == [input];
    let contents: Vec<_> = graph.nodes.extract_if(.., is_content).map(|node| node.outputs[0]).collect();
    let wires = graph.nodes.iter_mut().flat_map(|node| &mut node.inputs).chain(&mut graph.outputs);
    wires.filter(|wire| contents.contains(wire)).for_each(|wire| *wire = input);
    graph.wires[input as usize] = Shape::Stream(Type::Byte);
}
