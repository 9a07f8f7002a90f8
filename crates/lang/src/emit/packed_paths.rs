//! Tells each `tar` how many of its paths to remember, so as to notice files that clash.

use offshoot_graph::{CommandOption, Expr, Graph, Node, Op, Value, WireId};

/// So many fit in a saved state, without which nothing of an endless input would be acknowledged.
const RECENT_PATHS: i64 = 512;
/// Bounds the search upstream. Past it, the files may clash.
const STEPS_FOLLOWED_MAX: usize = 64;

fn name_of(node: &Node) -> &str {
    if let Op::Builtin { name, .. } = &node.op { name } else { "" }
}

pub fn choose(graphs: &mut [Graph]) {
    let is_endless = |node: &Node| {
        name_of(node) == "stdin" || matches!(&node.op, Op::Command(command) if command.has(CommandOption::Live))
    };
    let most = if graphs.iter().flat_map(|graph| &graph.nodes).any(is_endless) { RECENT_PATHS } else { i64::MAX };
    for id in 0..graphs.len() {
        for at in 0..graphs[id].nodes.len() {
            if name_of(&graphs[id].nodes[at]) == "tar" {
                let most = if is_one_tree(graphs, id, graphs[id].nodes[at].inputs[0]) { 0 } else { most };
                graphs[id].nodes[at].args.push(Expr::Const(Value::Int(most)));
            }
        }
    }
}

/// Whether the files are from one listing, where a file comes shortly before any that lie below it.
fn is_one_tree(graphs: &[Graph], mut id: usize, mut wire: WireId) -> bool {
    for _ in 0..STEPS_FOLLOWED_MAX {
        let maker = graphs[id].nodes.iter().find_map(|it| Some((it, it.outputs.iter().position(|&it| it == wire)?)));
        let Some((node, port)) = maker else { return false };
        match (&node.op, name_of(node)) {
            (Op::Command(command), _) => return !command.has(CommandOption::Emit),
            (&Op::Scope { body, .. }, _) => (id, wire) = (body as usize, graphs[body as usize].outputs[port]),
            (_, "filter" | "inside" | "skip" | "take" | "under") => wire = node.inputs[0],
            (_, name) => return matches!(name, "chunks" | "read_files" | "read_git"),
        }
    }
    false
}
