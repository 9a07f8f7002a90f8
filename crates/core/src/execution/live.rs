//! What sets a `live` command apart from a `once` one.
//!
//! Both give their outputs only to the root's store. A live one also checkpoints after everything that it gives, so that
//! it and its stores have cuts to commit while it runs, and its readers follow those. A checkpoint doesn't let the
//! process carry on, though: another attempt needs the user's word or `restart`, reads its inputs from their start, and
//! appends. A checkpoint's state is the number of files given, so that the attempt can be told where to go on.

use super::recovery::Going;
use super::{NodeId, State};
use crate::checkpoints::{Checkpoint, Cut, Pos};
use crate::execution::Execution;
use crate::plan::Contents;
use crate::streams::StreamId;
use bytes::Bytes;
use offshoot_graph::{CommandOutput, Piece, SavedOutput};

fn files_before(checkpoint: &Checkpoint) -> u64 {
    checkpoint.state.first_chunk().map_or(0, |count| u64::from_le_bytes(*count))
}

impl Execution {
    /// For a command's node.
    pub(super) fn is_live(&self, id: NodeId) -> bool {
        self.nodes[id].step().contents.has(Contents::LIVE)
    }

    /// Whether the node waits for a live command that has started.
    pub(super) fn follows_running_command(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let awaited = node.step().after.map(|step| self.frames[node.frame].nodes[step as usize]);
        awaited.is_some_and(|it| {
            self.is_live(it)
                && matches!(&self.nodes[it].state, State::Command(run) if run.has_started())
                && !self.gates_failures(id)
        })
    }

    /// Whether it is the gate to a command's stored `failures`. A store keeps no kind of end, so the gate passes that on.
    pub(super) fn gates_failures(&self, id: NodeId) -> bool {
        let (steps, gate) = (&self.nodes[id].plan.steps, self.nodes[id].step());
        let command = gate.after.map(|step| &steps[step as usize].node);
        let failures = command.and_then(|it| it.outputs.get(it.port_of(CommandOutput::Failures)));
        failures
            .is_some_and(|&wire| steps.iter().any(|it| it.node.inputs == [wire] && it.node.blocks == gate.node.blocks))
    }

    pub(super) fn wake_followers(&mut self, id: NodeId) {
        let (node, frame) = (&self.nodes[id], self.nodes[id].frame);
        let steps = node.plan.steps.iter().zip(self.frames[frame].nodes.clone());
        let followers = Vec::from_iter(steps.filter(|(step, _)| step.after == Some(node.index as u32)).map(|it| it.1));
        followers.into_iter().for_each(|follower| self.wake(follower));
    }

    /// The root has accepted this cut, so nothing asks a live command in it for earlier output.
    pub(super) fn release_saved_output(&mut self, id: NodeId, cut: &Cut) {
        let (node, path) = (&self.nodes[id], self.node_path(id));
        let is_command = self.is_live(id) && matches!(node.state, State::Command(_));
        for (_, saved) in cut.iter().filter(|(of, _)| is_command && *of == path) {
            node.outs.iter().zip(&saved.outs).for_each(|(&out, pos)| self.streams.retain_only_from(out, pos.offset));
        }
    }

    /// What the attempt that starts now follows.
    pub(super) fn saved_output(&self, id: NodeId) -> SavedOutput {
        self.nodes[id].checkpoints.last().map_or_else(SavedOutput::default, |last| SavedOutput {
            stdout_bytes: last.outs[CommandOutput::Stdout as usize].offset,
            stderr_bytes: last.outs[CommandOutput::Stderr as usize].offset,
            files: files_before(last),
        })
    }

    /// Goes back to what is acknowledged, and gives whether it had to. Its stores might otherwise ask for less than a
    /// later checkpoint has, once it has started and can't go back.
    pub(super) fn drop_unacknowledged_output(&mut self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        // Only its process was lost. This engine still has what that gave, and nobody could make it again.
        if node.step().restarts() && node.outs.iter().any(|&out| self.streams.is_only_copy(out)) {
            return false;
        }
        let acknowledged = self.checkpoints.committed(&self.node_path(id)).map_or(0, |it| it.progress());
        let is_ahead = self.nodes[id].checkpoints.last().is_some_and(|last| last.progress() > acknowledged);
        if is_ahead {
            self.go_back(id, Going::ToRollBack, |checkpoint| checkpoint.progress() <= acknowledged);
        }
        is_ahead
    }

    /// Nothing after the last checkpoint has been committed, so only the store has had any of it.
    pub(super) fn drop_unfinished_file(&mut self, id: NodeId) {
        let (node, port) = (&self.nodes[id], CommandOutput::Files as usize);
        let whole = node.checkpoints.last().map_or(Pos::START, |last| last.outs[port]);
        if self.streams.head(node.outs[port]).offset > whole.offset {
            self.streams.roll_back(node.outs[port], whole);
        }
    }

    /// `files` is checkpointed only between files, so that another attempt never appends to half of one.
    pub(super) fn produce_live(&mut self, id: NodeId, out: StreamId, mut pieces: Vec<Piece>, is_files: bool) {
        self.streams.mark_only_copy(out);
        let whole = pieces.iter().rposition(|piece| !is_files || *piece == Piece::FileEnd).map_or(0, |at| at + 1);
        let rest = pieces.split_off(whole);
        if !pieces.is_empty() {
            let files = pieces.iter().filter(|piece| **piece == Piece::FileEnd).count() as u64;
            let state = Bytes::copy_from_slice(&self.saved_output(id).files.saturating_add(files).to_le_bytes());
            self.streams.produce(out, pieces);
            let node = &self.nodes[id];
            let mut outs = node.checkpoints.last().map_or(vec![Pos::START; node.outs.len()], |last| last.outs.clone());
            outs[node.port_of(out)] = self.streams.head(out);
            let mut checkpoint = Checkpoint { aligned: true, outs, ..self.checkpoint_here(id, state) };
            checkpoint.ins[node.step().node.blocks.len()..].fill(Pos::START);
            self.add_checkpoint(id, checkpoint);
            self.streams.checkpoint_barrier(out, true);
        }
        if !rest.is_empty() {
            self.streams.produce(out, rest);
        }
    }
}
