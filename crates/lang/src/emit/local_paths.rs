//! Which paths are sure not to be an object store's, as far as literals and a run's arguments show.

use super::walk;
use offshoot_graph::{Expr, Graph, GraphId, Value};

/// By graph: for each of its variables, whether it is text with no `:` in its first part.
pub struct LocalPaths(Vec<Option<Vec<bool>>>);

impl LocalPaths {
    /// `entries` are the graphs that a run starts, each with what is known of its arguments.
    pub fn find(graphs: &[Graph], entries: impl IntoIterator<Item = (GraphId, Vec<Option<Value>>)>) -> Self {
        let is_given = |value: Option<Value>| value.is_some_and(|value| is_local(&Expr::Const(value), &[]));
        let mut pending: Vec<_> =
            entries.into_iter().map(|(id, args)| (id, args.into_iter().map(is_given).collect::<Vec<_>>())).collect();
        let mut found = Self(vec![None; graphs.len()]);
        while let Some((id, mut variables)) = pending.pop() {
            let (graph, known) = (&graphs[id as usize], &mut found.0[id as usize]);
            // A graph with several callers has what holds for them all.
            variables.iter_mut().zip(known.iter().flatten()).for_each(|(new, old)| *new &= old);
            graph.values.iter().for_each(|value| variables.push(is_local(value, &variables)));
            if known.replace(variables.clone()).as_ref() == Some(&variables) {
                continue;
            }
            for node in &graph.nodes {
                let item = matches!(node.op, offshoot_graph::Op::Each { .. }).then_some(false);
                let args = || node.args.iter().map(|arg| is_local(arg, &variables)).chain(item).collect();
                pending.extend(walk::bodies(&node.op).into_iter().map(|body| (body, args())));
            }
        }
        found
    }

    pub fn is_local(&self, graph: usize, path: &Expr) -> bool {
        is_local(path, self.0[graph].as_deref().unwrap_or_default())
    }
}

fn is_local(path: &Expr, variables: &[bool]) -> bool {
    match path {
        Expr::Const(Value::String(text)) => !text.iter().take_while(|&&byte| byte != b'/').any(|&byte| byte == b':'),
        Expr::Var(variable) => variables.get(*variable as usize) == Some(&true),
        Expr::Interpolate(parts) => {
            let has_slash = |part: &Expr| matches!(part, Expr::Const(Value::String(text)) if text.contains(&b'/'));
            let first_part = parts.split_inclusive(has_slash).next().unwrap_or_default();
            first_part.iter().all(|part| is_local(part, variables))
        }
        _ => false,
    }
}
