//! What the root's own sinks have staged, against which every cut is checked before it is acknowledged.

use super::{Execution, NodeId, Parent};
use crate::checkpoints::{Cut, Mark, Path, Staging, Update, without_keys};
use crate::wire::ToOwner;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) enum Staged {
    /// Once `checked`, it holds what the node's sealed marks say.
    Running { node: NodeId, checked: bool },
    /// With its last mark.
    Complete(Arc<Mark>),
}

impl Execution {
    /// Makes a cut's marks the floors of their steps, and gives them, if its sinks hold what it says.
    pub fn accept_cut(&mut self, mut cut: Cut) -> Option<Cut> {
        if !cut.iter().all(|(path, mark)| mark.sink != Some(Staging::OnRoot) || self.is_staged(path, mark)) {
            return None;
        }
        // A sink's state says what is published, so the root takes nobody's word for that of its own sinks.
        for (path, mark) in cut.iter_mut().filter(|(_, mark)| mark.sink == Some(Staging::OnRoot)) {
            if let Some(own) = self.own_mark(path, mark).filter(|own| own.state != mark.state) {
                Arc::make_mut(mark).state = own.state.clone();
            }
        }
        // Earlier updates must not undo these floors when the journal is replayed.
        self.pass_updates(self.main, false);
        for (path, mark) in cut.iter().cloned() {
            let place = without_keys(&path);
            if mark.sink.is_some() && mark.done && matches!(self.staged.get(&place), Some(Staged::Complete(_))) {
                self.staged.remove(&place);
            }
            self.marks.apply(Update::Floor { path, mark });
        }
        Some(cut)
    }

    /// Whether a sink's staged data is what `mark` says, and no less than what is acknowledged.
    fn is_staged(&self, path: &Path, mark: &Mark) -> bool {
        let pos = mark.ins[0];
        match self.marks.floor(path) {
            Some(floor) if floor.ins[0].rank() >= pos.rank() => floor.ins[0] == pos && (mark.done || !floor.done),
            _ => match self.staged.get(&without_keys(path)) {
                Some(&Staged::Running { node, checked }) => {
                    checked && self.nodes[node].marks.iter().any(|own| own.sealed && own.ins[0] == pos)
                }
                Some(Staged::Complete(last)) => last.ins[0] == pos,
                None => false,
            },
        }
    }

    /// The mark that the root's sink made itself at the same point.
    fn own_mark(&self, path: &Path, mark: &Mark) -> Option<&Arc<Mark>> {
        let staged = match self.staged.get(&without_keys(path)) {
            Some(Staged::Running { node, .. }) => &self.nodes[*node].marks[..],
            Some(Staged::Complete(last)) => std::slice::from_ref(last),
            None => &[],
        };
        let is_same = |own: &&Arc<Mark>| (own.ins[0], own.done, own.sink) == (mark.ins[0], mark.done, mark.sink);
        staged.iter().chain(self.marks.floor(path)).find(is_same)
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
        let acknowledged = self.marks.floor(&self.node_path(id)).is_some_and(|floor| floor.done);
        let last =
            self.nodes[id].marks.last().filter(|mark| mark.done && mark.sink.is_some() && !acknowledged).cloned();
        let Some((staged, path)) = self.staged(id) else { return };
        if matches!(staged.get(&path), Some(&Staged::Running { node, .. }) if node == id) {
            match last {
                Some(last) => staged.insert(path, Staged::Complete(last)),
                None => staged.remove(&path),
            };
        }
    }
}
