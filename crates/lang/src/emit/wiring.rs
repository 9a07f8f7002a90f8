//! The closed graphs as they were drafted, so that a symbol can be followed through the whole program.

use super::{Builder, Draft, Ports, Symbol, walk};
use offshoot_graph::{CommandOption, Expr, GraphId, Node, Op, Shape};
use std::collections::{HashMap, HashSet};

/// The only built-ins that may finish before their input has ended.
pub fn stops_reading(op: &Op) -> bool {
    matches!(op, Op::Builtin { name, .. } if matches!(&**name, "take" | "first" | "zip"))
}

pub fn is_endless(op: &Op) -> bool {
    matches!(op, Op::Builtin { name, .. } if name == "stdin")
        || matches!(op, Op::Command(it) if it.has(CommandOption::Live))
}

/// Whether its output may go on for as long as it is read.
pub fn may_not_end(op: &Op) -> bool {
    is_endless(op) || matches!(op, Op::Command(command) if command.is_stoppable && command.may_be_unchecked())
}

#[derive(Default)]
pub struct Sketch {
    pub ports: Ports,
    pub draft: Draft,
}

/// What makes a symbol.
#[derive(Clone, Copy)]
pub enum Definition<'a> {
    Value(&'a Expr),
    Output(&'a Node, usize),
    /// A parameter of a treatment, or the item of an `each`.
    Port(GraphId),
}

pub struct Wiring<'a> {
    pub builder: &'a Builder,
    pub definitions: HashMap<Symbol, Definition<'a>>,
    /// By graph: the nodes that run it, each with its own graph.
    pub users: Vec<Vec<(GraphId, &'a Node)>>,
}

impl<'a> Wiring<'a> {
    pub fn new(builder: &'a Builder) -> Self {
        let (mut definitions, mut users) = (HashMap::new(), vec![Vec::new(); builder.sketches.len()]);
        for (id, Sketch { draft, .. }) in (0..).zip(&builder.sketches) {
            definitions.extend(draft.values.iter().map(|(symbol, expr)| (*symbol, Definition::Value(expr))));
            for node in &draft.nodes {
                definitions.extend((0..).zip(&node.outputs).map(|(port, &it)| (it, Definition::Output(node, port))));
                walk::bodies(&node.op).into_iter().for_each(|body| users[body as usize].push((id, node)));
            }
        }
        for (id, Sketch { ports, .. }) in (0..).zip(&builder.sketches) {
            let user = users[id as usize].first().filter(|_| builder.owner(id) != super::Owner::Treatment);
            let captured: HashSet<_> = user.into_iter().flat_map(|(_, node)| reads(node)).collect();
            let own = ports.args.iter().chain(&ports.inputs).filter(|port| !captured.contains(port));
            definitions.extend(own.map(|&port| (port, Definition::Port(id))));
        }
        Self { builder, definitions, users }
    }

    pub fn sketch(&self, id: GraphId) -> &'a Sketch {
        &self.builder.sketches[id as usize]
    }

    /// Each with its graph, and its place in that.
    pub fn nodes(&self) -> impl Iterator<Item = (GraphId, usize, &'a Node)> + use<'a> {
        let graphs = (0..).zip(&self.builder.sketches);
        graphs.flat_map(|(id, sketch)| sketch.draft.nodes.iter().enumerate().map(move |(at, node)| (id, at, node)))
    }

    pub fn values(&self) -> impl Iterator<Item = &'a (Symbol, Expr)> + use<'a> {
        self.builder.sketches.iter().flat_map(|sketch| &sketch.draft.values)
    }

    pub fn is_stream(&self, symbol: Symbol) -> bool {
        matches!(self.builder.shapes[symbol as usize], Some(Shape::Stream(_)))
    }

    /// What a node gives to each port of its bodies that goes by another symbol inside.
    pub fn passed_in(&self, node: &Node) -> Vec<(Expr, Symbol)> {
        let mut passed = Vec::new();
        for body in walk::bodies(&node.op) {
            let Ports { args, inputs } = &self.sketch(body).ports;
            // An item's value is the last argument of its body, and its file, if it is one, the first input.
            let item = node.inputs.first().copied().map(Expr::Var);
            passed.extend(node.args.iter().cloned().chain(item).zip(args.iter().copied()));
            passed.extend(node.inputs.iter().rev().copied().map(Expr::Var).zip(inputs.iter().rev().copied()));
            passed.extend(node.output_for_items().map(|results| (Expr::Var(results), inputs[0])));
        }
        passed.retain(|(given, port)| *given != Expr::Var(*port));
        passed
    }

    /// The results of a node's bodies that become one of its outputs.
    pub fn passed_out(&self, node: &Node, port: usize) -> Vec<Symbol> {
        let bodies = walk::bodies(&node.op).into_iter();
        bodies.filter_map(|body| self.sketch(body).draft.outputs.get(port).copied()).collect()
    }
}

/// What a node of a draft has before it starts.
pub fn awaited(node: &Node) -> Vec<Symbol> {
    let mut copy = node.clone();
    let used = walk::expressions(&mut copy).into_iter().flat_map(|expr| walk::variables(expr));
    used.chain(node.blocks.iter().copied()).collect()
}

pub fn reads(node: &Node) -> Vec<Symbol> {
    [awaited(node), node.inputs.clone()].concat()
}

/// `starts`, and all that `next` leads to from them.
pub fn reach<T: Clone + Eq + std::hash::Hash, I: IntoIterator<Item = T>>(
    starts: impl IntoIterator<Item = T>,
    mut next: impl FnMut(&T) -> I,
) -> HashSet<T> {
    let (mut found, mut pending) = (HashSet::new(), Vec::from_iter(starts));
    while let Some(it) = pending.pop() {
        if found.insert(it.clone()) {
            pending.extend(next(&it));
        }
    }
    found
}
