//! Lets a `read_files` or `read_git` give a snapshot in place of its files, if they are only ever laid out for commands.

use super::known_text::KnownTexts;
use super::wiring::{DISTANCE_MAX, Reader, Step, Wire, Wiring, builtin_name, is_hand_off};
use crate::emit::local_paths::LocalPaths;
use offshoot_graph::{CommandOption, Expr, Location, Op, Value, WireId};
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

/// Where one source's files go.
struct Trace<'a> {
    wiring: &'a Wiring,
    seen: BTreeSet<(Wire, bool)>,
    reaches_other_engine: bool,
    reaches_cached_command: bool,
}

/// Gives the sources that it has marked.
pub fn allow(wiring: &mut Wiring, texts: &KnownTexts, local: &LocalPaths, entries: &[usize]) -> Vec<Step> {
    let judge = |step: Step| {
        let node = wiring.node(step);
        // What each item reads for itself is seldom read again, and such items take turns on a full link.
        let runs_once = callers(wiring, step.0).all(|caller| !matches!(wiring.node(caller).op, Op::Each { .. }))
            && entries.contains(&callers(wiring, step.0).last().unwrap_or(step).0);
        let mut trace =
            Trace { wiring, seen: BTreeSet::new(), reaches_other_engine: false, reaches_cached_command: false };
        // What a program reads inside a hand-off, it may have the right to read only there.
        let is_listed_by_root = Location::is_object(texts.of(step.0, &node.args[0]).folder())
            && !callers(wiring, step.0).any(|caller| is_hand_off(wiring.node(caller)));
        let is_fit = runs_once
            && (builtin_name(node) == "read_git" || is_listed_by_root || local.is_local(step.0, &node.args[0]))
            && trace.is_only_laid_out((step.0, *node.outputs.first()?), true, 0);
        (is_fit && trace.reaches_other_engine).then_some((step, trace.reaches_cached_command))
    };
    let sources = Vec::from_iter(wiring.calls_of(&["read_files", "read_git"]).into_iter().filter_map(judge));
    for &(step, is_keyed) in &sources {
        // It follows the arguments of its signature.
        let place = if builtin_name(wiring.node(step)) == "read_git" { 3 } else { 4 };
        wiring.node_mut(step).args.insert(place, Expr::Const(Value::List([Value::Bool(is_keyed)].into())));
    }
    sources.into_iter().map(|(step, _)| step).collect()
}

/// The steps around a graph, innermost first, as far as each is the only one.
fn callers(wiring: &Wiring, graph: usize) -> impl Iterator<Item = Step> {
    std::iter::successors(wiring.only_caller(graph), |step| wiring.only_caller(step.0)).take(DISTANCE_MAX)
}

impl Trace<'_> {
    /// `is_alone` says that nothing follows the source's files on this wire.
    fn is_only_laid_out(&mut self, wire: Wire, is_alone: bool, distance: usize) -> bool {
        let wiring = self.wiring;
        if !self.seen.insert((wire, is_alone)) {
            return true;
        }
        let follows = |&reader| {
            let joins =
                matches!(reader, Reader::Node { node, .. } if builtin_name(wiring.node((wire.0, node))) == "concat");
            let onward = self.onward(wire.0, reader, is_alone);
            onward.is_some_and(|to| {
                to.into_iter().all(|next| self.is_only_laid_out(next, is_alone && !joins, distance + 1))
            })
        };
        distance < DISTANCE_MAX && wiring.readers(wire).iter().all(follows)
    }

    /// The wires to which a reader passes the stream, with nothing before it. `None` if it needs the files themselves.
    fn onward(&mut self, graph: usize, reader: Reader, is_alone: bool) -> Option<Vec<Wire>> {
        let wiring = self.wiring;
        let (step, port) = match reader {
            Reader::Node { node, port } => ((graph, node), port),
            Reader::Output(port) => {
                let caller = wiring.only_caller(graph)?;
                let node = wiring.node(caller);
                let reaches_items = node.output_for_items() == Some(node.outputs[port]);
                return (!reaches_items).then(|| vec![(caller.0, node.outputs[port])]);
            }
        };
        let node = wiring.node(step);
        let passes_on =
            matches!(Hidden::of(&node.op), Some(Hidden::Copy | Hidden::Enter)) || builtin_name(node) == "concat";
        match &node.op {
            Op::Command(command) if !command.has(CommandOption::Worker) => {
                self.reaches_other_engine |= callers(wiring, graph).any(|caller| is_hand_off(wiring.node(caller)));
                self.reaches_cached_command |= command.is_cached();
                // A snapshot must be the first thing in its folder.
                let is_first = match command.inputs()[port] {
                    CommandOption::Files => !command.has(CommandOption::Shared),
                    option => option == CommandOption::Shared && is_alone,
                };
                is_first.then(Vec::new)
            }
            Op::Each { .. } if port == 0 => None,
            Op::Each { .. } | Op::Scope { .. } | Op::If { .. } => {
                // The body of an `each` over values has no wire for its item.
                let inside = |body: usize| (body, wiring.graphs[body].inputs - (node.inputs.len() - port) as WireId);
                Some(wiring.own_bodies(step)?.into_iter().map(inside).collect())
            }
            _ => (passes_on && port == 0).then(|| node.outputs.iter().take(1).map(|&output| (graph, output)).collect()),
        }
    }
}
