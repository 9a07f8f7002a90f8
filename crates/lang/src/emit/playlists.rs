//! Finds each `playlist` that could be saved without a segment that it names.

use super::crossings::{Crossing, reach_by_calls};
use super::survey::FILES;
use super::{Symbol, Wiring};
use offshoot_graph::Op;
use std::collections::{HashMap, HashSet};

/// These give no playlist without the files that came before it in its folder.
const KEEP_SEGMENTS: [&str; 5] = ["concat", "inside", "playlist", "take", "under"];

/// Those of these streams that reach `write_files` through a step that may drop or reorder files.
pub fn parted_playlists(wiring: &Wiring, playlists: impl Iterator<Item = Symbol>) -> Vec<Symbol> {
    let (mut flows, mut saved) = (HashMap::<Symbol, Vec<_>>::new(), HashSet::new());
    let mut add = |from, to: Symbol, parts: bool, crossing| {
        if wiring.builder.shapes[to as usize] == Some(FILES) {
            flows.entry(from).or_default().push((to, parts, crossing));
        }
    };
    for (id, at, node) in wiring.nodes() {
        let [into, out_of] = Crossing::of(&wiring.builder.graphs, (id, at), node);
        for (given, port) in wiring.passed_in(node) {
            super::walk::variables(&given).into_iter().for_each(|from| add(from, port, false, into));
        }
        let (read_here, parts) = match &node.op {
            Op::Builtin { name, .. } => {
                saved.extend(node.inputs.first().copied().filter(|_| name == "write_files"));
                (&node.inputs[..], !name.starts_with('_') && !KEEP_SEGMENTS.contains(&name.as_str()))
            }
            Op::Each { .. } => (&node.inputs[..1], true),
            _ => (&[][..], false),
        };
        for (port, &output) in node.outputs.iter().enumerate() {
            read_here.iter().for_each(|&input| add(input, output, parts, Crossing::Within));
            wiring.passed_out(node, port).into_iter().for_each(|inner| add(inner, output, false, out_of));
        }
    }
    let is_parted = |&playlist: &Symbol| {
        let reached = reach_by_calls([(playlist, false)], |(from, is_parted)| {
            flows.get(&from).into_iter().flatten().map(move |&(to, parts, way)| ((to, is_parted || parts), way))
        });
        saved.iter().any(|&files| reached.contains(&(files, true)))
    };
    playlists.filter(is_parted).collect()
}
