//! The operators. Arithmetic never wraps round, and never gives an infinity or a NaN.

use super::numbers::finite;
use super::{EvalError, Maker, Outcome, Slot, View, failed, format};
use crate::BinaryOp::{self, *};
use std::time::Duration;

pub(super) fn negate(operand: View<'_>) -> Outcome<View<'_>> {
    let negated = match operand {
        View::Int(number) => number.checked_neg().map(View::Int),
        View::Float(number) => finite(-number),
        View::Duration(time) => time.is_zero().then_some(operand),
        _ => super::view::mistyped("a number"),
    };
    negated.ok_or_else(|| failed(format!("-({}) is out of range", format::excerpt(operand))))
}

/// Any operator but `&&` and `||`, which may skip an operand.
#[inline(always)]
pub(super) fn binary<'s, 'a>(
    op: BinaryOp,
    left: &View<'a>,
    right: &View<'a>,
    maker: Maker<'a>,
    slot: &'s mut Slot<'a>,
) -> Outcome<&'s View<'a>> {
    if matches!(op, Add | Subtract | Multiply | Divide | Remainder) {
        return Ok(match (left, right) {
            (View::Int(a), View::Int(b)) => {
                slot.write(View::Int(on_ints(op, *a, *b).ok_or_else(|| no_result(op, *left, *right))?))
            }
            _ => slot.write(on_others(op, *left, *right, maker)?),
        });
    }
    let order = left.compare(*right);
    Ok(slot.write(View::Bool(match op {
        Equal => order.is_eq(),
        NotEqual => order.is_ne(),
        Less => order.is_lt(),
        LessOrEqual => order.is_le(),
        Greater => order.is_gt(),
        _ => order.is_ge(),
    })))
}

#[inline(never)]
fn on_others<'a>(op: BinaryOp, left: View<'a>, right: View<'a>, maker: Maker<'a>) -> Outcome<View<'a>> {
    let result = match (left, right) {
        (View::Duration(_), _) | (_, View::Duration(_)) => on_durations(op, left, right),
        (View::Int(_) | View::Float(_), _) => finite(on_floats(op, left.as_float(), right.as_float())),
        (View::String(a), View::String(b)) => return maker.concat([a, b].into_iter()),
        _ => return maker.list(left.items().chain(right.items())),
    };
    result.ok_or_else(|| no_result(op, left, right))
}

#[inline]
fn on_ints(op: BinaryOp, a: i64, b: i64) -> Option<i64> {
    match op {
        Add => a.checked_add(b),
        Subtract => a.checked_sub(b),
        Multiply => a.checked_mul(b),
        Divide => a.checked_div(b),
        _ => (b != 0).then(|| a.wrapping_rem(b)),
    }
}

fn on_floats(op: BinaryOp, a: f64, b: f64) -> f64 {
    match op {
        Add => a + b,
        Subtract => a - b,
        Multiply => a * b,
        Divide => a / b,
        _ => a % b,
    }
}

fn on_durations(op: BinaryOp, left: View<'_>, right: View<'_>) -> Option<View<'static>> {
    use View::{Duration as Time, Float, Int};
    let from_nanos = |nanos: u128| (nanos <= Duration::MAX.as_nanos()).then(|| Duration::from_nanos_u128(nanos));
    let time = match (op, left, right) {
        (Add, Time(a), Time(b)) => a.checked_add(b),
        (Subtract, Time(a), Time(b)) => a.checked_sub(b),
        (Remainder, Time(a), Time(b)) => from_nanos(a.as_nanos().checked_rem(b.as_nanos())?),
        (Divide, Time(a), Time(b)) => return finite(a.div_duration_f64(b)),
        (Multiply, Time(time), Int(factor)) | (Multiply, Int(factor), Time(time)) => {
            from_nanos(time.as_nanos().checked_mul(factor.try_into().ok()?)?)
        }
        (Divide, Time(time), Int(divisor)) => from_nanos(time.as_nanos().checked_div(divisor.try_into().ok()?)?),
        (Multiply | Divide, Time(time), Float(number)) | (Multiply, Float(number), Time(time)) => {
            Duration::try_from_secs_f64(on_floats(op, time.as_secs_f64(), number)).ok()
        }
        _ => None,
    };
    time.map(Time)
}

#[cold]
fn no_result(op: BinaryOp, left: View<'_>, right: View<'_>) -> Box<EvalError> {
    let sign = match op {
        Add => '+',
        Subtract => '-',
        Multiply => '*',
        Divide => '/',
        _ => '%',
    };
    let by_zero = matches!(op, Divide | Remainder)
        && matches!(right, View::Int(0) | View::Float(0.0) | View::Duration(Duration::ZERO));
    let reason = if by_zero { "is a division by zero" } else { "is out of range" };
    failed(format!("{} {sign} {} {reason}", format::excerpt(left), format::excerpt(right)))
}
