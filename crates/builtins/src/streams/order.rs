//! Puts the items of an `each` with `after` in an order in which none comes before one that it waits for.

use crate::Entry;
use crate::support::{Stage, drive, emit, room, state};
use bytes::Bytes;
use offshoot_graph::{View, item};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use std::collections::HashMap;

pub const ORDER: Entry = Entry {
    signature: "_order<T>(entries: Stream<{ after: List<String>, item: T, label: String }>) -> Stream<{ after: List<Int>, item: T }>",
    doc: "Each item, preceded by those that it names and that haven't come yet, with their places in this stream.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| drive(start, Order::default()),
};

/// What sorting takes at most, for each entry and for each name in one.
const ENTRY_BYTES: usize = 112;
const NAME_BYTES: usize = size_of::<usize>();

/// Entries stay encoded, since a graph may have a million.
#[derive(Default)]
struct Order {
    entries: Vec<u8>,
    starts: Vec<usize>,
    indexed_bytes: usize,
    name_count: usize,
    graph: Graph,
    /// By entry.
    places: Vec<usize>,
    /// The entries that it has yet to give, with the next one last.
    unsent: Vec<usize>,
}

/// Stand for places, before an entry is reached and while those that it names are placed.
const UNSEEN: usize = usize::MAX;
const OPEN: usize = usize::MAX - 1;

/// For each entry, those that it names, once each.
#[derive(Default)]
struct Graph {
    named: Vec<usize>,
    bounds: Vec<usize>,
}

impl Graph {
    fn named_by(&self, entry: usize) -> &[usize] {
        &self.named[self.bounds[entry]..self.bounds[entry + 1]]
    }
}

struct Fields<'a> {
    /// Encoded strings.
    names: &'a [u8],
    name_count: usize,
    item: &'a [u8],
    label: &'a [u8],
}

fn take_entry<'a>(rest: &mut &'a [u8]) -> Fields<'a> {
    item::take_prefix(rest);
    let mut names = item::take_encoded(rest);
    let name_count = item::take_prefix(&mut names);
    Fields { names, name_count, item: item::take_encoded(rest), label: item::take_string(rest) }
}

fn quoted(label: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(label))
}

impl Order {
    fn entry(&self, at: usize) -> Fields<'_> {
        take_entry(&mut &self.entries[self.starts[at]..])
    }

    fn index_new_entries(&mut self) {
        let mut rest = &self.entries[std::mem::replace(&mut self.indexed_bytes, self.entries.len())..];
        while !rest.is_empty() {
            self.starts.push(self.entries.len() - rest.len());
            self.name_count += take_entry(&mut rest).name_count;
        }
    }

    fn resolve(&self) -> Result<Graph, Fault> {
        let count = self.starts.len();
        let mut by_label = HashMap::with_capacity(count);
        for (at, label) in (0..count).map(|at| (at, self.entry(at).label)) {
            if by_label.insert(label, at).is_some() {
                return Err(Fault::Failed(format!("two items have the label {}", quoted(label))));
            }
        }
        let mut graph = Graph { named: Vec::with_capacity(self.name_count), bounds: vec![0; count + 1] };
        let mut last_named_by = vec![usize::MAX; count];
        for at in 0..count {
            let Fields { mut names, label, .. } = self.entry(at);
            while !names.is_empty() {
                let name = item::take_string(&mut names);
                let Some(&named) = by_label.get(name) else {
                    let (own, name) = (quoted(label), quoted(name));
                    return Err(Fault::Failed(format!("{own} comes after {name}, but no item has that label")));
                };
                graph.named.extend((std::mem::replace(&mut last_named_by[named], at) != at).then_some(named));
            }
            graph.bounds[at + 1] = graph.named.len();
        }
        Ok(graph)
    }

    fn sort(&mut self) -> Result<(), Fault> {
        let (graph, count) = (self.resolve()?, self.starts.len());
        let (mut places, mut ordered) = (vec![UNSEEN; count], Vec::with_capacity(count));
        // Each entry on the way, with how many of those that it names have been placed.
        let mut way = Vec::new();
        for first in 0..count {
            way.extend((places[first] == UNSEEN).then_some((first, 0)));
            while let Some((at, placed)) = way.last_mut() {
                places[*at] = OPEN;
                match graph.named_by(*at).get(*placed).map(|&next| (next, places[next])) {
                    Some((next, UNSEEN)) => way.push((next, 0)),
                    Some((next, OPEN)) => {
                        let cycle = way.iter().map(|(at, _)| *at).skip_while(|&at| at != next).chain([next]);
                        let cycle: Vec<_> = cycle.map(|at| quoted(self.entry(at).label)).collect();
                        return Err(Fault::Failed(format!("items wait for one another: {}", cycle.join(" after "))));
                    }
                    Some(_) => *placed += 1,
                    None => {
                        places[*at] = ordered.len();
                        ordered.push(*at);
                        way.pop();
                    }
                }
            }
        }
        ordered.reverse();
        (self.graph, self.places, self.unsent) = (graph, places, ordered);
        Ok(())
    }
}

impl Stage for Order {
    type State = Bytes;
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        self.entries.extend_from_slice(&std::mem::take(data));
        self.index_new_entries();
        Ok(())
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        self.index_new_entries();
        self.sort()
    }

    fn has_backlog(&self) -> bool {
        !self.unsent.is_empty()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut batch = Vec::new();
        while batch.len() < room(out)
            && let Some(at) = self.unsent.pop()
        {
            let named = self.graph.named_by(at);
            item::put_record_prefix(2, &mut batch);
            item::put_list_prefix(named.len(), &mut batch);
            named.iter().for_each(|&it| item::put_view(View::Int(self.places[it] as i64), &mut batch));
            batch.extend_from_slice(self.entry(at).item);
        }
        emit(batch, out);
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let for_sorting = self.starts.len() * ENTRY_BYTES + self.name_count * NAME_BYTES;
        let (length, capacity) = (self.entries.len() + input_bytes, self.entries.capacity());
        // The shortest entry has 20 bytes, and the shortest name one.
        let growth = input_bytes * NAME_BYTES + if length > capacity { length.max(2 * capacity) } else { 0 };
        Memory { held: capacity + for_sorting, growth, ..Memory::default() }
    }

    fn save(&self) -> Option<Bytes> {
        state::small(&self.entries)
    }

    fn restore(&mut self, entries: Bytes) {
        self.entries = entries.into();
    }

    fn is_sound(&self, start: &Start<'_>) -> bool {
        state::is_readable(&self.entries, &start.inputs[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::Value;

    /// From `label:after,after`, gives `label:place,place`.
    fn ordered(lines: &str) -> Result<String, String> {
        let entry = |line: &str| {
            let (label, after) = line.split_once(':').unwrap();
            let after = after.split(',').filter(|name| !name.is_empty()).map(Value::string).collect();
            Value::Record([Value::List(after), Value::string(label), Value::string(label)].into())
        };
        let line = |item: Value| {
            let places: Vec<_> = item.as_slice()[0].as_slice().iter().map(|it| it.as_int().to_string()).collect();
            format!("{}:{}", item.as_slice()[1].to_text(), places.join(","))
        };
        let (mut order, out) = (Order::default(), &mut Output::new(usize::MAX));
        lines.split(' ').for_each(|line| order.feed(&mut item::to_bytes(&entry(line)), out).unwrap());
        match order.finish(out).and_then(|()| order.flush(out)) {
            Ok(()) => {
                let mut rest = out.pieces[0].parts().1.clone();
                let items = std::iter::from_fn(|| (!rest.is_empty()).then(|| item::take(&mut rest)));
                Ok(items.map(line).collect::<Vec<_>>().join(" "))
            }
            Err(Fault::Failed(why)) => Err(why),
            Err(other) => panic!("{other:?}"),
        }
    }

    #[test]
    fn an_item_keeps_its_place_unless_an_earlier_one_names_it() {
        assert_eq!(ordered("a: b:a c:").unwrap(), "a: b:0 c:");
        assert_eq!(ordered("app:ui,db,ui docs: db:base ui:base base:").unwrap(), "base: ui:0 db:0 app:1,2 docs:");
    }

    #[test]
    fn a_cycle_an_unknown_name_and_a_repeated_one_are_named() {
        let refusal = |lines| ordered(lines).unwrap_err();
        assert_eq!(refusal("top:a a:b b:c c:a"), r#"items wait for one another: "a" after "b" after "c" after "a""#);
        assert_eq!(refusal("a:a"), r#"items wait for one another: "a" after "a""#);
        assert_eq!(refusal("a: b:x"), r#""b" comes after "x", but no item has that label"#);
        assert_eq!(refusal("a: a:"), r#"two items have the label "a""#);
    }

    #[test]
    fn a_long_chain_needs_no_stack() {
        let chain: Vec<_> = (0..100_000).map(|at| format!("{at}:{}", at + 1)).chain(["100000:".into()]).collect();
        assert!(ordered(&chain.join(" ")).unwrap().ends_with(" 1:99998 0:99999"));
    }
}
