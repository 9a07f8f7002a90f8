//! Sorts all of a treatment's inputs by key, and then hands their items to a [`Consumer`].

use super::key;
use super::sorter::{Sorted, Sorter};
use crate::support::{
    Encoding, Started, decoded_bytes, emit, emit_and_fail, lambda, over_headers, room, scratch_fault,
};
use offshoot_graph::{Arena, Lambda, Piece, Value, View, item};
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use std::path::Path;

/// What a consumer that gathers is given in one step.
const STEP_BYTES_MAX: usize = 256 << 10;

/// Receives items by rising key. Among equal keys, later inputs come first, and each input keeps its order.
pub trait Consumer: Send + 'static {
    /// Whether it needs `start_key`, for which the key is worked out again.
    const GIVES_KEYS: bool = false;

    /// Whether it keeps the items of a key, so that a step must take only as many as it has asked memory for.
    const GATHERS: bool = false;

    /// Comes before the first item of each key.
    fn start_key(&mut self, _key: View<'_>) {}

    /// Says whether it is done with the encoded item. If not, it is given the same one again.
    fn item(&mut self, input: usize, item: &[u8], arena: &Arena, out: &mut Vec<u8>) -> Result<bool, Fault>;

    /// Follows the last item of each key, until it says that it is done.
    fn end_key(&mut self, _out: &mut Vec<u8>) -> Result<bool, Fault> {
        Ok(true)
    }

    /// For a step that gathers `input_bytes`. What it has absorbed counts as sheddable.
    fn memory(&self, _input_bytes: usize) -> Memory {
        Memory::default()
    }

    /// Comes after `take_absorbed`. It absorbs nothing from then on.
    fn shed(&mut self, _scratch: &Path) -> Result<(), Fault> {
        Ok(())
    }

    /// Offers an item before it is sorted, and says whether it was taken. Once one is declined, all of its key must be.
    fn absorb(&mut self, _encoded_key: &[u8], _key: View<'_>, _item: View<'_>, _: &Arena) -> Result<bool, Fault> {
        Ok(false)
    }

    /// Whether what it has absorbed takes too much memory to keep.
    fn is_overfull(&self) -> bool {
        false
    }

    fn take_absorbed(&mut self) -> impl Iterator<Item = Partial> {
        std::iter::empty()
    }

    /// Gives a [`Partial`]'s value back, before the remaining items of its key.
    fn resume(&mut self, _value: View<'_>) {}
}

/// What the absorbed items of one key came to.
pub struct Partial {
    pub encoded_key: Vec<u8>,
    pub key: Value,
    pub value: Value,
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
            key: None,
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
    /// The encoded key that the consumer is in the middle of.
    key: Option<Vec<u8>>,
}

impl<C: Consumer> ByKey<C> {
    fn gather(&mut self, mut batch: &[u8], out: &mut Output) -> Result<(), Fault> {
        let (encoding, key_of) = &self.inputs[self.inputs_ended];
        let (mut arena, mut entry) = (Arena::new(), Vec::new());
        while !batch.is_empty() {
            let before = batch;
            let item = encoding.take(&mut batch, &arena);
            let key = key_of.call(&[item], &arena)?;
            key::put(key, &mut entry);
            if !self.consumer.absorb(&entry, key, item, &arena)? {
                match encoding {
                    Encoding::Items => {
                        entry.push(tag(self.inputs_ended));
                        self.sorter.push((&entry, &before[..before.len() - batch.len()])).map_err(scratch_fault)?;
                    }
                    Encoding::Raw => sort(&mut entry, self.inputs_ended, item, &mut self.sorter)?,
                }
            } else if self.consumer.is_overfull() {
                sort_absorbed(&mut self.consumer, self.inputs.len(), &mut self.sorter)?;
            }
            entry.clear();
            arena.reset();
        }
        out.note_arena(&arena);
        Ok(())
    }

    fn consume(&mut self, out: &mut Output) -> Result<(), Fault> {
        /// A step ends after this many items even with little output, so that it can be cancelled.
        const STEP_ITEMS_MAX: usize = 1 << 18;
        let Some(sorted) = &mut self.sorted else { return Ok(()) };
        let (mut batch, mut arena) = (Vec::new(), Arena::new());
        let mut bytes_left = STEP_BYTES_MAX;
        for _ in 0..STEP_ITEMS_MAX {
            let goes_on = batch.len() < room(out) && (bytes_left > 0 || !C::GATHERS);
            let Some((tagged_key, encoded)) = sorted.peek().filter(|_| goes_on) else { break };
            bytes_left = bytes_left.saturating_sub(encoded.len());
            arena.reset();
            let (key, input) = (&tagged_key[..tagged_key.len() - 1], usize::from(!tagged_key[tagged_key.len() - 1]));
            let view = || item::take_view(&mut &*encoded, &arena);
            let partial = (input == self.inputs.len()).then(|| view().items());
            if self.key.as_deref() != Some(key) {
                if self.key.is_some() && !self.consumer.end_key(&mut batch)? {
                    continue;
                }
                key.clone_into(self.key.get_or_insert_default());
                match partial {
                    Some(partial) => self.consumer.start_key(partial.field(0)),
                    None if C::GIVES_KEYS => self.consumer.start_key(self.inputs[input].1.call(&[view()], &arena)?),
                    None => {}
                }
            }
            if let Some(partial) = partial {
                self.consumer.resume(partial.field(1));
            } else {
                match self.consumer.item(input, encoded, &arena, &mut batch) {
                    Ok(true) => {}
                    Ok(false) => continue,
                    Err(fault) => return emit_and_fail(batch, out, fault),
                }
            }
            sorted.advance().map_err(scratch_fault)?;
        }
        while sorted.peek().is_none() && self.key.is_some() && batch.len() < room(out) {
            if self.consumer.end_key(&mut batch)? {
                self.key = None;
            }
        }
        out.note_arena(&arena);
        emit(batch, out);
        Ok(())
    }
}

/// Follows a key, so that later inputs sort first.
fn tag(input: usize) -> u8 {
    !(input as u8)
}

/// `entry` holds the encoded key.
fn sort(entry: &mut Vec<u8>, input: usize, item: View<'_>, sorter: &mut Sorter) -> Result<(), Fault> {
    entry.push(tag(input));
    let key_length = entry.len();
    item::put_view(item, entry);
    sorter.push(entry.split_at(key_length)).map_err(scratch_fault)
}

/// Partials count as one more input, so that each comes before the items of its key.
fn sort_absorbed(consumer: &mut impl Consumer, input_count: usize, sorter: &mut Sorter) -> Result<(), Fault> {
    consumer.take_absorbed().try_for_each(|Partial { mut encoded_key, key, value }| {
        sort(&mut encoded_key, input_count, View::Record(&[(&key).into(), (&value).into()]), sorter)
    })
}

impl<C: Consumer> Treatment for ByKey<C> {
    fn wants(&self) -> Want {
        match &self.sorted {
            None => Want::Input(self.inputs_ended),
            Some(sorted) if sorted.peek().is_some() || self.key.is_some() => Want::Room,
            Some(_) => Want::Nothing,
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match input {
            Input::Piece(Piece::Data(batch)) => self.gather(&batch, out)?,
            Input::End if self.inputs_ended + 1 < self.inputs.len() => self.inputs_ended += 1,
            Input::End => {
                sort_absorbed(&mut self.consumer, self.inputs.len(), &mut self.sorter)?;
                self.sorted = Some(self.sorter.finish().map_err(scratch_fault)?);
            }
            _ => {}
        }
        self.consume(out)
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let entries =
            self.sorted.as_ref().map_or_else(|| self.sorter.memory(decoded_bytes(input_bytes)), Sorted::memory);
        // What it gathers may double its room, and is then copied out.
        let working = if C::GATHERS && input_bytes == 0 { 3 * STEP_BYTES_MAX } else { 0 };
        entries + self.consumer.memory(input_bytes) + Memory { working, ..Memory::default() }
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        sort_absorbed(&mut self.consumer, self.inputs.len(), &mut self.sorter)?;
        self.sorter.shed().map_err(scratch_fault)?;
        self.sorted.iter_mut().try_for_each(|sorted| self.sorter.shed_result(sorted)).map_err(scratch_fault)?;
        self.consumer.shed(scratch)
    }
}
