//! Finds the blocks and streams that hold no `false`, as `passed || fail("why")` doesn't. Only those are gates.
//!
//! Each is noted with what that rests on. A treatment's body may be compiled after its calls, so it is judged last.

use super::operand::Operand;
use super::types::Ty;
use crate::emit::Symbol;
use offshoot_graph::{BinaryOp, Expr, GraphId, Value};
use std::collections::{HashMap, HashSet};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Ground {
    Symbol(Symbol),
    /// Of a treatment, in all its calls: its values, and then its streams.
    Argument(GraphId, usize),
    Result(GraphId, usize),
    /// It may be `false`.
    Doubt,
}

pub fn grounds_of(operand: &Operand) -> Vec<Ground> {
    match operand {
        Operand::Value(ty, expr) => grounds_of_value(ty, expr),
        Operand::Stream(_, symbol) => vec![Ground::Symbol(*symbol)],
        _ => vec![Ground::Doubt],
    }
}

pub fn grounds_of_value(ty: &Ty, expr: &Expr) -> Vec<Ground> {
    if *ty == Ty::Never { Vec::new() } else { grounds_of_expr(expr) }
}

pub fn grounds_of_expr(expr: &Expr) -> Vec<Ground> {
    match expr {
        Expr::Const(Value::Bool(true)) => Vec::new(),
        Expr::Var(symbol) => vec![Ground::Symbol(*symbol)],
        Expr::Binary(BinaryOp::And, left, right) => [grounds_of_expr(left), grounds_of_expr(right)].concat(),
        _ => vec![Ground::Doubt],
    }
}

#[derive(Default)]
pub struct Assertions {
    rests_on: HashMap<Ground, Vec<Ground>>,
    proven: HashSet<Ground>,
}

impl Assertions {
    pub fn note(&mut self, what: Ground, grounds: impl IntoIterator<Item = Ground>) {
        self.rests_on.entry(what).or_default().extend(grounds);
    }

    /// For a result that has just got its symbol, if it has one.
    pub fn noting(&mut self, result: Operand, grounds: Vec<Ground>) -> Operand {
        result.symbol().into_iter().for_each(|symbol| self.note(Ground::Symbol(symbol), grounds.iter().copied()));
        result
    }

    /// For the outputs of a graph, and of the node that runs it.
    pub fn pass_out(&mut self, inner: &[Symbol], outer: &[Symbol]) {
        for (&inner, &outer) in inner.iter().zip(outer) {
            self.note(Ground::Symbol(outer), [Ground::Symbol(inner)]);
        }
    }

    /// Once all is noted. A treatment that is never called, or only by itself, casts no doubt.
    pub fn all_hold(&mut self, mut due: Vec<Ground>) -> bool {
        let mut seen = HashSet::new();
        while let Some(ground) = due.pop() {
            match self.rests_on.get(&ground) {
                _ if self.proven.contains(&ground) || !seen.insert(ground) => {}
                None if matches!(ground, Ground::Symbol(_) | Ground::Doubt) => return false,
                grounds => due.extend(grounds.into_iter().flatten()),
            }
        }
        self.proven.extend(seen);
        true
    }
}
