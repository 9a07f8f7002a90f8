//! Which other steps a command or a hand-off waits for, as events tell it. Built-ins in between are looked through.

use super::{Execution, NodeId, Parent, Producer};
use crate::plan::{Contents, Step, bodies};
use crate::streams::{ReaderId, StreamId};
use crate::{Awaited, Dependency, Origin};
use offshoot_graph::{CommandOption, Op, OptionKind, Place};
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

/// Bounds the time that a search takes, and the size of its event. One that goes past it gives no answer.
const VISITS_MAX: usize = 256;

#[derive(Default)]
struct Search {
    found: BTreeSet<Dependency>,
    to_visit: Vec<(ReaderId, Awaited)>,
}

fn has_events(step: &Step) -> bool {
    step.contents.has(Contents::COMMAND) || step.contents.has(Contents::HAND_OFF)
}

pub(super) fn is_approval(step: &Step) -> bool {
    Hidden::of(&step.node.op) == Some(Hidden::Approval)
}

/// Also one that is sent to the root.
fn asks_for_approval(execution: &Execution, step: &Step) -> bool {
    match step.node.op {
        Op::Scope { place: Place::Root, body, .. } => execution.plans[&body].steps.first().is_some_and(is_approval),
        _ => is_approval(step),
    }
}

/// The `let` of a chain that gives this stream. The chain has no name of its own that would take in all of them.
fn link_behind(execution: &Execution, id: NodeId, stream: StreamId) -> Option<String> {
    let node = &execution.nodes[id];
    let Op::Scope { body, place: Place::Pool { .. } } = &node.step().node.op else { return None };
    if !node.step().node.label.is_empty() || !execution.frame_name(node.frame).is_empty() {
        return None;
    }
    let plan = &execution.plans[body];
    let wire = plan.outputs.get(node.outs.iter().position(|&it| it == stream)?)?;
    let link = plan.own_steps().find(|step| step.node.outputs.contains(wire))?;
    Some(link.node.label.clone()).filter(|label| !label.is_empty())
}

impl Search {
    fn add_blocks(&mut self, execution: &Execution, id: NodeId) {
        let node = &execution.nodes[id];
        self.to_visit.extend(node.readers[..node.step().node.blocks.len()].iter().map(|&it| (it, Awaited::Value)));
    }

    /// Its value, and the earlier items that it names.
    fn add_item(&mut self, execution: &Execution, each: NodeId, number: u64) {
        self.to_visit.push((execution.nodes[each].inputs()[0], Awaited::Value));
        for (earlier, label) in execution.items_named_by(each, number).take(VISITS_MAX + 1) {
            let mut item = execution.dependency(each, Awaited::Value);
            item.name += &format!("[{label}]");
            item.items.push(earlier);
            self.found.insert(item);
        }
    }
}

/// There are none if they are too many to list.
pub(super) fn behind_blocks(execution: &Execution, id: NodeId) -> Vec<Dependency> {
    let mut search = Search::default();
    search.add_blocks(execution, id);
    execution.search_upstream(search).unwrap_or_default()
}

/// The same.
pub(super) fn behind_item(execution: &Execution, each: NodeId, number: u64) -> Vec<Dependency> {
    let mut search = Search::default();
    search.add_item(execution, each, number);
    execution.search_upstream(search).unwrap_or_default()
}

impl Execution {
    pub(super) fn origin(&self, id: NodeId) -> Origin {
        let node = &self.nodes[id];
        let options = if let Op::Command(command) = &node.step().node.op { command.inputs() } else { Vec::new() };
        let inputs = node.inputs().iter().enumerate().map(|(at, &reader)| {
            let is_laid_out = options.get(at).is_some_and(|option| option.row().kind == OptionKind::FileStream);
            (reader, if is_laid_out { Awaited::Files } else { Awaited::Stream })
        });
        Origin { items: self.item_numbers(id), waits_for: self.dependencies_with(id, inputs.collect()) }
    }

    /// What a hand-off waited for before it began, and then what each of its inputs comes from. Only the commands and
    /// hand-offs in it have events that tell of that.
    pub(super) fn dependencies_to_send(&self, id: NodeId) -> Vec<Option<Vec<Dependency>>> {
        if !bodies(&self.nodes[id].step().node.op).any(|body| self.plans[&body].steps.iter().any(has_events)) {
            return Vec::new();
        }
        let of_input =
            |&reader| self.search_upstream(Search { to_visit: vec![(reader, Awaited::Stream)], ..Search::default() });
        [self.dependencies_with(id, Vec::new())]
            .into_iter()
            .chain(self.nodes[id].inputs().iter().map(of_input))
            .collect()
    }

    /// Those behind these inputs, and those without which the node and the graphs around it couldn't begin.
    fn dependencies_with(&self, id: NodeId, inputs: Vec<(ReaderId, Awaited)>) -> Option<Vec<Dependency>> {
        let mut search = Search { to_visit: inputs, ..Search::default() };
        search.add_blocks(self, id);
        for frame in self.ancestry(self.nodes[id].frame) {
            match &self.frames[frame].parent {
                Parent::Run(_) => {}
                Parent::Guest(guest) => search.found.extend(guest.place.waits_for.first()?.clone()?),
                &Parent::Scope { node, .. } => search.add_blocks(self, node),
                &Parent::Item { node, number, .. } => {
                    search.add_blocks(self, node);
                    search.add_item(self, node, number);
                    search.found.extend((number >= self.width_of(node)).then(|| self.dependency(node, Awaited::Place)));
                }
            }
        }
        self.search_upstream(search)
    }

    fn search_upstream(&self, Search { mut found, mut to_visit }: Search) -> Option<Vec<Dependency>> {
        let mut visited = BTreeSet::new();
        while visited.len().max(found.len()) <= VISITS_MAX {
            let Some((reader, what)) = to_visit.pop() else { return Some(Vec::from_iter(found)) };
            let stream = self.streams.stream_of(reader);
            if !visited.insert((stream, what)) {
                continue;
            }
            match self.producers[stream] {
                Producer::Node(id) => {
                    let id = self.nodes.contains_key(id).then(|| self.behind_replay(id))?;
                    let node = &self.nodes[id];
                    // No connection leads from a stored command to its readers, only a gate.
                    let gated = node.step().after.and_then(|at| self.frames[node.frame].nodes.get(at as usize));
                    let is_told = |&it: &NodeId| self.nodes.get(it).is_some_and(|node| has_events(node.step()));
                    if let Some(source) = [id].into_iter().chain(gated.copied()).find(is_told) {
                        let op = &self.nodes[source].step().node.op;
                        let is_followed = source != id && matches!(op, Op::Command(it) if it.has(CommandOption::Live));
                        let whole = self.dependency(source, if is_followed { Awaited::Stream } else { what });
                        let name = link_behind(self, source, stream).unwrap_or(whole.name);
                        found.insert(Dependency { name, ..whole });
                    } else {
                        found.extend(
                            asks_for_approval(self, node.step()).then(|| self.dependency(id, Awaited::Approval)),
                        );
                        let blocks = node.step().node.blocks.len();
                        let kinds = std::iter::repeat_n(Awaited::Value, blocks).chain(std::iter::repeat(what));
                        to_visit.extend(node.readers.iter().copied().zip(kinds));
                        if let Parent::Scope { node: scope, .. } = self.frames[node.frame].parent {
                            let scope = &self.nodes[scope];
                            to_visit.extend(scope.readers[..scope.blocks_ended].iter().map(|&it| (it, Awaited::Value)));
                        }
                    }
                }
                // What an item comes from is among what it waited for to begin.
                Producer::Item(..) => {}
                Producer::Port(frame, port) => {
                    let Parent::Guest(guest) = &self.frames.get(frame)?.parent else { continue };
                    let outside = guest.place.waits_for.get(port as usize + 1)?.clone()?;
                    let inside =
                        |it: Dependency| if it.what == Awaited::Stream { Dependency { what, ..it } } else { it };
                    found.extend(outside.into_iter().map(inside));
                }
            }
        }
        None
    }

    pub(super) fn dependency(&self, id: NodeId, what: Awaited) -> Dependency {
        Dependency { name: self.node_name(id), items: self.item_numbers(id), what }
    }
}
