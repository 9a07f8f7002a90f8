//! The steps that make the failures in one graph known to the `try` around it.

use super::survey::{FILES, Survey};
use super::{Owner, is_sink, numbered, walk};
use offshoot_graph::{Expr, Failure, Graph, GraphId, Node, Op, Shape, Type, Value, WireId};
use offshoot_treatment::{Fails, Hidden};
use std::collections::BTreeSet;

/// Builds one copy of a graph.
pub struct Catcher {
    original: GraphId,
    pub graph: Graph,
    /// The streams of failures, in the program's order.
    failures: Vec<WireId>,
    /// What else must have ended.
    awaited: Vec<WireId>,
}

fn step(op: Op, inputs: Vec<WireId>, outputs: Vec<WireId>) -> Node {
    Node { label: String::new(), op, blocks: Vec::new(), args: Vec::new(), inputs, outputs }
}

fn plain(name: &str) -> Op {
    Op::Builtin { name: name.into(), lambdas: Vec::new() }
}

impl Catcher {
    pub fn new(original: GraphId, survey: &Survey) -> Self {
        let graph = survey.graph(original).clone();
        Self { original, graph, failures: Vec::new(), awaited: Vec::new() }
    }

    fn wire(&mut self, shape: Shape) -> WireId {
        self.graph.wires.push(shape);
        self.graph.wires.len() as WireId - 1
    }

    fn wire_like(&mut self, wire: WireId) -> WireId {
        self.wire(self.graph.wires[wire as usize].clone())
    }

    fn failures_wire(&mut self) -> WireId {
        let wire = self.wire(Shape::Stream(Failure::ty()));
        self.failures.push(wire);
        wire
    }

    /// Adds a step that reads `wire`, and gives its output, which has the same shape.
    fn through(&mut self, op: Op, args: Vec<Expr>, wire: WireId) -> WireId {
        let output = self.wire_like(wire);
        self.graph.nodes.push(Node { args, ..step(op, vec![wire], vec![output]) });
        output
    }

    /// Adds an `each` with `stop_early` that no `try` is around. It raises a failure itself, so its failures are only
    /// counted, which keeps the connection.
    pub fn add_search(&mut self, mut node: Node) {
        let (failures, count) = (self.wire(Shape::Stream(Failure::ty())), self.wire(Shape::Block(Type::Int)));
        node.outputs.push(failures);
        self.graph.nodes.extend([node, step(plain("count"), vec![failures], vec![count])]);
    }

    /// Adds a node that is inside a `try`. `owner` and `reports` are about its bodies.
    pub fn add_caught(&mut self, mut node: Node, owner: Option<Owner>, reports: bool, survey: &Survey) {
        self.awaited.extend(survey.dead_ends(self.original, &node));
        self.evaluate_first(&mut node, survey);
        match survey.fails(&node.op) {
            _ if owner == Some(Owner::Try) => return self.add_inner_try(node),
            _ if is_sink(&node.op, survey.registry) => return self.add_sink(node, survey),
            _ if reports || survey.is_heard(&node.op) => return self.add_failing(node),
            Fails::IfMissing(lookout) => self.look_first(&mut node, lookout),
            Fails::OnArguments => self.start_first(&mut node),
            _ => {}
        }
        self.graph.nodes.push(node);
    }

    /// Makes `node` wait for a step that tries something with the same blocks, and be skipped if that fails.
    fn wait_for(&mut self, node: &mut Node, op: Op, args: Vec<Expr>) {
        let outputs = vec![self.wire(Shape::Block(Type::Bool)), self.failures_wire()];
        let blocks = node.blocks.clone();
        node.blocks.push(outputs[0]);
        self.graph.nodes.push(Node { blocks, args, ..step(op, Vec::new(), outputs) });
    }

    /// An expression gives the same result each time, so one that has been tried can't fail in its own node.
    fn evaluate_first(&mut self, node: &mut Node, survey: &Survey) {
        let mut lambdas = survey.risky(node);
        if !lambdas.is_empty() {
            let used: BTreeSet<_> = lambdas.iter().flat_map(walk::variables).collect();
            let places = numbered(&used);
            lambdas.iter_mut().for_each(|expr| walk::rename(expr, &mut |variable| places[&variable]));
            let op = Op::Builtin { name: Hidden::Evaluate.name().into(), lambdas };
            self.wait_for(node, op, used.into_iter().map(Expr::Var).collect());
        }
    }

    /// The step itself then needn't be heard from, so it can still be stopped early.
    fn start_first(&mut self, node: &mut Node) {
        let Op::Builtin { name, .. } = &node.op else { return };
        let args = node.args.iter().cloned().chain([Expr::Const(Value::string(&**name))]).collect();
        self.wait_for(node, Hidden::Starts.op(), args);
    }

    /// Makes a source wait for `lookout`, and fail if that does.
    fn look_first(&mut self, source: &mut Node, lookout: Hidden) {
        let failures = self.failures_wire();
        let [ready, found] = [(); 2].map(|()| self.wire(Shape::Block(Type::Bool)));
        let (blocks, args) = (source.blocks.clone(), source.args.clone());
        self.graph.nodes.extend([
            Node { blocks, args, ..step(lookout.op(), Vec::new(), vec![failures]) },
            Node { args: vec![Expr::Const(Value::Bool(true))], ..step(Op::Value, Vec::new(), vec![ready]) },
            step(Hidden::Unless.op(), vec![ready, failures], vec![found]),
        ]);
        source.blocks.push(found);
    }

    /// Keeps the inner `try` from catching a failure that comes from this one.
    fn add_inner_try(&mut self, mut node: Node) {
        node.inputs.iter_mut().for_each(|input| *input = self.through(Hidden::Enter.op(), Vec::new(), *input));
        let failures = node.outputs[node.outputs.len() - 1];
        self.graph.nodes.push(node);
        let ended = self.through(Hidden::Recover.op(), Vec::new(), failures);
        self.awaited.push(ended);
    }

    /// Files appear one by one, so those before a failure are all saved, or timing would decide which are.
    fn add_sink(&mut self, mut node: Node, survey: &Survey) {
        let (files, result) = (node.inputs[0], node.outputs[0]);
        if self.graph.wires[files as usize] != FILES {
            self.awaited.push(result);
            return self.graph.nodes.push(node);
        }
        let ungated = self.salvage_before_gate(files, survey);
        let whole = if ungated.is_some() { files } else { self.whole_files(files, survey) };
        let (salvaged, saved) = (self.through(Hidden::Salvage.op(), Vec::new(), whole), self.wire_like(result));
        (node.inputs[0], node.outputs[0]) = (salvaged, saved);
        self.graph.nodes.push(node);
        let mut ending = self.without_items(files);
        if let Some(ungated) = ungated {
            let endings = vec![self.without_items(ungated), ending];
            ending = self.wire(FILES);
            self.graph.nodes.push(step(plain("concat"), endings, vec![ending]));
        }
        self.graph.nodes.push(step(Hidden::Unless.op(), vec![saved, ending], vec![result]));
        self.awaited.extend([saved, ending]);
    }

    fn without_items(&mut self, stream: WireId) -> WireId {
        self.through(plain("skip"), vec![Expr::Const(Value::Int(i64::MAX))], stream)
    }

    /// The step for a sink's `after` takes back all at any failure, so it mustn't see that of the files themselves.
    /// Gives them as they came, if there is such a step.
    fn salvage_before_gate(&mut self, gated: WireId, survey: &Survey) -> Option<WireId> {
        let is_gate = |node: &Node| Hidden::of(&node.op) == Some(Hidden::Until) && node.outputs == [gated];
        let at = self.graph.nodes.iter().rposition(is_gate)?;
        let mut gate = self.graph.nodes.remove(at);
        let files = gate.inputs[0];
        let whole = self.whole_files(files, survey);
        gate.inputs[0] = self.through(Hidden::Salvage.op(), Vec::new(), whole);
        self.graph.nodes.push(gate);
        Some(files)
    }

    fn whole_files(&mut self, wire: WireId, survey: &Survey) -> WireId {
        match survey.may_tear(self.original, wire) {
            true => self.through(Hidden::WholeFiles.op(), Vec::new(), wire),
            false => wire,
        }
    }

    /// Gives the node a stream of its failures. If they are its own, they also cut its other outputs short.
    fn add_failing(&mut self, mut node: Node) {
        let (failures, mut after) = (self.failures_wire(), Vec::new());
        if Hidden::of(&node.op) == Some(Hidden::Fail) {
            node.op = Hidden::Failure.op();
            after.extend(node.outputs.pop().map(|result| step(Hidden::Unless.op(), vec![failures], vec![result])));
        } else if let Op::Command(_) = node.op {
            for output in &mut node.outputs {
                let seen = std::mem::replace(output, self.wire_like(*output));
                after.push(step(Hidden::Unless.op(), vec![*output, failures], vec![seen]));
            }
        }
        node.outputs.push(failures);
        self.graph.nodes.push(node);
        self.graph.nodes.append(&mut after);
    }

    /// The step that gathers failures reads one input at a time, and would keep all of a stream that waits its turn.
    fn ending_of(&mut self, wire: WireId) -> WireId {
        if !matches!(&self.graph.wires[wire as usize], Shape::Stream(item) if *item != Failure::ty()) {
            return wire;
        }
        let (ending, args) = (self.wire(Shape::Stream(Failure::ty())), vec![Expr::Const(Value::Int(0))]);
        self.graph.nodes.push(Node { args, ..step(Hidden::Failures.op(), vec![wire], vec![ending]) });
        ending
    }

    pub fn finish(mut self, reports: bool, survey: &Survey) -> Graph {
        if survey.owner(self.original) == Owner::Try {
            // A `try` that takes in a failure from outside is skipped, so `ok` can't be true.
            let blocks =
                (0..self.graph.inputs).filter(|&wire| matches!(self.graph.wires[wire as usize], Shape::Block(_)));
            let passed_on =
                self.graph.outputs.iter().copied().filter(|&wire| survey.carries_failure(self.original, wire));
            self.awaited.extend(blocks.chain(passed_on));
            for port in 0..self.graph.outputs.len() {
                self.graph.outputs[port] = self.whole_files(self.graph.outputs[port], survey);
            }
        }
        if reports {
            let is_alone = self.failures.len() + self.awaited.len() == 1;
            if !is_alone {
                self.awaited = std::mem::take(&mut self.awaited).into_iter().map(|wire| self.ending_of(wire)).collect();
            }
            let output = self.wire(Shape::Stream(Failure::ty()));
            let args = vec![Expr::Const(Value::Int(self.failures.len() as i64))];
            let inputs = [self.failures, self.awaited].concat();
            self.graph.nodes.push(Node { args, ..step(Hidden::Failures.op(), inputs, vec![output]) });
            self.graph.outputs.push(output);
        }
        self.graph
    }
}
