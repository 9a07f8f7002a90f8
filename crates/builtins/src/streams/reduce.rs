//! Built-ins that turn a stream into one block.

use crate::Entry;
use crate::support::{Encoding, Limit, Pile, Stage, decoded_bytes, drive, folding, item_type, over_headers, state};
use bytes::Bytes;
use offshoot_graph::{Arena, Folded, Folding, Type, Value, View, item};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use std::path::Path;

pub const COUNT: Entry = Entry {
    signature: "count<T>(items: Stream<T>) -> Block<Int>",
    doc: "How many items there are.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Files,
    reads: Reads::Headers,
    start: |start| over_headers(start, |start| drive(start, Count { from: Encoding::of(&start.inputs[0]), count: 0 })),
};

struct Count {
    from: Encoding,
    count: u64,
}

impl Stage for Count {
    type State = u64;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        self.count += self.from.split(data, u64::MAX).1;
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.value(&Value::Int(self.count as i64));
        Ok(())
    }

    fn save(&self) -> Option<u64> {
        Some(self.count)
    }

    fn restore(&mut self, count: u64) {
        self.count = count;
    }
}

pub const FIRST: Entry = Entry {
    signature: "first<T>(items: Stream<T>) -> Block<T>",
    doc: "The first item. Then it stops reading. An empty stream fails the run.",
    cost: Cost::Light,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        over_headers(start, |start| drive(start, First { from: Encoding::of(&start.inputs[0]), found: false }))
    },
};

struct First {
    from: Encoding,
    found: bool,
}

impl Stage for First {
    type State = bool;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let mut first = Vec::new();
        self.from.copy_as_part(&mut &data[..], &mut first);
        out.data(first);
        self.found = true;
        Ok(())
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        Err(Fault::Failed("the stream is empty, so it has no first item".into()))
    }

    fn is_satisfied(&self) -> bool {
        self.found
    }

    fn save(&self) -> Option<bool> {
        Some(self.found)
    }

    fn restore(&mut self, found: bool) {
        self.found = found;
    }
}

pub const COLLECT: Entry = Entry {
    signature: "collect<T>(items: Stream<T>) -> Block<List<T>>",
    doc: "All the items as one list, which must fit in the limit for one value.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let (from, limit) = (Encoding::of(&start.inputs[0]), Limit::of(start));
        over_headers(start, |start| drive(start, Collect { from, limit, list: ListBuilder::default() }))
    },
};

struct Collect {
    from: Encoding,
    limit: Limit,
    list: ListBuilder,
}

impl Stage for Collect {
    type State = (Bytes, usize, usize);
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        let (mut rest, mut arena) = (&std::mem::take(data)[..], Arena::new());
        while !rest.is_empty() {
            self.list.push(self.from.take(&mut rest, &arena), self.limit, "the collected list")?;
            arena.reset();
        }
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut list = Vec::new();
        self.list.move_to(&mut list)?;
        out.data(list);
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        self.list.memory(input_bytes)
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

/// Builds a list in its encoded form.
#[derive(Default)]
pub struct ListBuilder {
    encoded: Pile,
    count: usize,
    footprint: usize,
}

impl ListBuilder {
    pub fn push(&mut self, item: View<'_>, limit: Limit, what: &str) -> Result<(), Fault> {
        self.footprint += item.footprint_as_item();
        limit.check(self.footprint, what)?;
        item::put_view(item, self.encoded.end());
        self.count += 1;
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn encoded_bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn save(&self) -> Option<(Bytes, usize, usize)> {
        Some((self.encoded.small()?, self.count, self.footprint))
    }

    pub fn restored((encoded, count, footprint): (Bytes, usize, usize)) -> Self {
        Self { encoded: Vec::from(encoded).into(), count, footprint }
    }

    pub fn is_sound(&self, ty: &offshoot_graph::Type) -> bool {
        self.encoded.small().and_then(|it| item::count(&it, ty)) == Some(self.count)
    }

    /// Appends the list to `out`, and starts an empty one.
    pub fn move_to(&mut self, out: &mut Vec<u8>) -> Result<(), Fault> {
        item::put_list_prefix(self.count, out);
        out.append(self.encoded.load()?);
        (self.count, self.footprint) = (0, 0);
        Ok(())
    }

    /// For a step that adds `input_bytes`, or with none, may move it out.
    pub fn memory(&self, input_bytes: usize) -> Memory {
        match input_bytes {
            0 => self.encoded.memory_to_load(0) + Memory { working: self.encoded.len(), ..Memory::default() },
            _ => self.encoded.memory(input_bytes),
        }
    }

    pub fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.encoded.shed(scratch)
    }
}

pub const FOLD: Entry = Entry {
    signature: "fold<T, A>(items: Stream<T>, start: A, f: (A, T) => A) -> Block<A>",
    doc: "Begins with `start`, and replaces it by `f(so_far, item)` for each item. `fold(0, (sum, n) => sum + n)` adds.",
    cost: Cost::Heavy,
    fails: Fails::InLambdas,
    takes: Takes::Files,
    reads: Reads::Headers,
    start: |start| {
        let (f, result) = (folding(start, 0), item_type(start.output).clone());
        let fold = Fold {
            from: Encoding::of(&start.inputs[0]),
            so_far: f.begin(start.args[0].clone()),
            f,
            may_grow: !matches!(result, Type::Bool | Type::Int | Type::Float | Type::Duration),
            result,
            is_sound: true,
        };
        over_headers(start, |start| drive(start, fold))
    },
};

struct Fold {
    from: Encoding,
    f: Folding,
    so_far: Folded,
    result: Type,
    may_grow: bool,
    /// Whether what it restored has that type.
    is_sound: bool,
}

impl Stage for Fold {
    type State = Value;
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        /// Earlier results pile up in the arena. At this size the latest is copied out, and the rest are freed.
        const ARENA_BYTES_MAX: usize = 256 << 10;
        let mut rest = &std::mem::take(data)[..];
        while !rest.is_empty() {
            let arena = Arena::new();
            let goes_on = |rest: &[u8]| !rest.is_empty() && arena.allocated_bytes() < ARENA_BYTES_MAX;
            if let Some((f, value)) = self.f.as_plain(&mut self.so_far) {
                let mut so_far = View::from(&*value);
                while goes_on(rest) {
                    so_far = f.call(&[so_far, self.from.take(&mut rest, &arena)], &arena)?;
                }
                *value = so_far.to_value();
            }
            while goes_on(rest) {
                self.f.add(&mut self.so_far, self.from.take(&mut rest, &arena), &arena)?;
            }
            out.note_arena(&arena);
        }
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.value(&self.so_far.to_value());
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let held = self.so_far.footprint();
        let growth = if self.may_grow { decoded_bytes(input_bytes) } else { 0 };
        // At the end it is copied, and then encoded.
        Memory { held, sheddable: 0, growth, working: if input_bytes == 0 { 2 * held } else { held } }
    }

    fn save(&self) -> Option<Value> {
        (self.so_far.footprint() <= state::HELD_BYTES_MAX).then(|| self.so_far.to_value())
    }

    fn restore(&mut self, so_far: Value) {
        self.is_sound = item::count(&item::to_bytes(&so_far), &self.result).is_some();
        if self.is_sound {
            self.so_far = self.f.begin(so_far);
        }
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.is_sound
    }
}
