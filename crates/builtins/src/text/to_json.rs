//! Writes JSON Lines.

use crate::Entry;
use crate::support::{Encoding, item_type, per_item};
use offshoot_graph::json::is_object_key;
use offshoot_graph::{Type, View};
use offshoot_treatment::{Cost, Fails, Fault, Reads, Takes};
use serde::ser::{Error, Serialize, Serializer};

pub const TO_JSON: Entry = Entry {
    signature: "to_json<T>(items: Stream<T>) -> Stream<Byte>",
    doc: "One line of JSON for each item, in the form that `parse_json` reads. Fields are in the order of their names.\n\
          A string that isn't UTF-8 fails the run.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::OneValue,
    reads: Reads::All,
    start: |start| {
        let (from, ty) = (Encoding::of(&start.inputs[0]), item_type(&start.inputs[0]).clone());
        per_item(start, move |batch, index, arena, out| {
            let line_start = out.len();
            if let Err(error) = serde_json::to_writer(&mut *out, &Typed(&ty, from.take(batch, arena))) {
                out.truncate(line_start);
                return Err(Fault::Failed(format!("can't write line {} of JSON: {error}", index + 1)));
            }
            out.push(b'\n');
            Ok(())
        })
    },
};

struct Typed<'a>(&'a Type, View<'a>);

impl Serialize for Typed<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self(ty, value) = *self;
        match (ty, value) {
            (_, View::Bool(value)) => out.serialize_bool(value),
            (_, View::Int(value)) => out.serialize_i64(value),
            (_, View::Float(value)) => out.serialize_f64(value),
            (_, View::Duration(value)) => out.serialize_f64(value.as_secs_f64()),
            (_, View::String(text)) => {
                out.serialize_str(str::from_utf8(text).map_err(|_| S::Error::custom("a string isn't UTF-8"))?)
            }
            (Type::List(item), _) => out.collect_seq(value.items().map(|value| Typed(item, value))),
            (Type::Option(inner), _) => value.items().get(0).map(|value| Typed(inner, value)).serialize(out),
            (Type::Record(fields), _) => {
                out.collect_map(fields.iter().zip(value.items()).map(|((name, ty), value)| (name, Typed(ty, value))))
            }
            (Type::Map(key_type, value_type), _) => {
                let entries = value.items().map(View::items);
                let entries = entries.map(|entry| (Typed(key_type, entry.field(0)), Typed(value_type, entry.field(1))));
                if is_object_key(key_type) { out.collect_map(entries) } else { out.collect_seq(entries) }
            }
            // A file's header, whose fields are all simple, so that their types are never looked at.
            _ => out.collect_map(
                ["executable", "kind", "mode", "path"].into_iter().zip(value.items().map(|field| Typed(ty, field))),
            ),
        }
    }
}
