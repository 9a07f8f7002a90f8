//! Pairs the items of two streams.

use crate::Entry;
use crate::support::{Encoding, Keeps, emit, keeping_files, room, state};
use bytes::{Buf, Bytes};
use offshoot_graph::{Piece, item};
use offshoot_treatment::{Cost, Fails, Fault, Input, Memory, Output, Reads, Takes, Treatment, Want};

pub const ZIP: Entry = Entry {
    signature: "zip<A, B>(left: Stream<A>, right: Stream<B>) -> Stream<{ left: A, right: B }>",
    doc: "Pairs the items of two streams, until the shorter one ends.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| {
        keeping_files(start, Keeps::UntilGiven, |start| {
            let encodings = [0, 1].map(|side| Encoding::of(&start.inputs[side]));
            let unread: [Bytes; 2] = state::decode(start)?.unwrap_or_default();
            state::require(unread.iter().zip(start.inputs).all(|(unread, shape)| state::is_readable(unread, shape)))?;
            Ok(Box::new(Zip { encodings, unread, ended: false }))
        })
    },
};

struct Zip {
    encodings: [Encoding; 2],
    unread: [Bytes; 2],
    ended: bool,
}

impl Treatment for Zip {
    fn wants(&self) -> Want {
        if self.ended {
            Want::Nothing
        } else {
            self.unread.iter().position(Bytes::is_empty).map_or(Want::Room, Want::Input)
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match (self.wants(), input) {
            (Want::Input(side), Input::Piece(Piece::Data(data))) => self.unread[side] = data,
            (_, input) => self.ended = input == Input::End,
        }
        let (mut batch, [mut left, mut right]) = (Vec::new(), self.unread.each_ref().map(|unread| &unread[..]));
        while !left.is_empty() && !right.is_empty() && batch.len() < room(out) {
            item::put_record_prefix(2, &mut batch);
            self.encodings[0].copy_as_part(&mut left, &mut batch);
            self.encodings[1].copy_as_part(&mut right, &mut batch);
        }
        for (bytes_left, unread) in [left.len(), right.len()].into_iter().zip(&mut self.unread) {
            unread.advance(unread.len() - bytes_left);
        }
        emit(batch, out);
        Ok(())
    }

    fn memory(&self, _: usize) -> Memory {
        Memory::held(self.unread.iter().map(Bytes::len).sum())
    }

    fn save(&self) -> Option<Vec<u8>> {
        state::encode(&[state::small(&self.unread[0])?, state::small(&self.unread[1])?]).filter(|_| !self.ended)
    }
}
