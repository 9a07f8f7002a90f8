//! The repositories that a run reads, which keep its `cache_folders` apart from those of a run that builds others.
//!
//! A repository's content can reach a command in any form, and through any steps. So all of the run's count, and they are worked
//! out from its literals and arguments, before any command starts.

use offshoot_graph::{Expr, GraphId, Op, Program, Value, eval};
use offshoot_treatment::Hidden;

/// How many steps are looked at, and how deeply nested. Beyond that the addresses count as unknown.
const STEPS_MAX: usize = 1_000_000;
const DEPTH_MAX: usize = 128;
const VALUE_BYTES_MAX: usize = 1 << 20;

/// A variable's or a block's value, or the list of a stream's items. `None` if only the run will tell.
type Known = Option<Value>;

/// In the order of the steps and their items. `None` if one rests on what the run reads or makes.
pub fn addresses(program: &Program, arguments: &[Value]) -> Option<Vec<String>> {
    let mut ops = program.graphs.iter().flat_map(|graph| &graph.nodes).map(|node| &node.op);
    if !ops.any(|op| matches!(op, Op::Builtin { name, .. } if name == "read_git")) {
        return Some(Vec::new());
    }
    let mut walk = Walk { program, open: Vec::new(), steps_left: STEPS_MAX };
    let arguments = Vec::from_iter(arguments.iter().cloned().map(Some));
    let mut found = walk.graph(program.main, arguments.clone(), &[])?.addresses;
    if let Some(finally) = program.finally {
        found.extend(walk.graph(finally, [arguments, vec![None]].concat(), &[])?.addresses);
    }
    Some(found)
}

struct Walk<'a> {
    program: &'a Program,
    /// The graphs that it is in, with their arguments.
    open: Vec<(GraphId, Vec<Known>)>,
    steps_left: usize,
}

#[derive(Default)]
struct Found {
    addresses: Vec<String>,
    /// It may lack the last ones, which are then unknown.
    outputs: Vec<Known>,
}

fn value_of(expr: &Expr, variables: &[Known]) -> Known {
    fn fill(expr: &mut Expr, variables: &[Known]) -> Option<()> {
        if let Expr::Var(number) = *expr {
            *expr = Expr::Const(variables.get(number as usize)?.clone()?);
        }
        expr.children_mut().into_iter().try_for_each(|child| fill(child, variables))
    }
    let mut expr = expr.clone();
    fill(&mut expr, variables).and_then(|()| eval(&expr, &[], VALUE_BYTES_MAX).ok())
}

impl Walk<'_> {
    /// `None` if an address in it is unknown.
    fn graph(&mut self, id: GraphId, mut arguments: Vec<Known>, mut inputs: &[Known]) -> Option<Found> {
        // In a recursion, only what is passed on unchanged is known.
        if let Some((_, outer)) = self.open.iter().rfind(|(open, _)| *open == id) {
            arguments.iter_mut().zip(outer).for_each(|(own, outer)| _ = own.take_if(|it| Some(&*it) != outer.as_ref()));
            let is_second = self.open.iter().filter(|(open, _)| *open == id).count() == 1;
            if arguments == *outer && !is_second {
                return Some(Found::default());
            }
            inputs = &[];
        }
        if self.open.len() == DEPTH_MAX {
            return None;
        }
        self.open.push((id, arguments.clone()));
        let found = self.steps(id, arguments, inputs);
        self.open.pop();
        found
    }

    fn steps(&mut self, id: GraphId, mut variables: Vec<Known>, inputs: &[Known]) -> Option<Found> {
        let (graph, mut addresses) = (&self.program.graphs[id as usize], Vec::new());
        graph.values.iter().for_each(|value| variables.push(value_of(value, &variables)));
        let mut wires = Vec::from(inputs);
        wires.resize(graph.wires.len(), None);
        for node in &graph.nodes {
            self.steps_left = self.steps_left.checked_sub(1)?;
            let read = |ids: &[u32]| Vec::from_iter(ids.iter().map(|&wire| wires[wire as usize].clone()));
            let (variables, inputs) = ([&variables[..], &read(&node.blocks)].concat(), read(&node.inputs));
            let arguments = Vec::from_iter(node.args.iter().map(|arg| value_of(arg, &variables)));
            let giving = |outputs| Found { outputs, addresses: Vec::new() };
            let found = match &node.op {
                Op::Builtin { name, .. } if name == "read_git" => {
                    Found { addresses: vec![arguments[0].as_ref()?.to_text().trim().into()], outputs: Vec::new() }
                }
                Op::Builtin { name, .. } if name == "items" => giving(vec![arguments[0].clone()]),
                Op::Value => giving(arguments),
                op if matches!(Hidden::of(op), Some(Hidden::Enter | Hidden::Copy)) => {
                    giving(inputs.into_iter().take(1).collect())
                }
                Op::Builtin { .. } | Op::Command(_) => Found::default(),
                &Op::Scope { body, .. } => self.graph(body, arguments, &inputs)?,
                &Op::If { ref condition, then, otherwise } => match value_of(condition, &variables) {
                    Some(Value::Bool(holds)) => self.graph(if holds { then } else { otherwise }, arguments, &inputs)?,
                    _ => self.either([then, otherwise], &arguments, &inputs)?,
                },
                &Op::Each { body, .. } => self.each(body, &arguments, &inputs[0])?,
            };
            addresses.extend(found.addresses);
            node.outputs.iter().zip(found.outputs).for_each(|(&wire, known)| wires[wire as usize] = known);
        }
        Some(Found { addresses, outputs: graph.outputs.iter().map(|&wire| wires[wire as usize].clone()).collect() })
    }

    /// The run's choice between two repositories is unknown.
    fn either(&mut self, branches: [GraphId; 2], arguments: &[Known], inputs: &[Known]) -> Option<Found> {
        let [one, other] = branches.map(|branch| Some(self.graph(branch, arguments.into(), inputs)?.addresses));
        let (one, other) = (one?, other?);
        let is_known = one == other || one.is_empty() || other.is_empty();
        is_known.then(|| Found { addresses: one.max(other), outputs: Vec::new() })
    }

    /// Its items are gone through only if an address depends on them.
    fn each(&mut self, body: GraphId, arguments: &[Known], items: &Known) -> Option<Found> {
        let mut with = |item: Known| Some(self.graph(body, [arguments, &[item]].concat(), &[])?.addresses);
        let addresses = with(None).or_else(|| {
            let of_items = items.as_ref()?.as_slice().iter().map(|item| with(Some(item.clone())));
            Some(of_items.collect::<Option<Vec<_>>>()?.concat())
        })?;
        Some(Found { addresses, outputs: Vec::new() })
    }
}
