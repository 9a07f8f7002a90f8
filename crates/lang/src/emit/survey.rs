//! What can fail in a program's graphs, and where a failure can get to, before any of them is copied.

use super::{Owner, is_sink, walk};
use offshoot_graph::{CommandOption, Expr, Graph, GraphId, Node, Op, Shape, Type, WireId};
use offshoot_treatment::{Fails, Hidden, Registry};
use std::collections::HashSet;

pub const FILES: Shape = Shape::Stream(Type::File);
/// Bounds a search upstream, through recursion too. Past it, the answer is the cautious one.
const STEPS_FOLLOWED_MAX: u32 = 64;

pub struct Survey<'a> {
    pub originals: &'a [(Graph, Owner)],
    pub registry: &'a Registry,
    /// By graph and wire: the node that makes it, and which of its outputs it is.
    producers: Vec<Vec<Option<(&'a Node, usize)>>>,
    /// By graph: the wires that a node reads or that it gives.
    read: Vec<HashSet<WireId>>,
    /// For each graph, whether a `try` around it must hear from it.
    reports: Vec<bool>,
}

impl<'a> Survey<'a> {
    pub fn new(originals: &'a [(Graph, Owner)], registry: &'a Registry) -> Self {
        let producers = originals.iter().map(|(graph, _)| {
            let mut producers = vec![None; graph.wires.len()];
            for node in &graph.nodes {
                node.outputs.iter().enumerate().for_each(|(port, &wire)| producers[wire as usize] = Some((node, port)));
            }
            producers
        });
        let read = originals.iter().map(|(graph, _)| {
            let of_nodes = graph.nodes.iter().flat_map(|node| node.blocks.iter().chain(&node.inputs));
            of_nodes.chain(&graph.outputs).copied().collect()
        });
        let (producers, read) = (producers.collect(), read.collect());
        let reports = vec![false; originals.len()];
        let mut survey = Self { originals, registry, producers, read, reports };
        if originals.iter().any(|(_, owner)| matches!(owner, Owner::Try | Owner::Search)) {
            survey.find_reporters();
        }
        survey
    }

    fn find_reporters(&mut self) {
        let (mut users, mut found) = (vec![Vec::new(); self.originals.len()], Vec::new());
        for (id, (graph, _)) in (0..).zip(self.originals) {
            for node in &graph.nodes {
                walk::bodies(&node.op).into_iter().for_each(|body| users[body as usize].push(id));
                let can_fail = self.fails(&node.op) != Fails::Never || !self.risky(node).is_empty();
                let meets_input = self.tries_input(node) || self.dead_ends(id, node).next().is_some();
                // Its engine takes its last output for its failures, so something must read those.
                let is_search = walk::bodies(&node.op).iter().any(|&it| self.owner(it) == Owner::Search);
                found.extend((can_fail || is_search || is_sink(&node.op, self.registry) || meets_input).then_some(id));
            }
        }
        while let Some(id) = found.pop() {
            if !std::mem::replace(&mut self.reports[id as usize], true) {
                found.extend(&users[id as usize]);
            }
        }
    }

    pub fn graph(&self, id: GraphId) -> &'a Graph {
        &self.originals[id as usize].0
    }

    pub fn owner(&self, id: GraphId) -> Owner {
        self.originals[id as usize].1
    }

    pub fn reports(&self, id: GraphId) -> bool {
        self.reports[id as usize]
    }

    pub fn fails(&self, op: &Op) -> Fails {
        let fails_itself = matches!(op, Op::Command(_)) || Hidden::of(op) == Some(Hidden::Fail);
        if fails_itself { Fails::OnInput } else { self.registry.fails(op) }
    }

    /// Whether it is a source that may find nothing. For Git that ends the run, and `ok` mustn't come first.
    fn may_be_missing(&self, op: &Op) -> bool {
        let is_git = matches!(op, Op::Builtin { name, .. } if name == "read_git");
        matches!(self.fails(op), Fails::IfMissing(_)) || is_git
    }

    /// Whether it has a stream of failures of its own, which also tells the `try` if it is skipped.
    pub fn is_heard(&self, op: &Op) -> bool {
        matches!(self.fails(op), Fails::OnInput | Fails::InLambdas)
    }

    /// The node's expressions that could fail.
    pub fn risky(&self, node: &Node) -> Vec<Expr> {
        let mut node = node.clone();
        let all = walk::expressions(&mut node).into_iter();
        all.filter(|expr| expr.can_fail()).map(|expr| expr.clone()).collect()
    }

    /// Whether it is a `try` that a failure from outside could skip, and with it each `try` around it.
    fn tries_input(&self, node: &Node) -> bool {
        let is_try = matches!(node.op, Op::Scope { body, .. } if self.owner(body) == Owner::Try);
        is_try && !node.inputs.is_empty()
    }

    /// The outputs at which the failure of a source, or of what the node's graph is given, could stop unheard: a block that a built-in
    /// makes of it, or a stream that is made of it and runs to its end since nobody reads it.
    pub fn dead_ends(&self, id: GraphId, node: &Node) -> impl Iterator<Item = WireId> {
        let is_unread = !node.outputs.iter().any(|wire| self.read[id as usize].contains(wire));
        let ends_here = move |&wire: &WireId| match self.graph(id).wires[wire as usize] {
            Shape::Block(_) => matches!(node.op, Op::Builtin { .. }),
            Shape::Stream(_) => is_unread && self.is_made_unheard(id, wire, &mut { STEPS_FOLLOWED_MAX }),
        };
        node.outputs.iter().copied().filter(ends_here).filter(move |&wire| self.carries_failure(id, wire))
    }

    /// Whether a step that isn't heard makes this stream. One that is only passed along, or a command's, is left unread.
    fn is_made_unheard(&self, id: GraphId, wire: WireId, steps_left: &mut u32) -> bool {
        let Some((node, port)) = self.follow(id, wire, steps_left) else { return false };
        match &node.op {
            Op::Builtin { .. } => Hidden::of(&node.op) != Some(Hidden::Recover),
            Op::Scope { .. } | Op::If { .. } => walk::bodies(&node.op).into_iter().all(|body| {
                self.graph(body).outputs.get(port).is_some_and(|&inner| self.is_made_unheard(body, inner, steps_left))
            }),
            op => walk::bodies(op).into_iter().any(|body| !self.reports(body)),
        }
    }

    /// Whether the failure of a source, or of one of the graph's inputs, could get to this wire with no step on the way
    /// that is heard.
    pub fn carries_failure(&self, id: GraphId, wire: WireId) -> bool {
        self.carries(id, wire, &mut { STEPS_FOLLOWED_MAX })
    }

    fn carries(&self, id: GraphId, wire: WireId, steps_left: &mut u32) -> bool {
        let Some((node, port)) = self.follow(id, wire, steps_left) else { return true };
        let bodies = walk::bodies(&node.op);
        let passes = match &node.op {
            op if self.may_be_missing(op) => return true,
            // A treatment or a `let` may hold the source itself.
            Op::Scope { .. } | Op::If { .. } if self.gives_source(&bodies, port) => return true,
            op if self.is_heard(op) || is_sink(op, self.registry) => false,
            Op::Scope { .. } | Op::If { .. } => bodies.into_iter().any(|body| {
                self.graph(body).outputs.get(port).is_some_and(|&inner| self.carries(body, inner, steps_left))
            }),
            _ => true,
        };
        passes && node.inputs.iter().any(|&input| self.carries(id, input, steps_left))
    }

    /// Whether these bodies have such an output, and a source at any depth.
    fn gives_source(&self, bodies: &[GraphId], port: usize) -> bool {
        let mut pending = Vec::from_iter(bodies.iter().copied().filter(|&body| port < self.graph(body).outputs.len()));
        let mut seen = HashSet::new();
        while let Some(id) = pending.pop() {
            for node in &self.graph(id).nodes {
                if self.may_be_missing(&node.op) {
                    return true;
                }
                pending.extend(walk::bodies(&node.op).into_iter().filter(|&body| seen.insert(body)));
            }
        }
        false
    }

    /// Whether a failure could end this wire inside a file.
    pub fn may_tear(&self, id: GraphId, wire: WireId) -> bool {
        self.graph(id).wires[wire as usize] == FILES && self.tears(id, wire, &mut { STEPS_FOLLOWED_MAX })
    }

    fn tears(&self, id: GraphId, wire: WireId, steps_left: &mut u32) -> bool {
        let Some((node, port)) = self.follow(id, wire, steps_left) else { return true };
        match &node.op {
            // Any other command takes back all that it gave.
            Op::Command(command) => command.has(CommandOption::Live) && !node.inputs.is_empty(),
            // So does this, but the planner may put a plain copy in its place.
            op if Hidden::of(op) == Some(Hidden::Until) => self.tears(id, node.inputs[0], steps_left),
            Op::Builtin { .. } => node
                .inputs
                .iter()
                .any(|&input| self.graph(id).wires[input as usize] != FILES || self.tears(id, input, steps_left)),
            op => walk::bodies(op).into_iter().any(|body| {
                self.owner(body) != Owner::Try && self.tears(body, self.graph(body).outputs[port], steps_left)
            }),
        }
    }

    /// The wire's producer, unless it is an input or the search has gone far enough.
    fn follow(&self, id: GraphId, wire: WireId, steps_left: &mut u32) -> Option<(&'a Node, usize)> {
        *steps_left = steps_left.checked_sub(1)?;
        self.producers[id as usize][wire as usize]
    }
}
