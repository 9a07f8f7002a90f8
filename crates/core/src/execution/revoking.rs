//! A step may fail on data that is then taken back with no fault at all, such as the error page that a download prints
//! before it is retried. So its failure counts only once the attempt that gave the data has ended. A step
//! in an item that was cut from such data leaves its failure to the `each`, which does the waiting.

use super::{Execution, FrameId, NodeId, Parent, State};
use crate::Outcome;
use crate::plan::Contents;
use crate::streams::{Next, ReaderId, Reading};
use crate::wire::ToOwner;

impl Execution {
    /// Whether an input may still be taken back, and is known to end.
    pub(super) fn is_revocable(&self, id: NodeId, input: usize) -> bool {
        let node = &self.nodes[id];
        let wire = &node.plan.wires[node.step().node.inputs[input] as usize];
        wire.nondeterministic && wire.risks.has(Contents::REVOCABLE) && !wire.risks.has(Contents::MAY_NOT_END)
    }

    /// The innermost item around a frame that may still be taken back, or the guest that is in one.
    pub(super) fn revoker_of(&self, frame: FrameId) -> Option<FrameId> {
        self.ancestry(frame).find(|&frame| match &self.frames[frame].parent {
            &Parent::Item { node, read, .. } => self.is_item_revocable(node, read),
            Parent::Guest(guest) => guest.place.is_revocable,
            Parent::Run(_) | Parent::Scope { .. } => false,
        })
    }

    /// Ends the run for a failure in the frame, now or once it is known to stand.
    pub(super) fn fail_frame(&mut self, frame: FrameId, outcome: Outcome) {
        let Some(revoker) = self.revoker_of(frame) else { return self.fail(outcome) };
        match self.frames[revoker].parent {
            Parent::Item { node, number, .. } => self.note_failed_item(node, number, outcome),
            _ => self.tell_owner(revoker, ToOwner::Failed(outcome.into())),
        }
    }

    /// If a failure downstream waits to hear whether an input is taken back, that input runs ahead of the node. Otherwise
    /// the failure would wait for the node's work on all of it.
    pub(super) fn hurry_if_awaited(&mut self, id: NodeId, reader: ReaderId) {
        let (node, input) = (&self.nodes[id], self.streams.stream_of(reader));
        if node.outs.iter().any(|&out| self.streams.is_firm_awaited(out)) {
            self.streams.await_firm(input);
            if matches!(node.state, State::Each(_)) {
                self.streams.set_eager(input, true);
            }
        }
    }

    /// Passes over an input up to the end of its present attempt, or to a firm barrier. Says whether it has got there.
    pub(super) fn hear_out(&mut self, id: NodeId, input: usize) -> bool {
        let reader = self.nodes[id].inputs()[input];
        self.streams.unpin(reader);
        while self.streams.is_active(reader) {
            match self.streams.look(reader, u64::MAX, Reading::References) {
                Next::Wait => return false,
                Next::Pieces(parts) => self.streams.advance(reader, parts[parts.len() - 1].1),
                Next::Barrier if !self.streams.is_firm(reader) => {
                    self.streams.await_firm(self.streams.stream_of(reader))
                }
                Next::Barrier | Next::End => self.streams.stop(reader),
            }
        }
        true
    }
}
