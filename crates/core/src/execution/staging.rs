//! What the root's own sinks have staged, against which every cut is checked before it is acknowledged.

use super::{Execution, NodeId, Parent};
use crate::checkpoints::{Checkpoint, Path, Staging, without_keys};
use crate::wire::{Commit, ToOwner};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) enum Staged {
    /// Once `checked`, it holds what the node's aligned checkpoints say.
    Running { node: NodeId, checked: bool },
    /// With its aligned checkpoints, since a cut at an earlier one than its last may still be on its way.
    Complete(Vec<Arc<Checkpoint>>),
}

impl Execution {
    /// Makes a cut's checkpoints the committed checkpoints of their steps, and gives them, if its sinks hold what it
    /// says.
    pub fn accept_commit(&mut self, mut commit: Commit) -> Option<Commit> {
        let cut = &mut commit.cut;
        if !cut
            .iter()
            .all(|(path, checkpoint)| checkpoint.sink != Some(Staging::OnRoot) || self.is_staged(path, checkpoint))
        {
            return None;
        }
        // A sink's state says what is published, so the root takes nobody's word for that of its own sinks.
        for (path, checkpoint) in cut.iter_mut().filter(|(_, checkpoint)| checkpoint.sink == Some(Staging::OnRoot)) {
            if let Some(own) = self.own_checkpoint(path, checkpoint).filter(|own| own.state != checkpoint.state) {
                Arc::make_mut(checkpoint).state = own.state.clone();
            }
        }
        // Earlier updates must not undo these committed checkpoints when the journal is replayed.
        self.pass_updates(self.main, false);
        for (path, checkpoint) in cut.iter() {
            let place = without_keys(path);
            if checkpoint.sink.is_some()
                && checkpoint.done
                && matches!(self.staged.get(&place), Some(Staged::Complete(_)))
            {
                self.staged.remove(&place);
            }
        }
        commit.updates().for_each(|update| self.checkpoints.apply(update));
        Some(commit)
    }

    /// Whether a sink's staged data is what `checkpoint` says, and no less than what is acknowledged.
    fn is_staged(&self, path: &Path, checkpoint: &Checkpoint) -> bool {
        let pos = checkpoint.ins[0];
        match self.checkpoints.committed(path) {
            Some(committed) if committed.ins[0].rank() >= pos.rank() => {
                committed.ins[0] == pos && (checkpoint.done || !committed.done)
            }
            _ => match self.staged.get(&without_keys(path)) {
                Some(&Staged::Running { node, checked }) => {
                    checked && self.nodes[node].checkpoints.iter().any(|own| own.aligned && own.ins[0] == pos)
                }
                Some(Staged::Complete(aligned)) => aligned.iter().any(|own| own.ins[0] == pos),
                None => false,
            },
        }
    }

    /// The checkpoint that the root's sink made itself at the same point.
    fn own_checkpoint(&self, path: &Path, checkpoint: &Checkpoint) -> Option<Arc<Checkpoint>> {
        let staged = match self.staged.get(&without_keys(path)) {
            Some(Staged::Running { node, .. }) => &self.nodes[*node].checkpoints[..],
            Some(Staged::Complete(aligned)) => aligned,
            None => &[],
        };
        let is_same = |own: &&Arc<Checkpoint>| {
            (own.ins[0], own.done, own.sink) == (checkpoint.ins[0], checkpoint.done, checkpoint.sink)
        };
        staged.iter().chain(&self.checkpoints.committed(path)).find(is_same).cloned()
    }

    fn staged(&mut self, id: NodeId) -> Option<(&mut BTreeMap<Path, Staged>, Path)> {
        let path = without_keys(&self.node_path(id));
        self.outbox.is_root().then_some((&mut self.staged, path))
    }

    /// Only one attempt at a sink may stage, so an earlier one that is still here makes way.
    pub(super) fn on_sink_starting(&mut self, id: NodeId) {
        let Some((staged, path)) = self.staged(id) else { return };
        if matches!(staged.get(&path), Some(&Staged::Running { node, .. }) if node == id) {
            return;
        }
        if let Some(Staged::Running { node, .. }) = staged.insert(path, Staged::Running { node: id, checked: false }) {
            let top = self.frames[self.nodes[node].frame].top;
            if matches!(self.frames[top].parent, Parent::Guest(_)) {
                self.tell_owner(top, ToOwner::Displaced);
                self.drop_guest(top);
            } else {
                self.reset(node);
            }
        }
    }

    /// Says whether this was the first start of this node.
    pub(super) fn on_sink_started(&mut self, id: NodeId) -> bool {
        let Some((staged, path)) = self.staged(id) else { return false };
        matches!(
            staged.insert(path, Staged::Running { node: id, checked: true }),
            Some(Staged::Running { checked: false, .. })
        )
    }

    pub(super) fn on_sink_dropped(&mut self, id: NodeId) {
        let acknowledged = self.checkpoints.committed(&self.node_path(id)).is_some_and(|committed| committed.done);
        let checkpoints = &self.nodes[id].checkpoints;
        let is_complete = checkpoints.last().is_some_and(|last| last.done && last.sink.is_some() && !acknowledged);
        let aligned = is_complete.then(|| checkpoints.iter().filter(|it| it.aligned).cloned().collect());
        let Some((staged, path)) = self.staged(id) else { return };
        if matches!(staged.get(&path), Some(&Staged::Running { node, .. }) if node == id) {
            match aligned {
                Some(aligned) => staged.insert(path, Staged::Complete(aligned)),
                None => staged.remove(&path),
            };
        }
    }
}
