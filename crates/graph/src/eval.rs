//! Evaluates expressions.
//!
//! There is one evaluator. It works on [`View`]s, which borrow from the input and from an [`Arena`], so that a
//! [`Lambda`] runs over a batch of items with no allocation or reference count for each. [`eval`] wraps it for owned
//! values.

mod call;
mod collections;
mod folding;
mod format;
mod lambda;
mod numbers;
mod operators;
mod pattern;
mod shared_pattern;
#[cfg(test)]
mod tests;
mod text;
mod view;

use crate::{Expr, Value};
pub use folding::{Folded, Folding};
pub use lambda::Lambda;
pub use shared_pattern::drop_borrowed_patterns;
pub use view::{Items, View};

/// Holds what an evaluation makes, until it is reset.
pub type Arena = bumpalo::Bump;

/// Why an expression has no value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EvalError {
    /// Such as a division by zero or an index out of range.
    Failed(String),
    /// The result would pass the size limit for one value.
    TooLarge(String),
}

/// Evaluates `expr`, making no value larger than `value_bytes_max`.
pub fn eval(expr: &Expr, variables: &[Value], value_bytes_max: usize) -> Result<Value, EvalError> {
    match expr {
        Expr::Const(value) => Ok(value.clone()),
        Expr::Var(index) => Ok(variables[*index as usize].clone()),
        _ => {
            let value = Lambda::new(expr, variables, value_bytes_max).call(&[], &Arena::new()).map(View::to_value);
            drop_borrowed_patterns();
            value
        }
    }
}

/// The error is boxed so that a result is no larger than a view.
type Outcome<T> = Result<T, Box<EvalError>>;

#[cold]
fn failed(message: impl Into<String>) -> Box<EvalError> {
    Box::new(EvalError::Failed(message.into()))
}

/// Makes new values in an arena, and refuses those over the limit before it allocates them.
#[derive(Clone, Copy)]
struct Maker<'a> {
    arena: &'a Arena,
    value_bytes_max: usize,
}

/// Room for one result.
type Slot<'a> = std::mem::MaybeUninit<View<'a>>;

type Buffer<'a> = bumpalo::collections::Vec<'a, u8>;

impl<'a> Maker<'a> {
    #[inline]
    fn check(self, bytes: usize) -> Outcome<()> {
        if bytes <= self.value_bytes_max { Ok(()) } else { Err(too_large(self.value_bytes_max)) }
    }

    /// Nothing is freed before the evaluation ends, so values that each fit could together pass the engine's memory.
    #[inline]
    fn check_total(self) -> Outcome<()> {
        const VALUES_MAX: usize = 10;
        const BYTES_ALWAYS_ALLOWED: usize = 32 << 20;
        let bytes_max = self.value_bytes_max.saturating_mul(VALUES_MAX).max(BYTES_ALWAYS_ALLOWED);
        if self.arena.allocated_bytes().saturating_sub(self.arena.chunk_capacity()) <= bytes_max {
            return Ok(());
        }
        Err(Box::new(EvalError::TooLarge(format!(
            "the values of one expression would pass {bytes_max} bytes together"
        ))))
    }

    #[inline]
    fn buffer(self, length: usize) -> Outcome<Buffer<'a>> {
        self.check(length)?;
        Ok(Buffer::with_capacity_in(length, self.arena))
    }

    #[inline]
    fn append(self, buffer: &mut Buffer<'a>, text: &[u8]) -> Outcome<()> {
        self.check(buffer.len() + text.len())?;
        buffer.extend_from_slice_copy(text);
        Ok(())
    }

    #[inline]
    fn concat<'p>(self, parts: impl Iterator<Item = &'p [u8]> + Clone) -> Outcome<View<'a>> {
        let mut buffer = self.buffer(parts.clone().fold(0, |length, part| part.len().saturating_add(length)))?;
        parts.for_each(|part| buffer.extend_from_slice_copy(part));
        Ok(View::String(buffer.into_bump_slice()))
    }

    #[inline]
    fn items(self, items: impl IntoIterator<Item = View<'a>>) -> Outcome<&'a mut [View<'a>]> {
        const ITEMS_USUAL: usize = 16;
        let mut list = bumpalo::collections::Vec::with_capacity_in(ITEMS_USUAL, self.arena);
        let mut bytes = 0;
        for item in items {
            bytes += item.footprint_as_item();
            self.check(bytes)?;
            list.push(item);
        }
        Ok(list.into_bump_slice_mut())
    }

    #[inline(always)]
    fn list(self, items: impl IntoIterator<Item = View<'a>>) -> Outcome<View<'a>> {
        Ok(View::List(self.items(items)?))
    }

    fn option(self, value: Option<View<'a>>) -> View<'a> {
        View::List(self.arena.alloc_slice_copy(value.as_slice()))
    }

    fn pair(self, first: View<'a>, second: View<'a>) -> &'a [View<'a>] {
        self.arena.alloc([first, second])
    }
}

#[cold]
fn too_large(value_bytes_max: usize) -> Box<EvalError> {
    Box::new(EvalError::TooLarge(format!("a value would pass the limit of {value_bytes_max} bytes for one value")))
}
