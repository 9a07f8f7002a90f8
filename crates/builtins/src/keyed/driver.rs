//! Sorts all of a treatment's inputs by key, and then hands their items to a [`Consumer`].

use super::key;
use super::sorter::{Sorted, Sorter};
use crate::support::{Encoding, Started, emit, lambda, over_headers, room, scratch_fault};
use offshoot_graph::{Arena, Lambda, Piece, View, item};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};

/// Receives items by rising key. Among equal keys, later inputs come first, and each input keeps its order.
pub trait Consumer: Send + 'static {
    /// Says whether it is done with the item. If not, it is given the same one again.
    fn item(&mut self, input: usize, item: View<'_>, arena: &Arena, out: &mut Vec<u8>) -> Result<bool, Fault>;

    /// Follows the last item of each key.
    fn end_key(&mut self, _key: View<'_>, _out: &mut Vec<u8>) {}
}

/// The first lambdas give the keys, one for each input.
pub fn by_key(start: &Start<'_>, consumer: impl Consumer) -> Started {
    over_headers(start, |start| {
        let inputs = start.inputs.iter().enumerate().map(|(index, shape)| (Encoding::of(shape), lambda(start, index)));
        Ok(Box::new(ByKey {
            consumer,
            inputs: inputs.collect(),
            inputs_ended: 0,
            sorter: Sorter::new(start.scratch, start.value_bytes_max),
            sorted: None,
        }))
    })
}

struct ByKey<C> {
    consumer: C,
    inputs: Vec<(Encoding, Lambda)>,
    inputs_ended: usize,
    /// Its keys end with one more byte, which tells the input. Its items are always encoded.
    sorter: Sorter,
    sorted: Option<Sorted>,
}

impl<C: Consumer> ByKey<C> {
    fn gather(&mut self, mut batch: &[u8]) -> Result<(), Fault> {
        let (encoding, key_of) = &self.inputs[self.inputs_ended];
        let (mut arena, mut entry) = (Arena::new(), Vec::new());
        while !batch.is_empty() {
            let item = encoding.take(&mut batch, &arena);
            key::put(key_of.call(&[item], &arena)?, &mut entry);
            entry.push(!(self.inputs_ended as u8));
            let key_length = entry.len();
            item::put_view(item, &mut entry);
            self.sorter.push(entry.split_at(key_length)).map_err(scratch_fault)?;
            entry.clear();
            arena.reset();
        }
        Ok(())
    }

    fn consume(&mut self, out: &mut Output) -> Result<(), Fault> {
        /// A step ends after this many items even with little output, so that it can be cancelled.
        const STEP_ITEMS_MAX: usize = 1 << 18;
        let Some(sorted) = &mut self.sorted else { return Ok(()) };
        let (mut batch, mut arena) = (Vec::new(), Arena::new());
        for _ in 0..STEP_ITEMS_MAX {
            let Some((tagged_key, encoded)) = sorted.peek().filter(|_| batch.len() < room(out)) else { break };
            arena.reset();
            // Copied, since both are needed after the sorter has moved on.
            let (key, tag) = arena.alloc_slice_copy(tagged_key).split_at(tagged_key.len() - 1);
            let item = item::take_view(&mut &*arena.alloc_slice_copy(encoded), &arena);
            let input = usize::from(!tag[0]);
            if self.consumer.item(input, item, &arena, &mut batch)? {
                sorted.advance().map_err(scratch_fault)?;
                if sorted.peek().is_none_or(|(next, _)| next[..next.len() - 1] != *key) {
                    self.consumer.end_key(self.inputs[input].1.call(&[item], &arena)?, &mut batch);
                }
            }
        }
        emit(batch, out);
        Ok(())
    }
}

impl<C: Consumer> Treatment for ByKey<C> {
    fn wants(&self) -> Want {
        match &self.sorted {
            None => Want::Input(self.inputs_ended),
            Some(sorted) if sorted.peek().is_some() => Want::Room,
            Some(_) => Want::Nothing,
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match input {
            Input::Piece(Piece::Data(batch)) => self.gather(&batch)?,
            Input::End if self.inputs_ended + 1 < self.inputs.len() => self.inputs_ended += 1,
            Input::End => self.sorted = Some(self.sorter.finish().map_err(scratch_fault)?),
            _ => {}
        }
        self.consume(out)
    }
}
