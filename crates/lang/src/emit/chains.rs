//! Hands a chain of commands on one named pool off together, as if it stood in one `{ ... } on` that pool. Each step would
//! otherwise wait for a round trip to the pool's owner. See `journal/brief-commands.md`.
//!
//! A link is a `let` that runs one plain command on the pool, takes only values and gives only values. It starts when the
//! link before it has ended, so a chain needs one slot, and never waits for anything else while it has that.

use super::wiring::stops_reading;
use super::{Owner, numbered, walk};
use offshoot_graph::{CommandOption, Expr, Graph, GraphId, Node, OnFailure, Op, Place, Shape, WireId};
use offshoot_treatment::{Registry, Role};
use std::collections::BTreeSet;

/// A chain keeps its slot although a more urgent step may come. For a shorter one, that isn't worth what it saves.
const LINKS_MIN: usize = 4;
/// The search for a group's checkpoint grows much faster than its steps, so a longer chain is parted.
const LINKS_MAX: usize = 25;
/// The others have a say in where or when a command runs.
const PLAIN_OPTIONS: [CommandOption; 4] =
    [CommandOption::Env, CommandOption::Timeout, CommandOption::After, CommandOption::Log];

struct Link {
    /// Over the variables of the graph that the `let` is in.
    place: Place,
    /// The wires of that graph which its command waits for.
    awaited: Vec<WireId>,
}

pub fn join(graphs: &mut Vec<(Graph, Owner)>, registry: &Registry) {
    for id in 0..graphs.len() {
        let links = Vec::from_iter(graphs[id].0.nodes.iter().map(|node| link(graphs, &graphs[id].0, node, registry)));
        let mut graph = std::mem::take(&mut graphs[id].0);
        let mut chains: Vec<(Option<Link>, Vec<Node>)> = Vec::new();
        for (node, link) in std::mem::take(&mut graph.nodes).into_iter().zip(links) {
            match (chains.last_mut(), link) {
                (Some((Some(first), nodes)), Some(link))
                    if nodes.len() < LINKS_MAX && link.place == first.place && follows(nodes, first, &node, &link) =>
                {
                    nodes.push(node)
                }
                (_, link) => chains
                    .push((link.filter(|link| node.inputs.iter().all(|it| link.awaited.contains(it))), vec![node])),
            }
        }
        let has_chain = chains.iter().any(|(_, nodes)| nodes.len() >= LINKS_MIN);
        // From the last, so that all which reads a chain's values is known.
        let mut read = BTreeSet::from_iter(graph.outputs.iter().copied());
        for (first, nodes) in chains.into_iter().rev() {
            let nodes = match first.filter(|_| nodes.len() >= LINKS_MIN) {
                Some(first) => vec![together(graphs, &graph, nodes, first.place, &read)],
                None => nodes,
            };
            read.extend(nodes.iter().flat_map(|node| node.blocks.iter().chain(&node.inputs)));
            graph.nodes.extend(nodes.into_iter().rev());
        }
        graph.nodes.reverse();
        if has_chain {
            super::finish::drop_unused_wires(&mut graph);
        }
        graphs[id].0 = graph;
    }
}

fn is_on_named_pool(node: &Node) -> bool {
    matches!(node.op, Op::Scope { place: Place::Pool { named: Some(_), .. }, .. })
}

fn link(graphs: &[(Graph, Owner)], outer: &Graph, node: &Node, registry: &Registry) -> Option<Link> {
    let Op::Scope { body, place: Place::Here } = node.op else { return None };
    let (body, Owner::Let) = &graphs[body as usize] else { return None };
    let [hand_off, rest @ ..] = &body.nodes[..] else { return None };
    let Op::Scope { body: inner, .. } = hand_off.op else { return None };
    let [Node { op: Op::Command(command), inputs, .. }] = &graphs[inner as usize].0.nodes[..] else { return None };
    let is_plain =
        command.on_failure == OnFailure::EndRun && command.options.keys().all(|it| PLAIN_OPTIONS.contains(it));
    let is_block = |&wire: &WireId| matches!(outer.wires[wire as usize], Shape::Block(_));
    let has_only_values =
        inputs.is_empty() && node.blocks.is_empty() && node.inputs.iter().chain(&node.outputs).all(is_block);
    // Such a step gives no value before the command has ended.
    let comes_after = |step: &Node| {
        let is_pure = match &step.op {
            Op::Builtin { name, .. } => {
                registry.get(name).is_some_and(|it| it.role == Role::Pure) && !stops_reading(&step.op)
            }
            op => *op == Op::Value,
        };
        is_pure && step.blocks.iter().chain(&step.inputs).any(|&wire| wire >= body.inputs)
    };
    let ends_last = rest.iter().all(comes_after) && body.outputs.iter().all(|&wire| wire >= body.inputs);
    if !(is_on_named_pool(hand_off) && is_plain && has_only_values && ends_last) {
        return None;
    }
    let mut placed = Node { args: Vec::new(), ..hand_off.clone() };
    for expr in walk::expressions(&mut placed) {
        let outside = |variable: u32| {
            if let Some(&Expr::Var(outer)) = node.args.get(variable as usize) { Some(outer) } else { None }
        };
        walk::variables(expr).into_iter().try_for_each(|variable| outside(variable).map(drop))?;
        walk::rename(expr, &mut |variable| outside(variable).expect("it was looked at"));
    }
    let Op::Scope { place, .. } = placed.op else { return None };
    Some(Link { place, awaited: hand_off.blocks.iter().map(|&wire| node.inputs[wire as usize]).collect() })
}

fn follows(chain: &[Node], first: &Link, node: &Node, link: &Link) -> bool {
    let is_at_hand =
        |wire| first.awaited.contains(wire) || chain.iter().rev().any(|earlier| earlier.outputs.contains(wire));
    chain[chain.len() - 1].outputs.iter().any(|wire| link.awaited.contains(wire)) && node.inputs.iter().all(is_at_hand)
}

/// The hand-off has no label, so the steps keep their names. It gives those of their values that are `read` later.
fn together(
    graphs: &mut Vec<(Graph, Owner)>,
    outer: &Graph,
    mut nodes: Vec<Node>,
    place: Place,
    read: &BTreeSet<WireId>,
) -> Node {
    let (inputs, made) = (nodes[0].inputs.clone(), Vec::from_iter(nodes.iter().flat_map(|node| node.outputs.clone())));
    let outputs = Vec::from_iter(made.iter().copied().filter(|wire| read.contains(wire)));
    let variables = BTreeSet::from_iter(nodes.iter().flat_map(|node| &node.args).flat_map(walk::variables));
    let (new_wires, new_variables) = (numbered(inputs.iter().chain(&made)), numbered(&variables));
    for node in &mut nodes {
        walk::wires(node).for_each(|wire| *wire = new_wires[wire]);
        node.args.iter_mut().for_each(|arg| walk::rename(arg, &mut |variable| new_variables[&variable]));
        for body in walk::bodies(&node.op) {
            if let Op::Scope { place, .. } = &mut graphs[body as usize].0.nodes[0].op {
                *place = Place::Here;
            }
        }
    }
    let graph = Graph {
        values: Vec::new(),
        wires: inputs.iter().chain(&made).map(|&wire| outer.wires[wire as usize].clone()).collect(),
        inputs: inputs.len() as u32,
        outputs: outputs.iter().map(|wire| new_wires[wire]).collect(),
        nodes,
    };
    graphs.push((graph, Owner::Other));
    let (op, args) =
        (Op::Scope { body: graphs.len() as GraphId - 1, place }, variables.into_iter().map(Expr::Var).collect());
    Node { label: String::new(), op, blocks: inputs.clone(), args, inputs, outputs }
}
