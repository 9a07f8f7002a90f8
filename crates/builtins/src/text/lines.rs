//! Bytes to lines and back.

use crate::Entry;
use crate::support::{Limit, Pile, Stage, Started, batch_for, drive, emit, emit_and_fail, per_item};
use bytes::{Buf, Bytes};
use offshoot_graph::item;
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use std::path::Path;

pub const LINES: Entry = Entry {
    signature: "lines(data: Stream<Byte>) -> Stream<String>",
    doc: "Splits at `\\n`, and keeps a last unfinished line. A `\\r` stays in its line, where `trim_end` removes it.\n\
          So does a byte order mark, which `strip_prefix(line, \"\\xEF\\xBB\\xBF\")` removes.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        per_line(start, |line, _, out| {
            item::put_string(line, out);
            Ok(())
        })
    },
};

pub const UNLINES: Entry = Entry {
    signature: "unlines(lines: Stream<String>) -> Stream<Byte>",
    doc: "Each string, followed by `\\n`.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        per_item(start, |batch, _, _, out| {
            out.extend_from_slice(item::take_string(batch));
            out.push(b'\n');
            Ok(())
        })
    },
};

/// `convert` is given each line and its number, counted from 1, and appends what the line becomes.
fn per_line<Convert>(start: &Start<'_>, convert: Convert) -> Started
where
    Convert: FnMut(&[u8], u64, &mut Vec<u8>) -> Result<(), Fault> + Send + 'static,
{
    drive(start, PerLine { convert, limit: Limit::of(start), unfinished: Pile::default(), number: 1 })
}

struct PerLine<Convert> {
    convert: Convert,
    limit: Limit,
    /// The start of line `number`, from earlier pieces.
    unfinished: Pile,
    number: u64,
}

impl<Convert: FnMut(&[u8], u64, &mut Vec<u8>) -> Result<(), Fault>> PerLine<Convert> {
    #[inline(always)]
    fn check(&self, more: &[u8]) -> Result<(), Fault> {
        self.limit.check(self.unfinished.len() + more.len(), format_args!("line {}", self.number))
    }

    #[inline(always)]
    fn end_line(&mut self, end: &[u8], batch: &mut Vec<u8>) -> Result<(), Fault> {
        self.check(end)?;
        if self.unfinished.is_empty() {
            (self.convert)(end, self.number, batch)?;
        } else {
            self.unfinished.end().extend_from_slice(end);
            (self.convert)(&self.unfinished.take_all()?, self.number, batch)?;
        }
        self.number += 1;
        Ok(())
    }
}

impl<Convert: FnMut(&[u8], u64, &mut Vec<u8>) -> Result<(), Fault> + Send + 'static> Stage for PerLine<Convert> {
    type State = (Bytes, u64);

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let (mut batch, enough) = batch_for(data, out);
        let mut taken = 0;
        let mut ends = memchr::memchr_iter(b'\n', data);
        while batch.len() < enough {
            let Some(end) = ends.next() else {
                self.check(&data[taken..])?;
                self.unfinished.end().extend_from_slice(&data[taken..]);
                taken = data.len();
                break;
            };
            if let Err(fault) = self.end_line(&data[taken..end], &mut batch) {
                return emit_and_fail(batch, out, fault);
            }
            taken = end + 1;
        }
        data.advance(taken);
        emit(batch, out);
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut batch = Vec::new();
        if !self.unfinished.is_empty() {
            self.end_line(&[], &mut batch)?;
        }
        emit(batch, out);
        Ok(())
    }

    fn memory(&self, _: usize) -> Memory {
        // If the line ends, it is in memory once as it came and once as it is emitted.
        self.unfinished.memory_to_load(0) + Memory { working: self.unfinished.len(), ..Memory::default() }
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.unfinished.shed(scratch)
    }

    fn save(&self) -> Option<Self::State> {
        Some((self.unfinished.small()?, self.number))
    }

    fn restore(&mut self, (unfinished, number): Self::State) {
        (self.unfinished, self.number) = (Vec::from(unfinished).into(), number);
    }
}
