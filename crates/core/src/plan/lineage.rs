//! For `--reuse`: which commands a command is `after:`, or was chosen by. It is reused only if all of those were.
//!
//! The program's commands are numbered. A wire's *lineage* is the nearest commands upstream of it.

use super::{bodies, reads};
use offshoot_graph::{Cause, CommandOption, Graph, GraphId, Node, OnFailure, Op};
use std::collections::BTreeSet;

pub(super) type Lineage = BTreeSet<Cause>;

/// In a graph's summary: whatever its arguments and inputs come from.
const INHERITED: Cause = Cause::of(u32::MAX - 1);

/// What a graph is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Heritage {
    arguments: Lineage,
    /// By port, counted from the last, since an `each` over values has no wire for its item.
    inputs: Vec<Lineage>,
    /// What chose the branch that it is in, and the sinks that it waits for.
    causes: Lineage,
}

impl Heritage {
    /// It undoes what this run has done, so no earlier run's result can stand for it.
    pub fn of_finally() -> Self {
        Self { causes: [Cause::NEVER_REUSED].into(), ..Self::default() }
    }
}

/// The same for each wire of one graph.
#[derive(Default)]
pub(super) struct Lineages {
    heritage: Heritage,
    wires: Vec<Lineage>,
    /// A graph that is traced may still have no wires.
    is_traced: bool,
}

/// It is empty unless the run has `--reuse`.
#[derive(Default)]
pub(super) struct Family(Vec<Summary>);

#[derive(Clone, Default, PartialEq)]
struct Summary {
    outputs: Vec<Lineage>,
    /// At any depth.
    commands: Lineage,
}

fn is_command(node: &&Node) -> bool {
    matches!(node.op, Op::Command(_))
}

/// Fills in what every run notes of its commands, since any may be reused.
pub(super) fn describe_commands(graphs: &mut [Graph]) {
    let given_blocks = reached(graphs, |_, node| !node.blocks.is_empty() || matches!(node.op, Op::Each { .. }));
    let chosen = reached(graphs, |id, node| match node.op {
        Op::If { .. } => !node.blocks.is_empty() || given_blocks.contains(&id),
        ref op => matches!(op, Op::Each { is_linked: true, .. }),
    });
    let mut numbers = 0..;
    for (id, graph) in (0..).zip(graphs) {
        for node in &mut graph.nodes {
            if let Op::Command(command) = &mut node.op {
                command.number = numbers.next().expect("it has no end");
                command.may_wait = command.has(CommandOption::After) || chosen.contains(&id);
            }
        }
    }
}

/// The bodies of the nodes that `fit`, at any depth.
fn reached(graphs: &[Graph], fit: impl Fn(GraphId, &Node) -> bool) -> BTreeSet<GraphId> {
    let nodes = (0..).zip(graphs).flat_map(|(id, graph)| graph.nodes.iter().map(move |node| (id, node)));
    let mut due = Vec::from_iter(nodes.filter(|&(id, node)| fit(id, node)).flat_map(|(_, node)| bodies(&node.op)));
    let mut found = BTreeSet::new();
    while let Some(id) = due.pop() {
        if found.insert(id) {
            due.extend(graphs[id as usize].nodes.iter().flat_map(|node| bodies(&node.op)));
        }
    }
    found
}

/// A command in one of the node's bodies, as it is seen from outside the node.
fn seen_past(node: &Node, cause: Cause) -> Cause {
    let is_command = cause.number < INHERITED.number;
    Cause { varies: cause.varies || is_command && matches!(node.op, Op::If { .. } | Op::Each { .. }), ..cause }
}

impl Family {
    pub fn new(graphs: &[Graph]) -> Self {
        let mut nodes = graphs.iter().flat_map(|graph| &graph.nodes);
        if !nodes.any(|node| matches!(&node.op, Op::Command(command) if command.is_reused)) {
            return Self::default();
        }
        let blank =
            |graph: &Graph| Summary { outputs: vec![Lineage::new(); graph.outputs.len()], commands: Lineage::new() };
        let (mut family, mut is_growing) = (Self(graphs.iter().map(blank).collect()), true);
        while std::mem::take(&mut is_growing) {
            for (id, graph) in (0..).zip(graphs) {
                let summary = family.summarise(id, graph);
                is_growing |= std::mem::replace(&mut family.0[id as usize], summary.clone()) != summary;
            }
        }
        family
    }

    fn summarise(&self, id: GraphId, graph: &Graph) -> Summary {
        let inputs = vec![Lineage::from([INHERITED]); graph.inputs as usize];
        let Lineages { wires, .. } =
            self.trace(id, graph, &Heritage { arguments: [INHERITED].into(), inputs, causes: Lineage::new() });
        let own = graph.nodes.iter().filter(is_command).flat_map(|node| &wires[node.outputs[0] as usize]);
        let inner = graph.nodes.iter().flat_map(|node| {
            bodies(&node.op).flat_map(|it| &self.0[it as usize].commands).map(move |&cause| seen_past(node, cause))
        });
        let outputs = graph.outputs.iter().map(|&wire| wires[wire as usize].clone()).collect();
        Summary { outputs, commands: own.copied().chain(inner).collect() }
    }

    /// `graph` has the commands of the program's graph `id`.
    pub fn trace(&self, id: GraphId, graph: &Graph, heritage: &Heritage) -> Lineages {
        if self.0.get(id as usize).is_none() {
            return Lineages::default();
        }
        let mut wires = vec![Lineage::new(); graph.wires.len()];
        wires[..graph.inputs as usize]
            .iter_mut()
            .rev()
            .zip(&heritage.inputs)
            .for_each(|(it, given)| it.clone_from(given));
        for node in &graph.nodes {
            let read: Lineage =
                reads(node).flat_map(|it| &wires[it as usize]).chain(&heritage.arguments).copied().collect();
            for (port, &wire) in node.outputs.iter().enumerate() {
                let summaries = || bodies(&node.op).map(|body| &self.0[body as usize]);
                let mut lineage: Lineage = summaries().flat_map(|it| it.outputs.get(port)).flatten().copied().collect();
                match &node.op {
                    Op::Command(command) if command.is_reused => {
                        let varies = command.on_failure > OnFailure::KeepGoing;
                        lineage.extend([Cause { varies, ..Cause::of(command.number) }])
                    }
                    Op::Command(_) => lineage.extend([Cause::NEVER_REUSED]),
                    // Its outputs end only when all that its items hold has.
                    Op::Each { .. } => lineage.extend(summaries().flat_map(|it| &it.commands)),
                    Op::Scope { .. } => {}
                    Op::If { .. } | Op::Value | Op::Builtin { .. } => lineage.extend([INHERITED]),
                }
                let mut lineage: Lineage = lineage.into_iter().map(|cause| seen_past(node, cause)).collect();
                let may_not_wait = !matches!(node.op, Op::Scope { .. } | Op::Value);
                for inherited in Vec::from_iter(lineage.extract_if(.., |cause| cause.number == INHERITED.number)) {
                    let is_conditional = may_not_wait || inherited.is_conditional;
                    lineage.extend(
                        read.iter().map(|&it| Cause { is_conditional: it.is_conditional || is_conditional, ..it }),
                    );
                }
                wires[wire as usize] = lineage;
            }
        }
        Lineages { heritage: heritage.clone(), wires, is_traced: true }
    }
}

impl Lineages {
    fn of(&self, wire: u32) -> impl Iterator<Item = Cause> {
        self.wires.get(wire as usize).into_iter().flatten().copied()
    }

    /// Of the values that a node starts with.
    fn of_values(&self, node: &Node) -> Lineage {
        node.blocks.iter().flat_map(|&wire| self.of(wire)).chain(self.heritage.arguments.iter().copied()).collect()
    }

    /// What must have been reused for the node's commands to be. Nothing can have been if it `follows_sink`.
    pub fn causes(&self, node: &Node, follows_sink: bool) -> Lineage {
        let waits = match &node.op {
            Op::Command(command) => command.has(CommandOption::After),
            op => matches!(op, Op::If { .. }),
        };
        let mut causes = if waits { self.of_values(node) } else { Lineage::new() };
        causes.extend(self.heritage.causes.iter().copied().chain(follows_sink.then_some(Cause::NEVER_REUSED)));
        causes
    }

    /// For the bodies of a node.
    pub fn inside(&self, family: &Family, node: &Node, follows_sink: bool) -> Heritage {
        if !self.is_traced {
            return self.heritage.clone();
        }
        let (mut arguments, mut causes) = (self.of_values(node), self.causes(node, follows_sink));
        if let Op::Each { body, is_linked, .. } = node.op {
            arguments.extend(self.of(node.inputs[0]));
            // An item may be after any earlier one.
            let commands = family.0[body as usize].commands.iter().filter(|_| is_linked);
            causes.extend(commands.map(|&cause| Cause { is_in_other_items: cause.varies, ..cause }));
        }
        let inputs = node.inputs.iter().rev().map(|&wire| self.of(wire).collect()).collect();
        Heritage { arguments, inputs, causes }
    }
}
