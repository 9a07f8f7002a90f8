//! Failures that don't end the run at once.
//!
//! Such a failure is one more way for a connection to end, and is checkpointed, compared and rolled back like any
//! other. A step that meets it is *skipped*: it stops, and its outputs end the same way.

use super::NodeId;
use crate::checkpoints::{Cut, End, Pos, Uncaught};
use crate::execution::Execution;
use bytes::Bytes;
use offshoot_graph::Failure;

impl Execution {
    pub(super) fn skip(&mut self, id: NodeId, end: End) {
        self.finish(id, end, Bytes::new(), Cut::new());
    }

    /// Ends a step with a failure of its own. If it is `unfinished`, `resume` runs it again.
    pub(super) fn fail_step(&mut self, id: NodeId, failure: Failure, unfinished: bool) {
        self.nodes[id].uncaught = Uncaught::new(failure, unfinished);
        self.skip(id, if unfinished { End::Failed } else { End::Refused });
    }

    /// Skips a node that is about to start, if one of its blocks failed or the step that it waits for did.
    pub(super) fn skip_if_doomed(&mut self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let blocks = node.readers[..node.blocks_ended].iter().map(|&reader| self.streams.pos(reader).end);
        let awaited = node.step().after.map(|step| &self.nodes[self.frames[node.frame].nodes[step as usize]]);
        let awaited = awaited.and_then(|awaited| Some(awaited.checkpoints.last()?.outs.first()?.end));
        let Some(end) = blocks.chain(awaited).max().filter(|end| end.is_failure()) else { return false };
        for out in node.outs.clone() {
            self.streams.make_local(out);
            self.streams.truncate(out, Pos::START);
        }
        self.nodes[id].uncaught.unfinished = awaited == Some(End::Failed);
        self.seek_inputs(id);
        self.skip(id, end);
        true
    }

    /// What goes into a finished node's last checkpoint.
    pub(super) fn uncaught_of(&self, id: NodeId) -> Uncaught {
        let node = &self.nodes[id];
        let mut uncaught = node.uncaught.clone();
        uncaught.unfinished |= node.readers.iter().any(|&reader| self.streams.pos(reader).end == End::Failed);
        uncaught
    }
}
