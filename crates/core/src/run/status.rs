//! What each running step is waiting for.

use super::{Home, NodeId, Site, State};
use crate::flow::{ReaderId, Waiting};
use crate::{Engine, Part, Wait};

/// Keeps a report small however many items are running.
const PARTS_MAX: usize = 1000;

impl Engine {
    /// Whether a node leaves `reader` alone until some other input moves.
    pub(crate) fn waits_for_other_input(&self, id: NodeId, reader: ReaderId) -> bool {
        let node = &self.nodes[id];
        let hungry = |&other: &ReaderId| other != reader && self.readers[other].waiting == Waiting::Data;
        match node.state {
            State::Waiting => true,
            State::Scope(ref scope) => matches!(scope.home, Home::Pool(pool) if self.is_pool_full(pool)),
            State::Each(_) => node.inputs()[1..].iter().any(|&outer| self.is_awaited(self.readers[outer].pipe)),
            _ => node.readers.iter().any(hungry),
        }
    }

    /// Whether a command is running that waits for neither input nor a reader.
    pub(crate) fn has_working_command(&self) -> bool {
        self.commands.values().any(|&id| self.wait_of(id) == Some(Wait::Nothing))
    }

    pub(crate) fn parts(&self) -> Vec<Part> {
        let unfinished = self.nodes.iter().filter(|(_, node)| !node.done);
        let parts = unfinished.filter_map(|(id, node)| {
            Some(Part {
                wait: self.wait_of(id)?,
                name: self.node_name(id),
                bytes_in: node.inputs().iter().map(|&reader| self.readers[reader].pos.offset).sum(),
                bytes_out: node.outs.iter().map(|&out| self.pipes[out].head.offset).sum(),
            })
        });
        let mut parts: Vec<Part> = parts.take(PARTS_MAX).collect();
        parts.sort_by(|a, b| a.name.cmp(&b.name));
        parts
    }

    /// `None` for a scope whose own steps speak for it.
    fn wait_of(&self, id: NodeId) -> Option<Wait> {
        let node = &self.nodes[id];
        let waiting = |what| node.readers.iter().any(|&reader| self.readers[reader].waiting == what);
        Some(match &node.state {
            State::Scope(scope) => match scope.site {
                Site::Here(_) => return None,
                Site::Nowhere => Wait::Engine(String::new()),
                Site::On { host, .. } => Wait::Delegate(host.id),
            },
            State::Builtin(run) if let Some(wait) = run.job_wait() => wait,
            State::Builtin(_) if self.is_ahead_of_commit(id) => Wait::Disk,
            _ => match node.outs.iter().find_map(|&out| self.held_by(out)) {
                Some(wait) => wait,
                None if waiting(Waiting::Disk) => Wait::Disk,
                None if waiting(Waiting::Data) => Wait::Input,
                None if matches!(node.state, State::Waiting) => Wait::Reader,
                None => Wait::Nothing,
            },
        })
    }
}
