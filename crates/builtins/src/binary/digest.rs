//! The part of a cache key that stands for one input.

use super::sha256::emit_digest;
use crate::Entry;
use crate::support::Limit;
use offshoot_graph::{StreamDigest, digest_on_this_platform};
use offshoot_treatment::{Cost, Fails, Fault, Input, Memory, Output, Reads, Start, Takes, Treatment, Want};

pub const DIGEST: Entry = Entry {
    signature: "_digest<T>(data: Stream<T>) -> Block<String>",
    doc: "A cryptographic digest of bytes or files. Of their times it has only the order, within each origin.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| Digest::start(start, StreamDigest::dating(), StreamDigest::with_order),
};

pub const EXTENT: Entry = Entry {
    signature: "_extent<T>(data: Stream<T>) -> Block<String>",
    doc: "The same with nothing of the times, but with this engine's system and processor.",
    start: |start| Digest::start(start, StreamDigest::default(), |it| digest_on_this_platform(&it.content())),
    ..DIGEST
};

type Finish = fn(&mut StreamDigest) -> [u8; 32];

struct Digest {
    digest: StreamDigest,
    finish: Finish,
    limit: Limit,
    has_ended: bool,
}

impl Digest {
    fn start(start: &Start, digest: StreamDigest, finish: Finish) -> Result<Box<dyn Treatment>, Fault> {
        Ok(Box::new(Self { digest, finish, limit: Limit::of(start), has_ended: false }))
    }
}

impl Treatment for Digest {
    fn wants(&self) -> Want {
        if self.has_ended { Want::Nothing } else { Want::Input(0) }
    }

    fn memory(&self, _input_bytes: usize) -> Memory {
        // There may be two lists, and they grow by doubling.
        Memory::held(size_of::<Self>() + 4 * self.digest.list_bytes())
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match input {
            Input::Piece(piece) => {
                self.digest.add(&piece);
                self.limit.check(self.digest.list_bytes(), "the list of a cached command's files")?;
            }
            Input::End => {
                emit_digest((self.finish)(&mut self.digest), out);
                self.has_ended = true;
            }
            Input::Room => {}
        }
        Ok(())
    }
}
