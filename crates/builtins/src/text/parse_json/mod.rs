//! Reads JSON in any layout straight into values of the wanted type.
//!
//! A line that is one sound value is parsed where it lies. Anything else goes through the [`Scanner`], which accepts all
//! that the first way does, so it doesn't matter how the input is cut.

mod grammar;
mod scanner;

use crate::Entry;
use crate::support::state::Added;
use crate::support::{Encoding, Limit, Pile, Stage, batch_for, drive, emit, emit_and_fail, item_type};
use bytes::{Buf, Bytes};
use offshoot_graph::{Arena, Type, json};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use scanner::{Place, Scanner};
use std::path::Path;

pub const PARSE_JSON: Entry = Entry {
    signature: "parse_json<T>(data: Stream<Byte>) -> Stream<T>",
    doc: "One item for each JSON value, however the values are laid out: one to a line, indented, or with nothing between\n\
          them. Unless `T` is written as a list, a list around the values gives its items one by one, so\n\
          `parse_json<{ n: Int }>()` reads `[{\"n\": 1}, {\"n\": 2}]` as two. CRLF and a byte order mark are accepted. Fields\n\
          that `T` lacks are passed over, whatever their size, and even if they hold `NaN` or text that isn't UTF-8. An\n\
          `Option` may be `null` or absent, and a `Duration` is a number of seconds. A `Map` is an object, or a list of\n\
          `[key, value]` if its keys aren't text or whole numbers. Half of a UTF-16 pair, such as `\\ud83d`, is kept as three\n\
          bytes that aren't UTF-8, and `to_json` writes it back. Anything else fails the run, and the message gives the line.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let (to, ty, limit) = (Encoding::of_values(start.output)?, item_type(start.output).clone(), Limit::of(start));
        drive(
            start,
            Parser { to, ty, limit, scanner: Scanner::at_line(1), text: Pile::default(), unscanned: Bytes::new() },
        )
    },
};

struct Parser {
    to: Encoding,
    ty: Type,
    limit: Limit,
    scanner: Scanner,
    /// What is needed of the value that has begun.
    text: Pile,
    /// The start of a line, from the state of a release that had no scanner.
    unscanned: Bytes,
}

impl Parser {
    /// Takes some of `data`, up to the end of a value.
    fn take(&mut self, data: &mut &[u8], arena: &Arena, batch: &mut Vec<u8>) -> Result<(), Fault> {
        if self.scanner.is_before_line()
            && let Some(end) = memchr::memchr2(b'\n', 0, data).filter(|&end| end <= self.limit.0 && data[end] != 0)
            && let Ok(value) = json::read(&data[..end], &self.ty, arena, self.limit.0, None)
        {
            self.scanner.pass_line();
            data.advance(end + 1);
            return self.to.put(value, batch);
        }
        let (mut text, kept) = (Vec::new(), self.text.len());
        let is_whole = self.scanner.scan(data, &self.ty, kept, &mut text);
        // It keeps all up to a mistake, so which of the two is met first doesn't depend on the cuts.
        let line = self.scanner.value_start().line;
        self.limit.check(kept + text.len(), format_args!("the value on line {line}"))?;
        self.text.end().append(&mut text);
        if is_whole.map_err(|(place, reason)| bad(place, reason))? { self.parse(arena, batch) } else { Ok(()) }
    }

    fn parse(&mut self, arena: &Arena, batch: &mut Vec<u8>) -> Result<(), Fault> {
        let (text, start) = (self.text.take_all()?, self.scanner.value_start());
        match json::read(&text, &self.ty, arena, self.limit.0, None) {
            Ok(value) => self.to.put(value, batch),
            Err(json::Error::TooLarge) => Err(self.limit.passed_by(format_args!("the value on line {}", start.line))),
            Err(json::Error::Bad(error)) => Err(bad(self.scanner.place_of(&text, &error), json::reason(&error))),
        }
    }

    fn take_unscanned(&mut self, batch: &mut Vec<u8>) -> Result<(), Fault> {
        let mut rest = &std::mem::take(&mut self.unscanned)[..];
        while !rest.is_empty() {
            self.take(&mut rest, &Arena::new(), batch)?;
        }
        Ok(())
    }
}

fn bad(Place { line, column }: Place, reason: impl std::fmt::Display) -> Fault {
    Fault::Failed(format!("bad JSON on line {line}, column {column}: {reason:.200}"))
}

impl Stage for Parser {
    type State = (Bytes, u64, Added<Option<Scanner>>, Added<Option<grammar::Grammar>>);

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let (mut batch, enough) = batch_for(data, out);
        let (mut rest, mut arena) = (&data[..], Arena::new());
        let mut result = self.take_unscanned(&mut batch);
        while result.is_ok() && !rest.is_empty() && batch.len() < enough {
            result = self.take(&mut rest, &arena, &mut batch);
            arena.reset();
        }
        data.advance(data.len() - rest.len());
        match result {
            Ok(()) => emit(batch, out),
            Err(fault) => return emit_and_fail(batch, out, fault),
        }
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut batch = Vec::new();
        let result = self.take_unscanned(&mut batch).and_then(|()| {
            let is_whole = self.scanner.finish().map_err(|(place, reason)| bad(place, reason))?;
            if is_whole { self.parse(&Arena::new(), &mut batch) } else { Ok(()) }?;
            self.scanner.require_closed_list().map_err(|(place, reason)| bad(place, reason))
        });
        emit(batch, out);
        result
    }

    fn memory(&self, _: usize) -> Memory {
        // If the value ends, it is in memory once as it came and once as it is emitted.
        let own = Memory { held: self.scanner.held_bytes(), working: self.text.len(), ..Memory::default() };
        self.text.memory_to_load(0) + own
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.text.shed(scratch)
    }

    fn save(&self) -> Option<Self::State> {
        let text = self.text.small().filter(|_| self.unscanned.is_empty())?;
        Some((text, 0, Added(Some(self.scanner.clone())), Added(self.scanner.skipped.clone())))
    }

    fn restore(&mut self, (text, line, Added(scanner), Added(skipped)): Self::State) {
        match scanner {
            Some(scanner) => (self.scanner, self.text) = (scanner, Vec::from(text).into()),
            None => (self.scanner, self.unscanned) = (Scanner::at_line(line), text),
        }
        self.scanner.skipped = skipped;
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.scanner.is_sound()
    }
}
