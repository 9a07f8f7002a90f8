//! Copies the graphs that a program can reach, once for each way of treating a failure that they are reached with.
//!
//! `try` is made of ordinary connections, so recovery needs to know nothing about it. Inside one, each graph that holds
//! a step that can fail, or a sink, gains a last output: the stream of its failures, which ends when those have all ended.

use super::fallible::{can_reject, lookout};
use super::{Owner, walk};
use offshoot_graph::{Expr, Failure, Graph, GraphId, Node, OnFailure, Op, Shape, Type, Value, WireId};
use offshoot_treatment::{Registry, Role};
use std::collections::BTreeMap;

struct Copier<'a> {
    originals: &'a [(Graph, Owner)],
    registry: &'a Registry,
    /// For each original, whether a `try` around it must hear from it.
    reports: Vec<bool>,
    ids: BTreeMap<(GraphId, OnFailure, bool), GraphId>,
    /// Each copy's original and mode, and whether it gives its failures.
    order: Vec<(GraphId, OnFailure, bool)>,
}

/// Numbers the copies in the order found, so that a graph with one user comes after it.
pub fn apply(originals: &[(Graph, Owner)], entries: &[GraphId], registry: &Registry) -> (Vec<Graph>, Vec<Owner>) {
    let mut copier = Copier { originals, registry, reports: Vec::new(), ids: BTreeMap::new(), order: Vec::new() };
    copier.find_reporters();
    entries.iter().for_each(|&entry| _ = copier.id(entry, OnFailure::EndRun, false));
    let (mut graphs, mut owners) = (Vec::new(), Vec::new());
    while let Some(&(id, mode, reports)) = copier.order.get(graphs.len()) {
        graphs.push(copier.copy(id, mode, reports));
        owners.push(originals[id as usize].1);
    }
    (graphs, owners)
}

pub fn is_sink(op: &Op, registry: &Registry) -> bool {
    let Op::Builtin { name, .. } = op else { return false };
    registry.get(name).is_some_and(|builtin| matches!(builtin.role, Role::Sink { .. }))
}

fn is_fail(op: &Op) -> bool {
    matches!(op, Op::Builtin { name, .. } if name == "_fail")
}

fn builtin(name: &str) -> Op {
    Op::Builtin { name: name.into(), lambdas: Vec::new() }
}

fn helper(name: &str, inputs: Vec<WireId>, output: WireId) -> Node {
    Node {
        label: String::new(),
        op: builtin(name),
        blocks: Vec::new(),
        args: Vec::new(),
        inputs,
        outputs: vec![output],
    }
}

fn add_wire(graph: &mut Graph, shape: Shape) -> WireId {
    graph.wires.push(shape);
    graph.wires.len() as WireId - 1
}

/// Puts a new wire like `wire` in its place, and gives the two.
fn replace_wire(graph: &mut Graph, wire: &mut WireId) -> (WireId, WireId) {
    let new = add_wire(graph, graph.wires[*wire as usize].clone());
    (std::mem::replace(wire, new), new)
}

impl Copier<'_> {
    fn find_reporters(&mut self) {
        let (mut users, mut found) = (vec![Vec::new(); self.originals.len()], Vec::new());
        for (id, (graph, _)) in self.originals.iter().enumerate() {
            for op in graph.nodes.iter().map(|node| &node.op) {
                walk::bodies(op).into_iter().for_each(|body| users[body as usize].push(id));
                let reports = self.can_fail(op) || lookout(op, self.registry).is_some() || is_sink(op, self.registry);
                found.extend(reports.then_some(id));
            }
        }
        self.reports = vec![false; self.originals.len()];
        while let Some(id) = found.pop() {
            if !std::mem::replace(&mut self.reports[id], true) {
                found.extend(&users[id]);
            }
        }
    }

    fn can_fail(&self, op: &Op) -> bool {
        matches!(op, Op::Command(_)) || is_fail(op) || can_reject(op, self.registry)
    }

    fn id(&mut self, original: GraphId, mode: OnFailure, reports: bool) -> GraphId {
        *self.ids.entry((original, mode, reports)).or_insert_with_key(|key| {
            self.order.push(*key);
            self.order.len() as GraphId - 1
        })
    }

    fn copy(&mut self, id: GraphId, mode: OnFailure, reports: bool) -> Graph {
        let mut graph = self.originals[id as usize].0.clone();
        // The streams of failures, and what else must have ended.
        let (mut failures, mut awaited) = (Vec::new(), Vec::new());
        for mut node in std::mem::take(&mut graph.nodes) {
            let inner = walk::bodies(&node.op);
            let owner = inner.first().map(|&body| self.originals[body as usize].1);
            let inner_reports = mode == OnFailure::Catch && inner.iter().any(|&body| self.reports[body as usize]);
            let (inner_mode, inner_reports) = match owner {
                Some(Owner::Try) => (OnFailure::Catch, true),
                Some(Owner::KeepGoing) => (mode.max(OnFailure::KeepGoing), inner_reports),
                _ => (mode, inner_reports),
            };
            walk::bodies_mut(&mut node.op)
                .into_iter()
                .for_each(|body| *body = self.id(*body, inner_mode, inner_reports));
            if let Op::Command(command) = &mut node.op {
                command.on_failure = mode;
                if mode == OnFailure::Catch {
                    // One attempt may fail and the next pass.
                    command.options.remove(&offshoot_graph::CommandOption::Repeatable);
                }
            }
            let mut after = Vec::new();
            match &node.op {
                _ if mode != OnFailure::Catch => {}
                _ if owner == Some(Owner::Try) => {
                    awaited.extend(node.outputs.last().map(|&wire| leave(&mut graph, wire, &mut after)));
                    enter(&mut graph, &mut node);
                }
                op if is_sink(op, self.registry) => awaited.push(node.outputs[0]),
                op if inner_reports || self.can_fail(op) => {
                    failures.push(add_failures(&mut graph, &mut node, &mut after));
                }
                op => failures.extend(lookout(op, self.registry).map(|name| look_first(&mut graph, &mut node, name))),
            }
            graph.nodes.push(node);
            graph.nodes.append(&mut after);
        }
        if reports {
            let output = add_wire(&mut graph, Shape::Stream(Failure::ty()));
            let args = vec![Expr::Const(Value::Int(failures.len() as i64))];
            graph.nodes.push(Node { args, ..helper("_failures", [failures, awaited].concat(), output) });
            graph.outputs.push(output);
        }
        graph
    }
}

/// Keeps a `try` from catching a failure that comes from the `try` around it.
fn enter(graph: &mut Graph, node: &mut Node) {
    for input in &mut node.inputs {
        let (outside, inside) = replace_wire(graph, input);
        graph.nodes.push(helper("_enter", vec![outside], inside));
    }
}

/// Gives an output of a `try` as the graph around it should see it.
fn leave(graph: &mut Graph, mut wire: WireId, after: &mut Vec<Node>) -> WireId {
    let (inside, outside) = replace_wire(graph, &mut wire);
    after.push(helper("_recover", vec![inside], outside));
    outside
}

/// Makes a source wait for `lookout`, and fail if that does. Gives the lookout's stream of failures.
fn look_first(graph: &mut Graph, source: &mut Node, lookout: &str) -> WireId {
    let failures = add_wire(graph, Shape::Stream(Failure::ty()));
    let [ready, found] = [(); 2].map(|()| add_wire(graph, Shape::Block(Type::Bool)));
    let (label, blocks, args) = (source.label.clone(), source.blocks.clone(), source.args[..1].into());
    graph.nodes.extend([
        Node { label, blocks, args, ..helper(lookout, Vec::new(), failures) },
        Node { op: Op::Value, args: vec![Expr::Const(Value::Bool(true))], ..helper("", Vec::new(), ready) },
        helper("_unless", vec![ready, failures], found),
    ]);
    source.blocks.push(found);
    failures
}

/// Gives the node a stream of its failures. If they are its own, they also cut its other outputs short.
fn add_failures(graph: &mut Graph, node: &mut Node, after: &mut Vec<Node>) -> WireId {
    let failures = add_wire(graph, Shape::Stream(Failure::ty()));
    if is_fail(&node.op) {
        node.op = builtin("_failure");
        after.extend(node.outputs.pop().map(|result| helper("_unless", vec![failures], result)));
    } else if let Op::Command(_) = node.op {
        for output in &mut node.outputs {
            let (seen, raw) = replace_wire(graph, output);
            after.push(helper("_unless", vec![raw, failures], seen));
        }
    }
    node.outputs.push(failures);
    failures
}
