//! Built-ins that order items by a key. They keep to the memory limit by sorting on disk, and save no state.

mod by_key;
mod entry;
mod fold;
mod key;
mod runs;
mod sorter;

use crate::Entry;
use crate::streams::ListBuilder;
use crate::support::{Encoding, Limit, folding};
use by_key::{Consumer, by_key};
use fold::Fold;
use offshoot_graph::{Arena, View, item};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Reads, Takes};
use std::path::Path;

pub(crate) const ALL: &[Entry] = &[FOLD_BY, GROUP_BY, JOIN_BY, SORT_BY];

const SORT_BY: Entry = Entry {
    signature: "sort_by<T, K>(items: Stream<T>, key: (T) => K) -> Stream<T>",
    doc: "The items by rising key, and in their own order where keys are equal. Keys compare as in `sort`, so `-n` falls\n\
          and `[a, b]` sorts by `a` and then `b`. What doesn't fit in memory waits on the engine's disk. It can't sort\n\
          files.",
    cost: Cost::Blocking,
    fails: Fails::InLambdas,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| by_key(start, Sort(Encoding::of_values(start.output)?)),
};

struct Sort(Encoding);

impl Consumer for Sort {
    fn item(&mut self, _: usize, mut item: &[u8], arena: &Arena, out: &mut Vec<u8>) -> Result<bool, Fault> {
        match self.0 {
            Encoding::Items => out.extend_from_slice(item),
            Encoding::Raw => self.0.put(item::take_view(&mut item, arena), out)?,
        }
        Ok(true)
    }
}

const GROUP_BY: Entry = Entry {
    signature: "group_by<T, K>(items: Stream<T>, key: (T) => K) -> Stream<{ items: List<T>, key: K }>",
    doc: "Each key with its items, in the order of `sort_by`. One group must fit in the limit for one value: `fold_by` has\n\
          no such limit.",
    cost: Cost::Blocking,
    fails: Fails::InLambdas,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| by_key(start, Group { limit: Limit::of(start), key: Vec::new(), items: ListBuilder::default() }),
};

struct Group {
    limit: Limit,
    /// Encoded as an item.
    key: Vec<u8>,
    items: ListBuilder,
}

impl Consumer for Group {
    const GATHERS: bool = true;
    const GIVES_KEYS: bool = true;

    fn start_key(&mut self, key: View<'_>) {
        item::put_view(key, &mut self.key);
    }

    fn item(&mut self, _: usize, mut item: &[u8], arena: &Arena, _: &mut Vec<u8>) -> Result<bool, Fault> {
        self.items.push(item::take_view(&mut item, arena), self.limit, "one key's group").map(|()| true)
    }

    fn end_key(&mut self, out: &mut Vec<u8>) -> Result<(), Fault> {
        item::put_record_prefix(2, out);
        self.items.move_to(out)?;
        out.append(&mut self.key);
        Ok(())
    }

    fn memory(&self, _: usize) -> Memory {
        self.items.memory(0)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.items.shed(scratch)
    }
}

const FOLD_BY: Entry = Entry {
    signature: "fold_by<T, K, A>(items: Stream<T>, key: (T) => K, start: A, f: (A, T) => A) \
                -> Stream<{ key: K, value: A }>",
    doc: "Each key with the `fold` of its items, in the order of `sort_by`. `fold_by(word => word, 0, (n, word) => n + 1)`\n\
          counts words.",
    cost: Cost::Blocking,
    fails: Fails::InLambdas,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| by_key(start, Fold::new(folding(start, 1), start.args[0].clone(), start.value_bytes_max)),
};

const JOIN_BY: Entry = Entry {
    signature: "join_by<A, B, K>(left: Stream<A>, right: Stream<B>, left_key: (A) => K, right_key: (B) => K) \
                -> Stream<{ left: A, right: B }>",
    doc: "Every pair of items with equal keys: by rising key, then in the order of `left`, then in that of `right`. Items\n\
          with no partner are dropped. The items of `right` that share one key must fit in the limit for one value.",
    cost: Cost::Blocking,
    fails: Fails::InLambdas,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| by_key(start, Join { limit: Limit::of(start), rights: Vec::new(), paired_bytes: 0 }),
};

struct Join {
    limit: Limit,
    /// The encoded right items of the current key.
    rights: Vec<u8>,
    /// How much of `rights` the current left item has been paired with.
    paired_bytes: usize,
}

impl Consumer for Join {
    const GATHERS: bool = true;

    fn item(&mut self, input: usize, item: &[u8], _: &Arena, out: &mut Vec<u8>) -> Result<bool, Fault> {
        if input == 1 {
            self.rights.extend_from_slice(item);
            return self.limit.check(self.rights.len(), "one key's share of `right`").map(|()| true);
        }
        // One pair a call, since a single item may have more partners than there is room for.
        let mut unpaired = &self.rights[self.paired_bytes..];
        if !unpaired.is_empty() {
            item::put_record_prefix(2, out);
            out.extend_from_slice(item);
            out.extend_from_slice(item::take_encoded(&mut unpaired));
        }
        self.paired_bytes = if unpaired.is_empty() { 0 } else { self.rights.len() - unpaired.len() };
        Ok(unpaired.is_empty())
    }

    fn end_key(&mut self, _: &mut Vec<u8>) -> Result<(), Fault> {
        self.rights.clear();
        Ok(())
    }

    fn memory(&self, _: usize) -> Memory {
        Memory::held(self.rights.capacity())
    }
}
