//! Puts a node at a checkpoint: one that it was started with, or an earlier one of its own.

use super::each::{Editor, Keeper};
use super::{Event, NodeId, State};
use crate::checkpoints::{self, Checkpoint, Pos};
use crate::execution::Execution;
use crate::plan::Contents;
use crate::streams::StreamId;
use offshoot_graph::Op;
use std::sync::Arc;

/// Why a node goes back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Going {
    /// To give the same data again.
    ToReplay,
    /// What it gave since then is void.
    ToRollBack,
}

/// A sink always starts, to check what it staged. From its last state it only gives its result again.
/// One that was skipped stays so.
fn reopened(checkpoint: &Arc<Checkpoint>) -> Arc<Checkpoint> {
    if checkpoint.sink.is_none() {
        return checkpoint.clone();
    }
    Arc::new(Checkpoint {
        done: false,
        outs: vec![Pos::START],
        saved: Vec::new(),
        aligned: checkpoint.aligned && !checkpoint.done,
        ..(**checkpoint).clone()
    })
}

impl Execution {
    /// Sets up a new node from the checkpoints that were found for it.
    pub(super) fn restore(&mut self, id: NodeId) {
        if self.nodes[id].is_sink() {
            let checkpoints = &mut self.nodes[id].checkpoints;
            std::mem::take(checkpoints)
                .iter()
                .for_each(|checkpoint| checkpoints::push(checkpoints, reopened(checkpoint)));
        }
        if let Some(checkpoint) = self.nodes[id].checkpoints.pop_if(|checkpoint| checkpoint.done) {
            self.adopt_endings(id, &checkpoint);
            return self.stand_in(id, &checkpoint);
        }
        self.await_blocks(id);
        if self.nodes[id].is_scope() {
            return;
        }
        let has_history = !self.nodes[id].checkpoints.is_empty();
        let committed = has_history.then(|| self.checkpoints.committed(&self.node_path(id))).flatten();
        for port in 0..self.nodes[id].outs.len() {
            let out = self.nodes[id].outs[port];
            if let Some(committed) = committed.as_ref().filter(|it| !it.done) {
                self.streams.set_floor(out, committed.outs[port]);
            }
            let start = self.nodes[id].checkpoints.last().map_or(Pos::START, |checkpoint| checkpoint.outs[port]);
            self.streams.make_local(out);
            // A node with checkpoints waits for its readers, who must first be told where it is.
            if self.streams.head(out) != Pos::START || !self.nodes[id].checkpoints.is_empty() {
                self.streams.restart_at(out, start);
                self.nodes[id].checkpoints.last().inspect(|last| self.streams.set_marks(out, last.marks(port)));
            }
            let aligned = self.nodes[id].checkpoints.iter().filter(|checkpoint| checkpoint.aligned);
            aligned.for_each(|checkpoint| self.streams.restore_barrier(out, checkpoint.outs[port]));
        }
    }

    /// Readers may need an earlier checkpoint than the last, so they have their say, unless one of them is already waiting.
    /// What reads a search can't wait: its readers may wait for a `try`, which waits for the search, which waits to hear
    /// whether its next item is needed.
    pub(super) fn waits_for_readers(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let is_from_search = |&wire: &u32| node.plan.wires[wire as usize].risks.has(Contents::SEARCH);
        !node.checkpoints.is_empty()
            && !self.withholds_output(self.top_of(id))
            // What keeps a result for later items never says, and they may be waiting for this item's memory.
            && node.outs.iter().flat_map(|&out| self.streams.unsought(out)).any(|it| !self.result_keepers.contains(&it))
            && !node.outs.iter().any(|&out| self.streams.is_awaited(out) || self.streams.is_wanted_whole(out))
            && !node.step().node.inputs.iter().any(is_from_search)
    }

    /// Makes the node's outputs end as its last checkpoint says.
    pub(super) fn adopt_endings(&mut self, id: NodeId, last: &Checkpoint) {
        for (port, &out) in self.nodes[id].outs.iter().enumerate() {
            self.streams.make_local(out);
            self.streams.adopt_ending(out, last.ending(port));
        }
    }

    /// Makes the node stand for work that finished earlier or elsewhere. It is done once its inputs agree.
    pub(super) fn stand_in(&mut self, id: NodeId, checkpoint: &Checkpoint) {
        for (at, &pos) in checkpoint.ins.iter().enumerate() {
            let reader = self.nodes[id].readers[at];
            self.streams.stop_at(reader, pos);
        }
        self.restore_owed_inputs(id, checkpoint);
        self.nodes[id].drop_values();
        self.nodes[id].uncaught = checkpoint.uncaught.clone();
        self.nodes[id].state = State::Finished { state: checkpoint.state.clone(), sinks: checkpoint.inner.clone() };
        self.wake(id);
    }

    /// The checkpoint at which the root has acknowledged a sink.
    pub(super) fn acknowledged(&self, id: NodeId) -> Option<Arc<Checkpoint>> {
        self.outbox.is_root().then(|| self.checkpoints.committed(&self.node_path(id)).as_ref().map(reopened))?
    }

    /// Keeps a sink from starting below what is acknowledged.
    pub(super) fn raise_to_acknowledged(&mut self, id: NodeId) {
        if let Some(committed) = self.acknowledged(id).filter(|committed| !committed.done) {
            let checkpoints = &mut self.nodes[id].checkpoints;
            checkpoints.retain(|checkpoint| checkpoint.ins[0].rank() > committed.ins[0].rank());
            checkpoints.insert(0, committed);
        }
    }

    fn await_blocks(&mut self, id: NodeId) {
        let node = &mut self.nodes[id];
        node.drop_values();
        node.blocks_ended = 0;
        (0..node.step().node.blocks.len()).for_each(|at| self.streams.seek(self.nodes[id].readers[at], Pos::START));
    }

    /// Stops the node, to start again from its last checkpoint.
    pub(super) fn reset(&mut self, id: NodeId) {
        self.set_done(id, false);
        self.abandon_sinks_in(id, 0);
        self.halt(id);
        self.await_blocks(id);
        for at in 0..self.nodes[id].inputs().len() {
            let reader = self.nodes[id].inputs()[at];
            self.streams.unseek(reader);
            self.streams.clear_rollback(reader);
        }
        let node = &mut self.nodes[id];
        (node.uncaught, node.owed_inputs) = Default::default();
        if node.is_scope() {
            // Its checkpoints are only cuts of what is inside it, which may now start from earlier ones.
            node.checkpoints.clear();
        }
        let kept = node.checkpoints.last().map_or(0, |checkpoint| checkpoint.progress());
        if kept < node.flushed {
            node.flushed = kept;
            self.flush.note_void();
        }
        self.note_dirty(id);
        self.wake(id);
    }

    /// Takes the node back to the latest of its checkpoints that is `usable`.
    pub(super) fn go_back(&mut self, id: NodeId, going: Going, usable: impl Fn(&Checkpoint) -> bool) {
        if self.nodes[id].is_sink() && self.acknowledged(id).is_some_and(|committed| !usable(&committed)) {
            return self.events.push_back(Event::Contradicted { sink: self.node_name(id) });
        }
        self.checkpoint_each(id);
        if matches!(self.nodes[id].state, State::Each(_)) {
            self.flush_checkpoints();
        }
        let committed = self.checkpoints.committed(&self.node_path(id)).filter(|committed| !committed.done);
        let node = &mut self.nodes[id];
        if let Some(committed) = committed
            .filter(|committed| node.checkpoints.last().is_some_and(|last| committed.progress() < last.progress()))
        {
            checkpoints::insert(&mut node.checkpoints, committed);
        }
        while node.checkpoints.pop_if(|checkpoint| checkpoint.done || !usable(checkpoint)).is_some() {}
        self.reset(id);
        for port in 0..self.nodes[id].outs.len() {
            let node = &self.nodes[id];
            let (out, pos) =
                (node.outs[port], node.checkpoints.last().map_or(Pos::START, |checkpoint| checkpoint.outs[port]));
            if node.is_scope() {
                self.streams.make_local(self.nodes[id].outs[port]);
            }
            match going {
                Going::ToReplay => self.streams.truncate(out, pos),
                Going::ToRollBack => self.streams.roll_back(out, pos),
            }
            self.nodes[id].checkpoints.last().inspect(|last| self.streams.set_marks(out, last.marks(port)));
        }
    }

    /// A reader needs one of the node's outputs again from `offset`.
    pub(super) fn rewind_node(&mut self, id: NodeId, out: StreamId, offset: u64) {
        if !Keeper::of(self, id).rejoin_from(out, offset)
            && !self.replay_inline(id)
            && !self.freezes_first(id, out, offset)
        {
            self.go_back_for_reader(id, out, offset);
        }
    }

    pub(super) fn go_back_for_reader(&mut self, id: NodeId, out: StreamId, offset: u64) {
        if self.repeat_failure(id) {
            return;
        }
        let node = &self.nodes[id];
        if node.is_scope() {
            self.reset(id);
            return self.streams.restart_at(out, Pos::START);
        }
        let port = node.port_of(out);
        // It runs again for one reader, and others that have yet to ask shouldn't cost a third run.
        if matches!(node.step().node.op, Op::Command(_)) {
            node.outs.iter().for_each(|&out| self.streams.keep_whole(out));
            self.keep_finished_attempt(id);
        }
        self.nodes[id].outs.clone().into_iter().for_each(|out| _ = Editor::keep_editions(self, out));
        self.go_back(id, Going::ToReplay, |checkpoint| checkpoint.outs[port].offset <= offset);
    }

    pub(super) fn follow_rollbacks(&mut self, id: NodeId) {
        let blocks = self.nodes[id].step().node.blocks.len();
        let rollback = |(at, &reader): (usize, &_)| Some((at, self.streams.rollback(reader)?));
        let rolled_back: Vec<(usize, u64)> = self.nodes[id].readers.iter().enumerate().filter_map(rollback).collect();
        match (&self.nodes[id].state, &rolled_back[..]) {
            (_, []) => {}
            (_, [(first, _), ..]) if *first < blocks => self.go_back(id, Going::ToRollBack, |_| false),
            // What is inside a scope finds out for itself how far it must go back.
            _ if self.nodes[id].is_scope() => self.reset(id),
            (State::Each(_), &[(at, offset)]) if at == blocks && self.spares_joined_items(id, offset) => {
                self.roll_back_items(id, offset);
            }
            _ => self.go_back(id, Going::ToRollBack, |checkpoint| {
                rolled_back.iter().all(|&(at, offset)| !checkpoint.ins[at].is_past(offset))
            }),
        }
    }

    /// Goes back if the node's last checkpoint was taken with other values of its blocks.
    pub(super) fn drop_foreign_checkpoints(&mut self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let blocks: Vec<Pos> =
            node.readers[..node.blocks_ended].iter().map(|&reader| self.streams.pos(reader)).collect();
        let before = node.checkpoints.len();
        let foreign = node.checkpoints.last().is_some_and(|checkpoint| !checkpoint.ins.starts_with(&blocks));
        if foreign {
            self.go_back(id, Going::ToRollBack, |checkpoint| checkpoint.ins.starts_with(&blocks));
        } else if before > 1 {
            self.nodes[id].checkpoints.retain(|checkpoint| checkpoint.ins.starts_with(&blocks));
        }
        foreign
    }
}
