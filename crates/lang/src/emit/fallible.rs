//! Which built-ins a `try` must hear from.

use super::walk;
use offshoot_graph::{BinaryOp, Expr, Function, Op, Value};
use offshoot_treatment::Registry;

/// Whether it can fail on its input. It then has to read all of that, so one whose lambdas are safe doesn't count.
pub fn can_reject(op: &Op, registry: &Registry) -> bool {
    let Op::Builtin { name, lambdas } = op else { return false };
    registry.get(name).is_some_and(|builtin| builtin.catchable) && (lambdas.is_empty() || lambdas.iter().any(can_fail))
}

/// The built-in that says whether a source's path is missing.
pub fn lookout(op: &Op, registry: &Registry) -> Option<&'static str> {
    let Op::Builtin { name, .. } = op else { return None };
    Some(registry.get(&format!("_missing_{name}"))?.name())
}

pub fn can_fail(expr: &Expr) -> bool {
    let mut pending = vec![expr];
    while let Some(expr) = pending.pop() {
        if can_fail_itself(expr) {
            return true;
        }
        pending.extend(walk::children(expr));
    }
    false
}

fn can_fail_itself(expr: &Expr) -> bool {
    use BinaryOp::{Add, Divide, Multiply, Remainder, Subtract};
    use Function::*;
    let is_joined = |part: &Expr| matches!(part, Expr::List(_) | Expr::Interpolate(_) | Expr::Const(Value::String(_)));
    match expr {
        Expr::Binary(Add, left, right) => !is_joined(left) && !is_joined(right),
        Expr::Binary(Subtract | Multiply | Divide | Remainder, ..) | Expr::Index(..) | Expr::Negate(_) => true,
        Expr::Call(ToInt | ToFloat | ToByte | ToDuration | Round | Floor | Ceil | Abs | Sum | Unwrap, _) => true,
        // Only a bad second argument makes these fail, and a bad literal is a mistake in the program.
        Expr::Call(Split | Replace | Repeat | Fixed | Matches | Captures | ReplaceMatches, args) => {
            !matches!(args[1], Expr::Const(_))
        }
        _ => false,
    }
}
