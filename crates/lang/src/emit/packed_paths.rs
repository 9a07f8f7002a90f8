//! Tells each `tar` whether to remember its paths, so as to notice files that clash.

use super::walk;
use offshoot_graph::{CommandOption, Expr, Graph, GraphId, Node, Op, Value, WireId};

/// Bounds the search upstream. Past it, the files may clash.
const STEPS_FOLLOWED_MAX: usize = 64;

fn name_of(node: &Node) -> &str {
    if let Op::Builtin { name, .. } = &node.op { name } else { "" }
}

pub fn choose(graphs: &mut [Graph]) {
    for id in 0..graphs.len() {
        for at in 0..graphs[id].nodes.len() {
            if name_of(&graphs[id].nodes[at]) == "tar" {
                let files = graphs[id].nodes[at].inputs[0];
                let most = if is_one_tree(graphs, id, files, &mut { STEPS_FOLLOWED_MAX }) { 0 } else { i64::MAX };
                graphs[id].nodes[at].args.push(Expr::Const(Value::Int(most)));
            }
        }
    }
}

/// Whether the files are from one listing, where a file comes shortly before any that lie below it.
fn is_one_tree(graphs: &[Graph], id: usize, wire: WireId, steps_left: &mut usize) -> bool {
    let Some(fewer) = steps_left.checked_sub(1) else { return false };
    *steps_left = fewer;
    let maker = graphs[id].nodes.iter().find_map(|it| Some((it, it.outputs.iter().position(|&it| it == wire)?)));
    let Some((node, port)) = maker else {
        return graphs.iter().enumerate().all(|(outer, graph)| {
            let mut users = graph.nodes.iter().filter(|node| walk::bodies(&node.op).contains(&(id as GraphId)));
            users.all(|user| {
                let input = (user.inputs.len() + wire as usize).checked_sub(graphs[id].inputs as usize);
                user.output_for_items().is_none()
                    && input.is_some_and(|at| is_one_tree(graphs, outer, user.inputs[at], steps_left))
            })
        });
    };
    match (&node.op, name_of(node)) {
        (Op::Command(command), _) => !command.has(CommandOption::Emit),
        (Op::Scope { .. } | Op::If { .. }, _) => walk::bodies(&node.op)
            .into_iter()
            .all(|body| is_one_tree(graphs, body as usize, graphs[body as usize].outputs[port], steps_left)),
        (_, "filter" | "inside" | "skip" | "take" | "under") => is_one_tree(graphs, id, node.inputs[0], steps_left),
        (_, name) => matches!(name, "chunks" | "read_files" | "read_git"),
    }
}
