//! Moves the reader that waits for a checksum into the branches that use the checked data, if nothing else does.
//!
//! Until it has its place, such a reader is a `count` with more inputs than one: the streams that are made of that data.

use super::{Owner, walk};
use offshoot_graph::{Graph, GraphId, Node, Op, Shape, Type, WireId};
use std::collections::BTreeSet;

/// Bounds the search. Past it, a reader stays where it is.
const GRAPHS_FOLLOWED_MAX: usize = 10_000;

struct Placer<'a> {
    graphs: &'a mut [(Graph, Owner)],
    graphs_left: usize,
}

/// What becomes of some streams in a graph that needs nothing of them by itself.
struct Passage {
    made_of_them: BTreeSet<WireId>,
    /// The nodes that take them into a branch.
    choosers: Vec<usize>,
}

fn is_unplaced(node: &Node) -> bool {
    node.inputs.len() > 1 && matches!(&node.op, Op::Builtin { name, .. } if name == "count")
}

pub fn place(graphs: &mut [(Graph, Owner)]) {
    let mut placer = Placer { graphs, graphs_left: GRAPHS_FOLLOWED_MAX };
    let find = |(id, (graph, _)): (usize, &(Graph, Owner))| Some((id, graph.nodes.iter().position(is_unplaced)?));
    while let Some((id, at)) = placer.graphs.iter().enumerate().find_map(find) {
        let streams = placer.graphs[id].0.nodes[at].inputs[1..].to_vec();
        match placer.follow_outwards(id, streams) {
            Some(passage) => placer.move_on(id, at, &passage),
            None => placer.graphs[id].0.nodes[at].inputs.truncate(1),
        }
    }
}

pub fn add_wire(graph: &mut Graph, shape: Shape) -> WireId {
    graph.wires.push(shape);
    graph.wires.len() as WireId - 1
}

fn renumber(graph: &mut Graph, new_id: impl Fn(WireId) -> WireId) {
    graph.nodes.iter_mut().flat_map(walk::wires).chain(&mut graph.outputs).for_each(|wire| *wire = new_id(*wire));
}

impl Passage {
    /// The other sides of those of its streams that are among `ports`.
    fn across(&self, ports: &[WireId], other_sides: impl IntoIterator<Item = WireId>) -> Vec<WireId> {
        ports.iter().zip(other_sides).filter(|(port, _)| self.made_of_them.contains(port)).map(|it| it.1).collect()
    }
}

impl Placer<'_> {
    fn users(&self, body: usize) -> Vec<(usize, usize)> {
        let places = self.graphs.iter().enumerate().flat_map(|(id, it)| (0..it.0.nodes.len()).map(move |at| (id, at)));
        places.filter(|&(id, at)| walk::bodies(&self.graphs[id].0.nodes[at].op).contains(&(body as GraphId))).collect()
    }

    /// `None` if the streams may be needed whichever branches are taken.
    fn follow(&mut self, id: usize, streams: Vec<WireId>) -> Option<Passage> {
        self.graphs_left = self.graphs_left.checked_sub(1)?;
        let mut passage = Passage { made_of_them: BTreeSet::from_iter(streams), choosers: Vec::new() };
        let mut read = BTreeSet::from_iter((0..self.graphs[id].0.inputs).chain(self.graphs[id].0.outputs.clone()));
        for at in 0..self.graphs[id].0.nodes.len() {
            let (graph, node) = (&self.graphs[id].0, &self.graphs[id].0.nodes[at]);
            let (ports, outputs) = (passage.across(&node.inputs, 0..), node.outputs.clone());
            read.extend(if is_unplaced(node) { &node.inputs[..1] } else { &node.inputs });
            match (&node.op, &outputs[..]) {
                _ if ports.is_empty() || is_unplaced(node) => {}
                (Op::If { .. }, _) => passage.choosers.push(at),
                (Op::Builtin { .. }, &[output]) if matches!(graph.wires[output as usize], Shape::Stream(_)) => {
                    passage.made_of_them.insert(output);
                }
                (&Op::Scope { body, .. }, _) => {
                    let inner = self.follow(body as usize, ports)?;
                    passage.made_of_them.extend(inner.across(&self.graphs[body as usize].0.outputs, outputs));
                    if !inner.choosers.is_empty() {
                        // Another caller would have no check to give it.
                        passage.choosers.push(Some(at).filter(|_| self.users(body as usize).len() == 1)?);
                    }
                }
                _ => return None,
            }
        }
        let catches = matches!(self.graphs[id].1, Owner::Try | Owner::KeepGoing | Owner::Search);
        // A call whose result nobody reads runs to its end.
        (!catches && passage.made_of_them.is_subset(&read)).then_some(passage)
    }

    /// The same, and through the graphs that get them as results.
    fn follow_outwards(&mut self, id: usize, streams: Vec<WireId>) -> Option<Passage> {
        let passage = self.follow(id, streams)?;
        for (outer, at) in self.users(id) {
            let user = &self.graphs[outer].0.nodes[at];
            match passage.across(&self.graphs[id].0.outputs, user.outputs.clone()) {
                results if results.is_empty() => {}
                results if matches!(user.op, Op::Scope { .. }) => _ = self.follow_outwards(outer, results)?,
                _ => return None,
            }
        }
        Some(passage)
    }

    fn move_on(&mut self, id: usize, at: usize, passage: &Passage) {
        let reader = self.graphs[id].0.nodes[at].clone();
        let add_reader = |graph: &mut Graph, check, streams| {
            let (inputs, outputs) = ([vec![check], streams].concat(), vec![add_wire(graph, Shape::Block(Type::Int))]);
            graph.nodes.push(Node { inputs, outputs, ..reader.clone() });
        };
        for &chooser in &passage.choosers {
            let node = &mut self.graphs[id].0.nodes[chooser];
            let ports = passage.across(&node.inputs, 0..);
            node.inputs.push(reader.inputs[0]);
            for body in walk::bodies(&node.op) {
                let body = &mut self.graphs[body as usize].0;
                let check = body.inputs;
                renumber(body, |wire| wire + WireId::from(wire >= check));
                body.wires.insert(check as usize, Shape::Stream(Type::Byte));
                body.inputs += 1;
                let read = BTreeSet::from_iter(body.nodes.iter().flat_map(|it| &it.inputs).chain(&body.outputs));
                let used = Vec::from_iter(ports.iter().copied().filter(|port| read.contains(port)));
                if !used.is_empty() {
                    add_reader(body, check, used);
                }
            }
        }
        let results = self.graphs[id].0.outputs.clone();
        if !passage.across(&results, 0..).is_empty() {
            // It comes first, since a graph's failures are its last result.
            self.graphs[id].0.outputs.insert(0, reader.inputs[0]);
            for (outer, user) in self.users(id) {
                let outer = &mut self.graphs[outer].0;
                let streams = passage.across(&results, outer.nodes[user].outputs.clone());
                let check = add_wire(outer, Shape::Stream(Type::Byte));
                outer.nodes[user].outputs.insert(0, check);
                add_reader(outer, check, streams);
            }
        }
        let graph = &mut self.graphs[id].0;
        graph.nodes.remove(at);
        graph.wires.remove(reader.outputs[0] as usize);
        renumber(graph, |wire| wire - WireId::from(wire > reader.outputs[0]));
    }
}
