//! Compares a `repeatable` command that runs again with its finished attempt. Readers check only what they have read,
//! but steps that went by its status rest on all that it gave.

use super::STREAMS;
use crate::checkpoints::{End, Update};
use crate::execution::{Execution, NodeId};
use crate::streams::StreamId;
use offshoot_graph::CommandOutput;

impl Execution {
    /// Commits the last checkpoint of a command that is about to run again, so that it outlasts this engine and root.
    pub(in crate::execution) fn keep_finished_attempt(&mut self, id: NodeId) {
        let (node, path) = (&self.nodes[id], self.node_path(id));
        if node.step().nondeterministic {
            return;
        }
        let finished = node.checkpoints.iter().cloned().chain(self.checkpoints.checkpoints(&path)).find(|it| it.done);
        if let Some(checkpoint) = finished.filter(|it| it.outs[CommandOutput::Status as usize].offset > 0) {
            self.take_updates(node.frame, [Update::Committed { path, checkpoint }], true);
        }
    }

    /// For an attempt that has given all of its output.
    pub(super) fn output_that_differs(&self, id: NodeId) -> Option<StreamId> {
        let node = Some(&self.nodes[id]).filter(|node| !node.step().nondeterministic)?;
        let finished = self.checkpoints.committed(&self.node_path(id))?;
        let differs = |&port: &usize| {
            let (earlier, head) = (finished.outs[port], self.streams.head(node.outs[port]));
            earlier.end == End::Full && !head.ended() && earlier != head.with_end(End::Full)
        };
        STREAMS.into_iter().map(|output| output as usize).find(differs).map(|port| node.outs[port])
    }
}
