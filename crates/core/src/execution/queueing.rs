//! The owner's side of sending a pool's items ahead: which may be, and what is kept so that they can go elsewhere.

use super::turns::wraps_fetch;
use super::{Execution, NodeId, Parent, Producer};
use crate::placement::HandOffId;
use crate::plan::{Contents, Plan, Step, bodies};
use offshoot_graph::{Op, Place};

/// Whether a scope reads streams from outside it, or has steps on the root, as a source is.
pub(super) fn has_input(execution: &Execution, id: NodeId) -> bool {
    let is_on_root = |step: &Step| matches!(step.node.op, Op::Scope { place: Place::Root, .. });
    !execution.nodes[id].inputs().is_empty()
        || bodies(&execution.nodes[id].step().node.op).any(|body| execution.plans[&body].own_steps().any(is_on_root))
}

impl Execution {
    /// The `each` and the item that a scope is in, if more such items than its width can be begun unnoticed.
    pub(super) fn item_with_all_commands_in(&self, mut id: NodeId) -> Option<(NodeId, u64)> {
        let Op::Scope { body, .. } = self.nodes[id].step().node.op else { return None };
        let holds = |plan: &Plan, kind| plan.steps.iter().filter(|step| step.contents.has(kind)).count();
        // A hit would give its output while it is queued.
        if self.nodes[id].step().contents.has(Contents::CACHED)
            || holds(&self.plans[&body], Contents::HAND_OFF) > 0
            || holds(&self.plans[&body], Contents::COMMAND) == 0
        {
            return None;
        }
        loop {
            let frame = &self.frames[self.nodes[id].frame];
            let is_alone = holds(&frame.plan, Contents::COMMAND) == 1 && holds(&frame.plan, Contents::HAND_OFF) == 1;
            match frame.parent {
                Parent::Scope { node, branch: None } if is_alone => id = node,
                // A sink that shows its bytes as they come would show that items overlap.
                Parent::Item { node, number, .. } if is_alone && holds(&frame.plan, Contents::LIVE_SINK) == 0 => {
                    return matches!(
                        self.nodes[node].step().node.op,
                        Op::Each { stop_early: None, is_linked: false, .. }
                    )
                    .then_some((node, number));
                }
                _ => return None,
            }
        }
    }

    /// Its inputs must pass through this engine, to be kept here. Among `once` commands, even that isn't sure enough.
    pub(super) fn may_queue(&self, id: NodeId) -> bool {
        let is_among_once = self.ancestry(self.nodes[id].frame).any(|frame| {
            matches!(self.frames[frame].parent, Parent::Item { node, .. } if self.nodes[node].step().contents.has(Contents::ONCE))
        });
        self.nodes[id].inputs().iter().all(|&reader| {
            let stream = self.streams.stream_of(reader);
            let may_be_remote = match self.producers[stream] {
                Producer::Node(node) if self.outbox.is_root() && wraps_fetch(self, self.nodes[node].step()) => false,
                Producer::Node(node) => self.nodes[node].is_scope(),
                Producer::Port(..) => true,
                Producer::Item(..) => false,
            };
            !(is_among_once || may_be_remote && self.streams.may_be_bypassed(stream))
        })
    }

    pub(super) fn follow_queueing(&mut self, hand_off: HandOffId) {
        let id = self.hand_offs[hand_off];
        let is_tentative = self.placement.is_queued(hand_off) || self.expects_duplicate(id);
        self.nodes[id].inputs().iter().for_each(|&it| self.streams.set_tentative(it, is_tentative));
    }

    pub(super) fn consider_recall(&mut self, hand_off: HandOffId) {
        let has_inputs = self.nodes[self.hand_offs[hand_off]].inputs().iter().all(|&it| self.streams.can_reread(it));
        self.placement.answer_recall(hand_off, has_inputs);
    }
}
