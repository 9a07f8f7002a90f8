//! A `live` command with `restart` starts again, here or elsewhere, only once the root has all that it gave. The next
//! attempt is told that this is saved, and may drop its own copy. The root stores it meanwhile whatever its readers do,
//! since they may be waiting for that attempt.

use super::{Execution, NodeId};
use crate::checkpoints::Path;
use crate::wire::ToRoot;
use offshoot_graph::Op;

impl Execution {
    /// Its subgraph is about to move.
    pub(super) fn stop_live_command(&mut self, path: Path) {
        let commands = self.nodes.iter().filter(|(_, it)| matches!(it.step().node.op, Op::Command(_)));
        let mut restarting = commands.filter(|(_, node)| node.step().restarts()).map(|(id, _)| id);
        let Some(id) = restarting.find(|&id| self.node_path(id) == path) else {
            return self.outbox.tell_root(ToRoot::LiveStopped { path, is_saved: true });
        };
        self.restarting.insert(path, id);
        if self.has_process(id) {
            self.interrupt(id);
        }
    }

    pub(super) fn note_process_lost(&mut self, id: NodeId) {
        if self.has_unaccepted_output(id) {
            self.restarting.insert(self.node_path(id), id);
            self.outbox.tell_root(ToRoot::LiveStopped { path: self.node_path(id), is_saved: false });
        }
    }

    pub(super) fn follows_unsaved_output(&self, id: NodeId) -> bool {
        self.restarting.values().any(|&other| other == id)
    }

    fn has_unaccepted_output(&self, id: NodeId) -> bool {
        let last = self.nodes[id].checkpoints.iter().rfind(|it| !it.done);
        last.is_some_and(|last| last.progress() > self.accepted_progress(id))
    }

    /// Says whether it told the root of any.
    pub(super) fn report_stopped_live_command(&mut self) -> bool {
        let is_saved = |id| !self.nodes.contains_key(id) || !(self.has_process(id) || self.has_unaccepted_output(id));
        let Some((path, &id)) = self.restarting.iter().find(|&(_, &id)| is_saved(id)) else { return false };
        let path = path.clone();
        self.restarting.remove(&path);
        self.outbox.tell_root(ToRoot::LiveStopped { path, is_saved: true });
        self.wake(id);
        true
    }
}
