//! Writes JSON Lines.

use crate::Entry;
use crate::support::{Encoding, Pile, Stage, batch_for, drive, emit, emit_and_fail, item_type, over_headers, room};
use bytes::{Buf, Bytes};
use offshoot_graph::json::is_object_key;
use offshoot_graph::{Arena, Type, View};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Takes};
use serde::ser::{Error, Serialize, Serializer};
use std::io;
use std::path::{Path, PathBuf};

/// An item of this size makes a long line.
const LONG_LINE_BYTES: usize = 256 << 10;

pub const TO_JSON: Entry = Entry {
    signature: "to_json<T>(items: Stream<T>) -> Stream<Byte>",
    doc: "One line of JSON for each item, in the form that `parse_json` reads. Fields are in the order of their names.\n\
          A string that isn't UTF-8 fails the run. An `Option` of an `Option` is refused, here and in `parse_json`.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::OneValue,
    reads: Reads::All,
    start: |start| {
        let (from, ty) = (Encoding::of(&start.inputs[0]), item_type(&start.inputs[0]).clone());
        let scratch = start.scratch.into();
        let writer = Writer { from, ty, index: 0, lines: Lines { pile: Pile::default(), scratch, fault: None } };
        over_headers(start, |start| drive(start, writer))
    },
};

struct Writer {
    from: Encoding,
    ty: Type,
    index: u64,
    lines: Lines,
}

/// A line may be six times as long as its item, so a long one waits on disk and leaves in parts.
struct Lines {
    pile: Pile,
    scratch: PathBuf,
    fault: Option<Fault>,
}

impl io::Write for Lines {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        let part = &text[..text.len().min(LONG_LINE_BYTES)];
        self.fault = self.pile.add_to_body(part, &self.scratch).err();
        if self.fault.is_some() { Err(io::ErrorKind::Other.into()) } else { Ok(part.len()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Writer {
    /// Adds a short line to `batch`. A long one follows it, as the backlog.
    fn write_line(&mut self, items: &mut &[u8], arena: &Arena, batch: &mut Vec<u8>) -> Result<(), Fault> {
        let (left_before, line_start) = (items.len(), batch.len());
        let item = Typed(&self.ty, self.from.take(items, arena));
        let written = if left_before - items.len() < LONG_LINE_BYTES {
            serde_json::to_writer(&mut *batch, &item).map(|()| batch.push(b'\n'))
        } else {
            serde_json::to_writer(&mut self.lines, &item).map(|()| self.lines.pile.end().push(b'\n'))
        };
        self.index = self.index.saturating_add(1);
        written.map_err(|error| {
            batch.truncate(line_start);
            self.lines.pile = Pile::default();
            self.lines
                .fault
                .take()
                .unwrap_or_else(|| Fault::Failed(format!("can't write line {} of JSON: {error}", self.index)))
        })
    }
}

impl Stage for Writer {
    type State = u64;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let (mut batch, enough) = batch_for(&data[..data.len().min(room(out))], out);
        let (mut rest, mut arena) = (&data[..], Arena::new());
        while !rest.is_empty() && batch.len() < enough && !self.has_backlog() {
            if let Err(fault) = self.write_line(&mut rest, &arena, &mut batch) {
                return emit_and_fail(batch, out, fault);
            }
            arena.reset();
        }
        out.note_arena(&arena);
        data.advance(data.len() - rest.len());
        emit(batch, out);
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        !self.lines.pile.is_empty()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        self.lines.pile.take(room(out)).map(|part| out.data(part))
    }

    fn memory(&self, _: usize) -> Memory {
        self.lines.pile.memory(0)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.lines.pile.shed(scratch)
    }

    fn save(&self) -> Option<u64> {
        Some(self.index)
    }

    fn restore(&mut self, index: u64) {
        self.index = index;
    }
}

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
