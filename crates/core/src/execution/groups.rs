//! Finds the consistent cuts of a frame's groups, and has them acknowledged.
//!
//! A cut takes one aligned checkpoint from each member, such that both ends of every nondeterministic connection are at
//! the same position. Starting from it, nothing that came before is needed again, so what its sinks hold can no longer
//! be contradicted. Promises 1 and 2 rest on this one check.

use super::recovery::Going;
use super::{Event, FrameId, NodeId, Parent};
use crate::checkpoints::{Checkpoint, Cut, Pos, Uncaught, Update};
use crate::execution::Execution;
use crate::plan::{Group, Terminal};
use crate::wire::ToOwner;
use crate::{Peer, Time};
use std::sync::Arc;
use std::time::Duration;

/// Each commit syncs a disk, so unless a sink is watched or the group has finished they are this far apart.
const COMMIT_INTERVAL: Duration = Duration::from_millis(250);
/// How many checkpoints' worth a live sink may stage while a commit is under way. What is acknowledged is what holds it
/// back for its reader, so without this a slow sync would let a whole stream onto the disk.
const UNCOMMITTED_CHECKPOINTS_MAX: u64 = 4;

/// One checkpoint for each member, or `None` for its start.
type Choice = Vec<Option<Arc<Checkpoint>>>;

#[derive(Debug)]
pub(super) struct GroupState {
    /// Whether a member has an aligned checkpoint that is new since the last search.
    dirty: bool,
    /// The last cut that was passed on.
    last: Choice,
    pub committing: Option<u64>,
    not_before: Time,
    /// Whether its final cut is acknowledged, or never will be because a member failed.
    acknowledged: bool,
}

impl GroupState {
    pub fn new(group: &Group, now: Time) -> Self {
        let not_before = if group.live { now } else { now + COMMIT_INTERVAL };
        Self { dirty: false, last: Vec::new(), committing: None, not_before, acknowledged: false }
    }
}

fn position(checkpoint: Option<&Arc<Checkpoint>>, end: Terminal) -> Pos {
    checkpoint
        .map_or(Pos::START, |checkpoint| if end.output { &checkpoint.outs } else { &checkpoint.ins }[end.port as usize])
}

fn is_final(choice: &Choice) -> bool {
    choice.iter().all(|checkpoint| checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.done))
}

fn is_same(a: &Choice, b: &Choice) -> bool {
    let address = |checkpoint: &Option<Arc<Checkpoint>>| checkpoint.as_ref().map(Arc::as_ptr);
    a.iter().map(address).eq(b.iter().map(address))
}

impl Execution {
    fn group_of(&self, id: NodeId) -> Option<(FrameId, usize)> {
        Some((self.nodes[id].frame, self.nodes[id].step().group? as usize))
    }

    pub(super) fn note_aligned(&mut self, id: NodeId) {
        if let Some((frame, group)) = self.group_of(id) {
            self.frames[frame].groups[group].dirty = true;
            self.review(frame);
        }
    }

    /// A member that was done no longer is.
    pub(super) fn reopen_group(&mut self, id: NodeId) {
        if let Some((frame, group)) = self.group_of(id) {
            let state = &mut self.frames[frame].groups[group];
            (state.acknowledged, state.last) = (false, Vec::new());
            state.committing.take().into_iter().for_each(|commit| _ = self.commits.remove(&commit));
        }
    }

    /// Whether the group that the node waits for, if any, is acknowledged.
    pub(super) fn is_past_gate(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let group = node.step().after.and_then(|member| node.plan.steps[member as usize].group);
        group.is_none_or(|group| self.frames[node.frame].groups[group as usize].acknowledged)
    }

    /// Whether the node is a live sink that must wait for the commit under way. A nondeterministic one can't be held to
    /// its cuts, since the next may only come at the end of its input.
    pub(super) fn is_ahead_of_commit(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let Some((frame, group)) = self.group_of(id).filter(|_| !node.step().nondeterministic) else { return false };
        let state = &self.frames[frame].groups[group];
        let ([Some(committed)], Some(_)) = (&state.last[..], state.committing) else { return false };
        let ahead = self.streams.pos(node.inputs()[0]).offset.saturating_sub(committed.ins[0].offset);
        node.plan.groups[group].live && ahead >= UNCOMMITTED_CHECKPOINTS_MAX * self.limits.checkpoint_every_bytes
    }

    /// The latest consistent cut: wherever two ends disagree, the one that is ahead steps back.
    fn find_cut(&self, frame: FrameId, group: &Group) -> Choice {
        let checkpoints = |&step: &u32| &self.nodes[self.frames[frame].nodes[step as usize]].checkpoints[..];
        let mut lists: Vec<&[Arc<Checkpoint>]> = group.members.iter().map(checkpoints).collect();
        let aligned =
            |list: &'_ [Arc<Checkpoint>]| list.iter().rposition(|checkpoint| checkpoint.aligned).map_or(0, |at| at + 1);
        lists.iter_mut().for_each(|list| *list = &list[..aligned(list)]);
        let mut settled = false;
        while !std::mem::replace(&mut settled, true) {
            for edge in &group.edges {
                let members = edge.map(|end| group.members.binary_search(&end.step).expect("it is a member"));
                let [a, b] = [0, 1].map(|side| position(lists[members[side]].last(), edge[side]));
                if a != b {
                    let list = &mut lists[members[usize::from(a.rank() <= b.rank())]];
                    *list = &list[..aligned(&list[..list.len() - 1])];
                    settled = false;
                }
            }
        }
        lists.into_iter().map(|list| list.last().cloned()).collect()
    }

    /// The checkpoints that a cut consists of, at any depth.
    fn flatten(&self, frame: FrameId, group: &Group, choice: &Choice, sinks_only: bool) -> Cut {
        let mut cut = Cut::new();
        for (&step, checkpoint) in group.members.iter().zip(choice) {
            let (node, Some(checkpoint)) = (self.frames[frame].nodes[step as usize], checkpoint) else { continue };
            if checkpoint.sink.is_some() || (!sinks_only && (checkpoint.done || !self.nodes[node].is_scope())) {
                cut.push((self.node_path(node), checkpoint.clone()));
            }
            cut.extend(checkpoint.inner.iter().cloned());
        }
        cut
    }

    pub(super) fn review_groups(&mut self, frame: FrameId) {
        let plan = self.frames[frame].plan.clone();
        for (number, group) in plan.groups.iter().enumerate() {
            let state = &self.frames[frame].groups[number];
            let unused = group.open && matches!(self.frames[frame].parent, Parent::Item { .. });
            if !state.dirty || state.committing.is_some() || state.acknowledged || unused {
                continue;
            }
            let choice = self.find_cut(frame, group);
            let (last, state) = (is_final(&choice), &mut self.frames[frame].groups[number]);
            if !group.open && !last && self.now < state.not_before {
                self.review_later(frame);
                continue;
            }
            state.dirty = false;
            if is_same(&choice, &state.last) || choice.iter().all(Option::is_none) || (group.open && last) {
                continue;
            }
            state.last = choice.clone();
            let cut = self.flatten(frame, group, &choice, false);
            if group.open {
                let checkpoint =
                    self.frame_checkpoint(frame, |step| choice[group.members.binary_search(&step).ok()?].as_ref());
                self.pass_aligned(frame, Checkpoint { inner: cut, ..checkpoint });
            } else if cut.iter().any(|(_, checkpoint)| checkpoint.uncaught.unfinished) {
                // `resume` runs a failed member again, which may take all of the group back.
                if last {
                    self.settle_group(frame, number);
                }
            } else if last || cut.iter().any(|(_, checkpoint)| checkpoint.sink.is_some()) {
                let id = self.outbox.new_id();
                let state = &mut self.frames[frame].groups[number];
                state.committing = Some(id);
                state.not_before = if group.live { self.now } else { self.now + COMMIT_INTERVAL };
                self.commits.insert(id, (frame, number));
                self.pass_commit(frame, self.outbox.me, id, cut);
            }
        }
    }

    /// An aligned checkpoint of the whole frame, given one for each step at its edge.
    fn frame_checkpoint<'a>(&self, frame: FrameId, of: impl Fn(u32) -> Option<&'a Arc<Checkpoint>>) -> Checkpoint {
        let plan = &self.frames[frame].plan;
        let at = |ends: &[Terminal]| ends.iter().map(|&end| position(of(end.step), end)).collect();
        Checkpoint {
            ins: at(&plan.input_readers),
            outs: at(&plan.output_producers),
            aligned: true,
            ..Checkpoint::default()
        }
    }

    /// The last checkpoint of a frame whose nodes are done, once its closed groups are acknowledged and its open one
    /// agrees.
    pub(super) fn final_checkpoint(&self, id: FrameId) -> Option<Checkpoint> {
        let frame = &self.frames[id];
        let mut inner = Cut::new();
        for (group, state) in frame.plan.groups.iter().zip(&frame.groups) {
            if group.open {
                inner = self.flatten(id, group, &Some(self.find_cut(id, group)).filter(is_final)?, true);
            } else if !state.acknowledged {
                return None;
            }
        }
        let saved = frame.plan.outputs.iter().map(|&wire| self.streams.whole(frame.streams[wire as usize])).collect();
        let checkpoint = self.frame_checkpoint(id, |step| self.nodes[frame.nodes[step as usize]].checkpoints.last());
        let mut uncaught = Uncaught::default();
        frame
            .nodes
            .iter()
            .filter_map(|&node| self.nodes[node].checkpoints.last())
            .for_each(|last| uncaught.add(&last.uncaught));
        Some(Checkpoint { done: true, saved, inner, uncaught, ..checkpoint })
    }

    /// Sends a commit on towards the root. Each engine on the way keeps its checkpoints, so that none restarts below
    /// them.
    pub(super) fn pass_commit(&mut self, frame: FrameId, origin: Peer, id: u64, cut: Cut) {
        let top = self.frames[frame].top;
        if matches!(self.frames[top].parent, Parent::Run(_)) {
            return self.events.push_back(Event::Commit { origin, id, cut });
        }
        if !self.outbox.is_root() {
            cut.iter()
                .cloned()
                .for_each(|(path, checkpoint)| self.checkpoints.apply(Update::Committed { path, checkpoint }));
        }
        self.tell_owner(top, ToOwner::Commit { origin, id, cut });
    }

    pub(super) fn on_committed(&mut self, id: u64, accepted: bool) {
        let Some((frame, number)) = self.commits.remove(&id) else { return };
        let state = &mut self.frames[frame].groups[number];
        state.committing = None;
        let last = is_final(&state.last);
        self.review(frame);
        let (plan, nodes) = (self.frames[frame].plan.clone(), self.frames[frame].nodes.clone());
        if last && accepted {
            self.settle_group(frame, number);
        } else if last {
            plan.groups[number].members.iter().for_each(|&step| self.restage(nodes[step as usize]));
        } else if let [sink] = plan.groups[number].members[..] {
            self.wake(nodes[sink as usize]);
        }
    }

    fn settle_group(&mut self, frame: FrameId, number: usize) {
        self.frames[frame].groups[number].acknowledged = true;
        let (plan, nodes) = (self.frames[frame].plan.clone(), self.frames[frame].nodes.clone());
        plan.steps.iter().zip(nodes).filter(|(step, _)| step.after.is_some()).for_each(|(_, node)| self.wake(node));
    }

    /// The root doesn't know that a member's sinks hold what its checkpoint says, so they must start again and check.
    fn restage(&mut self, id: NodeId) {
        if self.nodes[id]
            .checkpoints
            .last()
            .is_none_or(|checkpoint| checkpoint.sink.is_none() && checkpoint.inner.is_empty())
        {
            return;
        }
        self.flush_checkpoints();
        if self.nodes[id].is_scope() {
            self.reset(id);
        } else {
            self.go_back(id, Going::ToReplay, |_| true);
        }
        let is_root = self.outbox.is_root();
        self.checkpoints.remove(&self.node_path(id), |checkpoint, committed| {
            !(checkpoint.inner.is_empty() || committed && is_root)
        });
    }
}
