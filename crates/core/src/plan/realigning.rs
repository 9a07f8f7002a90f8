//! The result of an `each` of commands is acknowledged where one of its items ends, if every reader has a checkpoint there.
//! An `each` of other pieces has none, and nor has a reader that has stopped. Behind a source that may never end, nothing
//! would be acknowledged or dropped. So those commands have their outputs stored, until their items are retired.

use super::contents::Inventory;
use super::{Contents, bodies, reads};
use offshoot_graph::{Graph, Node, Op, Shape, WireId};

/// Treatments may call themselves, and each may call the next many times.
const DEPTH_MAX: usize = 16;
const NODES_MAX: usize = 20_000;

/// What is known of a connection.
#[derive(Clone, Copy, Default)]
pub(super) struct Course {
    is_endless: bool,
    /// It comes from a command that may not end by itself.
    is_unstorable: bool,
    /// It is made from the result of such an `each`.
    varies: bool,
    /// One item of that may give many values.
    has_long_items: bool,
    /// Since that `each`, it has been cut into other pieces, or has had a second reader.
    is_recut: bool,
    is_forked: bool,
}

impl Course {
    /// The graph around this one may acknowledge an input that `varies` only at this one's end.
    pub fn of_input(risks: Contents, varies: bool) -> Self {
        let is_unstorable = varies || risks.has(Contents::UNCHECKED);
        Self { is_endless: risks.has(Contents::ENDLESS), is_unstorable, ..Self::default() }
    }

    fn and(self, other: Self) -> Self {
        Self {
            is_endless: self.is_endless || other.is_endless,
            is_unstorable: self.is_unstorable || other.is_unstorable,
            varies: self.varies || other.varies,
            has_long_items: self.has_long_items || other.has_long_items,
            is_recut: self.is_recut || other.is_recut,
            is_forked: self.is_forked || other.is_forked,
        }
    }
}

/// The wires of a graph whose commands are to be stored.
pub(super) fn wires_to_store(
    graph: &Graph,
    graphs: &[Graph],
    inventory: &Inventory<'_>,
    inputs: Vec<Course>,
) -> Vec<WireId> {
    Survey { graphs, inventory, nodes: 0 }.graph(graph, inputs, 0).1
}

struct Survey<'a> {
    graphs: &'a [Graph],
    inventory: &'a Inventory<'a>,
    nodes: usize,
}

impl Survey<'_> {
    /// Gives the courses of its outputs, and the wires to store.
    fn graph(&mut self, graph: &Graph, mut wires: Vec<Course>, depth: usize) -> (Vec<Course>, Vec<WireId>) {
        wires.resize(graph.wires.len(), Course::default());
        let (mut readers, mut to_store) = (vec![0; wires.len()], Vec::new());
        graph
            .nodes
            .iter()
            .flat_map(reads)
            .chain(graph.outputs.iter().copied())
            .for_each(|it| readers[it as usize] += 1);
        for node in &graph.nodes {
            for &wire in &node.inputs {
                wires[wire as usize].is_forked |= wires[wire as usize].varies && readers[wire as usize] > 1;
            }
            let inputs = Vec::from_iter(node.inputs.iter().map(|&wire| wires[wire as usize]));
            let (outputs, is_out_of_step) = self.node(node, &inputs, depth);
            let is_wanted = |&&wire: &&WireId| wires[wire as usize].varies && !wires[wire as usize].is_unstorable;
            to_store.extend(node.inputs.iter().filter(|_| is_out_of_step).filter(is_wanted));
            // To store one output of a step is to store them all, and all that it reads.
            let is_unstorable = reads(node).map(|it| &wires[it as usize]).chain(&outputs).any(|it| it.is_unstorable);
            for (&wire, course) in node.outputs.iter().zip(outputs) {
                wires[wire as usize] = Course { is_unstorable, ..course };
            }
        }
        (graph.outputs.iter().map(|&wire| wires[wire as usize]).collect(), to_store)
    }

    /// Gives the courses of its outputs, and whether it lacks checkpoints where the items in its inputs end.
    fn node(&mut self, node: &Node, inputs: &[Course], depth: usize) -> (Vec<Course>, bool) {
        let contents = self.inventory.of(&node.op);
        let is_source = contents.has(Contents::ENDLESS.with(Contents::LIVE, true));
        let own =
            Course { is_endless: is_source, is_unstorable: contents.has(Contents::UNCHECKED), ..Course::default() };
        let all = inputs.iter().copied().fold(own, Course::and);
        self.nodes += usize::from(depth > 0);
        let (course, is_out_of_step) = match &node.op {
            _ if !all.is_endless => (all, false),
            Op::Value => (all, false),
            Op::Builtin { name, .. } => match name.as_str() {
                "chunks" | "chunks_at" | "content_chunks" | "untar" => (Course { is_recut: all.varies, ..all }, false),
                "batches" if all.has_long_items => (Course { is_recut: all.varies, ..all }, false),
                "first" | "take" => (Course { is_endless: false, varies: false, ..all }, all.is_forked),
                _ => (all, false),
            },
            Op::Command(_) if is_source => (Course { is_unstorable: false, ..own }, false),
            &Op::Each { body, stop_early: None, is_linked: false, .. } => {
                let (body, items) = (&self.graphs[body as usize], inputs[0]);
                let gives_streams = body.outputs.iter().any(|&it| matches!(body.wires[it as usize], Shape::Stream(_)));
                let is_unrepeatable = contents.has(Contents::UNREPEATABLE);
                let own = Course {
                    is_endless: true,
                    is_unstorable: all.is_unstorable || is_source || inputs[1..].iter().any(|it| it.is_endless),
                    varies: is_unrepeatable,
                    has_long_items: is_unrepeatable && gives_streams,
                    ..own
                };
                (if items.is_recut { own } else { own.and(items) }, items.is_recut)
            }
            Op::Scope { .. } | Op::If { .. } if depth < DEPTH_MAX && self.nodes < NODES_MAX => {
                return self.scope(node, inputs, depth + 1);
            }
            _ => (Course { is_unstorable: true, ..all }, false),
        };
        (vec![course; node.outputs.len()], is_out_of_step)
    }

    fn scope(&mut self, node: &Node, inputs: &[Course], depth: usize) -> (Vec<Course>, bool) {
        let (mut outputs, mut is_out_of_step) = (vec![Course::default(); node.outputs.len()], false);
        for body in bodies(&node.op) {
            let (courses, to_store) = self.graph(&self.graphs[body as usize], inputs.into(), depth);
            outputs.iter_mut().zip(courses).for_each(|(all, course)| *all = all.and(course));
            is_out_of_step |= !to_store.is_empty();
        }
        (outputs, is_out_of_step)
    }
}
