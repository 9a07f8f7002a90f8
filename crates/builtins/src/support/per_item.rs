//! The loop of every treatment that turns each item into output, and remembers only how many it has seen.

use super::{Stage, Started, batch_for, drive, emit, emit_and_fail, over_headers};
use bytes::{Buf, Bytes};
use offshoot_graph::Arena;
use offshoot_treatment::{Fault, Output, Start};

/// `convert` takes one item off a batch, given that item's index, and appends what it becomes.
pub fn per_item<Convert>(start: &Start<'_>, convert: Convert) -> Started
where
    Convert: FnMut(&mut &[u8], u64, &Arena, &mut Vec<u8>) -> Result<(), Fault> + Send + 'static,
{
    over_headers(start, |start| drive(start, PerItem { convert, index: 0 }))
}

struct PerItem<Convert> {
    convert: Convert,
    index: u64,
}

impl<Convert> Stage for PerItem<Convert>
where
    Convert: FnMut(&mut &[u8], u64, &Arena, &mut Vec<u8>) -> Result<(), Fault> + Send + 'static,
{
    type State = u64;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let (mut batch, enough) = batch_for(data, out);
        let (mut rest, mut arena) = (&data[..], Arena::new());
        while !rest.is_empty() && batch.len() < enough {
            if let Err(fault) = (self.convert)(&mut rest, self.index, &arena, &mut batch) {
                return emit_and_fail(batch, out, fault);
            }
            self.index += 1;
            arena.reset();
        }
        out.note_arena(&arena);
        data.advance(data.len() - rest.len());
        emit(batch, out);
        Ok(())
    }

    fn save(&self) -> Option<u64> {
        Some(self.index)
    }

    fn restore(&mut self, index: u64) {
        self.index = index;
    }
}
