//! Built-ins that order items by a key. They keep to the memory limit by sorting on disk, and save no state.

mod by_key;
mod entry;
mod fold;
mod join;
mod key;
mod runs;
mod sorter;

use crate::Entry;
use crate::streams::ListBuilder;
use crate::support::{Encoding, Keeps, Limit, folding, keeping_files};
use by_key::{Consumer, by_key};
use fold::Fold;
use join::Join;
use offshoot_graph::{Arena, View, item};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Reads, Takes};
use std::path::Path;

pub(crate) const ALL: &[Entry] = &[FOLD_BY, GROUP_BY, JOIN_BY, OUTER_JOIN_BY, SORT_BY];

const SORT_BY: Entry = Entry {
    signature: "sort_by<T, K>(items: Stream<T>, key: (T) => K) -> Stream<T>",
    doc: "The items by rising key, and in their own order where keys are equal. Keys compare as in `sort`, so `-n` falls\n\
          and `[a, b]` sorts by `a` and then `b`. What doesn't fit in memory waits on the engine's disk.\n\
          `sort_by(f => to_int(stem(f.path)))` puts `9.png` before `10.png`.",
    cost: Cost::Blocking,
    fails: Fails::InLambdas,
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| keeping_files(start, Keeps::All, |start| by_key(start, Sort(Encoding::of_values(start.output)?))),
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
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| {
        let group = Group { limit: Limit::of(start), key: Vec::new(), items: ListBuilder::default() };
        keeping_files(start, Keeps::All, |start| by_key(start, group))
    },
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

    fn end_key(&mut self, out: &mut Vec<u8>) -> Result<bool, Fault> {
        item::put_record_prefix(2, out);
        self.items.move_to(out)?;
        out.append(&mut self.key);
        Ok(true)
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
    takes: Takes::Files,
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
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| keeping_files(start, Keeps::All, |start| by_key(start, Join::new(Limit::of(start), false))),
};

const OUTER_JOIN_BY: Entry = Entry {
    signature: "outer_join_by<A, B, K>(left: Stream<A>, right: Stream<B>, left_key: (A) => K, right_key: (B) => K) \
                -> Stream<{ left: Option<A>, right: Option<B> }>",
    doc: "Like `join_by`, but an item with no partner comes out too, in its key's place, with `none` on the other side.\n\
          `outer_join_by(old, new, f => f.path, f => f.path) | filter(pair => is_none(pair.right))` finds the files that\n\
          have gone.",
    cost: Cost::Blocking,
    fails: Fails::InLambdas,
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| keeping_files(start, Keeps::All, |start| by_key(start, Join::new(Limit::of(start), true))),
};
