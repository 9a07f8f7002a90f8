//! Failures that don't end the run at once.
//!
//! Such a failure is one more way for a connection to end, and is checkpointed, compared and rolled back like any
//! other. A step that meets it is *skipped*: it stops, and its outputs end the same way.

use super::{NodeId, State};
use crate::checkpoints::{Cut, End, Pos, Uncaught};
use crate::execution::Execution;
use crate::plan::Contents;
use bytes::Bytes;
use offshoot_graph::{CommandOutput, Failure, Op};
use offshoot_treatment::{Hidden, Role};

impl Execution {
    pub(super) fn skip(&mut self, id: NodeId, end: End) {
        self.finish(id, end, Bytes::new(), Cut::new());
    }

    /// Ends a step with a failure of its own. If it is `unfinished`, `resume` runs it again.
    pub(super) fn fail_step(&mut self, id: NodeId, failure: Failure, unfinished: bool) {
        self.nodes[id].uncaught = Uncaught::new(failure, unfinished);
        self.skip(id, if unfinished { End::Failed } else { End::Refused });
        if self.nodes[id].done {
            // The root is to know of it, however the run ends. And one that dies now shouldn't take it along.
            self.flush_at_once(id);
        }
    }

    /// For a node whose output is needed again. A command that has failed and keeps going ends the same way with no output,
    /// since another attempt might pass. Nothing is saved of what came before such a failure. Says whether it did.
    pub(super) fn repeat_failure(&mut self, id: NodeId) -> bool {
        let (node, step) = (&self.nodes[id], self.nodes[id].step());
        let keeps_going = matches!(step.node.op, Op::Command(_)) && step.contents.has(Contents::KEEPS_GOING);
        let Some(failure) = node.uncaught.first().filter(|_| keeps_going).cloned() else { return false };
        self.set_done(id, false);
        self.nodes[id].outs.iter().for_each(|&out| self.streams.roll_back(out, Pos::START));
        self.fail_step(id, failure, true);
        true
    }

    /// Whether a failure of the node's can't be down to the world outside.
    pub(super) fn fails_on_data_alone(&self, id: NodeId) -> bool {
        let (node, reaches_out) = (&self.nodes[id], [Hidden::Fetch, Hidden::Ranges, Hidden::Stage, Hidden::StagePiece]);
        match &node.step().node.op {
            op if Hidden::of(op).is_some_and(|hidden| reaches_out.contains(&hidden)) => false,
            Op::Builtin { name, .. } => self.registry.get(name).is_some_and(|builtin| builtin.role == Role::Pure),
            _ => !matches!(node.state, State::Command(_)),
        }
    }

    /// Skips a node that is about to start, if one of its blocks failed or the step that it waits for did.
    pub(super) fn skip_if_doomed(&mut self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let blocks = node.readers[..node.blocks_ended].iter().map(|&reader| self.streams.pos(reader).end);
        let awaited = node.step().after.map(|step| &self.nodes[self.frames[node.frame].nodes[step as usize]]);
        let awaited = awaited.and_then(|awaited| {
            let (last, contents) = (awaited.checkpoints.last()?, awaited.step().contents);
            // A `once` command may have been saved before an input of it failed.
            let ins = last.ins.iter().filter(|_| contents.has(Contents::ONCE) && !contents.has(Contents::LIVE));
            let port = if self.gates_failures(id) { awaited.step().node.port_of(CommandOutput::Failures) } else { 0 };
            let own = last.outs.get(port)?.end;
            ins.map(|pos| pos.end).find(|end| end.is_failure() && !own.is_failure()).or(Some(own))
        });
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

    /// Whether any step has failed in a way that `resume` would forget.
    pub(super) fn holds_failure(&self) -> bool {
        self.nodes.iter().any(|(_, node)| {
            node.uncaught.unfinished
                || node.checkpoints.last().is_some_and(|last| last.holds_unfinished())
                || matches!(&node.state, State::Each(each) if each.holds_unfinished())
        })
    }

    /// What goes into a finished node's last checkpoint.
    pub(super) fn uncaught_of(&self, id: NodeId) -> Uncaught {
        let node = &self.nodes[id];
        let mut uncaught = node.uncaught.clone();
        uncaught.unfinished |= node.readers.iter().any(|&reader| self.streams.pos(reader).end == End::Failed);
        uncaught
    }
}
