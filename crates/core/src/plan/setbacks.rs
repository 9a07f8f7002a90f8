//! What is read again with no fault at all, and so must be kept.
//!
//! A retry reads its inputs again and takes its output back. So does a caught command whose input fails, though it never
//! makes that output again. Their readers go back with them, and then need whatever else they had read.

use super::contents::Inventory;
use super::{Contents, reads};
use offshoot_graph::{Graph, Op, Shape, Type};

/// What is known of one wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Setback {
    /// Whether a retry may roll it back.
    retried: bool,
    /// Whether it may be taken back for good.
    taken_back: bool,
    /// Whether a command is upstream of it, however many hand-offs lie between: those have ended by the time it is
    /// wanted again, and so has the command's own engine. A step in a named pool counts too, since it would need a
    /// slot again.
    from_command: bool,
    reread: bool,
}

impl Setback {
    /// Whether it must be retained by the engine that runs the plan.
    pub fn is_kept(self) -> bool {
        self.reread && self.from_command
    }

    pub fn is_reread(self) -> bool {
        self.reread
    }

    /// The same wire as an input of a body. The graph around that keeps it.
    pub fn inside(self) -> Self {
        Self { retried: self.retried, taken_back: self.taken_back, ..Self::default() }
    }
}

/// Whether something that happens inside the graph has one of its input streams read again.
pub(super) fn rereads_an_input(graph: &Graph, inventory: &Inventory<'_>) -> bool {
    let wires = find(graph, inventory, &[]);
    let mut is_fed: Vec<bool> = (0..wires.len()).map(|wire| wire < graph.inputs as usize).collect();
    for node in &graph.nodes {
        let has_input = node.inputs.iter().any(|&wire| is_fed[wire as usize]);
        node.outputs.iter().for_each(|&wire| is_fed[wire as usize] = has_input);
    }
    // What comes from a command is kept where it is read again.
    let is_made_again = |at: usize| is_fed[at] && wires[at].reread && !wires[at].from_command;
    (0..wires.len()).any(|at| is_made_again(at) && matches!(graph.wires[at], Shape::Stream(_)))
}

/// For each wire of a graph, given those of its inputs.
pub(super) fn find(graph: &Graph, inventory: &Inventory<'_>, inputs: &[Setback]) -> Vec<Setback> {
    let mut wires = inputs.to_vec();
    wires.resize(graph.wires.len(), Setback::default());
    for node in &graph.nodes {
        let own = inventory.of(&node.op).with(inventory.risks(node), true);
        let read = || reads(node).map(|wire| wires[wire as usize]);
        let (retried, taken_back) = (read().any(|it| it.retried), read().filter(|it| it.taken_back).count());
        let output = Setback {
            retried: retried || own.has(Contents::RETRIES),
            taken_back: taken_back > 0 || own.has(Contents::TAKES_BACK),
            from_command: own.has(Contents::COMMAND.with(Contents::POOLED, true)) || read().any(|it| it.from_command),
            reread: false,
        };
        // A built-in with one input goes back only as far as that does. A command goes back to its start, and an `each`
        // to that of a file.
        let splits_files =
            matches!(node.op, Op::Each { .. }) && graph.wires[node.inputs[0] as usize] == Shape::Stream(Type::File);
        let goes_back = retried && (read().count() > 1 || own.has(Contents::COMMAND) || splits_files);
        // `each` keeps what its items may need again.
        let rereads = own.has(Contents::RETRIES.with(Contents::REREADS, true)) && !matches!(node.op, Op::Each { .. });
        for &wire in &node.inputs {
            let wire = &mut wires[wire as usize];
            wire.reread |= rereads || goes_back || taken_back > usize::from(wire.taken_back);
        }
        node.outputs.iter().for_each(|&wire| wires[wire as usize] = output);
    }
    wires
}
