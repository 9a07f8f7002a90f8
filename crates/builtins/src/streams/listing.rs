//! Streams made from values.

use crate::Entry;
use crate::support::{Encoding, emit, room, source};
use offshoot_graph::View;
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Takes};

pub const RANGE: Entry = Entry {
    signature: "range(n: Int) -> Stream<Int>",
    doc: "The numbers from 0 to `n - 1`, or none if `n` is less than 1.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        source(start, start.args[0].as_int().try_into().unwrap_or(0), |left, out| {
            fill(left.map(|number| View::Int(number as i64)), Encoding::Items, out)
        })
    },
};

pub const ITEMS: Entry = Entry {
    signature: "items<T>(list: List<T>) -> Stream<T>",
    doc: "The items of a list, as a stream.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let (list, to) = (start.args[0].clone(), Encoding::of_values(start.output)?);
        source(start, list.as_slice().len() as u64, move |left, out| {
            fill(list.as_slice()[left.start as usize..].iter().map(View::from), to, out)
        })
    },
};

pub(super) fn fill<'a>(
    mut items: impl Iterator<Item = View<'a>>,
    to: Encoding,
    out: &mut Output,
) -> Result<u64, Fault> {
    let (mut batch, mut count) = (Vec::new(), 0);
    while batch.len() < room(out)
        && let Some(item) = items.next()
    {
        to.put(item, &mut batch)?;
        count += 1;
    }
    emit(batch, out);
    Ok(count)
}
