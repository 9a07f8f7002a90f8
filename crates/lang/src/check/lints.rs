//! Refuses what has a meaning, but would let a failed check or lost data pass in silence. A stored run is spared.

use super::Checker;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{Owner, Stopping, Wiring, find_stopping, is_sink, racing_tries, runs_once, unheeded_tries};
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

/// Whether it starts as the rest of an expression would.
fn may_be_continuation(expr: &ast::Expr) -> bool {
    match &expr.kind {
        ExprKind::Binary(Operator::Plain(BinaryOp::And | BinaryOp::Or) | Operator::OrElse, ..) => false,
        ExprKind::Parenthesized(first) | ExprKind::Binary(_, first, _) => may_be_continuation(first),
        ExprKind::Literal(_) | ExprKind::Interpolate(_) | ExprKind::Negate(_) | ExprKind::List(_) => true,
        _ => false,
    }
}

pub const DROPPED: &str = "this statement's value is never used, so `false` would fail nothing";
pub const DROPPED_HELP: &str = "to check it, add `|| fail(\"why\")`";

impl Checker<'_> {
    pub fn lint(&mut self, is_mistake: bool, span: Span, title: &str, help: &str) {
        if is_mistake && self.diagnostics.wants_lints() {
            self.report(Diagnostic::at(span, title).help(help));
        }
    }

    /// For a statement that follows another, and only computes a value that is dropped.
    pub fn lint_stray_line(&mut self, statement: &ast::Expr) {
        self.lint(
            may_be_continuation(statement),
            statement.span,
            "this line is a statement of its own, and its value is never used",
            "to go on from the line above, end that with an operator, such as `+` or `-`",
        );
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
            self.gates.note_dropped(*verdict, statement.span);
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

    /// Once every graph is closed. Lets only readers that have started stop a command with `check: false`.
    pub fn settle_stopping(&mut self) {
        let wiring = Wiring::new(&self.builder);
        let found = find_stopping(&wiring, self.registry).into_iter().map(|(id, at, stopping)| {
            let output = wiring.sketch(id).draft.nodes[at].outputs[0];
            let command = self.unchecked.range(..=output).next_back().filter(|(_, (end, _))| output < *end);
            (id, at, stopping, command.map(|(_, (_, span))| *span))
        });
        let mut mistakes = std::collections::BTreeMap::new();
        for (id, at, stopping, span) in Vec::from_iter(found) {
            if let Op::Command(command) = &mut self.builder.graphs[id as usize].0.nodes[at].op {
                command.is_stoppable = stopping != Stopping::Never;
            }
            mistakes.extend(span.filter(|_| stopping > Stopping::ByReaders).map(|span| (span, stopping)));
        }
        for (span, stopping) in mistakes {
            let (title, help) = match stopping {
                Stopping::WithOtherItems => (
                    "a command with `check: false` is stopped with its readers, and a reader of this one's `each` may stop early",
                    "to run every item, read the `status`, or list the statuses, as in `check: [0, 1]`; to stop with the \
                     reader, give the `each` `stop_early: true`",
                ),
                _ => (
                    "a command with `check: false` is stopped with its readers, and this one's may never start",
                    "to run it to its end, read its `status`, or list the statuses, as in `check: [0, 1]`; to run it only \
                     for a reader, move it next to that reader",
                ),
            };
            self.lint(true, span, title, help);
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
