//! Starts, finishes and drops running plans.

use super::groups::GroupState;
use super::{FrameId, NodeId};
use crate::agenda::Task;
use crate::flow::{PipeId, Producer, ReaderId};
use crate::marks::Mark;
use crate::message::Place;
use crate::plan::{Plan, PlanId};
use crate::{Engine, Peer};
use offshoot_graph::{Value, eval};
use offshoot_treatment::Fault;
use std::sync::Arc;

/// How deep frames nest on one engine. It bounds the stack that naming or dropping a frame takes.
const DEPTH_MAX: u32 = 2048;
/// Ends a recursion that goes from engine to engine.
const PATH_LENGTH_MAX: usize = 4096;

#[derive(Debug)]
pub(crate) enum Parent {
    /// It is `main`.
    Run,
    /// The scope or `if` that runs it here.
    Scope { node: NodeId, branch: Option<u64> },
    /// `key` stands for the item's value, if that is tainted.
    Item { node: NodeId, number: u64, key: Option<u64> },
    /// It was handed to this engine.
    Owner(Box<Hosted>),
}

#[derive(Debug)]
pub(crate) struct Hosted {
    pub owner: Peer,
    /// The owner's number for this hand-off.
    pub job: u64,
    pub place: Place,
    pub pooled: bool,
    /// For each input, the command to name if a replay of it differs.
    pub suspects: Vec<Option<String>>,
    /// One for each output.
    pub slots: Vec<ReaderId>,
}

#[derive(Debug)]
pub(crate) struct Frame {
    pub plan: Arc<Plan>,
    pub plan_id: PlanId,
    pub parent: Parent,
    /// The outermost frame around it on this engine, which may be itself.
    pub top: FrameId,
    depth: u32,
    in_item: bool,
    pub variables: Vec<Value>,
    /// By wire. Those of its inputs and outputs belong to whoever started it.
    pub pipes: Vec<PipeId>,
    pub nodes: Vec<NodeId>,
    /// How many of `nodes` aren't done.
    pub unfinished: usize,
    pub(super) groups: Vec<GroupState>,
    pub done: bool,
    queued: bool,
}

impl Engine {
    /// Starts a plan on pipes that exist, from whatever marks this engine has for it.
    pub(crate) fn start_frame(
        &mut self,
        plan_id: PlanId,
        parent: Parent,
        variables: Vec<Value>,
        inputs: &[PipeId],
        outputs: &[PipeId],
    ) -> FrameId {
        let plan = self.plans[&plan_id].clone();
        let (top, depth, in_item) = match &parent {
            Parent::Run => (None, 0, false),
            Parent::Owner(hosted) => {
                (None, if hosted.place.path.len() > PATH_LENGTH_MAX { u32::MAX } else { 0 }, false)
            }
            Parent::Scope { node, .. } | Parent::Item { node, .. } => {
                let outer = &self.frames[self.nodes[*node].frame];
                (Some(outer.top), outer.depth + 1, outer.in_item || matches!(parent, Parent::Item { .. }))
            }
        };
        let id = self.frames.insert_with_key(|id| Frame {
            groups: plan.groups.iter().map(|group| GroupState::new(group, self.now)).collect(),
            plan: plan.clone(),
            plan_id,
            parent,
            top: top.unwrap_or(id),
            depth,
            in_item,
            variables,
            pipes: Vec::with_capacity(plan.wires.len()),
            nodes: Vec::with_capacity(plan.steps.len()),
            unfinished: plan.steps.len(),
            done: false,
            queued: false,
        });
        for (number, wire) in (0..).zip(&plan.wires) {
            let output = plan.outputs.iter().position(|&output| output == number).map(|port| &outputs[port]);
            let pipe = match inputs.get(number as usize).or(output) {
                Some(&shared) => shared,
                None => self.add_pipe(Producer::Node(NodeId::default()), wire),
            };
            self.pipes[pipe].describe(wire);
            self.frames[id].pipes.push(pipe);
        }
        if let Err(fault) = self.evaluate_values(id) {
            self.fail(super::node::outcome(&self.frame_name(id), fault));
        }
        let path = (!self.marks.is_empty()).then(|| self.frame_path(id)).filter(|path| self.marks.has_any_under(path));
        for step in 0..plan.steps.len() {
            let marks = path.as_ref().map(|path| self.marks.marks(&[&path[..], &[step as u64]].concat()));
            self.add_node(id, step, marks.unwrap_or_default());
        }
        self.item_nodes += if in_item { plan.steps.len() as u64 } else { 0 };
        if plan.steps.is_empty() {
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
            let value = eval(expr, &frame.variables, self.settings.limits.value_bytes_max as usize)?;
            frame.variables.push(value);
        }
        Ok(())
    }

    /// Stops everything in the frame. Its output pipes go back to `producer`.
    pub(crate) fn drop_frame(&mut self, id: FrameId, producer: Producer) {
        for at in (0..self.frames[id].nodes.len()).rev() {
            self.remove_node(self.frames[id].nodes[at]);
        }
        let frame = self.frames.remove(id).expect("the frame exists");
        for (wire, pipe) in (0..).zip(frame.pipes).skip(frame.plan.inputs as usize) {
            if frame.plan.outputs.contains(&wire) {
                self.pipes[pipe].producer = producer;
            } else {
                self.remove_pipe(pipe);
            }
        }
        frame.groups.iter().filter_map(|group| group.committing).for_each(|commit| _ = self.commits.remove(&commit));
        self.item_nodes -= if frame.in_item { frame.nodes.len() as u64 } else { 0 };
    }

    /// Has the frame looked at soon.
    pub(crate) fn review(&mut self, id: FrameId) {
        if let Some(frame) = self.frames.get_mut(id).filter(|frame| !frame.queued) {
            frame.queued = true;
            self.agenda.push(Task::Frame(id));
        }
    }

    pub(crate) fn review_frame(&mut self, id: FrameId) {
        let Some(frame) = self.frames.get_mut(id) else { return };
        frame.queued = false;
        self.review_groups(id);
        let frame = &self.frames[id];
        let delivered = match &frame.parent {
            Parent::Owner(hosted) => frame.unfinished == 0 && hosted.slots.iter().all(|&slot| self.is_delivered(slot)),
            _ => frame.unfinished == 0,
        };
        if let Some(mark) = (delivered && !frame.done).then(|| self.final_mark(id)).flatten() {
            self.frames[id].done = true;
            self.pass_seal(id, mark);
        }
    }

    /// Gives a mark of the whole frame to whatever it stands in.
    pub(super) fn pass_seal(&mut self, id: FrameId, mark: Mark) {
        match self.frames[id].parent {
            Parent::Run => self.end_run(mark.trouble.outcome()),
            Parent::Scope { node, .. } => self.seal_scope(node, mark),
            Parent::Item { node, number, .. } if mark.done => self.set_item_done(node, number, Some(mark)),
            Parent::Item { .. } => {}
            Parent::Owner(_) => self.seal_hosted(id, mark),
        }
    }
}
