//! Starts, finishes and drops running plans.

use super::agenda::Task;
use super::copies::Copy;
use super::groups::GroupState;
use super::values::own_bytes;
use super::{Event, FrameId, NodeId};
use crate::Time;
use crate::budget::Charge;
use crate::checkpoints::{Checkpoint, Path, Pos};
use crate::execution::Execution;
use crate::execution::Producer;
use crate::placement::GuestId;
use crate::plan::{Contents, Plan, PlanId};
use crate::streams::{ReaderId, StreamId};
use crate::wire::{Place, Premises};
use offshoot_graph::{Value, WireId, eval};
use offshoot_treatment::Fault;
use std::collections::BTreeMap;
use std::sync::Arc;

/// How deep frames nest on one engine. It bounds the stack that naming or dropping a frame takes.
const DEPTH_MAX: u32 = 2048;
/// Ends a recursion that goes from engine to engine.
const PATH_LENGTH_MAX: usize = 4096;

/// What a running plan takes, with its steps' checkpoints and its streams' bookkeeping.
pub(super) fn frame_bytes(plan: &Plan) -> u64 {
    (512 + 1536 * plan.standing + 1024 * plan.wires.len()) as u64
}

#[derive(Debug)]
pub(super) enum Parent {
    /// It is `main` or `finally`, with this path.
    Run(Path),
    /// The scope or `if` that runs it here.
    Scope { node: NodeId, branch: Option<u64> },
    /// `key` stands for the item's value, if that is nondeterministic, and `read` is where the value ends.
    Item { node: NodeId, number: u64, key: Option<u64>, read: Pos },
    /// It was handed to this engine.
    Guest(Box<Guest>),
}

#[derive(Debug)]
pub(super) struct Guest {
    pub id: GuestId,
    pub place: Place,
    pub pooled: bool,
    pub turn: Option<super::turns::Turn>,
    pub contest: Option<Box<super::contests::Contest>>,
    /// As in [`crate::wire::Start`].
    pub failures: Option<i64>,
    pub earlier_failures: super::retries::Failures,
    pub tokens: crate::checkpoints::Tokens,
    pub premises: Premises,
    /// For each input, the command to name if a replay of it differs.
    pub suspects: Vec<Option<String>>,
    /// One for each output.
    pub senders: Vec<ReaderId>,
}

#[derive(Debug)]
pub(super) struct Frame {
    pub plan: Arc<Plan>,
    pub plan_id: PlanId,
    pub parent: Parent,
    /// The outermost frame around it on this engine, which may be itself.
    pub top: FrameId,
    pub depth: u32,
    pub arrival: super::delays::Arrival,
    /// Of what it has waited for before it started.
    pub provenance: offshoot_graph::Provenance,
    /// A digest of the values of the items that it is in, if they have commands.
    pub item_values: u64,
    /// For its bookkeeping and its own values.
    pub charge: Charge,
    pub variables: Vec<Value>,
    /// By wire. Those of its inputs and outputs belong to whoever started it.
    pub streams: Vec<StreamId>,
    pub nodes: Vec<NodeId>,
    /// How many of `nodes` aren't done.
    pub unfinished: usize,
    pub(super) groups: Vec<GroupState>,
    pub copies: BTreeMap<WireId, Copy>,
    /// When it was last due to be looked at for spare copies.
    pub copies_due: Option<Time>,
    pub has_tried_to_settle: bool,
    /// Why its values couldn't be worked out, where that may not count.
    pub failed: Option<Box<crate::Outcome>>,
    pub done: bool,
    queued: bool,
}

impl Execution {
    /// Starts a plan on streams that exist, from whatever checkpoints this engine has for it.
    pub(super) fn start_frame(
        &mut self,
        plan_id: PlanId,
        parent: Parent,
        variables: Vec<Value>,
        inputs: &[StreamId],
        outputs: &[StreamId],
    ) -> FrameId {
        let plan = self.plans[&plan_id].clone();
        let (top, depth) = match &parent {
            Parent::Run(_) => (None, 0),
            Parent::Guest(guest) => (None, if guest.place.path.len() > PATH_LENGTH_MAX { u32::MAX } else { 0 }),
            Parent::Scope { node, .. } | Parent::Item { node, .. } => {
                let outer = &self.frames[self.nodes[*node].frame];
                (Some(outer.top), outer.depth + 1)
            }
        };
        let provenance = self.frame_provenance(&parent);
        let item_values = super::step_ids::item_values(self, &parent, &variables);
        let id = self.frames.insert_with_key(|id| Frame {
            groups: plan.groups.iter().map(|group| GroupState::new(group, self.now)).collect(),
            plan: plan.clone(),
            plan_id,
            parent,
            top: top.unwrap_or(id),
            depth,
            arrival: super::delays::Arrival::new(self.now),
            provenance,
            item_values,
            charge: self.budget.frames.charge(frame_bytes(&plan)),
            variables,
            streams: Vec::with_capacity(plan.wires.len()),
            nodes: Vec::with_capacity(plan.standing),
            unfinished: plan.standing,
            copies: BTreeMap::new(),
            copies_due: None,
            has_tried_to_settle: false,
            failed: None,
            done: false,
            queued: false,
        });
        for (number, wire) in (0..).zip(&plan.wires) {
            let output = plan.outputs.iter().position(|&output| output == number).map(|port| &outputs[port]);
            let stream = match inputs.get(number as usize).or(output) {
                Some(&shared) => shared,
                None => self.add_stream(Producer::Node(NodeId::default()), wire),
            };
            self.streams.describe(stream, wire);
            self.frames[id].streams.push(stream);
        }
        if let Err(fault) = self.evaluate_values(id) {
            let may_not_count = plan.is_optional && !plan.steps.is_empty() && matches!(fault, Fault::Failed(_));
            let outcome = super::node::outcome(&self.frame_name(id), fault);
            if may_not_count { self.frames[id].failed = Some(outcome.into()) } else { self.fail(outcome) }
        }
        let path = (!self.checkpoints.is_empty())
            .then(|| self.frame_path(id))
            .filter(|path| self.checkpoints.has_any_under(path));
        for step in 0..plan.standing {
            let own_path = path.as_ref().map(|path| [&path[..], &[step as u64]].concat());
            let history = own_path.filter(|path| self.checkpoints.has_any_under(path));
            let checkpoints = history.as_ref().map(|path| self.checkpoints.checkpoints(path));
            let node = self.add_node(id, step, checkpoints.unwrap_or_default());
            if history.is_none() {
                self.nodes[node].inputs().iter().for_each(|&reader| self.streams.set_new(reader));
            }
            self.frames[id].nodes.push(node);
        }
        self.start_copies(id, path.is_some());
        if plan.standing == 0 {
            self.review(id);
        }
        id
    }

    fn evaluate_values(&mut self, id: FrameId) -> Result<(), Fault> {
        let frame = &mut self.frames[id];
        if frame.depth > DEPTH_MAX {
            return Err(Fault::OverLimit("calls, lets and branches are nested too deeply".into()));
        }
        for expr in &frame.plan.values {
            let value = eval(expr, &frame.variables, self.limits.value_bytes_max as usize)?;
            frame.variables.push(value);
        }
        frame.charge.add(own_bytes(&frame.variables));
        Ok(())
    }

    /// Stops everything in the frame. Its output streams go back to `producer`.
    pub(super) fn drop_frame(&mut self, id: FrameId, producer: Producer) {
        self.drop_copies(id);
        for at in (0..self.frames[id].nodes.len()).rev() {
            self.remove_node(self.frames[id].nodes[at]);
        }
        let frame = self.frames.remove(id).expect("the frame exists");
        for (wire, stream) in (0..).zip(frame.streams).skip(frame.plan.inputs as usize) {
            if frame.plan.outputs.contains(&wire) {
                self.producers[stream] = producer;
            } else {
                self.remove_stream(stream);
            }
        }
        frame.groups.iter().filter_map(|group| group.committing).for_each(|commit| _ = self.commits.remove(&commit));
    }

    /// Has the frame looked at soon.
    pub(super) fn review(&mut self, id: FrameId) {
        if let Some(frame) = self.frames.get_mut(id).filter(|frame| !frame.queued) {
            frame.queued = true;
            self.agenda.push(Task::Frame(id));
        }
    }

    /// How long the frame's commands have run, in all, without being settled.
    pub(super) fn worked_in(&self, id: FrameId) -> Time {
        self.frames[id].nodes.iter().map(|&node| &self.nodes[node]).filter(|it| !it.frozen).map(|it| it.worked).sum()
    }

    pub(super) fn review_frame(&mut self, id: FrameId) {
        let Some(frame) = self.frames.get_mut(id) else { return };
        frame.queued = false;
        self.review_contest(id);
        self.review_groups(id);
        let frame = &self.frames[id];
        let delivered = match &frame.parent {
            Parent::Guest(_) if self.is_understudy(id) => false,
            // Nobody follows the commands of a hand-off that has finished, and it may yet run again.
            Parent::Guest(guest) if frame.unfinished == 0 && self.has_stopped_work(guest, &frame.plan) => false,
            Parent::Guest(guest) => {
                frame.unfinished == 0 && guest.senders.iter().all(|&sender| self.streams.is_delivered(sender))
            }
            _ => frame.unfinished == 0,
        };
        if let Some(checkpoint) = (delivered && !frame.done).then(|| self.final_checkpoint(id)).flatten() {
            if self.acknowledges_item_first(id, &checkpoint) {
                return;
            }
            self.frames[id].done = true;
            self.pass_aligned(id, checkpoint);
        }
    }

    fn has_stopped_work(&self, guest: &Guest, plan: &Plan) -> bool {
        plan.own_steps().any(|step| step.contents.has(Contents::EXCLUSIVE))
            && self.placement.has_remains_in(&guest.place.path)
    }

    /// Gives a checkpoint of the whole frame to whatever it stands in.
    pub(super) fn pass_aligned(&mut self, id: FrameId, checkpoint: Checkpoint) {
        match self.frames[id].parent {
            Parent::Run(_) => self.events.push_back(Event::Ended(checkpoint.uncaught.outcome())),
            Parent::Scope { node, .. } if checkpoint.done && self.may_collapse(node) => self.collapse(node, checkpoint),
            Parent::Scope { node, .. } => {
                self.nodes[node].worked = self.worked_in(id);
                self.checkpoint_scope(node, checkpoint);
            }
            Parent::Item { node, number, .. } if checkpoint.done => {
                let worked = self.worked_in(id) + self.settled_work_in(id);
                super::each::ranking::learn(self, id, worked);
                self.add_item_work(node, worked);
                self.set_item_done(node, number, Some(checkpoint));
            }
            Parent::Item { .. } => {}
            Parent::Guest(_) => self.checkpoint_guest(id, checkpoint),
        }
    }
}
