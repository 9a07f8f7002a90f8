//! Visits the parts of expressions and nodes.

use offshoot_graph::{Expr, GraphId, NeedsExpr, Node, Op, Place, WireId};

/// Written once for both kinds of reference.
macro_rules! children {
    ($expr:expr, $iter:ident, $borrow:ident) => {
        match $expr {
            Expr::Const(_) | Expr::Var(_) => Vec::new(),
            Expr::List(parts) | Expr::Record(parts) | Expr::Interpolate(parts) | Expr::Call(_, parts) => {
                parts.$iter().collect()
            }
            Expr::Field(a, _) | Expr::Not(a) | Expr::Negate(a) => vec![a.$borrow()],
            Expr::Index(a, b) | Expr::Binary(_, a, b) => vec![a.$borrow(), b.$borrow()],
            Expr::If(a, b, c) => vec![a.$borrow(), b.$borrow(), c.$borrow()],
        }
    };
}

pub fn children(expr: &Expr) -> Vec<&Expr> {
    children!(expr, iter, as_ref)
}

pub fn children_mut(expr: &mut Expr) -> Vec<&mut Expr> {
    children!(expr, iter_mut, as_mut)
}

/// With repeats.
pub fn variables(expr: &Expr) -> Vec<u32> {
    let (mut found, mut pending) = (Vec::new(), vec![expr]);
    while let Some(expr) = pending.pop() {
        match expr {
            Expr::Var(variable) => found.push(*variable),
            _ => pending.extend(children(expr)),
        }
    }
    found
}

pub fn rename(expr: &mut Expr, new_name: &mut impl FnMut(u32) -> u32) {
    match expr {
        Expr::Var(variable) => *variable = new_name(*variable),
        _ => children_mut(expr).into_iter().for_each(|child| rename(child, new_name)),
    }
}

/// Those that are over the graph's variables, which lambdas are not.
pub fn expressions(node: &mut Node) -> Vec<&mut Expr> {
    let mut found: Vec<_> = node.args.iter_mut().collect();
    match &mut node.op {
        Op::Value | Op::Builtin { .. } | Op::Scope { place: Place::Here | Place::Root, .. } => {}
        Op::Scope { place: Place::Engine(needs), .. } => found.extend(needed(needs)),
        Op::Scope { place: Place::Pool { needs, size, slots }, .. } => found.extend(needed(needs).chain([size, slots])),
        Op::If { condition: expr, .. } | Op::Each { width: expr, .. } => found.push(expr),
        Op::Command(command) => found.extend(command.expressions_mut()),
    }
    found
}

fn needed(needs: &mut NeedsExpr) -> impl Iterator<Item = &mut Expr> {
    let NeedsExpr { tags, os, cpus, memory, disk, gpus, image } = needs;
    [tags, os, cpus, memory, disk, gpus, image].into_iter().flatten()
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
