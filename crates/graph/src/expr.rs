//! Typed, pure expressions.

use crate::function::TRIAL_BYTES_MAX;
use crate::{Function, Value, eval};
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

    /// Whether it uses any variable but those before this one.
    pub fn has_variable_from(&self, first: usize) -> bool {
        matches!(*self, Self::Var(at) if at as usize >= first)
            || self.children().into_iter().any(|child| child.has_variable_from(first))
    }

    pub fn children_mut(&mut self) -> Vec<&mut Self> {
        children!(self, iter_mut, as_mut)
    }

    /// Whether it has a kind of operation that could fail, other than by the size of a value. Graphs are laid out by this, so
    /// stored runs need the same answers.
    pub fn can_fail(&self) -> bool {
        self.is_fallible_kind() || self.children().into_iter().any(Self::can_fail)
    }

    /// Like [`Self::can_fail`], but without arithmetic that its literals make safe, such as `n % 2`.
    pub fn can_reject(&self) -> bool {
        self.is_fallible_kind() && !self.is_safe_arithmetic() || self.children().into_iter().any(Self::can_reject)
    }

    fn is_fallible_kind(&self) -> bool {
        use BinaryOp::{Add, Divide, Multiply, Remainder, Subtract};
        match self {
            Self::Binary(Add, left, right) => !left.is_text_or_list() && !right.is_text_or_list(),
            Self::Binary(Subtract | Multiply | Divide | Remainder, ..) | Self::Index(..) | Self::Negate(_) => true,
            Self::Call(function, args) => function.can_fail(args),
            _ => false,
        }
    }

    fn is_text_or_list(&self) -> bool {
        matches!(self, Self::List(_) | Self::Interpolate(_) | Self::Const(Value::String(_)))
    }

    /// Whether it is a sum with a text or a list among its terms.
    fn is_join(&self) -> bool {
        self.is_text_or_list() || matches!(self, Self::Binary(BinaryOp::Add, a, b) if b.is_join() || a.is_join())
    }

    fn is_safe_arithmetic(&self) -> bool {
        let is_safe_divisor = |divisor| match divisor {
            Value::Int(number) => number > 0,
            Value::Float(number) => number > 1.0,
            Value::Duration(time) => !time.is_zero(),
            _ => false,
        };
        match self {
            Self::Binary(BinaryOp::Divide | BinaryOp::Remainder, _, divisor) => {
                divisor.constant().is_some_and(is_safe_divisor)
            }
            _ => self.is_join() || self.constant().is_some(),
        }
    }

    /// The result of operators on literals, such as `-1` or `60 * 60`.
    fn constant(&self) -> Option<Value> {
        fn is_of_literals(expr: &Expr) -> bool {
            matches!(expr, Expr::Const(_) | Expr::Negate(_) | Expr::Binary(..))
                && expr.children().into_iter().all(is_of_literals)
        }
        is_of_literals(self).then(|| eval(self, &[], TRIAL_BYTES_MAX).ok())?
    }
}
