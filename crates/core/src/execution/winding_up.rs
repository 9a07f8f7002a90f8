//! Before a failure ends the run, the root settles the costly work that had finished too lately to have been copied.

use super::node::Node;
use super::{Execution, FrameId, NodeId, State};
use crate::Time;
use crate::checkpoints::End;
use crate::plan::{Contents, Duty};

/// Less work than this is sooner done again than waited for.
pub(super) const WORK_MIN: Time = Time::from_millis(100);
/// How long after its output the word that a hand-off has finished may come.
const LAST_WORD_PATIENCE: Time = Time::from_secs(2);

impl Execution {
    /// Halts every step but the copies, and starts those that are worth making. Says whether there is any to wait for.
    pub fn wind_up(&mut self) -> bool {
        self.winding_up_since = Some(self.now);
        self.alarms.push_front((self.now + LAST_WORD_PATIENCE, NodeId::default()));
        let frames: Vec<FrameId> = self.frames.keys().collect();
        frames.iter().for_each(|&frame| self.consider_copies(frame));
        self.awaits_last_word() || self.frames.keys().any(|frame| self.copies_under_way(frame).next().is_some())
    }

    pub(super) fn is_winding_up(&self) -> bool {
        self.winding_up_since.is_some()
    }

    /// Whether nothing more will be settled by waiting.
    pub fn has_wound_up(&self) -> bool {
        let is_copying = |frame| self.copies_under_way(frame).filter_map(|it| it.store).any(|it| !self.nodes[it].done);
        let is_due = self.copies_due.front().is_some_and(|(due, _)| *due <= self.now);
        let is_busy = is_due || self.has_work() || !self.commits.is_empty();
        !is_busy && !self.awaits_last_word() && !self.frames.keys().any(is_copying)
    }

    /// The failure of a reader may have overtaken the word that what it read has finished.
    fn awaits_last_word(&self) -> bool {
        let has_given_all = |node: &Node| {
            matches!(&node.state, State::Scope(scope) if scope.hand_off.is_some())
                && node.step().nondeterministic
                && node.step().contents.has(Contents::COMMAND)
                && node.outs.iter().map(|&out| self.streams.head(out).end).reduce(Ord::min) == Some(End::Full)
        };
        self.winding_up_since.is_some_and(|since| self.now < since + LAST_WORD_PATIENCE)
            && self.nodes.values().any(has_given_all)
    }

    pub(super) fn is_wound_up(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let is_copy = || node.plan.is_copier || matches!(node.step().duty, Duty::Copy(_));
        (self.is_winding_up() || self.saving.is_some())
            && !is_copy()
            && !matches!(node.state, State::Finished { .. })
            && !self.carries_last_output(id)
    }
}
