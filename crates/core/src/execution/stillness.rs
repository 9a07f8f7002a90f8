//! What the root's own steps say of whether the run could do without it for a while.

use super::node::Node;
use super::scope::Site;
use super::{Execution, NodeId, Parent, State};
use crate::Part;
use crate::plan::Contents;
use offshoot_treatment::Hidden;

pub(crate) struct OwnSteps<'a>(&'a Execution);

impl<'a> OwnSteps<'a> {
    pub fn of(execution: &'a Execution) -> Self {
        Self(execution)
    }

    pub fn parts(&self) -> Vec<Part> {
        self.0.parts()
    }

    /// The names of those that have asked for an approval, and have no answer.
    pub fn unanswered(&self) -> Vec<String> {
        let has_asked = |node: &Node| matches!(&node.state, State::Builtin(run) if run.has_started());
        self.approvals().filter(|(_, node)| has_asked(node)).map(|(id, _)| self.0.node_name(id)).collect()
    }

    pub fn has_approvals(&self) -> bool {
        self.approvals().next().is_some()
    }

    fn approvals(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.0.nodes.iter().filter(|(_, node)| {
            matches!(node.state, State::Builtin(_)) && Hidden::of(&node.step().node.op) == Some(Hidden::Approval)
        })
    }

    /// Whether another root might run a command again that has begun. It errs towards yes.
    pub fn have_unsaved_work(&self) -> bool {
        let Execution { nodes, frames, streams, checkpoints, .. } = self.0;
        // As is a hand-off whose engine has settled its commands.
        let is_settled = |id, node: &Node| {
            checkpoints.committed(&self.0.node_path(id)).is_some_and(|last| last.done)
                && node.outs.iter().all(|&out| streams.is_wholly_settled(out))
        };
        let mut with_commands = nodes.iter().filter(|(_, node)| node.step().contents.has(Contents::COMMAND));
        with_commands.any(|(id, node)| match &node.state {
            _ if node.frozen => false,
            // The scope around it speaks for it.
            _ if frames[node.frame].done && matches!(frames[node.frame].parent, Parent::Scope { .. }) => false,
            _ if node.done => !(node.step().nondeterministic && (self.0.is_group_closed(id) || is_settled(id, node))),
            State::Command(_) => true,
            State::Scope(scope) if let Site::Here(inside) = scope.site => frames[inside].done,
            _ => !node.worked.is_zero() || node.outs.iter().any(|&out| streams.head(out).offset > 0),
        })
    }
}
