//! The headers of a shared stream of files, so that each of many filters can go straight to the next file that it takes.
//!
//! A catalogue starts where its stream does, and has no gaps. It says only what a reader would have found by reading, so it
//! stays true when data is spooled or lost, and is cut back with the stream. Beyond its end, readers read.

use super::buffer::{Cell, Found, Part};
use super::{Check, Mode, ReaderId, StreamId, Streams, parcels};
use crate::checkpoints::Pos;
use crate::sieve::Sieve;
use offshoot_graph::{Expr, FileHeader, Piece, Shape, Type, item};
use std::collections::BTreeSet;
use std::ops::Range;

/// How many files one call lists, indexes or tries. It is more than a step can read, so the list keeps ahead of its readers.
const FILES_A_CALL: usize = super::reading::BATCH_PIECES_MAX;
/// Together, an engine's catalogues take one of these parts of the buffer at most.
const BUFFER_PARTS: u64 = 8;
/// Filters with yet other keys try each header.
const INDEXES_MAX: usize = 4;
const INDEX_BYTES_A_FILE: usize = 48;

/// The files by what one expression makes of them.
#[derive(Debug)]
struct Index {
    key: Expr,
    /// A key's hash and a file's number, for each of the first files. No filter can pass over one that has no hash.
    files: BTreeSet<(Option<u64>, usize)>,
}

impl Index {
    fn next_with(&self, hash: u64, from: usize) -> usize {
        let next = |hash| self.files.range((hash, from)..(hash, usize::MAX)).next().map(|&(_, number)| number);
        [next(Some(hash)), next(None)].into_iter().flatten().min().unwrap_or(self.files.len()).max(from)
    }
}

/// Where a file starts, in the stream and in [`Catalogue::records`].
#[derive(Clone, Copy, Debug)]
struct Start {
    offset: u64,
    digest: u64,
    record: usize,
}

/// An item that holds files counts as one file.
#[derive(Debug)]
pub(super) struct Catalogue {
    /// Of each whole file, and of the one after those.
    starts: Vec<Start>,
    /// Each header, as the item that a lambda is given.
    records: Vec<u8>,
    /// The offset up to which the stream has been listed, and how many more ends the file there takes.
    listed_to: u64,
    ends_left: u64,
    indexes: Vec<Index>,
}

impl Catalogue {
    fn new() -> Self {
        let starts = vec![Start { offset: 0, digest: Pos::START.digest, record: 0 }];
        Self { starts, records: Vec::new(), listed_to: 0, ends_left: 0, indexes: Vec::new() }
    }

    pub fn memory(&self) -> u64 {
        let indexed: usize = self.indexes.iter().map(|index| index.files.len()).sum();
        (self.starts.capacity() * size_of::<Start>() + self.records.capacity() + indexed * INDEX_BYTES_A_FILE) as u64
    }

    fn whole_files(&self) -> usize {
        self.starts.len() - 1
    }

    fn record(&self, number: usize) -> &[u8] {
        &self.records[self.starts[number].record..self.starts[number + 1].record]
    }

    fn list(&mut self, cell: &Cell) {
        if cell.end.offset <= self.listed_to {
            return;
        }
        self.listed_to = cell.end.offset;
        match &cell.part {
            Part::Here(Piece::FileStart(header)) if self.ends_left == 0 => {
                let file = FileHeader::decode(header);
                self.ends_left = file.parcel_files().saturating_add(1);
                self.records.extend_from_slice(&item::to_bytes(&file.to_record()));
            }
            Part::Here(Piece::FileEnd) if self.ends_left > 0 => {
                self.ends_left -= 1;
                let next = Start { offset: cell.end.offset, digest: cell.end.digest, record: self.records.len() };
                self.starts.extend((self.ends_left == 0).then_some(next));
            }
            _ => {}
        }
    }

    /// Forgets the files that reach beyond `offset`.
    pub fn cut_back(&mut self, offset: u64) {
        if offset < self.listed_to {
            self.starts.truncate(self.starts.partition_point(|start| start.offset <= offset));
            let (kept, next) = (self.whole_files(), self.starts[self.whole_files()]);
            self.records.truncate(next.record);
            (self.listed_to, self.ends_left) = (next.offset, 0);
            self.indexes.iter_mut().for_each(|index| index.files.retain(|&(_, number)| number < kept));
        }
    }

    fn index_more(&mut self, sieve: &mut Sieve) {
        let Some((key, _)) = sieve.key() else { return };
        let at = self.indexes.iter().position(|index| index.key == *key).unwrap_or(self.indexes.len());
        if at == self.indexes.len() && at < INDEXES_MAX {
            self.indexes.push(Index { key: key.clone(), files: BTreeSet::new() });
        }
        let Some(from) = self.indexes.get(at).map(|index| index.files.len()) else { return };
        for number in (from..self.whole_files()).take(FILES_A_CALL) {
            let hash = sieve.hash_of(self.record(number));
            self.indexes[at].files.insert((hash, number));
        }
    }

    /// The first of these files that isn't known to be dropped, or their end.
    fn first_undropped(&self, files: Range<usize>, sieve: &mut Sieve) -> usize {
        let indexed = |(key, hash): (&Expr, u64)| Some((self.indexes.iter().find(|index| index.key == *key)?, hash));
        let (index, mut at) = (sieve.key().and_then(indexed), files.start);
        for _ in 0..FILES_A_CALL {
            at = index.map_or(at, |(index, hash)| index.next_with(hash, at)).min(files.end);
            if at == files.end || !sieve.drops(self.record(at)) {
                break;
            }
            at += 1;
        }
        at
    }
}

impl Streams {
    /// Whether it is a stream of files that many items read, and that ends.
    pub fn is_worth_a_catalogue(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        stream.shared && !stream.is_endless && *stream.shape == Shape::Stream(Type::File)
    }

    /// Moves the reader past the next files that the sieve drops, and says whether there were any.
    pub fn pass_dropped_files(&mut self, id: ReaderId, sieve: &mut Sieve, passes_barriers: bool) -> bool {
        self.extend_catalogue(self.readers[id].stream, sieve);
        let reader = &self.readers[id];
        let (stream, pos) = (&self.streams[reader.stream], reader.pos);
        let may_read = reader.mode == Mode::Active && reader.check == Check::Good && !reader.abandoned;
        let may_read = may_read && !stream.presumed && !pos.ended() && !stream.has_barrier_for(reader);
        let Some(catalogue) = stream.catalogue.as_ref().filter(|_| may_read) else { return false };
        let starts = &catalogue.starts;
        let Ok(first) = starts.binary_search_by_key(&pos.offset, |start| start.offset) else { return false };
        let stop = if passes_barriers { stream.end_of_attempt(pos.offset) } else { stream.end_of_look(pos.offset) };
        let last = starts.partition_point(|start| start.offset <= stop.max(pos.offset)) - 1;
        let next = starts[catalogue.first_undropped(first..last, sieve)];
        if next.offset > pos.offset {
            self.advance(id, stream.marks.stamp(Pos::at(next.offset, next.digest)));
        }
        next.offset > pos.offset
    }

    fn extend_catalogue(&mut self, id: StreamId, sieve: &mut Sieve) {
        if self.usage.catalogued >= self.limits.buffer_bytes / BUFFER_PARTS {
            return;
        }
        let stream = &mut self.streams[id];
        let catalogue = stream.catalogue.get_or_insert_with(|| Box::new(Catalogue::new()));
        let enough = catalogue.whole_files() + FILES_A_CALL;
        while catalogue.whole_files() < enough
            && let Found::Cells(cells, at) = stream.buffer.find(catalogue.listed_to)
        {
            match &cells[at].part {
                Part::Far(parcel) if parcel.is_parcel => {
                    let inner = self.shelf.bytes(parcel.name).and_then(|bytes| parcels::unpack(&cells[at], bytes));
                    let Some(inner) = inner else { break };
                    inner.iter().for_each(|cell| catalogue.list(cell));
                }
                _ => catalogue.list(&cells[at]),
            }
        }
        catalogue.index_more(sieve);
        if catalogue.memory() != stream.usage.catalogued {
            self.account(id);
        }
    }
}
