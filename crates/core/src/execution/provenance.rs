//! Works out which attempts each step has waited for, so that another run can tell whether it has waited for the same.
//!
//! A [`Provenance`] goes wherever a [stamp](super::stamping) does: in positions, and in the places of hand-offs. It also
//! goes where no loss can reach, past stored outputs, sinks and `repeatable` commands. Recovery never compares it.
//!
//! A connection has one, for all that it has been given so far. So it may name more than a reader behind has waited for,
//! which costs that reader its match, but never less.

use super::{Execution, FrameId, NodeId, Parent, State};
use crate::checkpoints::Checkpoint;
use crate::plan::Contents;
use crate::streams::ReaderId;
use bytes::Bytes;
use offshoot_graph::{CommandOutput, Op, Provenance};
use offshoot_treatment::Hidden;

/// The checkpoints of an `each`, and the last of a frame, have that of what is inside them in their state.
pub(super) fn as_state(inside: Provenance) -> Bytes {
    if inside == Provenance::NONE { Bytes::new() } else { Bytes::copy_from_slice(&inside.to_bytes()) }
}

/// Of all that a finished item did and gave.
pub(super) fn of_item(last: &Checkpoint) -> Provenance {
    last.outs.iter().fold(Provenance::from_bytes(&last.state), |all, out| all.and(out.provenance))
}

impl Execution {
    /// For what no other run can stand in for: a sink, a `live` command, and `finally`.
    fn only_this_run(&self) -> Provenance {
        Provenance::unique(self.nonce, 0).transient_if(true)
    }

    pub(super) fn provenance_of(&self, first: Provenance, readers: &[ReaderId]) -> Provenance {
        readers.iter().fold(first, |all, &reader| all.and(self.streams.pos(reader).waited_for()))
    }

    /// Of what a frame waits for before it starts.
    pub(super) fn frame_provenance(&self, parent: &Parent) -> Provenance {
        match *parent {
            Parent::Run(ref path) if path.is_empty() => Provenance::NONE,
            Parent::Run(_) => self.only_this_run(),
            Parent::Guest(ref guest) => guest.place.provenance,
            Parent::Scope { node, .. } => self.body_provenance(node),
            Parent::Item { node, number, read, .. } => {
                let cut_from = read.waited_for().by_way_of(0);
                self.body_provenance(node).and(cut_from).and(self.provenance_of_named_results(node, number))
            }
        }
    }

    /// The same for a command, or for the frames inside a node.
    pub(super) fn body_provenance(&self, id: NodeId) -> Provenance {
        let node = &self.nodes[id];
        let blocks = node.readers[..node.blocks_ended].iter().map(|&reader| self.streams.pos(reader));
        // The last block of a relay is the key of a stored output, or the verdict of a look-up, which has none if it missed.
        match blocks.clone().next_back().filter(|_| node.step().is_relay).map(|last| last.provenance) {
            Some(last) if last != Provenance::NONE || !matches!(node.step().node.op, Op::If { .. }) => last,
            _ => blocks.fold(self.frames[node.frame].provenance, |all, it| all.and(it.provenance.by_way_of(it.digest))),
        }
    }

    /// Of all that a command has waited for, once its inputs have ended. It needn't have read to their ends.
    pub(super) fn command_rests_on(&self, id: NodeId) -> Provenance {
        self.nodes[id].inputs().iter().fold(self.body_provenance(id), |all, &reader| {
            let read = Some(self.streams.pos(reader)).filter(|pos| pos.ended());
            all.and(read.unwrap_or(self.streams.head(self.streams.stream_of(reader))).provenance)
        })
    }

    /// For all that a node has given, and is about to give.
    pub(super) fn give_provenance(&mut self, id: NodeId) {
        let provenance = self.output_provenance(id);
        self.nodes[id].outs.iter().for_each(|&out| self.streams.set_provenance(out, provenance));
    }

    fn output_provenance(&self, id: NodeId) -> Provenance {
        let (node, frame) = (&self.nodes[id], &self.frames[self.nodes[id].frame]);
        if let Some(ending) = self.replayed(id) {
            return ending.pos.provenance;
        }
        let awaited = node.step().after.map(|step| frame.nodes[step as usize]);
        match (&node.state, awaited.filter(|&it| self.nodes[it].step().contents.has(Contents::COMMAND))) {
            (State::Command(run), _) => run.provenance,
            (State::Each(_), _) => self.each_provenance(id, Provenance::NONE),
            (_, Some(stored)) if self.is_live(stored) => self.only_this_run(),
            (_, Some(stored)) => self.streams.head(self.nodes[stored].outs[CommandOutput::Status as usize]).provenance,
            _ if Hidden::of(&node.step().node.op) == Some(Hidden::Store) => Provenance::NONE,
            _ if node.is_sink() => self.only_this_run(),
            _ if node.step().is_relay => self.provenance_of(Provenance::NONE, &node.readers),
            _ => self.provenance_of(frame.provenance, &node.readers),
        }
    }

    /// Of the commands and sinks in a finished frame, at any depth.
    pub(super) fn provenance_inside(&self, id: FrameId) -> Provenance {
        let of_node = |&node: &NodeId| {
            let (step, last) = (self.nodes[node].step(), self.nodes[node].checkpoints.last()?);
            match step.node.op {
                Op::Scope { .. } | Op::If { .. } | Op::Each { .. } => Some(Provenance::from_bytes(&last.state)),
                Op::Builtin { .. } | Op::Value if !step.is_sink() => None,
                _ => Some(last.outs.first()?.provenance),
            }
        };
        self.frames[id].nodes.iter().filter_map(of_node).fold(Provenance::NONE, Provenance::and)
    }
}
