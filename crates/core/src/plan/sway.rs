//! Which connections decide that a command starts. A caught command takes its output back if its input fails, so it
//! withholds such a connection until that input has ended. Otherwise timing would decide what runs.

use super::contents::Inventory;
use super::{Contents, bodies};
use offshoot_graph::{Graph, Node, OnFailure, Op, Shape};
use offshoot_treatment::Hidden;

/// How much of a connection it takes to start a command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sway {
    #[default]
    None,
    End,
    AnyPart,
}

/// Of a graph's inputs, for each that its outputs may have.
pub(super) type Summary = [Vec<Sway>; 3];

pub(super) fn summarise(graph: &Graph, inventory: &Inventory<'_>) -> Summary {
    [Sway::None, Sway::End, Sway::AnyPart].map(|sway| {
        let mut wires = find(graph, inventory, std::iter::repeat(sway));
        wires.truncate(graph.inputs as usize);
        wires
    })
}

/// For each wire of a graph, given those of its outputs.
pub(super) fn find(graph: &Graph, inventory: &Inventory<'_>, outputs: impl Iterator<Item = Sway>) -> Vec<Sway> {
    let mut wires = vec![Sway::None; graph.wires.len()];
    let raise = |wires: &mut [Sway], wire: u32, sway: Sway| {
        let most = if let Shape::Block(_) = graph.wires[wire as usize] { Sway::End } else { Sway::AnyPart };
        wires[wire as usize] = wires[wire as usize].max(sway.min(most));
    };
    graph.outputs.iter().zip(outputs).for_each(|(&wire, sway)| raise(&mut wires, wire, sway));
    for node in graph.nodes.iter().rev() {
        let has_commands = inventory.of(&node.op).has(Contents::COMMAND);
        node.output_for_items().filter(|_| has_commands).inspect(|&results| raise(&mut wires, results, Sway::End));
        let later = node.outputs.iter().map(|&wire| wires[wire as usize]).max().unwrap_or_default();
        node.blocks.iter().for_each(|&wire| raise(&mut wires, wire, if has_commands { Sway::End } else { later }));
        for (at, &wire) in node.inputs.iter().enumerate() {
            raise(&mut wires, wire, of_input(node, at, later, inventory));
        }
    }
    wires
}

/// `later` is the most that the node's outputs have.
fn of_input(node: &Node, input: usize, later: Sway, inventory: &Inventory<'_>) -> Sway {
    let contents = inventory.of(&node.op);
    let if_it_ends_early = if later == Sway::None { later } else { Sway::AnyPart };
    // The body of an `each` over values has no wire for its item, so inputs are counted from the last.
    let of_body = |body| match inventory.sways(body) {
        Some(summary) => summary[later as usize].iter().nth_back(node.inputs.len() - 1 - input).copied(),
        None => Some(later),
    };
    let inside = bodies(&node.op).filter_map(of_body).max().unwrap_or_default();
    match &node.op {
        // It withholds its own output.
        Op::Command(command) if command.on_failure == OnFailure::Catch => later.min(Sway::End),
        Op::Command(_) => if_it_ends_early,
        Op::Each { .. } if input == 0 && contents.has(Contents::COMMAND) => Sway::AnyPart,
        Op::Each { .. } if input == 0 => later.max(inside),
        // A sink's result waits for the commands that it is made from, and so does the `ok` of a `try`.
        Op::Builtin { .. } if contents.has(Contents::SINK) => Sway::None,
        op if Hidden::of(op) == Some(Hidden::Failures) => later.min(Sway::End),
        Op::Builtin { name, .. } if ["take", "first", "zip"].contains(&&**name) => if_it_ends_early,
        Op::Builtin { .. } | Op::Value => later,
        Op::Scope { .. } | Op::If { .. } | Op::Each { .. } => inside,
    }
}
