//! The part of a cache key that stands for one input.

use super::sha256::emit_digest;
use crate::Entry;
use crate::support::Limit;
use blake3::Hasher;
use offshoot_graph::{FileHeader, FileTime, Piece, file};
use offshoot_treatment::{Cost, Fails, Fault, Input, Memory, Output, Reads, Takes, Treatment, Want};
use std::collections::BTreeMap;

pub const DIGEST: Entry = Entry {
    signature: "_digest<T>(data: Stream<T>) -> Block<String>",
    doc: "A cryptographic digest of bytes or files. Of their times it has only the order, within each origin.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let (files, body, origins, times) = Default::default();
        Ok(Box::new(Digest { files, body, origins, times, limit: Limit::of(start), has_ended: false }))
    },
};

pub const EXTENT: Entry = Entry {
    signature: "_extent<T>(data: Stream<T>) -> Block<String>",
    doc: "Reads to the end. The engine then gives the length and digest that it has tracked.",
    start: |_| Ok(Box::new(Swallow { has_ended: false })),
    cost: Cost::Light,
    ..DIGEST
};

struct Swallow {
    has_ended: bool,
}

impl Treatment for Swallow {
    fn wants(&self) -> Want {
        if self.has_ended { Want::Nothing } else { Want::Input(0) }
    }

    fn step(&mut self, input: Input, _: &mut Output) -> Result<(), Fault> {
        self.has_ended = input == Input::End;
        Ok(())
    }
}

/// A file's origin, numbered as they first appear, then its time, and its place in the stream.
type Dated = (u32, FileTime, u32);

struct Digest {
    /// Of each file's header, with its length, and of its body's digest.
    files: Hasher,
    /// Of the present file's body, or of all the bytes.
    body: Hasher,
    origins: BTreeMap<u64, u32>,
    times: Vec<Dated>,
    limit: Limit,
    has_ended: bool,
}

impl Digest {
    fn end_body(&mut self) {
        self.files.update(self.body.finalize().as_bytes());
        self.body.reset();
    }
}

impl Treatment for Digest {
    fn wants(&self) -> Want {
        if self.has_ended { Want::Nothing } else { Want::Input(0) }
    }

    fn memory(&self, _input_bytes: usize) -> Memory {
        Memory::held(size_of::<Self>() + self.times.capacity() * size_of::<Dated>())
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match input {
            Input::Piece(Piece::Data(data)) => _ = self.body.update(&data),
            Input::Piece(Piece::FileStart(header)) => {
                let (part, notes) = (file::digested_part(&header), FileHeader::decode(&header).notes);
                self.files.update(&(part.len() as u64).to_le_bytes()).update(part);
                let next = self.origins.len() as u32;
                let origin = *self.origins.entry(notes.origin).or_insert(next);
                self.times.push((origin, notes.time.unwrap_or(FileTime::MAX), self.times.len() as u32));
                self.limit.check(self.times.len() * size_of::<Dated>(), "the list of a cached command's files")?;
            }
            Input::Piece(Piece::FileEnd) => self.end_body(),
            Input::End => {
                // No header is empty, so this marks the end of the files.
                self.files.update(&0_u64.to_le_bytes());
                self.end_body();
                // A source gives its files in the order of their paths, which thus settles equal times.
                self.times.sort_unstable();
                for (origin, _, place) in std::mem::take(&mut self.times) {
                    self.files.update(&origin.to_le_bytes()).update(&place.to_le_bytes());
                }
                emit_digest(self.files.finalize().into(), out);
                self.has_ended = true;
            }
            Input::Room => {}
        }
        Ok(())
    }
}
