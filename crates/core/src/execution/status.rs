//! What each running step is waiting for.

use super::scope::Site;
use super::{NodeId, State};
use crate::execution::Execution;
use crate::streams::Waiting;
use crate::{Part, Wait};

/// Keeps a report small however many items are running.
const PARTS_MAX: usize = 1000;

impl Execution {
    /// Whether a command is running that waits for neither input nor a reader.
    pub(super) fn has_working_command(&self) -> bool {
        self.commands.values().any(|&id| self.wait_of(id) == Some(Wait::Nothing))
    }

    pub(super) fn parts(&self) -> Vec<Part> {
        let unfinished = self.nodes.iter().filter(|(_, node)| !node.done);
        let parts = unfinished.filter_map(|(id, node)| {
            Some(Part {
                wait: self.wait_of(id)?,
                name: self.node_name(id),
                bytes_in: node.inputs().iter().map(|&reader| self.streams.pos(reader).offset).sum(),
                bytes_out: node.outs.iter().map(|&out| self.streams.head(out).offset).sum(),
            })
        });
        let mut parts: Vec<Part> = parts.take(PARTS_MAX).collect();
        parts.sort_by(|a, b| a.name.cmp(&b.name));
        parts
    }

    /// `None` for a scope whose own steps speak for it.
    fn wait_of(&self, id: NodeId) -> Option<Wait> {
        let node = &self.nodes[id];
        let waiting = |what| node.readers.iter().any(|&reader| self.streams.waiting(reader) == what);
        Some(match &node.state {
            State::Scope(scope) => match scope.site {
                Site::Here(_) => return None,
                Site::Nowhere | Site::Away => {
                    let delegate = scope.hand_off.and_then(|id| self.placement.delegate_of(id));
                    delegate.map_or(Wait::Engine(String::new()), Wait::Delegate)
                }
            },
            State::Builtin(run) if let Some(wait) = run.job_wait() => wait,
            State::Builtin(_) if self.is_ahead_of_commit(id) => Wait::Disk,
            _ => match node.outs.iter().find_map(|&out| self.streams.held_by(out)) {
                Some(wait) => wait,
                None if waiting(Waiting::Disk) => Wait::Disk,
                None if waiting(Waiting::Data) => Wait::Input,
                None if matches!(node.state, State::Waiting) => Wait::Reader,
                None => Wait::Nothing,
            },
        })
    }
}
