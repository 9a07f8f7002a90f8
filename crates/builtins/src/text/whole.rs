//! A whole stream of bytes as one string, and back.

use crate::Entry;
use crate::support::{Limit, Stage, drive, room, source, state};
use bytes::Bytes;
use offshoot_graph::item;
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Takes};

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
            out.data(text.slice(from..from + length));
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
    start: |start| drive(start, Text { limit: Limit::of(start), so_far: Vec::new() }),
};

struct Text {
    limit: Limit,
    so_far: Vec<u8>,
}

impl Stage for Text {
    type State = Bytes;
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        self.limit.check(self.so_far.len() + data.len(), "the text")?;
        self.so_far.extend_from_slice(&std::mem::take(data));
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let (mut text, mut prefix) = (std::mem::take(&mut self.so_far), Vec::new());
        item::put_string_prefix(text.len(), &mut prefix);
        // In place, so that the text is never in memory twice.
        text.splice(..0, prefix);
        out.data(text.into_boxed_slice());
        Ok(())
    }

    fn save(&self) -> Option<Bytes> {
        state::small(&self.so_far)
    }

    fn restore(&mut self, so_far: Bytes) {
        self.so_far = so_far.into();
    }
}
