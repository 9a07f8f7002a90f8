//! Has compressed data read as far as its checksum, although its readers may stop sooner.

use super::branch_checks::{self, add_wire};
use super::crossings::{Crossing, reach_by_calls};
use super::wiring::{may_not_end, stops_reading};
use super::{Owner, walk};
use offshoot_graph::{Expr, Graph, GraphId, Node, Op, Shape, Type, Value, WireId};
use std::collections::{BTreeMap, HashMap, HashSet};

type Graphs = [(Graph, Owner)];
type Wire = (GraphId, WireId);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Check {
    /// One more reader takes all of it.
    Beside,
    /// An `each` would stop that reader too, so the data is first decompressed for the check alone.
    Before,
}

fn may_need_check(node: &Node) -> bool {
    matches!(&node.op, Op::Builtin { name, .. } if name == "gunzip" || name == "unzstd")
        && node.args.first().is_some_and(|peek| *peek != Expr::Const(Value::Bool(true)))
}

fn makes_chunks(op: &Op) -> bool {
    matches!(op, Op::Builtin { name, .. } if matches!(&**name, "chunks" | "chunks_at" | "content_chunks"))
}

pub fn read_on(graphs: &mut Graphs) {
    // The last first, so that the places of the others hold.
    for ((id, at), check) in find_checks(graphs).into_iter().rev() {
        add_check(&mut graphs[id as usize].0, at, check);
    }
    branch_checks::place(graphs);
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
        let read_here = match node.op {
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

fn find_checks(graphs: &Graphs) -> BTreeMap<(GraphId, usize), Check> {
    if !nodes(graphs).any(|(.., node)| may_need_check(node)) {
        return BTreeMap::new();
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
    let joined = wires(|op| matches!(op, Op::Each { .. }), |node| &node.outputs);
    let searched = wires(|op| matches!(op, Op::Each { stop_early: Some(_), .. }), |node| &node.outputs);
    let due =
        nodes(graphs).filter(|&(id, _, node)| may_need_check(node) && !lacks_checksum.contains(&(id, node.inputs[0])));
    due.filter_map(|(id, at, node)| {
        // One whose failure is caught reads on by itself, unless a search stops its item.
        let is_caught = node.outputs.len() > 1;
        let stoppable = if is_caught { &searched } else { &joined };
        let reached = reach_by_calls([((id, node.outputs[0]), Check::Beside)], |(from, check)| {
            next(from).map(move |(to, way)| ((to, if stoppable.contains(&to) { Check::Before } else { check }), way))
        });
        let check = reached.into_iter().filter(|(wire, _)| cut.contains(wire)).map(|(_, check)| check).max()?;
        (!is_caught || check == Check::Before).then_some(((id, at), check))
    })
    .collect()
}

fn add_check(graph: &mut Graph, at: usize, check: Check) {
    let mut checked = graph.nodes[at].clone();
    let mut wire = |shape| add_wire(graph, shape);
    let step = |name: &str, input, output| {
        let op = Op::Builtin { name: name.into(), lambdas: Vec::new() };
        Node {
            label: String::new(),
            op,
            blocks: Vec::new(),
            args: Vec::new(),
            inputs: vec![input],
            outputs: vec![output],
        }
    };
    let [taken, end] = [(); 2].map(|()| wire(Shape::Stream(Type::Byte)));
    let count = wire(Shape::Block(Type::Int));
    let again = (check == Check::Before).then(|| {
        let outputs = vec![std::mem::replace(&mut checked.outputs[0], wire(Shape::Stream(Type::Byte)))];
        Node { blocks: [&checked.blocks[..], &[count]].concat(), outputs, ..checked.clone() }
    });
    let [none, all] = [0, i64::MAX].map(|bytes| Expr::Const(Value::Int(bytes)).into());
    let (blocks, args) = (checked.blocks.clone(), vec![Expr::If(checked.args[0].clone().into(), none, all)]);
    let take = Node { blocks, args, ..step("take", checked.outputs[0], taken) };
    // Only the end travels to where the reader is placed.
    let skip = Node { args: vec![Expr::Const(Value::Int(i64::MAX))], ..step("skip", taken, end) };
    let mut reader = step("count", end, count);
    reader.inputs.extend((check == Check::Beside).then_some(checked.outputs[0]));
    graph.nodes.splice(at..=at, [checked, take, skip, reader].into_iter().chain(again));
}
