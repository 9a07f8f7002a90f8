//! Cuts a stream into lists.

use super::ListBuilder;
use crate::Entry;
use crate::support::state::HELD_BYTES_MAX;
use crate::support::{Encoding, Keeps, Limit, Stage, at_least, drive, emit, item_type, keeping_files, room};
use bytes::Bytes;
use offshoot_graph::Arena;
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use std::path::Path;

pub const BATCHES: Entry = Entry {
    signature: "batches<T>(items: Stream<T>, size: Int) -> Stream<List<T>>",
    doc: "Lists of `size` items. The last may be shorter, and none is empty. One list must fit in the limit for one value,\n\
          for which the bodies of files don't count. `frames | batches(100) | each(batch => exec([\"./work\"], files: batch))`\n\
          runs one command for every 100 files.",
    cost: Cost::Heavy,
    fails: Fails::OnArguments,
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| {
        let size = at_least(1, &start.args[0], "the size of a batch")?;
        keeping_files(start, Keeps::UntilGiven, |start| {
            let (from, limit) = (Encoding::of(&start.inputs[0]), Limit::of(start));
            drive(start, Batches { from, size, limit, list: ListBuilder::default() })
        })
    },
};

struct Batches {
    from: Encoding,
    size: u64,
    limit: Limit,
    list: ListBuilder,
}

impl Stage for Batches {
    type State = (Bytes, usize, usize);
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let (mut rest, mut arena, mut lists) = (&data[..], Arena::new(), Vec::new());
        while !rest.is_empty() && lists.len() < room(out) {
            self.list.push(self.from.take(&mut rest, &arena), self.limit, "one batch")?;
            if self.list.count() as u64 >= self.size {
                self.list.move_to(&mut lists)?;
            }
            arena.reset();
        }
        *data = data.slice(data.len() - rest.len()..);
        emit(lists, out);
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut last = Vec::new();
        if self.list.count() > 0 {
            self.list.move_to(&mut last)?;
        }
        emit(last, out);
        Ok(())
    }

    /// It has a state only while its list is short.
    fn input_bytes_wanted(&self) -> Option<usize> {
        (self.list.encoded_bytes() > HELD_BYTES_MAX).then_some(HELD_BYTES_MAX / 2)
    }

    /// Any step may end a list.
    fn memory(&self, input_bytes: usize) -> Memory {
        self.list.memory(0) + Memory { working: 2 * input_bytes, ..Memory::default() }
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.list.shed(scratch)
    }

    fn save(&self) -> Option<Self::State> {
        self.list.save()
    }

    fn restore(&mut self, state: Self::State) {
        self.list = ListBuilder::restored(state);
    }

    fn is_sound(&self, start: &Start<'_>) -> bool {
        self.list.is_sound(item_type(&start.inputs[0]))
    }
}
