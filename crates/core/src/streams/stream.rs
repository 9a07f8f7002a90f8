//! What is known of one stream, and of one of its readers. They are serialized only for [`super::stowing`].

use super::buffer::Buffer;
use super::catalogue::Catalogue;
use super::receiving::Inbound;
use super::sending::Sender;
use super::stalls::Stall;
use super::windows::Usage;
use super::withholding::Withheld;
use super::{ReaderId, StreamId};
use crate::Time;
use crate::checkpoints::{End, Marks, Pos};
use crate::plan::{Contents, Wire};
use offshoot_graph::{Shape, Type};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

/// No number is longer than this.
const TINY_BLOCK_BYTES: u64 = 16;

/// What it takes to make a stream's data again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Remaking {
    Cheap,
    /// A command runs again.
    Costly,
    /// Whatever reads it starts again too.
    Restarting,
}

/// What has come of keeping a stream for a reader that had to give up its engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Deposit {
    None,
    Kept,
    /// A full spool has dropped some of it.
    Spoiled,
    /// And the reader has asked for that.
    Missed,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Stream {
    #[serde(skip, default = "any_shape")]
    pub shape: Arc<Shape>,
    #[serde(skip)]
    pub inbound: Option<Box<Inbound>>,
    #[serde(skip)]
    pub readers: Vec<ReaderId>,
    /// After all that has been produced.
    pub head: Pos,
    /// Whether the end at `head` is only what a reader claims, until the producer on another engine confirms it.
    pub presumed: bool,
    /// The same wherever `head` is. A reader may wait there for data, but can't finish.
    pub is_claimed: bool,
    /// If it is being made again, and may differ.
    #[serde(skip)]
    pub withheld: Option<Box<Withheld>>,
    /// Its positions are bare: they get their stamps from `marks` as they are given out.
    #[serde(skip)]
    pub buffer: Buffer,
    #[serde(skip)]
    pub catalogue: Option<Box<Catalogue>>,
    pub marks: Marks,
    /// Where items of an `each` ended, in order: readers checkpoint there, so that their checkpoints line up.
    pub barriers: VecDeque<Pos>,
    /// The offset of the last barrier that is firm. See [`super::firmness`].
    pub firm: u64,
    pub is_firm_awaited: bool,
    pub nondeterministic: bool,
    /// Whether it comes from an `each` with `stop_early`. The items that its readers had come to must run to their ends in
    /// any later attempt too, and only the places where those stopped tell which they are.
    pub is_from_search: bool,
    /// Whether it is made from a source whose old data is dropped.
    pub is_endless: bool,
    pub is_download: bool,
    /// See [`super::editions`].
    pub is_edition: bool,
    /// Whether it names uploads that a store may drop, so that no copy of it can stand for its producer.
    pub is_perishable: bool,
    /// Whether it is that only if it is a locator.
    pub is_one_piece: bool,
    /// Whether some have expired, which its next seek must say.
    pub has_perished: bool,
    /// The rank up to which its data is settled.
    pub settled: u64,
    /// The highest offset that has ever been. It may be made again, but never anew.
    pub ever_settled: u64,
    /// Its end, if all of it is settled on this engine's word. Its producer then only replays it.
    pub fixed: Option<Pos>,
    /// When the commands that it comes from began, if it might be worth a copy.
    pub worked_since: Option<Time>,
    /// Whether the work of its readers may justify that copy too.
    pub has_costly_readers: bool,
    pub remaking: Remaking,
    pub retained: bool,
    /// The same, until it has proved to come fast. See [`super::fleeting`].
    pub is_retained_if_slow: bool,
    /// No reader will go back before this offset.
    pub needed_from: u64,
    /// When its producer last began, or was sent for.
    pub began_at: Option<Time>,
    /// Whether nothing could make it again. What is unread then stays in memory, since the spool is only a cache.
    pub is_only_copy: bool,
    pub deposit: Deposit,
    pub direct: bool,
    /// Whether a step on this engine reads its bytes.
    pub opened: bool,
    /// Whether a step on any engine reads only its headers.
    pub sifted: bool,
    /// Whether several items or engines read it.
    pub shared: bool,
    /// Whether it is a command's `shared`, so that most of its readers will seek only its end.
    pub is_read_once: bool,
    /// The name of its present data, once some has been lent.
    #[serde(skip)]
    pub log: Option<u64>,
    /// Whether its producer should run ahead into the spool.
    pub eager: bool,
    /// Whether the bytes of all its references are fetched at once, and not only those that its reader is near.
    pub hoarded: bool,
    /// It is eager for good, and is fetched even before any reader asks, so that its producer's engine can end.
    pub taken_in: bool,
    /// The same, so that a reader can start. Its bytes may stay where they are.
    pub is_wanted_whole: bool,
    /// Its readers are acknowledged up to here, so nothing before is made again on a guess.
    pub floor: Pos,
    /// Where a reader last missed its data.
    pub missed_at: Option<Pos>,
    /// The window that it would like.
    pub window: u64,
    /// Where the latest rollback was: only this stream's own readers can have seen what came after.
    pub fresh_from: Option<u64>,
    /// The highest rank produced since then, and the highest that any reader has taken.
    pub produced: u64,
    pub served: u64,
    /// The highest offset that it is known ever to have reached, and how much it has carried again below that.
    pub furthest: u64,
    pub redone: u64,
    /// A reader may have all of it from another item, so being at its end says nothing of earlier work.
    pub is_skippable: bool,
    /// How often a reader has had nondeterministic data made again.
    pub remakes: u32,
    /// Whether a producer that had finished on another engine has been started again for it.
    pub was_revived: bool,
    /// Whether its producer knows that it must go back, and waits for the moment.
    pub is_rewind_due: bool,
    /// Since when a reader has wanted more of it, although it was stopped short.
    pub missed_since: Option<Time>,
    /// The starts of the saved pages that are in memory.
    #[serde(skip)]
    pub loaded: Vec<u64>,
    /// When the last of them was read back.
    pub loaded_at: Time,
    /// What it adds to the engine's totals.
    #[serde(skip)]
    pub usage: Usage,
    pub stall: Stall,
    #[serde(skip)]
    pub queued: bool,
    #[serde(skip)]
    pub announcing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Mode {
    /// It doesn't count: others read in its place.
    Idle,
    /// It hasn't said where it starts, so everything from its pin is kept.
    Unsought,
    Active,
    /// It wants no more data. On a nondeterministic stream it still waits for the end, so that both ends can be
    /// compared.
    Stopped,
}

/// Whether a reader's position is known to lie in the stream's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Check {
    Good,
    Pending,
    /// It was good, and the data is being made again.
    Again,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Waiting {
    No,
    Data,
    Disk,
    /// For the bytes of a reference.
    Chunk,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Reader {
    #[serde(skip)]
    pub stream: StreamId,
    #[serde(skip)]
    pub sender: Option<Box<Sender>>,
    pub mode: Mode,
    pub pos: Pos,
    /// The lowest offset that must stay in the stream for it: behind `pos` while data is on its way.
    pub pin: u64,
    /// Its step may have to go back to here, so what it has read since is retained.
    pub rereads_from: Option<u64>,
    /// Whether what it has read by reference is retained too.
    pub keeps_fetched: bool,
    /// The chunks before these offsets have been asked of their holders, and of the spool.
    pub fetched_to: u64,
    pub read_back_to: u64,
    /// Where the file ends that it is in or at, if it may well pass over the next.
    pub file_end: Option<u64>,
    /// Its consumer may give way to another with no fault, so all that it reads is retained.
    pub is_tentative: bool,
    /// Its step has no checkpoint and has yet to begin, so it will seek the start.
    pub is_new: bool,
    /// See [`super::spares`].
    pub is_spare: bool,
    /// Nothing is made again for it.
    pub is_dispensable: bool,
    /// It takes what is made for the others, and asks for no more.
    pub is_passive: bool,
    pub check: Check,
    pub waiting: Waiting,
    /// The step must go back to a checkpoint at or before this offset.
    pub rolled_back: Option<u64>,
    /// The spool was full, so its data was dropped to let other readers on.
    pub abandoned: bool,
    /// From this rank on, a fresh stream's data is news to whatever is downstream. `None` once they have been told.
    pub news_from: Option<u64>,
    /// The offset of the last barrier that it was told of.
    pub barrier: u64,
}

fn any_shape() -> Arc<Shape> {
    Shape::Stream(Type::Byte).into()
}

impl Reader {
    pub fn counts(&self) -> bool {
        self.mode != Mode::Idle && !self.is_spare
    }

    /// The lowest offset that it needs. A stopped reader needs only to have its position checked.
    pub fn needs_from(&self) -> u64 {
        if self.mode == Mode::Stopped { self.pos.offset } else { self.pin }
    }
}

impl Stream {
    pub fn new(wire: &Wire, window: u64) -> Self {
        let mut stream = Self::blank(wire.shape.clone(), window);
        stream.describe(wire);
        stream
    }

    pub fn blank(shape: Arc<Shape>, window: u64) -> Self {
        Self {
            retained: matches!(*shape, Shape::Block(_)),
            shape,
            inbound: None,
            readers: Vec::new(),
            head: Pos::START,
            presumed: false,
            is_claimed: false,
            withheld: None,
            buffer: Buffer::default(),
            catalogue: None,
            marks: Marks::default(),
            barriers: VecDeque::new(),
            firm: 0,
            is_firm_awaited: false,
            nondeterministic: false,
            is_from_search: false,
            is_endless: false,
            is_download: false,
            is_edition: false,
            is_perishable: false,
            is_one_piece: false,
            has_perished: false,
            settled: 0,
            ever_settled: 0,
            fixed: None,
            worked_since: None,
            is_retained_if_slow: false,
            needed_from: 0,
            began_at: None,
            has_costly_readers: false,
            remaking: Remaking::Cheap,
            deposit: Deposit::None,
            direct: true,
            opened: false,
            sifted: false,
            shared: false,
            is_read_once: false,
            log: None,
            eager: false,
            hoarded: false,
            taken_in: false,
            is_only_copy: false,
            floor: Pos::START,
            missed_at: None,
            is_wanted_whole: false,
            window,
            fresh_from: None,
            produced: 0,
            served: 0,
            furthest: 0,
            redone: 0,
            is_skippable: false,
            remakes: 0,
            was_revived: false,
            is_rewind_due: false,
            missed_since: None,
            loaded: Vec::new(),
            loaded_at: Time::ZERO,
            usage: Usage::default(),
            stall: Stall::default(),
            queued: false,
            announcing: false,
        }
    }

    pub fn may_name_uploads(&self) -> bool {
        self.is_perishable || self.is_one_piece && self.head.offset == offshoot_treatment::PIECE_LOCATOR_BYTES
    }

    pub fn describe(&mut self, wire: &Wire) {
        self.nondeterministic |= wire.nondeterministic;
        self.is_from_search |= wire.risks.has(Contents::SEARCH);
        self.is_perishable |= wire.risks.has(Contents::PERISHABLE);
        self.is_one_piece |= wire.risks.has(Contents::ONE_PIECE);
        self.is_endless |= wire.risks.has(Contents::ENDLESS);
        self.remaking = self.remaking.max(if wire.costly { Remaking::Costly } else { Remaking::Cheap });
        self.retained |= wire.retained && !wire.may_be_fleeting;
        self.is_retained_if_slow |= wire.retained && wire.may_be_fleeting;
        self.opened |= wire.opened;
        self.sifted |= wire.sifted;
        self.has_costly_readers |= wire.is_dealt_out && !wire.itemised;
        self.direct &= wire.direct;
    }

    /// Whether a search has yet to get as far as this reader did in an earlier attempt.
    pub fn owes_items_to(&self, reader: &Reader) -> bool {
        self.is_from_search && !self.head.ended() && (reader.pos.offset > self.head.offset || reader.pos.end.is_final())
    }

    pub fn is_block(&self) -> bool {
        matches!(*self.shape, Shape::Block(_))
    }

    /// Whether it stays in memory, and travels whole in messages and checkpoints once it has ended.
    pub fn is_small(&self, whole_bytes_max: u64) -> bool {
        self.head.offset <= if self.is_block() { whole_bytes_max.max(TINY_BLOCK_BYTES) } else { whole_bytes_max }
    }

    /// Where a reader that skips the rest will be, once that has ended.
    pub fn last(&self) -> Pos {
        self.fixed.unwrap_or(self.head)
    }

    /// Whether its data can be cut anywhere.
    pub fn is_raw(&self) -> bool {
        matches!(*self.shape, Shape::Stream(Type::Byte | Type::File))
    }

    pub fn add_barrier(&mut self, pos: Pos) {
        if self.barriers.back().map_or(0, |last| last.offset) < pos.offset {
            self.barriers.push_back(pos.with_end(End::NotYet));
        }
    }
}
