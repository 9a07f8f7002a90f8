//! What each running step is waiting for.

use super::scope::Site;
use super::{NodeId, Parent, State};
use crate::execution::Execution;
use crate::plan::{Contents, Duty, reads};
use crate::streams::Waiting;
use crate::wire::ToRoot;
use crate::{EngineReport, Part, Time, Wait};

/// How long a sink that has staged everything waits before the log says why.
const HELD_GATE_PATIENCE: Time = Time::from_secs(5);

impl Execution {
    /// Whether a command is running that waits for neither input nor a reader. One that pauses will go on by itself.
    pub fn has_working_command(&self) -> bool {
        // A held command's wait ends by itself, as a pause does, and a wait for events.
        self.waiters.do_events_lag
            || self
                .commands
                .nodes()
                .any(|id| self.is_held(id) || matches!(self.wait_of(id), Some(Wait::Nothing | Wait::Retry)))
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
        let mut parts: Vec<Part> = parts.take(EngineReport::PARTS_MAX).collect();
        parts.sort_by(|a, b| a.name.cmp(&b.name));
        parts
    }

    /// For a gate whose sink has staged everything, the command that keeps that from being acknowledged.
    fn holder_of_gate(&self, id: NodeId) -> Option<String> {
        let mut at = Some(id).filter(|&id| self.nodes[id].blocks_ended > 0)?;
        loop {
            let frame = &self.frames[self.nodes[at].frame];
            let is_unsettled = |wire| !self.streams.is_wholly_settled(frame.streams[wire as usize]);
            let cone = frame.plan.cone(reads(&self.nodes[at].step().node), is_unsettled);
            let is_running = |id: NodeId| !self.nodes[id].done && self.nodes[id].step().contents.has(Contents::COMMAND);
            if let Some((&holder, _)) = frame.nodes.iter().zip(cone).find(|&(&id, inside)| inside && is_running(id)) {
                return Some(self.node_name(holder));
            }
            at = match &frame.parent {
                &Parent::Scope { node, .. } | &Parent::Item { node, .. } => node,
                Parent::Guest(guest) => return guest.suspects.iter().flatten().next().cloned(),
                Parent::Run(_) => return None,
            };
        }
    }

    /// Only the first gate to be held in a while is explained, since the items of an `each` all have one cause.
    pub(super) fn note_held_gate(&mut self, id: NodeId) {
        self.held_gates.retain(|&(_, gate)| self.nodes.get(gate).is_some_and(|gate| !gate.done));
        if self.held_gates.is_empty() {
            self.held_gates.push_back((self.now + HELD_GATE_PATIENCE, id));
        }
    }

    pub(super) fn explain_held_gates(&mut self) {
        while let Some((_, id)) = self.held_gates.pop_front_if(|(due, _)| *due <= self.now) {
            let is_held = self.nodes.get(id).is_some_and(|node| matches!(node.state, State::Waiting));
            let Some(holder) = is_held.then(|| self.holder_of_gate(id)).flatten() else { continue };
            let name = self.node_name(id);
            let text = format!(
                "its output is staged, but it can't appear or give its result until `{holder}` has ended. If that is \
                 meant to keep running, give it `live: true`\n"
            );
            self.outbox.tell_root(ToRoot::CommandStarted {
                name: name.clone(),
                step_of: None,
                failed_step: None,
                begun: None,
            });
            let id = self.outbox.new_id();
            self.outbox.tell_root(ToRoot::Log { id, name, text: text.into() });
        }
    }

    /// `None` for a scope whose own steps speak for it.
    pub(super) fn wait_of(&self, id: NodeId) -> Option<Wait> {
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
            State::Waiting | State::Command(_) if self.is_queued_command(id) || self.is_held(id) => Wait::Turn,
            State::Command(run) if run.is_paused(self.now) => Wait::Retry,
            State::Command(_) if self.is_reading_on(id) => Wait::RestOfInput,
            State::Command(run) if run.is_put_off() => Wait::Input,
            State::Waiting if node.step().duty == Duty::Gate => Wait::Command(self.holder_of_gate(id)?),
            State::Each(_) if self.waits_for_events(id) => Wait::Disk,
            _ if self.waiters.contains(id) => Wait::Memory,
            State::Builtin(run) if let Some(wait) = run.job_wait() => wait,
            State::Builtin(_) if self.is_ahead_of_commit(id) => Wait::Disk,
            _ => match node.outs.iter().find_map(|&out| self.streams.held_by(out)) {
                Some(wait) => wait,
                None if waiting(Waiting::Disk) => Wait::Disk,
                None if waiting(Waiting::Data) || waiting(Waiting::Chunk) => Wait::Input,
                None if matches!(node.state, State::Waiting | State::Holding(_)) => Wait::Reader,
                None => Wait::Nothing,
            },
        })
    }
}
