//! What has been joined of one output of an item, so that it can be joined again without the item.
//!
//! It has the small pieces themselves, and only traces of the chunks. So it is whole for just as long as something else
//! keeps those. For readers that only filter its files, a lost chunk may be joined again as a *hole*, until one of them wants it.

use crate::budget::Charge;
use crate::checkpoints::{Pos, Stamp};
use crate::streams::{Part, Reference, Streams, Trace, Whereabouts};
use crate::wire::ChunkName;
use bytes::Bytes;
use offshoot_graph::Piece;

enum Content {
    Piece(Piece),
    Chunk(Trace),
    Barrier { is_firm: bool },
}

struct Entry {
    content: Content,
    /// In the item's output.
    end: Pos,
    stamp: Option<Stamp>,
}

pub(super) enum Step {
    /// The `stamp` is the item's own, if it has one.
    Part {
        from: Pos,
        part: Part,
        end: Pos,
        stamp: Option<Stamp>,
    },
    Barrier {
        at: Pos,
        is_firm: bool,
    },
    /// Lost data, which no reader has asked for.
    Hole {
        from: Pos,
        end: Pos,
        stamp: Option<Stamp>,
    },
    /// The rest must be made again.
    Gap,
}

pub(super) struct Transcript {
    entries: Vec<Entry>,
    piece_bytes: u64,
    first_chunk: Option<Trace>,
    /// It has no entries then.
    is_abandoned: bool,
    /// While it is to be joined again, the next entry.
    cursor: Option<usize>,
    /// Meanwhile nothing else may keep its chunks.
    held: Vec<Reference>,
    may_have_holes: bool,
    /// A reader needs what is lost of it.
    is_wanted: bool,
    pub is_download: bool,
    charge: Charge,
}

impl Transcript {
    pub fn new(charge: Charge) -> Self {
        let (entries, piece_bytes, first_chunk, is_abandoned, cursor, held, is_download) = Default::default();
        let (may_have_holes, is_wanted) = Default::default();
        Self {
            entries,
            piece_bytes,
            first_chunk,
            is_abandoned,
            cursor,
            held,
            may_have_holes,
            is_wanted,
            is_download,
            charge,
        }
    }

    /// It is abandoned once its pieces pass the limit, or its start is gone.
    pub fn add(&mut self, parts: &[(Part, Pos)], stamp: Option<Stamp>, streams: &Streams, piece_bytes_max: u64) {
        let size = |(part, _): &(Part, Pos)| if let Part::Here(piece) = part { piece.size() as u64 } else { 0 };
        self.piece_bytes += parts.iter().map(size).sum::<u64>();
        let is_spent = self.first_chunk.is_some_and(|it| streams.locate(it) == Whereabouts::Gone);
        if self.is_abandoned || is_spent || self.piece_bytes > piece_bytes_max {
            return self.abandon();
        }
        for (part, end) in parts {
            // A slice would keep a whole message in memory.
            let content = match part {
                Part::Here(Piece::Data(it)) => Content::Piece(Piece::Data(Bytes::copy_from_slice(it))),
                Part::Here(Piece::FileStart(it)) => Content::Piece(Piece::FileStart(Bytes::copy_from_slice(it))),
                Part::Here(Piece::FileEnd) => Content::Piece(Piece::FileEnd),
                Part::Far(reference) => Content::Chunk(Trace::of(reference)),
            };
            if let Content::Chunk(trace) = content {
                self.first_chunk.get_or_insert(trace);
            }
            self.entries.push(Entry { content, end: *end, stamp });
        }
        self.account();
    }

    pub fn add_barrier(&mut self, at: Pos, is_firm: bool) {
        let entry = Entry { content: Content::Barrier { is_firm }, end: at, stamp: None };
        self.entries.extend((!self.is_abandoned).then_some(entry));
        self.account();
    }

    pub fn abandon(&mut self) {
        (self.entries, self.piece_bytes, self.first_chunk, self.is_abandoned) = (Vec::new(), 0, None, true);
        self.account();
    }

    /// The item's own stream takes over at this offset, which is 0 or that of a barrier.
    pub fn truncate(&mut self, offset: u64) {
        while let Some(entry) = self.entries.pop_if(|entry| entry.end.offset > offset || offset == 0) {
            self.piece_bytes -= if let Content::Piece(piece) = entry.content { piece.size() as u64 } else { 0 };
        }
        let first_chunk = self.chunks().next();
        (self.first_chunk, self.cursor) = (first_chunk, None);
        self.is_abandoned &= offset > 0;
        self.account();
    }

    /// Its item has been joined.
    pub fn close(&mut self) {
        (self.cursor, self.held, self.is_wanted) = (None, Vec::new(), false);
        self.entries.shrink_to_fit();
        self.account();
    }

    fn account(&mut self) {
        self.charge.set((self.entries.capacity() * size_of::<Entry>()) as u64 + self.piece_bytes);
    }

    pub fn chunks(&self) -> impl DoubleEndedIterator<Item = Trace> {
        self.entries.iter().filter_map(|entry| if let Content::Chunk(it) = entry.content { Some(it) } else { None })
    }

    /// Of each chunk. The last comes first, since it is the likeliest to be unread.
    pub fn whereabouts(&self, streams: &Streams) -> impl Iterator<Item = Whereabouts> {
        self.chunks().rev().map(|trace| streams.locate(trace))
    }

    pub fn bytes(&self) -> u64 {
        self.charge.bytes()
    }

    pub fn bring_home(&self, streams: &mut Streams) {
        self.chunks().for_each(|trace| streams.bring_home(trace));
    }

    pub fn has_chunks(&self) -> bool {
        self.first_chunk.is_some()
    }

    /// The `names` are in order.
    pub fn has_any_of(&self, names: &[ChunkName]) -> bool {
        self.chunks().any(|trace| names.binary_search(&trace.name()).is_ok())
    }

    /// Has it joined again from its start.
    pub fn rewind(&mut self, streams: &mut Streams, may_have_holes: bool) {
        self.may_have_holes = may_have_holes;
        self.held = self.chunks().filter_map(|trace| streams.refer_to(trace)).collect();
        self.cursor = (self.is_abandoned || !self.entries.is_empty()).then_some(0);
    }

    /// Has it joined again only whole.
    pub fn want(&mut self) {
        self.is_wanted = true;
    }

    /// A parcel has headers, which every filter needs.
    fn may_leave_out(&self, trace: Trace) -> bool {
        self.may_have_holes && !self.is_wanted && !trace.is_parcel()
    }

    pub fn is_owed(&self) -> bool {
        self.cursor.is_some()
    }

    /// Whether it is to be joined again, and lacks something.
    pub fn has_gap(&self, streams: &Streams) -> bool {
        let is_lacking = |trace| !self.may_leave_out(trace) && streams.locate(trace) == Whereabouts::Gone;
        self.is_owed() && (self.is_abandoned || self.chunks().any(is_lacking))
    }

    /// While it is owed.
    pub fn next(&mut self, streams: &mut Streams) -> Step {
        let at = self.cursor.expect("it is owed");
        let Some(&Entry { ref content, end, stamp }) = self.entries.get(at) else { return Step::Gap };
        let from = at.checked_sub(1).map_or(Pos::START, |before| self.entries[before].end);
        let step = match *content {
            Content::Piece(ref piece) => Step::Part { from, part: Part::Here(piece.clone()), end, stamp },
            Content::Barrier { is_firm } => Step::Barrier { at: end, is_firm },
            Content::Chunk(trace) => match streams.refer_to(trace) {
                Some(reference) => Step::Part { from, part: Part::Far(reference), end, stamp },
                None if self.may_leave_out(trace) => Step::Hole { from, end, stamp },
                None => return Step::Gap,
            },
        };
        self.cursor = Some(at + 1).filter(|&next| next < self.entries.len());
        if self.cursor.is_none() {
            self.held = Vec::new();
        }
        step
    }
}
