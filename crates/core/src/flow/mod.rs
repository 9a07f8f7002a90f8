//! Connections. A *pipe* is one connection as one engine sees it: a producer, the data held, and readers.
//!
//! The producer is a local step or, if the pipe is *inbound*, another engine. A reader is a local step or a *slot*
//! that serves another engine. Nothing else differs between a local connection and one that crosses a cut.
//!
//! - A reader says where it is by offset and digest, and gets nothing until that is checked against the data.
//! - A reader that wants data which is no longer held *rewinds* the producer to a mark.
//! - When tainted data is made anew it is *retracted*: readers that are past that point go back to a mark.

mod buffer;
mod reading;
mod receiving;
mod repair;
mod routing;
mod screening;
mod sending;
mod spool;
mod stalls;
mod windows;

pub(crate) use reading::Next;
pub(crate) use receiving::Inbound;
pub(crate) use routing::Port;
pub(crate) use sending::Slot;
pub(crate) use spool::Spool;
pub(crate) use stalls::Stall;
pub(crate) use windows::Usage;

use crate::agenda::Task;
use crate::marks::{End, Ending, Pos};
use crate::plan::Wire;
use crate::run::{FrameId, NodeId};
use crate::{Engine, Time};
use buffer::Buffer;
use offshoot_graph::{Piece, Shape, Type};
use std::collections::VecDeque;

slotmap::new_key_type! {
    pub(crate) struct PipeId;
    pub(crate) struct ReaderId;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Producer {
    /// An output of a step.
    Node(NodeId),
    /// An input of a graph that was handed to this engine.
    Port(FrameId, u32),
    /// The body of a file that is this item of an `each`.
    Item(NodeId, u64),
}

#[derive(Debug)]
pub(crate) struct Pipe {
    pub producer: Producer,
    pub inbound: Option<Box<Inbound>>,
    pub readers: Vec<ReaderId>,
    /// After all that has been produced.
    pub head: Pos,
    /// Whether `head` is only what a reader claims, until the producer on another engine confirms it.
    presumed: bool,
    buffer: Buffer,
    /// Where items of an `each` ended, in order: readers mark there, so that their marks line up.
    boundaries: VecDeque<Pos>,
    pub block: bool,
    /// Whether its data can be cut anywhere.
    raw: bool,
    pub tainted: bool,
    pub file_form: offshoot_graph::FileForm,
    costly: bool,
    pub retained: bool,
    direct: bool,
    /// Whether its producer should run ahead into the spool.
    pub eager: bool,
    /// The window that it would like.
    window: u64,
    /// Where the latest retraction was: only this pipe's own readers can have seen what came after.
    fresh_from: Option<u64>,
    /// The highest rank produced since then, and the highest that any reader has taken.
    produced: u64,
    served: u64,
    /// The highest offset that it is known ever to have reached, and how much it has carried again below that.
    furthest: u64,
    redone: u64,
    /// How often a reader has had tainted data made again.
    remakes: u32,
    /// The starts of the saved pages that are in memory.
    loaded: Vec<u64>,
    /// When the last of them was read back.
    loaded_at: Time,
    /// What it adds to the engine's totals.
    usage: Usage,
    stall: Stall,
    pub queued: bool,
    pub announcing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    /// It doesn't count: others read in its place.
    Idle,
    /// It hasn't said where it starts, so everything from its pin is kept.
    Unsought,
    Active,
    /// It wants no more data. On a tainted pipe it still waits for the end, so that both ends can be compared.
    Stopped,
}

/// Whether a reader's position is known to lie in the pipe's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    Good,
    Pending,
    /// It was good, and the data is being made again.
    Again,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Waiting {
    No,
    Data,
    Disk,
}

#[derive(Debug)]
pub(crate) struct Reader {
    pub pipe: PipeId,
    /// The step to wake, unless it is a slot.
    node: Option<NodeId>,
    pub slot: Option<Box<Slot>>,
    pub mode: Mode,
    pub pos: Pos,
    /// The lowest offset that must stay in the pipe for it: behind `pos` while data is on its way.
    pub pin: u64,
    /// Its step may have to go back to here, so what it has read since is retained.
    pub rereads_from: Option<u64>,
    pub check: Check,
    pub waiting: Waiting,
    /// The step must go back to a mark at or before this offset.
    pub retracted: Option<u64>,
    /// The spool was full, so its data was dropped to let other readers on.
    abandoned: bool,
    /// From this rank on, a fresh pipe's data is news to whatever is downstream. `None` once they have been told.
    news_from: Option<u64>,
    /// The offset of the last boundary that it was told of.
    boundary: u64,
}

impl Reader {
    /// The lowest offset that it needs. A stopped reader needs only to have its position checked.
    fn needs_from(&self) -> u64 {
        if self.mode == Mode::Stopped { self.pos.offset } else { self.pin }
    }
}

impl Pipe {
    /// Takes on what a graph says of it. Nested graphs share their outer graph's pipes.
    pub fn describe(&mut self, wire: &Wire) {
        self.tainted |= wire.tainted;
        self.costly |= wire.costly;
        self.retained |= wire.retained;
        self.direct &= wire.direct;
    }

    pub fn payload_bytes(&self) -> u64 {
        self.buffer.payload_bytes()
    }

    pub fn add_boundary(&mut self, pos: Pos) {
        if self.boundaries.back().map_or(0, |last| last.offset) < pos.offset {
            self.boundaries.push_back(pos.with_end(End::NotYet));
        }
    }
}

impl Engine {
    pub(crate) fn add_pipe(&mut self, producer: Producer, wire: &Wire) -> PipeId {
        let block = matches!(wire.shape, Shape::Block(_));
        self.pipes.insert(Pipe {
            producer,
            inbound: None,
            readers: Vec::new(),
            head: Pos::START,
            presumed: false,
            buffer: Buffer::default(),
            boundaries: VecDeque::new(),
            block,
            raw: matches!(wire.shape, Shape::Stream(Type::Byte | Type::File)),
            file_form: wire.file_form,
            tainted: wire.tainted,
            costly: wire.costly,
            retained: wire.retained || block,
            direct: wire.direct,
            eager: false,
            window: self.first_window(),
            fresh_from: None,
            produced: 0,
            served: 0,
            furthest: 0,
            redone: 0,
            remakes: 0,
            loaded: Vec::new(),
            loaded_at: Time::ZERO,
            usage: Usage::default(),
            stall: Stall::default(),
            queued: false,
            announcing: false,
        })
    }

    /// Its readers must be gone.
    pub(crate) fn remove_pipe(&mut self, id: PipeId) {
        self.make_local(id);
        self.restart_at(id, Pos::START);
        self.usage.replace(self.pipes[id].usage, Usage::default());
        self.pipes.remove(id);
    }

    /// The type of an inbound pipe.
    pub(crate) fn shape_of(&self, id: PipeId) -> &Shape {
        let (plan, wire) = match self.pipes[id].producer {
            Producer::Port(frame, port) => (&self.frames[frame].plan, port),
            Producer::Node(node) => {
                let node = &self.nodes[node];
                (&node.plan, node.step().node.outputs[node.port_of(id)])
            }
            Producer::Item(..) => unreachable!("an item's body is made here"),
        };
        &plan.wires[wire as usize].shape
    }

    /// The lowest offset that the pipe keeps although it has been read.
    fn retained_from(&self, pipe: &Pipe) -> Option<u64> {
        let rereads = pipe.readers.iter().filter_map(|&reader| self.readers[reader].rereads_from);
        if pipe.retained {
            Some(0)
        } else if pipe.tainted {
            rereads.min()
        } else {
            None
        }
    }

    /// Has the pipe looked at soon.
    pub(crate) fn touch(&mut self, id: PipeId) {
        if let Some(pipe) = self.pipes.get_mut(id).filter(|pipe| !pipe.queued) {
            pipe.queued = true;
            self.agenda.push(Task::Pipe(id));
        }
    }

    pub(crate) fn produce(&mut self, id: PipeId, pieces: impl IntoIterator<Item = Piece>) {
        let pipe = &mut self.pipes[id];
        assert!(!pipe.head.ended(), "data follows the end of a connection");
        let before = pipe.head.offset;
        for piece in pieces {
            pipe.head = pipe.buffer.push(pipe.head, pipe.file_form, piece);
        }
        if pipe.head.offset == before {
            return;
        }
        pipe.redone += pipe.furthest.min(pipe.head.offset).saturating_sub(before);
        pipe.furthest = pipe.furthest.max(pipe.head.offset);
        pipe.produced = pipe.produced.max(pipe.head.rank());
        self.redone = self.redone.max(pipe.redone);
        self.agenda.spend(pipe.head.offset - before);
        self.working = true;
        self.account(id);
        self.touch(id);
    }

    pub(crate) fn end_pipe(&mut self, id: PipeId, end: End) {
        let pipe = &mut self.pipes[id];
        (pipe.head.end, pipe.presumed) = (end, false);
        pipe.produced = pipe.produced.max(pipe.head.rank());
        self.touch(id);
    }

    pub(crate) fn mark_boundary(&mut self, id: PipeId) {
        let pipe = &mut self.pipes[id];
        if pipe.tainted {
            pipe.add_boundary(pipe.head);
            self.touch(id);
        }
    }

    /// All of the pipe, if it is complete and small.
    pub(crate) fn whole(&self, id: PipeId) -> Option<Vec<Piece>> {
        let pipe = &self.pipes[id];
        let small = pipe.head.end.is_final() && pipe.head.offset <= self.settings.limits.whole_bytes_max;
        small.then(|| pipe.buffer.whole(pipe.head.offset))?
    }

    /// Makes the pipe end as a finished producer says that it did.
    pub(crate) fn adopt_ending(&mut self, id: PipeId, ending: Ending) {
        let pipe = &self.pipes[id];
        // A replay may be stopped short precisely because this engine already has all of it.
        if !pipe.tainted && pipe.head.end.is_final() && ending.pos.end == End::Short {
            return;
        }
        if pipe.head == ending.pos && (ending.pieces.is_none() || self.whole(id).is_some()) {
            return self.end_pipe(id, ending.pos.end);
        }
        self.restart_at(id, Pos::START);
        let pipe = &mut self.pipes[id];
        ending.pieces.into_iter().flatten().fold(Pos::START, |pos, piece| pipe.buffer.push(pos, pipe.file_form, piece));
        pipe.head = ending.pos;
        self.account(id);
    }

    /// Does whatever the pipe's state calls for.
    pub(crate) fn serve_pipe(&mut self, id: PipeId) {
        let Some(pipe) = self.pipes.get_mut(id) else { return };
        pipe.queued = false;
        if !self.is_bypassed(id) {
            self.pull(id);
            self.check_readers(id);
            self.remake_missing(id);
            // An item's body goes with the item, if that has to start again.
            if !self.pipes.contains_key(id) {
                return;
            }
            for at in 0..self.pipes[id].readers.len() {
                self.serve_reader(self.pipes[id].readers[at]);
            }
            self.trim(id);
            self.grant_credit(id);
        }
        self.account(id);
        self.watch_slots(id);
        if let (Producer::Node(node) | Producer::Item(node, _), None) =
            (self.pipes[id].producer, &self.pipes[id].inbound)
        {
            self.wake_producer(node);
        }
    }

    fn serve_reader(&mut self, id: ReaderId) {
        let reader = &self.readers[id];
        if reader.slot.is_some() {
            return self.send_batches(id);
        }
        let pipe = &self.pipes[reader.pipe];
        let has_news = match (reader.waiting, reader.mode) {
            (Waiting::No, _) => false,
            (Waiting::Disk, _) => true,
            (Waiting::Data, Mode::Stopped) => pipe.head.ended(),
            (Waiting::Data, _) => reader.pos != pipe.head || pipe.head.ended() || pipe.has_boundary_for(reader),
        };
        if let Some(node) = reader.node.filter(|_| has_news) {
            self.wake(node);
        }
    }
}
