//! Takes back whatever has waited for an attempt at a command, when another attempt takes its place.
//!
//! The bytes can't tell: each attempt may end with status 0. So an attempt stamps all of its nondeterministic
//! outputs, and a built-in passes on the stamps of what it has read so far. An `each` with commands has its own, which is new
//! whenever it takes an item back. A stamp is part of a position, and of the key under which the checkpoints of a scope
//! or an item are kept. So what rests on another attempt is found out like any other checkpoint that is out of date,
//! wherever and however late that is. Settled data has the same stamps every time that it is replayed.

use super::each::Stitcher;
use super::{Execution, FrameId, NodeId, Parent, State};
use crate::checkpoints::{End, Ending, Stamp};
use crate::plan::Contents;
use crate::streams::ReaderId;
use offshoot_graph::Value;

/// How a settled connection ends and is stamped, as an argument of its replay.
pub(super) fn replay_argument(ending: Ending) -> Value {
    let stamped = Ending { pieces: None, ..ending };
    Value::String(postcard::to_extend(&stamped, Vec::new()).expect("it always encodes").into())
}

impl Execution {
    /// A step that doesn't vary has none. It may be replayed for one output after another has been acknowledged.
    pub(super) fn new_stamp(&mut self, id: NodeId) -> Stamp {
        let varies = self.nodes[id].step().varies;
        if varies { Stamp::of(&(self.outbox.me.id, self.outbox.new_id())) } else { Stamp::default() }
    }

    pub(super) fn stamp_of(&self, first: Stamp, readers: &[ReaderId]) -> Stamp {
        readers.iter().fold(first, |all, &reader| all.and(self.streams.pos(reader).rests_on()))
    }

    /// Of what a frame has waited for before it started.
    pub(super) fn frame_stamp(&self, id: FrameId) -> Stamp {
        match &self.frames[id].parent {
            _ if !self.frames[id].plan.blanket => Stamp::default(),
            Parent::Run(_) => Stamp::default(),
            Parent::Guest(guest) => guest.place.stamp,
            &Parent::Scope { node, .. } => self.body_stamp(node),
            &Parent::Item { node, number, read, .. } => {
                self.body_stamp(node).and(read.mark).and(self.stamp_of_named_results(node, number))
            }
        }
    }

    /// The same for the frames inside a node.
    pub(super) fn body_stamp(&self, id: NodeId) -> Stamp {
        let node = &self.nodes[id];
        self.stamp_of(self.frame_stamp(node.frame), &node.readers[..node.blocks_ended])
    }

    /// What the node gives again, if it is the source inside a replay.
    pub(super) fn replayed(&self, id: NodeId) -> Option<Ending> {
        let frame = &self.frames[self.nodes[id].frame];
        let argument = frame.variables.get(1).filter(|_| frame.plan.is_copier && !self.nodes[id].is_sink())?;
        postcard::from_bytes(argument.as_bytes()).ok()
    }

    /// For what a built-in is about to give.
    pub(super) fn stamp_output(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        if let Some(ending) = self.replayed(id) {
            self.streams.set_marks(node.outs[0], ending.marks);
        } else if node.step().nondeterministic {
            self.streams.mark(node.outs[0], self.stamp_of(self.frame_stamp(node.frame), &node.readers));
        }
        self.give_provenance(id);
    }

    /// For the outputs of a node that has given all that it will.
    pub(super) fn last_stamp(&mut self, id: NodeId) -> Stamp {
        let node = &self.nodes[id];
        if let Some(ending) = self.replayed(id) {
            return ending.pos.stamp;
        }
        match &node.state {
            _ if !node.step().contents.has(Contents::COMMAND) => {
                self.stamp_of(self.frame_stamp(node.frame), &node.readers)
            }
            State::Command(run) => run.stamp,
            State::Each(_) => Stitcher::of(self, id).last_stamp(),
            _ => self.new_stamp(id),
        }
    }

    pub(super) fn end_output(&mut self, id: NodeId, port: usize, end: End, stamp: Stamp) {
        let node = &self.nodes[id];
        let varies = node.plan.wires[node.step().node.outputs[port] as usize].nondeterministic;
        self.streams.end_stamped(node.outs[port], end, if varies { stamp } else { Stamp::default() });
    }
}
