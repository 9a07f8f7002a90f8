//! Items that hold files, such as a batch or a joined pair.
//!
//! A stream of them travels as a stream of files. Each item is a *parcel*: an empty file that stands for the item's
//! value, and then the files in that value, in order. The value has a file's record wherever its type has a `File`.

use super::{FileHeader, FileKind, FileLayout};
use crate::{Type, Value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// How many files follow.
    pub files: u64,
    /// In postcard, which can be checked without its type.
    value: Bytes,
}

impl Parcel {
    pub fn header(value: &Value, files: u64) -> FileHeader {
        let value = postcard::to_extend(value, Vec::new()).expect("plain data can be encoded").into();
        let layout = FileLayout { parcel: Some(Self { files, value }), ..FileLayout::default() };
        FileHeader { layout, ..FileHeader::new(".", FileKind::Folder, 0) }
    }

    /// `None` only if it is malformed, which [`crate::Piece::from_parts`] never lets in.
    pub fn value(&self) -> Option<Value> {
        postcard::from_bytes(&self.value).ok()
    }
}

/// Where the values of a type have files. It is a value itself, so that a graph can give it to a built-in.
#[derive(Clone, Debug)]
pub struct FilePlaces(pub Value);

impl FilePlaces {
    pub fn of(ty: &Type) -> Self {
        let holding = |parts: Vec<Value>, whole: fn(_) -> Value| match parts.iter().all(|it| *it == Value::Bool(false))
        {
            true => Value::Bool(false),
            false => whole(parts.into()),
        };
        Self(match ty {
            Type::List(item) | Type::Option(item) => holding(vec![Self::of(item).0], Value::List),
            Type::Record(fields) => holding(fields.iter().map(|(_, ty)| Self::of(ty).0).collect(), Value::Record),
            ty => Value::Bool(*ty == Type::File),
        })
    }

    pub fn is_one_file(&self) -> bool {
        self.0 == Value::Bool(true)
    }

    /// The same value, with what `renumber` makes of each file's number, in order.
    pub fn renumber(&self, value: &Value, renumber: &mut impl FnMut(u64) -> u64) -> Value {
        walk(&self.0, value, renumber)
    }
}

fn walk(places: &Value, value: &Value, renumber: &mut impl FnMut(u64) -> u64) -> Value {
    match places {
        Value::Bool(true) => {
            let (number, fields) = value.as_slice().split_last().expect("a file's record has fields");
            let number = Value::Int(renumber(number.as_int() as u64) as i64);
            Value::Record(fields.iter().cloned().chain([number]).collect())
        }
        Value::List(item) => Value::List(value.as_slice().iter().map(|it| walk(&item[0], it, renumber)).collect()),
        Value::Record(fields) => {
            Value::Record(fields.iter().zip(value.as_slice()).map(|(places, it)| walk(places, it, renumber)).collect())
        }
        _ => value.clone(),
    }
}
