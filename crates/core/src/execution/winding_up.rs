//! Before a failure ends the run, the root settles the costly work that had finished too lately to have been copied.

use super::{Execution, FrameId, NodeId, State};
use crate::Time;
use crate::plan::Duty;

/// Less work than this is sooner done again than waited for.
pub(super) const WORK_MIN: Time = Time::from_millis(100);

impl Execution {
    /// Halts every step but the copies, and starts those that are worth making. Says whether there are any.
    pub fn wind_up(&mut self) -> bool {
        self.is_winding_up = true;
        let frames: Vec<FrameId> = self.frames.keys().collect();
        frames.iter().for_each(|&frame| self.consider_copies(frame));
        self.frames.keys().any(|frame| self.copies_under_way(frame).next().is_some())
    }

    /// Whether nothing more will be settled by waiting.
    pub fn has_wound_up(&self) -> bool {
        let is_copying = |frame| self.copies_under_way(frame).filter_map(|it| it.store).any(|it| !self.nodes[it].done);
        !self.has_work() && self.commits.is_empty() && !self.frames.keys().any(is_copying)
    }

    pub(super) fn is_wound_up(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let goes_on = || {
            node.plan.is_copier
                || matches!(node.step().duty, Duty::Copy(_))
                || matches!(node.state, State::Finished { .. })
        };
        self.is_winding_up && !goes_on()
    }
}
