//! Commands that may run on the root.

use offshoot_graph::{Op, Place, Program};
use std::collections::BTreeSet;

/// The name of one that has no `on` around it.
pub fn local_command(program: &Program) -> Option<String> {
    let entries = program.finally.into_iter().chain([program.main]).map(|id| (id, String::new()));
    let (mut unseen, mut seen) = (Vec::from_iter(entries), BTreeSet::new());
    while let Some((id, start)) = unseen.pop() {
        for node in program.graphs[id as usize].nodes.iter() {
            let bodies = match node.op {
                Op::Command(_) => return Some(format!("{start}{}", node.label)),
                Op::Scope { place: Place::Engine(_) | Place::Pool { .. }, .. } => Vec::new(),
                Op::Scope { body, .. } | Op::Each { body, .. } => vec![body],
                Op::If { then, otherwise, .. } => vec![then, otherwise],
                _ => Vec::new(),
            };
            let start = || if node.label.is_empty() { start.clone() } else { format!("{start}{}/", node.label) };
            unseen.extend(bodies.into_iter().filter(|&body| seen.insert(body)).map(|body| (body, start())));
        }
    }
    None
}

/// Whether it has a `once` or `live` command.
pub fn has_effects(program: &Program) -> bool {
    use offshoot_graph::CommandOption::{Live, Once};
    let mut ops = program.graphs.iter().flat_map(|graph| &graph.nodes).map(|node| &node.op);
    ops.any(|op| matches!(op, Op::Command(it) if it.has(Once) || it.has(Live)))
}
