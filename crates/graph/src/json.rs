//! Reads JSON straight into a value of the wanted type, for `parse_json` and for the arguments of `main`.

use crate::{Arena, Type, View};
use bumpalo::collections::Vec as ArenaVec;
use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, Error as DeError, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor,
};
use std::cell::Cell;
use std::fmt;
use std::time::Duration;

/// What differs for JSON that a person typed.
pub trait Typed {
    /// Reads a string that stands for something else, such as `"90s"` or `"64MiB"`.
    fn scalar(&self, text: &str, ty: &Type) -> Result<View<'static>, String>;

    /// In data a field that the record lacks is passed over, but here it is a misspelling. Gives the message.
    fn unknown_field(&self, name: &str, fields: &[(String, Type)]) -> String;
}

pub enum Error {
    TooLarge,
    Bad(serde_json::Error),
}

/// Reads one value, which may take `bytes_max`.
#[inline]
pub fn read<'a>(
    text: &'a [u8],
    ty: &Type,
    arena: &'a Arena,
    bytes_max: usize,
    typed: Option<&dyn Typed>,
) -> Result<View<'a>, Error> {
    let has_rounded = Cell::new(false);
    let parse = |text: &'a [u8], pass| {
        let (footprint, mut json) = (&Cell::new(0), serde_json::Deserializer::from_slice(text));
        let wanted = Wanted { ty, arena, footprint, bytes_max, typed, has_rounded: &has_rounded, pass };
        let parsed = wanted.deserialize(&mut json);
        if footprint.get() > bytes_max {
            return Err(Error::TooLarge);
        }
        parsed.and_then(|value| json.end().map(|()| value)).map_err(Error::Bad)
    };
    let (mut checked, mut parsed) = (text, parse(text, Pass::Plain));
    if let Err(Error::Bad(_)) = parsed
        && let Some(mended) = without_lone_surrogates(text, arena)
    {
        (checked, parsed) = (mended, parse(mended, Pass::Plain).and_then(|_| parse(text, Pass::Halves)));
    }
    if parsed.is_ok() && has_rounded.get() {
        parse(checked, Pass::Digits)?;
    }
    parsed
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Plain,
    /// Keeps each half of a UTF-16 pair as its three bytes. It doesn't check strings, so it follows a plain one.
    Halves,
    /// Looks at the digits of each `Int`, and its result means nothing.
    Digits,
}

/// JSON allows half of a UTF-16 pair, as a logger leaves when it cuts a text. Each becomes U+FFFD. `None` if it has none.
fn without_lone_surrogates<'a>(text: &[u8], arena: &'a Arena) -> Option<&'a [u8]> {
    const REPLACEMENT: &[u8] = br"\ufffd";
    let unit_at = |at: usize| {
        let digits = text.get(at..at + REPLACEMENT.len())?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut mended, mut from) = (None, 0);
    while let Some(at) = text.get(from..).and_then(|rest| memchr::memchr(b'\\', rest)).map(|found| from + found) {
        from = match (unit_at(at), unit_at(at + REPLACEMENT.len())) {
            (Some(0xD800..0xDC00), Some(0xDC00..0xE000)) => at + 2 * REPLACEMENT.len(),
            (Some(0xD800..0xE000), _) => {
                mended.get_or_insert_with(|| arena.alloc_slice_copy(text))[at..][..REPLACEMENT.len()]
                    .copy_from_slice(REPLACEMENT);
                at + REPLACEMENT.len()
            }
            _ => at + 2,
        };
    }
    mended.map(|mended| &*mended)
}

/// The error's message without its place.
pub fn reason(error: &serde_json::Error) -> String {
    let message = error.to_string();
    message.rsplit_once(" at line ").map_or(&message[..], |(reason, _)| reason).into()
}

pub fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// JSON has only strings for keys. A map with other keys than text or whole numbers is a list of `[key, value]`.
pub fn is_object_key(key: &Type) -> bool {
    matches!(key, Type::String | Type::Int | Type::Byte)
}

#[derive(Clone, Copy)]
struct Wanted<'t, 'a> {
    ty: &'t Type,
    arena: &'a Arena,
    /// Of the whole value so far. A short text can stand for a much larger value.
    footprint: &'t Cell<usize>,
    bytes_max: usize,
    typed: Option<&'t dyn Typed>,
    /// Whether an `Int` has been made from a double.
    has_rounded: &'t Cell<bool>,
    pass: Pass,
}

impl<'t, 'a> Wanted<'t, 'a> {
    fn of(self, ty: &'t Type) -> Self {
        Self { ty, ..self }
    }

    fn charge<E: DeError>(self, bytes: usize) -> Result<(), E> {
        self.footprint.set(self.footprint.get() + bytes);
        if self.footprint.get() <= self.bytes_max { Ok(()) } else { Err(E::custom("too large")) }
    }

    fn charge_items<E: DeError>(self, count: usize) -> Result<(), E> {
        self.charge(count * View::ITEM_BYTES)
    }

    fn record<A: MapAccess<'a>>(self, fields: &'t [(String, Type)], mut object: A) -> Result<View<'a>, A::Error> {
        self.charge_items(fields.len())?;
        let found = self.arena.alloc_slice_fill_copy(fields.len(), None);
        while let Some(place) = object.next_key_seed(FieldName(fields, self.typed))? {
            match place {
                Some(place) => found[place] = Some(object.next_value_seed(self.of(&fields[place].1))?),
                None => _ = object.next_value::<IgnoredAny>()?,
            }
        }
        let values = fields.iter().zip(found).map(|((name, ty), found)| match (*found, ty) {
            (Some(value), _) => Ok(value),
            (None, Type::Option(_)) => Ok(View::List(&[])),
            (None, _) => Err(A::Error::custom(format_args!("the field `{name}` is missing"))),
        });
        Ok(View::Record(self.arena.alloc_slice_try_fill_iter(values)?))
    }

    /// The last of equal keys wins.
    fn map<E: DeError>(self, mut next: impl FnMut() -> Result<Option<(View<'a>, View<'a>)>, E>) -> Result<View<'a>, E> {
        let mut entries = Vec::new();
        while let Some((key, value)) = next()? {
            self.charge_items(3)?;
            entries.push([key, value]);
        }
        entries.reverse();
        entries.sort_by(|a, b| a[0].compare(b[0]));
        entries.dedup_by(|a, b| a[0].compare(b[0]).is_eq());
        let entries = entries.into_iter().map(|entry| View::List(self.arena.alloc(entry)));
        Ok(View::List(self.arena.alloc_slice_fill_iter(entries)))
    }
}

impl<'a> DeserializeSeed<'a> for Wanted<'_, 'a> {
    type Value = View<'a>;

    fn deserialize<D: Deserializer<'a>>(self, json: D) -> Result<View<'a>, D::Error> {
        match self.ty {
            Type::Int if self.pass == Pass::Digits => match <&serde_json::value::RawValue>::deserialize(json)?.get() {
                // What a person has typed in quotes, such as `"1.5GB"`, is read from its digits anyway.
                text if self.typed.is_some() && text.starts_with('"') || !has_fraction(text.trim_matches('"')) => {
                    Ok(View::Int(0))
                }
                text => Err(D::Error::invalid_value(Unexpected::Other(&format!("number `{text:.200}`")), &self)),
            },
            Type::Int if self.typed.is_some() => json.deserialize_any(self),
            Type::Bool => bool::deserialize(json).map(View::Bool),
            Type::Int => json.deserialize_i64(self),
            Type::Byte => u8::deserialize(json).map(|byte| View::Int(byte.into())),
            // Adding zero turns `-0.0` into `0.0`, so that equal values have equal bytes.
            Type::Float => f64::deserialize(json).map(|number| View::Float(number + 0.0)),
            Type::Duration => {
                let text = <&serde_json::value::RawValue>::deserialize(json)?.get();
                let otherwise = || match &mut serde_json::Deserializer::from_str(text) {
                    json if self.typed.is_some() => json.deserialize_any(self),
                    json => json.deserialize_f64(self),
                };
                let read = exact_seconds(text).map(View::Duration).map_or_else(otherwise, Ok);
                read.map_err(|error| D::Error::custom(reason(&error)))
            }
            Type::String if self.pass == Pass::Halves => json.deserialize_bytes(self),
            Type::String => json.deserialize_str(self),
            Type::Option(_) => json.deserialize_option(self),
            Type::List(_) => json.deserialize_seq(self),
            Type::Map(..) if self.typed.is_some() => json.deserialize_map(self),
            Type::Map(key, _) if !is_object_key(key) => json.deserialize_seq(self),
            Type::Map(..) | Type::Record(_) => json.deserialize_map(self),
            Type::Secret => Err(D::Error::custom("a secret can't be read from JSON")),
            Type::File => Err(D::Error::custom("a file can't be read from JSON")),
        }
    }
}

/// `deserialize` asks for the forms that the type takes, so each method meets only its own types.
impl<'a> Visitor<'a> for Wanted<'_, 'a> {
    type Value = View<'a>;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self.ty {
            Type::Int => "a whole number of 64 bits",
            Type::Duration => "a number of seconds",
            Type::String => "a string",
            Type::Record(_) => "an object",
            Type::Map(key, _) if is_object_key(key) => "an object",
            _ => "a list",
        })
    }

    fn visit_i64<E: DeError>(self, number: i64) -> Result<View<'a>, E> {
        if *self.ty == Type::Duration { self.visit_f64(number as f64) } else { Ok(View::Int(number)) }
    }

    fn visit_u64<E: DeError>(self, number: u64) -> Result<View<'a>, E> {
        match number.try_into() {
            _ if *self.ty == Type::Duration => self.visit_f64(number as f64),
            Ok(number) => Ok(View::Int(number)),
            Err(_) => Err(E::invalid_value(Unexpected::Unsigned(number), &self)),
        }
    }

    /// Data frames write whole numbers as `12.0`.
    fn visit_f64<E: DeError>(self, number: f64) -> Result<View<'a>, E> {
        if *self.ty == Type::Duration {
            return Duration::try_from_secs_f64(number).map(View::Duration).map_err(E::custom);
        }
        self.has_rounded.set(true);
        exact_whole(number).map(View::Int).ok_or_else(|| E::invalid_value(Unexpected::Float(number), &self))
    }

    fn visit_borrowed_str<E: DeError>(self, text: &'a str) -> Result<View<'a>, E> {
        match self.typed.filter(|_| *self.ty != Type::String) {
            Some(typed) => typed.scalar(text, self.ty).map_err(E::custom),
            None => self.charge(text.len()).map(|()| View::String(text.as_bytes())),
        }
    }

    fn visit_str<E: DeError>(self, text: &str) -> Result<View<'a>, E> {
        self.visit_borrowed_str(self.arena.alloc_str(text))
    }

    fn visit_bytes<E: DeError>(self, text: &[u8]) -> Result<View<'a>, E> {
        self.charge(text.len()).map(|()| View::String(self.arena.alloc_slice_copy(text)))
    }

    fn visit_none<E: DeError>(self) -> Result<View<'a>, E> {
        Ok(View::List(&[]))
    }

    fn visit_some<D: Deserializer<'a>>(self, json: D) -> Result<View<'a>, D::Error> {
        let Type::Option(inner) = self.ty else { unreachable!("only an Option asks for one") };
        self.charge_items(1)?;
        Ok(View::List(self.arena.alloc([self.of(inner).deserialize(json)?])))
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut list: A) -> Result<View<'a>, A::Error> {
        match self.ty {
            Type::Map(key, value) => self.map(|| list.next_element_seed(Pair(self.of(key), self.of(value)))),
            Type::List(item) => {
                let mut items = ArenaVec::new_in(self.arena);
                while let Some(item) = list.next_element_seed(self.of(item))? {
                    self.charge_items(1)?;
                    items.push(item);
                }
                Ok(View::List(items.into_bump_slice()))
            }
            _ => Err(A::Error::invalid_type(Unexpected::Seq, &self)),
        }
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<View<'a>, A::Error> {
        match self.ty {
            Type::Map(key, value) => self.map(|| {
                let key = match self.typed.filter(|_| **key != Type::String) {
                    Some(typed) => object
                        .next_key::<String>()?
                        .map(|text| typed.scalar(&text, key))
                        .transpose()
                        .map_err(A::Error::custom)?,
                    None => object.next_key_seed(self.of(key))?,
                };
                key.map(|key| Ok((key, object.next_value_seed(self.of(value))?))).transpose()
            }),
            Type::Record(fields) => self.record(fields, object),
            _ => Err(A::Error::invalid_type(Unexpected::Map, &self)),
        }
    }
}

/// Finds a field's place in a record.
struct FieldName<'t>(&'t [(String, Type)], Option<&'t dyn Typed>);

impl<'a> DeserializeSeed<'a> for FieldName<'_> {
    type Value = Option<usize>;

    fn deserialize<D: Deserializer<'a>>(self, json: D) -> Result<Self::Value, D::Error> {
        // A name that isn't text is only one more that the record lacks.
        json.deserialize_bytes(self)
    }
}

impl Visitor<'_> for FieldName<'_> {
    type Value = Option<usize>;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("a field's name")
    }

    fn visit_bytes<E: DeError>(self, name: &[u8]) -> Result<Self::Value, E> {
        match (self.0.iter().position(|(field, _)| field.as_bytes() == name), self.1) {
            (None, Some(typed)) => Err(E::custom(typed.unknown_field(&String::from_utf8_lossy(name), self.0))),
            (place, _) => Ok(place),
        }
    }
}

/// A map's entry, written as `[key, value]`.
struct Pair<'t, 'a>(Wanted<'t, 'a>, Wanted<'t, 'a>);

impl<'a> DeserializeSeed<'a> for Pair<'_, 'a> {
    type Value = (View<'a>, View<'a>);

    fn deserialize<D: Deserializer<'a>>(self, json: D) -> Result<Self::Value, D::Error> {
        json.deserialize_seq(self)
    }
}

impl<'a> Visitor<'a> for Pair<'_, 'a> {
    type Value = (View<'a>, View<'a>);

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("[key, value]")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut pair: A) -> Result<Self::Value, A::Error> {
        let key = pair.next_element_seed(self.0)?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        Ok((key, pair.next_element_seed(self.1)?.ok_or_else(|| A::Error::invalid_length(1, &self))?))
    }
}

/// The whole number that this is, if any. From 2^53 on, digits may already have been lost.
pub fn exact_whole(number: f64) -> Option<i64> {
    (number.fract() == 0.0 && number.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64).then_some(number as i64)
}

/// A decimal number of seconds to the nearest nanosecond, which a double can't hold beyond some weeks.
pub fn exact_seconds(number: &str) -> Option<Duration> {
    const NANOS: u128 = 1_000_000_000;
    let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, decimals) = digits.split_once(['.', ',']).unwrap_or((digits, ""));
    let whole = whole.trim_start_matches('+');
    // Down to tenths of a nanosecond.
    let places = usize::try_from(i64::from(exponent.parse::<i8>().ok()?) + whole.len() as i64 + 10).ok()?;
    let mut digits = whole.chars().chain(decimals.chars()).chain(std::iter::repeat('0')).take(places);
    let tenths = digits.try_fold(0u128, |sum, digit| sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into()))?;
    let nanos = tenths.checked_add(5)? / 10;
    Some(Duration::new((nanos / NANOS).try_into().ok()?, (nanos % NANOS) as u32))
}

/// Whether a decimal number has a fraction, however small. A double may have rounded it away.
pub fn has_fraction(number: &str) -> bool {
    let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, decimals) = digits.split_once(['.', ',']).unwrap_or((digits, ""));
    let mut from_last = decimals.bytes().rev().chain(whole.bytes().rev());
    let Some(zeros) = from_last.position(|digit| matches!(digit, b'1'..=b'9')) else { return false };
    !exponent.parse::<i64>().is_ok_and(|exponent| exponent >= decimals.len() as i64 - zeros as i64)
}
