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

/// Written once for both kinds of reference.
macro_rules! children {
    ($expr:expr, $iter:ident, $borrow:ident) => {
        match $expr {
            Expr::Const(_) | Expr::Var(_) => Vec::new(),
            Expr::List(parts) | Expr::Record(parts) | Expr::Interpolate(parts) | Expr::Call(_, parts) => {
                parts.$iter().collect()
            }
            Expr::Field(a, _) | Expr::Not(a) | Expr::Negate(a) => vec![a.$borrow()],
            Expr::Index(a, b) | Expr::Binary(_, a, b) => vec![a.$borrow(), b.$borrow()],
            Expr::If(a, b, c) => vec![a.$borrow(), b.$borrow(), c.$borrow()],
        }
    };
}

impl Expr {
    pub fn children(&self) -> Vec<&Self> {
        children!(self, iter, as_ref)
    }

    pub fn children_mut(&mut self) -> Vec<&mut Self> {
        children!(self, iter_mut, as_mut)
    }

    /// Whether evaluating it could fail, other than by the size of a value.
    pub fn can_fail(&self) -> bool {
        use BinaryOp::{Add, Divide, Multiply, Remainder, Subtract};
        let is_joined =
            |part: &Self| matches!(part, Self::List(_) | Self::Interpolate(_) | Self::Const(Value::String(_)));
        let itself = match self {
            Self::Binary(Add, left, right) => !is_joined(left) && !is_joined(right),
            Self::Binary(Subtract | Multiply | Divide | Remainder, ..) | Self::Index(..) | Self::Negate(_) => true,
            Self::Call(function, args) => function.can_fail(args),
            _ => false,
        };
        itself || self.children().into_iter().any(Self::can_fail)
    }
}
