//! The start of a stream, or all but its start.

use crate::Entry;
use crate::support::{Encoding, Stage, Started, at_least, drive, over_headers};
use bytes::Bytes;
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Start, Takes};

pub const TAKE: Entry = Entry {
    signature: "take<T>(items: Stream<T>, n: Int) -> Stream<T>",
    doc: "The first `n` items, or all if there are fewer. Then it stops reading.",
    cost: Cost::Light,
    fails: Fails::OnArguments,
    takes: Takes::Files,
    reads: Reads::Headers,
    start: |start| window(start, Keep::Head),
};

pub const SKIP: Entry = Entry {
    signature: "skip<T>(items: Stream<T>, n: Int) -> Stream<T>",
    doc: "All but the first `n` items.",
    cost: Cost::Light,
    fails: Fails::OnArguments,
    takes: Takes::Files,
    reads: Reads::Headers,
    start: |start| window(start, Keep::Tail),
};

fn window(start: &Start<'_>, keep: Keep) -> Started {
    let head_left = at_least(0, &start.args[0], "the number of items")?;
    over_headers(start, |start| drive(start, Window { encoding: Encoding::of(&start.inputs[0]), keep, head_left }))
}

#[derive(Clone, Copy, PartialEq)]
enum Keep {
    Head,
    Tail,
}

struct Window {
    encoding: Encoding,
    keep: Keep,
    head_left: u64,
}

impl Stage for Window {
    type State = u64;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let (head, count) = self.encoding.split(data, self.head_left);
        self.head_left -= count;
        let tail = std::mem::take(data);
        out.data(if self.keep == Keep::Head { head } else { tail });
        Ok(())
    }

    fn is_satisfied(&self) -> bool {
        self.keep == Keep::Head && self.head_left == 0
    }

    fn save(&self) -> Option<u64> {
        Some(self.head_left)
    }

    fn restore(&mut self, head_left: u64) {
        self.head_left = head_left;
    }
}
