//! A whole stream of bytes as one string, and back.

use crate::Entry;
use crate::support::{Limit, Pile, Stage, drive, room, source};
use bytes::Bytes;
use offshoot_graph::item;
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Takes};
use std::path::Path;

pub const BYTES: Entry = Entry {
    signature: "bytes(text: String) -> Stream<Byte>",
    doc: "The bytes of a string.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let text = start.args[0].as_bytes().clone();
        source(start, text.len() as u64, move |left, out| {
            let from = left.start as usize;
            let length = room(out).min(text.len() - from);
            // A slice would keep all of a long text in memory for as long as it is queued.
            out.data(if length == text.len() { text.clone() } else { Bytes::copy_from_slice(&text[from..][..length]) });
            Ok(length as u64)
        })
    },
};

pub const TEXT: Entry = Entry {
    signature: "text(data: Stream<Byte>) -> Block<String>",
    doc: "All the bytes as one untrimmed string, which must fit in the limit for one value.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| drive(start, Text { limit: Limit::of(start), so_far: Pile::default() }),
};

struct Text {
    limit: Limit,
    so_far: Pile,
}

impl Stage for Text {
    type State = Bytes;
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        self.limit.check(self.so_far.len() + data.len(), "the text")?;
        self.so_far.end().extend_from_slice(&std::mem::take(data));
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let (mut text, mut prefix) = (self.so_far.take_all()?, Vec::new());
        item::put_string_prefix(text.len(), &mut prefix);
        // In place, so that the text is never in memory twice.
        text.reserve_exact(prefix.len());
        text.splice(..0, prefix);
        out.data(text.into_boxed_slice());
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        if input_bytes == 0 { self.so_far.memory_to_load(0) } else { self.so_far.memory(input_bytes) }
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.so_far.shed(scratch)
    }

    fn save(&self) -> Option<Bytes> {
        self.so_far.small()
    }

    fn restore(&mut self, so_far: Bytes) {
        self.so_far = Vec::from(so_far).into();
    }
}
