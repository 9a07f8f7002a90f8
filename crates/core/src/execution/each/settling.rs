//! Keeps a joined item that was costly until its work is safe.
//!
//! It is safe once the `each` is acknowledged past it, which a sink that keeps up brings about with no copy. Behind a
//! reader that acknowledges nothing before its end, such as a command, the item is settled like any finished step.

use crate::checkpoints::{Checkpoint, Path};
use crate::execution::scope::Site;
use crate::execution::{Execution, FrameId, NodeId, Parent, State};
use crate::plan::{Contents, Duty, Step, bodies, reads};
use crate::wire::ToDelegate;

impl Execution {
    /// Whether a joined item should stay, so that it can be settled.
    pub(super) fn awaits_settling(&self, id: NodeId, number: u64, frame: Option<FrameId>) -> bool {
        let is_acknowledged = matches!(&self.nodes[id].state, State::Each(each) if number < each.acknowledged);
        !is_acknowledged && frame.is_some_and(|frame| self.is_committing(frame) || self.is_worth_settling(frame))
    }

    /// Whether the node's group can't end yet anyway, because another command of it still runs. That command may be
    /// waiting for a sink's result, though, and so for this node.
    pub(super) fn is_outlasted(&self, id: NodeId) -> bool {
        let (mut own, mut is_outlasted) = (id, false);
        loop {
            let frame = &self.frames[self.nodes[own].frame];
            let outlasts = |&other: &NodeId| {
                let node = &self.nodes[other];
                let is_running = match &node.state {
                    State::Command(_) | State::Scope(_) => !node.done,
                    State::Each(each) => each.ended_until.is_none(),
                    _ => false,
                };
                let is_fellow = other != own && node.step().group == self.nodes[own].step().group;
                is_fellow && is_running && node.step().contents.has(Contents::COMMAND)
            };
            is_outlasted |= frame.nodes.iter().any(outlasts);
            match frame.parent {
                _ if self.holds_up_gate(own) => return false,
                Parent::Scope { node, .. } => own = node,
                _ => return is_outlasted,
            }
        }
    }

    /// Whether a sink's result in the node's frame waits for its end, with no command between them.
    fn holds_up_gate(&self, id: NodeId) -> bool {
        let (own, plan) = (self.nodes[id].index, &self.nodes[id].plan);
        let is_passed = |wire: u32| {
            let producer = plan.wires[wire as usize].copying.map(|it| it.producer as usize);
            producer.is_some_and(|it| it == own || !plan.steps[it].contents.has(Contents::COMMAND))
        };
        let has_gate = |step: &&Step| {
            step.duty == Duty::Gate
                || (!step.contents.has(Contents::COMMAND) && bodies(&step.node.op).any(|it| self.plans[&it].has_gates))
        };
        plan.has_gates
            && own < plan.standing
            && plan.cone(plan.steps.iter().filter(has_gate).flat_map(|step| reads(&step.node)), is_passed)[own]
    }

    /// The root has accepted this checkpoint of the node.
    pub(in crate::execution) fn note_acknowledged(&mut self, id: NodeId, checkpoint: &Checkpoint) {
        if checkpoint.done || !self.nodes[id].step().contents.has(Contents::EACH) {
            return;
        }
        // The state of any other step may look like that of an `each`, but nothing asks for it.
        let head = |path: &Path, it: &Checkpoint| it.joined_items().map(|(head, _)| (path.clone(), head));
        let inner = checkpoint.inner.iter().filter_map(|(path, inner)| head(path, inner));
        let heads: Vec<_> = inner.chain(head(&self.node_path(id), checkpoint)).collect();
        self.acknowledge_items(id, &heads);
    }

    /// `heads` has, for the path of an `each`, its first item that isn't acknowledged.
    pub(in crate::execution) fn acknowledge_items(&mut self, id: NodeId, heads: &[(Path, u64)]) {
        let contents = self.nodes[id].step().contents;
        if heads.is_empty() || !contents.has(Contents::EACH) || !contents.has(Contents::COMMAND) {
            return;
        }
        match &self.nodes[id].state {
            State::Each(_) => {
                let path = self.node_path(id);
                if let Some(&(_, head)) = heads.iter().find(|(of, _)| *of == path) {
                    self.each(id).acknowledged = head;
                    self.wake(id);
                }
            }
            State::Scope(scope) => match (scope.site, scope.hand_off) {
                (Site::Here(frame), _) => self.acknowledge_items_in(frame, heads),
                (Site::Away, Some(it)) => self.placement.tell_delegate(it, ToDelegate::Acknowledged(heads.into())),
                _ => {}
            },
            _ => {}
        }
    }

    pub(in crate::execution) fn acknowledge_items_in(&mut self, frame: FrameId, heads: &[(Path, u64)]) {
        self.frames[frame].nodes.clone().into_iter().for_each(|node| self.acknowledge_items(node, heads));
    }
}
