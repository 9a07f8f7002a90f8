//! Turns a `cache: true` command into ordinary steps, so that recovery needs to know nothing of the cache.
//!
//! ```text
//! hit = fetch(digest(inputs)) on the root
//! ran = if hit.status is a miss { out = command(inputs); keep(digest(inputs), out) on the root; out } else { nothing }
//! outputs = concat(hit, ran)
//! ```
//!
//! The verdict and the data are outputs of one attempt, so neither is ever committed without the other. The inputs are
//! digested a second time beside the command. While steps are being taken back, `keep` may read the digests of one attempt
//! and the outputs of another, so it files only what some attempt's own account, [`crate::Finished`], bears out.
//!
//! With `--reuse`, other commands get the same steps, with nothing to keep.

use super::rewrite::{Draft, node};
use offshoot_graph::{
    BinaryOp, CacheRequest, CacheTask, Command, CommandOption, CommandOutput, Expr, Graph, GraphId, Node, OnFailure,
    Op, Place, Provenance, Shape, Type, Value, WireId,
};
use offshoot_treatment::Hidden;

const STATUS: usize = CommandOutput::Status as usize;

/// One command, with its expressions over the arguments of the graphs that are made for it.
struct Cached<'a> {
    label: String,
    command: Command,
    args: u32,
    inputs: Vec<Shape>,
    outputs: Vec<Shape>,
    read: [bool; 3],
    add_graph: &'a mut dyn FnMut(Graph) -> GraphId,
}

/// A command that misses runs at `place`.
pub(super) fn expand(draft: &mut Draft, variables: u32, place: &Place, add_graph: &mut dyn FnMut(Graph) -> GraphId) {
    let (counts, graph) = (draft.reader_counts(), &mut draft.graph);
    for step in std::mem::take(&mut graph.nodes) {
        let mut command = match &step.op {
            Op::Command(command) if command.has(CommandOption::Cache) || command.is_reused => {
                Command { is_reused: false, ..(**command).clone() }
            }
            _ => {
                graph.nodes.push(step);
                continue;
            }
        };
        // `argv` is always the first, so a scope on the root never takes its first argument for a URL.
        let mut args = Vec::new();
        for (_, expr) in
            command.expressions_mut().enumerate().filter(|(at, it)| *at == 0 || !matches!(it, Expr::Const(_)))
        {
            args.push(std::mem::replace(expr, Expr::Var(args.len() as u32)));
        }
        let shapes = |wires: &[WireId]| wires.iter().map(|&wire| graph.wires[wire as usize].clone()).collect();
        let mut cached = Cached {
            label: step.label.clone(),
            command,
            args: args.len() as u32,
            inputs: shapes(&step.inputs),
            outputs: shapes(&step.outputs),
            read: [0, 1, 2].map(|port| counts[step.outputs[port] as usize] > 0),
            add_graph,
        };
        cached.add_steps(graph, &step, args, variables, place);
    }
}

fn add_wires(graph: &mut Graph, shapes: &[Shape]) -> Vec<WireId> {
    graph.wires.extend_from_slice(shapes);
    (graph.wires.len() - shapes.len()..graph.wires.len()).map(|wire| wire as WireId).collect()
}

/// A graph that has only its inputs so far, and their wires.
fn taking(inputs: &[Shape]) -> (Graph, Vec<WireId>) {
    let mut graph = Graph { inputs: inputs.len() as u32, ..Graph::default() };
    let wires = add_wires(&mut graph, inputs);
    (graph, wires)
}

fn concat(inputs: &[WireId], output: WireId) -> Node {
    node("", Op::Builtin { name: "concat".into(), lambdas: vec![] }, inputs, &[output])
}

impl Cached<'_> {
    fn add_steps(&mut self, graph: &mut Graph, step: &Node, args: Vec<Expr>, variables: u32, place: &Place) {
        let digests = self.add_digests(graph, &step.inputs);
        let hit = add_wires(graph, &self.outputs[..=STATUS]);
        let fetch = self.scope(
            graph,
            self.request_command(if self.is_cached() { CacheTask::Fetch } else { CacheTask::Reuse }),
            Place::Root,
            &digests,
            &hit,
        );
        graph.nodes.push(Node { blocks: step.blocks.clone(), args: args.clone(), ..fetch });

        let (mut ran, mut joins) = (step.outputs.clone(), Vec::new());
        for port in (0..STATUS).filter(|&port| self.read[port]) {
            ran[port] = add_wires(graph, &self.outputs[port..=port])[0];
            joins.push(concat(&[hit[port], ran[port]], step.outputs[port]));
        }
        let verdict = Expr::Var(variables + step.blocks.len() as u32);
        let condition = Expr::Binary(BinaryOp::Equal, verdict.into(), self.success().into());
        let choice = Op::If { condition, then: self.on_hit(), otherwise: self.on_miss(place) };
        let blocks = [&step.blocks[..], &[hit[STATUS]]].concat();
        graph.nodes.push(Node { blocks, args, ..node("", choice, &step.inputs, &ran) });
        graph.nodes.extend(joins);
    }

    /// Otherwise it is reused.
    fn is_cached(&self) -> bool {
        self.command.has(CommandOption::Cache)
    }

    /// The only status that is cached.
    fn success(&self) -> Expr {
        let (zero, steps) = (Value::Int(0), self.command.steps.len());
        Expr::Const(if steps == 0 { zero } else { Value::List(vec![zero; steps].into()) })
    }

    fn on_hit(&mut self) -> GraphId {
        let (mut graph, _) = taking(&self.inputs);
        graph.outputs = add_wires(&mut graph, &self.outputs);
        let give = |(port, &wire): (usize, &WireId)| match port {
            STATUS => Node { args: vec![self.success()], ..node("", Op::Value, &[], &[wire]) },
            _ => concat(&[], wire),
        };
        graph.nodes = graph.outputs.iter().enumerate().map(give).collect();
        (self.add_graph)(graph)
    }

    fn on_miss(&mut self, place: &Place) -> GraphId {
        let (mut graph, inputs) = taking(&self.inputs);
        let outputs = add_wires(&mut graph, &self.outputs);
        let run = self.scope(&graph, self.command.clone(), place.clone(), &inputs, &outputs);
        graph.nodes.push(run);
        if self.is_cached() {
            let mut kept = self.add_digests(&mut graph, &inputs);
            kept.extend((0..=STATUS).filter(|&port| port == STATUS || self.read[port]).map(|port| outputs[port]));
            let unread = add_wires(&mut graph, &self.outputs[..=STATUS]);
            let keep = self.scope(&graph, self.request_command(CacheTask::Keep), Place::Root, &kept, &unread);
            graph.nodes.push(keep);
        }
        (self.add_graph)(Graph { outputs, ..graph })
    }

    fn add_digests(&self, graph: &mut Graph, inputs: &[WireId]) -> Vec<WireId> {
        let digests = add_wires(graph, &vec![Shape::Block(Type::String); inputs.len()]);
        let op = if self.is_cached() { Hidden::Digest } else { Hidden::Extent };
        for ((&input, &digest), option) in inputs.iter().zip(&digests).zip(self.command.inputs()) {
            // The argument has the engine work it out once for all items.
            let args = Vec::from_iter((option == CommandOption::Shared).then_some(Expr::Const(Value::Bool(true))));
            graph.nodes.push(Node { args, ..node(&self.label, op.op(), &[input], &[digest]) });
        }
        digests
    }

    fn request_command(&self, task: CacheTask) -> Command {
        let (mut command, steps) = (self.command.clone(), self.command.steps.clone());
        command.options.retain(|option, _| option.row().keyed || *option == CommandOption::Timeout);
        let request = CacheRequest {
            task,
            outputs: self.read,
            steps,
            name: String::new(),
            needs: None,
            identity: [0; 32],
            step: [0; 16],
            awaited: Provenance::NONE,
        };
        Command { cache_request: Some(request), on_failure: OnFailure::EndRun, ..command }
    }

    /// A step of `outer` that runs only this command.
    fn scope(&mut self, outer: &Graph, command: Command, place: Place, inputs: &[WireId], outputs: &[WireId]) -> Node {
        let shapes = |wires: &[WireId]| Vec::from_iter(wires.iter().map(|&wire| outer.wires[wire as usize].clone()));
        let (mut graph, own_inputs) = taking(&shapes(inputs));
        graph.outputs = add_wires(&mut graph, &shapes(outputs));
        graph.nodes.push(node("", Op::Command(command.into()), &own_inputs, &graph.outputs));
        let op = Op::Scope { body: (self.add_graph)(graph), place };
        Node { args: (0..self.args).map(Expr::Var).collect(), ..node(&self.label, op, inputs, outputs) }
    }
}
