//! Connections, and the memory and spool that hold their data. Nothing here knows what produces or reads them.
//!
//! A *stream* is one connection as one engine sees it: a producer, the data held, and readers. The producer is a local
//! step or, if the stream is *inbound*, another engine. A reader is a local step or a *sender* that serves another
//! engine. Nothing else differs between a local connection and one that crosses a cut.
//!
//! - A reader says where it is by offset and digest, and gets nothing until that is checked against the data.
//! - A reader that wants data which is no longer held *rewinds* the producer to a checkpoint.
//! - When nondeterministic data is made anew it is *rolled back*: readers that are past that point go back to a checkpoint.

mod appetite;
mod buffer;
mod catalogue;
mod crowds;
mod downloads;
mod editions;
mod errands;
mod firmness;
mod fleeting;
mod large;
mod loading;
mod parcels;
mod reading;
mod receiving;
mod references;
mod repair;
mod routing;
mod sending;
mod settled;
mod shelf;
mod spares;
mod spool;
mod stalls;
mod stowing;
mod stream;
mod traces;
mod validation;
mod windows;
mod withholding;

pub(crate) use buffer::Part;
pub(crate) use catalogue::{Changes, Origin};
pub(crate) use editions::Listing;
pub(crate) use errands::Errand;
pub(crate) use reading::Next;
pub(crate) use references::Reading;
pub(crate) use shelf::{Reference, Stake};
pub(crate) use stalls::Diagnosis;
pub(crate) use stream::{Remaking, Waiting};
pub(crate) use traces::{Trace, Whereabouts};

use crate::checkpoints::{Digests, End, Ending, Marks, Pos, SPAN_BYTES_MIN, Span, Stamp};
use crate::outbox::Outbox;
use crate::plan::Wire;
use crate::{Action, Archive, Limits, Peer, Settings, Time};
use offshoot_fleet::Counted;
use offshoot_graph::{Piece, Shape};
use receiving::Inbound;
use shelf::Shelf;
use slotmap::SlotMap;
use spool::Spool;
use std::collections::{BTreeMap, VecDeque};
use stream::{Check, Mode, Reader, Stream};
use windows::Usage;

slotmap::new_key_type! {
    pub(crate) struct StreamId;
    pub(crate) struct ReaderId;
}

/// What the streams' producers and readers must hear. A stream or a reader may be gone by the time that they do.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// [`Streams::serve`] has something to look at.
    Due(StreamId),
    Readable(ReaderId),
    /// The reader's position has been found in a stream that has settled data.
    Checked(ReaderId),
    /// More of the stream is settled.
    Settled(StreamId, u64),
    /// The producer may have more room, or fewer readers.
    Writable(StreamId),
    /// The reader's step must go back, as far as [`Streams::rollback`] says.
    RolledBack(ReaderId),
    /// A reader needs the local producer's data again from this offset.
    Missing(StreamId, u64),
    /// A dispensable reader, or one of an edition, wants data that is gone.
    Stranded(ReaderId),
    /// A local producer's data is lost before its readers have had it.
    Holed(StreamId),
    /// A reader needs data from a producer that had finished on another engine.
    SourceNeeded(StreamId),
    /// The consumers of the stream's senders may have to be told where it is.
    Unannounced(StreamId),
    /// The sender's stream has ended, so its consumer may have all of it.
    Delivering(ReaderId),
    /// The producer of an inbound stream wants an [`Streams::answer`], and may insist on it.
    Asked(StreamId, bool),
    /// A repeatable producer gave other data than before.
    Diverged(StreamId),
    /// The spool dropped data that can't be made again.
    Overflowed(StreamId),
    /// Its producer and its reader have one engine between them, and the spool can't hold it meanwhile.
    NoRoomForTurns(StreamId),
    /// The spool can't hold the stretch of it that is withheld.
    NoRoomToCompare(StreamId),
    /// Data that differs each time has been made again this many times, and a reader lacks some of it once more.
    RemadeTooOften(StreamId, u32),
    /// Some chunks that were only on other engines have been read, or copied here.
    Fetched,
    /// Some that one reader had yet to read are lost. [`Streams::take_missed`] says which.
    Missed,
    /// This child holds a chunk in the place of one that is gone.
    Claimed(crate::EngineId),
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
    /// As in [`Settings`].
    machine_life: Option<Time>,
    now: Time,
    outbox: Outbox,
    events: VecDeque<Event>,
    streams: SlotMap<StreamId, Stream>,
    readers: Counted<SlotMap<ReaderId, Reader>, 1>,
    senders: BTreeMap<u64, ReaderId>,
    /// The inbound stream that each open channel fills.
    channels: BTreeMap<u64, StreamId>,
    /// Streams that were full when last asked, and when to look at them again.
    blocked: Vec<StreamId>,
    /// See [`downloads`].
    excused: Vec<StreamId>,
    /// Those whose references are to chunks that another stream here holds too.
    excerpts: std::collections::BTreeSet<StreamId>,
    stall_review: Option<Time>,
    crowds: crowds::Crowds,
    large: large::LargeValues,
    backlog: Backlog,
    usage: Usage,
    spool: Spool,
    archive: Archive,
    shelf: Shelf,
    missed: Vec<crate::wire::ChunkName>,
    opened_parcel: Option<parcels::Opened>,
    /// What the shelf adds to `usage`, and had in the spool when that was worked out.
    shelf_usage: Usage,
    shelf_spooled: u64,
    /// Of the data that is about to come.
    digests: Digests,
    produced_bytes: u64,
    /// The most that one of its streams has carried again.
    redone_bytes: u64,
}

impl Streams {
    pub fn new(outbox: Outbox, settings: &Settings, archive: Archive, now: Time) -> Self {
        let mut shelf = Shelf::new(outbox.me, settings.limits.clone(), settings.lease * 3 / 2, now);
        shelf.set_engine_life(settings.machine_life);
        Self {
            // Longer than a lease, so that data stays where it is while a reader's engine is given up.
            shelf,
            machine_life: settings.machine_life,
            missed: Vec::new(),
            opened_parcel: None,
            shelf_usage: Usage::default(),
            shelf_spooled: 0,
            limits: settings.limits.clone(),
            direct: settings.direct,
            engine_deadline: settings.policy.deadline,
            now,
            outbox,
            events: VecDeque::new(),
            streams: SlotMap::default(),
            readers: Counted::default(),
            senders: BTreeMap::new(),
            channels: BTreeMap::new(),
            blocked: Vec::new(),
            excused: Vec::new(),
            excerpts: Default::default(),
            stall_review: None,
            crowds: Default::default(),
            large: Default::default(),
            backlog: Backlog::default(),
            usage: Usage::default(),
            spool: Spool::default(),
            archive,
            digests: Digests::default(),
            produced_bytes: 0,
            redone_bytes: 0,
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
        self.shelf.set_time(now);
    }

    pub fn set_backlog(&mut self, backlog: Backlog) {
        self.backlog = backlog;
    }

    pub fn set_digests(&mut self, digests: Digests) {
        self.digests = digests;
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.poll()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [self.stall_review_at(), self.shelf.poll_timeout(), self.large.poll_timeout(), self.crowds.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// How much its streams have been given since this was last asked.
    pub fn take_produced_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.produced_bytes)
    }

    pub fn redone_bytes(&self) -> u64 {
        self.redone_bytes
    }

    /// Stream data in memory, without its overhead.
    pub fn payload_bytes(&self) -> u64 {
        self.streams.values().map(|stream| stream.buffer.payload_bytes()).sum::<u64>() + self.shelf.payload_bytes()
    }

    /// What it holds in memory, and in the spool.
    pub fn held_bytes(&self) -> (u64, u64) {
        (self.usage.memory, self.spooled_bytes())
    }

    pub fn add_stream(&mut self, wire: &Wire) -> StreamId {
        self.streams.insert(Stream::new(wire, self.first_window()))
    }

    /// Takes on what a graph says of the stream. Nested graphs share their outer graph's streams.
    pub fn describe(&mut self, id: StreamId, wire: &Wire) {
        self.streams[id].describe(wire);
    }

    pub fn contains(&self, id: StreamId) -> bool {
        self.streams.contains_key(id)
    }

    /// After all that has been produced.
    pub fn head(&self, id: StreamId) -> Pos {
        self.streams[id].head
    }

    pub fn shape(&self, id: StreamId) -> &Shape {
        &self.streams[id].shape
    }

    pub fn is_block(&self, id: StreamId) -> bool {
        self.streams[id].is_block()
    }

    pub fn is_from_search(&self, id: StreamId) -> bool {
        self.streams[id].is_from_search
    }

    pub fn is_nondeterministic(&self, id: StreamId) -> bool {
        self.streams[id].nondeterministic
    }

    /// Whether its head is its producer's word, and not only a reader's claim.
    pub fn is_confirmed(&self, id: StreamId) -> bool {
        !self.streams[id].presumed
    }

    pub fn is_inbound(&self, id: StreamId) -> bool {
        self.streams[id].inbound.is_some()
    }

    /// Whether no more of it will cross a link.
    pub fn has_arrived(&self, id: StreamId) -> bool {
        (self.streams[id].head.ended() && (!self.has_references(id) || self.lag(id) == 0)) || self.is_unwanted(id)
    }

    pub fn set_remaking(&mut self, id: StreamId, remaking: Remaking) {
        self.streams[id].remaking = remaking;
    }

    /// Says whether to keep what has been read.
    pub fn set_retained(&mut self, id: StreamId, retained: bool) {
        self.streams[id].retained = retained;
        self.touch(id);
    }

    /// Says whether the producer should run ahead into the spool.
    pub fn set_eager(&mut self, id: StreamId, eager: bool) {
        self.streams[id].eager = eager || self.streams[id].taken_in || self.streams[id].is_wanted_whole;
    }

    /// Adds a barrier that an earlier attempt put there.
    pub fn restore_barrier(&mut self, id: StreamId, pos: Pos) {
        self.streams[id].add_barrier(pos);
        self.streams[id].firm = self.streams[id].firm.max(pos.offset);
    }

    /// Its readers must be gone.
    pub fn remove_stream(&mut self, id: StreamId) {
        self.make_local(id);
        self.restart_at(id, Pos::START);
        self.set_usage(id, Usage::default());
        self.streams.remove(id);
        self.excerpts.remove(&id);
    }

    /// The lowest offset that the stream keeps although it has been read.
    fn retained_from(&self, stream: &Stream) -> Option<u64> {
        if stream.is_retained() || stream.may_be_copied(self.now, &self.limits) {
            return Some(0);
        }
        let rereads = stream.readers.iter().filter_map(|&reader| self.readers[reader].rereads_from);
        let keeps_fetched =
            stream.buffer.has_references() && stream.readers.iter().any(|&it| self.readers[it].keeps_fetched);
        let is_tentative = stream.readers.iter().any(|&it| self.readers[it].is_tentative);
        // It may have its place from an earlier attempt, and is then about to be sent back.
        let is_doubtful = |&it: &ReaderId| self.readers[it].check != Check::Good && !self.is_idle(it);
        let has_doubt = stream.nondeterministic && stream.readers.iter().any(is_doubtful);
        if is_tentative || has_doubt || keeps_fetched {
            Some(0)
        } else if stream.nondeterministic {
            rereads.min()
        } else {
            None
        }
    }

    /// Says what the data that it is given from now on rests on. A block is known by its end alone.
    pub fn mark(&mut self, id: StreamId, stamp: Stamp) {
        let stream = &mut self.streams[id];
        if stream.nondeterministic && !stream.is_block() {
            stream.marks.change(stream.head.offset, stamp);
        }
    }

    /// Says which attempts all of its data rests on, with what it is about to be given.
    pub fn set_provenance(&mut self, id: StreamId, provenance: offshoot_graph::Provenance) {
        let stream = &mut self.streams[id];
        (stream.marks.provenance, stream.head.provenance) = (provenance, provenance);
    }

    /// Of all that has been produced.
    pub fn marks(&self, id: StreamId) -> Marks {
        self.streams[id].marks.up_to(self.streams[id].head)
    }

    /// They agree with its head, and may go on beyond that.
    pub fn set_marks(&mut self, id: StreamId, marks: Marks) {
        self.streams[id].marks = marks;
    }

    pub fn produce(&mut self, id: StreamId, pieces: impl IntoIterator<Item = Piece>) {
        let stream = &mut self.streams[id];
        assert!(!stream.head.ended(), "data follows the end of a connection");
        let before = stream.head.offset;
        for piece in pieces {
            let end = self.digests.after(stream.head, &piece);
            let start = std::mem::replace(&mut stream.head, end).bare();
            stream.buffer.push_cell(buffer::Cell { start, end, part: Part::Here(piece) });
        }
        self.note_produced(id, before);
    }

    /// Adds what a reader has taken from `from` on, each part with the position after it. No byte is looked at again.
    pub fn forward(&mut self, id: StreamId, mut from: Pos, parts: impl IntoIterator<Item = (Part, Pos)>) {
        let stream = &mut self.streams[id];
        assert!(!stream.head.ended(), "data follows the end of a connection");
        let before = stream.head.offset;
        for (part, to) in parts {
            let (start, is_long) = (stream.head.bare(), to.offset - from.offset >= SPAN_BYTES_MIN);
            stream.head = match &part {
                Part::Far(reference) => reference.span.end_from(start),
                Part::Here(Piece::Data(_)) if is_long => Span::between(from, to).end_from(start),
                Part::Here(piece) => start.after(piece),
            };
            stream.buffer.push_cell(buffer::Cell { start, end: stream.head, part });
            from = to;
        }
        self.note_produced(id, before);
    }

    fn note_produced(&mut self, id: StreamId, before: u64) {
        let stream = &mut self.streams[id];
        stream.head = stream.marks.stamp(stream.head);
        if stream.head.offset == before {
            return;
        }
        stream.redone += stream.furthest.min(stream.head.offset).saturating_sub(before);
        stream.furthest = stream.furthest.max(stream.head.offset);
        stream.produced = stream.produced.max(stream.head.rank());
        self.redone_bytes = self.redone_bytes.max(stream.redone);
        self.crowds.note_produced(id, stream.head.offset - before);
        self.produced_bytes += stream.head.offset - before;
        self.compare_stretches(id);
        self.account(id);
        self.touch(id);
    }

    pub fn end_stream(&mut self, id: StreamId, end: End) {
        self.end_stamped(id, end, Stamp::default());
    }

    pub fn end_stamped(&mut self, id: StreamId, end: End, stamp: Stamp) {
        let stream = &mut self.streams[id];
        (stream.head, stream.presumed, stream.withheld) = (stream.head.ending(end, stamp), false, None);
        stream.produced = stream.produced.max(stream.head.rank());
        self.touch(id);
    }

    /// All of the stream, if it is complete and small.
    pub fn whole(&self, id: StreamId) -> Option<Vec<Piece>> {
        let stream = &self.streams[id];
        let small = stream.head.end.is_final() && stream.is_small(self.limits.whole_bytes_max);
        (small && !stream.may_name_uploads()).then(|| stream.buffer.whole(stream.head.offset))?
    }

    /// Makes the stream end as a finished producer says that it did.
    pub fn adopt_ending(&mut self, id: StreamId, ending: Ending) {
        let stream = &self.streams[id];
        // A replay may be stopped short precisely because this engine already has all of it.
        if !stream.nondeterministic && stream.head.end.is_final() && ending.pos.end == End::Short {
            return;
        }
        // Readers that have stopped are sent no end, and may yet go back for what is retained.
        let lacks_only_end = stream.is_retained() && !stream.head.ended() && ending.pos.end == End::Short;
        let head = if lacks_only_end { stream.head.ending(End::Short, ending.pos.stamp) } else { stream.head };
        if head == ending.pos && (ending.pieces.is_none() || self.whole(id).is_some()) {
            self.set_marks(id, ending.marks.up_to(ending.pos));
            self.set_provenance(id, ending.pos.provenance);
            return self.end_stamped(id, ending.pos.end, ending.pos.stamp);
        }
        self.restart_at(id, Pos::START);
        let stream = &mut self.streams[id];
        ending.pieces.into_iter().flatten().fold(Pos::START, |pos, piece| stream.buffer.push(pos, piece));
        (stream.head, stream.marks) = (ending.pos, ending.marks.up_to(ending.pos));
        self.account(id);
    }

    /// Does whatever the stream's state calls for.
    pub fn serve(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get_mut(id) else { return };
        stream.queued = false;
        self.crowds.note_served(id, stream.readers.len(), self.now);
        if !self.is_bypassed(id) {
            self.pull(id);
            self.check_readers(id);
            self.remake_missing(id);
            let window = self.window(id);
            for at in 0..self.streams[id].readers.len() {
                self.serve_reader(self.streams[id].readers[at], window);
            }
            self.trim(id);
            self.grant_credit(id);
        }
        self.account(id);
        self.watch_senders(id);
        if !self.is_inbound(id) {
            self.events.push_back(Event::Writable(id));
        }
    }

    fn serve_reader(&mut self, id: ReaderId, stream_window: u64) {
        let reader = &self.readers[id];
        if reader.sender.is_some() {
            return self.send_batches(id, stream_window);
        }
        let (stream, is_active) = (&self.streams[reader.stream], reader.mode == Mode::Active);
        // A reader that has begun to fetch goes on as more references come, even while its step is busy.
        if stream.opened && is_active && reader.fetched_to > 0 {
            self.fetch_ahead(id);
        }
        let reader = &self.readers[id];
        let stream = &self.streams[reader.stream];
        let has_news = match (reader.waiting, reader.mode) {
            (Waiting::No, _) => false,
            (Waiting::Disk | Waiting::Chunk, _) => true,
            (Waiting::Data, Mode::Stopped) => stream.last().ended(),
            (Waiting::Data, _) if reader.pos.offset >= stream.withheld_from() => false,
            (Waiting::Data, _) => reader.pos != stream.head || stream.head.ended() || stream.has_barrier_for(reader),
        };
        if has_news {
            self.events.push_back(Event::Readable(id));
        }
    }
}
