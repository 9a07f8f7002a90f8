//! Visits the parts of expressions and nodes.

use offshoot_graph::{Expr, GraphId, NeedsExpr, Node, Op, Place, WireId};

/// With repeats.
pub fn variables(expr: &Expr) -> Vec<u32> {
    let (mut found, mut pending) = (Vec::new(), vec![expr]);
    while let Some(expr) = pending.pop() {
        match expr {
            Expr::Var(variable) => found.push(*variable),
            _ => pending.extend(expr.children()),
        }
    }
    found
}

pub fn rename(expr: &mut Expr, new_name: &mut impl FnMut(u32) -> u32) {
    match expr {
        Expr::Var(variable) => *variable = new_name(*variable),
        _ => expr.children_mut().into_iter().for_each(|child| rename(child, new_name)),
    }
}

/// Those that are over the graph's variables, which lambdas are not.
pub fn expressions(node: &mut Node) -> Vec<&mut Expr> {
    let mut found: Vec<_> = node.args.iter_mut().collect();
    match &mut node.op {
        Op::Value | Op::Builtin { .. } | Op::Scope { place: Place::Here | Place::Root | Place::Deferred, .. } => {}
        Op::Scope { place: Place::Engine(needs), .. } => found.extend(needed(needs)),
        Op::Scope { place: Place::Pool { needs, size, slots, shrinking, named }, .. } => {
            found.extend(needed(needs).chain([size, slots]).chain(shrinking.iter_mut()).chain(named))
        }
        Op::If { condition: expr, .. } | Op::Each { width: expr, .. } => found.push(expr),
        Op::Command(command) => found.extend(command.expressions_mut()),
    }
    found
}

fn needed(needs: &mut NeedsExpr) -> impl Iterator<Item = &mut Expr> {
    let NeedsExpr { tags, os, cpus, memory, disk, gpus, image, arch, gpu_thousandths, prefer } = needs;
    [tags, os, cpus, memory, disk, gpus, image, arch, gpu_thousandths, prefer].into_iter().flatten()
}

pub fn wires(node: &mut Node) -> impl Iterator<Item = &mut WireId> {
    node.blocks.iter_mut().chain(&mut node.inputs).chain(&mut node.outputs)
}

pub fn bodies(op: &Op) -> Vec<GraphId> {
    match *op {
        Op::Value | Op::Builtin { .. } | Op::Command(_) => Vec::new(),
        Op::Scope { body, .. } | Op::Each { body, .. } => vec![body],
        Op::If { then, otherwise, .. } => vec![then, otherwise],
    }
}

pub fn bodies_mut(op: &mut Op) -> Vec<&mut GraphId> {
    match op {
        Op::Value | Op::Builtin { .. } | Op::Command(_) => Vec::new(),
        Op::Scope { body, .. } | Op::Each { body, .. } => vec![body],
        Op::If { then, otherwise, .. } => vec![then, otherwise],
    }
}
