//! Values, as they exist while a program runs.

use crate::EvalError;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// One value. Types are checked at compile time, so the accessors panic on a value of another type.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Value {
    Bool(bool),
    /// An `Int` or a `Byte`.
    Int(i64),
    Float(f64),
    /// Any bytes: not always UTF-8.
    String(Bytes),
    Duration(Duration),
    /// A list. An optional value is a list of at most one, and a map is a list of `[key, value]` sorted by key.
    List(Arc<[Value]>),
    /// A record's fields, in the order of their sorted names.
    Record(Arc<[Value]>),
}

impl Value {
    pub fn string(text: impl Into<Vec<u8>>) -> Self {
        Self::String(text.into().into())
    }

    pub fn as_bool(&self) -> bool {
        let Self::Bool(value) = self else { panic!("expected a Bool, found {self:?}") };
        *value
    }

    pub fn as_int(&self) -> i64 {
        let Self::Int(value) = self else { panic!("expected an Int, found {self:?}") };
        *value
    }

    /// An `Int` that was given for the setting called `what`.
    pub fn at_least(&self, least: u64, what: &str) -> Result<u64, EvalError> {
        let value = self.as_int();
        let refusal = || EvalError::Failed(format!("`{what}` must be at least {least}, but is {value}"));
        u64::try_from(value).ok().filter(|&value| value >= least).ok_or_else(refusal)
    }

    pub fn as_bytes(&self) -> &Bytes {
        let Self::String(value) = self else { panic!("expected a String, found {self:?}") };
        value
    }

    /// A `String` as text, for names and messages.
    pub fn to_text(&self) -> String {
        String::from_utf8_lossy(self.as_bytes()).into_owned()
    }

    pub fn as_duration(&self) -> Duration {
        let Self::Duration(value) = self else { panic!("expected a Duration, found {self:?}") };
        *value
    }

    /// A list's items or a record's fields.
    pub fn as_slice(&self) -> &[Value] {
        let (Self::List(values) | Self::Record(values)) = self else { panic!("expected a List, found {self:?}") };
        values
    }
}
