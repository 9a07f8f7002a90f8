//! Passes new checkpoints up the tree, in batches. A node that comes and goes between two batches costs nothing.

use super::{FrameId, NodeId, Parent};
use crate::Time;
use crate::checkpoints::Update;
use crate::execution::Execution;
use crate::wire::{ToOwner, ToRoot};
use offshoot_graph::Op;
use std::collections::BTreeMap;
use std::time::Duration;

const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// A fast stream doesn't wait for the interval: this many checkpoints' worth of bytes goes straight to the root.
const URGENT_CHECKPOINTS: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct Flush {
    nodes: Vec<NodeId>,
    /// Updates that are in this engine's store, by the outermost frame whose owner has yet to get them.
    updates: BTreeMap<FrameId, Vec<Update>>,
    /// Frames with a commit that it was too early for.
    reviews: Vec<FrameId>,
    bytes: u64,
    urgent: bool,
    /// Whether the store holds checkpoints that a node has since gone back from.
    has_void: bool,
    due: Option<Time>,
    /// The engine's `redone`, as the root knows it.
    redone: u64,
}

impl Flush {
    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    pub fn note_void(&mut self) {
        self.has_void = true;
    }

    pub fn has_void(&self) -> bool {
        self.has_void
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.due
    }
}

impl Execution {
    pub(super) fn flush_soon(&mut self) {
        self.flush.due.get_or_insert(self.now + FLUSH_INTERVAL);
    }

    pub(super) fn note_dirty(&mut self, id: NodeId) {
        if !std::mem::replace(&mut self.nodes[id].dirty, true) {
            self.flush.nodes.push(id);
            self.flush_soon();
        }
    }

    /// Counts the bytes that a new checkpoint covers.
    pub(super) fn note_progress(&mut self, bytes: u64) {
        self.flush.bytes += bytes;
        self.flush.urgent |= self.flush.bytes >= URGENT_CHECKPOINTS * self.limits.checkpoint_every_bytes;
    }

    pub(super) fn review_later(&mut self, frame: FrameId) {
        if self.flush.reviews.last() != Some(&frame) {
            self.flush.reviews.push(frame);
            self.flush_soon();
        }
    }

    /// Takes updates about what is in or below a frame.
    pub(super) fn take_updates(&mut self, frame: FrameId, updates: impl IntoIterator<Item = Update>, urgent: bool) {
        let queue = self.flush.updates.entry(self.frames[frame].top).or_default();
        for update in updates {
            self.checkpoints.apply(update.clone());
            queue.push(update);
        }
        self.flush.urgent |= urgent;
        self.flush_soon();
    }

    pub(super) fn flush_on_time(&mut self) {
        if self.flush.due.take_if(|&mut due| due <= self.now).is_none() {
            return;
        }
        self.flush_checkpoints();
        std::mem::take(&mut self.flush.reviews).into_iter().for_each(|frame| self.review(frame));
    }

    pub fn flush_checkpoints(&mut self) {
        for id in std::mem::take(&mut self.flush.nodes) {
            if self.nodes.contains_key(id) {
                self.flush_node(id);
            }
        }
        let urgent = std::mem::take(&mut self.flush.urgent);
        (self.flush.bytes, self.flush.has_void) = (0, false);
        for top in Vec::from_iter(self.flush.updates.keys().copied()) {
            if !self.keeps_checkpoints(top) {
                self.pass_updates(top, urgent);
            }
        }
        self.report_redone();
    }

    pub(super) fn flush_at_once(&mut self, id: NodeId) {
        self.flush_node(id);
        if !self.keeps_checkpoints(self.top_of(id)) {
            self.pass_updates(self.top_of(id), false);
        }
    }

    /// Sends on what is queued for an outermost frame.
    pub(super) fn pass_updates(&mut self, top: FrameId, urgent: bool) {
        let Some(updates) = self.flush.updates.remove(&top).filter(|updates| !updates.is_empty()) else { return };
        match self.frames.get(top).map(|frame| &frame.parent) {
            Some(Parent::Run(_)) => self.unjournalled.extend(updates),
            Some(_) => self.tell_owner(top, ToOwner::Checkpoints { updates, urgent }),
            None => {}
        }
    }

    /// Among very many steps, or with a long path, a checkpoint costs more than the little work that it would save.
    fn is_not_worth_storing(&self, id: NodeId) -> bool {
        const DEPTH_MAX: u32 = 32;
        let node = &self.nodes[id];
        let offsets = node.checkpoints.last().into_iter().flat_map(|last| last.ins.iter().chain(&last.outs));
        (self.budget.is_short_of_frames() || self.frames[node.frame].depth > DEPTH_MAX)
            && !node.is_stored
            && !matches!(node.step().node.op, Op::Each { .. })
            && node.is_cheap_to_redo()
            && offsets.map(|pos| pos.offset).sum::<u64>() < self.limits.checkpoint_every_bytes
    }

    fn flush_node(&mut self, id: NodeId) {
        self.checkpoint_each(id);
        if self.is_not_worth_storing(id) {
            self.nodes[id].dirty = false;
            return;
        }
        let (path, forget) = (self.node_path(id), self.forget_items(id));
        self.nodes[id].is_stored = true;
        let node = &mut self.nodes[id];
        node.dirty = false;
        // A scope's other checkpoints are cuts of what is inside it, whose checkpoints go up on their own.
        let new = node
            .checkpoints
            .iter()
            .filter(|checkpoint| checkpoint.progress() > node.flushed && (checkpoint.done || !node.is_scope()));
        let checkpoints: Vec<_> = new.cloned().collect();
        let keep = node.flushed;
        node.flushed = checkpoints.last().map_or(keep, |checkpoint| checkpoint.progress());
        let frame = node.frame;
        self.take_updates(frame, [Update::Checkpoints { path, keep, checkpoints }].into_iter().chain(forget), false);
    }

    pub(super) fn report_redone(&mut self) {
        let redone = self.streams.redone_bytes();
        if std::mem::replace(&mut self.flush.redone, redone) < redone {
            self.outbox.tell_root(ToRoot::Redone(redone));
        }
    }
}
