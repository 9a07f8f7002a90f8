//! Writes JSON Lines.

use super::json_values::write_value;
use crate::Entry;
use crate::support::{Encoding, Pile, Stage, batch_for, drive, emit, emit_and_fail, item_type, over_headers, room};
use bytes::{Buf, Bytes};
use offshoot_graph::{Arena, Type};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Takes};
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
        let item = self.from.take(items, arena);
        let written = if left_before - items.len() < LONG_LINE_BYTES {
            write_value(batch, &self.ty, item).map(|()| batch.push(b'\n'))
        } else {
            write_value(&mut self.lines, &self.ty, item).map(|()| self.lines.pile.end().push(b'\n'))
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
