//! Reads JSON Lines straight into values of the wanted type.

use super::is_object_key;
use super::lines::per_line;
use crate::Entry;
use crate::support::{Encoding, Limit, item_type};
use bumpalo::collections::Vec as ArenaVec;
use offshoot_graph::{Arena, Type, View};
use offshoot_treatment::{Cost, Fails, Fault, Takes};
use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor,
};
use std::cell::Cell;
use std::fmt;
use std::time::Duration;

pub const PARSE_JSON: Entry = Entry {
    signature: "parse_json<T>(data: Stream<Byte>) -> Stream<T>",
    doc: "One item for each line of JSON. Blank lines, CRLF and a byte order mark are accepted, and fields that `T` lacks\n\
          are ignored. An `Option` may be `null` or absent, and a `Duration` is a number of seconds. A `Map` is an object,\n\
          or a list of `[key, value]` if its keys aren't text or whole numbers. Anything else fails the run, and the\n\
          message gives the line.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    start: |start| {
        let (to, ty, limit) = (Encoding::of_values(start.output)?, item_type(start.output).clone(), Limit::of(start));
        let mut arena = Arena::new();
        per_line(start, move |line, number, out| {
            let line = line.strip_prefix("\u{FEFF}".as_bytes()).unwrap_or(line);
            if line.trim_ascii_start().is_empty() {
                return Ok(());
            }
            arena.reset();
            to.put(parse(line, number, &ty, &arena, limit)?, out)
        })
    },
};

fn parse<'a>(line: &'a [u8], number: u64, ty: &Type, arena: &'a Arena, limit: Limit) -> Result<View<'a>, Fault> {
    let footprint = Cell::new(0);
    let mut json = serde_json::Deserializer::from_slice(line);
    let parsed = Wanted { ty, arena, footprint: &footprint, limit }.deserialize(&mut json);
    limit.check(footprint.get(), format_args!("the value on line {number}"))?;
    parsed.and_then(|value| json.end().map(|()| value)).map_err(|error| {
        if number == 1 && (line.starts_with(b"\xFF\xFE") || line.starts_with(b"\xFE\xFF")) {
            return Fault::Failed("the JSON is UTF-16: save it as UTF-8".into());
        }
        if number == 1 && line.starts_with(b"\x1F\x8B") {
            return Fault::Failed("the JSON is gzipped: put `gunzip()` before `parse_json`".into());
        }
        // The library counts lines within the one line that it was given.
        let message = error.to_string();
        let reason = message.rsplit_once(" at line ").map_or(&message[..], |(reason, _)| reason);
        let hint = if error.is_eof() { " (each value must be whole on one line)" } else { "" };
        Fault::Failed(format!("bad JSON on line {number}, column {}: {reason:.200}{hint}", error.column()))
    })
}

#[derive(Clone, Copy)]
struct Wanted<'t, 'a> {
    ty: &'t Type,
    arena: &'a Arena,
    /// Of the whole line's value so far. A short line can stand for a much larger value.
    footprint: &'t Cell<usize>,
    limit: Limit,
}

impl<'t, 'a> Wanted<'t, 'a> {
    fn of(self, ty: &'t Type) -> Self {
        Self { ty, ..self }
    }

    fn charge<E: Error>(self, bytes: usize) -> Result<(), E> {
        self.footprint.set(self.footprint.get() + bytes);
        if self.footprint.get() <= self.limit.0 { Ok(()) } else { Err(E::custom("too large")) }
    }

    fn charge_items<E: Error>(self, count: usize) -> Result<(), E> {
        self.charge(count * View::ITEM_BYTES)
    }

    fn record<A: MapAccess<'a>>(self, fields: &'t [(String, Type)], mut object: A) -> Result<View<'a>, A::Error> {
        self.charge_items(fields.len())?;
        let found = self.arena.alloc_slice_fill_copy(fields.len(), None);
        while let Some(place) = object.next_key_seed(FieldName(fields))? {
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
    fn map<E: Error>(self, mut next: impl FnMut() -> Result<Option<(View<'a>, View<'a>)>, E>) -> Result<View<'a>, E> {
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
            Type::Bool => bool::deserialize(json).map(View::Bool),
            Type::Int => json.deserialize_i64(self),
            Type::Byte => u8::deserialize(json).map(|byte| View::Int(byte.into())),
            // Adding zero turns `-0.0` into `0.0`, so that equal values have equal bytes.
            Type::Float => f64::deserialize(json).map(|number| View::Float(number + 0.0)),
            Type::Duration => {
                Duration::try_from_secs_f64(f64::deserialize(json)?).map(View::Duration).map_err(D::Error::custom)
            }
            Type::String => json.deserialize_str(self),
            Type::Option(_) => json.deserialize_option(self),
            Type::List(_) => json.deserialize_seq(self),
            Type::Map(key, _) if !is_object_key(key) => json.deserialize_seq(self),
            Type::Map(..) | Type::Record(_) => json.deserialize_map(self),
            Type::Secret => Err(D::Error::custom("a secret can't be read from JSON")),
            Type::File => Err(D::Error::custom("a file can't be read from JSON")),
        }
    }
}

/// `deserialize` asks for the one form that the type takes, so each method meets only its own types.
impl<'a> Visitor<'a> for Wanted<'_, 'a> {
    type Value = View<'a>;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self.ty {
            Type::Int => "a whole number of 64 bits",
            Type::String => "a string",
            Type::Record(_) => "an object",
            Type::Map(key, _) if is_object_key(key) => "an object",
            _ => "a list",
        })
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<View<'a>, E> {
        Ok(View::Int(number))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<View<'a>, E> {
        number.try_into().map(View::Int).map_err(|_| E::invalid_value(Unexpected::Unsigned(number), &self))
    }

    /// Data frames write whole numbers as `12.0`. From 2^53 on, digits may already have been lost.
    fn visit_f64<E: Error>(self, number: f64) -> Result<View<'a>, E> {
        let is_exact = number.fract() == 0.0 && number.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64;
        if is_exact { Ok(View::Int(number as i64)) } else { Err(E::invalid_value(Unexpected::Float(number), &self)) }
    }

    fn visit_borrowed_str<E: Error>(self, text: &'a str) -> Result<View<'a>, E> {
        self.charge(text.len()).map(|()| View::String(text.as_bytes()))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<View<'a>, E> {
        self.visit_borrowed_str(self.arena.alloc_str(text))
    }

    fn visit_none<E: Error>(self) -> Result<View<'a>, E> {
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
            _ => unreachable!("only a List or a Map asks for a list"),
        }
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<View<'a>, A::Error> {
        match self.ty {
            Type::Map(key, value) => self.map(|| object.next_entry_seed(self.of(key), self.of(value))),
            Type::Record(fields) => self.record(fields, object),
            _ => unreachable!("only a record or a Map asks for an object"),
        }
    }
}

/// Finds a field's place in a record.
struct FieldName<'t>(&'t [(String, Type)]);

impl<'a> DeserializeSeed<'a> for FieldName<'_> {
    type Value = Option<usize>;

    fn deserialize<D: Deserializer<'a>>(self, json: D) -> Result<Self::Value, D::Error> {
        json.deserialize_str(self)
    }
}

impl Visitor<'_> for FieldName<'_> {
    type Value = Option<usize>;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("a field's name")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<Self::Value, E> {
        Ok(self.0.iter().position(|(field, _)| field == name))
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
