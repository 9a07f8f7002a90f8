//! Has cached hand-offs ask for a system and a processor. The key has both, and is needed before there is an engine.

use crate::{BinaryOp, Expr, GraphId, Node, Op, Place, Platform, Program, Value};
use std::collections::BTreeSet;

/// The declarations of pools that a variable may name.
type Names = BTreeSet<i64>;

fn names_in(expr: &Expr, variables: &[Names]) -> Names {
    match *expr {
        Expr::Var(number) => variables.get(number as usize).cloned().unwrap_or_default(),
        _ => Names::new(),
    }
}

/// `None` if there are no `names`.
fn is_one_of(name: &Expr, names: Names) -> Option<Expr> {
    let is = |it| Expr::Binary(BinaryOp::Equal, name.clone().into(), Expr::Const(Value::Int(it)).into());
    names.into_iter().map(is).reduce(|one, other| Expr::Binary(BinaryOp::Or, one.into(), other.into()))
}

fn bodies(op: &Op) -> Vec<GraphId> {
    match *op {
        Op::Scope { body, .. } | Op::Each { body, .. } => vec![body],
        Op::If { then, otherwise, .. } => vec![then, otherwise],
        Op::Value | Op::Builtin { .. } | Op::Command(_) => Vec::new(),
    }
}

impl Program {
    /// Has each hand-off with a cached command ask for `platform`, where it names no other. So do the other hand-offs to its named
    /// pool, since they share engines.
    pub fn pin_cached_hand_offs(&mut self, platform: &Platform) {
        let (has_cached, variables) = (self.graphs_with_cached_commands(), self.pool_names());
        let pools = |graph: usize, node: &Node| match &node.op {
            Op::Scope { place: Place::Pool { named: Some(name), .. }, .. } => names_in(name, &variables[graph]),
            _ => Names::new(),
        };
        let is_cached = |node: &Node| matches!(node.op, Op::Scope { body, .. } if has_cached[body as usize]);
        let nodes = self.graphs.iter().enumerate().flat_map(|(id, graph)| graph.nodes.iter().map(move |it| (id, it)));
        let pinned = Names::from_iter(nodes.filter(|(_, it)| is_cached(it)).flat_map(|(id, it)| pools(id, it)));
        for (id, graph) in self.graphs.iter_mut().enumerate() {
            for node in &mut graph.nodes {
                let condition = match &node.op {
                    _ if is_cached(node) => Some(Expr::Const(Value::Bool(true))),
                    // A treatment may be given one pool that is pinned, and another that isn't.
                    Op::Scope { place: Place::Pool { named: Some(name), .. }, .. } => {
                        is_one_of(name, &pools(id, node) & &pinned)
                    }
                    _ => None,
                };
                let Some(condition) = condition else { continue };
                if let Op::Scope { place: Place::Engine(needs) | Place::Pool { needs, .. }, .. } = &mut node.op {
                    needs.default_to(platform, &condition);
                }
            }
        }
    }

    /// By graph. Those in a further hand-off don't count.
    fn graphs_with_cached_commands(&self) -> Vec<bool> {
        let (mut found, mut has_grown) = (vec![false; self.graphs.len()], true);
        while std::mem::take(&mut has_grown) {
            for (id, graph) in self.graphs.iter().enumerate() {
                let has_one = |node: &Node| match &node.op {
                    Op::Command(command) => command.is_cached(),
                    Op::Scope { place: Place::Engine(_) | Place::Pool { .. }, .. } => false,
                    op => bodies(op).into_iter().any(|body| found[body as usize]),
                };
                if !found[id] && graph.nodes.iter().any(has_one) {
                    (found[id], has_grown) = (true, true);
                }
            }
        }
        found
    }

    /// By graph and variable. A pool's name is a number among a graph's `values`, which is passed on unchanged.
    fn pool_names(&self) -> Vec<Vec<Names>> {
        let (mut found, count) = (vec![None::<Vec<Names>>; self.graphs.len()], self.parameters.len());
        let entries = [(self.main, count)].into_iter().chain(self.finally.map(|id| (id, count + 1)));
        let mut pending = Vec::from_iter(entries.map(|(id, count)| (id, vec![Names::new(); count])));
        while let Some((id, mut variables)) = pending.pop() {
            let (graph, known) = (&self.graphs[id as usize], &mut found[id as usize]);
            variables.iter_mut().zip(known.iter().flatten()).for_each(|(new, old)| new.extend(old));
            for value in &graph.values {
                let own = if let &Expr::Const(Value::Int(name)) = value { Some([name].into()) } else { None };
                variables.push(own.unwrap_or_else(|| names_in(value, &variables)));
            }
            if known.replace(variables.clone()).as_ref() == Some(&variables) {
                continue;
            }
            for node in &graph.nodes {
                let item = matches!(node.op, Op::Each { .. }).then(Names::new);
                let arguments = Vec::from_iter(node.args.iter().map(|arg| names_in(arg, &variables)).chain(item));
                pending.extend(bodies(&node.op).into_iter().map(|body| (body, arguments.clone())));
            }
        }
        found.into_iter().map(Option::unwrap_or_default).collect()
    }
}
