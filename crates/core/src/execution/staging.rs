//! What the root's own sinks have staged, against which every cut is checked before it is acknowledged.

use super::{Execution, NodeId, Parent};
use crate::checkpoints::{Checkpoint, Path, Staging, without_keys};
use crate::plan::Contents;
use crate::wire::{Commit, ToOwner, ToRoot};
use offshoot_treatment::OnAbandoned;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) enum Staged {
    /// Once `checked`, it holds what the node's aligned checkpoints say.
    Running { node: NodeId, checked: bool, on_abandoned: Option<OnAbandoned> },
    /// With its aligned checkpoints, since a cut at an earlier one than its last may still be on its way.
    Complete(Vec<Arc<Checkpoint>>, Option<OnAbandoned>),
}

impl Staged {
    fn abandon(&mut self) {
        let (Self::Running { on_abandoned, .. } | Self::Complete(_, on_abandoned)) = self;
        on_abandoned.take().into_iter().for_each(|tell| tell());
    }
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
                && matches!(self.staged.get(&place), Some(Staged::Complete(..)))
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
                Some(&Staged::Running { node, checked, .. }) => {
                    checked && self.nodes[node].checkpoints.iter().any(|own| own.aligned && own.ins[0] == pos)
                }
                Some(Staged::Complete(aligned, _)) => aligned.iter().any(|own| own.ins[0] == pos),
                None => false,
            },
        }
    }

    /// The checkpoint that the root's sink made itself at the same point.
    fn own_checkpoint(&self, path: &Path, checkpoint: &Checkpoint) -> Option<Arc<Checkpoint>> {
        let staged = match self.staged.get(&without_keys(path)) {
            Some(Staged::Running { node, .. }) => &self.nodes[*node].checkpoints[..],
            Some(Staged::Complete(aligned, _)) => aligned,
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
        if let Some(Staged::Running { node, .. }) =
            staged.insert(path, Staged::Running { node: id, checked: false, on_abandoned: None })
        {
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
    pub(super) fn on_sink_started(&mut self, id: NodeId, on_abandoned: Option<OnAbandoned>) -> bool {
        let Some((staged, path)) = self.staged(id) else { return false };
        matches!(
            staged.insert(path, Staged::Running { node: id, checked: true, on_abandoned }),
            Some(Staged::Running { checked: false, .. })
        )
    }

    /// The sinks inside a node, from its item `first` on, may never start again.
    pub(super) fn abandon_sinks_in(&mut self, id: NodeId, first: u64) {
        if self.outbox.is_root() {
            self.abandon_sinks(&without_keys(&self.node_path(id)), first);
        } else if self.nodes[id].step().contents.has(Contents::SINK) {
            self.outbox.tell_root(ToRoot::SinksAbandoned { path: without_keys(&self.node_path(id)), first });
        }
    }

    /// The same on the root, for a step of any engine.
    pub fn abandon_sinks(&mut self, path: &[u64], first: u64) {
        let inside = self.staged.range_mut([path, &[first]].concat()..).take_while(|(it, _)| it.starts_with(path));
        inside.for_each(|(_, sink)| sink.abandon());
    }

    /// The sinks that go with the end of the run aren't abandoned: `resume` starts them again.
    pub(super) fn has_main(&self) -> bool {
        self.frames.contains_key(self.main)
    }

    pub(super) fn on_sink_dropped(&mut self, id: NodeId) {
        let acknowledged = self.checkpoints.committed(&self.node_path(id)).is_some_and(|committed| committed.done);
        let checkpoints = &self.nodes[id].checkpoints;
        let is_complete = checkpoints.last().is_some_and(|last| last.done && last.sink.is_some() && !acknowledged);
        let aligned = is_complete.then(|| checkpoints.iter().filter(|it| it.aligned).cloned().collect());
        let is_guest = matches!(self.frames[self.frames[self.nodes[id].frame].top].parent, Parent::Guest(_));
        let is_given_up = is_guest && !acknowledged && self.has_main();
        let Some((staged, path)) = self.staged(id) else { return };
        if let Some(Staged::Running { node, on_abandoned, .. }) = staged.get_mut(&path)
            && *node == id
        {
            let on_abandoned = on_abandoned.take();
            if let Some(aligned) = aligned {
                staged.insert(path, Staged::Complete(aligned, on_abandoned));
            } else {
                staged.remove(&path);
                on_abandoned.filter(|_| is_given_up).into_iter().for_each(|tell| tell());
            }
        }
    }
}
