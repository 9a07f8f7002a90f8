//! Takes back whatever has waited for an attempt at a command, when another attempt takes its place.
//!
//! The bytes can't tell: each attempt may end with status 0. So an attempt stamps the ends of its nondeterministic
//! outputs, and any other step passes on the stamps of the ends that it has waited for. A stamp is part of a position,
//! and of the key under which a scope's checkpoints are kept. So what rests on another attempt is found out like any
//! other checkpoint that is out of date, wherever and however late that is.

use super::{Execution, FrameId, NodeId, Parent};
use crate::checkpoints::{End, Pos, Stamp};
use crate::plan::Contents;
use crate::streams::ReaderId;

impl Execution {
    pub(super) fn new_stamp(&mut self) -> Stamp {
        Stamp::of(&(self.outbox.me.id, self.outbox.new_id()))
    }

    pub(super) fn stamp_of(&self, first: Stamp, readers: &[ReaderId]) -> Stamp {
        readers.iter().fold(first, |all, &reader| all.and(self.streams.pos(reader).stamp))
    }

    /// Of what a frame has waited for before it started.
    fn frame_stamp(&self, id: FrameId) -> Stamp {
        match &self.frames[id].parent {
            _ if !self.frames[id].plan.blanket => Stamp::default(),
            Parent::Run(_) => Stamp::default(),
            Parent::Guest(guest) => guest.place.stamp,
            &Parent::Scope { node, .. } => self.body_stamp(node),
            &Parent::Item { node, number, .. } => self.body_stamp(node).and(self.stamp_of_named_results(node, number)),
        }
    }

    /// The same for the frames inside a node.
    pub(super) fn body_stamp(&self, id: NodeId) -> Stamp {
        let node = &self.nodes[id];
        self.stamp_of(self.frame_stamp(node.frame), &node.readers[..node.blocks_ended])
    }

    /// For the outputs of a node that has given all that it will.
    pub(super) fn last_stamp(&mut self, id: NodeId) -> Stamp {
        let (node, frame) = (&self.nodes[id], &self.frames[self.nodes[id].frame]);
        if frame.plan.is_copier {
            return Pos::end_from_number(frame.variables[1].as_int()).1;
        }
        if let Some(stamp) = self.stamp_of_items(id) {
            return stamp;
        }
        if node.step().contents.has(Contents::COMMAND) {
            return self.new_stamp();
        }
        self.stamp_of(self.frame_stamp(node.frame), &node.readers)
    }

    pub(super) fn end_output(&mut self, id: NodeId, port: usize, end: End, stamp: Stamp) {
        let node = &self.nodes[id];
        let varies = node.plan.wires[node.step().node.outputs[port] as usize].nondeterministic;
        self.streams.end_stamped(node.outs[port], end, if varies { stamp } else { Stamp::default() });
    }
}
