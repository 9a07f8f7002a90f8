//! Whether the blocks of a bundle come only once all that could fail in its streams has ended.

use super::wiring::{Definition, Wiring, awaited, reach, reads, stops_reading};
use super::{Symbol, walk};
use offshoot_graph::{Node, Op};
use offshoot_treatment::{Fails, Hidden, Registry};
use std::collections::HashSet;

/// Past this, the answer is no.
const STEPS_FOLLOWED_MAX: usize = 2000;

/// A symbol, with the calls through whose results it was reached. A node is known by its first output.
type Trail = (Symbol, Vec<Symbol>);

pub fn blocks_cover_streams(wiring: &Wiring, registry: &Registry, blocks: &[Symbol], streams: &[Symbol]) -> bool {
    let trails = |symbols: &[Symbol]| Vec::from_iter(symbols.iter().map(|&symbol| (symbol, Vec::new())));
    let fallible = |(symbol, calls): &Trail| match wiring.definitions.get(symbol)? {
        Definition::Output(Node { op, outputs, .. }, _) => (matches!(op, Op::Command(_))
            || Hidden::of(op) == Some(Hidden::Fail)
            || matches!(registry.fails(op), Fails::OnInput | Fails::InLambdas))
        .then(|| (outputs[0], calls.clone())),
        _ => None,
    };
    // The steps that could fail, and that these streams come to by no way that is `covered`.
    let fallible_steps = |covered: &HashSet<Trail>| {
        let (mut found, mut steps) = (HashSet::new(), 0);
        reach(trails(streams), |trail| {
            steps += 1;
            let ends_here = covered.contains(trail) || fallible(trail).map(|step| found.insert(step)).is_some();
            if ends_here || steps > STEPS_FOLLOWED_MAX { Vec::new() } else { upstream(wiring, trail, reads) }
        });
        (steps <= STEPS_FOLLOWED_MAX).then_some(found)
    };
    let Some(mut uncovered) = fallible_steps(&HashSet::new()) else { return false };
    // The nearest steps are looked at first.
    let (mut seen, mut front) = (HashSet::new(), trails(blocks));
    while !uncovered.is_empty() && !front.is_empty() && seen.len() <= STEPS_FOLLOWED_MAX {
        front.retain(|trail| seen.insert(trail.clone()));
        front.iter().filter_map(fallible).for_each(|step| _ = uncovered.remove(&step));
        front = front.iter().flat_map(|trail| upstream(wiring, trail, read_to_the_end)).collect();
    }
    uncovered.is_empty() || fallible_steps(&seen).is_some_and(|left| left.is_disjoint(&uncovered))
}

/// A command reads all of an input that could fail.
fn read_to_the_end(node: &Node) -> Vec<Symbol> {
    if stops_reading(&node.op) { awaited(node) } else { reads(node) }
}

/// `of_step` says which of a plain step's connections count.
fn upstream(wiring: &Wiring, (symbol, calls): &Trail, of_step: fn(&Node) -> Vec<Symbol>) -> Vec<Trail> {
    let within =
        |calls: &[Symbol], symbols: Vec<Symbol>| Vec::from_iter(symbols.into_iter().map(|it| (it, calls.into())));
    match wiring.definitions.get(symbol) {
        None => Vec::new(),
        Some(Definition::Value(expr)) => within(calls, walk::variables(expr)),
        Some(Definition::Output(node, _)) if walk::bodies(&node.op).is_empty() => within(calls, of_step(node)),
        Some(&Definition::Output(node, port)) => {
            let is_call = wiring.builder.owner(walk::bodies(&node.op)[0]) == super::Owner::Treatment;
            let call = Some(node.outputs[0]).filter(|call| is_call && !calls.contains(call));
            let inside = within(&[&calls[..], call.as_slice()].concat(), wiring.passed_out(node, port));
            let items = node.inputs.first().filter(|_| matches!(node.op, Op::Each { .. }));
            [inside, within(calls, items.copied().into_iter().chain(awaited(node)).collect())].concat()
        }
        Some(&Definition::Port(id)) => {
            let (call, outer) = match calls.split_last() {
                Some((call, outer)) if wiring.builder.owner(id) == super::Owner::Treatment => (Some(call), outer),
                _ => (None, &calls[..]),
            };
            let users = match call.and_then(|call| wiring.definitions.get(call)) {
                Some(&Definition::Output(node, _)) => vec![node],
                _ => wiring.users[id as usize].iter().take(STEPS_FOLLOWED_MAX + 1).map(|user| user.1).collect(),
            };
            let given = users.into_iter().flat_map(|node| wiring.passed_in(node)).filter(|(_, port)| port == symbol);
            within(outer, given.flat_map(|(given, _)| walk::variables(&given)).collect())
        }
    }
}
