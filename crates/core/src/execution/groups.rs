//! Has the cuts of a frame's groups committed, or passes them on to the graph around it.

use super::recovery::Going;
use super::scope::Site;
use super::{Event, Execution, FrameId, NodeId, Parent, State};
use crate::Time;
use crate::checkpoints::cuts::{Choice, Facts, Keeping, Search, Use, position};
use crate::checkpoints::{Checkpoint, Cut, Path, Pos, Uncaught, Variation};
use crate::plan::{Contents, Duty, Group, Plan, Terminal, reads};
use crate::wire::{Commit, ToOwner};
use offshoot_graph::WireId;
use std::sync::Arc;
use std::time::Duration;

/// Each commit syncs a disk, so unless something waits for one or the group has finished they are this far apart.
const COMMIT_INTERVAL: Duration = Duration::from_millis(250);
/// How many checkpoints' worth a live sink may stage while a commit is under way. What is acknowledged is what holds it
/// back for its reader, so without this a slow sync would let a whole stream onto the disk.
const UNCOMMITTED_CHECKPOINTS_MAX: u64 = 4;

#[derive(Debug)]
pub(super) struct GroupState {
    /// Whether a later cut may be found than at the last search.
    dirty: bool,
    /// Whether the next cut is worth committing although it has nothing new for a sink.
    eager: bool,
    /// The last cut that was passed to the graph around the frame, and the last that was sent to be committed.
    reported: Choice,
    committed: Choice,
    /// The last that the root has accepted.
    accepted: Choice,
    pub committing: Option<u64>,
    not_before: Time,
    /// Whether the uploads that its next cut names have just been found in their store.
    is_checked: bool,
    /// Whether its final cut is acknowledged, or never will be because a member failed.
    acknowledged: bool,
}

impl GroupState {
    pub fn new(group: &Group, now: Time) -> Self {
        let not_before = if group.live { now } else { now + COMMIT_INTERVAL };
        let (reported, committed, accepted, dirty, eager) = Default::default();
        Self {
            dirty,
            eager,
            reported,
            committed,
            accepted,
            committing: None,
            not_before,
            is_checked: false,
            acknowledged: false,
        }
    }
}

/// A commit that the root has yet to answer, or the check before one.
#[derive(Debug)]
pub(super) struct Committing {
    frame: FrameId,
    group: usize,
    is_final: bool,
    /// The connections that it settles, and the steps that it has frozen.
    kept: Vec<(WireId, Pos)>,
    frozen: Vec<u32>,
}

/// A running frame, as the search for a cut sees it.
struct Running<'a>(&'a Execution, FrameId);

impl Running<'_> {
    /// Whether some cut could settle a connection, hold a sink or be final. It spares most searches in a long chain.
    fn may_have_cause_to_commit(&self, group: &Group) -> bool {
        let members = || group.members.iter().rev().map(|&step| (step, self.checkpoints(step)));
        self.0.frames[self.1].copies.keys().any(|&wire| self.keeping(wire) != Keeping::Done)
            || members().all(|(step, all)| all.iter().any(|it| it.done) || self.is_spare(step))
            || members().any(|(_, all)| all.iter().any(|it| it.holds_sink()))
    }
}

impl Facts for Running<'_> {
    fn plan(&self) -> &Plan {
        &self.0.frames[self.1].plan
    }

    fn checkpoints(&self, step: u32) -> &[Arc<Checkpoint>] {
        let Self(execution, frame) = *self;
        let node = execution.node_at(frame, step).map(|node| &execution.nodes[node]);
        node.filter(|node| node.done || !self.is_spare(step)).map_or(&[], |node| &node.checkpoints)
    }

    fn is_settled_to(&self, wire: WireId, pos: Pos) -> bool {
        self.0.streams.is_settled_to(self.0.frames[self.1].streams[wire as usize], pos)
    }

    fn settled_rank(&self, wire: WireId) -> u64 {
        self.0.streams.settled_rank(self.0.frames[self.1].streams[wire as usize])
    }

    fn has_read_settled(&self, reader: Terminal, checkpoint: &Checkpoint) -> bool {
        let node = self.0.node_at(self.1, reader.step).expect("it has a checkpoint");
        self.0.has_read_settled(node, reader.port as usize, checkpoint)
    }

    fn keeping(&self, wire: WireId) -> Keeping {
        self.0.keeping(self.1, wire)
    }

    fn is_spare(&self, step: u32) -> bool {
        self.0.is_spare_copy(self.1, step)
    }
}

fn is_same(a: &Option<Arc<Checkpoint>>, b: &Option<Arc<Checkpoint>>) -> bool {
    a.as_ref().map(Arc::as_ptr) == b.as_ref().map(Arc::as_ptr)
}

/// The checkpoints of `choice` that `before` doesn't have.
fn news<'a>(choice: &'a Choice, before: &'a Choice) -> impl Iterator<Item = &'a Arc<Checkpoint>> {
    let is_new = |&(at, chosen): &(usize, &_)| before.get(at).is_none_or(|old| !is_same(chosen, old));
    choice.iter().enumerate().filter(is_new).filter_map(|(_, chosen)| chosen.as_ref())
}

impl Execution {
    fn group_of(&self, id: NodeId) -> Option<(FrameId, usize)> {
        Some((self.nodes[id].frame, self.nodes[id].step().group? as usize))
    }

    pub(super) fn is_group_committing(&self, id: NodeId) -> bool {
        self.group_of(id).is_some_and(|(frame, group)| self.frames[frame].groups[group].committing.is_some())
    }

    /// The progress of the node's checkpoint in the last cut that the root is known to have accepted.
    pub(super) fn accepted_progress(&self, id: NodeId) -> u64 {
        let Some((frame, number)) = self.group_of(id) else { return 0 };
        let (node, state) = (&self.nodes[id], &self.frames[frame].groups[number]);
        let at = node.plan.groups[number].members.binary_search(&(node.index as u32)).expect("it is a member");
        // An engine's own store has a cut as soon as that is sent.
        let accepted = match state.committed.is_empty() && state.committing.is_none() {
            true => self.checkpoints.committed(&self.node_path(id)),
            false => state.accepted.get(at).cloned().flatten(),
        };
        accepted.map_or(0, |it| it.progress())
    }

    pub(super) fn note_aligned(&mut self, id: NodeId) {
        if let Some((frame, group)) = self.group_of(id) {
            self.frames[frame].groups[group].dirty = true;
            self.review(frame);
        }
    }

    /// Has the next cut of the node's group committed, whatever it holds.
    pub(super) fn commit_soon(&mut self, id: NodeId) {
        self.group_of(id).into_iter().for_each(|(frame, group)| self.frames[frame].groups[group].eager = true);
        self.note_aligned(id);
    }

    /// Whether the node has no group, or one that has ended.
    pub(super) fn is_group_closed(&self, id: NodeId) -> bool {
        self.group_of(id).is_none_or(|(frame, group)| self.frames[frame].groups[group].acknowledged)
    }

    pub(super) fn is_committing(&self, frame: FrameId) -> bool {
        self.frames[frame].groups.iter().any(|group| group.committing.is_some())
    }

    /// A member that was done no longer is.
    pub(super) fn reopen_group(&mut self, id: NodeId) {
        if let Some((frame, group)) = self.group_of(id) {
            let state = &mut self.frames[frame].groups[group];
            (state.acknowledged, state.reported, state.committed, state.accepted) = Default::default();
            state.committing.and_then(|id| self.commits.get_mut(&id)).into_iter().for_each(|it| it.is_final = false);
        }
    }

    /// Whether the step that the node waits for, if any, is acknowledged with all that read it. The rest of its group may
    /// be waiting for this very node.
    pub(super) fn is_past_gate(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let Some(member) = node.step().after else { return true };
        if self.node_at(node.frame, member).is_some_and(|it| !self.nodes[it].owed_inputs.is_empty()) {
            return false;
        }
        let Some(number) = node.plan.steps[member as usize].group else { return true };
        let (group, state) = (&node.plan.groups[number as usize], &self.frames[node.frame].groups[number as usize]);
        let is_done = |step: u32| {
            let chosen = group.members.binary_search(&step).ok().and_then(|at| state.accepted.get(at)?.as_ref());
            node.plan.steps[step as usize].duty != Duty::Own || chosen.is_some_and(|it| it.done)
        };
        let outputs = group.connections.iter().filter(|it| it.producer.is_some_and(|it| it.step == member));
        state.acknowledged || (is_done(member) && outputs.flat_map(|it| &it.readers).all(|it| is_done(it.step)))
    }

    /// Whether the node is a live sink that must wait for the commit under way. A nondeterministic one can't be held to
    /// its cuts, since the next may only come at the end of its input.
    pub(super) fn is_ahead_of_commit(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let Some((frame, group)) = self.group_of(id).filter(|_| !node.step().nondeterministic) else { return false };
        let state = &self.frames[frame].groups[group];
        let ([Some(committed)], Some(_)) = (&state.committed[..], state.committing) else { return false };
        let ahead = self.streams.pos(node.inputs()[0]).offset.saturating_sub(committed.ins[0].offset);
        node.plan.groups[group].live && ahead >= UNCOMMITTED_CHECKPOINTS_MAX * self.limits.checkpoint_every_bytes
    }

    /// The checkpoints that a cut consists of, at any depth, less those that are committed for good.
    fn flatten(&self, frame: FrameId, group: &Group, choice: &Choice, sinks_only: bool) -> Cut {
        let mut cut = Cut::new();
        for (&step, checkpoint) in group.members.iter().zip(choice) {
            let node = self.node_at(frame, step).filter(|&node| !self.nodes[node].frozen);
            let (Some(node), Some(checkpoint)) = (node, checkpoint) else { continue };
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
            let state = &mut self.frames[frame].groups[number];
            if state.committing.is_some() || state.acknowledged || !std::mem::take(&mut state.dirty) {
                continue;
            }
            if !group.open || self.may_commit_alone(frame, number) {
                self.commit_cut(frame, number);
            }
            // What a commit under way has frozen can't be reported until it is accepted.
            if self.frames[frame].groups[number].committing.is_some() {
                continue;
            }
            if !group.open {
                self.close_if_failed(frame, number);
            } else if !matches!(self.frames[frame].parent, Parent::Item { .. }) {
                self.report_cut(frame, number);
            }
        }
    }

    /// Whether part of an open group might be committed without the graph around it.
    fn may_commit_alone(&self, id: FrameId, number: usize) -> bool {
        let frame = &self.frames[id];
        let has_cause = frame.plan.groups[number].has_sink || frame.groups[number].eager || !frame.copies.is_empty();
        has_cause && self.premises(id).settled
    }

    fn commit_cut(&mut self, frame: FrameId, number: usize) {
        let is_checked = std::mem::take(&mut self.frames[frame].groups[number].is_checked);
        let (running, plan) = (Running(self, frame), self.frames[frame].plan.clone());
        let (group, state) = (&plan.groups[number], &self.frames[frame].groups[number]);
        if !state.eager && !running.may_have_cause_to_commit(group) {
            return;
        }
        let search = Search::run(&running, group, Use::Commit);
        let (choice, kept, is_final) = (search.choice(), search.kept(), search.is_final());
        let acknowledges = news(&choice, &state.committed).any(|it| it.holds_sink());
        let is_due =
            !kept.is_empty() || (is_final && !group.open) || (state.eager && choice.iter().any(Option::is_some));
        if !is_due && !acknowledges {
            return;
        }
        if !is_due && !is_final && self.now < state.not_before {
            self.frames[frame].groups[number].dirty = true;
            return self.review_later(frame);
        }
        let mut inputs = group.members.iter().flat_map(|&step| &plan.steps[step as usize].node.inputs);
        let may_have_waited = acknowledges && group.members.len() > 1;
        if may_have_waited && !is_checked && inputs.any(|&it| plan.wires[it as usize].risks.has(Contents::PERISHABLE)) {
            return self.check_uploads(frame, number, self.flatten(frame, group, &choice, true));
        }
        self.send_commit(frame, number, choice, kept, is_final && !group.open);
    }

    /// A sink's state may have waited long for the rest of its cut, and a commit that fails would end the run.
    fn check_uploads(&mut self, frame: FrameId, group: usize, cut: Cut) {
        let id = self.outbox.new_id();
        self.frames[frame].groups[group].committing = Some(id);
        self.commits.insert(id, Committing { frame, group, is_final: false, kept: Vec::new(), frozen: Vec::new() });
        let states = cut.iter().filter(|(_, it)| it.sink.is_some()).map(|(_, it)| it.state.clone()).collect();
        self.outbox.act(crate::Action::CheckUploads { id, states });
    }

    pub fn on_uploads_checked(&mut self, id: u64, are_there: bool) {
        let Some(Committing { frame, group, .. }) = self.commits.remove(&id) else { return };
        let (plan, state) = (self.frames[frame].plan.clone(), &mut self.frames[frame].groups[group]);
        (state.committing, state.dirty, state.is_checked) = (None, true, are_there);
        self.review(frame);
        self.wake_each_of(frame);
        for &step in plan.groups[group].members.iter().filter(|_| !are_there) {
            self.node_at(frame, step).into_iter().for_each(|member| self.restage(member));
        }
    }

    /// Commits again what an earlier attempt at the frame sent to be committed, so that its copies can be relied on.
    pub(super) fn confirm_settled(&mut self, frame: FrameId, number: usize) {
        let plan = self.frames[frame].plan.clone();
        let committed = |&step: &u32| {
            let node = self.node_at(frame, step)?;
            let is_restored = matches!(self.nodes[node].state, State::Finished { .. });
            self.checkpoints.committed(&self.node_path(node)).filter(|it| it.done && is_restored)
        };
        let choice: Choice = plan.groups[number].members.iter().map(committed).collect();
        let mut kept = Search::found(&Running(self, frame), &plan.groups[number], &choice).kept();
        kept.retain(|&(wire, end)| self.checkpoints.settled(&self.replay_path(frame, wire)) == Some(end));
        self.send_commit(frame, number, choice, kept, false);
    }

    fn send_commit(&mut self, frame: FrameId, number: usize, choice: Choice, kept: Vec<(WireId, Pos)>, is_final: bool) {
        let (id, plan) = (self.outbox.new_id(), self.frames[frame].plan.clone());
        let group = &plan.groups[number];
        let settled = kept.iter().map(|&(wire, end)| (self.replay_path(frame, wire), end)).collect();
        let cut = self.flatten(frame, group, &choice, false);
        let mut frozen = Vec::new();
        if !kept.is_empty() || group.open {
            frozen = Search::found(&Running(self, frame), group, &choice).frozen();
            frozen.retain(|&step| self.node_at(frame, step).is_some_and(|id| !self.nodes[id].frozen));
        }
        for &step in &frozen {
            let last = choice[group.members.binary_search(&step).expect("it is a member")].clone();
            self.freeze(self.node_at(frame, step).expect("it has finished"), last.expect("it has finished"));
        }
        kept.iter().for_each(|&(wire, _)| self.add_replay(frame, wire));
        for &step in &frozen {
            self.drop_spare_copies(self.node_at(frame, step).expect("it has finished"));
        }
        if group.members.iter().filter_map(|&step| self.node_at(frame, step)).any(|it| self.hides_finished_work(it)) {
            self.flush_checkpoints();
        }
        let state = &mut self.frames[frame].groups[number];
        (state.committing, state.committed, state.eager) = (Some(id), choice, false);
        state.not_before = if group.live { self.now } else { self.now + COMMIT_INTERVAL };
        self.commits.insert(id, Committing { frame, group: number, is_final, kept, frozen });
        self.pass_commit(frame, None, Commit { origin: self.outbox.me, id, cut, settled });
    }

    /// Whether the node is or holds a finished scope that may run again in part. A cut has only the scope's end, so it is
    /// the checkpoints inside that keep its commands from running again then.
    fn hides_finished_work(&self, id: NodeId) -> bool {
        let State::Scope(scope) = &self.nodes[id].state else { return false };
        let Site::Here(inside) = scope.site else { return false };
        let frame = &self.frames[inside];
        if frame.done {
            self.may_run_again_in_part(inside)
        } else {
            frame.nodes.iter().any(|&node| self.hides_finished_work(node))
        }
    }

    /// `resume` runs a failed member again, which may take all of the group back. So its end is never committed.
    fn close_if_failed(&mut self, frame: FrameId, number: usize) {
        let group = &self.frames[frame].plan.groups[number];
        let last = |&step: &u32| self.nodes[self.node_at(frame, step)?].checkpoints.last();
        if group.members.iter().filter_map(last).any(|last| last.holds_unfinished())
            && !self.frames[frame].groups[number].dirty
            && Search::run(&Running(self, frame), group, Use::Report).is_final()
        {
            self.close_group(frame, number);
        }
    }

    fn report_cut(&mut self, frame: FrameId, number: usize) {
        let (running, plan) = (Running(self, frame), self.frames[frame].plan.clone());
        let group = &plan.groups[number];
        let search = Search::run(&running, group, Use::Report);
        let choice = search.choice();
        if search.is_final() || news(&choice, &self.frames[frame].groups[number].reported).next().is_none() {
            return;
        }
        let member = |step| group.members.binary_search(&step).ok().and_then(|_| search.chosen(step));
        let mut checkpoint = self.frame_checkpoint(frame, member);
        (0..plan.inputs).filter(|&it| search.is_free_of(it)).for_each(|it| checkpoint.ins[it as usize] = Pos::START);
        checkpoint.inner = self.flatten(frame, group, &choice, false);
        self.frames[frame].groups[number].reported = choice;
        self.pass_aligned(frame, checkpoint);
    }

    /// An aligned checkpoint of the whole frame, given one for each step at its edge.
    fn frame_checkpoint<'a>(&self, frame: FrameId, of: impl Fn(u32) -> Option<&'a Arc<Checkpoint>>) -> Checkpoint {
        let plan = &self.frames[frame].plan;
        let at = |ends: &[Terminal]| ends.iter().map(|&end| position(of(end.step), end)).collect();
        let (mut ins, outs): (Vec<Pos>, _) = (at(&plan.input_readers), at(&plan.output_producers));
        // The furthest reader says which items of a search count, and how much of an outer stream an item rests on.
        let goes_by_furthest = Contents::SEARCH.with(Contents::WITNESSED, true);
        for (number, step) in (0..).zip(&plan.steps[..plan.standing]) {
            for (wire, &pos) in reads(&step.node).zip(of(number).into_iter().flat_map(|it| &it.ins)) {
                let counts = plan.wires[wire as usize].risks.has(goes_by_furthest);
                ins.get_mut(wire as usize)
                    .filter(|seen| counts && seen.rank() < pos.rank())
                    .into_iter()
                    .for_each(|seen| *seen = pos);
            }
        }
        let marks = |end: &Terminal| of(end.step).map(|it| it.marks(end.port as usize)).unwrap_or_default();
        let variation = Variation::new(false, plan.output_producers.iter().map(marks));
        Checkpoint { ins, outs, variation, aligned: true, ..Checkpoint::default() }
    }

    /// The last checkpoint of a frame whose nodes are done, once its closed groups are acknowledged and its open one
    /// agrees.
    pub(super) fn final_checkpoint(&self, id: FrameId) -> Option<Checkpoint> {
        let (frame, running) = (&self.frames[id], Running(self, id));
        let mut inner = Cut::new();
        for (group, state) in frame.plan.groups.iter().zip(&frame.groups) {
            if group.open && state.committing.is_none() {
                let search = Some(Search::run(&running, group, Use::Report)).filter(Search::is_final)?;
                inner = self.flatten(id, group, &search.choice(), true);
            } else if !state.acknowledged {
                return None;
            }
        }
        let saved = frame.plan.outputs.iter().map(|&wire| self.streams.whole(frame.streams[wire as usize])).collect();
        let checkpoint = self.frame_checkpoint(id, |step| self.nodes[frame.nodes[step as usize]].checkpoints.last());
        let mut uncaught = Uncaught::default();
        let lasts = frame.nodes.iter().filter_map(|&node| self.nodes[node].checkpoints.last());
        lasts.for_each(|last| uncaught.add(&last.uncaught));
        let state = super::provenance::as_state(self.provenance_inside(id));
        Some(Checkpoint { done: true, state, saved, inner, uncaught, ..checkpoint })
    }

    /// Sends a commit on towards the root. Each engine on the way keeps it, so that none restarts below it.
    pub(super) fn pass_commit(&mut self, frame: FrameId, hand_off: Option<NodeId>, commit: Commit) {
        let top = self.frames[frame].top;
        let scope_of = |frame: FrameId| match self.frames[frame].parent {
            Parent::Scope { node, .. } => Some(node),
            _ => None,
        };
        let around: Vec<NodeId> = hand_off.into_iter().chain(self.ancestry(frame).filter_map(scope_of)).collect();
        around.into_iter().for_each(|scope| self.drop_overtaken(scope, &commit.cut));
        // It may rest on checkpoints that are queued. And an earlier word that something isn't settled must not follow it.
        self.pass_updates(top, false);
        if matches!(self.frames[top].parent, Parent::Run(_)) {
            return self.events.push_back(Event::Commit(commit));
        }
        if !self.outbox.is_root() {
            commit.updates().for_each(|update| self.checkpoints.apply(update));
        }
        self.tell_owner(top, ToOwner::Commit(commit));
    }

    /// Steps inside a scope are being committed without it. The root would refuse a later cut that had them further back.
    /// A cut in which one of them ended otherwise is of an earlier attempt, and would undo the commit.
    fn drop_overtaken(&mut self, scope: NodeId, cut: &Cut) {
        let is_replaced = |(path, old): &(Path, Arc<Checkpoint>)| {
            old.done && cut.iter().any(|(other, new)| other == path && new.done && new.outs != old.outs)
        };
        self.nodes[scope].checkpoints.retain(|checkpoint| checkpoint.done || !checkpoint.inner.iter().any(is_replaced));
        let is_overtaken = |(path, old): &(Path, Arc<Checkpoint>)| {
            cut.iter().any(|(other, new)| other == path && new.progress() > old.progress())
        };
        for checkpoint in &mut self.nodes[scope].checkpoints {
            if !checkpoint.done && checkpoint.inner.iter().any(is_overtaken) {
                Arc::make_mut(checkpoint).inner.retain(|entry| !is_overtaken(entry));
            }
        }
    }

    pub(super) fn on_committed(&mut self, id: u64, accepted: bool) {
        let Some(Committing { frame, group, is_final, kept, frozen }) = self.commits.remove(&id) else { return };
        let state = &mut self.frames[frame].groups[group];
        (state.committing, state.dirty) = (None, true);
        if accepted {
            state.accepted = state.committed.clone();
            self.wake_gates(frame);
        }
        if frame == self.main {
            self.jobs.note_news();
        }
        self.review(frame);
        self.wake_each_of(frame);
        let plan = self.frames[frame].plan.clone();
        for (&step, chosen) in plan.groups[group].members.iter().zip(self.frames[frame].groups[group].accepted.clone())
        {
            self.node_at(frame, step).zip(chosen).into_iter().for_each(|(id, it)| self.note_acknowledged(id, &it));
        }
        let members = plan.groups[group].members.iter().filter_map(|&step| self.node_at(frame, step));
        let members: Vec<NodeId> = members.collect();
        if accepted {
            if members.iter().any(|&member| self.nodes[member].step().contents.has(Contents::LIVE)) {
                let cut = self.flatten(frame, &plan.groups[group], &self.frames[frame].groups[group].accepted, false);
                self.trim_tapes(&cut);
                members.iter().for_each(|&member| self.release_saved_output(member, &cut));
            }
            kept.iter().for_each(|&(wire, end)| self.settle(frame, wire, end));
        } else {
            self.thaw(frame, &frozen, &kept);
        }
        if is_final && accepted {
            self.close_group(frame, group);
        } else if !accepted && (is_final || !frozen.is_empty()) {
            members.into_iter().for_each(|member| self.restage(member));
        } else if let [sink] = members[..] {
            self.wake(sink);
        }
    }

    fn close_group(&mut self, frame: FrameId, number: usize) {
        self.frames[frame].groups[number].acknowledged = true;
        self.wake_gates(frame);
    }

    fn wake_gates(&mut self, frame: FrameId) {
        let (plan, nodes) = (self.frames[frame].plan.clone(), self.frames[frame].nodes.clone());
        plan.steps.iter().zip(nodes).filter(|(step, _)| step.after.is_some()).for_each(|(_, node)| self.wake(node));
    }

    /// The root doesn't know that a member's sinks hold what its checkpoint says, so they must start again and check.
    fn restage(&mut self, id: NodeId) {
        let Some(node) = self.nodes.get(id).filter(|node| !node.frozen) else { return };
        if node.checkpoints.last().is_none_or(|checkpoint| !checkpoint.holds_sink()) {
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
