//! A `once` command may have exited, and only wait to hear whether the rest of an input fails, when its run ends. Its output
//! is saved all the same, with a last checkpoint that [says so](Checkpoint::owes_rest_of). The next root reads on from there,
//! and only then lets the command's readers have that output.

use super::Feed;
use crate::checkpoints::{Checkpoint, End};
use crate::execution::{Execution, NodeId, State};
use crate::plan::Contents;
use crate::streams::{Next, ReaderId};

impl Execution {
    /// Says whether the command is to end before its inputs have.
    pub(super) fn put_off_rest_of_inputs(&mut self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let State::Command(run) = &node.state else { return false };
        let varies = |&reader: &ReaderId| self.streams.is_nondeterministic(self.streams.stream_of(reader));
        let is_due = self.saving.is_some() && run.is_accepted() && node.step().contents.has(Contents::ONCE);
        if !is_due || self.is_live(id) || node.plan.blanket || node.readers.iter().any(varies) {
            return false;
        }
        self.nodes[id].owed_inputs = (0..run.feeds.len()).filter(|&input| run.feeds[input] != Feed::Over).collect();
        true
    }

    pub(in crate::execution) fn mark_owed_inputs(&self, id: NodeId, last: &mut Checkpoint) {
        let node = &self.nodes[id];
        node.owed_inputs.iter().for_each(|input| last.ins[node.step().node.blocks.len() + input].end = End::Short);
    }

    pub(in crate::execution) fn restore_owed_inputs(&mut self, id: NodeId, last: &Checkpoint) {
        let node = &mut self.nodes[id];
        let blocks = node.step().node.blocks.len();
        let is_owed = |input: &usize| last.owes_rest_of(&node.plan, node.step(), blocks + input);
        node.owed_inputs = (0..node.inputs().len()).filter(is_owed).collect();
        for &input in &node.owed_inputs {
            self.streams.seek(node.inputs()[input], last.ins[blocks + input].with_end(End::NotYet));
        }
    }

    /// Says whether any is left.
    pub(in crate::execution) fn read_owed_inputs(&mut self, id: NodeId) -> bool {
        let mut owed = std::mem::take(&mut self.nodes[id].owed_inputs);
        let had_any = !owed.is_empty();
        owed.retain(|&input| !self.pass_over_rest(id, input));
        if had_any && owed.is_empty() {
            self.reopen_group(id);
        }
        self.nodes[id].owed_inputs = owed;
        !self.nodes[id].owed_inputs.is_empty()
    }

    /// Says whether it has come as far as counts.
    fn pass_over_rest(&mut self, id: NodeId, input: usize) -> bool {
        let reader = self.nodes[id].inputs()[input];
        while !self.streams.pos(reader).ended() && self.does_rest_count(id, input) {
            match self.streams.peek(reader, u64::MAX) {
                Next::Wait => return false,
                Next::Pieces(pieces) => self.streams.advance(reader, pieces[pieces.len() - 1].1),
                Next::Barrier | Next::End => {}
            }
        }
        self.streams.stop(reader);
        true
    }
}
