//! Steps a built-in treatment, on this thread or in a job, and checkpoints it as it goes.

use super::memory::JOB_BYTES;
use super::node::Node;
use super::recovery::Going;
use super::sifting::Sifter;
use super::{NodeId, State};
use crate::budget::Charge;
use crate::checkpoints::{self, Checkpoint, Cut, End, Pos};
use crate::execution::Execution;
use crate::io::{Reserved, Stepped, Unstarted, Work};
use crate::plan::{Contents, Duty};
use crate::streams::{Next, Part, ReaderId, StreamId, Streams, Waiting};
use crate::{Action, Digests, Job, JobDone, Outcome, Status, Time, Wait};
use offshoot_graph::{CacheRequest, Failure, Location, Op, Piece, Shape, Type, Value, item};
use offshoot_treatment::{Cost, Failing, Fault, Hidden, Input, Memory, Output, Reads, Role, Skim, Treatment, Want};
use std::sync::Arc;
use std::time::Duration;

/// A heavy treatment takes this much on the engine's own thread in less time than a job takes to change threads.
const INLINE_BYTES_MAX: u64 = 8 << 10;
/// A step that takes this much, as to compile a pattern, is long however small its input is.
const INLINE_UNFORESEEN_BYTES_MAX: u64 = 1 << 20;
/// How many steps a node takes before others get a turn.
const STEPS_IN_A_ROW: usize = 4;
/// A slow stream checkpoints this often.
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
/// Trying a header counts towards a turn as this much data does.
const HEADER_BYTES: u64 = 256;
/// A built-in that defers files catches up this often, however many more there are.
const DEFERRED_TIME_MAX: Duration = Duration::from_secs(1);

pub(crate) struct BuiltinRun {
    /// `None` while a job has it.
    treatment: Option<Box<dyn Treatment>>,
    /// The job that is under way.
    job: Option<u64>,
    started: bool,
    /// The reader that the present step is fed from, its position before, and its position after each input.
    feeding: Option<(ReaderId, Pos, Vec<Pos>)>,
    cost: Cost,
    role: Role,
    reads: Reads,
    /// Bytes read and written: in all, and at the last checkpoint.
    moved: u64,
    checkpointed: u64,
    checkpointed_at: Time,
    /// When it checkpoints even if nothing more has come.
    idle_checkpoint_at: Option<Time>,
    /// Whether it couldn't checkpoint where the last item ended, so that later checkpoints don't replace the one before
    /// that.
    missed_barrier: bool,
    /// Whether it dropped the last reference that it came to.
    is_dropping: bool,
    sifter: Option<Box<Sifter>>,
    /// For what the treatment keeps, and of that what it can shed.
    held: Charge,
    sheddable: Charge,
    /// For the room that its job has for output.
    promised: Charge,
    /// Its place among the built-ins that may be asked to shed.
    idle_ticket: Option<u64>,
    is_shedding: bool,
    /// For its next step, while the input to that is read from the spool.
    reserved: Option<Reserved>,
    /// What its last step took without having announced it.
    unforeseen_bytes: u64,
}

impl BuiltinRun {
    pub(super) fn has_job(&self) -> bool {
        self.job.is_some()
    }

    pub(super) fn has_started(&self) -> bool {
        self.started
    }

    /// The input without which it can't go on.
    pub(super) fn awaited_input(&self) -> Option<usize> {
        if let Want::Input(port) = self.treatment.as_ref()?.wants() { Some(port) } else { None }
    }

    /// What its job waits for, if it has one.
    pub(super) fn job_wait(&self) -> Option<Wait> {
        self.job.map(|_| match self.role {
            Role::Pure => Wait::Nothing,
            Role::Source => Wait::Source,
            Role::Sink { .. } => Wait::Disk,
        })
    }
}

fn digests_of(inputs: &[Input], mut from: Pos, ends: &[Pos]) -> Digests {
    let mut digests = Digests::default();
    for (input, &end) in inputs.iter().zip(ends) {
        if let Input::Piece(piece) = input {
            digests.note(piece, from, end);
        }
        from = end;
    }
    digests
}

/// If the node digests an input for `--reuse`, and that can only miss. The command needn't wait for its end then. Other items
/// may wait for the digest of `shared` files.
fn new_input_of_look_up(node: &Node, streams: &Streams) -> Option<StreamId> {
    let step = &node.step().node;
    let input = (Hidden::of(&step.op) == Some(Hidden::Extent) && step.args.is_empty()).then(|| node.inputs()[0])?;
    Some(streams.stream_of(input)).filter(|&input| streams.head(input).provenance.is_new())
}

/// Steps that share an engine with thousands are all slow, and would checkpoint at every turn.
fn checkpoint_interval(execution: &Execution) -> Duration {
    CHECKPOINT_INTERVAL * (1 + execution.nodes.len() / checkpoints::CROWD_STEPS) as u32
}

pub(super) fn sifter_of(node: &mut Node) -> Option<&mut Sifter> {
    if let State::Builtin(run) = &mut node.state { run.sifter.as_deref_mut() } else { None }
}

/// Passes over the next files, if the node is a filter that would drop them. Says whether it did.
fn sift(execution: &mut Execution, id: NodeId, reader: ReaderId) -> bool {
    let Some(sifter) = sifter_of(&mut execution.nodes[id]) else { return false };
    let from = execution.streams.pos(reader);
    let (has_moved, tried) = sifter.pass_dropped_files(&mut execution.streams);
    execution.agenda.spend(tried * HEADER_BYTES);
    if has_moved {
        execution.pass_news(id, reader, from);
        execution.note_moved(id, HEADER_BYTES);
    }
    has_moved
}

fn puts_off_barrier(execution: &mut Execution, id: NodeId) -> bool {
    let (now, interval) = (execution.now, checkpoint_interval(execution));
    let sifter = sifter_of(&mut execution.nodes[id]);
    let Some(due) = sifter.and_then(|it| it.put_off_barrier(&execution.streams, now, interval)) else { return false };
    if execution.builtin(id).idle_checkpoint_at.replace(due) != Some(due) {
        execution.set_alarm(due, id);
    }
    true
}

impl Execution {
    fn builtin(&mut self, id: NodeId) -> &mut BuiltinRun {
        let State::Builtin(run) = &mut self.nodes[id].state else { unreachable!("it is a built-in") };
        run
    }

    pub(super) fn begin_builtin(&mut self, id: NodeId, name: &str, mut args: Vec<Value>) -> Result<(), Fault> {
        let unknown = || Fault::Failed(format!("this engine's binary has no treatment called `{name}`"));
        let start = self.registry.get(name).ok_or_else(unknown)?.clone();
        let (cost, role, reads) = (start.cost, start.role, start.reads);
        if self.nodes[id].is_sink() {
            self.on_sink_starting(id);
            self.raise_to_acknowledged(id);
        }
        self.note_if_stored_source(id);
        if name == Hidden::Fail.name() || name == Hidden::Failure.name() {
            args[0] = Value::string(self.secrets.masked(args[0].to_text()));
        } else if name == Hidden::Approval.name() {
            args[1] = Value::string(self.secrets.masked(args[1].to_text()));
            self.events.push_back(super::Event::Asking);
        }
        let is_web = || matches!(Location::parse(args[0].as_bytes()), Ok(Location::Web(_)));
        if name == "read_secret_url" || (name == "read" && is_web()) {
            self.streams.note_download(self.nodes[id].outs[0]);
        }
        let sifter = Sifter::of(self, id, &args);
        let (generation, node) = (self.outbox.new_id(), &self.nodes[id]);
        // Only what touches the world outside needs to know who it is.
        let known = cost == Cost::Blocking;
        let unstarted = Unstarted {
            start,
            plan: node.plan.clone(),
            step: node.index,
            name: if known { self.node_name(id) } else { node.step().node.label.clone() },
            // An archive is known by the place of its `untar`, and an item by that of its `_item`.
            path: if known || name == "untar" || name == Hidden::Item.name() {
                checkpoints::without_keys(&self.node_path(id))
            } else {
                Vec::new()
            },
            args,
            state: node.checkpoints.last().map(|checkpoint| checkpoint.state.clone()),
            generation,
            value_bytes_max: self.limits.value_bytes_max as usize,
            scratch: self.scratch.clone(),
        };
        let (treatment, job, feeding, checkpointed_at) = (None, None, None, self.now);
        let run = BuiltinRun {
            treatment,
            job,
            started: false,
            feeding,
            cost,
            role,
            reads,
            moved: 0,
            checkpointed: 0,
            checkpointed_at,
            idle_checkpoint_at: None,
            missed_barrier: false,
            is_dropping: false,
            sifter,
            held: self.budget.held.charge(0),
            sheddable: self.budget.sheddable.charge(0),
            promised: self.budget.promised.charge(0),
            idle_ticket: None,
            is_shedding: false,
            reserved: None,
            unforeseen_bytes: 0,
        };
        self.nodes[id].state = State::Builtin(Box::new(run));
        self.perform(id, Work::Start(Box::new(unstarted)), cost != Cost::Blocking, self.reserve(0, 0))?;
        self.run_builtin(id)
    }

    pub(super) fn run_builtin(&mut self, id: NodeId) -> Result<(), Fault> {
        self.checkpoint_if_idle(id);
        for _ in 0..STEPS_IN_A_ROW {
            if !matches!(self.nodes[id].state, State::Builtin(_)) || !self.step_builtin(id)? {
                return Ok(());
            }
        }
        self.wake(id);
        Ok(())
    }

    /// Takes one step if it can, and says whether it might take another at once.
    fn step_builtin(&mut self, id: NodeId) -> Result<bool, Fault> {
        let (out, is_sink) = (self.nodes[id].outs[0], self.nodes[id].is_sink());
        let run = self.builtin(id);
        let reserved = run.reserved.take();
        let (wants, started, cost, moved) =
            (run.treatment.as_ref().map(|it| it.wants()), run.started, run.cost, run.moved);
        if wants == Some(Want::Nothing) {
            self.finish_builtin(id);
            return Ok(false);
        }
        // While a `try` waits to hear from it, it goes on: how far it got before its readers stopped is down to timing.
        if started
            && !is_sink
            && self.nodes[id].outs.iter().all(|&out| self.streams.is_unwanted(out))
            && !self.gives_risky_block(id)
        {
            let end = if self.nodes[id].step().duty == Duty::Cutoff { End::Full } else { End::Short };
            self.finish(id, end, Default::default(), Cut::new());
            return Ok(false);
        }
        let Some(wants) = wants else { return Ok(false) };
        if let Some(input) = new_input_of_look_up(&self.nodes[id], &self.streams) {
            self.streams.set_eager(input, false);
            self.streams.produce(out, [Piece::Data(item::to_bytes(&Value::string(CacheRequest::NEW_INPUT)))]);
            self.finish(id, End::Full, Default::default(), Cut::new());
            return Ok(false);
        }
        if self.is_ahead_of_commit(id) {
            return Ok(false);
        }
        let mut room = self.streams.room(out);
        let mut small = moved < INLINE_BYTES_MAX;
        let reserved = if reserved.is_some() { reserved } else { self.reserve_step(id, wants, room)? };
        let Some(reserved) = reserved else { return Ok(false) };
        let mut digests = Digests::default();
        let inputs = match wants {
            Want::Input(port) if self.should_catch_up(id, port) => {
                // So that a checkpoint follows.
                self.builtin(id).checkpointed_at = Time::ZERO;
                vec![Input::Room]
            }
            Want::Input(port) => {
                let reader = self.nodes[id].inputs()[port];
                if self.streams.is_download(self.streams.stream_of(reader)) {
                    self.streams.note_download(out);
                }
                if sift(self, id, reader) || self.skim(id, reader, room) {
                    return Ok(true);
                }
                let from = self.streams.pos(reader);
                let (inputs, ends): (Vec<Input>, Vec<Pos>) = match self.peek_input(id, reader, room) {
                    Next::Wait => {
                        // Or its page could be gone again by the time that its turn had come.
                        let is_loading = self.streams.waiting(reader) == Waiting::Disk;
                        self.builtin(id).reserved = is_loading.then_some(reserved);
                        return Ok(false);
                    }
                    Next::Barrier => return Ok(puts_off_barrier(self, id) || self.checkpoint_at_barrier(id, reader)),
                    Next::End if self.is_cut_short(id, reader) => {
                        self.pass_news(id, reader, from);
                        self.give_failure(id, self.streams.pos(reader).end);
                        return Ok(true);
                    }
                    Next::End => (vec![Input::End], vec![self.streams.pos(reader)]),
                    Next::Pieces(mut pieces) => {
                        // Only between two files can it catch up, have a state, or pass over a file whose data is lost.
                        let may_meet_holes = self.streams.has_references(self.streams.stream_of(reader));
                        if (self.deferred_files(id).is_some() || may_meet_holes && self.builtin(id).sifter.is_some())
                            && let Some(last) = pieces.iter().rposition(|(piece, _)| *piece == Piece::FileEnd)
                        {
                            pieces.truncate(last + 1);
                        }
                        pieces.into_iter().map(|(piece, pos)| (Input::Piece(piece), pos)).unzip()
                    }
                };
                let to = ends[ends.len() - 1];
                small = to.offset - from.offset <= INLINE_BYTES_MAX && (small || !to.ended());
                // A rollback of anything that the step is given must reach it.
                self.streams.advance_pinned(reader, to);
                self.pass_news(id, reader, from);
                if self.builtin(id).reads != Reads::All {
                    digests = digests_of(&inputs, from, &ends);
                }
                self.builtin(id).feeding = Some((reader, from, ends));
                if cost == Cost::Light && inputs.len() == 1 {
                    // It will be taken at once, so the treatment may as well own it, and work in place.
                    self.streams.release(reader, to);
                }
                inputs
            }
            _ if room == 0 => return Ok(false),
            _ => vec![Input::Room],
        };
        let small = small && self.builtin(id).unforeseen_bytes < INLINE_UNFORESEEN_BYTES_MAX;
        let inline = cost == Cost::Light || (cost == Cost::Heavy && small);
        if inline && cost == Cost::Heavy {
            room = room.min(INLINE_BYTES_MAX);
        } else if !inline && wants == Want::Room {
            room = room.min(self.budget.room_for_job().max(self.limits.window_bytes_min));
            self.builtin(id).promised.set(room);
        }
        let treatment = self.take_treatment(id);
        self.perform(id, Work::Step { treatment, inputs, room: room.max(1) as usize, digests }, inline, reserved)?;
        Ok(inline)
    }

    fn deferred_files(&mut self, id: NodeId) -> Option<bool> {
        self.builtin(id).treatment.as_ref()?.has_deferred_files()
    }

    /// Files don't wait for others that may be long in coming.
    fn should_catch_up(&mut self, id: NodeId, port: usize) -> bool {
        let reader = self.nodes[id].inputs()[port];
        let unread =
            self.streams.head(self.streams.stream_of(reader)).offset.saturating_sub(self.streams.pos(reader).offset);
        let is_overdue = self.builtin(id).checkpointed_at + DEFERRED_TIME_MAX <= self.now;
        let is_more_at_hand = unread >= self.limits.chunk_bytes_max || self.streams.has_later_stop_for(reader);
        self.deferred_files(id) == Some(true) && (!is_more_at_hand || is_overdue)
    }

    /// The memory for the next step, or `None` if it must wait for that.
    fn reserve_step(&mut self, id: NodeId, wants: Want, room: u64) -> Result<Option<Reserved>, Fault> {
        let Some(input_bytes) = self.next_input_bytes(id, wants, room) else { return Ok(Some(self.reserve(0, 0))) };
        let evaluates = matches!(&self.nodes[id].step().node.op, Op::Builtin { lambdas, .. } if !lambdas.is_empty());
        let run = self.builtin(id);
        let memory = run.treatment.as_ref().expect("it isn't in a job").memory(input_bytes as usize);
        let (growth, mut working) = (memory.growth as u64, memory.working as u64 + run.unforeseen_bytes);
        if run.role == Role::Pure && run.cost != Cost::Light {
            working += JOB_BYTES;
        }
        let may_overfill = (evaluates || memory.working > 0) && run.role == Role::Pure && self.are_streams_overfull();
        if (growth > 0 || may_overfill) && !self.ask_to_keep(id, growth)? {
            return Ok(None);
        }
        if working > 0 && !self.ask_to_step(id, growth + working) {
            return Ok(None);
        }
        Ok(Some(self.reserve(growth, working)))
    }

    fn reserve(&self, growth: u64, working: u64) -> Reserved {
        [
            (growth > 0).then(|| self.budget.held.charge(growth)),
            (working > 0).then(|| self.budget.working.charge(working)),
        ]
    }

    /// About how much the next step will be given, if there can be one now.
    fn next_input_bytes(&self, id: NodeId, wants: Want, room: u64) -> Option<u64> {
        let Want::Input(port) = wants else { return (room > 0).then_some(0) };
        let reader = self.nodes[id].inputs()[port];
        let head = self.streams.head(self.streams.stream_of(reader));
        match (head.offset.saturating_sub(self.streams.pos(reader).offset), self.batch_bytes(id, room)) {
            (0, _) => head.ended().then_some(0),
            (_, 0) => None,
            (unread, batch) => Some(unread.min(batch)),
        }
    }

    fn take_treatment(&mut self, id: NodeId) -> Box<dyn Treatment> {
        if let Some(ticket) = self.builtin(id).idle_ticket.take() {
            self.waiters.remove_idle(ticket);
        }
        self.builtin(id).treatment.take().expect("it isn't in a job")
    }

    fn put_treatment_back(&mut self, id: NodeId, treatment: Box<dyn Treatment>) {
        let Memory { held, sheddable, .. } = treatment.memory(0);
        let is_worth_shedding = sheddable as u64 > self.limits.window_bytes_min && !self.builtin(id).is_shedding;
        let idle_ticket = is_worth_shedding.then(|| self.waiters.add_idle(id));
        let run = self.builtin(id);
        let sheddable_now = if is_worth_shedding { sheddable } else { 0 };
        run.promised.set(0);
        run.held.set((held + sheddable - sheddable_now) as u64);
        run.sheddable.set(sheddable_now as u64);
        (run.treatment, run.idle_ticket) = (Some(treatment), idle_ticket);
    }

    /// Has an idle built-in free what it can.
    pub(super) fn shed(&mut self, id: NodeId) {
        let (treatment, scratch) = (self.take_treatment(id), self.scratch.clone());
        let run = self.builtin(id);
        let bytes = run.sheddable.bytes();
        run.sheddable.set(0);
        // Its steps may use the disk from now on.
        (run.is_shedding, run.cost) = (true, Cost::Blocking);
        self.start_job(id, Work::Shed { treatment, scratch }, self.reserve(0, bytes));
    }

    pub(super) fn halt_builtin(&mut self, run: &BuiltinRun) {
        run.idle_ticket.into_iter().for_each(|ticket| self.waiters.remove_idle(ticket));
    }

    /// Whether it holds a sink's end back for its `after`. Only a group's last cut includes such a step.
    fn is_until(&self, id: NodeId) -> bool {
        Hidden::of(&self.nodes[id].step().node.op) == Some(Hidden::Until)
    }

    /// A block that could fail is always computed.
    fn gives_risky_block(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let risks = node.plan.wires[node.step().node.outputs[0] as usize].risks;
        self.streams.is_block(node.outs[0]) && risks.has(Contents::REJECTS)
    }

    fn finish_builtin(&mut self, id: NodeId) {
        self.note_digested(id);
        super::delays::tell_if_approval(self, id);
        let is_sink = self.nodes[id].is_sink();
        let treatment = self.builtin(id).treatment.as_ref().expect("it isn't in a job");
        match treatment.failing() {
            None => {
                let state = is_sink.then(|| treatment.save()).flatten();
                let end = self.nodes[id].inputs().first().map(|&reader| self.streams.pos(reader).end);
                let replayed = self.replayed(id).map(|ending| ending.pos.end);
                let end = end.filter(|end| is_sink && end.is_failure()).or(replayed).unwrap_or(End::Full);
                self.finish(id, end, state.unwrap_or_default().into(), Cut::new());
            }
            Some(Failing::Caught { level }) => self.skip(id, End::Caught(level)),
            Some(Failing::Uncaught(why)) => self.fail_step(id, Failure::new(&self.node_name(id), &why, None), false),
            Some(Failing::Own(why)) if self.nodes[id].outs.len() == 1 => {
                let in_stream = !self.streams.is_block(self.nodes[id].outs[0]);
                self.hold(id, Outcome::of(&self.node_name(id), Status::Failed, &why), in_stream);
            }
            Some(Failing::Own(why)) => {
                let why = self.secrets.masked(why);
                let failure = Failure::new(&self.node_name(id), &why, None).to_value();
                let stamp = self.last_stamp(id);
                self.streams.mark(self.nodes[id].outs[1], stamp);
                self.streams.produce(self.nodes[id].outs[1], [Piece::Data(item::to_bytes(&failure))]);
                self.finish_ports(id, |port| [End::Caught(0), End::Full][port], Default::default(), Cut::new());
            }
        }
    }

    /// A live sink may have shown some of a caught stream already. It shows all of it, so that timing doesn't matter.
    /// If that is nothing, an old file stays.
    fn is_cut_short(&mut self, id: NodeId, reader: ReaderId) -> bool {
        match self.streams.pos(reader).end {
            End::Caught(_) | End::Refused if self.nodes[id].plan.is_copier => false,
            End::Caught(_) => {
                self.builtin(id).role != Role::Sink { live: true } || self.streams.pos(reader).offset == 0
            }
            end => end.is_failure(),
        }
    }

    /// The input that it wants has ended in a failure.
    fn give_failure(&mut self, id: NodeId, end: End) {
        if self.is_until(id) {
            // Or a sink that shows what came before a failure would show it.
            self.streams.roll_back(self.nodes[id].outs[0], Pos::START);
        }
        let (treatment, mut out) = (self.builtin(id).treatment.as_mut().expect("it isn't in a job"), Output::new(1));
        match end {
            End::Caught(level) if treatment.take_failure(level, &mut out) => {
                self.stamp_output(id);
                self.streams.produce(self.nodes[id].outs[0], out.pieces)
            }
            _ => self.skip(id, end),
        }
    }

    /// How much input to take, given the room for output.
    fn batch_bytes(&self, id: NodeId, room: u64) -> u64 {
        // What gives only a block can take all that has arrived.
        if self.streams.is_block(self.nodes[id].outs[0]) { 4 * self.limits.chunk_bytes_max } else { room }
    }

    fn perform(&mut self, id: NodeId, work: Work, inline: bool, reserved: Reserved) -> Result<(), Fault> {
        if inline {
            return self.take_result(id, work.run());
        }
        self.start_job(id, work, reserved);
        Ok(())
    }

    fn start_job(&mut self, id: NodeId, work: Work, reserved: Reserved) {
        let job = self.outbox.new_id();
        self.builtin(id).job = Some(job);
        self.outbox.act(Action::Run(Job { node: id, id: job, work, reserved }));
    }

    pub fn on_job_done(&mut self, done: JobDone) {
        let id = done.node;
        // A rollback that came meanwhile voids the job, and whatever fault it met.
        if self.nodes.contains_key(id) {
            self.follow_rollbacks(id);
        }
        if let Some(State::Builtin(run)) = self.nodes.get_mut(id).map(|node| &mut node.state)
            && run.job.take_if(|&mut job| job == done.id).is_some()
        {
            if matches!(done.result, Err(Fault::OnlyOnRoot)) && self.send_to_root(id) {
                return;
            }
            let result = self.take_result(id, done.result);
            self.check(id, result);
            self.wake(id);
        } else if let (Ok(stepped), true) = (done.result, self.has_main()) {
            // It may have been taken back while it started.
            stepped.treatment.on_abandoned().into_iter().for_each(|tell| tell());
        }
    }

    fn take_result(&mut self, id: NodeId, result: Result<Stepped, Fault>) -> Result<(), Fault> {
        let stages =
            || self.nodes[id].is_sink() || Hidden::of(&self.nodes[id].step().node.op).is_some_and(Hidden::stages);
        let Stepped { treatment, taken, pieces, digests, unforeseen_bytes } = match result {
            Err(Fault::StaleState) if stages() && self.builtin(id).started => {
                self.streams.drop_perished(self.streams.stream_of(self.nodes[id].inputs()[0]));
                self.go_back(id, Going::ToReplay, |_| true);
                return Ok(());
            }
            Err(Fault::StaleState) => return self.try_earlier_checkpoint(id),
            result => result?,
        };
        self.put_treatment_back(id, treatment);
        let run = self.builtin(id);
        if std::mem::take(&mut run.is_shedding) {
            return Ok(());
        }
        run.unforeseen_bytes = if run.role == Role::Pure { unforeseen_bytes as u64 } else { 0 };
        if !std::mem::replace(&mut run.started, true) {
            self.on_started(id);
            return Ok(());
        }
        let mut moved: u64 = pieces.iter().map(|piece| piece.size() as u64).sum();
        if let Some((reader, from, ends)) = run.feeding.take() {
            let pos = ends[taken - 1];
            moved = moved.max(pos.offset - from.offset);
            self.streams.advance(reader, pos);
        }
        self.stamp_output(id);
        self.streams.set_digests(digests);
        self.streams.produce(self.nodes[id].outs[0], pieces);
        self.streams.set_digests(Digests::default());
        self.note_moved(id, moved);
        Ok(())
    }

    fn note_moved(&mut self, id: NodeId, moved: u64) {
        self.settle_outputs(id);
        self.has_worked = true;
        let (now, every) = (self.now, self.limits.checkpoint_every_bytes);
        let interval = checkpoint_interval(self);
        let run = self.builtin(id);
        run.moved += moved;
        let due = run.moved - run.checkpointed >= every || now >= run.checkpointed_at + interval;
        if due || run.role == (Role::Sink { live: true }) {
            self.checkpoint_builtin(id, false);
        } else if run.idle_checkpoint_at.is_none() && (self.holds_source_back(id) || self.holds_files_back(id)) {
            self.builtin(id).idle_checkpoint_at = Some(now + interval);
            self.set_alarm(now + interval, id);
        }
    }

    /// Whether it is a sink whose finished files would appear with its next checkpoint.
    fn holds_files_back(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let has_files = || *self.streams.shape(self.streams.stream_of(node.inputs()[0])) == Shape::Stream(Type::File);
        node.is_sink() && !node.step().nondeterministic && has_files()
    }

    fn checkpoint_if_idle(&mut self, id: NodeId) {
        let now = self.now;
        let State::Builtin(run) = &mut self.nodes[id].state else { return };
        if run.job.is_some() || run.idle_checkpoint_at.take_if(|due| *due <= now).is_none() {
            return;
        }
        if run.sifter.as_ref().is_some_and(|sifter| sifter.owes_barrier(&self.streams)) {
            self.checkpoint_at_barrier(id, self.nodes[id].inputs()[0]);
        } else if run.moved > run.checkpointed {
            self.checkpoint_builtin(id, false);
        }
    }

    /// Passes on or drops the references that come next, if the treatment needn't see their bytes. Says whether it did.
    fn skim(&mut self, id: NodeId, reader: ReaderId, room: u64) -> bool {
        let (out, from) = (self.nodes[id].outs[0], self.streams.pos(reader));
        let reading = self.streams.passing(reader, out);
        if self.builtin(id).reads.needs_bytes() || !self.streams.may_skim(reader, reading) {
            return false;
        }
        // Each of many filters drops most of a shared stream, and a look at a reference isn't free.
        let bytes_max = self.batch_bytes(id, room).min(if self.builtin(id).is_dropping { 1 } else { u64::MAX });
        let Next::Pieces(parts) = self.streams.look(reader, bytes_max, reading) else { return false };
        let (mut at, mut wants) = (from, None);
        for (part, end) in parts.into_iter().take_while(|(part, _)| matches!(part, Part::Far(_))) {
            let treatment = self.builtin(id).treatment.as_mut().expect("it isn't in a job");
            // It may have output of its own to give first, such as the zeros of a hole.
            if *wants.get_or_insert(treatment.wants()) != treatment.wants() {
                break;
            }
            let skim = if part.is_parcel() { treatment.skim_files() } else { treatment.skim(end.offset - at.offset) };
            let Some(skim) = skim else { break };
            let is_dropping = skim == Skim::Drop && !part.is_parcel();
            let end = if is_dropping { self.streams.end_of_references(reader, end) } else { end };
            self.builtin(id).is_dropping = is_dropping;
            self.streams.advance(reader, end);
            self.pass_news(id, reader, at);
            if skim == Skim::Pass {
                self.stamp_output(id);
                self.streams.forward(out, at, [(part, end)]);
            }
            at = end;
            if is_dropping {
                break;
            }
        }
        if at != from {
            self.note_moved(id, at.offset - from.offset);
        }
        at != from
    }

    fn peek_input(&mut self, id: NodeId, reader: ReaderId, room: u64) -> Next {
        let bytes_max = self.batch_bytes(id, room);
        // One of many filters would fetch the files of the others.
        let reads_ahead = self.builtin(id).sifter.is_none() && self.streams.is_opened(self.streams.stream_of(reader));
        if let Some(wanted) = self.builtin(id).treatment.as_ref().and_then(|it| it.input_bytes_wanted()) {
            self.streams.peek_little(reader, bytes_max.min(wanted as u64))
        } else if self.builtin(id).reads.needs_bytes() || reads_ahead {
            self.streams.peek(reader, bytes_max)
        } else {
            self.streams.peek_headers(reader, bytes_max)
        }
    }

    /// A step that has no checkpoint where an item ends goes further back when the next item is lost. Without their
    /// output at hand, the earlier items would then run again. So its inputs are retained from where it stands, which
    /// is a checkpoint.
    fn keep_items_from_here(&mut self, id: NodeId) {
        let run = self.builtin(id);
        let saves_between_items = run.treatment.as_ref().is_some_and(|treatment| treatment.saves_between_items());
        if run.missed_barrier || saves_between_items || run.sifter.is_some() {
            return;
        }
        let node = &self.nodes[id];
        for (&wire, &reader) in node.step().node.inputs.iter().zip(node.inputs()) {
            let offset = node.plan.wires[wire as usize].itemised.then_some(self.streams.pos(reader).offset);
            self.streams.set_rereads_from(reader, offset);
        }
    }

    fn on_started(&mut self, id: NodeId) {
        self.seek_inputs(id);
        self.keep_items_from_here(id);
        if matches!(Hidden::of(&self.nodes[id].step().node.op), Some(Hidden::Digest | Hidden::Extent)) {
            // Its other reader waits for the digest, so there is no need to find that out from a stall.
            self.streams.set_eager(self.streams.stream_of(self.nodes[id].inputs()[0]), true);
        }
        let on_abandoned = self.builtin(id).treatment.as_ref().and_then(|it| it.on_abandoned());
        if self.nodes[id].is_sink() && self.on_sink_started(id, on_abandoned) {
            // The sink has checked its staged data against its last checkpoint alone.
            let checkpoints = &mut self.nodes[id].checkpoints;
            checkpoints.iter_mut().rev().skip(1).for_each(|checkpoint| Arc::make_mut(checkpoint).aligned = false);
            self.note_aligned(id);
        }
    }

    fn try_earlier_checkpoint(&mut self, id: NodeId) -> Result<(), Fault> {
        let stale = self.nodes[id].checkpoints.last().ok_or(Fault::StaleState)?.progress();
        if self.nodes[id].is_sink() && self.acknowledged(id).is_some_and(|committed| committed.progress() >= stale) {
            return Err(Fault::StaleState);
        }
        self.go_back(id, Going::ToReplay, |checkpoint| checkpoint.progress() < stale);
        Ok(())
    }

    fn is_revocable_output(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        node.plan.wires[node.step().node.outputs[0] as usize].risks.has(Contents::REVOCABLE)
    }

    /// Checkpoints where an item of an `each` ended, and passes the barrier on.
    fn checkpoint_at_barrier(&mut self, id: NodeId, reader: ReaderId) -> bool {
        self.builtin(id).missed_barrier = false;
        let is_firm = self.streams.is_firm(reader);
        if !is_firm {
            self.hurry_if_awaited(id, reader);
        }
        if self.is_until(id) {
            self.checkpoint_builtin(id, false);
            return true;
        }
        let has_checkpoint = self.checkpoint_builtin(id, true);
        self.builtin(id).missed_barrier = !has_checkpoint;
        sifter_of(&mut self.nodes[id]).into_iter().for_each(|sifter| sifter.note_barrier(&self.streams, self.now));
        // A failure downstream may wait for the barrier, and an endless stream has no end to take its place.
        if has_checkpoint || (self.holds_source_back(id) && self.is_revocable_output(id)) {
            self.streams.checkpoint_barrier(self.nodes[id].outs[0], is_firm);
        }
        true
    }

    fn checkpoint_builtin(&mut self, id: NodeId, at_barrier: bool) -> bool {
        let now = self.now;
        let run = self.builtin(id);
        let treatment = run.treatment.as_ref().filter(|treatment| treatment.wants() != Want::Nothing);
        let Some(state) = treatment.and_then(|treatment| treatment.save()) else { return false };
        let is_sink = matches!(run.role, Role::Sink { .. });
        if state.len() > checkpoints::STATE_BYTES_MAX && !is_sink {
            run.checkpointed = run.moved;
            return false;
        }
        let bytes = run.moved - std::mem::replace(&mut run.checkpointed, run.moved);
        run.checkpointed_at = now;
        let aligned = at_barrier || (is_sink && !self.nodes[id].step().nondeterministic);
        let checkpoint = Checkpoint { aligned, ..self.checkpoint_here(id, state.into()) };
        self.add_checkpoint(id, checkpoint);
        self.note_progress(bytes);
        self.keep_items_from_here(id);
        true
    }
}
