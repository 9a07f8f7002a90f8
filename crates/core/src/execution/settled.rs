//! Follows settled data downstream. What a built-in makes of settled data is settled too, and so is an item that is cut
//! from it. A step that rests only on such data can be committed without the commands that made it.

use super::scope::Site;
use super::{Consumer, Execution, FrameId, NodeId, Parent, State};
use crate::checkpoints::{Checkpoint, End, Pos};
use crate::plan::{Contents, Duty, reads};
use crate::streams::{ReaderId, StreamId};
use crate::wire::{Premises, ToDelegate};
use offshoot_graph::Op;

impl Execution {
    /// What a frame rests on, besides what its steps read.
    pub(super) fn premises(&self, id: FrameId) -> Premises {
        let frame = &self.frames[id];
        if !frame.plan.blanket && !frame.plan.has_gates {
            return Premises::SETTLED;
        }
        let premises = match &frame.parent {
            Parent::Run(_) => Premises::SETTLED,
            Parent::Guest(guest) => guest.premises,
            &Parent::Scope { node, .. } => self.inner_premises(node),
            &Parent::Item { node, number, read, .. } => {
                let premises = self.inner_premises(node);
                let is_settled = self.streams.is_settled_at(self.items_reader(node), read)
                    && self.follows_settled_results(node, number);
                Premises { settled: premises.settled && is_settled, ..premises }
            }
        };
        Premises { settled: premises.settled || !frame.plan.blanket, ..premises }
    }

    /// The premises of what runs inside a node.
    pub(super) fn inner_premises(&self, id: NodeId) -> Premises {
        let outer = self.premises(self.nodes[id].frame);
        Premises { settled: outer.settled && self.has_settled_blocks(id), doomed: self.is_doomed(id, outer) }
    }

    pub(super) fn has_settled_blocks(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        node.readers[..node.step().node.blocks.len()].iter().all(|&reader| self.streams.is_settled(reader))
    }

    /// Whether something that the node reads can't be settled in this incarnation, since it rests on a failed command.
    fn is_doomed(&self, id: NodeId, premises: Premises) -> bool {
        let (node, frame) = (&self.nodes[id], &self.frames[self.nodes[id].frame]);
        if !frame.plan.has_gates {
            return false;
        }
        let is_unsettled = |wire| !self.streams.is_wholly_settled(frame.streams[wire as usize]);
        let cone = frame.plan.cone(reads(&node.step().node), is_unsettled);
        let upstream = || frame.nodes.iter().zip(&cone).filter(|(_, inside)| **inside).map(|(&id, _)| &self.nodes[id]);
        let has_failed = upstream().any(|it| it.done && it.checkpoints.last().is_some_and(|it| it.holds_unfinished()));
        let mut wires = upstream().chain([node]).flat_map(|node| reads(&node.step().node));
        let reaches_outside = !premises.settled || wires.any(|wire| wire < frame.plan.inputs && is_unsettled(wire));
        has_failed || (premises.doomed && reaches_outside)
    }

    /// Whether a gate must go on waiting for its sink to be acknowledged. One that never will be is skipped.
    pub(super) fn holds_gate(&mut self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        if node.step().duty != Duty::Gate || self.has_settled_blocks(id) {
            return false;
        }
        if self.streams.pos(node.readers[0]).end == End::Failed || self.inner_premises(id).doomed {
            self.streams.truncate(node.outs[0], Pos::START);
            self.nodes[id].uncaught.unfinished = true;
            self.skip(id, End::Failed);
        } else {
            self.note_held_gate(id);
            self.park_if_idle(id);
        }
        true
    }

    /// Whether all that a node had taken from one of its connections at a checkpoint is known to be settled data.
    pub(super) fn has_read_settled(&self, id: NodeId, port: usize, checkpoint: &Checkpoint) -> bool {
        let node = &self.nodes[id];
        let (reader, pos) = (node.readers[port], checkpoint.ins[port]);
        if node.frozen || (node.done && checkpoint.done) {
            return node.frozen || self.streams.is_settled_to(self.streams.stream_of(reader), pos);
        }
        // The cut of a scope that is under way may be of an earlier attempt. It says itself which inputs are settled.
        let is_own = !node.is_scope() || port < node.step().node.blocks.len();
        is_own && !matches!(node.state, State::Waiting) && self.streams.is_settled_at(reader, pos)
    }

    /// More of a stream is settled than the part up to the rank `from`.
    pub(super) fn on_settled(&mut self, stream: StreamId, from: u64) {
        for reader in self.streams.readers_of(stream) {
            if let Some(&Consumer::Node(node)) = self.consumers.get(reader)
                && !self.stir_link(node, reader)
            {
                self.follow_settled_reader(node, reader, from);
            }
        }
    }

    /// The same for one reader. An `each` may hold thousands of items, so it tells only those that rest on the news.
    pub(super) fn follow_settled_reader(&mut self, id: NodeId, reader: ReaderId, from: u64) {
        let node = &self.nodes[id];
        if !matches!(node.state, State::Each(_)) {
            return self.follow_settled(id);
        }
        // Once all of an input is settled, no item is doomed by it any longer.
        let is_whole = self.streams.is_wholly_settled(self.streams.stream_of(reader));
        if !node.readers.contains(&reader) {
            // It reads what an item gives.
            self.note_aligned(id);
            self.checkpoint_each(id);
        } else if reader == self.items_reader(id) && from > 0 && !is_whole {
            self.note_aligned(id);
            self.follow_settled_items(id, from..=self.streams.settled_rank(self.streams.stream_of(reader)));
        } else {
            self.follow_settled(id);
        }
    }

    pub(super) fn follow_premises(&mut self, frame: FrameId) {
        self.frames[frame].nodes.clone().into_iter().for_each(|node| self.follow_settled(node));
    }

    /// Passes on whatever has changed in what the node rests on.
    pub(super) fn follow_settled(&mut self, id: NodeId) {
        self.note_aligned(id);
        self.settle_outputs(id);
        let node = &self.nodes[id];
        if node.done && !node.frozen && node.step().contents.has(Contents::COMMAND) {
            self.consider_copies_later(node.frame);
        }
        match &self.nodes[id].state {
            State::Waiting if self.nodes[id].step().duty == Duty::Gate => self.wake(id),
            State::Each(_) => self.follow_settled_items(id, 0..=u64::MAX),
            State::Scope(scope) => match (scope.site, scope.hand_off) {
                (Site::Here(frame), _) if self.frames[frame].plan.rests_on_premises() => self.follow_premises(frame),
                (Site::Away, Some(hand_off)) if self.plans[&scope.body].rests_on_premises() => {
                    let premises = self.inner_premises(id);
                    if std::mem::replace(&mut self.scope(id).premises, premises) != premises {
                        self.placement.tell_delegate(hand_off, ToDelegate::Premises(premises));
                    }
                }
                _ => {}
            },
            _ => {}
        }
    }

    /// If the node is a function of settled data, so is all that it has given.
    pub(super) fn settle_outputs(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let step = node.step();
        let is_function = matches!(step.node.op, Op::Builtin { .. } | Op::Value)
            && !step.contents.has(Contents::SINK)
            && !step.contents.has(Contents::UNREPEATABLE);
        if step.nondeterministic
            && is_function
            && (node.done || matches!(node.state, State::Builtin(_)))
            && !node.frozen
            && node.readers.iter().all(|&reader| self.streams.is_settled(reader))
            && node.uncaught.is_none()
            && self.premises(node.frame).settled
        {
            node.outs.iter().for_each(|&out| self.streams.settle_so_far(out));
        }
    }
}
