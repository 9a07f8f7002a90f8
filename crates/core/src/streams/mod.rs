//! Connections, and the memory and spool that hold their data. Nothing here knows what produces or reads them.
//!
//! A *pipe* is one connection as one engine sees it: a producer, the data held, and readers. The producer is a local
//! step or, if the pipe is *inbound*, another engine. A reader is a local step or a *slot* that serves another engine.
//! Nothing else differs between a local connection and one that crosses a cut.
//!
//! - A reader says where it is by offset and digest, and gets nothing until that is checked against the data.
//! - A reader that wants data which is no longer held *rewinds* the producer to a mark.
//! - When tainted data is made anew it is *retracted*: readers that are past that point go back to a mark.

mod buffer;
mod pipe;
mod reading;
mod receiving;
mod repair;
mod routing;
mod sending;
mod spool;
mod stalls;
mod validation;
mod windows;

pub(crate) use pipe::{Remaking, Waiting};
pub(crate) use reading::Next;
pub(crate) use stalls::Diagnosis;

use crate::checkpoints::{End, Ending, Pos};
use crate::outbox::Outbox;
use crate::plan::Wire;
use crate::{Action, Limits, Peer, Settings, Time};
use offshoot_graph::{FileForm, Piece, Shape};
use pipe::{Check, Mode, Pipe, Reader};
use receiving::Inbound;
use slotmap::SlotMap;
use spool::Spool;
use std::collections::{BTreeMap, VecDeque};
use windows::Usage;

slotmap::new_key_type! {
    pub(crate) struct PipeId;
    pub(crate) struct ReaderId;
}

/// What the pipes' producers and readers must hear. A pipe or a reader may be gone by the time that they do.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// [`Streams::serve`] has something to look at.
    Due(PipeId),
    Readable(ReaderId),
    /// The producer may have more room, or fewer readers.
    Writable(PipeId),
    /// The reader's step must go back, as far as [`Streams::retraction`] says.
    Retracted(ReaderId),
    /// A reader needs the local producer's data again from this offset.
    Missing(PipeId, u64),
    /// A reader needs data from a producer that had finished on another engine.
    SourceNeeded(PipeId),
    /// The consumers of the pipe's slots may have to be told where it is.
    Unannounced(PipeId),
    /// The slot's pipe has ended, so its consumer may have all of it.
    Delivering(ReaderId),
    /// A repeatable producer gave other data than before.
    Diverged(PipeId),
    /// The spool dropped data that can't be made again.
    Overflowed(PipeId),
    Refused(Peer, &'static str),
}

/// The hand-offs of this engine that wait for an engine.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    pub pending: u64,
    /// Whether they are more than those at work, or very many.
    pub is_mostly_waiting: bool,
}

pub(crate) struct Streams {
    limits: Limits,
    /// Whether data may go round this engine.
    direct: bool,
    /// The longest that a run waits for an engine.
    engine_deadline: Time,
    now: Time,
    outbox: Outbox,
    events: VecDeque<Event>,
    pipes: SlotMap<PipeId, Pipe>,
    readers: SlotMap<ReaderId, Reader>,
    slots: BTreeMap<u64, ReaderId>,
    /// The inbound pipe that each open channel fills.
    channels: BTreeMap<u64, PipeId>,
    /// Pipes that were full when last asked, and when to look at them again.
    blocked: Vec<PipeId>,
    stall_review: Option<Time>,
    backlog: Backlog,
    usage: Usage,
    spool: Spool,
    produced_bytes: u64,
    /// The most that one of its pipes has carried again.
    redone_bytes: u64,
}

impl Streams {
    pub fn new(outbox: Outbox, settings: &Settings, now: Time) -> Self {
        Self {
            limits: settings.limits.clone(),
            direct: settings.direct,
            engine_deadline: settings.policy.deadline,
            now,
            outbox,
            events: VecDeque::new(),
            pipes: SlotMap::default(),
            readers: SlotMap::default(),
            slots: BTreeMap::new(),
            channels: BTreeMap::new(),
            blocked: Vec::new(),
            stall_review: None,
            backlog: Backlog::default(),
            usage: Usage::default(),
            spool: Spool::default(),
            produced_bytes: 0,
            redone_bytes: 0,
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    pub fn set_backlog(&mut self, backlog: Backlog) {
        self.backlog = backlog;
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.poll()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.stall_review
    }

    /// How much its pipes have been given since this was last asked.
    pub fn take_produced_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.produced_bytes)
    }

    pub fn redone_bytes(&self) -> u64 {
        self.redone_bytes
    }

    /// Stream data in memory, without its overhead.
    pub fn payload_bytes(&self) -> u64 {
        self.pipes.values().map(|pipe| pipe.buffer.payload_bytes()).sum()
    }

    /// What it holds in memory, and in the spool.
    pub fn held_bytes(&self) -> (u64, u64) {
        (self.usage.memory, self.spool.bytes)
    }

    pub fn add_pipe(&mut self, wire: &Wire) -> PipeId {
        self.pipes.insert(Pipe::new(wire, self.first_window()))
    }

    /// Takes on what a graph says of the pipe. Nested graphs share their outer graph's pipes.
    pub fn describe(&mut self, id: PipeId, wire: &Wire) {
        self.pipes[id].describe(wire);
    }

    pub fn contains(&self, id: PipeId) -> bool {
        self.pipes.contains_key(id)
    }

    /// After all that has been produced.
    pub fn head(&self, id: PipeId) -> Pos {
        self.pipes[id].head
    }

    pub fn shape(&self, id: PipeId) -> &Shape {
        &self.pipes[id].shape
    }

    pub fn file_form(&self, id: PipeId) -> FileForm {
        self.pipes[id].file_form
    }

    pub fn is_block(&self, id: PipeId) -> bool {
        self.pipes[id].is_block()
    }

    pub fn is_tainted(&self, id: PipeId) -> bool {
        self.pipes[id].tainted
    }

    pub fn is_inbound(&self, id: PipeId) -> bool {
        self.pipes[id].inbound.is_some()
    }

    pub fn set_remaking(&mut self, id: PipeId, remaking: Remaking) {
        self.pipes[id].remaking = remaking;
    }

    /// Says whether to keep what has been read.
    pub fn set_retained(&mut self, id: PipeId, retained: bool) {
        self.pipes[id].retained = retained;
        self.touch(id);
    }

    /// Says whether the producer should run ahead into the spool.
    pub fn set_eager(&mut self, id: PipeId, eager: bool) {
        self.pipes[id].eager = eager;
    }

    /// Adds a boundary that an earlier attempt put there.
    pub fn restore_boundary(&mut self, id: PipeId, pos: Pos) {
        self.pipes[id].add_boundary(pos);
    }

    /// Its readers must be gone.
    pub fn remove_pipe(&mut self, id: PipeId) {
        self.make_local(id);
        self.restart_at(id, Pos::START);
        self.usage.replace(self.pipes[id].usage, Usage::default());
        self.pipes.remove(id);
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
    fn touch(&mut self, id: PipeId) {
        if let Some(pipe) = self.pipes.get_mut(id).filter(|pipe| !pipe.queued) {
            pipe.queued = true;
            self.events.push_back(Event::Due(id));
        }
    }

    pub fn produce(&mut self, id: PipeId, pieces: impl IntoIterator<Item = Piece>) {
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
        self.redone_bytes = self.redone_bytes.max(pipe.redone);
        self.produced_bytes += pipe.head.offset - before;
        self.account(id);
        self.touch(id);
    }

    pub fn end_pipe(&mut self, id: PipeId, end: End) {
        let pipe = &mut self.pipes[id];
        (pipe.head.end, pipe.presumed) = (end, false);
        pipe.produced = pipe.produced.max(pipe.head.rank());
        self.touch(id);
    }

    pub fn mark_boundary(&mut self, id: PipeId) {
        let pipe = &mut self.pipes[id];
        if pipe.tainted {
            pipe.add_boundary(pipe.head);
            self.touch(id);
        }
    }

    /// All of the pipe, if it is complete and small.
    pub fn whole(&self, id: PipeId) -> Option<Vec<Piece>> {
        let pipe = &self.pipes[id];
        let small = pipe.head.end.is_final() && pipe.head.offset <= self.limits.whole_bytes_max;
        small.then(|| pipe.buffer.whole(pipe.head.offset))?
    }

    /// Makes the pipe end as a finished producer says that it did.
    pub fn adopt_ending(&mut self, id: PipeId, ending: Ending) {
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
    pub fn serve(&mut self, id: PipeId) {
        let Some(pipe) = self.pipes.get_mut(id) else { return };
        pipe.queued = false;
        if !self.is_bypassed(id) {
            self.pull(id);
            self.check_readers(id);
            self.remake_missing(id);
            for at in 0..self.pipes[id].readers.len() {
                self.serve_reader(self.pipes[id].readers[at]);
            }
            self.trim(id);
            self.grant_credit(id);
        }
        self.account(id);
        self.watch_slots(id);
        if !self.is_inbound(id) {
            self.events.push_back(Event::Writable(id));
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
        if has_news {
            self.events.push_back(Event::Readable(id));
        }
    }
}
