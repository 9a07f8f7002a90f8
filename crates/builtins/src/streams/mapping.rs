//! Built-ins that work on each item alone.

use crate::Entry;
use crate::support::{Encoding, Keeps, Started, keeping_files, lambda, per_item};
use offshoot_graph::{Shape, Type, View, item};
use offshoot_treatment::{Cost, Fails, Reads, Start, Takes};

pub const MAP: Entry = Entry {
    signature: "map<T, U>(items: Stream<T>, f: (T) => U) -> Stream<U>",
    doc: "The result of `f` for each item.",
    cost: Cost::Heavy,
    fails: Fails::InLambdas,
    takes: Takes::Files,
    reads: Reads::Headers,
    start: |start| {
        let (from, f) = (Encoding::of(&start.inputs[0]), lambda(start, 0));
        let keeps_bodies = start.inputs[0] == Shape::Stream(Type::File);
        let to = if keeps_bodies { Encoding::of(start.output) } else { Encoding::of_values(start.output)? };
        per_item(start, move |batch, _, arena, out| to.put(f.call(&[from.take(batch, arena)], arena)?, out))
    },
};

pub const FILTER: Entry = Entry {
    signature: "filter<T>(items: Stream<T>, keep: (T) => Bool) -> Stream<T>",
    doc: "The items for which `keep` is true.",
    cost: Cost::Heavy,
    fails: Fails::InLambdas,
    takes: Takes::Files,
    reads: Reads::Headers,
    start: |start| {
        let (from, keep) = (Encoding::of(&start.inputs[0]), lambda(start, 0));
        per_item(start, move |batch, _, arena, out| {
            let before = *batch;
            if keep.call(&[from.take(batch, arena)], arena)?.as_bool() {
                out.extend_from_slice(&before[..before.len() - batch.len()]);
            }
            Ok(())
        })
    },
};

pub const ENUMERATE: Entry = Entry {
    signature: "enumerate<T>(items: Stream<T>) -> Stream<{ index: Int, item: T }>",
    doc: "Each item with its place, counted from 0.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| {
        keeping_files(start, Keeps::UntilGiven, |start| {
            let from = Encoding::of(&start.inputs[0]);
            per_item(start, move |batch, index, _, out| {
                item::put_record_prefix(2, out);
                item::put_view(View::Int(index as i64), out);
                from.copy_as_part(batch, out);
                Ok(())
            })
        })
    },
};

pub const FLATTEN: Entry = Entry {
    signature: "flatten<T>(lists: Stream<List<T>>) -> Stream<T>",
    doc: "The items of each list in turn. `lines() | map(line => words(line)) | flatten()` gives every word.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::FilesToKeep,
    reads: Reads::All,
    start: |start| {
        keeping_files(start, Keeps::UntilGiven, |start| {
            let to = Encoding::of_values(start.output)?;
            per_item(start, move |batch, _, arena, out| {
                item::take_view(batch, arena).items().try_for_each(|item| to.put(item, out))
            })
        })
    },
};

pub const WIDEN: Entry = Entry {
    signature: "_widen(data: Stream<Byte>) -> Stream<Int>",
    doc: "Each byte as an encoded item.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start: |start| recode(start, Encoding::Raw, Encoding::Items),
};

pub const NARROW: Entry = Entry {
    signature: "_narrow(items: Stream<Int>) -> Stream<Byte>",
    doc: "Each encoded item as a byte.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start: |start| recode(start, Encoding::Items, Encoding::Raw),
};

fn recode(start: &Start<'_>, from: Encoding, to: Encoding) -> Started {
    per_item(start, move |batch, _, arena, out| to.put(from.take(batch, arena), out))
}
