//! Which types each operator takes and gives.

use super::assertions::{Ground, grounds_of_value};
use super::control::Branch;
use super::merging::can_merge;
use super::operand::{Operand, convert};
use super::types::Ty;
use super::{Checker, Context};
use crate::diagnostics::Diagnostic;
use crate::emit::Draft;
use crate::syntax::ast::{self, Operator};
use offshoot_graph::{BinaryOp, Expr, Function, Value};

impl Checker<'_> {
    pub fn negate(&mut self, operand: &ast::Expr) -> Option<Operand> {
        Some(match self.expr_value(operand)? {
            (Ty::Int, Expr::Const(Value::Int(n))) => Operand::Value(Ty::Int, Expr::Const(Value::Int(-n))),
            (Ty::Int | Ty::Byte, expr) => Operand::Value(Ty::Int, Expr::Negate(expr.into())),
            (ty @ (Ty::Float | Ty::Never), expr) => Operand::Value(ty, Expr::Negate(expr.into())),
            (ty, expr) => self.fail(self.mismatch(operand.span, "a number", &Operand::Value(ty, expr)))?,
        })
    }

    pub fn binary(&mut self, operator: Operator, left: &ast::Expr, right: &ast::Expr) -> Option<Operand> {
        let a = self.expr_value(left);
        let is_lazy = matches!(operator, Operator::OrElse | Operator::Plain(BinaryOp::And | BinaryOp::Or));
        let context = Context { conditional: self.context.conditional || is_lazy, ..self.context };
        let condition = a.as_ref().filter(|_| is_lazy).map(|(_, left)| left);
        let (mut draft, b) = self.under(condition, |checker| {
            checker.drafting(|checker| checker.within(context, |checker| checker.expr_value(right)))
        });
        let (a, b) = (a?, b?);
        let (types, span) = ((a.0.clone(), b.0.clone()), left.span.to(right.span));
        // All that is in a graph starts at once, so steps that may not be needed get a branch of their own.
        // So does a `let` that could fail.
        let mut lets =
            draft.values.iter().map(|(_, value)| value).chain(draft.nodes.iter().flat_map(|node| &node.args));
        let is_apart = is_lazy && (!draft.is_pure() || lets.any(Expr::can_fail));
        let grounds = match operator {
            Operator::Plain(BinaryOp::Or) => grounds_of_value(&b.0, &b.1),
            Operator::Plain(BinaryOp::And) => [grounds_of_value(&a.0, &a.1), grounds_of_value(&b.0, &b.1)].concat(),
            _ => vec![Ground::Doubt],
        };
        let is_branch = is_apart || (operator == Operator::OrElse && b.1.can_fail());
        if !is_apart {
            self.draft.append(std::mem::take(&mut draft));
        }
        if operator == Operator::Plain(BinaryOp::Add) && can_merge(&a.0) && can_merge(&b.0) {
            return self.merge(a, b, span);
        }
        let result = match operator {
            Operator::Plain(op) => apply(op, a, b),
            Operator::OrElse => or_else(a, b),
        };
        let Some((ty, expr)) = result else {
            let title = format!("`{}` can't be used on `{}` and `{}`", operator.symbol(), types.0, types.1);
            let joins_text = operator == Operator::Plain(BinaryOp::Add) && [&types.0, &types.1].contains(&&Ty::String);
            let help = joins_text.then(|| "interpolation joins text and other values, as in \"part {n}\"".into());
            return self.fail(Diagnostic::at(span, title).maybe_help(help));
        };
        if !is_branch {
            return Some(Operand::Value(ty, expr));
        }
        let [condition, known, right] = as_choice(expr);
        let branch = |draft, expr| Branch { draft, result: Operand::Value(ty.clone(), expr), span };
        let result = self.choose(condition, [branch(Draft::default(), known), branch(draft, right)]);
        Some(self.assertions.noting(result?, grounds))
    }
}

/// `||`, `&&` or `??` as an `if`: whether the left side settles it, the result if so, and the right side.
fn as_choice(expr: Expr) -> [Expr; 3] {
    let of = |function, option: &Expr| Expr::Call(function, vec![option.clone()]);
    match expr {
        Expr::Binary(BinaryOp::Or, left, right) => [*left, Expr::Const(Value::Bool(true)), *right],
        Expr::Binary(BinaryOp::And, left, right) => [Expr::Not(left), Expr::Const(Value::Bool(false)), *right],
        Expr::Call(Function::UnwrapOr, mut both) => {
            [of(Function::IsSome, &both[0]), of(Function::Unwrap, &both[0]), both.remove(1)]
        }
        Expr::Call(Function::At, mut args) => {
            let Expr::Binary(_, left, right) = args.swap_remove(0) else { unreachable!("`or_else` joins the two") };
            [of(Function::IsSome, &left), *left, *right]
        }
        _ => unreachable!("no other operator can do without its right side"),
    }
}

fn apply(op: BinaryOp, (left_ty, left): (Ty, Expr), (right_ty, right): (Ty, Expr)) -> Option<(Ty, Expr)> {
    use BinaryOp::{Add, And, Divide, Equal, Multiply, NotEqual, Or, Remainder, Subtract};
    let result = |ty, left: Expr, right: Expr| Some((ty, Expr::Binary(op, left.into(), right.into())));
    let number = |ty: &Ty| matches!(ty, Ty::Int | Ty::Byte | Ty::Float);
    match (op, &left_ty, &right_ty) {
        (Multiply | Divide, Ty::Duration, factor) | (Multiply, factor, Ty::Duration) if number(factor) => {
            return result(Ty::Duration, left, right);
        }
        _ => {}
    }
    let common = left_ty.common(&right_ty)?;
    let ty = match (op, &common) {
        (Equal | NotEqual, _) | (And | Or, Ty::Bool | Ty::Never) => Ty::Bool,
        (Add | Subtract | Multiply | Divide | Remainder, Ty::Int | Ty::Byte) => Ty::Int,
        (Add | Subtract | Multiply | Divide | Remainder, Ty::Float | Ty::Never) => common.clone(),
        (Add | Subtract | Remainder, Ty::Duration) | (Add, Ty::String | Ty::List(_)) => common.clone(),
        (Divide, Ty::Duration) => Ty::Float,
        (Add | Subtract | Multiply | Divide | Remainder | And | Or, _) | (_, Ty::Option(_)) => return None,
        _ => Ty::Bool,
    };
    result(ty, convert(left, &left_ty, &common)?, convert(right, &right_ty, &common)?)
}

/// `optional ?? fallback`. With an optional fallback the result is optional too, so that they can be chained.
pub fn or_else((left_ty, left): (Ty, Expr), (right_ty, right): (Ty, Expr)) -> Option<(Ty, Expr)> {
    let Ty::Option(item) = &left_ty else { return None };
    if let Some(ty) = left_ty.join(&right_ty).filter(|_| right_ty != Ty::Never) {
        // An optional value is stored as a list of at most one.
        let both = Expr::Binary(BinaryOp::Add, left.into(), right.into());
        return Some((ty, Expr::Call(Function::At, vec![both, Expr::Const(Value::Int(0))])));
    }
    let ty = item.join(&right_ty).unwrap_or_else(|| (**item).clone());
    let fallback = convert(right, &right_ty, &ty)?;
    Some((ty, Expr::Call(Function::UnwrapOr, vec![left, fallback])))
}
