//! The life that all steps share.

use super::agenda::Task;
use super::builtin::BuiltinRun;
use super::command::CommandRun;
use super::each::{Each, Ended, Keeper};
use super::evaluator::Evaluator;
use super::frame::frame_bytes;
use super::scope::Scope;
use super::values::{Decoded, own_bytes};
use super::{Consumer, FrameId, NodeId, Parent};
use crate::budget::Charge;
use crate::checkpoints::{self, Checkpoint, Cut, End, Pos, Staging, Uncaught, Variation};
use crate::execution::Execution;
use crate::execution::Producer;
use crate::plan::{self, Contents, Duty, Plan, Step};
use crate::streams::{Next, ReaderId, StreamId};
use crate::{Outcome, Time};
use bytes::Bytes;
use offshoot_fleet::Milestone;
use offshoot_graph::{Op, Piece, Value, item};
use offshoot_treatment::Fault;
use std::sync::Arc;

pub(super) enum State {
    /// For its blocks, or for its readers to say where it should start.
    Waiting,
    Builtin(Box<BuiltinRun>),
    Command(Box<CommandRun>),
    Scope(Box<Scope>),
    Each(Box<Each>),
    /// It has failed, but that may not count.
    Holding(Box<super::demand::Held>),
    /// Its outputs have ended. These go into its last checkpoint, once its inputs have ended too.
    Finished {
        state: Bytes,
        sinks: Cut,
    },
}

pub(super) struct Node {
    pub frame: FrameId,
    pub plan: Arc<Plan>,
    pub index: usize,
    /// Of its blocks, and then of its inputs.
    pub readers: Vec<ReaderId>,
    pub outs: Vec<StreamId>,
    /// The values of its blocks so far, and how many of those have ended.
    values: Vec<Arc<Decoded>>,
    pub blocks_ended: usize,
    /// When the latest of those did.
    pub blocks_came_at: Time,
    /// For the arguments that it has worked out from those, and an `each`'s sinks that wait to be acknowledged.
    pub charge: Charge,
    pub state: State,
    /// If it is a finished `each` that can still go back to some of its items.
    pub ended_each: Option<Box<Ended>>,
    /// In order. It starts from the last.
    pub checkpoints: Vec<Arc<Checkpoint>>,
    /// The progress up to which the engine's store has the same checkpoints.
    pub flushed: u64,
    pub dirty: bool,
    /// Whether that store may have any of them.
    pub is_stored: bool,
    /// How often its command has ended with a status that wasn't accepted.
    pub failures: i64,
    /// How often this engine has lost that. A kill counts for more.
    pub losses: u8,
    /// How many attempts in a row the root has lost early by standing still.
    pub lapses: u8,
    /// How many sizes of its `memory` a hand-off has found too small.
    pub sizes_passed: u8,
    /// Once it has finished, what failed in it.
    pub uncaught: Uncaught,
    /// If it is a command that has finished before these inputs. It is done once it has passed over their rest.
    pub owed_inputs: Vec<usize>,
    pub done: bool,
    pub done_at: Time,
    /// How long the commands in it have run.
    pub worked: Time,
    /// Whether its end is committed, or about to be, and nothing can ever need it to run again.
    pub frozen: bool,
    queued: bool,
}

impl Node {
    pub fn step(&self) -> &Step {
        &self.plan.steps[self.index]
    }

    pub fn inputs(&self) -> &[ReaderId] {
        &self.readers[self.step().node.blocks.len()..]
    }

    /// Which of its outputs a stream is.
    pub fn port_of(&self, out: StreamId) -> usize {
        self.outs.iter().position(|&other| other == out).expect("it produces the stream")
    }

    pub(super) fn is_scope(&self) -> bool {
        matches!(self.step().node.op, Op::Scope { .. } | Op::If { .. })
    }

    /// Whether doing it again would run no command, save nothing, and give the same.
    pub(super) fn is_cheap_to_redo(&self) -> bool {
        let step = self.step();
        let has_effects =
            [Contents::COMMAND, Contents::SINK, Contents::HAND_OFF].iter().any(|&it| step.contents.has(it));
        let reads_costly = plan::reads(&step.node).any(|wire| self.plan.wires[wire as usize].costly);
        !has_effects && !step.nondeterministic && !reads_costly && step.duty == Duty::Own && !self.plan.is_copier
    }

    /// The values that are a hand-off's alone are in memory once more, as the message that takes them to its engine.
    pub(super) fn charge_for_sending(&mut self) {
        let own = self.values.iter().map(|decoded| decoded.bytes_unless_shared());
        self.charge.add(self.charge.bytes() + own.sum::<u64>());
    }

    pub(super) fn drop_values(&mut self) {
        self.values = Vec::new();
        self.charge.set(0);
    }

    pub(super) fn is_sink(&self) -> bool {
        self.step().is_sink()
    }
}

pub(super) fn outcome(name: &str, fault: Fault) -> Outcome {
    let Outcome { status, message, kind, .. } = fault.into();
    Outcome { kind, ..Outcome::of(name, status, &message) }
}

impl Execution {
    pub(super) fn add_node(&mut self, frame: FrameId, index: usize, checkpoints: Vec<Arc<Checkpoint>>) -> NodeId {
        let plan = self.frames[frame].plan.clone();
        let step = &plan.steps[index].node;
        let outs: Vec<StreamId> = step.outputs.iter().map(|&wire| self.frames[frame].streams[wire as usize]).collect();
        let id = self.nodes.insert(Node {
            frame,
            plan: plan.clone(),
            index,
            readers: Vec::new(),
            outs,
            values: Vec::new(),
            blocks_ended: 0,
            blocks_came_at: Time::ZERO,
            charge: self.budget.held.charge(0),
            state: State::Waiting,
            ended_each: None,
            flushed: checkpoints.last().map_or(0, |checkpoint| checkpoint.progress()),
            is_stored: !checkpoints.is_empty(),
            checkpoints,
            dirty: false,
            failures: 0,
            losses: 0,
            lapses: 0,
            sizes_passed: 0,
            uncaught: Uncaught::default(),
            owed_inputs: Vec::new(),
            done: false,
            done_at: self.now,
            worked: Time::ZERO,
            frozen: false,
            queued: false,
        });
        self.nodes[id].outs.iter().for_each(|&out| self.producers[out] = Producer::Node(id));
        let readers = plan::reads(step)
            .map(|wire| self.add_reader(self.frames[frame].streams[wire as usize], Consumer::Node(id)));
        let readers = readers.collect();
        self.nodes[id].readers = readers;
        if self.spare_copy_of(id).is_some() {
            self.nodes[id].readers.iter().for_each(|&reader| self.streams.set_dispensable(reader));
        }
        let around = if let Parent::Scope { node, .. } = self.frames[frame].parent { node } else { id };
        if [id, around].iter().map(|&it| &self.nodes[it]).any(|it| it.plan.is_copy_of_cutoff(it.step())) {
            self.nodes[id].readers.iter().for_each(|&reader| self.streams.set_passive(reader));
        }
        self.restore(id);
        self.wake(id);
        id
    }

    pub(super) fn remove_node(&mut self, id: NodeId) {
        self.halt(id);
        self.release_pools(id);
        self.release_named_pools(id);
        if self.nodes[id].is_sink() {
            self.on_sink_dropped(id);
        }
        let node = self.nodes.remove(id).expect("the node exists");
        node.readers.into_iter().for_each(|reader| self.remove_reader(reader));
    }

    /// Stops whatever the node is running.
    pub(super) fn halt(&mut self, id: NodeId) {
        self.waiters.remove(id);
        self.leave_share(id, false);
        if matches!(self.nodes[id].state, State::Command(_)) {
            self.report_milestone(id, Milestone::Ended);
        }
        match std::mem::replace(&mut self.nodes[id].state, State::Waiting) {
            State::Command(run) => self.halt_command(&run),
            State::Scope(scope) => self.halt_scope(id, *scope),
            State::Each(each) => self.halt_each(id, *each),
            State::Builtin(run) => self.halt_builtin(&run),
            State::Finished { .. } => Keeper::of(self, id).forget_end(),
            State::Waiting | State::Holding(_) => {}
        }
    }

    pub(super) fn wake(&mut self, id: NodeId) {
        if let Some(node) = self.nodes.get_mut(id).filter(|node| !node.queued) {
            node.queued = true;
            self.agenda.push(Task::Node(id));
        }
    }

    /// Wakes a node, if what happens to its outputs can matter to it.
    pub(super) fn wake_producer(&mut self, id: NodeId) {
        if self.nodes.get(id).is_some_and(|node| !matches!(node.state, State::Scope(_) | State::Finished { .. })) {
            self.wake(id);
        }
    }

    pub(super) fn run_node(&mut self, id: NodeId) {
        let Some(node) = self.nodes.get_mut(id) else { return };
        node.queued = false;
        if node.frozen {
            return self.run_frozen(id);
        }
        if self.is_wound_up(id) {
            return;
        }
        self.follow_rollbacks(id);
        let result = self.advance_node(id);
        self.check(id, result);
    }

    fn advance_node(&mut self, id: NodeId) -> Result<(), Fault> {
        match self.nodes.get(id).map(|node| &node.state) {
            Some(State::Waiting) => self.begin(id)?,
            Some(State::Builtin(_)) => self.run_builtin(id)?,
            Some(State::Command(_)) => self.run_command(id),
            Some(State::Each(_)) => self.run_each(id),
            Some(State::Holding(_)) => self.review_held(id),
            Some(State::Finished { .. }) => self.conclude(id),
            Some(State::Scope(_)) => {
                super::fetching_ahead::review_gathering(self, id);
                self.hand_off_unless_dry(id)
            }
            None => {}
        }
        Ok(())
    }

    /// Ends the run if the node failed, and that counts.
    pub(super) fn check(&mut self, id: NodeId, result: Result<(), Fault>) {
        match result {
            Ok(()) => {}
            Err(fault @ (Fault::Failed(_) | Fault::Outage(_))) => {
                self.hold(id, outcome(&self.node_name(id), fault), false)
            }
            Err(fault) => self.fail(outcome(&self.node_name(id), fault)),
        }
    }

    fn begin(&mut self, id: NodeId) -> Result<(), Fault> {
        if !(self.is_past_gate(id) || self.follows_running_command(id))
            || !self.read_blocks(id)?
            || self.holds_gate(id)
            || self.drop_foreign_checkpoints(id)
        {
            return Ok(());
        }
        if self.waits_for_readers(id) || !self.may_reach_out(id) || !self.has_its_place(id) || self.skip_if_doomed(id) {
            return Ok(());
        }
        if matches!(self.nodes[id].step().node.op, Op::Command(_)) && !self.may_prepare(id) {
            return Ok(());
        }
        let node = &self.nodes[id];
        if let Some(outcome) = self.frames[node.frame].failed.clone() {
            self.hold(id, *outcome, false);
            return Ok(());
        }
        if node.values.len() != node.blocks_ended {
            // One attempt at a command gave no status, and the next no failure. The rollback of one is on its way.
            if node.step().nondeterministic_blocks {
                return Ok(());
            }
            return Err(Fault::Failed("what it was given makes no sense: a block without its one value".into()));
        }
        if !self.ask_to_begin(id)? || !self.join_share(id) {
            return Ok(());
        }
        let (node, values) = (&self.nodes[id], self.evaluator(id));
        let plan = node.plan.clone();
        let step = &plan.steps[node.index].node;
        let args = match plan.steps[node.index].duty {
            Duty::Own | Duty::Gate | Duty::Cutoff => values.all(&step.args)?,
            Duty::Copy(wire) | Duty::Replay(wire) => match self.copy_arguments(node.frame, wire) {
                Some(args) => args,
                None => return Ok(()),
            },
        };
        self.nodes[id].charge.set(own_bytes(&args));
        for (&wire, &out) in step.outputs.iter().zip(&self.nodes[id].outs) {
            if plan.wires[wire as usize].costly {
                self.streams.begin_work(out);
            }
        }
        match &step.op {
            Op::Value => self.give_value(id, args),
            Op::Builtin { name, .. } => self.begin_builtin(id, name, args)?,
            Op::Command(command) => self.begin_command(id, command, &values)?,
            Op::Scope { body, place } => self.begin_scope(id, *body, place, args, &values)?,
            Op::If { condition, then, otherwise } => {
                let (body, branch) = if values.one(condition)?.as_bool() { (*then, 0) } else { (*otherwise, 1) };
                self.run_here(id, Scope::new(body, args), Some(branch));
            }
            Op::Each { body, width, .. } => {
                self.check_not_retired(id)?;
                self.begin_each(id, *body, values.at_least(1, "width", width)?, args);
            }
        }
        Ok(())
    }

    /// What its arguments will take is only known once they are worked out, so it asks only that the budget isn't spent.
    fn ask_to_begin(&mut self, id: NodeId) -> Result<bool, Fault> {
        let node = &self.nodes[id];
        let frames = plan::bodies(&node.step().node.op).map(|body| frame_bytes(&self.plans[&body]));
        match frames.max().filter(|_| node.is_scope()) {
            Some(bytes) => self.ask_to_expand(id, bytes),
            None if self.begins_with_look_up(id) => Ok(self.ask_to_look_up(id)),
            None => self.ask_to_keep(id, 0),
        }
    }

    /// What the expressions of a node that has begun are over.
    pub(super) fn evaluator(&self, id: NodeId) -> Evaluator {
        let node = &self.nodes[id];
        let blocks = node.values.iter().map(|decoded| &decoded.value);
        let variables = self.frames[node.frame].variables.iter().chain(blocks).cloned().collect();
        Evaluator { variables, value_bytes_max: self.limits.value_bytes_max as usize }
    }

    /// Whether all of the node's blocks have arrived.
    fn read_blocks(&mut self, id: NodeId) -> Result<bool, Fault> {
        while self.nodes[id].blocks_ended < self.nodes[id].step().node.blocks.len() {
            let reader = self.nodes[id].readers[self.nodes[id].blocks_ended];
            match self.streams.peek(reader, u64::MAX) {
                Next::Wait => return Ok(false),
                Next::Barrier => {}
                Next::End => {
                    self.nodes[id].blocks_ended += 1;
                    self.nodes[id].blocks_came_at = self.now;
                }
                Next::Pieces(pieces) => {
                    let (Piece::Data(encoded), pos) = pieces[0].clone() else { unreachable!("a block is an item") };
                    if !self.ask_to_keep(id, self.values.cost(pos.digest, &encoded))? {
                        return Ok(false);
                    }
                    self.nodes[id].values.push(self.values.decode(pos.digest, encoded));
                    self.streams.advance(reader, pos);
                }
            }
        }
        Ok(true)
    }

    fn give_value(&mut self, id: NodeId, args: Vec<Value>) {
        self.seek_inputs(id);
        if let Some(&out) = self.nodes[id].outs.first() {
            let own_path = || self.node_path(id).iter().map(u64::to_string).collect::<Vec<_>>().join(".");
            let value = args.into_iter().next().unwrap_or_else(|| Value::string(own_path()));
            self.streams.produce(out, [Piece::Data(item::to_bytes(&value))]);
        }
        self.finish(id, End::Full, Bytes::new(), Cut::new());
    }

    /// Sets the node's inputs to where its last checkpoint has them.
    pub(super) fn seek_inputs(&mut self, id: NodeId) {
        for at in self.nodes[id].step().node.blocks.len()..self.nodes[id].readers.len() {
            let node = &self.nodes[id];
            self.streams
                .seek(node.readers[at], node.checkpoints.last().map_or(Pos::START, |checkpoint| checkpoint.ins[at]));
        }
    }

    /// If what the reader took from `from` on is from a new attempt at a command, so is what the node now gives.
    pub(super) fn pass_news(&mut self, id: NodeId, reader: ReaderId, from: Pos) {
        if self.streams.take_news(reader, from) {
            (0..self.nodes[id].outs.len()).for_each(|port| self.streams.freshen(self.nodes[id].outs[port]));
        }
    }

    /// Ends the node's outputs and stops its inputs.
    pub(super) fn finish(&mut self, id: NodeId, end: End, state: Bytes, sinks: Cut) {
        self.finish_ports(id, |_| end, state, sinks);
    }

    pub(super) fn finish_ports(&mut self, id: NodeId, end: impl Fn(usize) -> End, state: Bytes, sinks: Cut) {
        let stamp = self.last_stamp(id);
        self.give_provenance(id);
        self.halt(id);
        self.release_pools(id);
        (0..self.nodes[id].outs.len()).for_each(|port| self.end_output(id, port, end(port), stamp));
        let node = &self.nodes[id];
        let is_owed = |reader| node.owed_inputs.iter().any(|&input| node.inputs()[input] == reader);
        node.readers.iter().filter(|&&reader| !is_owed(reader)).for_each(|&reader| self.streams.stop(reader));
        self.nodes[id].drop_values();
        self.nodes[id].state = State::Finished { state, sinks };
        self.conclude(id);
    }

    /// Takes a finished node's last checkpoint, if its inputs have all ended.
    fn conclude(&mut self, id: NodeId) {
        if self.nodes[id].step().contents.has(Contents::COMMAND) {
            self.note_contest_step(id);
        }
        let (count, reads_on) = (self.nodes[id].readers.len(), self.read_owed_inputs(id));
        let node = &self.nodes[id];
        let has_read = |&(wire, &reader): &(u32, &ReaderId)| {
            let is_witnessed = node.plan.wires[wire as usize].risks.has(Contents::WITNESSED);
            self.streams.finish_reading(reader) || (is_witnessed && self.streams.has_stopped(reader))
        };
        if node.done
            || (reads_on && node.checkpoints.last().is_some_and(|last| last.done))
            || plan::reads(&node.step().node).zip(&node.readers).filter(has_read).count() < count
        {
            return;
        }
        let State::Finished { state, sinks } = &node.state else { unreachable!("it has finished") };
        let saved = node.outs.iter().map(|&out| self.streams.whole(out)).collect();
        let mut checkpoint = Checkpoint {
            done: true,
            aligned: true,
            saved,
            inner: sinks.clone(),
            ..self.checkpoint_here(id, state.clone())
        };
        checkpoint.uncaught = self.uncaught_of(id);
        // A sink that was skipped has nothing to acknowledge.
        checkpoint.sink.take_if(|_| checkpoint.state.is_empty());
        self.mark_owed_inputs(id, &mut checkpoint);
        self.add_checkpoint(id, checkpoint);
        self.set_done(id, !reads_on);
        self.record_finished_attempt(id);
    }

    /// A checkpoint at the node's present positions.
    pub(super) fn checkpoint_here(&self, id: NodeId, state: Bytes) -> Checkpoint {
        let node = &self.nodes[id];
        let staging = if self.outbox.is_root() { Staging::OnRoot } else { Staging::Elsewhere };
        Checkpoint {
            ins: node.readers.iter().map(|&reader| self.streams.pos(reader)).collect(),
            outs: node.outs.iter().map(|&out| self.streams.head(out)).collect(),
            state,
            variation: Variation::new(
                node.step().nondeterministic,
                node.outs.iter().map(|&out| self.streams.marks(out)),
            ),
            sink: node.is_sink().then_some(staging),
            ..Checkpoint::default()
        }
    }

    pub(super) fn add_checkpoint(&mut self, id: NodeId, mut checkpoint: Checkpoint) {
        let steps = self.nodes.len();
        let has_firm_blocks = !self.nodes[id].step().nondeterministic_blocks || self.has_settled_blocks(id);
        let node = &mut self.nodes[id];
        // To start from the middle it would need its blocks again, and a nondeterministic one might then differ.
        checkpoint.aligned &= checkpoint.done || has_firm_blocks;
        let aligned = checkpoint.aligned;
        checkpoints::push(&mut node.checkpoints, Arc::new(checkpoint));
        let before = node.checkpoints.len().checked_sub(2).map_or(0, |at| node.checkpoints[at].progress());
        node.flushed = node.flushed.min(before);
        checkpoints::thin_in_a_crowd(&mut node.checkpoints, steps);
        self.note_dirty(id);
        if aligned {
            self.note_aligned(id);
        }
    }

    pub(super) fn set_done(&mut self, id: NodeId, done: bool) {
        let node = &mut self.nodes[id];
        if std::mem::replace(&mut node.done, done) == done {
            return;
        }
        assert!(done || !node.frozen, "a frozen step never runs again");
        // A copy or a replay holds nothing up but its group's commit.
        let (frame_id, is_standing) = (node.frame, node.index < node.plan.standing);
        if done {
            node.done_at = self.now;
            if is_standing {
                self.on_done(id);
            }
            return;
        }
        node.checkpoints.pop_if(|checkpoint| checkpoint.done);
        self.reopen_group(id);
        if !is_standing {
            return;
        }
        self.drop_spare_copies(id);
        let frame = &mut self.frames[frame_id];
        frame.unfinished += 1;
        match frame.parent {
            _ if !std::mem::take(&mut frame.done) => {}
            Parent::Scope { node, .. } => self.set_done(node, false),
            Parent::Item { node, number, .. } => self.set_item_done(node, number, None),
            Parent::Run(_) | Parent::Guest(_) => {}
        }
    }

    fn on_done(&mut self, id: NodeId) {
        let (frame, step) = (self.nodes[id].frame, self.nodes[id].step());
        let is_costly = |&wire: &u32| self.nodes[id].plan.wires[wire as usize].costly;
        let may_settle =
            step.nondeterministic && (step.contents.has(Contents::COMMAND) || step.node.outputs.iter().any(is_costly));
        // An `each` may be staying for its last items only because this still ran.
        let step_ran_commands = step.contents.has(Contents::COMMAND);
        self.review_shares(id);
        self.release_named_pools(id);
        if frame == self.main {
            self.jobs.note_news();
        }
        super::Jobs::report_if_inner(self, id);
        self.frames[frame].unfinished -= 1;
        if self.frames[frame].unfinished == 0 {
            self.review(frame);
        }
        if may_settle {
            self.consider_copies_later(frame);
        }
        if step_ran_commands {
            Keeper::review_all(self);
        }
        if self.frames[self.frames[frame].top].plan.has_gates {
            self.park_if_idle(id);
        }
        self.settle_outputs(id);
        let has_failed = self.nodes[id].checkpoints.last().is_some_and(|last| last.holds_unfinished());
        if has_failed && self.frames[frame].plan.has_gates {
            self.follow_premises(frame);
        }
    }
}
