//! Finds each `try` whose command may take back output on which a step outside any `try` could fail.
//!
//! A caught command drops what it has printed if its input fails, so a failure on that output waits for the input's end.
//! Behind `stdin()` or a `live` command it can't, and timing would decide which of the two failures counts.

use super::wiring::is_endless;
use super::{Builder, Owner, runs_once, walk};
use offshoot_graph::{Graph, GraphId, Node, Op, Shape, WireId};
use offshoot_treatment::{Hidden, Registry};
use std::collections::{BTreeMap, BTreeSet};

/// The built-ins that may end before their input has.
const STOP_EARLY: [&str; 3] = ["first", "take", "zip"];

/// What is upstream of a wire.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    is_endless: bool,
    /// Whether it may end in a failure that a `try` around it catches.
    breaks_off: bool,
    /// The body of a `try` whose command may take it back at any time.
    provisional: Option<GraphId>,
    /// Whether it may end while that is still so.
    ends_early: bool,
    /// The body of a `try` whose outcome it is made of.
    outcome_of: Option<GraphId>,
}

impl Origin {
    fn and(self, other: Self) -> Self {
        Self {
            is_endless: self.is_endless || other.is_endless,
            breaks_off: self.breaks_off || other.breaks_off,
            provisional: self.provisional.max(other.provisional),
            ends_early: self.ends_early || other.ends_early,
            outcome_of: self.outcome_of.max(other.outcome_of),
        }
    }
}

/// A graph in one of its surroundings.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Call {
    graph: GraphId,
    /// The body of the innermost `try` around it.
    catcher: Option<GraphId>,
    /// Calls are told apart only by the sum of their inputs, which keeps them few.
    given: Origin,
}

#[derive(Default)]
struct Known {
    inputs: Vec<Origin>,
    outputs: Vec<Origin>,
    callers: BTreeSet<Call>,
}

struct Tracer<'a> {
    builder: &'a Builder,
    registry: &'a Registry,
    calls: BTreeMap<Call, Known>,
    stale: BTreeSet<Call>,
    found: BTreeSet<GraphId>,
}

/// Gives their bodies.
pub fn racing_tries(builder: &Builder, registry: &Registry) -> BTreeSet<GraphId> {
    let nodes = || builder.graphs.iter().flat_map(|(graph, _)| &graph.nodes);
    if !nodes().any(|node| is_endless(&node.op)) {
        return BTreeSet::new();
    }
    let called = BTreeSet::from_iter(nodes().flat_map(|node| walk::bodies(&node.op)));
    let entries = (0..builder.graphs.len() as GraphId).filter(|graph| !called.contains(graph));
    let stale = entries.map(|graph| Call { graph, catcher: None, given: Origin::default() }).collect();
    let mut tracer = Tracer { builder, registry, calls: BTreeMap::new(), stale, found: BTreeSet::new() };
    while let Some(call) = tracer.stale.pop_first() {
        tracer.trace(&call);
    }
    tracer.found
}

/// Says whether any grew.
fn merge(known: &mut Vec<Origin>, more: &[Origin]) -> bool {
    known.resize(more.len(), Origin::default());
    let merged = Vec::from_iter(known.iter().zip(more).map(|(known, more)| known.and(*more)));
    std::mem::replace(known, merged) != *known
}

impl Tracer<'_> {
    fn trace(&mut self, call: &Call) {
        let graph = &self.builder.graphs[call.graph as usize].0;
        let mut wires = self.calls.entry(call.clone()).or_default().inputs.clone();
        wires.resize(graph.wires.len(), Origin::default());
        for node in &graph.nodes {
            for (&wire, origin) in node.outputs.iter().zip(self.outputs_of(call, graph, node, &wires)) {
                wires[wire as usize] = match graph.wires[wire as usize] {
                    Shape::Stream(_) => origin,
                    Shape::Block(_) => Origin {
                        is_endless: false,
                        provisional: origin.provisional.filter(|_| origin.ends_early),
                        ..origin
                    },
                };
            }
        }
        let known = self.calls.entry(call.clone()).or_default();
        if merge(&mut known.outputs, &Vec::from_iter(graph.outputs.iter().map(|&wire| wires[wire as usize]))) {
            self.stale.extend(known.callers.iter().cloned());
        }
    }

    fn outputs_of(&mut self, call: &Call, graph: &Graph, node: &Node, wires: &[Origin]) -> Vec<Origin> {
        let has_ended = |body: GraphId| node.blocks.iter().any(|&wire| wires[wire as usize].outcome_of == Some(body));
        let at_start = |&wire: &WireId| {
            let origin = wires[wire as usize];
            Origin { provisional: origin.provisional.filter(|&body| !has_ended(body)), ..origin }
        };
        let inputs = Vec::from_iter(node.inputs.iter().map(at_start));
        let blocks = node.blocks.iter().map(at_start).fold(Origin::default(), Origin::and);
        let bodies = walk::bodies(&node.op);
        // The rest are only passed on to a body.
        let read_here = if bodies.is_empty() { inputs.len() } else { matches!(node.op, Op::Each { .. }).into() };
        let streams = inputs[..read_here].iter().fold(Origin::default(), |all, input| all.and(*input));
        let mut own = blocks.and(streams);
        // What a `once` command reads is stored first.
        let is_at_risk = call.catcher.is_none() && own.provisional.is_some() && !runs_once(&node.op);
        if is_at_risk && self.can_fail_within(graph, node) {
            self.found.extend(own.provisional);
        }
        own.is_endless |= is_endless(&node.op);
        own.breaks_off |= call.catcher.is_some() && self.can_fail(graph, node);
        match &node.op {
            Op::Command(_) if streams.is_endless && streams.breaks_off && !runs_once(&node.op) => {
                own.provisional = call.catcher;
            }
            Op::Builtin { name, .. } => own.ends_early |= own.provisional.is_some() && STOP_EARLY.contains(&&**name),
            _ => {}
        }
        let mut outputs = vec![own; node.outputs.len()];
        for body in bodies {
            let inner = self.enter(call, body, &inputs);
            outputs.iter_mut().zip(inner).for_each(|(output, inner)| *output = output.and(inner));
            if let Some(failures) = outputs.last_mut().filter(|_| self.builder.owner(body) == Owner::Try) {
                failures.outcome_of = Some(body);
            }
        }
        outputs
    }

    /// What is known so far of a body's outputs.
    fn enter(&mut self, caller: &Call, graph: GraphId, inputs: &[Origin]) -> Vec<Origin> {
        // The items of an `each` are an input of its body only if they are files.
        let inputs = &inputs[inputs.len().saturating_sub(self.builder.graphs[graph as usize].0.inputs as usize)..];
        let given = inputs.iter().fold(Origin::default(), |all, input| all.and(*input));
        let is_try = self.builder.owner(graph) == Owner::Try;
        let call = Call { graph, catcher: if is_try { Some(graph) } else { caller.catcher }, given };
        let known = self.calls.entry(call.clone()).or_default();
        if merge(&mut known.inputs, inputs) || known.callers.is_empty() {
            self.stale.insert(call);
        }
        known.callers.insert(caller.clone());
        let leaving =
            |inner: &Origin| Origin { breaks_off: inner.breaks_off && (!is_try || given.breaks_off), ..*inner };
        known.outputs.iter().map(leaving).collect()
    }

    fn can_fail(&self, graph: &Graph, node: &Node) -> bool {
        matches!(node.op, Op::Command(_))
            || Hidden::of(&node.op) == Some(Hidden::Fail)
            || self.registry.can_fail(graph, node)
    }

    /// The same, of the node or of anything inside it that no `try` there is around.
    fn can_fail_within(&self, graph: &Graph, node: &Node) -> bool {
        let (mut seen, mut pending) = (BTreeSet::new(), vec![(graph, node)]);
        while let Some((graph, node)) = pending.pop() {
            let bodies = walk::bodies(&node.op).into_iter().filter(|&body| self.builder.owner(body) != Owner::Try);
            let bodies = Vec::from_iter(
                bodies.filter(|&body| seen.insert(body)).map(|body| &self.builder.graphs[body as usize].0),
            );
            if self.can_fail(graph, node) || bodies.iter().flat_map(|body| &body.values).any(|value| value.can_reject())
            {
                return true;
            }
            pending.extend(bodies.into_iter().flat_map(|body| body.nodes.iter().map(move |node| (body, node))));
        }
        false
    }
}
