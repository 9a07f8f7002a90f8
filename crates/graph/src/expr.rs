//! Typed, pure expressions.

use crate::{Function, Value};
use serde::{Deserialize, Serialize};

/// An expression over a flat list of variables. Whatever holds the expression says what the list is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expr {
    Const(Value),
    Var(u32),
    List(Vec<Expr>),
    Record(Vec<Expr>),
    /// A record's field, by its place among the sorted names.
    Field(Box<Expr>, u32),
    Index(Box<Expr>, Box<Expr>),
    /// The text of each part, joined.
    Interpolate(Vec<Expr>),
    Not(Box<Expr>),
    Negate(Box<Expr>),
    Binary(BinaryOp, Box<Expr>, Box<Expr>),
    If(Box<Expr>, Box<Expr>, Box<Expr>),
    Call(Function, Vec<Expr>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BinaryOp {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    And,
    Or,
}
