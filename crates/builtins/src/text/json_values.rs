//! Writes one value as JSON, so that `parse_json` gives the very same back.

use offshoot_graph::json::is_object_key;
use offshoot_graph::{Type, View};
use serde::Serialize;
use std::io::{Error, Result, Write};
use std::time::Duration;

/// Below this, a double of seconds tells every nanosecond apart.
const SHORT: Duration = Duration::from_secs(1 << 20);

pub fn write_value<W: Write>(out: &mut W, ty: &Type, value: View) -> Result<()> {
    match (ty, value) {
        (_, View::Bool(value)) => plain(out, value),
        (_, View::Int(value)) => plain(out, value),
        (_, View::Float(value)) => plain(out, value),
        (_, View::Duration(value)) if value < SHORT => plain(out, value.as_secs_f64()),
        (_, View::Duration(value)) => {
            write!(out, "{}.{:0<1}", value.as_secs(), format!("{:09}", value.subsec_nanos()).trim_end_matches('0'))
        }
        (_, View::String(text)) => match str::from_utf8(text) {
            Ok(text) => plain(out, text),
            Err(_) => with_halves(out, text),
        },
        (Type::List(item), _) => each(out, b"[]", value.items(), |out, value| write_value(out, item, value)),
        (Type::Option(inner), _) => match value.items().get(0) {
            Some(value) => write_value(out, inner, value),
            None => out.write_all(b"null"),
        },
        (Type::Record(fields), _) => object(out, fields.iter().map(|(name, ty)| (name.as_str(), ty)), value),
        (Type::Map(key_type, value_type), _) => {
            let (brackets, [before, between, after]) = match **key_type {
                Type::String => (b"{}", ["", ":", ""]),
                _ if is_object_key(key_type) => (b"{}", ["\"", "\":", ""]),
                _ => (b"[]", ["[", ",", "]"]),
            };
            each(out, brackets, value.items().map(View::items), |out, entry| {
                out.write_all(before.as_bytes())?;
                write_value(out, key_type, entry.field(0))?;
                out.write_all(between.as_bytes())?;
                write_value(out, value_type, entry.field(1))?;
                out.write_all(after.as_bytes())
            })
        }
        // A file's header, whose fields are all simple, so that their types are never looked at.
        _ => object(out, ["executable", "kind", "mode", "path"].into_iter().map(|name| (name, ty)), value),
    }
}

fn plain(out: &mut impl Write, value: impl Serialize) -> Result<()> {
    Ok(serde_json::to_writer(out, &value)?)
}

fn object<'a>(out: &mut impl Write, fields: impl Iterator<Item = (&'a str, &'a Type)>, value: View) -> Result<()> {
    each(out, b"{}", fields.zip(value.items()), |out, ((name, ty), value)| {
        plain(out, name)?;
        out.write_all(b":")?;
        write_value(out, ty, value)
    })
}

fn each<W: Write, T>(
    out: &mut W,
    brackets: &[u8; 2],
    items: impl Iterator<Item = T>,
    write: impl Fn(&mut W, T) -> Result<()>,
) -> Result<()> {
    out.write_all(&brackets[..1])?;
    for (place, item) in items.enumerate() {
        if place > 0 {
            out.write_all(b",")?;
        }
        write(out, item)?;
    }
    out.write_all(&brackets[1..])
}

/// Text that is UTF-8 but for halves of UTF-16 pairs.
fn with_halves(out: &mut impl Write, mut text: &[u8]) -> Result<()> {
    const PART_BYTES_MAX: usize = 4096;
    out.write_all(b"\"")?;
    while let Some(chunk) = text[..text.len().min(PART_BYTES_MAX)].utf8_chunks().next() {
        text = match (text, chunk.valid()) {
            ([0xED, high @ 0xA0..=0xBF, low @ 0x80..=0xBF, rest @ ..], _) => {
                write!(out, "\\ud{:03x}", u16::from(high & 0x3F) << 6 | u16::from(low & 0x3F))?;
                rest
            }
            (_, "") => return Err(Error::other("a string isn't UTF-8")),
            (_, valid) => {
                let quoted = serde_json::to_vec(valid)?;
                out.write_all(&quoted[1..quoted.len() - 1])?;
                &text[valid.len()..]
            }
        };
    }
    out.write_all(b"\"")
}
