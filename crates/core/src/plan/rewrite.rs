//! The steps that planning adds to a graph.

use super::reads;
use offshoot_graph::{CommandOutput, Expr, Graph, Node, Op, Shape, Type, Value, WireId};

/// A graph that is being turned into a plan.
pub(super) struct Draft {
    pub graph: Graph,
    /// Pairs of a step and the step whose group it waits for.
    pub gates: Vec<(usize, usize)>,
}

pub(super) fn node(label: &str, op: Op, inputs: &[WireId], outputs: &[WireId]) -> Node {
    Node { label: label.into(), op, blocks: vec![], args: vec![], inputs: inputs.into(), outputs: outputs.into() }
}

fn builtin(name: &str) -> Op {
    Op::Builtin { name: name.into(), lambdas: vec![] }
}

impl Draft {
    fn add_wire(&mut self, shape: Shape) -> WireId {
        self.graph.wires.push(shape);
        self.graph.wires.len() as WireId - 1
    }

    fn add_wire_like(&mut self, wire: WireId) -> WireId {
        self.add_wire(self.graph.wires[wire as usize].clone())
    }

    /// How many readers each wire has, counting the graph's outputs and the items of a linked `each`.
    pub fn reader_counts(&self) -> Vec<u32> {
        let mut counts = vec![0; self.graph.wires.len()];
        let wires = self.graph.nodes.iter().flat_map(reads).chain(self.graph.outputs.iter().copied());
        let wires = wires.chain(self.graph.nodes.iter().flat_map(Node::output_for_items));
        wires.for_each(|wire| counts[wire as usize] += 1);
        counts
    }

    /// `try` must not count as a reader of an output that the program never reads.
    pub fn drop_unread_guards(&mut self) {
        let mut counts = self.reader_counts();
        let mut nodes = std::mem::take(&mut self.graph.nodes);
        while let Some(node) = nodes.pop() {
            let guards = matches!(&node.op, Op::Builtin { name, .. } if name == "_unless" || name == "_recover");
            if guards && counts[node.outputs[0] as usize] == 0 {
                reads(&node).for_each(|wire| counts[wire as usize] -= 1);
            } else {
                self.graph.nodes.push(node);
            }
        }
        self.graph.nodes.reverse();
    }

    /// Gives each output a producer of its own and no other reader, and each input a reader.
    pub fn separate_ports(&mut self) {
        let counts = self.reader_counts();
        for port in 0..self.graph.outputs.len() {
            let wire = self.graph.outputs[port];
            if wire < self.graph.inputs || counts[wire as usize] > 1 {
                let copy = self.add_wire_like(wire);
                self.graph.nodes.push(node("", builtin("_copy"), &[wire], &[copy]));
                self.graph.outputs[port] = copy;
            }
        }
        let unread = (0..self.graph.inputs).filter(|&wire| counts[wire as usize] == 0);
        self.graph.nodes.extend(unread.map(|wire| node("", Op::Value, &[wire], &[])));
    }

    /// Adds a command whose outputs go to the root's store, and are read from there once they are acknowledged.
    /// Those of a live one are followed as they grow. `variables` counts the graph's variables.
    pub fn push_stored(&mut self, mut command: Node, counts: &[u32], variables: u32, is_live: bool) {
        let (label, at) = (command.label.clone(), self.graph.nodes.len());
        let mut stored = Vec::new();
        for (port, wire) in command.outputs.iter_mut().enumerate() {
            // The status is always stored, so that the group always has a sink.
            if counts[*wire as usize] > 0 || port == CommandOutput::Status as usize {
                let raw = self.add_wire_like(*wire);
                stored.push((raw, std::mem::replace(wire, raw)));
            }
        }
        self.graph.nodes.push(command);
        let keyed = |key, node| Node { blocks: vec![key], args: vec![Expr::Var(variables)], ..node };
        for (raw, seen) in stored {
            let [key, ready] = [(); 2].map(|()| self.add_wire(Shape::Block(Type::String)));
            let count = self.add_wire(Shape::Block(Type::Int));
            self.graph.nodes.push(node(&label, Op::Value, &[], &[key]));
            self.graph.nodes.push(keyed(key, node(&label, builtin("_store"), &[raw], &[count])));
            if counts[seen as usize] > 0 {
                self.gates.push((self.graph.nodes.len(), at));
                self.graph.nodes.push(keyed(key, node(&label, Op::Value, &[], &[ready])));
                self.graph.nodes.push(keyed(
                    ready,
                    node(&label, builtin(if is_live { "_follow" } else { "_stored" }), &[], &[seen]),
                ));
            }
        }
    }

    /// Holds back the result of a wrapper's sink until the sink is acknowledged.
    pub fn gate_result(&mut self, variables: u32) {
        let Some(&count) = self.graph.outputs.first() else { return };
        let held = self.add_wire_like(count);
        self.gates.push((self.graph.nodes.len(), 0));
        let gate = Node { blocks: vec![count], args: vec![Expr::Var(variables)], ..node("", Op::Value, &[], &[held]) };
        self.graph.nodes.push(gate);
        self.graph.outputs[0] = held;
    }

    /// The graph that runs one source or sink, so that it can be placed on the root like any other scope.
    pub fn wrapper(&self, inner: &Node) -> Graph {
        let ports = inner.inputs.iter().chain(&inner.outputs);
        let wires: Vec<Shape> = ports.map(|&wire| self.graph.wires[wire as usize].clone()).collect();
        let numbers: Vec<WireId> = (0..wires.len() as WireId).collect();
        let (inputs, outputs) = numbers.split_at(inner.inputs.len());
        let args = (0..inner.args.len() as u32).map(Expr::Var).collect();
        let nodes = vec![Node { args, ..node("", inner.op.clone(), inputs, outputs) }];
        Graph { values: vec![], wires, inputs: inputs.len() as u32, outputs: outputs.into(), nodes }
    }
}

/// Whether a source or sink with these arguments works on any engine.
pub(crate) fn is_remote_path(args: &[Value]) -> bool {
    matches!(args.first(), Some(Value::String(path)) if offshoot_graph::Location::is_remote(path))
}
