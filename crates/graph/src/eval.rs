//! Evaluates expressions.

use crate::{Expr, Value};

/// Why an expression has no value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EvalError {
    /// Such as a division by zero or an index out of range.
    Failed(String),
    /// The result would pass the size limit for one value.
    TooLarge(String),
}

/// Evaluates `expr`, making no value larger than `value_bytes_max`.
pub fn eval(expr: &Expr, variables: &[Value], _value_bytes_max: usize) -> Result<Value, EvalError> {
    match expr {
        Expr::Const(value) => Ok(value.clone()),
        Expr::Var(index) => Ok(variables[*index as usize].clone()),
        _ => Err(EvalError::Failed("only constants and variables can be evaluated".into())),
    }
}
