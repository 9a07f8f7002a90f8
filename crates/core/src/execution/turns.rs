//! A pool's engine runs the commands of one guest of each lane at a time, in the order that they came.
//!
//! A queued guest gets its commands ready, up to the last moment before they start. It begins with that once the guest
//! before it has all of its own input, so that the link serves the earliest first. It gives no output.

use super::agenda::Deferred;
use super::scope::Site;
use super::{Execution, FrameId, NodeId, Parent, Producer, State, delays};
use crate::Time;
use crate::plan::{Contents, Step};
use crate::streams::StreamId;
use crate::wire::{Lane, ToOwner};
use offshoot_graph::{Op, Place};
use offshoot_treatment::Hidden;

#[derive(Debug)]
pub(super) struct Turn {
    lane: Lane,
    stage: Stage,
    /// Commands to wake at the next stage.
    waiting: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Queued,
    Receiving,
    Running {
        since: Time,
    },
    Over,
    /// Its owner is about to abort it.
    GivenBack,
}

fn is_fetch(step: &Step) -> bool {
    Hidden::of(&step.node.op) == Some(Hidden::Fetch)
}

pub(super) fn wraps_fetch(execution: &Execution, step: &Step) -> bool {
    matches!(step.node.op, Op::Scope { place: Place::Root, body, .. } if execution.plans[&body].steps.first().is_some_and(is_fetch))
}

impl Execution {
    fn turn(&mut self, id: FrameId) -> Option<&mut Turn> {
        let Parent::Guest(guest) = &mut self.frames[id].parent else { return None };
        guest.turn.as_mut()
    }

    fn stage_of(&self, id: FrameId) -> Option<Stage> {
        let Parent::Guest(guest) = &self.frames[id].parent else { return None };
        guest.turn.as_ref().map(|turn| turn.stage)
    }

    pub(super) fn top_of(&self, id: NodeId) -> FrameId {
        self.frames[self.nodes[id].frame].top
    }

    /// What comes over the link: its inputs, and the bodies that it fetches for their locators.
    pub(super) fn guest_inputs(&self, id: FrameId) -> Vec<StreamId> {
        let frame = &self.frames[id];
        let fetches = frame.plan.own_steps().filter(|step| wraps_fetch(self, step));
        let wires = (0..frame.plan.inputs).chain(fetches.map(|step| step.node.outputs[0]));
        wires.map(|wire| frame.streams[wire as usize]).collect()
    }

    pub(super) fn enter_lane(&mut self, id: FrameId, lane: Lane) {
        self.guest(id).turn = Some(Turn { lane, stage: Stage::Queued, waiting: Vec::new() });
        self.lanes.entry(lane.number).or_default().push(id);
        self.advance_lane(lane.number);
    }

    fn advance_lane(&mut self, number: u64) {
        for (at, id) in self.lanes.get(&number).cloned().into_iter().flatten().enumerate() {
            let now = self.now;
            let turn = self.turn(id).expect("it is in a lane");
            let stage = if at > 0 { Stage::Receiving } else { Stage::Running { since: now } };
            let is_new_turn = at == 0 && !matches!(turn.stage, Stage::Running { .. });
            if turn.stage != stage && !matches!(turn.stage, Stage::Running { .. }) {
                turn.stage = stage;
                std::mem::take(&mut turn.waiting).into_iter().for_each(|node| self.wake(node));
                self.guest_inputs(id).into_iter().for_each(|input| self.streams.set_eager(input, at > 0));
            }
            if is_new_turn {
                delays::note_slot_taken(self, id);
                self.flush_soon();
                self.review(id);
                for sender in self.guest(id).senders.clone() {
                    self.agenda.defer(Deferred::Announce(self.streams.stream_of(sender)));
                }
            }
            if !self.guest_inputs(id).iter().all(|&input| self.streams.has_arrived(input)) {
                return;
            }
        }
    }

    /// More of the stream may have come, and it may be a guest's input.
    pub(super) fn follow_input(&mut self, input: StreamId) {
        let id = match self.producers.get(input) {
            Some(&Producer::Port(guest, _)) => guest,
            Some(&Producer::Node(node)) if self.nodes.get(node).is_some_and(|it| is_fetch(it.step())) => {
                self.top_of(node)
            }
            _ => return,
        };
        if let Some(number) = self.turn(id).map(|turn| turn.lane.number).filter(|_| self.streams.has_arrived(input)) {
            self.advance_lane(number);
        }
    }

    pub(super) fn leave_lane(&mut self, id: FrameId) {
        let Some(number) = self.turn(id).map(|turn| turn.lane.number) else { return };
        if let Stage::Running { .. } = std::mem::replace(&mut self.turn(id).expect("it has one").stage, Stage::Over) {
            delays::note_slot_left(self, id);
        }
        if let Some(lane) = self.lanes.get_mut(&number) {
            lane.retain(|&other| other != id);
            if lane.is_empty() {
                self.lanes.remove(&number);
            }
        }
        self.advance_lane(number);
    }

    pub(super) fn on_recall(&mut self, id: FrameId) {
        if self.is_queued_guest(id) {
            self.give_back(id);
        }
    }

    pub(super) fn is_queued_guest(&self, id: FrameId) -> bool {
        matches!(self.stage_of(id), Some(Stage::Queued | Stage::Receiving))
    }

    /// A queued guest that has saved nothing leaves no trace if it goes to another engine.
    pub(super) fn keeps_checkpoints(&self, id: FrameId) -> bool {
        self.frames.contains_key(id) && self.is_queued_guest(id)
    }

    /// Whether the node may begin. One with an effect beyond this engine waits while its guest may yet be dropped with no
    /// trace, and is woken afterwards. A source has none.
    pub(super) fn may_reach_out(&mut self, id: NodeId) -> bool {
        let step = self.nodes[id].step();
        let reaches_out = match &step.node.op {
            Op::Scope { place: Place::Here, .. } => false,
            Op::Scope { place: Place::Root, .. } => step.contents.has(Contents::EFFECTS),
            op => matches!(op, Op::Scope { .. }),
        };
        let top = self.top_of(id);
        !reaches_out || (!self.is_understudy(top) && (!self.is_queued_guest(top) || self.await_turn(id)))
    }

    pub(super) fn is_in_lane(&self, id: NodeId) -> bool {
        self.stage_of(self.top_of(id)).is_some()
    }

    fn give_back(&mut self, id: FrameId) {
        self.leave_lane(id);
        self.turn(id).expect("it has one").stage = Stage::GivenBack;
        self.tell_owner(id, ToOwner::GivenBack);
    }

    /// Whether a command may take its inputs. If not, it is woken when it may.
    pub(super) fn may_prepare(&mut self, id: NodeId) -> bool {
        let top = self.top_of(id);
        match self.stage_of(top) {
            None => true,
            Some(Stage::Receiving) if !self.has_limited_disk(id) => true,
            // Its slot may be another's by now.
            Some(Stage::Over) => {
                self.flush_checkpoints();
                self.give_back(top);
                false
            }
            _ => self.await_turn(id),
        }
    }

    /// Its engine has room only for the commands that run. So it has files there only during its turn.
    pub(super) fn has_limited_disk(&self, id: NodeId) -> bool {
        self.needs_around(id).and_then(|needs| needs.disk) > Some(0)
    }

    /// Whether a command may start. If not, it is woken when that may have changed.
    pub(super) fn await_turn(&mut self, id: NodeId) -> bool {
        let has_turn = self.has_turn(id);
        if let Some(turn) = self.turn(self.top_of(id)).filter(|turn| !has_turn && !turn.waiting.contains(&id)) {
            turn.waiting.push(id);
        }
        has_turn
    }

    pub(super) fn has_turn(&self, id: NodeId) -> bool {
        let top = self.top_of(id);
        matches!(self.stage_of(top), None | Some(Stage::Running { .. })) && !self.stands_by(top)
    }

    pub(super) fn is_queued_command(&self, id: NodeId) -> bool {
        let has_exited = matches!(&self.nodes[id].state, State::Command(run) if run.has_exited());
        matches!(self.nodes[id].step().node.op, Op::Command(_)) && !has_exited && !self.has_turn(id)
    }

    /// A command has exited, and may have been the guest's last.
    pub(super) fn pass_turn_if_done(&mut self, top: FrameId) {
        if let Some(&mut Turn { lane: Lane { is_left_early: true, .. }, stage: Stage::Running { since }, .. }) =
            self.turn(top)
            && self.have_commands_exited(top)
        {
            let round_trip = self.guest_inputs(top).into_iter().filter_map(|it| self.streams.round_trip(it)).max();
            self.tell_owner(top, ToOwner::TurnOver { length: self.now - since, round_trip });
            self.leave_lane(top);
        }
    }

    pub(super) fn have_commands_exited(&self, id: FrameId) -> bool {
        let nodes = self.frames[id].nodes.iter().map(|&node| &self.nodes[node]);
        nodes.filter(|node| node.step().contents.has(Contents::COMMAND) && !node.done).all(|node| match &node.state {
            State::Command(run) => run.has_exited(),
            State::Scope(scope) => matches!(scope.site, Site::Here(inner) if self.have_commands_exited(inner)),
            State::Finished { .. } => true,
            State::Waiting | State::Builtin(_) | State::Each(_) | State::Holding(_) => false,
        })
    }
}
