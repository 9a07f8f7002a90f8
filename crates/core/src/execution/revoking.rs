//! A step may fail on data that is then taken back with no fault at all, such as the error page that a download prints
//! before it is retried. So its failure counts only once the attempt that gave the data has ended.

use super::{Execution, NodeId};
use crate::plan::Contents;
use crate::streams::{Next, Reading};

impl Execution {
    /// Whether an input may still be taken back, and is known to end.
    pub(super) fn is_revocable(&self, id: NodeId, input: usize) -> bool {
        let node = &self.nodes[id];
        let wire = &node.plan.wires[node.step().node.inputs[input] as usize];
        wire.nondeterministic && wire.risks.has(Contents::REVOCABLE) && !wire.risks.has(Contents::UNCHECKED)
    }

    /// Passes over an input up to the end of its present attempt, or item. Says whether it has got there.
    pub(super) fn hear_out(&mut self, id: NodeId, input: usize) -> bool {
        let reader = self.nodes[id].inputs()[input];
        self.streams.unpin(reader);
        while self.streams.is_active(reader) {
            match self.streams.look(reader, u64::MAX, Reading::References) {
                Next::Wait => return false,
                Next::Pieces(parts) => self.streams.advance(reader, parts[parts.len() - 1].1),
                Next::Barrier | Next::End => self.streams.stop(reader),
            }
        }
        true
    }
}
