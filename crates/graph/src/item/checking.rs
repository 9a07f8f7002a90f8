//! Whether bytes are items of a type, so that nothing which reads them as such can panic.

use super::{DURATION, FALSE, FLOAT, INT, LIST, RECORD, STRING, TRUE};
use crate::{FileHeader, Type};

const NANOS_A_SECOND: u32 = 1_000_000_000;

/// How many items `batch` holds, or `None` unless it is all whole items of this type.
pub fn count(mut batch: &[u8], ty: &Type) -> Option<usize> {
    let mut count = 0;
    while !batch.is_empty() {
        (batch, count) = (skip(batch, ty)?, count + 1);
    }
    Some(count)
}

/// What follows one item. Like the readers, it takes an `Int` for a `Float`, and a list for a record.
#[inline(always)]
fn skip<'a>(batch: &'a [u8], ty: &Type) -> Option<&'a [u8]> {
    let (&tag, rest) = batch.split_first()?;
    match (tag, ty) {
        (..STRING, Type::String | Type::Secret) => rest.get(tag.into()..),
        (INT, Type::Int | Type::Byte | Type::Float) => rest.get(8..),
        _ => skip_rarer(tag, rest, ty),
    }
}

fn skip_rarer<'a>(tag: u8, rest: &'a [u8], ty: &Type) -> Option<&'a [u8]> {
    if let (FALSE | TRUE, Type::Bool) = (tag, ty) {
        return Some(rest);
    }
    let (word, rest) = take_word(rest)?;
    // Every item takes a byte, so a loop over a false count ends with the batch.
    match (tag, ty) {
        (LIST | RECORD, Type::Record(fields)) if word == fields.len() as u64 => {
            fields.iter().try_fold(rest, |rest, (_, field)| skip(rest, field))
        }
        (LIST | RECORD, Type::List(item) | Type::Option(item)) => (0..word).try_fold(rest, |rest, _| skip(rest, item)),
        (LIST | RECORD, Type::Map(key, value)) => (0..word).try_fold(rest, |rest, _| skip_entry(rest, key, value)),
        // A treatment over items sees a file as its record.
        (LIST | RECORD, Type::File) if word == FileHeader::record_fields().len() as u64 => {
            FileHeader::record_fields().iter().try_fold(rest, |rest, (_, field)| skip(rest, field))
        }
        (STRING, Type::String | Type::Secret) => rest.get(word.try_into().ok()?..),
        (FLOAT, Type::Float) if f64::from_bits(word).is_finite() => Some(rest),
        (DURATION, Type::Duration) => {
            let (nanos, rest) = rest.split_first_chunk()?;
            (u32::from_le_bytes(*nanos) < NANOS_A_SECOND).then_some(rest)
        }
        _ => None,
    }
}

fn skip_entry<'a>(batch: &'a [u8], key: &Type, value: &Type) -> Option<&'a [u8]> {
    let (&(LIST | RECORD), rest) = batch.split_first()? else { return None };
    let (2, rest) = take_word(rest)? else { return None };
    skip(skip(rest, key)?, value)
}

#[inline(always)]
fn take_word(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (word, rest) = bytes.split_first_chunk()?;
    Some((u64::from_le_bytes(*word), rest))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::item::{take, take_encoded, take_view, to_bytes};
    use crate::{Arena, Value};
    use bytes::Bytes;
    use std::time::Duration;

    fn sample() -> (Type, Value) {
        let list = |items: &[Value]| Value::List(items.into());
        let fields = [
            (Type::Bool, Value::Bool(true)),
            (Type::Duration, Value::Duration(Duration::new(u64::MAX, 5))),
            (Type::Float, Value::Float(1e308)),
            (Type::List(Type::String.into()), list(&[Value::string("a"), Value::string([b'b'; 250])])),
            (Type::Map(Type::Int.into(), Type::Bool.into()), list(&[list(&[Value::Int(7), Value::Bool(false)])])),
            (Type::Option(Type::Byte.into()), list(&[])),
        ];
        let (types, values): (Vec<_>, Vec<_>) =
            fields.map(|(ty, value)| ((String::new(), ty), value)).into_iter().unzip();
        (Type::Record(types), Value::Record(values.into()))
    }

    /// Panics unless the accessors that the evaluator uses take it for this type.
    fn use_as(value: &Value, ty: &Type) {
        match ty {
            Type::Bool => _ = value.as_bool(),
            Type::Int | Type::Byte => _ = value.as_int(),
            Type::Float => assert!(crate::View::from(value).as_float().is_finite()),
            Type::String | Type::Secret | Type::File => _ = value.as_bytes(),
            Type::Duration => _ = value.as_duration(),
            Type::List(item) | Type::Option(item) => value.as_slice().iter().for_each(|one| use_as(one, item)),
            Type::Record(fields) => (0..).zip(fields).for_each(|(at, (_, ty))| use_as(&value.as_slice()[at], ty)),
            Type::Map(key, held) => value.as_slice().iter().for_each(|entry| {
                use_as(&entry.as_slice()[0], key);
                use_as(&entry.as_slice()[1], held);
            }),
        }
    }

    #[test]
    fn only_whole_items_of_the_type_are_counted() {
        let (ty, value) = sample();
        let one = to_bytes(&value);
        assert_eq!(count(&one.repeat(3), &ty), Some(3));
        assert_eq!(count(&one, &Type::List(Type::Bool.into())), None);
        assert!((1..one.len()).all(|length| count(&one[..length], &ty).is_none()));
    }

    #[test]
    fn a_damaged_item_is_refused_or_can_be_read() {
        let (ty, value) = sample();
        let (whole, mut refused) = (to_bytes(&value), 0);
        for (place, byte) in (0..whole.len()).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
            let damaged = Bytes::from([&whole[..place], &[byte], &whole[place + 1..]].concat());
            if count(&damaged, &ty).is_none() {
                refused += 1;
                continue;
            }
            let value = take(&mut damaged.clone());
            use_as(&value, &ty);
            assert_eq!(take_view(&mut &damaged[..], &Arena::new()).to_value(), value);
            assert_eq!(take_encoded(&mut &damaged[..]), damaged);
        }
        assert!((1..whole.len() * 255).contains(&refused));
    }
}
