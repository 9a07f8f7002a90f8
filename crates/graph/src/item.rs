//! The one encoding of an item on a connection. Equal values give equal bytes.
//!
//! The first byte is a tag. Below [`SHORT_STRING_LIMIT`] it is the length of a `String` that follows. Lengths and
//! numbers are little-endian.

use crate::Value;
use bytes::{Buf, BufMut, Bytes};
use std::time::Duration;

pub const SHORT_STRING_LIMIT: u8 = 0xF0;
const STRING: u8 = 0xF0;
const FALSE: u8 = 0xF1;
const TRUE: u8 = 0xF2;
const INT: u8 = 0xF3;
const FLOAT: u8 = 0xF4;
const DURATION: u8 = 0xF5;
const LIST: u8 = 0xF6;
const RECORD: u8 = 0xF7;

pub fn to_bytes(value: &Value) -> Bytes {
    let mut encoded = Vec::new();
    put(value, &mut encoded);
    encoded.into()
}

/// Appends what precedes a `String` of `length` bytes.
#[inline]
pub fn put_string_prefix(length: usize, out: &mut Vec<u8>) {
    if length < SHORT_STRING_LIMIT.into() {
        out.push(length as u8);
    } else {
        out.push(STRING);
        out.put_u64_le(length as u64);
    }
}

/// Appends one item.
pub fn put(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::String(text) => {
            put_string_prefix(text.len(), out);
            out.extend_from_slice(text);
        }
        Value::Bool(value) => out.push(if *value { TRUE } else { FALSE }),
        Value::Int(value) => put_word(INT, *value as u64, out),
        Value::Float(value) => put_word(FLOAT, value.to_bits(), out),
        Value::Duration(value) => {
            put_word(DURATION, value.as_secs(), out);
            out.put_u32_le(value.subsec_nanos());
        }
        Value::List(values) | Value::Record(values) => {
            put_word(if matches!(value, Value::List(_)) { LIST } else { RECORD }, values.len() as u64, out);
            values.iter().for_each(|value| put(value, out));
        }
    }
}

fn put_word(tag: u8, word: u64, out: &mut Vec<u8>) {
    out.push(tag);
    out.put_u64_le(word);
}

/// Takes the first item off `batch`, which must hold whole items. Strings share `batch`'s memory.
pub fn take(batch: &mut Bytes) -> Value {
    match batch.get_u8() {
        STRING => {
            let length = batch.get_u64_le();
            Value::String(batch.split_to(length as usize))
        }
        FALSE => Value::Bool(false),
        TRUE => Value::Bool(true),
        INT => Value::Int(batch.get_i64_le()),
        FLOAT => Value::Float(batch.get_f64_le()),
        DURATION => Value::Duration(Duration::new(batch.get_u64_le(), batch.get_u32_le())),
        LIST => Value::List((0..batch.get_u64_le()).map(|_| take(batch)).collect()),
        RECORD => Value::Record((0..batch.get_u64_le()).map(|_| take(batch)).collect()),
        length => Value::String(batch.split_to(length.into())),
    }
}
