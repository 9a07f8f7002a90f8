//! Which built-ins a `try` must hear from.

use offshoot_graph::{BinaryOp, Expr, Op, Value};
use offshoot_treatment::{Fails, Registry};

fn fails(op: &Op, registry: &Registry) -> Fails {
    let Op::Builtin { name, .. } = op else { return Fails::Never };
    registry.get(name).map_or(Fails::Never, |builtin| builtin.fails)
}

/// Whether it can fail on its input. It then has to read all of that, so one whose lambdas are safe doesn't count.
pub fn can_reject(op: &Op, registry: &Registry) -> bool {
    match (fails(op, registry), op) {
        (Fails::InLambdas, Op::Builtin { lambdas, .. }) => lambdas.iter().any(can_fail),
        (fails, _) => fails == Fails::OnInput,
    }
}

/// The step that says whether a source's path is missing.
pub fn lookout(op: &Op, registry: &Registry) -> Option<&'static str> {
    if let Fails::IfMissing(lookout) = fails(op, registry) { Some(lookout.name()) } else { None }
}

pub fn can_fail(expr: &Expr) -> bool {
    let mut pending = vec![expr];
    while let Some(expr) = pending.pop() {
        if can_fail_itself(expr) {
            return true;
        }
        pending.extend(expr.children());
    }
    false
}

fn can_fail_itself(expr: &Expr) -> bool {
    use BinaryOp::{Add, Divide, Multiply, Remainder, Subtract};
    let is_joined = |part: &Expr| matches!(part, Expr::List(_) | Expr::Interpolate(_) | Expr::Const(Value::String(_)));
    match expr {
        Expr::Binary(Add, left, right) => !is_joined(left) && !is_joined(right),
        Expr::Binary(Subtract | Multiply | Divide | Remainder, ..) | Expr::Index(..) | Expr::Negate(_) => true,
        Expr::Call(function, args) => function.can_fail(args),
        _ => false,
    }
}
