//! Names the steps for which objects' bytes can't take the short way.

use super::known_text::KnownTexts;
use super::wiring::{Step, Wiring, builtin_name, is_hand_off};
use super::{reading, snapshots, writing};
use crate::emit::known_entries;
use crate::emit::local_paths::LocalPaths;
use offshoot_graph::{Op, Program, Value};
use std::collections::BTreeSet;

/// One sentence for each, as far as literals and these arguments show. The program must not have been fitted to them.
pub fn bulk_on_root(program: &Program, arguments: &[Value]) -> Vec<String> {
    let entries = known_entries(program, arguments);
    let mut wiring = Wiring::new(&program.graphs, entries.iter().map(|(id, _)| *id));
    if !wiring.graphs.iter().flat_map(|graph| &graph.nodes).any(is_hand_off) {
        return Vec::new();
    }
    let texts = KnownTexts::find(&wiring.graphs, &entries);
    writing::clear_ways(&mut wiring, &texts);
    let results = writing::obstacles(&wiring, &texts).into_iter().filter(|&(sink, _)| !wiring.is_away(sink));
    let mut said = BTreeSet::from_iter(results.map(|(sink, step)| {
        format!("What `{}` saves crosses the root, because of `{}`", name(&wiring, sink), name(&wiring, step))
    }));
    let local = LocalPaths::find(&wiring.graphs, entries.iter().cloned());
    let tops = Vec::from_iter(entries.iter().map(|(id, _)| *id as usize));
    let snapshots = snapshots::allow(&mut wiring, &texts, &local, &tops);
    said.extend(reading::openers_on_root(&wiring, &texts, &snapshots).into_iter().map(|(source, step)| {
        format!("What `{}` reads crosses the root, because of `{}`", name(&wiring, source), name(&wiring, step))
    }));
    said.into_iter().collect()
}

/// As a run names it, without its items' numbers.
fn name(wiring: &Wiring, step: Step) -> String {
    let labels = wiring.steps_around(step).map(|it| &wiring.node(it).label[..]).filter(|it| !it.is_empty());
    let mut labels = Vec::from_iter(labels);
    labels.reverse();
    match &wiring.node(step).op {
        Op::Builtin { .. } if labels.is_empty() => builtin_name(wiring.node(step)).into(),
        _ => labels.join("/"),
    }
}
