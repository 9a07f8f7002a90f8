//! Settles a finished step's output by copying it to the run's state, and replays it from there.
//!
//! A copy is one more reader, so the others get their bytes at once. A *needed* copy starts with its frame, because a
//! sink's result waits for it. A *spare* one is made once its producer has been finished for a while, if the bytes are
//! few for the work that made them. A commit that has both a producer's end and its copy *freezes* that step and what
//! only it read: they never run again, and the replay takes the producer's place.

use super::frame::Frame;
use super::memory::SpareCopies;
use super::node::Node;
use super::stamping::replay_argument;
use super::{Execution, FrameId, NodeId, Parent, Producer, State};
use crate::Time;
use crate::checkpoints::cuts::Keeping;
use crate::checkpoints::{Checkpoint, Cut, Ending, Path, Pos, Update};
use crate::plan::{Contents, Copying, Duty, Need, Plan, reads};
use crate::streams::Next;
use bytes::Bytes;
use offshoot_graph::{Value, WireId};
use std::sync::Arc;

/// Most groups end sooner than this after their commands, and are committed whole with no copy.
const SPARE_COPY_PATIENCE: Time = Time::from_secs(1);
/// Steps that finish close together are looked at together.
const SPARE_COPY_SLACK: Time = Time::from_millis(100);
/// A joined item that worked for less than this isn't worth a commit of its own.
const ITEM_WORK_MIN: Time = Time::from_millis(20);
/// Nor, below this, a file that has to be synced, which is what it takes unless its outputs fit in a checkpoint.
const ITEM_FILE_WORK_MIN: Time = Time::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub(super) struct Copy {
    /// `None` if the data is small enough to be in its producer's last checkpoint.
    pub store: Option<NodeId>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Copying,
    Committing { replay: NodeId },
    Settled { replay: NodeId, end: Pos },
}

impl Copy {
    fn replay(self) -> Option<NodeId> {
        match self.stage {
            Stage::Copying => None,
            Stage::Committing { replay } | Stage::Settled { replay, .. } => Some(replay),
        }
    }
}

fn copying(plan: &Plan, wire: WireId) -> Copying {
    plan.wires[wire as usize].copying.expect("it is nondeterministic, and made here")
}

impl Execution {
    /// The node of a step, unless it is a copy that hasn't been asked for.
    pub(super) fn node_at(&self, id: FrameId, step: u32) -> Option<NodeId> {
        let frame = &self.frames[id];
        match frame.plan.steps[step as usize].duty {
            Duty::Copy(wire) => frame.copies.get(&wire)?.store,
            Duty::Replay(wire) => frame.copies.get(&wire)?.replay(),
            Duty::Own | Duty::Gate | Duty::Cutoff => Some(frame.nodes[step as usize]),
        }
    }

    pub(super) fn keeping(&self, id: FrameId, wire: WireId) -> Keeping {
        let frame = &self.frames[id];
        match frame.copies.get(&wire) {
            Some(Copy { stage: Stage::Copying, store: None }) => Keeping::Inline,
            Some(Copy { stage: Stage::Copying, .. }) => Keeping::Copy(copying(&frame.plan, wire).copy),
            Some(_) => Keeping::Done,
            None => Keeping::No,
        }
    }

    pub(super) fn is_spare_copy(&self, id: FrameId, step: u32) -> bool {
        let plan = &self.frames[id].plan;
        matches!(plan.steps[step as usize].duty, Duty::Copy(wire) if copying(plan, wire).need != Need::Copy)
    }

    /// Where the record that a connection is settled is kept.
    pub(super) fn replay_path(&self, frame: FrameId, wire: WireId) -> Path {
        let mut path = self.frame_path(frame);
        path.push(copying(&self.frames[frame].plan, wire).replay.into());
        path
    }

    /// The arguments of a copy or a replay, or `None` if a replay must wait for its commit.
    pub(super) fn copy_arguments(&self, frame: FrameId, wire: WireId) -> Option<Vec<Value>> {
        let detail = match self.frames[frame].copies[&wire].stage {
            Stage::Copying => {
                // It takes room beside the spool, unless it could grow for ever.
                let plan = &self.frames[frame].plan;
                let may_not_end =
                    plan.wires[wire as usize].risks.has(Contents::MAY_NOT_END.with(Contents::ENDLESS, true));
                Value::Int((copying(plan, wire).need == Need::None || !may_not_end).into())
            }
            Stage::Committing { .. } => return None,
            Stage::Settled { end, .. } => {
                let frame = &self.frames[frame];
                let producer = &self.nodes[frame.nodes[copying(&frame.plan, wire).producer as usize]];
                let last = producer.checkpoints.last().expect("it is frozen");
                replay_argument(Ending { pos: end, ..last.ending(producer.port_of(frame.streams[wire as usize])) })
            }
        };
        let key: Vec<String> = self.replay_path(frame, wire).iter().map(u64::to_string).collect();
        Some(vec![Value::string(key.join(".")), detail])
    }

    /// Starts a new frame's needed copies, and takes up those that an earlier attempt has had committed.
    pub(super) fn start_copies(&mut self, frame: FrameId, has_history: bool) {
        let plan = self.frames[frame].plan.clone();
        if !plan.has_gates && !has_history {
            return;
        }
        let mut recorded = vec![false; plan.groups.len()];
        for (wire, Copying { producer, need, .. }) in plan.copyings() {
            let node = &self.nodes[self.frames[frame].nodes[producer as usize]];
            let (stream, group) = (self.frames[frame].streams[wire as usize], node.step().group);
            let end = has_history.then(|| self.checkpoints.settled(&self.replay_path(frame, wire))).flatten();
            let end =
                end.filter(|&end| matches!(node.state, State::Finished { .. }) && self.streams.head(stream) == end);
            if need != Need::None || end.is_some() {
                let is_inline = need == Need::Inline || (need == Need::None && self.streams.whole(stream).is_some());
                self.add_copy(frame, wire, is_inline, has_history);
            }
            recorded[group.expect("it is nondeterministic") as usize] |= end.is_some();
        }
        (0..recorded.len()).filter(|&group| recorded[group]).for_each(|group| self.confirm_settled(frame, group));
    }

    fn add_copy(&mut self, frame: FrameId, wire: WireId, is_inline: bool, has_history: bool) {
        let step = copying(&self.frames[frame].plan, wire).copy;
        let path = has_history.then(|| [self.frame_path(frame), vec![step.into()]].concat());
        let checkpoints = path.map(|path| self.checkpoints.checkpoints(&path)).unwrap_or_default();
        let store = (!is_inline).then(|| self.add_node(frame, step as usize, checkpoints));
        self.frames[frame].copies.insert(wire, Copy { store, stage: Stage::Copying });
    }

    fn remove_copy(&mut self, frame: FrameId, wire: WireId) {
        let copy = self.frames[frame].copies.remove(&wire).expect("the copy exists");
        copy.replay().into_iter().chain(copy.store).for_each(|node| self.remove_node(node));
        self.streams.unfix(self.frames[frame].streams[wire as usize]);
    }

    pub(super) fn drop_copies(&mut self, frame: FrameId) {
        while let Some((&wire, _)) = self.frames[frame].copies.first_key_value() {
            self.remove_copy(frame, wire);
        }
    }

    /// The node runs again or is frozen, so spare copies of what it gave that are under way are of no use.
    pub(super) fn drop_spare_copies(&mut self, id: NodeId) {
        let (frame, plan) = (self.nodes[id].frame, self.nodes[id].plan.clone());
        for &wire in &plan.steps[self.nodes[id].index].node.outputs {
            let is_copying = matches!(self.frames[frame].copies.get(&wire), Some(Copy { stage: Stage::Copying, .. }));
            if is_copying && copying(&plan, wire).need == Need::None {
                self.remove_copy(frame, wire);
            }
        }
    }

    /// The spare copy that the node is, or is the inside of.
    pub(super) fn spare_copy_of(&self, id: NodeId) -> Option<NodeId> {
        let around = match self.frames[self.nodes[id].frame].parent {
            Parent::Scope { node, .. } => Some(node),
            _ => None,
        };
        [id].into_iter().chain(around).find(|&it| {
            let node = &self.nodes[it];
            matches!(node.step().duty, Duty::Copy(wire) if copying(&node.plan, wire).need == Need::None)
        })
    }

    /// A spare copy lacks data. Its producer may be committed, and mustn't run again only to be spared that later.
    pub(super) fn give_up_copy(&mut self, id: NodeId) {
        let id = self.spare_copy_of(id).expect("no other reader is dispensable");
        let (frame, Duty::Copy(wire)) = (self.nodes[id].frame, self.nodes[id].step().duty) else { return };
        self.note_aligned(id);
        self.remove_copy(frame, wire);
        self.wake_each_of(frame);
    }

    /// Has the frame looked at for spare copies, once what has just finished in it has waited long enough.
    pub(super) fn consider_copies_later(&mut self, frame: FrameId) {
        if self.is_winding_up() {
            self.copies_due.push_front((self.now, frame));
        } else if self.frames[frame].copies_due.is_none_or(|due| due < self.now + SPARE_COPY_PATIENCE) {
            let due = self.now + SPARE_COPY_PATIENCE + SPARE_COPY_SLACK;
            self.frames[frame].copies_due = Some(due);
            self.copies_due.push_back((due, frame));
        }
    }

    /// The same, unless it is due to be looked at anyway.
    fn consider_copies_soon(&mut self, frame: FrameId) {
        if self.frames[frame].copies_due.is_none_or(|due| due <= self.now) {
            self.consider_copies_later(frame);
        }
    }

    pub(super) fn consider_due_copies(&mut self) {
        let is_gone = |(_, frame): &mut (Time, FrameId)| !self.frames.contains_key(*frame);
        while self.copies_due.pop_front_if(is_gone).is_some() {}
        while let Some((_, frame)) = self.copies_due.pop_front_if(|(due, _)| *due <= self.now) {
            self.consider_copies(frame);
            self.wake_each_of(frame);
        }
    }

    /// Credits an `each`, and the scopes around it, with the work of a finished item.
    pub(super) fn add_item_work(&mut self, mut id: NodeId, worked: Time) {
        loop {
            let node = &mut self.nodes[id];
            node.worked += worked;
            let frame = node.frame;
            if !worked.is_zero() && self.nodes[id].readers.iter().any(|&reader| !self.streams.is_settled(reader)) {
                self.consider_copies_soon(frame);
            }
            let Parent::Scope { node, .. } = self.frames[frame].parent else { return };
            id = node;
        }
    }

    /// An `each` may keep an item only to have it settled.
    pub(super) fn wake_each_of(&mut self, frame: FrameId) {
        if let Some(&Parent::Item { node, .. }) = self.frames.get(frame).map(|it| &it.parent) {
            self.wake(node);
        }
    }

    /// Whether a finished frame's outputs could be copied, and are few bytes for the work that this would save.
    pub(super) fn is_worth_settling(&self, id: FrameId) -> bool {
        let (frame, worked) = (&self.frames[id], self.worked_in(id));
        let outputs = frame.plan.outputs.iter().map(|&wire| frame.streams[wire as usize]);
        let unsettled = outputs.filter(|&stream| !self.streams.is_wholly_settled(stream));
        let is_held = |stream| self.streams.holds_all(stream) || self.streams.whole(stream).is_some();
        worked >= ITEM_WORK_MIN
            && (worked >= ITEM_FILE_WORK_MIN || unsettled.clone().all(|stream| self.streams.whole(stream).is_some()))
            && unsettled.clone().next().is_some()
            && self.is_few_for(unsettled.clone().map(|stream| self.streams.head(stream).offset).sum(), worked)
            && unsettled.clone().all(is_held)
    }

    fn is_few_for(&self, bytes: u64, worked: Time) -> bool {
        // What travels in checkpoints takes no room, and a run that has failed has no other use for the root's link.
        let is_free = |&rate: &u64| bytes <= self.limits.whole_bytes_max || (self.is_winding_up() && rate > 0);
        let rate = self.copy_rate.filter(|rate| !is_free(rate)).unwrap_or(self.limits.copy_bytes_a_worked_second);
        bytes as f64 <= worked.as_secs_f64() * rate as f64
    }

    /// Whether the frame has copies under way, or is about to be looked at for some.
    pub(super) fn is_being_settled(&self, id: FrameId) -> bool {
        let frame = &self.frames[id];
        frame.copies_due.is_some_and(|due| due > self.now)
            || frame.copies.values().any(|copy| !matches!(copy.stage, Stage::Settled { .. }))
    }

    /// The copies in a frame that have yet to be committed although their producers have finished.
    pub(super) fn copies_under_way(&self, id: FrameId) -> impl Iterator<Item = &Copy> {
        let frame = &self.frames[id];
        let is_whole = |wire| self.nodes[frame.nodes[copying(&frame.plan, wire).producer as usize]].done;
        let open = frame.copies.iter().filter(|(_, copy)| !matches!(copy.stage, Stage::Settled { .. }));
        open.filter(move |(wire, _)| is_whole(**wire)).map(|(_, copy)| copy)
    }

    pub(super) fn settled_work_in(&self, id: FrameId) -> Time {
        self.frames[id].nodes.iter().map(|&node| &self.nodes[node]).filter(|it| it.frozen).map(|it| it.worked).sum()
    }

    /// Tries all that has finished together, which needs the fewest copies, and then each step with what it read.
    /// The built-ins behind the last commands are left out at first, since `--reuse` looks for a command's own output.
    pub(super) fn consider_copies(&mut self, frame: FrameId) {
        // A scope that has finished is one step of the frame around it, which would copy the same streams.
        let is_step = |it: &Frame| it.done && matches!(it.parent, Parent::Scope { .. });
        if self.frames.get(frame).is_none_or(is_step) || !self.premises(frame).settled {
            return;
        }
        let plan = self.frames[frame].plan.clone();
        let is_unsettled = |wire| !self.streams.is_wholly_settled(self.frames[frame].streams[wire as usize]);
        let mut sets = Vec::new();
        for (step, &id) in self.frames[frame].nodes.iter().enumerate().filter(|&(_, &id)| self.is_ripe(id)) {
            let mut cone = plan.cone(reads(&self.nodes[id].step().node), is_unsettled);
            cone[step] = true;
            let mut members = self.members(frame, &cone);
            if members.all(|id| self.is_ripe(id) && !self.has_unsettled_input(id)) {
                drop(members);
                sets.push((plan.steps[step].contents.has(Contents::COMMAND), cone));
            }
        }
        let together = |only_commands: bool| {
            let sets = || sets.iter().filter(|(is_command, _)| *is_command || !only_commands);
            (0..plan.standing).map(|step| sets().any(|(_, set)| set[step])).collect()
        };
        let may_wait = !self.is_winding_up();
        let mut try_copies = |set| self.try_copies(frame, &plan, set, may_wait);
        if !try_copies(together(true)) && !try_copies(together(false)) {
            sets.into_iter().rev().for_each(|(_, set)| _ = try_copies(set));
        }
    }

    /// An item's result may come from the same command as one of its outputs. The `each` has no checkpoint while such a
    /// sink waits, so the result is settled at once, and the item finishes only then. `last` would be its checkpoint.
    pub(super) fn acknowledges_item_first(&mut self, id: FrameId, last: &Checkpoint) -> bool {
        let frame = &self.frames[id];
        if !matches!(frame.parent, Parent::Item { .. })
            || !last.holds_sink()
            || last.holds_unfinished()
            || !self.premises(id).settled
        {
            return false;
        }
        if !std::mem::replace(&mut self.frames[id].has_tried_to_settle, true) {
            let (plan, nodes) = (self.frames[id].plan.clone(), &self.frames[id].nodes);
            let is_open = |&node: &NodeId| !self.nodes[node].frozen && !self.is_group_closed(node);
            let set: Vec<bool> = nodes.iter().map(is_open).collect();
            if !self.members(id, &set).any(|node| self.has_unsettled_input(node))
                && self.try_copies(id, &plan, set, false)
            {
                return true;
            }
        }
        self.copies_under_way(id).filter_map(|copy| copy.store).any(|store| !self.nodes[store].done)
    }

    /// Whether a finished node has read what isn't settled from an input of its graph.
    fn has_unsettled_input(&self, id: NodeId) -> bool {
        // The readers of a scope that ran here are idle, so it is its checkpoint that tells.
        let node = &self.nodes[id];
        let last = node.checkpoints.last().expect("it has finished");
        let mut inputs = reads(&node.step().node).enumerate();
        inputs.any(|(port, wire)| wire < node.plan.inputs && !self.has_read_settled(id, port, last))
    }

    fn members<'a>(&'a self, frame: FrameId, set: &'a [bool]) -> impl Iterator<Item = NodeId> + 'a {
        self.frames[frame].nodes.iter().zip(set).filter(|(_, inside)| **inside).map(|(&id, _)| id)
    }

    /// Whether the node has been finished, and uncommitted, for long enough.
    fn is_ripe(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let has_finished = node.done && node.checkpoints.last().is_some_and(|last| !last.holds_unfinished());
        let has_waited = self.is_winding_up() || self.now >= node.done_at + SPARE_COPY_PATIENCE;
        has_finished && has_waited && !node.frozen && !self.is_group_closed(id)
    }

    /// Starts the copies that committing a set of steps takes, if they are worth it. Says whether they are.
    fn try_copies(&mut self, frame: FrameId, plan: &Plan, set: Vec<bool>, may_wait: bool) -> bool {
        let members: Vec<NodeId> = self.members(frame, &set).collect();
        let stream = |wire: WireId| self.frames[frame].streams[wire as usize];
        let mut wires = plan.wires_leaving(&set);
        wires.retain(|&wire| !self.streams.is_wholly_settled(stream(wire)));
        wires.retain(|wire| !self.frames[frame].copies.contains_key(wire));
        let bulky = || wires.iter().copied().filter(|&wire| self.streams.whole(stream(wire)).is_none());
        let feeds_only_sinks = |wire| {
            let mut readers = plan.steps[..plan.standing].iter().filter(|it| reads(&it.node).any(|it| it == wire));
            !plan.outputs.contains(&wire) && readers.all(|step| step.is_root_sink())
        };
        let bytes: u64 = bulky().map(|wire| self.streams.head(stream(wire)).offset).sum();
        let worked: Time = members.iter().map(|&id| self.nodes[id].worked).sum();
        let worked = worked + self.work_held_up_by(frame, &set);
        let is_worth_it = members.iter().any(|&id| self.nodes[id].step().contents.has(Contents::COMMAND))
            && self.is_few_for(bytes, worked)
            && (!self.is_winding_up() || worked >= super::winding_up::WORK_MIN)
            && bulky().all(|wire| self.streams.holds_all(stream(wire)) && !feeds_only_sinks(wire));
        if is_worth_it && may_wait && bytes > 0 && !SpareCopies::have_room(self) {
            self.consider_copies_later(frame);
        } else if is_worth_it {
            for wire in wires {
                let stream = self.frames[frame].streams[wire as usize];
                self.add_copy(frame, wire, self.streams.whole(stream).is_some(), false);
                if let Some(store) = self.frames[frame].copies[&wire].store.filter(|_| may_wait) {
                    SpareCopies::add(self, store, self.streams.head(stream).offset);
                }
            }
            members.into_iter().for_each(|id| self.commit_soon(id));
        }
        is_worth_it
    }

    /// The work of the finished items that can't be settled before this set of steps is.
    fn work_held_up_by(&self, id: FrameId, set: &[bool]) -> Time {
        let frame = &self.frames[id];
        let is_unsettled = |wire| !self.streams.is_wholly_settled(frame.streams[wire as usize]);
        let outside = frame.nodes.iter().zip(set).filter(|(_, inside)| !**inside).map(|(&id, _)| &self.nodes[id]);
        let eaches = outside.filter(|node| !node.done && node.step().contents.has(Contents::EACH));
        let is_held_up = |node: &&Node| {
            let cone = frame.plan.cone(reads(&node.step().node), is_unsettled);
            cone.iter().zip(set).any(|(is_upstream, inside)| *is_upstream && *inside)
        };
        eaches.filter(is_held_up).map(|node| node.worked).sum()
    }

    /// Makes the node stand for its last checkpoint from now on.
    pub(super) fn freeze(&mut self, id: NodeId, last: Arc<Checkpoint>) {
        self.halt(id);
        self.adopt_endings(id, &last);
        self.stand_in(id, &last);
        let node = &mut self.nodes[id];
        node.frozen = true;
        node.checkpoints.pop_if(|checkpoint| checkpoint.done);
        node.checkpoints.push(last);
        self.set_done(id, true);
    }

    /// Puts a replay in the place of a frozen producer. It starts once a reader needs data that is no longer held.
    pub(super) fn add_replay(&mut self, frame: FrameId, wire: WireId) {
        let replay = self.add_node(frame, copying(&self.frames[frame].plan, wire).replay as usize, Vec::new());
        let node = &mut self.nodes[replay];
        (node.state, node.done) = (State::Finished { state: Bytes::new(), sinks: Cut::new() }, true);
        self.frames[frame].copies.get_mut(&wire).expect("it is kept").stage = Stage::Committing { replay };
    }

    /// The step whose place a replay has taken. Any other node is itself.
    pub(super) fn behind_replay(&self, id: NodeId) -> NodeId {
        let Duty::Replay(wire) = self.nodes[id].step().duty else { return id };
        let frame = &self.frames[self.nodes[id].frame];
        frame.nodes[copying(&frame.plan, wire).producer as usize]
    }

    /// If the node replays data that has no file, gives it again from its producer's last checkpoint.
    pub(super) fn replay_inline(&mut self, id: NodeId) -> bool {
        let Duty::Replay(wire) = self.nodes[id].step().duty else { return false };
        let frame = &self.frames[self.nodes[id].frame];
        let is_inline = frame.copies[&wire].store.is_none();
        if is_inline {
            let producer = &self.nodes[self.behind_replay(id)];
            let (stream, last) = (frame.streams[wire as usize], producer.checkpoints.last().expect("it is frozen"));
            self.streams.adopt_ending(stream, last.ending(producer.port_of(stream)));
        }
        is_inline
    }

    /// The root has committed a connection's copy.
    pub(super) fn settle(&mut self, frame: FrameId, wire: WireId, end: Pos) {
        let copy = self.frames[frame].copies.get_mut(&wire).expect("it is kept");
        let replay = copy.replay().expect("it is being committed");
        copy.stage = Stage::Settled { replay, end };
        self.streams.fix(self.frames[frame].streams[wire as usize], end);
        self.wake(replay);
    }

    /// What a frozen step read can't change, but an engine that starts from old checkpoints may say so for a moment.
    /// The step then reads it all again and drops it, so that its producer gets to the true end.
    pub(super) fn run_frozen(&mut self, id: NodeId) {
        for reader in self.nodes[id].readers.clone() {
            if self.streams.rollback(reader).is_some() {
                self.streams.seek(reader, Pos::START);
            }
            while self.streams.is_active(reader) {
                match self.streams.peek(reader, u64::MAX) {
                    Next::Pieces(pieces) => self.streams.advance(reader, pieces[pieces.len() - 1].1),
                    Next::End => self.streams.stop(reader),
                    Next::Barrier => {}
                    Next::Wait => break,
                }
            }
        }
    }

    /// The root has refused the commit that froze these steps.
    pub(super) fn thaw(&mut self, frame: FrameId, frozen: &[u32], kept: &[(WireId, Pos)]) {
        let plan = self.frames[frame].plan.clone();
        for &(wire, _) in kept {
            let copy = self.frames[frame].copies.get_mut(&wire).expect("it is kept");
            let replay = copy.replay().expect("it is being committed");
            copy.stage = Stage::Copying;
            self.remove_node(replay);
            let producer = self.frames[frame].nodes[copying(&plan, wire).producer as usize];
            self.producers[self.frames[frame].streams[wire as usize]] = Producer::Node(producer);
            self.take_updates(frame, [Update::Settled { path: self.replay_path(frame, wire), end: None }], true);
        }
        for &step in frozen {
            let Some(id) = self.node_at(frame, step) else { continue };
            let last = self.nodes[id].checkpoints.last().cloned().expect("it has finished");
            self.nodes[id].frozen = false;
            self.set_done(id, false);
            self.adopt_endings(id, &last);
            self.stand_in(id, &last);
            // It counts as finished again once its inputs agree, and until then this is what is to be staged again.
            self.nodes[id].checkpoints.push(last);
        }
    }
}
