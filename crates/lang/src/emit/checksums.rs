//! Has compressed data checked before anything reads it, if a reader may stop short of its checksum. It is decompressed twice.

use super::crossings::{Crossing, reach_by_calls};
use super::wiring::{may_not_end, stops_reading};
use super::{Owner, walk};
use offshoot_graph::{CommandOption, Expr, Graph, GraphId, Node, Op, Shape, Type, Value, WireId};
use std::collections::{HashMap, HashSet};

type Graphs = [(Graph, Owner)];
type Wire = (GraphId, WireId);

fn may_need_check(node: &Node) -> bool {
    matches!(&node.op, Op::Builtin { name, .. } if name == "gunzip" || name == "unzstd")
        && node.args.first().is_some_and(|peek| *peek != Expr::Const(Value::Bool(true)))
}

fn makes_chunks(op: &Op) -> bool {
    matches!(op, Op::Builtin { name, .. } if matches!(&**name, "chunks" | "chunks_at" | "content_chunks"))
}

pub fn read_on(graphs: &mut Graphs) {
    // The last first, so that the places of the others hold.
    for (id, at) in find_checks(graphs).into_iter().rev() {
        add_check(&mut graphs[id as usize].0, at);
    }
}

fn nodes(graphs: &Graphs) -> impl Iterator<Item = (GraphId, usize, &Node)> {
    (0..).zip(graphs).flat_map(|(id, (graph, _))| graph.nodes.iter().enumerate().map(move |(at, node)| (id, at, node)))
}

/// For each stream, those that are made of it.
fn flows(graphs: &Graphs) -> HashMap<Wire, Vec<(Wire, Crossing)>> {
    let is_stream = |(id, wire): Wire| matches!(graphs[id as usize].0.wires[wire as usize], Shape::Stream(_));
    let mut flows = HashMap::<_, Vec<_>>::new();
    let mut add = |from, to, crossing| {
        if is_stream(from) && is_stream(to) {
            flows.entry(from).or_default().push((to, crossing));
        }
    };
    for (id, at, node) in nodes(graphs) {
        let ([into, out_of], bodies) = (Crossing::of(graphs, (id, at), node), walk::bodies(&node.op));
        let read_here = match &node.op {
            // What comes of any other command is saved only once that has ended, and so has read all of its input.
            Op::Command(command) if command.has(CommandOption::Repeatable) => node.inputs.len(),
            Op::Builtin { .. } => node.inputs.len(),
            Op::Each { .. } => 1,
            _ => 0,
        };
        for &input in &node.inputs[..read_here] {
            node.outputs.iter().for_each(|&output| add((id, input), (id, output), Crossing::Within));
        }
        for body in bodies {
            let inner = &graphs[body as usize].0;
            for (&given, port) in node.inputs.iter().rev().zip((0..inner.inputs).rev()) {
                add((id, given), (body, port), into);
            }
            for (&result, &output) in inner.outputs.iter().zip(&node.outputs) {
                add((body, result), (id, output), out_of);
            }
        }
    }
    flows
}

fn find_checks(graphs: &Graphs) -> Vec<(GraphId, usize)> {
    if !nodes(graphs).any(|(.., node)| may_need_check(node)) {
        return Vec::new();
    }
    let wires = |is_wanted: fn(&Op) -> bool, side: fn(&Node) -> &Vec<WireId>| -> HashSet<Wire> {
        let wanted = nodes(graphs).filter(|(.., node)| is_wanted(&node.op));
        wanted.flat_map(|(id, _, node)| side(node).iter().map(move |&wire| (id, wire))).collect()
    };
    let flows = flows(graphs);
    let next = |from: Wire| flows.get(&from).into_iter().flatten().copied();
    let is_bytes = |(id, wire): Wire| graphs[id as usize].0.wires[wire as usize] == Shape::Stream(Type::Byte);
    let chunks = wires(makes_chunks, |node| &node.outputs);
    let chunks = reach_by_calls(chunks, |from| next(from).filter(|&(to, _)| !is_bytes(to)));
    // A step that picks whole files, or their names, cuts no archive short.
    let truncating = nodes(graphs).filter(|&(id, _, node)| {
        stops_reading(&node.op) && node.inputs.iter().any(|&wire| is_bytes((id, wire)) || chunks.contains(&(id, wire)))
    });
    let truncated = truncating.map(|(id, _, node)| (id, node.outputs[0]));
    let lacks_checksum = reach_by_calls(truncated.chain(wires(may_not_end, |node| &node.outputs)), next);
    let cut = wires(stops_reading, |node| &node.inputs);
    let due =
        nodes(graphs).filter(|&(id, _, node)| may_need_check(node) && !lacks_checksum.contains(&(id, node.inputs[0])));
    let may_be_cut =
        |&(id, _, node): &(GraphId, usize, &Node)| !reach_by_calls([(id, node.outputs[0])], next).is_disjoint(&cut);
    due.filter(may_be_cut).map(|(id, at, _)| (id, at)).collect()
}

/// The check is an empty stream in front of the data, so its failure counts only if the data is needed.
fn add_check(graph: &mut Graph, at: usize) {
    let [checked, taken, verdict, data] = [(); 4].map(|()| {
        graph.wires.push(Shape::Stream(Type::Byte));
        graph.wires.len() as WireId - 1
    });
    let step = |name: &str, args, inputs, output| {
        let op = Op::Builtin { name: name.into(), lambdas: Vec::new() };
        Node { label: String::new(), op, blocks: Vec::new(), args, inputs, outputs: vec![output] }
    };
    let check = &mut graph.nodes[at];
    let result = std::mem::replace(&mut check.outputs[0], checked);
    let [none, all] = [0, i64::MAX].map(|bytes| Expr::Const(Value::Int(bytes)));
    let unless_peeking = Expr::If(check.args[0].clone().into(), none.into(), all.clone().into());
    let steps = [
        Node { blocks: check.blocks.clone(), ..step("take", vec![unless_peeking], vec![checked], taken) },
        step("skip", vec![all], vec![taken], verdict),
        Node { outputs: vec![data], ..check.clone() },
        step("concat", Vec::new(), vec![verdict, data], result),
    ];
    graph.nodes.splice(at + 1..at + 1, steps);
}
