//! Which connections could still end in a failure. A command has succeeded only once all that it was given has, so it
//! reads such an input to its end. Only sources, built-ins that can't fail and unchecked commands leave no doubt.

use super::contents::Inventory;
use super::{Contents, bodies, reads};
use offshoot_graph::{Expr, Failure, Graph, Node, Op, OptionKind, Shape, WireId};
use offshoot_treatment::{Fails, Hidden, Registry};

/// What may make a connection fail, as sets of causes: a step of its own graph, or the doubt of one of that graph's inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Doubt {
    anywhere: u64,
    /// Those that may do so even after it has begun. A block has none, since one that has arrived is sound.
    once_begun: u64,
}

const ITSELF: u64 = 1;

impl Doubt {
    const NONE: Self = Self { anywhere: 0, once_begun: 0 };
    const SURE: Self = Self { anywhere: ITSELF, once_begun: ITSELF };

    /// The last inputs share their causes.
    pub fn of_input(input: usize) -> Self {
        let cause = 2 << (2 * input.min(30));
        Self { anywhere: cause, once_begun: cause << 1 }
    }

    pub fn of_risks(risks: Contents) -> Self {
        let cause = |risk| u64::from(risks.has(risk));
        Self { anywhere: cause(Contents::FALLIBLE_START), once_begun: cause(Contents::FALLIBLE) }
    }

    pub fn risks(self) -> Contents {
        let at_start = Contents::default().with(Contents::FALLIBLE_START, self.anywhere != 0);
        at_start.with(Contents::FALLIBLE, self.once_begun != 0)
    }

    fn only_if(self, holds: bool) -> Self {
        if holds { self } else { Self::NONE }
    }

    fn or(self, other: Self) -> Self {
        Self { anywhere: self.anywhere | other.anywhere, once_begun: self.once_begun | other.once_begun }
    }

    /// For what gives nothing until this has ended.
    fn at_start(self) -> Self {
        Self { once_begun: 0, ..self }
    }

    /// For what may come to this at any point.
    fn throughout(self) -> Self {
        Self { once_begun: self.anywhere, ..self }
    }

    /// That of a body's output, in the graph that gives the body these inputs.
    fn given(self, inputs: &[Self]) -> Self {
        let outside = |causes: u64| {
            inputs.iter().enumerate().fold(causes & ITSELF, |all, (at, input)| {
                let (own, if_among) = (Self::of_input(at), |cause, outer| if causes & cause != 0 { outer } else { 0 });
                all | if_among(own.anywhere, input.anywhere) | if_among(own.once_begun, input.once_begun)
            })
        };
        Self { anywhere: outside(self.anywhere), once_begun: outside(self.once_begun) }
    }
}

fn any(doubts: impl IntoIterator<Item = Doubt>) -> Doubt {
    doubts.into_iter().fold(Doubt::NONE, Doubt::or)
}

/// For each output of a graph, in terms of its inputs.
pub(super) fn of_outputs(graph: &Graph, inventory: &Inventory<'_>) -> Vec<Doubt> {
    let wires = of_wires(graph, inventory, (0..graph.inputs as usize).map(Doubt::of_input));
    let values = Doubt::SURE.at_start().only_if(graph.values.iter().any(Expr::can_reject));
    graph.outputs.iter().map(|&wire| wires[wire as usize].or(values)).collect()
}

pub(super) fn of_wires(graph: &Graph, inventory: &Inventory<'_>, inputs: impl Iterator<Item = Doubt>) -> Vec<Doubt> {
    let mut wires = Vec::from_iter(inputs);
    wires.resize(graph.wires.len(), Doubt::NONE);
    // By wire: the doubt of all that its step reads.
    let mut inherited = wires.clone();
    for node in &graph.nodes {
        let of = |wire: WireId| wires[wire as usize];
        let (inputs, read) = (Vec::from_iter(node.inputs.iter().copied().map(of)), any(reads(node).map(of)));
        let start = any(node.blocks.iter().copied().map(of));
        let start = start.or(Doubt::SURE.only_if(may_not_start(node, inventory.registry))).at_start();
        for (port, &wire) in node.outputs.iter().enumerate() {
            let is_block = matches!(graph.wires[wire as usize], Shape::Block(_));
            let is_value = is_block || matches!(&graph.wires[wire as usize], Shape::Stream(it) if *it == Failure::ty());
            let doubt = match Hidden::of(&node.op) {
                // Only a failure from outside a `try` takes its values away.
                Some(Hidden::Recover) if is_value => inherited[node.inputs[0] as usize].throughout(),
                _ => of_output(graph, node, port, &inputs, inventory).or(start),
            };
            (wires[wire as usize], inherited[wire as usize]) = (if is_block { doubt.at_start() } else { doubt }, read);
        }
    }
    wires
}

fn may_not_start(node: &Node, registry: &Registry) -> bool {
    let is_computed = |arg: &Expr| !matches!(arg, Expr::Const(_));
    node.args.iter().any(Expr::can_reject)
        || matches!(&node.op, Op::If { condition: expr, .. } | Op::Each { width: expr, .. } if expr.can_reject())
        || (registry.fails(&node.op) == Fails::OnArguments && node.args.iter().any(is_computed))
}

fn of_output(graph: &Graph, node: &Node, port: usize, inputs: &[Doubt], inventory: &Inventory<'_>) -> Doubt {
    let inside = any(bodies(&node.op).map(|body| inventory.doubt_of(body, port).unwrap_or(Doubt::SURE)));
    // A step comes to its later inputs once it has begun.
    let joined = any(inputs.iter().enumerate().map(|(at, input)| if at == 0 { *input } else { input.throughout() }));
    match &node.op {
        Op::Command(command) if command.is_unchecked() => {
            any(command.inputs().into_iter().zip(inputs).map(|(option, input)| match option.row().kind {
                OptionKind::FileStream => input.at_start(),
                _ => input.throughout(),
            }))
        }
        Op::Command(_) | Op::Each { stop_early: Some(_), .. } => Doubt::SURE,
        Op::Scope { .. } | Op::If { .. } => inside.given(inputs),
        Op::Each { .. } => joined.or(Doubt::SURE.only_if(inventory.of(&node.op).has(Contents::CAN_FAIL))),
        op => match Hidden::of(op) {
            Some(Hidden::Content | Hidden::Fail | Hidden::Failure) => joined.or(Doubt::SURE.at_start()),
            Some(hidden) if hidden.is_trial() => Doubt::SURE.at_start(),
            _ => {
                let is_caught = node.outputs.len() > 1;
                joined.or(Doubt::SURE.only_if(is_caught || inventory.registry.can_reject(op, graph.first_input(node))))
            }
        },
    }
}
