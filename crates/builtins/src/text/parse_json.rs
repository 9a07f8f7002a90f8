//! Reads JSON Lines straight into values of the wanted type.

use super::lines::per_line;
use crate::Entry;
use crate::support::{Encoding, Limit, item_type};
use offshoot_graph::{Arena, Type, View, json};
use offshoot_treatment::{Cost, Fails, Fault, Reads, Takes};

pub const PARSE_JSON: Entry = Entry {
    signature: "parse_json<T>(data: Stream<Byte>) -> Stream<T>",
    doc: "One item for each line of JSON. Blank lines, CRLF and a byte order mark are accepted, and fields that `T` lacks\n\
          are ignored. An `Option` may be `null` or absent, and a `Duration` is a number of seconds. A `Map` is an object,\n\
          or a list of `[key, value]` if its keys aren't text or whole numbers. Anything else fails the run, and the\n\
          message gives the line.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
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
    json::read(line, ty, arena, limit.0, None).map_err(|error| {
        let json::Error::Bad(error) = error else { return limit.passed_by(format_args!("the value on line {number}")) };
        if number == 1 && (line.starts_with(b"\xFF\xFE") || line.starts_with(b"\xFE\xFF")) {
            return Fault::Failed("the JSON is UTF-16: save it as UTF-8".into());
        }
        if number == 1 && line.starts_with(b"\x1F\x8B") {
            return Fault::Failed("the JSON is gzipped: put `gunzip()` before `parse_json`".into());
        }
        let hint = if error.is_eof() { " (each value must be whole on one line)" } else { "" };
        Fault::Failed(format!(
            "bad JSON on line {number}, column {}: {:.200}{hint}",
            error.column(),
            json::reason(&error)
        ))
    })
}
