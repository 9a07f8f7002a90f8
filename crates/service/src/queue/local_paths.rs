//! Finds the paths that tie a run to one machine, as far as its program's text and its parameters show them.

use offshoot_graph::{Expr, Location, Op, Program, Value};
use std::collections::HashSet;
use std::path::PathBuf;

/// The first argument of each is a path.
const SOURCES_AND_SINKS: [&str; 6] = ["read", "read_files", "write", "write_files", "append", "publish"];
/// A recursion may give its treatment new text for ever.
const CALLS_MAX: usize = 10_000;
const TEXT_BYTES_MAX: usize = 1 << 10;

/// The start of a value's text.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Known {
    text: Vec<u8>,
    is_whole: bool,
}

/// Gives one that is neither in the run's working directory nor in a `shared` folder.
pub fn find(program: &Program, arguments: &[Value], shared: &[PathBuf]) -> Option<PathBuf> {
    let given = Vec::from_iter(arguments.iter().map(|value| known(&Expr::Const(value.clone()), &[])));
    let mut calls = vec![(program.main, given.clone())];
    calls.extend(program.finally.map(|graph| (graph, [given, vec![Known::default()]].concat())));
    let mut seen = HashSet::new();
    while let Some((graph, mut variables)) = calls.pop() {
        let graph = &program.graphs[graph as usize];
        graph.values.iter().for_each(|value| variables.push(known(value, &variables)));
        for node in &graph.nodes {
            let mut args = Vec::from_iter(node.args.iter().map(|arg| known(arg, &variables)));
            let bodies = match node.op {
                Op::Builtin { ref name, .. } if SOURCES_AND_SINKS.contains(&name.as_str()) => {
                    if let Some(Ok(Location::Path(path))) = args.first().map(|path| Location::parse(&path.text))
                        && let path = offshoot_os::path_from_bytes(path)
                        && offshoot_storage::objection_to(&path, shared).is_some()
                    {
                        return Some(path);
                    }
                    vec![]
                }
                Op::Scope { body, .. } => vec![body],
                Op::If { then, otherwise, .. } => vec![then, otherwise],
                Op::Each { body, .. } => {
                    args.push(Known::default());
                    vec![body]
                }
                _ => vec![],
            };
            let new = bodies.into_iter().map(|body| (body, args.clone()));
            calls.extend(new.filter(|call| seen.len() < CALLS_MAX && seen.insert(call.clone())));
        }
    }
    None
}

fn known(expr: &Expr, variables: &[Known]) -> Known {
    let mut start = match expr {
        Expr::Const(Value::String(text)) => Known { text: text.to_vec(), is_whole: true },
        Expr::Var(variable) => variables.get(*variable as usize).cloned().unwrap_or_default(),
        Expr::Interpolate(parts) => {
            let mut start = Known { text: Vec::new(), is_whole: true };
            for part in parts.iter().map(|part| known(part, variables)) {
                if start.is_whole {
                    start = Known { text: [start.text, part.text].concat(), is_whole: part.is_whole };
                }
            }
            start
        }
        _ => Known::default(),
    };
    start.is_whole &= start.text.len() <= TEXT_BYTES_MAX;
    start.text.truncate(TEXT_BYTES_MAX);
    start
}
