//! Refuses what has a meaning, but would let a failed check or lost data pass in silence. A stored run is spared.

use super::Checker;
use super::assertions::grounds_of;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{Owner, is_sink, racing_tries, runs_once, unheeded_tries};
use crate::syntax::ast::{self, ExprKind, Operator};
use offshoot_graph::{BinaryOp, Expr, Function, Node, Op};
use offshoot_treatment::Hidden;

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

/// A `Bool`, or a list or an option of them.
fn holds_verdicts(ty: &Ty) -> bool {
    match ty {
        Ty::List(item) | Ty::Option(item) => holds_verdicts(item),
        _ => *ty == Ty::Bool,
    }
}

const DROPPED: &str = "this statement's value is never used, so `false` would fail nothing";
const DROPPED_HELP: &str = "to check it, add `|| fail(\"why\")`";

impl Checker<'_> {
    fn lint(&mut self, is_mistake: bool, span: Span, title: &str, help: &str) {
        if is_mistake && self.diagnostics.wants_lints() {
            self.report(Diagnostic::at(span, title).help(help));
        }
    }

    /// For an expression whose result is dropped.
    pub fn lint_statement(&mut self, statement: &ast::Expr, result: &Operand) {
        let is_passed_on =
            matches!(statement.kind, ExprKind::Parenthesized(_) | ExprKind::Pipe(..) | ExprKind::Block(_));
        let is_test =
            matches!(result, Operand::Value(Ty::Bool, Expr::Call(function, _)) if *function != Function::Unwrap);
        self.lint(!is_passed_on && (is_test || is_question(statement)), statement.span, DROPPED, DROPPED_HELP);
        if let (ExprKind::Call(_), Operand::Value(Ty::Bool, Expr::Var(verdict))) = (&statement.kind, result)
            && let Some(Node { op: Op::Scope { body, .. }, outputs, .. }) = self.draft.nodes.last()
            && outputs.contains(verdict)
            && self.builder.owner(*body) == Owner::Treatment
        {
            self.dropped_verdicts.push((*body, statement.span));
        }
    }

    /// Once every graph is closed. A treatment that does something may be called for that alone.
    pub fn lint_dropped_verdicts(&mut self) {
        for (body, span) in std::mem::take(&mut self.dropped_verdicts) {
            let acts = |op: &Op| {
                matches!(op, Op::Command(_)) || is_sink(op, self.registry) || Hidden::of(op) == Some(Hidden::Fail)
            };
            self.lint(!self.builder.reaches(body, acts), span, DROPPED, DROPPED_HELP);
        }
    }

    /// For something in the `after` of a sink or a `once` command.
    pub fn note_gate(&mut self, gate: &Operand, span: Span) {
        gate.clone().map_leaves(&mut |leaf| {
            if matches!(&leaf, Operand::Value(ty, _) if holds_verdicts(ty)) {
                self.gates.entry(span).or_default().extend(grounds_of(&leaf));
            }
            leaf
        });
    }

    /// Once every graph is closed.
    pub fn lint_gates(&mut self) {
        for (span, grounds) in std::mem::take(&mut self.gates) {
            let may_be_false = !self.diagnostics.is_full() && !self.assertions.all_hold(grounds);
            self.lint(
                may_be_false,
                span,
                "`after` waits for a `Bool` or a `try` whatever it holds, so this would go ahead on `false` too",
                "to act only on a pass, write `if tests.ok { ... }`; to act either way, wait for `tests.failures`",
            );
        }
    }

    /// For the type of `to_json`'s or `parse_json`'s items.
    pub fn lint_json(&mut self, item: &Ty, span: Span) {
        self.lint(
            item.contains(|part| matches!(part, Ty::Option(inner) if matches!(**inner, Ty::Option(_)))),
            span,
            "JSON has one `null`, so it can't tell `none` from `some(none)`",
            "put the inner option in a record, or make one option of the two with `?? none`",
        );
    }

    pub fn lint_finally(&mut self, body: offshoot_graph::GraphId, span: Span) {
        self.lint(
            self.builder.reaches(body, runs_once),
            span,
            "`finally` can't hold a `once` or `live` command",
            "it runs again at the end of each `resume`, so make the command safe to repeat",
        );
    }

    /// Once every graph is closed.
    pub fn lint_tries(&mut self) {
        if self.tries.is_empty() || !self.diagnostics.wants_lints() {
            return;
        }
        for body in unheeded_tries(&self.builder, self.registry) {
            self.lint(
                true,
                self.tries[&body],
                "what this `try` gives is saved even if it fails half-way, and nothing reads its `ok` or `failures`",
                "save it under `if result.ok { ... }`, or report the failure; `if result.ok {}` says that any part will do",
            );
        }
        for body in racing_tries(&self.builder, self.registry) {
            self.lint(
                true,
                self.tries[&body],
                "a step outside this `try` could fail on output that a command inside takes back if its input fails. \
                 That input may never end, so timing would decide which failure counts",
                "move that step inside the `try`, or move what could fail on `stdin()` or `live` output in front of the `try`",
            );
        }
    }
}
