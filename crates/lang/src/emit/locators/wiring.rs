//! A whole program as one net of wires, in which a stream can be followed into and out of bodies, and a step added.

use crate::emit::walk;
use offshoot_graph::{Expr, Graph, GraphId, Node, Op, Place, Shape, Type, Value, WireId};
use offshoot_treatment::Hidden;
use std::cmp::Reverse;

/// How many steps the copies of graphs may add to a program. Beyond that, callers share.
const COPIED_STEPS_MAX: usize = 20_000;
/// How many steps a stream is followed through. It bounds the stack.
pub const DISTANCE_MAX: usize = 128;

/// A graph, and one of its wires.
pub type Wire = (usize, WireId);
/// A graph, and one of its nodes.
pub type Step = (usize, usize);

/// Where in its graph a wire is read.
#[derive(Clone, Copy, PartialEq)]
pub enum Reader {
    Node { node: usize, port: usize },
    Output(usize),
}

#[derive(Clone, Copy)]
enum Callers {
    None,
    One(Step),
    /// Or the run itself.
    Several,
}

pub struct Wiring {
    pub graphs: Vec<Graph>,
    callers: Vec<Callers>,
    /// By graph and wire.
    readers: Vec<Vec<Vec<Reader>>>,
    /// Each with the step that it is to go before.
    added: Vec<(Step, Node)>,
}

impl Wiring {
    /// Gives each call a copy of its graph, unless it is a recursion, so that each can be changed by itself.
    pub fn new(originals: &[Graph], entries: impl Iterator<Item = GraphId>) -> Self {
        let (mut graphs, mut callers) = (originals.to_vec(), vec![Callers::None; originals.len()]);
        let mut pending: Vec<usize> = entries.map(|id| id as usize).collect();
        pending.iter().for_each(|&id| callers[id] = Callers::Several);
        // For each graph, its original and the first graph that calls it.
        let mut lineage: Vec<(usize, Option<usize>)> = (0..graphs.len()).map(|id| (id, None)).collect();
        let mut copied_steps = 0;
        while let Some(id) = pending.pop() {
            for node in 0..graphs[id].nodes.len() {
                for (branch, body) in walk::bodies(&graphs[id].nodes[node].op).into_iter().enumerate() {
                    let mut body = body as usize;
                    if !matches!(callers[body], Callers::None) {
                        let mut around = std::iter::successors(Some(id), |&id| lineage[id].1);
                        let shared = (copied_steps > COPIED_STEPS_MAX).then_some(body);
                        body = shared.or_else(|| around.find(|&id| lineage[id].0 == body)).unwrap_or_else(|| {
                            copied_steps += 1 + originals[body].nodes.len();
                            graphs.push(originals[body].clone());
                            callers.push(Callers::None);
                            lineage.push((body, None));
                            graphs.len() - 1
                        });
                    }
                    *walk::bodies_mut(&mut graphs[id].nodes[node].op)[branch] = body as GraphId;
                    if let Callers::None = std::mem::replace(&mut callers[body], Callers::Several) {
                        (callers[body], lineage[body].1) = (Callers::One((id, node)), Some(id));
                        pending.push(body);
                    }
                }
            }
        }
        Self { readers: graphs.iter().map(readers_of).collect(), graphs, callers, added: Vec::new() }
    }

    pub fn node(&self, (graph, node): Step) -> &Node {
        &self.graphs[graph].nodes[node]
    }

    pub fn node_mut(&mut self, (graph, node): Step) -> &mut Node {
        &mut self.graphs[graph].nodes[node]
    }

    /// Every step that is one of these built-ins.
    pub fn calls_of(&self, names: &[&str]) -> Vec<Step> {
        let steps = self.graphs.iter().enumerate().flat_map(|(id, it)| (0..it.nodes.len()).map(move |node| (id, node)));
        steps.filter(|&step| names.contains(&builtin_name(self.node(step)))).collect()
    }

    pub fn shape(&self, (graph, wire): Wire) -> &Shape {
        &self.graphs[graph].wires[wire as usize]
    }

    pub fn is_files(&self, wire: Wire) -> bool {
        *self.shape(wire) == Shape::Stream(Type::File)
    }

    pub fn readers(&self, (graph, wire): Wire) -> &[Reader] {
        &self.readers[graph][wire as usize]
    }

    pub fn wire_of(&self, graph: usize, reader: Reader) -> Wire {
        match reader {
            Reader::Node { node, port } => (graph, self.graphs[graph].nodes[node].inputs[port]),
            Reader::Output(port) => (graph, self.graphs[graph].outputs[port]),
        }
    }

    /// With the wire's place among its outputs. `None` for a graph's input.
    pub fn producer(&self, (graph, wire): Wire) -> Option<(Step, usize)> {
        let mut nodes = self.graphs[graph].nodes.iter().enumerate();
        nodes.find_map(|(at, node)| Some(((graph, at), node.outputs.iter().position(|&output| output == wire)?)))
    }

    pub fn only_caller(&self, graph: usize) -> Option<Step> {
        if let Callers::One(step) = self.callers[graph] { Some(step) } else { None }
    }

    /// The step, and those that it is inside, as far as each has one caller.
    pub fn steps_around(&self, step: Step) -> impl Iterator<Item = Step> {
        std::iter::successors(Some(step), |step| self.only_caller(step.0)).take(DISTANCE_MAX)
    }

    /// Whether it is known to be inside a hand-off.
    pub fn is_away(&self, step: Step) -> bool {
        self.steps_around(step).skip(1).any(|step| is_hand_off(self.node(step)))
    }

    /// Has one of a graph's results pass through this step, which becomes its last.
    pub fn append_to_output(&mut self, id: usize, port: usize, node: Node, shape: Shape) {
        let graph = &mut self.graphs[id];
        let (old, new) = (graph.outputs[port], graph.wires.len() as WireId);
        for body in walk::bodies(&node.op) {
            self.callers[body as usize] = Callers::One((id, graph.nodes.len()));
        }
        graph.wires.push(shape);
        graph.outputs[port] = new;
        graph.nodes.push(Node { inputs: vec![old], outputs: vec![new], ..node });
        self.readers[id] = readers_of(graph);
    }

    /// A step's bodies, unless one has another caller too.
    pub fn own_bodies(&self, step: Step) -> Option<Vec<usize>> {
        let bodies = walk::bodies(&self.node(step).op).into_iter().map(|body| body as usize);
        bodies.map(|body| self.only_caller(body).map(|_| body)).collect()
    }

    /// Has these readers of one wire read it through a new step. Steps keep their numbers until [`Self::settle`].
    pub fn add_before(&mut self, id: usize, readers: &[Reader], builtin: Hidden, args: Vec<Value>) {
        self.add_step(id, readers, builtin, args.into_iter().map(Expr::Const).collect());
    }

    /// The same, with arguments that are computed.
    pub fn add_step(&mut self, id: usize, readers: &[Reader], builtin: Hidden, args: Vec<Expr>) {
        let (_, wire) = self.wire_of(id, readers[0]);
        let graph = &mut self.graphs[id];
        let (new, mut before) = (graph.wires.len() as WireId, graph.nodes.len());
        graph.wires.push(graph.wires[wire as usize].clone());
        self.readers[id].push(readers.into());
        for &reader in readers {
            match reader {
                Reader::Node { node, port } => (graph.nodes[node].inputs[port], before) = (new, before.min(node)),
                Reader::Output(port) => graph.outputs[port] = new,
            }
        }
        let label = builtin.name()[1..].into();
        let node = Node { label, op: builtin.op(), blocks: Vec::new(), args, inputs: vec![wire], outputs: vec![new] };
        self.added.push(((id, before), node));
    }

    /// Puts the new steps in their places.
    pub fn settle(&mut self) {
        self.added.sort_by_key(|(before, _)| Reverse(*before));
        self.added.drain(..).for_each(|((graph, before), node)| self.graphs[graph].nodes.insert(before, node));
        self.readers = self.graphs.iter().map(readers_of).collect();
        for graph in &self.graphs {
            for (at, node) in graph.nodes.iter().enumerate() {
                for body in walk::bodies(&node.op) {
                    if let Callers::One((_, node)) = &mut self.callers[body as usize] {
                        *node = at;
                    }
                }
            }
        }
    }
}

fn readers_of(graph: &Graph) -> Vec<Vec<Reader>> {
    let mut readers = vec![Vec::new(); graph.wires.len()];
    for (node, inputs) in graph.nodes.iter().map(|node| &node.inputs).enumerate() {
        inputs.iter().enumerate().for_each(|(port, &wire)| readers[wire as usize].push(Reader::Node { node, port }));
    }
    graph.outputs.iter().enumerate().for_each(|(port, &wire)| readers[wire as usize].push(Reader::Output(port)));
    readers
}

/// Empty for any other step.
pub fn builtin_name(node: &Node) -> &str {
    if let Op::Builtin { name, .. } = &node.op { name } else { "" }
}

pub fn is_hand_off(node: &Node) -> bool {
    matches!(node.op, Op::Scope { place: Place::Engine(_) | Place::Pool { .. }, .. })
}
