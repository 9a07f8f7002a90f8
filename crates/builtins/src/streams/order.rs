//! Puts the items of an `each` with `after` in an order in which none comes before one that it waits for.

use super::listing::fill;
use crate::Entry;
use crate::support::{Encoding, source};
use offshoot_graph::{Value, View};
use offshoot_treatment::{Cost, Fails, Fault, Reads, Takes};
use std::collections::{BTreeMap, BTreeSet};

pub const ORDER: Entry = Entry {
    signature: "_order<T>(entries: List<{ after: List<String>, item: T, label: String }>) -> Stream<{ after: List<Int>, item: T }>",
    doc: "Each item, preceded by those that it names and that haven't come yet, with their places in this stream.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let (items, to) = (order(start.args[0].as_slice())?, Encoding::of_values(start.output)?);
        source(start, items.len() as u64, move |left, out| {
            fill(items[left.start as usize..].iter().map(View::from), to, out)
        })
    },
};

#[derive(Clone, Copy)]
enum Visit {
    NotYet,
    Open,
    Placed(i64),
}

fn label(entry: &Value) -> &Value {
    &entry.as_slice()[2]
}

/// For each entry, those that it names, once each.
fn resolve(entries: &[Value]) -> Result<Vec<Vec<usize>>, Fault> {
    let mut places = BTreeMap::new();
    for (at, label) in entries.iter().map(label).enumerate() {
        if places.insert(label.as_bytes(), at).is_some() {
            return Err(Fault::Failed(format!("two items have the label {:?}", label.to_text())));
        }
    }
    let named_by = |entry: &Value| {
        let find = |name: &Value| {
            places.get(name.as_bytes()).copied().ok_or_else(|| {
                let (own, name) = (label(entry).to_text(), name.to_text());
                Fault::Failed(format!("{own:?} comes after {name:?}, but no item has that label"))
            })
        };
        let mut named = entry.as_slice()[0].as_slice().iter().map(find).collect::<Result<Vec<_>, _>>()?;
        let mut seen = BTreeSet::new();
        named.retain(|&at| seen.insert(at));
        Ok(named)
    };
    entries.iter().map(named_by).collect()
}

fn order(entries: &[Value]) -> Result<Vec<Value>, Fault> {
    let (named, mut visits, mut ordered) = (resolve(entries)?, vec![Visit::NotYet; entries.len()], Vec::new());
    for first in 0..entries.len() {
        // Each entry on the way, with the places of those that it names and that have been placed.
        let mut way = Vec::from_iter(matches!(visits[first], Visit::NotYet).then_some((first, Vec::new())));
        while let Some((at, places)) = way.last_mut() {
            visits[*at] = Visit::Open;
            match named[*at].get(places.len()).map(|&next| (next, visits[next])) {
                Some((_, Visit::Placed(place))) => places.push(Value::Int(place)),
                Some((next, Visit::NotYet)) => way.push((next, Vec::new())),
                Some((next, Visit::Open)) => {
                    let cycle = way.iter().map(|(at, _)| *at).skip_while(|&at| at != next).chain([next]);
                    let cycle: Vec<_> = cycle.map(|at| format!("{:?}", label(&entries[at]).to_text())).collect();
                    return Err(Fault::Failed(format!("items wait for one another: {}", cycle.join(" after "))));
                }
                None => {
                    visits[*at] = Visit::Placed(ordered.len() as i64);
                    let fields = [Value::List(std::mem::take(places).into()), entries[*at].as_slice()[1].clone()];
                    ordered.push(Value::Record(fields.into()));
                    way.pop();
                }
            }
        }
    }
    Ok(ordered)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From `label:after,after`, gives `label:place,place`.
    fn ordered(lines: &str) -> Result<String, String> {
        let entry = |line: &str| {
            let (label, after) = line.split_once(':').unwrap();
            let after = after.split(',').filter(|name| !name.is_empty()).map(Value::string).collect();
            Value::Record([Value::List(after), Value::string(label), Value::string(label)].into())
        };
        let line = |item: &Value| {
            let places: Vec<_> = item.as_slice()[0].as_slice().iter().map(|it| it.as_int().to_string()).collect();
            format!("{}:{}", item.as_slice()[1].to_text(), places.join(","))
        };
        match order(&lines.split(' ').map(entry).collect::<Vec<_>>()) {
            Ok(items) => Ok(items.iter().map(line).collect::<Vec<_>>().join(" ")),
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
