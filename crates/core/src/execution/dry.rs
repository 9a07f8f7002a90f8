//! An item's command gets no GPU while it is *dry*: while an input that it can't start without has yet to begin.
//!
//! The root's forecast does this for steps outside an `each`, but follows only the first item.

use super::{Execution, NodeId};
use crate::plan::{Contents, PlanId};
use crate::streams::StreamId;
use offshoot_graph::{CommandOption, Op, Place};
use std::collections::{BTreeMap, BTreeSet};

/// The hand-offs that are put off, each with the input that it waits for next.
#[derive(Default)]
pub(super) struct Dry {
    inputs: BTreeMap<NodeId, StreamId>,
    readers: BTreeMap<StreamId, BTreeSet<NodeId>>,
}

impl Dry {
    pub fn holds(&self, id: NodeId) -> bool {
        self.inputs.contains_key(&id)
    }

    pub fn forget(&mut self, id: NodeId) {
        let Some(input) = self.inputs.remove(&id) else { return };
        if self.readers.get_mut(&input).is_some_and(|readers| readers.remove(&id) && readers.is_empty()) {
            self.readers.remove(&input);
        }
    }
}

impl Execution {
    /// Says whether the scope's hand-off is put off.
    pub(super) fn wait_if_dry(&mut self, id: NodeId, body: PlanId) -> bool {
        let Some(input) = self.dry_input(id, body) else { return false };
        self.streams.await_whole(input);
        self.dry.inputs.insert(id, input);
        self.dry.readers.entry(input).or_default().insert(id)
    }

    fn is_dry(&self, stream: StreamId) -> bool {
        self.streams.head(stream).offset == 0 && !self.streams.head(stream).ended()
    }

    fn dry_input(&self, id: NodeId, body: PlanId) -> Option<StreamId> {
        let (node, step) = (&self.nodes[id], self.nodes[id].step());
        let Op::Scope { place: Place::Engine(needs) | Place::Pool { needs, .. }, .. } = &step.node.op else {
            return None;
        };
        let may_wait =
            (needs.gpus.is_some() || needs.tags.is_some()) && !self.single && !step.contents.has(Contents::DEFERS);
        // Needs that can't be evaluated fail the step at once.
        if !may_wait || self.item_numbers(id).is_empty() || !self.evaluator(id).needs(needs).ok()?.has_gpus() {
            return None;
        }
        let mut commands = self.plans[&body].steps.iter().filter(|step| step.contents.has(Contents::COMMAND));
        let (Some(only), None, None) = (commands.next(), commands.next(), self.dormant_runner(id)) else { return None };
        let Op::Command(command) = &only.node.op else { return None };
        let awaits_all = command.has(CommandOption::Worker) || command.has(CommandOption::Checkpoint);
        let is_awaited =
            |option| matches!(option, CommandOption::Files) || awaits_all && option != CommandOption::Shared;
        let ports = only.node.inputs.iter().zip(command.inputs()).filter(|(_, option)| is_awaited(*option));
        let inputs =
            ports.filter_map(|(&port, _)| step.node.inputs.get(port as usize).zip(node.inputs().get(port as usize)));
        // What no command makes comes at once, and may come straight from where it is.
        let slow = inputs.filter(|&(&wire, _)| node.plan.wires[wire as usize].nondeterministic);
        slow.map(|(_, &reader)| self.streams.stream_of(reader)).find(|&input| self.is_dry(input))
    }

    /// The stream may have begun or ended.
    pub(super) fn follow_dry_input(&mut self, stream: StreamId) {
        let readers = self.dry.readers.get(&stream).filter(|_| !self.is_dry(stream));
        Vec::from_iter(readers.into_iter().flatten().copied()).into_iter().for_each(|id| self.wake(id));
    }

    pub(super) fn hand_off_unless_dry(&mut self, id: NodeId) {
        if self.dry.inputs.get(&id).is_none_or(|&input| self.is_dry(input)) {
            return;
        }
        self.dry.forget(id);
        let body = self.scope(id).body;
        if !self.wait_if_dry(id, body) {
            let home = self.home_of(id, &self.evaluator(id));
            let begun = home.map(|home| self.hand_off_in_turn(id, home.expect("it has a place of its own")));
            self.check(id, begun);
        }
    }
}
