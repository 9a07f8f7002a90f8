//! Has the hand-offs whose results are bound for object storage stage them there, and send the sink locators.

use super::known_text::KnownTexts;
use super::wiring::{DISTANCE_MAX, Reader, Step, Wiring, builtin_name, is_hand_off};
use crate::emit::walk;
use offshoot_graph::{Expr, Location, Op, Value};
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

/// Less than this is sent along. A part of an object can't be shorter, unless it is the last.
const PART_BYTES_MIN: i64 = 5 << 20;
/// Staging a file takes a request more, which a small one isn't worth.
const FILE_BYTES_MIN: i64 = 16 << 10;

/// A graph, and a reader in it.
type Reading = (usize, Reader);

#[derive(Clone, Copy, Default)]
struct Way {
    distance: usize,
    is_in_item: bool,
    is_away: bool,
}

/// Says whether it changed anything.
pub fn stage_early(wiring: &mut Wiring, texts: &KnownTexts) -> bool {
    let mut is_changed = false;
    for sink in wiring.calls_of(&["write", "write_files"]) {
        let (is_tree, known) =
            (builtin_name(wiring.node(sink)) != "write", texts.of(sink.0, &wiring.node(sink).args[0]));
        // Rights and notifications go by prefix, so the bytes mustn't lie above the folder that they are meant for. Any
        // computed part may hold a `/`.
        if !known.is_whole {
            continue;
        }
        let folder = if is_tree && known.is_whole { &known.start } else { known.folder() };
        let input = (sink.0, Reader::Node { node: sink.1, port: 0 });
        let Some(starts) = Location::is_object(folder).then(|| starts(wiring, input, Way::default())).flatten() else {
            continue;
        };
        for ((graph, reader), is_away) in starts {
            let least = if is_tree { FILE_BYTES_MIN } else { PART_BYTES_MIN };
            let args = vec![Value::String(folder.to_vec().into()), Value::Int(least), Value::Bool(is_away)];
            wiring.add_before(graph, &[reader], Hidden::Stage, args);
        }
        wiring.node_mut(sink).args.insert(1, Expr::Const(Value::Bool(true)));
        is_changed = true;
    }
    wiring.settle();
    is_changed
}

/// Where the bodies that reach this reader are to become locators, and whether that is inside a hand-off. `None` if no
/// hand-off is upstream, with only steps that pass bodies on between.
fn starts(wiring: &Wiring, reading: Reading, way: Way) -> Option<Vec<(Reading, bool)>> {
    let (feeders, step) = feeders(wiring, reading).filter(|_| way.distance < DISTANCE_MAX)?;
    let is_result = |feeder: &Reading| matches!(feeder.1, Reader::Output(_));
    // `_stage` can't carry on in the middle of a body. Nor can a command, and an item is short.
    let enters = is_hand_off(wiring.node(step))
        && feeders.iter().all(is_result)
        && (way.is_in_item || has_command(wiring, feeders[0].0));
    let is_in_item = way.is_in_item || matches!(wiring.node(step).op, Op::Each { .. });
    let way = Way { distance: way.distance + 1, is_in_item, is_away: way.is_away || enters };
    let further: Vec<_> = feeders.iter().map(|&feeder| starts(wiring, feeder, way)).collect();
    (enters || further.iter().any(Option::is_some)).then(|| {
        let here = |(further, feeder): (Option<_>, _)| further.unwrap_or(vec![(feeder, way.is_away)]);
        further.into_iter().zip(feeders).flat_map(here).collect()
    })
}

/// The readers whose bodies are passed on unread to this reader alone, and the step that does it.
fn feeders(wiring: &Wiring, (graph, reader): Reading) -> Option<(Vec<Reading>, Step)> {
    let wire = wiring.wire_of(graph, reader);
    if wiring.readers(wire).len() > 1 {
        return None;
    }
    let inputs = |step: Step, ports: std::ops::Range<usize>| {
        Some((ports.map(|port| (step.0, Reader::Node { node: step.1, port })).collect(), step))
    };
    if wire.1 < wiring.graphs[graph].inputs {
        let caller = wiring.only_caller(graph).filter(|&step| matches!(wiring.node(step).op, Op::Scope { .. }))?;
        return inputs(caller, wire.1 as usize..wire.1 as usize + 1);
    }
    let (step, port) = wiring.producer(wire)?;
    let node = wiring.node(step);
    match (&node.op, builtin_name(node), Hidden::of(&node.op)) {
        _ if node.output_for_items() == Some(wire.1) => None,
        (Op::Each { .. } | Op::Scope { .. } | Op::If { .. }, ..) => {
            let results: Vec<_> = wiring.own_bodies(step)?.into_iter().map(|it| (it, Reader::Output(port))).collect();
            let is_alike = |&(body, result): &Reading| wiring.shape(wiring.wire_of(body, result)) == wiring.shape(wire);
            results.iter().all(is_alike).then_some((results, step))
        }
        _ if port > 0 => None,
        (_, "filter" | "skip" | "take", _) if wiring.is_files(wire) => inputs(step, 0..1),
        (_, "file" | "inside" | "under", _)
        | (.., Some(Hidden::Copy | Hidden::Enter | Hidden::Item | Hidden::Until)) => inputs(step, 0..1),
        (_, "concat", _) => inputs(step, 0..node.inputs.len()),
        (.., Some(Hidden::Unless)) => inputs(step, 0..node.inputs.len() - 1),
        _ => None,
    }
}

fn has_command(wiring: &Wiring, graph: usize) -> bool {
    let (mut seen, mut pending) = (BTreeSet::new(), vec![graph]);
    while let Some(graph) = pending.pop() {
        for node in &wiring.graphs[graph].nodes {
            if matches!(node.op, Op::Command(_)) {
                return true;
            }
            pending.extend(walk::bodies(&node.op).into_iter().map(|body| body as usize).filter(|&it| seen.insert(it)));
        }
    }
    false
}
