//! Borrowed values.

use crate::Value;
use bytes::Bytes;
use std::cmp::Ordering;
use std::time::Duration;

/// A value that borrows its contents. As with [`Value`], the accessors panic on a value of another type.
#[derive(Clone, Copy, Debug)]
// A whole word for the tag keeps every payload aligned, so that a view is copied without store-forwarding stalls.
#[repr(u64)]
pub enum View<'a> {
    Bool(bool),
    Int(i64),
    Float(f64),
    String(&'a [u8]),
    Duration(Duration),
    List(&'a [View<'a>]),
    Record(&'a [View<'a>]),
    /// An owned list or record, so that viewing a large one costs nothing.
    Held(&'a Value),
    /// A list that a fold adds to.
    Growing(&'a [Value]),
}

impl<'a> From<&'a Value> for View<'a> {
    #[inline]
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Bool(value) => Self::Bool(*value),
            Value::Int(value) => Self::Int(*value),
            Value::Float(value) => Self::Float(*value),
            Value::String(text) => Self::String(text),
            Value::Duration(value) => Self::Duration(*value),
            Value::List(_) | Value::Record(_) => Self::Held(value),
        }
    }
}

impl<'a> View<'a> {
    /// What a list or a record takes for each item, besides its contents. It is fixed rather than measured, so that
    /// every engine of a run draws the line in the same place.
    pub const ITEM_BYTES: usize = 40;

    /// Copies strings, so the result never keeps a whole batch alive.
    pub fn to_value(self) -> Value {
        match self {
            Self::Bool(value) => Value::Bool(value),
            Self::Int(value) => Value::Int(value),
            Self::Float(value) => Value::Float(value),
            Self::String(text) => Value::String(Bytes::copy_from_slice(text)),
            Self::Duration(value) => Value::Duration(value),
            Self::List(items) => Value::List(items.iter().map(|item| item.to_value()).collect()),
            Self::Record(items) => Value::Record(items.iter().map(|item| item.to_value()).collect()),
            Self::Held(value) => value.clone(),
            Self::Growing(items) => Value::List(items.into()),
        }
    }

    #[inline]
    pub fn as_bool(self) -> bool {
        let Self::Bool(value) = self else { mistyped("a Bool") };
        value
    }

    #[inline]
    pub fn as_int(self) -> i64 {
        let Self::Int(value) = self else { mistyped("an Int") };
        value
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        let Self::String(text) = self else { mistyped("a String") };
        text
    }

    /// A list's items or a record's fields.
    #[inline]
    pub fn items(self) -> Items<'a> {
        match self {
            Self::List(views) | Self::Record(views) => Items::Views(views),
            Self::Held(value) => Items::Values(value.as_slice()),
            Self::Growing(items) => Items::Values(items),
            _ => mistyped("a List"),
        }
    }

    #[inline]
    pub fn is_record(self) -> bool {
        matches!(self, Self::Record(_) | Self::Held(Value::Record(_)))
    }

    /// The bytes that it counts for against the limit for one value: what it takes as a [`Value`] that shares nothing.
    #[inline]
    pub fn footprint(self) -> usize {
        match self {
            Self::String(text) => text.len(),
            Self::List(_) | Self::Record(_) | Self::Held(_) | Self::Growing(_) => self.items().footprint(),
            _ => 0,
        }
    }

    /// What it adds to the footprint of a list or a record.
    #[inline]
    pub fn footprint_as_item(self) -> usize {
        Self::ITEM_BYTES + self.footprint()
    }

    /// The order of two values of one type. No `Float` is ever NaN.
    #[inline(always)]
    pub fn compare(self, other: View<'_>) -> Ordering {
        match (self, other) {
            (Self::String(a), View::String(b)) => a.cmp(b),
            (Self::Int(a), View::Int(b)) => a.cmp(&b),
            _ => self.compare_rarer(other),
        }
    }

    fn compare_rarer(self, other: View<'_>) -> Ordering {
        match (self, other) {
            (Self::Bool(a), View::Bool(b)) => a.cmp(&b),
            (Self::Duration(a), View::Duration(b)) => a.cmp(&b),
            (Self::Float(_) | Self::Int(_), _) => {
                self.as_float().partial_cmp(&other.as_float()).unwrap_or(Ordering::Equal)
            }
            _ => {
                let (a, b) = (self.items(), other.items());
                a.zip(b).map(|(a, b)| a.compare(b)).find(|order| order.is_ne()).unwrap_or(a.len().cmp(&b.len()))
            }
        }
    }

    /// A `Float`, or the nearest one to an `Int`.
    pub fn as_float(self) -> f64 {
        match self {
            Self::Float(value) => value,
            _ => self.as_int() as f64,
        }
    }
}

#[cold]
pub(super) fn mistyped(expected: &str) -> ! {
    panic!("the type checker promised {expected}")
}

/// The items of a list, or the fields of a record.
#[derive(Clone, Copy, Debug)]
pub enum Items<'a> {
    Views(&'a [View<'a>]),
    Values(&'a [Value]),
}

impl<'a> Items<'a> {
    #[inline]
    pub fn get(self, index: usize) -> Option<View<'a>> {
        match self {
            Self::Views(views) => views.get(index).copied(),
            Self::Values(values) => values.get(index).map(View::from),
        }
    }

    /// An item that the type says is there.
    #[inline]
    pub fn field(self, index: usize) -> View<'a> {
        self.get(index).expect("the type has this field")
    }

    #[inline(never)]
    fn footprint(self) -> usize {
        self.map(View::footprint_as_item).sum()
    }
}

impl<'a> Iterator for Items<'a> {
    type Item = View<'a>;

    #[inline]
    fn next(&mut self) -> Option<View<'a>> {
        match self {
            Self::Views(views) => views.split_off_first().copied(),
            Self::Values(values) => values.split_off_first().map(View::from),
        }
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        let length = match self {
            Self::Views(views) => views.len(),
            Self::Values(values) => values.len(),
        };
        (length, Some(length))
    }
}

impl ExactSizeIterator for Items<'_> {}
