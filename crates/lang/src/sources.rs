//! What a program's sources may read, as far as literals and a run's arguments show.

use crate::emit::{KnownTexts, known_entries};
use offshoot_graph::{Op, Program, Value};

/// How the path of each `read` and `read_files` is sure to start. An empty one may be anything.
pub fn source_starts(program: &Program, arguments: &[Value]) -> Vec<Vec<u8>> {
    let texts = std::cell::LazyCell::new(|| KnownTexts::find(&program.graphs, &known_entries(program, arguments)));
    let nodes = program.graphs.iter().enumerate().flat_map(|(at, graph)| graph.nodes.iter().map(move |it| (at, it)));
    let is_source = |op: &Op| matches!(op, Op::Builtin { name, .. } if name == "read" || name == "read_files");
    nodes.filter(|(_, node)| is_source(&node.op)).map(|(graph, node)| texts.of(graph, &node.args[0]).start).collect()
}
