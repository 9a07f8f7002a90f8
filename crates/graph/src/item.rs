//! The one encoding of an item on a connection. Equal values give equal bytes.
//!
//! The first byte is a tag. Below [`SHORT_STRING_LIMIT`] it is the length of a `String` that follows. Lengths and
//! numbers are little-endian.
//!
//! What comes from another engine passes [`count`] once, on its way in. After that it is read with no check, since that
//! is the hot path: the readers here panic on a malformed item, but never allocate more than its length warrants.

mod checking;

pub use checking::count;

use crate::{Arena, Items, Value, View};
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
    put_view(value.into(), out);
}

#[inline]
pub fn put_string(text: &[u8], out: &mut Vec<u8>) {
    put_string_prefix(text.len(), out);
    out.extend_from_slice(text);
}

/// Appends what precedes the `count` items of a list.
pub fn put_list_prefix(count: usize, out: &mut Vec<u8>) {
    put_word(LIST, count as u64, out);
}

/// Appends what precedes the `count` fields of a record.
pub fn put_record_prefix(count: usize, out: &mut Vec<u8>) {
    put_word(RECORD, count as u64, out);
}

#[inline(always)]
pub fn put_view(view: View<'_>, out: &mut Vec<u8>) {
    match view {
        View::String(text) => put_string(text, out),
        View::Bool(value) => out.push(if value { TRUE } else { FALSE }),
        View::Int(value) => put_word(INT, value as u64, out),
        View::Float(value) => put_word(FLOAT, value.to_bits(), out),
        View::Duration(value) => {
            put_word(DURATION, value.as_secs(), out);
            out.put_u32_le(value.subsec_nanos());
        }
        View::List(_) | View::Record(_) | View::Held(_) | View::Growing(_) => {
            put_items(view.is_record(), view.items(), out)
        }
    }
}

fn put_items(is_record: bool, items: Items<'_>, out: &mut Vec<u8>) {
    put_word(if is_record { RECORD } else { LIST }, items.len() as u64, out);
    items.for_each(|item| put_view(item, out));
}

#[inline]
fn put_word(tag: u8, word: u64, out: &mut Vec<u8>) {
    out.push(tag);
    out.extend_from_slice(&word.to_le_bytes());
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
        LIST => Value::List((0..take_count(batch)).map(|_| take(batch)).collect()),
        RECORD => Value::Record((0..take_count(batch)).map(|_| take(batch)).collect()),
        length => Value::String(batch.split_to(length.into())),
    }
}

/// Takes what precedes the items of a list or the fields of a record, and gives their number.
pub fn take_prefix(batch: &mut &[u8]) -> usize {
    batch.advance(1);
    take_count(batch)
}

#[inline(always)]
fn take_count(batch: &mut impl Buf) -> usize {
    let count = batch.get_u64_le();
    assert!(count <= batch.remaining() as u64, "a list or record is longer than its batch");
    count as usize
}

/// Like [`take`], but borrows from `batch`, and keeps lists and records in `arena`.
#[inline(always)]
pub fn take_view<'a, 'batch: 'a>(batch: &mut &'batch [u8], arena: &'a Arena) -> View<'a> {
    if batch[0] <= STRING {
        return View::String(take_string(batch));
    }
    match batch.get_u8() {
        INT => View::Int(batch.get_i64_le()),
        RECORD => View::Record(take_views(batch, arena)),
        LIST => View::List(take_views(batch, arena)),
        FLOAT => View::Float(batch.get_f64_le()),
        DURATION => View::Duration(Duration::new(batch.get_u64_le(), batch.get_u32_le())),
        tag => View::Bool(tag == TRUE),
    }
}

fn take_views<'a, 'batch: 'a>(batch: &mut &'batch [u8], arena: &'a Arena) -> &'a [View<'a>] {
    let views = arena.alloc_slice_fill_copy(take_count(batch), View::Bool(false));
    for view in views.iter_mut() {
        *view = take_view(batch, arena);
    }
    views
}

/// Takes the first item, which must be a `String`.
#[inline(always)]
pub fn take_string<'a>(batch: &mut &'a [u8]) -> &'a [u8] {
    let length = match batch.get_u8() {
        STRING => batch.get_u64_le() as usize,
        length => length.into(),
    };
    let (text, rest) = batch.split_at(length);
    *batch = rest;
    text
}

/// Takes a record of `N` strings, truths and whole numbers, or gives `None` if `encoded` starts with anything else.
pub(crate) fn take_flat_record<'a, const N: usize>(encoded: &mut &'a [u8]) -> Option<[View<'a>; N]> {
    if encoded.try_get_u8().ok()? != RECORD || encoded.try_get_u64_le().ok()? != N as u64 {
        return None;
    }
    let mut fields = [View::Bool(false); N];
    for field in &mut fields {
        *field = match encoded.try_get_u8().ok()? {
            tag @ (FALSE | TRUE) => View::Bool(tag == TRUE),
            INT => View::Int(encoded.try_get_i64_le().ok()?),
            STRING => {
                let length = encoded.try_get_u64_le().ok()?.try_into().ok()?;
                View::String(encoded.split_off(..length)?)
            }
            length @ ..SHORT_STRING_LIMIT => View::String(encoded.split_off(..length.into())?),
            _ => return None,
        };
    }
    Some(fields)
}

/// How many values an item consists of, and how many of those are lists or records.
pub fn census(mut item: &[u8]) -> (usize, usize) {
    let (mut values, mut lists) = (0, 0);
    while !item.is_empty() {
        values += 1;
        if matches!(item[0], LIST | RECORD) {
            lists += 1;
            item.advance(1 + size_of::<u64>());
        } else {
            take_encoded(&mut item);
        }
    }
    (values, lists)
}

/// Takes the first item without decoding it.
#[inline]
pub fn take_encoded<'a>(batch: &mut &'a [u8]) -> &'a [u8] {
    let whole = *batch;
    let mut values_left = 1;
    while values_left > 0 {
        values_left -= 1;
        let length = match batch.get_u8() {
            STRING => batch.get_u64_le() as usize,
            FALSE | TRUE => 0,
            INT | FLOAT => 8,
            DURATION => 12,
            LIST | RECORD => {
                values_left += batch.get_u64_le();
                0
            }
            length => length.into(),
        };
        batch.advance(length);
    }
    &whole[..whole.len() - batch.len()]
}
