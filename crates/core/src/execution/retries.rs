//! How often the commands in a hand-off have failed. Each owner above them knows, so a loss or a move renews no retries.

use super::{Execution, FrameId, NodeId, Parent, State};
use crate::checkpoints::Path;
use crate::wire::ToOwner;
use std::collections::BTreeMap;

/// By path, for the commands that have failed and are to be tried again.
pub(crate) type Failures = BTreeMap<Path, i64>;

impl Execution {
    /// What the owner of this frame's guest said, and no step has taken up yet.
    fn inherited_failures(&mut self, frame: FrameId) -> Option<&mut Failures> {
        let top = self.frames[frame].top;
        let Parent::Guest(guest) = &mut self.frames[top].parent else { return None };
        Some(&mut guest.earlier_failures)
    }

    /// For a command that is about to start.
    pub(super) fn recall_failures(&mut self, id: NodeId) {
        let path = self.node_path(id);
        let earlier = self.inherited_failures(self.nodes[id].frame).and_then(|all| all.remove(&path));
        // A pool counts only the failures since its own engine started.
        let in_pool = self.failures_at_owner(id).unwrap_or(0);
        self.nodes[id].failures = earlier.unwrap_or(self.nodes[id].failures).max(in_pool);
    }

    /// For a scope that is about to be shipped.
    pub(super) fn failures_in(&mut self, id: NodeId) -> Failures {
        let path = self.node_path(id);
        let inherited = self.inherited_failures(self.nodes[id].frame);
        let inside = inherited.into_iter().flat_map(|all| all.extract_if(.., |it, _| it.starts_with(&path)));
        let inside = Vec::from_iter(inside);
        self.scope(id).failures.extend(inside);
        self.scope(id).failures.clone()
    }

    /// A count of 0 says that the command has had its last attempt.
    pub(super) fn report_failures(&mut self, id: NodeId, count: i64) {
        if self.nodes[id].failures > 0 {
            self.pass_failures(id, self.node_path(id), count);
        }
    }

    /// `id` is the command, or a hand-off that it is in.
    pub(super) fn pass_failures(&mut self, id: NodeId, path: Path, count: i64) {
        // Any scope around it may be the one that is moved.
        let around = self.ancestry(self.nodes[id].frame).filter_map(|frame| match self.frames[frame].parent {
            Parent::Scope { node, .. } => Some(node),
            _ => None,
        });
        for node in Vec::from_iter(around.chain([id])) {
            match &mut self.nodes[node].state {
                State::Scope(scope) if count > 0 => _ = scope.failures.insert(path.clone(), count),
                State::Scope(scope) => _ = scope.failures.remove(&path),
                _ => {}
            }
        }
        let top = self.top_of(id);
        if matches!(self.frames[top].parent, Parent::Guest(_)) {
            self.tell_owner(top, ToOwner::Failures { path, count });
        }
    }
}
