//! What a `once` or `live` command has given can't be made again. So before a run ends, each engine stops all its other
//! work, signals those commands, and carries their output to the root's store until that is acknowledged.

use super::node::Node;
use super::{Execution, NodeId, State};
use crate::plan::Contents;
use crate::wire::ToRoot;
use offshoot_graph::Op;
use offshoot_treatment::Hidden;

pub(super) struct Saving {
    commands: Vec<NodeId>,
    had_live_command: bool,
    is_reported: bool,
    /// As of the last look.
    stored_bytes: u64,
}

/// What the stores of such output have done since they were last looked at.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Storing {
    Nothing,
    /// One waits for its disk or bucket.
    Writing,
    Advanced,
}

impl Execution {
    /// Whether such a command may be at work, here or below.
    pub fn may_have_output_to_save(&self) -> bool {
        self.nodes.values().any(|node| node.step().contents.has(Contents::ONCE))
    }

    pub fn begin_saving(&mut self) {
        if self.saving.is_some() {
            return;
        }
        let once = self.nodes.iter().filter(|(_, node)| node.step().contents.has(Contents::ONCE));
        let commands = once.filter(|(_, node)| matches!(node.step().node.op, Op::Command(_))).map(|(id, _)| id);
        let commands: Vec<NodeId> = commands.collect();
        let running: Vec<NodeId> = commands.iter().copied().filter(|&id| self.has_process(id)).collect();
        self.stop_commands_but(&running);
        running.into_iter().for_each(|id| self.interrupt(id));
        for &id in &commands {
            if matches!(&self.nodes[id].state, State::Command(run) if run.is_accepted()) {
                self.wake(id);
            }
        }
        let had_live_command = commands.iter().any(|&id| self.is_live(id));
        self.saving =
            Some(Saving { commands, had_live_command, is_reported: false, stored_bytes: self.stored_bytes() });
    }

    fn stores(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|it| !it.plan.is_copier && Hidden::of(&it.step().node.op) == Some(Hidden::Store))
    }

    fn stored_bytes(&self) -> u64 {
        self.stores().fold(0, |sum, store| self.streams.pos(store.inputs()[0]).offset.wrapping_add(sum))
    }

    pub fn look_at_stores(&mut self) -> Storing {
        let Some(before) = self.saving.as_ref().map(|saving| saving.stored_bytes) else { return Storing::Nothing };
        let stored_bytes = self.stored_bytes();
        self.saving.iter_mut().for_each(|saving| saving.stored_bytes = stored_bytes);
        if stored_bytes != before {
            Storing::Advanced
        } else if self.stores().any(|store| matches!(&store.state, State::Builtin(run) if run.has_job())) {
            Storing::Writing
        } else {
            Storing::Nothing
        }
    }

    /// Whether the node gives, stores or passes on such output.
    pub(super) fn carries_last_output(&self, id: NodeId) -> bool {
        let (node, step) = (&self.nodes[id], self.nodes[id].step());
        match &node.state {
            _ if self.saving.is_none() => false,
            State::Command(run) => step.contents.has(Contents::ONCE) && (self.has_process(id) || run.is_accepted()),
            _ if step.contents.has(Contents::COMMAND) => false,
            _ if Hidden::of(&step.node.op) == Some(Hidden::Store) => true,
            _ => step.contents.has(Contents::ENDLESS) || self.holds_source_back(id),
        }
    }

    fn has_unsaved_output(&self, id: NodeId) -> bool {
        let Some(node) = self.nodes.get(id) else { return false };
        let last = node.checkpoints.last();
        match &node.state {
            State::Finished { .. } => !self.is_group_closed(id) && last.is_none_or(|last| !last.holds_unfinished()),
            State::Command(_) => {
                let committed = self.checkpoints.committed(&self.node_path(id)).map_or(0, |it| it.progress());
                let is_ahead = last.is_some_and(|last| last.progress() > committed);
                // A live one's output is saved as it comes, and the rest of its input has been stopped.
                let has_given_all = self.is_live(id) && self.is_reading_on(id);
                self.carries_last_output(id) && !has_given_all || is_ahead || self.is_group_committing(id)
            }
            _ => false,
        }
    }

    /// Says whether it told the root.
    pub(super) fn report_if_saved(&mut self) -> bool {
        let Some(saving) = self.saving.as_ref().filter(|saving| !saving.is_reported) else { return false };
        if saving.commands.iter().any(|&id| self.has_unsaved_output(id)) {
            return false;
        }
        self.outbox.tell_root(ToRoot::Saved { had_live_command: saving.had_live_command });
        self.saving.iter_mut().for_each(|saving| saving.is_reported = true);
        true
    }
}
