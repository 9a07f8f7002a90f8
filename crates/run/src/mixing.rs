//! Whether a state that has forgotten one output could save another from a different attempt of a command.

use offshoot_graph::{CommandOption, GraphId, Op, Program};
use offshoot_treatment::{Registry, Role};

/// A sink notices its own earlier output, so it takes two.
pub fn may_mix_attempts(program: &Program, registry: &Registry) -> bool {
    let ops = || program.graphs.iter().flat_map(|graph| &graph.nodes).map(|node| &node.op);
    let may_differ =
        ops().any(|op| matches!(op, Op::Command(it) if !it.has(CommandOption::Repeatable) || it.is_cached()));
    // How often each graph may run, up to twice.
    let mut runs = vec![0; program.graphs.len()];
    let (mut started, mut sinks): (Vec<GraphId>, u32) = (vec![program.main], 0);
    while let Some(graph) = started.pop() {
        runs[graph as usize] += 1;
        for node in program.graphs[graph as usize].nodes.iter().filter(|_| runs[graph as usize] <= 2) {
            match &node.op {
                Op::Scope { body, .. } => started.push(*body),
                Op::Each { body, .. } => started.extend([*body; 2]),
                Op::If { then, otherwise, .. } => started.extend([then, otherwise]),
                Op::Builtin { name, .. } if offshoot_treatment::Hidden::of(&node.op).is_none() => {
                    sinks += u32::from(registry.get(name).is_some_and(|it| matches!(it.role, Role::Sink { .. })));
                }
                _ => {}
            }
        }
    }
    may_differ && sinks > 1
}
