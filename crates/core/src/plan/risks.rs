//! What is known of the steps upstream of a connection.

use super::{Contents, Wire, bodies};
use offshoot_graph::{CommandOption, Graph, Node, Op, Shape, WireId};

/// The risks of a node's outputs. `own` is what it holds or does itself.
pub(super) fn of_outputs(node: &Node, own: Contents, wires: &[Wire]) -> Contents {
    use Contents as C;
    let all = |read: &[WireId]| read.iter().fold(C::default(), |all, &wire| all.with(wires[wire as usize].risks, true));
    let (blocks, inputs) = (all(&node.blocks), all(&node.inputs));
    let is_pooled = [own, blocks, inputs].iter().any(|it| it.has(C::POOLED));
    let is_from_stdin = [own, blocks, inputs].iter().any(|it| it.has(C::STDIN));
    let is_endless = own.has(C::LIVE.with(C::ENDLESS, true)) || inputs.has(C::ENDLESS);
    let is_revocable = own.has(C::RETRIES.with(C::TAKES_BACK, true)) || inputs.has(C::REVOCABLE);
    // A command sees to its own inputs.
    let passed = C::REJECTS.with(C::SEARCH, true).with(C::REPEATABLE, true);
    own.with(inputs, !matches!(node.op, Op::Command(_)))
        .only(passed)
        .with(C::POOLED, is_pooled)
        .with(C::STDIN, is_from_stdin)
        .with(C::ENDLESS, is_endless)
        .with(C::REVOCABLE, is_revocable)
}

/// A risk that is followed through each output of a graph by itself, since a reader that feared it in vain might hang.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hazard {
    /// The stream comes from an unchecked command, with nothing between that is known to end.
    Unchecked,
    /// It comes from `stdin()` or a `live` command.
    Endless,
}

impl Hazard {
    pub const ALL: [Self; 2] = [Self::Unchecked, Self::Endless];

    pub fn risk(self) -> Contents {
        match self {
            Self::Unchecked => Contents::UNCHECKED,
            Self::Endless => Contents::UNBROKEN,
        }
    }
}

/// What may give a stream a hazard: a step of its graph, in the lowest bit, or any of that graph's inputs.
pub(super) type Causes = u64;
pub(super) const ITSELF: Causes = 1;

fn input_bit(input: usize) -> Causes {
    2 << input.min(62)
}

/// For each output of a graph, given what is known so far for those of every graph.
pub(super) fn causes_of_outputs(hazard: Hazard, graph: &Graph, graphs: &[Vec<Causes>]) -> Vec<Causes> {
    let mut wires: Vec<Causes> = (0..graph.inputs as usize).map(input_bit).collect();
    wires.resize(graph.wires.len(), 0);
    for node in &graph.nodes {
        let inputs: Vec<Causes> = node.inputs.iter().map(|&wire| wires[wire as usize]).collect();
        for (port, &wire) in node.outputs.iter().enumerate() {
            let is_stream = matches!(graph.wires[wire as usize], Shape::Stream(_));
            wires[wire as usize] = if is_stream { causes(hazard, node, port, &inputs, graphs) } else { 0 };
        }
    }
    graph.outputs.iter().map(|&wire| wires[wire as usize]).collect()
}

/// For one output of a node, given the same for its inputs. What runs to its end anyway is known to end.
pub(super) fn causes(hazard: Hazard, node: &Node, port: usize, inputs: &[Causes], graphs: &[Vec<Causes>]) -> Causes {
    let of_inputs = |which: Causes| {
        inputs.iter().enumerate().filter(|&(at, _)| which & input_bit(at) != 0).fold(0, |all, (_, one)| all | one)
    };
    // The planner's own graphs hold one built-in.
    let of_body = |body: u32| graphs.get(body as usize).map_or(!ITSELF, |outputs| outputs[port]);
    let inside = bodies(&node.op).fold(0, |all, body| all | of_body(body));
    match &node.op {
        Op::Command(command) if hazard == Hazard::Endless => {
            Causes::from(command.has(CommandOption::Live)) | of_inputs(Causes::MAX)
        }
        Op::Builtin { name, .. } if hazard == Hazard::Endless && name == "stdin" => ITSELF,
        Op::Command(command) => Causes::from(command.may_be_unchecked()),
        Op::Builtin { .. } if hazard == Hazard::Unchecked && node.outputs.len() > 1 => 0,
        Op::Scope { .. } | Op::If { .. } => (inside & ITSELF) | of_inputs(inside),
        Op::Value | Op::Builtin { .. } | Op::Each { .. } => (inside & ITSELF) | of_inputs(Causes::MAX),
    }
}
