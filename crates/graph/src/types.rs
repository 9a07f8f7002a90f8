//! The types of values and connections.

use serde::{Deserialize, Serialize};

/// The type of a value or of a stream's items. Generics are resolved before a graph is written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int,
    Float,
    Byte,
    String,
    Duration,
    /// Only as a stream's item.
    File,
    List(Box<Type>),
    /// Fields sorted by name.
    Record(Vec<(String, Type)>),
    Option(Box<Type>),
    Map(Box<Type>, Box<Type>),
    /// Its value is a `String` that only says where the root finds the secret, such as `env:TOKEN`.
    Secret,
}

/// The type of a connection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Shape {
    Stream(Type),
    Block(Type),
}
