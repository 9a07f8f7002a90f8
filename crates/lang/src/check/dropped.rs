//! Refuses a value that is dropped where it was meant to count: a verdict, or half of an expression.

use super::Checker;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::Span;
use crate::emit::{Owner, Symbol, is_sink, only_computes, tries_with_unread_values, walk};
use crate::syntax::ast::{self, ExprKind, Operator, Statement};
use offshoot_graph::{BinaryOp, Expr, Function, GraphId, Node, Op};
use offshoot_treatment::Hidden;
use std::collections::BTreeMap;

pub const DROPPED: [&str; 2] =
    ["this statement's value is never used, so `false` would fail nothing", "to check it, add `|| fail(\"why\")`"];
const STRAY: [&str; 2] = [
    "this line is a statement of its own, and its value is never used",
    "to go on from the line above, end that with an operator, such as `+` or `-`",
];
const CUT_OFF: [&str; 2] = [STRAY[0], "to go on in the next line, end this with an operator, such as `+` or `-`"];

/// What gives a `Bool` that is there to be looked at.
#[derive(Clone, Copy)]
enum Verdict {
    Question,
    Call(GraphId, Symbol),
}

#[derive(Default)]
pub struct Dropped {
    /// Each is a mistake, unless one of its graphs does something, and so may be there for that alone.
    unless_acting: Vec<(Vec<GraphId>, Span, [&'static str; 2])>,
    /// The verdicts inside any `try`.
    caught: BTreeMap<Span, Verdict>,
    /// Those that each `try` ends in, by its body.
    of_tries: BTreeMap<GraphId, Vec<(Span, Verdict)>>,
}

/// A statement whose own steps only compute a value.
pub struct Computation {
    bodies: Vec<GraphId>,
    is_number: bool,
    /// Whether it has anything that could fail.
    may_be_check: bool,
}

/// Whether it only asks something. `passed && deploy()` does more.
fn is_question(expr: &ast::Expr) -> bool {
    use BinaryOp::{And, Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual, Or};
    match &expr.kind {
        ExprKind::Parenthesized(last) | ExprKind::Binary(Operator::Plain(And | Or), _, last) => is_question(last),
        ExprKind::Binary(Operator::Plain(Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual), ..)
        | ExprKind::Not(_) => true,
        _ => false,
    }
}

/// As `matches` does for a bad pattern. A `try` may be there to find that out.
fn may_fail_itself(result: &Operand) -> bool {
    let Operand::Value(_, Expr::Call(function, args)) = result else { return false };
    let sure = args.iter().map(|arg| if arg.can_fail() { Expr::Var(0) } else { arg.clone() });
    Expr::Call(*function, sure.collect()).can_fail()
}

/// Whether it starts as the rest of an expression would.
fn may_be_continuation(expr: &ast::Expr) -> bool {
    match &expr.kind {
        ExprKind::Binary(Operator::Plain(BinaryOp::And | BinaryOp::Or) | Operator::OrElse, ..) => false,
        ExprKind::Parenthesized(first) | ExprKind::Binary(_, first, _) => may_be_continuation(first),
        ExprKind::Literal(_) | ExprKind::Interpolate(_) | ExprKind::Negate(_) | ExprKind::List(_) => true,
        _ => false,
    }
}

fn leftmost(expr: &ast::Expr) -> &ast::Expr {
    match &expr.kind {
        ExprKind::Binary(_, first, _) | ExprKind::Pipe(first, _) => leftmost(first),
        _ => expr,
    }
}

fn is_negative(expr: &ast::Expr) -> bool {
    use offshoot_graph::Value::{Float, Int};
    matches!(expr.kind, ExprKind::Negate(_) | ExprKind::Literal(Int(..0)))
        || matches!(expr.kind, ExprKind::Literal(Float(number)) if number < 0.0)
}

/// The places of the expressions that it may end in.
fn endings(expr: &ast::Expr) -> Vec<Span> {
    match &expr.kind {
        ExprKind::Block(block) if let Some(Statement::Expr(last)) = block.statements.last() => endings(last),
        ExprKind::Pipe(_, stages) => stages.last().map(endings).unwrap_or_default(),
        ExprKind::Parenthesized(inner) | ExprKind::On(inner, _) => endings(inner),
        ExprKind::If(_, then, Some(otherwise)) => [endings(then), endings(otherwise)].concat(),
        _ => vec![expr.span],
    }
}

impl Checker<'_> {
    /// For a statement that began when the draft had `first_node` nodes, and `first_symbol` was the next.
    pub fn computation(
        &self,
        result: Option<&Operand>,
        first_node: usize,
        first_symbol: Symbol,
    ) -> Option<Computation> {
        let nodes = &self.draft.nodes[first_node..];
        let computes = |node: &Node| only_computes(&node.op, self.registry) || !walk::bodies(&node.op).is_empty();
        let ty = result.filter(|_| self.diagnostics.is_empty() && nodes.iter().all(computes))?.ty();
        Some(Computation {
            bodies: nodes.iter().flat_map(|node| walk::bodies(&node.op)).collect(),
            is_number: matches!(ty, Ty::Int | Ty::Float | Ty::Duration),
            may_be_check: !nodes.is_empty() || first_symbol != self.builder.next_symbol() || ty == Ty::Nothing,
        })
    }

    /// For one that follows another statement.
    pub fn lint_stray_line(&mut self, statement: &ast::Expr, computation: &Computation) {
        self.lint(computation.bodies.is_empty() && may_be_continuation(statement), statement.span, STRAY[0], STRAY[1]);
    }

    /// For one that `next` follows.
    pub fn lint_cut_off_line(&mut self, statement: &ast::Expr, computation: Computation, next: &ast::Expr) {
        let is_sum = matches!(statement.kind, ExprKind::Binary(Operator::Plain(BinaryOp::Add), ..));
        let is_idle = !computation.may_be_check || is_sum || may_be_continuation(statement);
        let next = leftmost(next);
        if is_idle && may_be_continuation(next) || computation.is_number && is_negative(next) {
            self.dropped.unless_acting.push((computation.bodies, statement.span, CUT_OFF));
        }
    }

    /// For each expression, once it has been checked.
    pub fn note_verdict(&mut self, expr: &ast::Expr, result: &Operand, is_used: bool) {
        match self.verdict(expr, result) {
            Some(verdict) if !is_used => self.drop_verdict(verdict, expr.span),
            Some(verdict) if self.context.caught && !may_fail_itself(result) => {
                _ = self.dropped.caught.insert(expr.span, verdict)
            }
            _ => {}
        }
    }

    fn verdict(&self, expr: &ast::Expr, result: &Operand) -> Option<Verdict> {
        match (&expr.kind, result, self.draft.nodes.last()) {
            (ExprKind::Parenthesized(_) | ExprKind::Pipe(..) | ExprKind::Block(_), ..) => None,
            _ if is_question(expr) => Some(Verdict::Question),
            (_, Operand::Value(Ty::Bool, Expr::Call(function, _)), _) => {
                (*function != Function::Unwrap).then_some(Verdict::Question)
            }
            (
                ExprKind::Call(_),
                &Operand::Value(Ty::Bool, Expr::Var(verdict)),
                Some(Node { op: Op::Scope { body, .. }, outputs, .. }),
            ) if outputs.contains(&verdict) && self.builder.owner(*body) == Owner::Treatment => {
                Some(Verdict::Call(*body, verdict))
            }
            _ => None,
        }
    }

    fn drop_verdict(&mut self, verdict: Verdict, span: Span) {
        match verdict {
            Verdict::Question => self.lint(true, span, DROPPED[0], DROPPED[1]),
            Verdict::Call(body, result) => {
                self.dropped.unless_acting.push((vec![body], span, DROPPED));
                self.gates.note_dropped(result, span);
            }
        }
    }

    pub fn note_try(&mut self, graph: GraphId, body: &ast::Expr) {
        self.tries.insert(graph, body.span);
        for verdict in endings(body).iter().filter_map(|span| self.dropped.caught.remove_entry(span)) {
            self.dropped.of_tries.entry(graph).or_default().push(verdict);
        }
    }

    /// Once every graph is closed.
    pub fn lint_dropped_values(&mut self) {
        if !self.dropped.of_tries.is_empty() {
            for body in tries_with_unread_values(&self.builder, self.registry) {
                let verdicts = self.dropped.of_tries.remove(&body).into_iter().flatten();
                verdicts.for_each(|(span, verdict)| self.drop_verdict(verdict, span));
            }
        }
        for (bodies, span, [title, help]) in std::mem::take(&mut self.dropped.unless_acting) {
            let acts = |op: &Op| {
                matches!(op, Op::Command(_)) || is_sink(op, self.registry) || Hidden::of(op) == Some(Hidden::Fail)
            };
            self.lint(!bodies.into_iter().any(|body| self.builder.reaches(body, acts)), span, title, help);
        }
    }
}
