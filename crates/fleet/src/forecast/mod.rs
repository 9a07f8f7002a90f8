//! Works out which engines a program will need, by running it on what is known before it starts.
//!
//! A forecast only decides what is asked for early. One that is wrong costs waiting or engine time, never an answer.

mod demand;
mod flow;
mod variables;

use demand::{Demand, ENGINES_MAX, Pool};
use flow::Flow;
use offshoot_graph::{Expr, GraphId, Needs, Node, Op, Place, Program, Shape, Type, Value};
use variables::Variables;

/// Nodes visited. It keeps a forecast to some milliseconds, and what lies beyond is asked for when it is wanted.
const STEPS_MAX: usize = 50_000;
/// Graphs within graphs. It bounds the stack.
const DEPTH_MAX: usize = 128;

/// The most engines of each kind that a run should need at once. `size_of` gives a local source file's size.
///
/// An `each` over an unknown number of items counts at its full width. An `if` on an unknown condition, and whatever
/// waits for a block from a command, count for nothing.
pub fn forecast(program: &Program, arguments: &[Value], size_of: &dyn Fn(&[u8]) -> Option<u64>) -> Vec<(Needs, u32)> {
    let hands_off = |node: &Node| matches!(node.op, Op::Scope { place: Place::Engine(_) | Place::Pool { .. }, .. });
    if !program.graphs.iter().flat_map(|graph| &graph.nodes).any(hands_off) {
        return Vec::new();
    }
    let mut walk = Walk { program, size_of, steps: 0, depth: 0 };
    let mut demand = Demand::default();
    walk.graph(program.main, arguments.iter().cloned().map(Some).collect(), Vec::new(), &mut demand);
    demand.total()
}

struct Walk<'a> {
    program: &'a Program,
    size_of: &'a dyn Fn(&[u8]) -> Option<u64>,
    steps: usize,
    depth: usize,
}

impl Walk<'_> {
    /// Gives what is known of the graph's outputs, or nothing if it wasn't looked into.
    fn graph(
        &mut self,
        id: GraphId,
        arguments: Vec<Option<Value>>,
        inputs: Vec<Flow>,
        demand: &mut Demand,
    ) -> Option<Vec<Flow>> {
        let graph = &self.program.graphs[id as usize];
        self.steps += 1 + graph.nodes.len() + graph.values.len();
        if self.steps > STEPS_MAX || self.depth == DEPTH_MAX {
            return None;
        }
        self.depth += 1;
        let mut variables = Variables::default();
        variables.extend(arguments);
        for value in &graph.values {
            variables.extend([variables.eval(value)]);
        }
        let own = variables.len();
        let mut wires = inputs;
        wires.resize(graph.wires.len(), Flow::default());
        for (index, node) in graph.nodes.iter().enumerate() {
            let mut outputs = None;
            if !node.blocks.iter().any(|&wire| wires[wire as usize].from_command) {
                variables.extend(node.blocks.iter().map(|&wire| wires[wire as usize].item(0).0));
                let inputs = node.inputs.iter().map(|&wire| wires[wire as usize].clone()).collect();
                outputs = self.node((id, index), &variables, inputs, demand);
                variables.truncate(own);
            }
            for (position, &wire) in node.outputs.iter().enumerate() {
                wires[wire as usize] =
                    outputs.as_ref().and_then(|flows| flows.get(position).cloned()).unwrap_or_else(Flow::far_off);
            }
        }
        self.depth -= 1;
        Some(graph.outputs.iter().map(|&wire| wires[wire as usize].clone()).collect())
    }

    fn node(
        &mut self,
        at: (GraphId, usize),
        variables: &Variables,
        inputs: Vec<Flow>,
        demand: &mut Demand,
    ) -> Option<Vec<Flow>> {
        let graph = &self.program.graphs[at.0 as usize];
        let node = &graph.nodes[at.1];
        let args: Vec<_> = node.args.iter().map(|arg| variables.eval(arg)).collect();
        match &node.op {
            Op::Value => Some(vec![Flow::of_values(args[0].clone().map(|value| [value].into()))]),
            Op::Builtin { name, .. } => {
                Some(vec![Flow::of_builtin(name, &args, &inputs, self.size_of); node.outputs.len()])
            }
            Op::Command(_) => Some(Flow::of_command(&inputs)),
            Op::If { condition, then, otherwise } => {
                let branch = if variables.eval(condition)?.as_bool() { then } else { otherwise };
                self.graph(*branch, args, inputs, demand)
            }
            Op::Each { body, width, .. } => {
                let files = graph.wires[node.inputs[0] as usize] == Shape::Stream(Type::File);
                self.each(*body, count(variables, width)?, files, args, &inputs, demand)
            }
            Op::Scope { body, place: Place::Here | Place::Root } => self.graph(*body, args, inputs, demand),
            Op::Scope { body, place: Place::Engine(needs) } => {
                let (needs, mut inner) = (variables.needs(needs)?, Demand::default());
                let outputs = self.graph(*body, args, inputs, &mut inner);
                demand.add_engine(&needs, inner);
                outputs
            }
            Op::Scope { body, place: Place::Pool { needs, size, slots } } => {
                let pool = Pool {
                    at,
                    needs: variables.needs(needs)?,
                    size: count(variables, size)?,
                    slots: count(variables, slots)?,
                };
                let mut inner = Demand::default();
                let outputs = self.graph(*body, args, inputs, &mut inner);
                demand.add_pool_item(pool, inner);
                outputs
            }
        }
    }

    /// Runs the items that start together.
    fn each(
        &mut self,
        body: GraphId,
        width: u64,
        files: bool,
        args: Vec<Option<Value>>,
        inputs: &[Flow],
        demand: &mut Demand,
    ) -> Option<Vec<Flow>> {
        let (items, outer) = inputs.split_first().filter(|(items, _)| !items.far_off)?;
        let graph = &self.program.graphs[body as usize];
        let mut outputs = vec![Flow::of_count(Some(0)); graph.outputs.len()];
        for index in 0..items.count.unwrap_or(width).min(width).min(ENGINES_MAX) {
            let (value, data) = items.item(index);
            let arguments = args.iter().cloned().chain([value]).collect();
            let inputs = files.then(|| data.as_file()).into_iter().chain(outer.iter().cloned()).collect();
            let results = self.graph(body, arguments, inputs, demand)?;
            if index == 0 {
                let join = |(result, wire): (&Flow, &u32)| {
                    items.joined(&data, result, matches!(graph.wires[*wire as usize], Shape::Block(_)))
                };
                outputs = results.iter().zip(&graph.outputs).map(join).collect();
            }
        }
        Some(outputs)
    }
}

fn count(variables: &Variables, expr: &Expr) -> Option<u64> {
    variables.amount(expr).filter(|count| *count > 0)
}
