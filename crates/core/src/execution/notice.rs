//! Decides whether an engine that has been given notice works on, or moves its work at once.

use super::{Execution, NodeId, State};
use crate::Time;
use crate::plan::Contents;
use offshoot_graph::{CommandOption, Op, eval};

impl Execution {
    /// Its commands may work for `length` more.
    pub fn on_notice(&mut self, length: Time) {
        self.placement.give_notice(self.now.saturating_add(length));
        let may_finish = |id: NodeId| self.has_process(id) && self.work_left(id).is_none_or(|left| left <= length);
        if !self.commands.nodes().any(may_finish) && !self.placement.has_children() {
            self.placement.leave();
        }
    }

    /// Once its time is out, it goes for the sake of a command that runs, or of a `once` command that may not start here.
    pub fn review_notice(&mut self) {
        if self.placement.is_notice_due() {
            let is_once = |id: NodeId| self.nodes[id].step().contents.has(Contents::ONCE);
            let has_commands = self.commands.nodes().any(|id| self.has_process(id) || is_once(id));
            self.placement.end_notice(has_commands);
        }
    }

    /// By a command's `expect`.
    fn work_left(&self, id: NodeId) -> Option<Time> {
        let (node, values) = (&self.nodes[id], self.evaluator(id));
        let (Op::Command(command), State::Command(run)) = (&node.step().node.op, &node.state) else { return None };
        let expected = eval(command.options.get(&CommandOption::Expect)?, &values.variables, values.value_bytes_max);
        let worked = node.worked + run.working_since.map_or(Time::ZERO, |since| self.now - since);
        Some(expected.ok()?.as_duration().saturating_sub(worked))
    }
}
