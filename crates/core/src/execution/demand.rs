//! Keeps timing from deciding whether a failure counts.
//!
//! Steps run ahead of their readers, so one may fail on an item that a `take` would never have come to. Such a step
//! *holds* its failure. It counts once what would have come next is needed, and is dropped if the readers stop first.
//! What is needed follows from positions alone: it is traced from the step to whatever always runs to its end, and
//! across engines by asking. None of this is kept, since a replay comes to the same failure.

use super::fetching_ahead::awaits_as_input;
use super::{Consumer, Execution, FrameId, NodeId, Parent, Producer, State};
use crate::checkpoints::{Cut, End};
use crate::streams::{ReaderId, StreamId};
use crate::wire::Need;
use crate::{Outcome, Time};
use bytes::Bytes;
use offshoot_treatment::Hidden;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The time between looks doubles from the first to the last.
const LOOK_INTERVAL_FIRST: Duration = Duration::from_millis(1);
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(100);
/// Bounds the stack. What lies further downstream is taken to be needed.
const DEPTH_MAX: u32 = 200;

/// The nodes that wait to be needed.
#[derive(Debug, Default)]
pub(super) struct Askers {
    nodes: BTreeSet<NodeId>,
    due: Option<Time>,
    interval: Duration,
    /// Streams whose slow readers keep a question from being answered, each until a time.
    in_the_way: BTreeMap<StreamId, Time>,
}

impl Askers {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.due
    }
}

/// A failure that may not count.
#[derive(Debug)]
pub(super) struct Held {
    outcome: Outcome,
    /// Whether it only ends a stream. If not, it counts unless the item that it is in goes unneeded.
    in_stream: bool,
    /// Whether it is needed, and only waits to hear whether its input is taken back.
    is_needed: bool,
    /// Whether it is left to an `each` around the step.
    is_passed_on: bool,
}

/// One trace downstream.
pub(super) struct Trace {
    /// Whether nothing more will come without an answer, so that whatever keeps the readers from giving one must yield.
    insists: bool,
    known: BTreeMap<StreamId, Need>,
    depth: u32,
}

impl Trace {
    pub fn new(insists: bool) -> Self {
        Self { insists, known: BTreeMap::new(), depth: 0 }
    }
}

impl Need {
    pub(super) fn is_sure(self) -> bool {
        self != Self::Unsure
    }

    /// What a step that waits for an input needs of it, given that this is needed of the step. It may stop at any point.
    pub(super) fn at_most_next(self) -> Self {
        self.min(Self::Next)
    }
}

impl Execution {
    pub(super) fn hold(&mut self, id: NodeId, outcome: Outcome, in_stream: bool) {
        let recurs = self.fails_on_data_alone(id);
        let outcome = Outcome { recurs, kind: if recurs { crate::FailureKind::Own } else { outcome.kind }, ..outcome };
        let is_needed = !in_stream && !self.nodes[id].plan.is_optional;
        // Any other step that fails has read none of its inputs.
        let has_read = matches!(self.nodes[id].state, State::Builtin(_)) && self.fails_on_data_alone(id);
        let inputs = 0..self.nodes[id].inputs().len();
        let (revocable, others): (Vec<_>, Vec<_>) = inputs.partition(|&input| has_read && self.is_revocable(id, input));
        if is_needed && revocable.is_empty() {
            return self.fail_node(id, outcome);
        }
        if !in_stream && revocable.is_empty() {
            self.seek_inputs(id);
        }
        self.halt(id);
        others.into_iter().for_each(|input| self.streams.stop(self.nodes[id].inputs()[input]));
        self.nodes[id].state = State::Holding(Box::new(Held { outcome, in_stream, is_needed, is_passed_on: false }));
        self.review_held(id);
    }

    /// The failure counts, unless the item that the node is in is taken back.
    pub(super) fn fail_node(&mut self, id: NodeId, outcome: Outcome) {
        let frame = self.nodes[id].frame;
        if self.revoker_of(frame).is_some() {
            self.halt(id);
            let held = Held { outcome: outcome.clone(), in_stream: false, is_needed: true, is_passed_on: true };
            self.nodes[id].state = State::Holding(Box::new(held));
        }
        self.fail_frame(frame, outcome);
    }

    /// Stops an `each` one of whose items has failed, until it has heard out the attempt that the item came from.
    pub(super) fn hold_for_item(&mut self, id: NodeId, outcome: Outcome) {
        self.checkpoint_each(id);
        self.halt(id);
        self.release_pools(id);
        self.nodes[id].inputs()[1..].iter().for_each(|&outer| self.streams.stop(outer));
        let held = Held { outcome, in_stream: false, is_needed: true, is_passed_on: false };
        self.nodes[id].state = State::Holding(Box::new(held));
        self.review_held(id);
    }

    pub(super) fn review_held(&mut self, id: NodeId) {
        let (node, trace) = (&self.nodes[id], &mut Trace::new(true));
        let State::Holding(held) = &node.state else { unreachable!("it holds a failure") };
        let outcome = held.outcome.clone();
        let need = match held.in_stream.then(|| node.outs[0]) {
            _ if held.is_passed_on => return,
            _ if held.is_needed => Need::All,
            Some(out) if self.streams.is_unwanted(out) => return self.finish(id, End::Short, Bytes::new(), Cut::new()),
            Some(out) => self.need_of(out, trace),
            None => self.need_of_frame(node.frame, trace),
        };
        if !need.is_sure() {
            return self.ask_again(id);
        }
        if let State::Holding(held) = &mut self.nodes[id].state {
            held.is_needed = true;
        }
        let count = self.nodes[id].inputs().len();
        if (0..count).filter(|&input| self.hear_out(id, input)).count() == count {
            self.fail_node(id, outcome);
        }
    }

    /// Wakes the node soon, since nothing tells it when a step far downstream comes to need it.
    pub(super) fn ask_again(&mut self, id: NodeId) {
        let askers = &mut self.askers;
        askers.nodes.insert(id);
        askers.due.get_or_insert(self.now + askers.interval.max(LOOK_INTERVAL_FIRST));
    }

    pub(super) fn wake_askers(&mut self) {
        if self.askers.due.take_if(|due| self.now >= *due).is_some() {
            self.askers.interval = (2 * self.askers.interval).clamp(2 * LOOK_INTERVAL_FIRST, LOOK_INTERVAL_MAX);
            std::mem::take(&mut self.askers.nodes).into_iter().for_each(|id| self.wake(id));
        }
    }

    /// Something was needed, so the next question may be answered as soon.
    pub(super) fn ask_sooner(&mut self) {
        self.askers.interval = LOOK_INTERVAL_FIRST;
    }

    pub(super) fn on_asked(&mut self, stream: StreamId, insists: bool) {
        let need = self.need_of(stream, &mut Trace::new(insists));
        self.streams.answer(stream, need);
    }

    /// What is needed of a stream beyond its head.
    pub(super) fn need_of(&mut self, stream: StreamId, trace: &mut Trace) -> Need {
        if let Some(&need) = trace.known.get(&stream) {
            return need;
        }
        if trace.depth == DEPTH_MAX {
            return Need::Next;
        }
        if trace.insists && self.streams.has_reader_ahead(stream) {
            if !self.streams.is_nondeterministic(stream) {
                return Need::Next;
            }
            // It saw an earlier attempt, which may have had more to give. It must find out again what it needs.
            self.streams.freshen(stream);
        }
        trace.known.insert(stream, Need::Unsure);
        trace.depth += 1;
        let need = match (self.streams.live_readers(stream), self.producers[stream]) {
            (Some(readers), _) => readers.into_iter().map(|reader| self.need_of_reader(reader, trace)).max(),
            // A call whose result nobody reads runs to its end.
            (None, Producer::Node(node)) => Some(self.need_of_frame(self.nodes[node].frame, trace)),
            (None, _) => None,
        };
        trace.depth -= 1;
        trace.known.insert(stream, need.unwrap_or_default());
        need.unwrap_or_default()
    }

    /// A step that has no room for its outputs can't show what it needs, so they count as starving another reader.
    pub(super) fn clear_the_way(&mut self, outs: &[StreamId], trace: &Trace) {
        let askers = &mut self.askers;
        askers.in_the_way.retain(|_, until| *until > self.now);
        askers
            .in_the_way
            .extend(outs.iter().filter(|_| trace.insists).map(|&out| (out, self.now + 2 * LOOK_INTERVAL_MAX)));
    }

    pub(super) fn is_in_the_way(&self, stream: StreamId) -> bool {
        self.askers.in_the_way.get(&stream).is_some_and(|&until| until > self.now)
    }

    /// The most that is needed of any of these.
    pub(super) fn need_of_any(&mut self, streams: &[StreamId], trace: &mut Trace) -> Need {
        streams.iter().map(|&stream| self.need_of(stream, trace)).max().unwrap_or_default()
    }

    fn need_of_reader(&mut self, reader: ReaderId, trace: &mut Trace) -> Need {
        if self.streams.is_sender(reader) {
            return self.streams.ask(reader, trace.insists);
        }
        let Some(&Consumer::Node(id)) = self.consumers.get(reader) else { return Need::Unsure };
        let node = &self.nodes[id];
        let (frame, outs, is_input) = (node.frame, node.outs.clone(), node.inputs().contains(&reader));
        match &node.state {
            State::Each(_) => self.need_of_each(id, reader, trace),
            State::Builtin(run) if !node.is_sink() => {
                let waits = run.awaited_input().is_some_and(|port| node.inputs()[port] == reader);
                let hidden = Hidden::of(&node.step().node.op);
                // What reads the result of a `try` may itself wait for its `ok`, and so for this answer.
                let leaves_try = trace.insists && hidden == Some(Hidden::Recover);
                // A `try` hears out all that could fail, and what it listens to first may wait for this answer too.
                let is_next = hidden == Some(Hidden::Failures) || (waits && self.streams.is_drained(reader));
                if !is_next {
                    self.clear_the_way(&outs, trace);
                    Need::Unsure
                } else if leaves_try || self.streams.is_block(outs[0]) {
                    self.need_of_frame(frame, trace).at_most_next()
                } else {
                    self.need_of_any(&outs, trace).at_most_next()
                }
            }
            State::Builtin(_) | State::Command(_) => self.need_of_frame(frame, trace),
            State::Scope(_) if self.dry.holds(id) || awaits_as_input(self, id, reader) => {
                self.need_of_frame(frame, trace)
            }
            State::Waiting if !is_input => self.need_of_frame(frame, trace),
            State::Finished { .. } if !node.owed_inputs.is_empty() => self.need_of_frame(frame, trace),
            State::Holding(held) if held.is_needed => Need::Next,
            State::Waiting | State::Scope(_) | State::Holding(_) | State::Finished { .. } => Need::Unsure,
        }
    }

    /// Whether what always runs to its end in a frame is needed, as it is unless the frame is part of an optional item.
    pub(super) fn need_of_frame(&mut self, id: FrameId, trace: &mut Trace) -> Need {
        let placed = |frame: &FrameId| !matches!(self.frames[*frame].parent, Parent::Scope { .. });
        let frame = &self.frames[self.ancestry(id).find(placed).expect("the outermost isn't a scope's")];
        match frame.parent {
            _ if !frame.plan.is_optional => Need::All,
            Parent::Item { node, number, .. } => self.need_of_item(node, number, trace),
            _ => {
                let outs = frame.plan.outputs.iter().map(|&wire| frame.streams[wire as usize]);
                let is_open = |out: &StreamId| !self.streams.head(*out).ended() && !self.streams.is_unwanted(*out);
                let open: Vec<_> = outs.filter(is_open).collect();
                if open.is_empty() { Need::All } else { self.need_of_any(&open, trace) }
            }
        }
    }
}
