//! Has an `after` that names a whole block or call wait for the checks in there.
//!
//! Each subgraph on the way to one gains a last output, which comes once its own checks have passed. Names are defined
//! before they are used, so nothing in there can wait for the step with the `after`.

use super::wiring::{Wiring, is_endless, may_not_end, reach, stops_reading};
use super::{Builder, Owner, Symbol, is_sink, walk};
use crate::diagnostics::Span;
use offshoot_graph::{CommandOutput, Expr, GraphId, Node, Op, Shape, Type, Value};
use offshoot_treatment::{Hidden, Registry};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

/// A block or call that is waited for.
#[derive(Clone, Copy)]
pub struct Whole {
    /// How many steps it has. They come just before the one that marks its end.
    pub steps: usize,
    /// Whether its result has no block, so that what it saves is all that it gives.
    pub has_sinks_awaited: bool,
    /// Where it is written, if it has no result at all.
    pub place_if_bare: Option<Span>,
}

/// A node's graph, and its place in that.
type Spot = (GraphId, usize);

/// What is known before anything is added.
struct Facts {
    /// The streams that surely come from `stdin()` or a `live` command, and those that may come from an unchecked one too.
    endless: HashSet<Symbol>,
    stoppable: HashSet<Symbol>,
    /// The graphs that hold such steps, at any depth. A check or a sink that may never end counts only as the last kind.
    with_checks: HashSet<GraphId>,
    with_sinks: HashSet<GraphId>,
    with_endless_steps: HashSet<GraphId>,
    users: HashMap<GraphId, Vec<Spot>>,
}

struct Joiner<'a> {
    builder: &'a mut Builder,
    registry: &'a Registry,
    facts: Facts,
    /// The output that a node's first body has gained, by whether sinks count.
    ports: HashMap<(GraphId, bool), usize>,
    /// The steps that wait for others, with the places of those and whether sinks count.
    pending: Vec<(Spot, Range<usize>, bool)>,
    /// The steps that follow each `each`, by the stream that they count. They are put in last, so that places hold.
    counts: BTreeMap<Spot, BTreeMap<Symbol, Node>>,
    changed: BTreeSet<GraphId>,
}

/// `wholes` are by the output of the step that marks their end. Gives the places of those that would be no gate, since all
/// that there is to wait for in them may never end.
pub fn await_checks(
    builder: &mut Builder,
    wholes: &HashMap<Symbol, Whole>,
    entries: &[GraphId],
    registry: &Registry,
) -> Vec<Span> {
    if wholes.is_empty() {
        return Vec::new();
    }
    let wiring = Wiring::new(builder);
    let marks = wiring.nodes().filter_map(|(id, at, node)| {
        let whole = wholes.get(node.outputs.first()?)?;
        Some(((id, at), at - whole.steps..at, whole.has_sinks_awaited))
    });
    let (pending, facts) = (marks.collect(), Facts::new(&wiring, entries, registry));
    let may_go_on = |node: &Node| {
        goes_on(node, &facts.endless) || walk::bodies(&node.op).iter().any(|it| facts.with_endless_steps.contains(it))
    };
    let doubtful = Vec::from_iter(wiring.nodes().filter_map(|(id, at, node)| {
        let whole = wholes.get(node.outputs.first()?)?;
        let place = whole.place_if_bare?;
        wiring.sketch(id).draft.nodes[at - whole.steps..at].iter().any(may_go_on).then(|| (id, node.outputs[0], place))
    }));
    let (ports, counts, changed) = Default::default();
    Joiner { builder, registry, facts, ports, pending, counts, changed }.run();
    let waits_for_nothing = |id: GraphId, end| {
        builder.sketches[id as usize].draft.nodes.iter().any(|node| node.outputs == [end] && node.blocks.is_empty())
    };
    doubtful.into_iter().filter(|&(id, end, _)| waits_for_nothing(id, end)).map(|(.., place)| place).collect()
}

/// The block that tells whether it has passed, if it is a check.
fn verdict_of(node: &Node) -> Option<Symbol> {
    match &node.op {
        Op::Command(command) => (!command.is_unchecked()).then(|| node.outputs[CommandOutput::Status as usize]),
        op => matches!(Hidden::of(op), Some(Hidden::Fail | Hidden::Verdict)).then(|| node.outputs[0]),
    }
}

/// The streams that come from such a step whichever branches are taken, and in every call of their treatment.
fn streams_from(wiring: &Wiring, used: &HashSet<GraphId>, is_source: fn(&Op) -> bool) -> HashSet<Symbol> {
    let (mut flows, mut lacking) = (HashMap::<Symbol, Vec<Symbol>>::new(), HashMap::<Symbol, usize>::new());
    let mut sources = Vec::new();
    for (.., node) in wiring.nodes().filter(|(id, ..)| used.contains(id)) {
        for (given, port) in wiring.passed_in(node) {
            *lacking.entry(port).or_default() += 1;
            walk::variables(&given).into_iter().for_each(|from| flows.entry(from).or_default().push(port));
        }
        for (port, &output) in node.outputs.iter().enumerate().filter(|(_, output)| wiring.is_stream(**output)) {
            let mut made_of = wiring.passed_out(node, port);
            match &node.op {
                op if is_source(op) => sources.push(output),
                op if stops_reading(op) => {}
                Op::Scope { .. } | Op::If { .. } => _ = lacking.insert(output, made_of.len()),
                Op::Each { .. } => made_of.push(node.inputs[0]),
                _ => made_of.extend(&node.inputs),
            }
            made_of.into_iter().for_each(|from| flows.entry(from).or_default().push(output));
        }
    }
    reach(sources, |from| {
        let mut next = flows.remove(from).unwrap_or_default();
        next.retain(|to| {
            let lacking = lacking.entry(*to).or_default();
            *lacking = lacking.saturating_sub(1);
            *lacking == 0 && wiring.is_stream(*to)
        });
        next
    })
}

impl Facts {
    fn new(wiring: &Wiring, entries: &[GraphId], registry: &Registry) -> Self {
        let bodies_in = |&id: &GraphId| wiring.sketch(id).draft.nodes.iter().flat_map(|node| walk::bodies(&node.op));
        let used = reach(entries.iter().copied(), bodies_in);
        let graphs_with = |is_wanted: &dyn Fn(&Node) -> bool| {
            let own = wiring.nodes().filter(|(.., node)| is_wanted(node)).map(|(id, ..)| id);
            reach(own, |&id| wiring.users[id as usize].iter().map(|&(user, _)| user))
        };
        let mut users = HashMap::<_, Vec<_>>::new();
        for (id, at, node) in wiring.nodes() {
            walk::bodies(&node.op).into_iter().for_each(|body| users.entry(body).or_default().push((id, at)));
        }
        let endless = streams_from(wiring, &used, is_endless);
        Self {
            stoppable: streams_from(wiring, &used, may_not_end),
            with_checks: graphs_with(&|node| verdict_of(node).is_some() && !goes_on(node, &endless)),
            with_sinks: graphs_with(&|node| is_sink(&node.op, registry) && !goes_on(node, &endless)),
            with_endless_steps: graphs_with(&|node| goes_on(node, &endless)),
            endless,
            users,
        }
    }
}

/// Whether the step itself may never end.
fn goes_on(node: &Node, endless: &HashSet<Symbol>) -> bool {
    let read = match &node.op {
        Op::Scope { .. } | Op::If { .. } => &[],
        Op::Each { .. } => &node.inputs[..1],
        op if stops_reading(op) => &[],
        _ => &node.inputs[..],
    };
    let is_live = matches!(node.op, Op::Command(_)) && is_endless(&node.op);
    is_live || read.iter().any(|input| endless.contains(input))
}

fn step(op: Op, args: Vec<Expr>, inputs: Vec<Symbol>, output: Symbol) -> Node {
    Node { label: String::new(), op, blocks: Vec::new(), args, inputs, outputs: vec![output] }
}

impl Joiner<'_> {
    fn nodes(&mut self, id: GraphId) -> &mut Vec<Node> {
        &mut self.builder.sketches[id as usize].draft.nodes
    }

    fn run(mut self) {
        while let Some(((id, at), steps, has_sinks_awaited)) = self.pending.pop() {
            self.nodes(id)[at].blocks = steps.filter_map(|at| self.end_of((id, at), has_sinks_awaited)).collect();
            self.changed.insert(id);
        }
        for ((id, at), counts) in std::mem::take(&mut self.counts).into_iter().rev() {
            self.nodes(id).splice(at + 1..at + 1, counts.into_values());
        }
        for id in self.changed {
            let sketch = std::mem::take(&mut self.builder.sketches[id as usize]);
            self.builder.close(id, sketch.draft, &sketch.ports);
        }
    }

    /// A block that comes once the checks in this step have passed, if it has any.
    fn end_of(&mut self, (id, at): Spot, has_sinks_awaited: bool) -> Option<Symbol> {
        let (facts, nodes) = (&self.facts, &self.builder.sketches[id as usize].draft.nodes);
        let (node, bodies) = (&nodes[at], walk::bodies(&nodes[at].op));
        let holds = |graphs: &HashSet<GraphId>| bodies.iter().any(|body| graphs.contains(body));
        if goes_on(node, &facts.endless) {
            return None;
        }
        let Some(&body) = bodies.first() else {
            let saves = is_sink(&node.op, self.registry) && !facts.stoppable.contains(&node.inputs[0]);
            return if saves && has_sinks_awaited { Some(node.outputs[0]) } else { verdict_of(node) };
        };
        match (self.builder.owner(body), &node.op) {
            _ if !(holds(&facts.with_checks) || (has_sinks_awaited && holds(&facts.with_sinks))) => None,
            // Only its readers know which of its items count.
            (Owner::Search, _) => None,
            // It ends only with all that is in it, and its failures stop nothing. Those of an `each` do, so that is waited for.
            (Owner::Try, _) if holds(&facts.with_endless_steps) => None,
            (Owner::Try, _) => nodes[at..].iter().find(|node| node.label == "try").map(|failures| failures.outputs[0]),
            (_, Op::Each { .. }) => {
                let port = self.port(&bodies, has_sinks_awaited);
                let (items, output) = (self.nodes(id)[at].outputs[port], self.new_block());
                let count =
                    step(Op::Builtin { name: "count".into(), lambdas: Vec::new() }, vec![], vec![items], output);
                Some(self.counts.entry((id, at)).or_default().entry(items).or_insert(count).outputs[0])
            }
            _ => {
                let port = self.port_of_lone_command(&bodies).unwrap_or_else(|| self.port(&bodies, has_sinks_awaited));
                Some(self.nodes(id)[at].outputs[port])
            }
        }
    }

    /// A hand-off that holds just one command stays so, since its retries go by that.
    fn port_of_lone_command(&self, bodies: &[GraphId]) -> Option<usize> {
        let &[body] = bodies else { return None };
        let draft = &self.builder.sketches[body as usize].draft;
        let [only] = &draft.nodes[..] else { return None };
        let verdict = verdict_of(only).filter(|_| !goes_on(only, &self.facts.endless))?;
        draft.outputs.iter().position(|&output| output == verdict)
    }

    fn new_block(&mut self) -> Symbol {
        self.builder.symbol(Some(Shape::Block(Type::Int)))
    }

    /// The output of a node's bodies that stands for their checks.
    fn port(&mut self, bodies: &[GraphId], has_sinks_awaited: bool) -> usize {
        let next = self.builder.sketches[bodies[0] as usize].draft.outputs.len();
        let port = *self.ports.entry((bodies[0], has_sinks_awaited)).or_insert(next);
        if port < next {
            return port;
        }
        for &body in bodies {
            let (end, at) = (self.new_block(), self.nodes(body).len());
            self.nodes(body).push(step(Op::Value, vec![Expr::Const(Value::Int(0))], Vec::new(), end));
            self.builder.sketches[body as usize].draft.outputs.push(end);
            self.pending.push(((body, at), 0..at, has_sinks_awaited));
        }
        for (id, at) in self.facts.users[&bodies[0]].clone() {
            let is_each = matches!(self.nodes(id)[at].op, Op::Each { .. });
            let output = if is_each { self.builder.symbol(Some(Shape::Stream(Type::Int))) } else { self.new_block() };
            self.nodes(id)[at].outputs.push(output);
            self.changed.insert(id);
        }
        port
    }
}
