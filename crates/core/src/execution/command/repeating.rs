//! Compares a `repeatable` command that runs again with its finished attempt. Readers check only what they have read,
//! but steps that went by its status rest on all that it gave. So new output reaches its readers only after it has
//! been compared, if the spool can hold it.

use super::STREAMS;
use crate::checkpoints::{End, Pos, Update};
use crate::execution::{Execution, NodeId, Producer};
use crate::streams::StreamId;
use crate::{Outcome, Status};
use offshoot_graph::{CommandOutput, Op};

impl Execution {
    /// Passes a command's last checkpoint up ahead of its status and its ends. A finished hand-off or item would drop it.
    pub(in crate::execution) fn record_finished_attempt(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let may_be_remade = |output| self.streams.whole(node.outs[output as usize]).is_none();
        let is_repeatable = matches!(node.step().node.op, Op::Command(_)) && !node.step().nondeterministic;
        if is_repeatable && (node.plan.keeps_attempts || STREAMS.into_iter().any(may_be_remade)) {
            self.flush_at_once(id);
        }
    }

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

    /// The command's streams, each with the end that its finished attempt gave it.
    fn earlier_ends(&self, id: NodeId) -> Vec<(StreamId, Pos)> {
        let node = &self.nodes[id];
        let finished = (!node.step().nondeterministic).then(|| self.checkpoints.committed(&self.node_path(id)));
        let Some(finished) = finished.flatten() else { return Vec::new() };
        let ends = STREAMS.into_iter().map(|output| (node.outs[output as usize], finished.outs[output as usize]));
        ends.filter(|(_, earlier)| earlier.end == End::Full).collect()
    }

    pub(super) fn withhold_if_repeated(&mut self, id: NodeId) {
        self.earlier_ends(id).into_iter().for_each(|(out, _)| self.streams.withhold(out));
    }

    /// Running again is also how a reader gets what the spool couldn't keep, so only `once` and `live` commands refuse it.
    pub(in crate::execution) fn on_no_room_to_compare(&mut self, out: StreamId) {
        let Producer::Node(id) = self.producers[out] else { return };
        let node = &self.nodes[id];
        if !node.plan.wires[node.step().node.outputs[node.port_of(out)] as usize].feeds_once {
            return self.streams.stop_withholding(out);
        }
        let message = format!(
            "it ran again, and the spool ({} bytes) can't hold its output until that has been compared with what it gave \
             before: raise --spool",
            self.streams.spool_quota()
        );
        self.fail(Outcome::of(&self.stream_name(out), Status::OverLimit, &message));
    }

    /// For an attempt that has given all of its output.
    pub(super) fn output_that_differs(&self, id: NodeId) -> Option<StreamId> {
        let differs = |head: Pos, earlier| !head.ended() && head.with_end(End::Full) != earlier;
        self.earlier_ends(id).into_iter().find(|&(out, end)| differs(self.streams.head(out), end)).map(|(out, _)| out)
    }
}
