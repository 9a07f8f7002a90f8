//! The headers of a shared stream of files, so that each of many filters can go straight to the next file that it takes.
//!
//! A catalogue starts where its stream does, and has no gaps. It says only what a reader would have found by reading, so it
//! stays true when data is spooled or lost, and is cut back with the stream. Beyond its end, readers read.
//!
//! Only two bytes for each file and key must stay in memory. Of a page in the spool, a filter reads only its own files.

mod origins;
mod sheets;

pub(crate) use origins::{Changes, Origin};

use super::buffer::{Cell, Found, Part, Stretch};
use super::{Check, Mode, ReaderId, StreamId, Streams, parcels};
use crate::checkpoints::Pos;
use crate::sieve::Sieve;
use offshoot_graph::{Expr, FileHeader, Piece, Shape, Type, item};
use sheets::Sheets;
use std::ops::Range;

/// How many files one call lists, indexes or tries. It is more than a step can read, so the list keeps ahead of its readers.
const FILES_A_CALL: usize = super::reading::BATCH_PIECES_MAX;
/// Together, an engine's catalogues take one of these parts of the buffer at most. From half of that on, sheets are archived.
const BUFFER_PARTS: u64 = 8;
const SHEET_BYTES_MAX: u64 = 8 << 10;
const SHEETS_A_BUFFER_MIN: u64 = 128;
/// Their indexes take one of these parts of the memory for work.
const WORK_PARTS: u64 = 4;
/// Filters with yet other keys try each header.
const INDEXES_MAX: usize = 4;
/// Tags are compared so many at a time, which takes a few instructions.
const TAGS_A_GLANCE: usize = 64;
/// No filter can pass over a file whose key has no hash.
const NO_TAG: u16 = 0;

fn tag_of(hash: u64) -> u16 {
    ((hash.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 48) as u16).max(NO_TAG + 1)
}

/// The files by what one expression makes of them.
#[derive(Clone, Debug)]
struct Index {
    key: Expr,
    /// A short hash of the key, for each of the first files.
    tags: Vec<u16>,
}

impl Index {
    /// The first of these files that may have such a key, or their end.
    fn first_with(&self, hash: u64, files: Range<usize>) -> usize {
        let (wanted, tags) = (tag_of(hash), self.tags.get(files.start..files.end.min(self.tags.len())).unwrap_or(&[]));
        let may_match = |&tag: &u16| (tag == wanted) | (tag == NO_TAG);
        let is_empty = |some: &&[u16]| !some.iter().fold(false, |any, tag| any | may_match(tag));
        let passed: usize = tags.chunks(TAGS_A_GLANCE).take_while(is_empty).map(<[u16]>::len).sum();
        files.start + passed + tags[passed..].iter().take_while(|tag| !may_match(tag)).count()
    }
}

/// An item that holds files counts as one file.
#[derive(Clone, Debug)]
pub(super) struct Catalogue {
    sheets: Sheets,
    /// How far the stream has been listed, and how many more ends the file there takes.
    listed_to: Pos,
    ends_left: u64,
    indexes: Vec<Index>,
    origins: origins::Origins,
}

impl Catalogue {
    fn new(buffer_bytes: u64) -> Self {
        let sheets = Sheets::new(SHEET_BYTES_MAX.min(buffer_bytes / SHEETS_A_BUFFER_MIN));
        Self { sheets, listed_to: Pos::START, ends_left: 0, indexes: Vec::new(), origins: Default::default() }
    }

    /// What it takes of the buffer.
    pub fn memory(&self) -> u64 {
        self.sheets.memory()
    }

    pub fn index_bytes(&self) -> u64 {
        let tags: usize = self.indexes.iter().map(|index| index.tags.capacity()).sum();
        self.sheets.index_bytes() + self.origins.bytes() + (tags * size_of::<u16>()) as u64
    }

    fn list(&mut self, cell: &Cell) {
        if cell.end.offset <= self.listed_to.offset {
            return;
        }
        self.listed_to = cell.end;
        match &cell.part {
            Part::Here(Piece::FileStart(header)) if self.ends_left == 0 => {
                let file = FileHeader::decode(header);
                self.ends_left = file.parcel_files().saturating_add(1);
                self.sheets.begin_file(&item::to_bytes(&file.to_record()));
            }
            Part::Here(Piece::FileEnd) if self.ends_left > 0 => {
                self.ends_left -= 1;
                if self.ends_left == 0 {
                    self.sheets.end_file(cell.end);
                }
            }
            _ => {}
        }
    }

    /// Forgets the files that reach beyond `offset`.
    pub fn cut_back(&mut self, offset: u64) {
        self.origins.cut_back(offset);
        if offset < self.listed_to.offset {
            let kept = self.sheets.count_before(offset);
            self.sheets.truncate(kept);
            (self.listed_to, self.ends_left) = (self.sheets.start(kept), 0);
            self.indexes.iter_mut().for_each(|index| index.tags.truncate(kept));
        }
    }

    fn index_more(&mut self, sieve: &mut Sieve) {
        let Some((key, _)) = sieve.key() else { return };
        let at = self.indexes.iter().position(|index| index.key == *key).unwrap_or(self.indexes.len());
        if at == self.indexes.len() && at < INDEXES_MAX {
            self.indexes.push(Index { key: key.clone(), tags: Vec::new() });
        }
        let Some(Index { tags, .. }) = self.indexes.get_mut(at) else { return };
        let files = (tags.len()..self.sheets.whole_files()).take(FILES_A_CALL);
        tags.extend(files.map(|number| sieve.hash_of(self.sheets.record(number)).map_or(NO_TAG, tag_of)));
    }

    /// The first of these files that isn't known to be dropped, or their end. Each that it looks at uses one of `tries`.
    fn first_undropped(&mut self, files: Range<usize>, sieve: &mut Sieve, tries: &mut usize) -> usize {
        let indexed = |(key, hash): (&Expr, u64)| Some((self.indexes.iter().find(|index| index.key == *key)?, hash));
        let (index, mut at) = (sieve.key().and_then(indexed), files.start);
        while *tries > 0 {
            *tries -= 1;
            at = index.map_or(at, |(index, hash)| index.first_with(hash, at..files.end));
            if at == files.end || !sieve.drops(self.sheets.record(at)) {
                break;
            }
            at += 1;
        }
        at
    }

    /// Where the next files are that aren't known to be dropped, from `first` on and starting before the offset `end`.
    fn undropped_stretches(&mut self, first: usize, end: u64, sieve: &mut Sieve) -> Vec<Stretch> {
        let last = (self.sheets.count_before(end - 1) + 1).min(self.sheets.whole_files());
        let (mut stretches, mut at, mut tries) = (Vec::<Stretch>::new(), first, FILES_A_CALL);
        while at < last {
            let (start, end) = (self.sheets.start(at), self.sheets.start(at + 1).offset);
            let start = stretches.pop_if(|before| before.end == start.offset).map_or(start, |before| before.start);
            stretches.push(Stretch { start, end });
            at = if tries == 0 { last } else { self.first_undropped(at + 1..last, sieve, &mut tries) };
        }
        stretches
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
        let stream = self.readers[id].stream;
        self.extend_catalogue(stream);
        self.streams[stream].catalogue.iter_mut().for_each(|catalogue| catalogue.index_more(sieve));
        let has_moved = self.pass_listed_files(id, sieve, passes_barriers);
        let (usage, catalogue) = (self.streams[stream].usage, self.streams[stream].catalogue.as_ref());
        if catalogue.is_some_and(|it| (it.memory(), it.index_bytes()) != (usage.catalogued, usage.indexes)) {
            self.account(stream);
        }
        has_moved
    }

    fn pass_listed_files(&mut self, id: ReaderId, sieve: &mut Sieve, passes_barriers: bool) -> bool {
        let reader = &mut self.readers[id];
        let (stream_id, pos) = (reader.stream, reader.pos);
        let stream = &mut self.streams[stream_id];
        let may_read = reader.mode == Mode::Active && reader.check == Check::Good && !reader.abandoned;
        let may_read = may_read && !stream.presumed && !pos.ended() && !stream.has_barrier_for(reader);
        let is_in_file = reader.file_end.take_if(|end| *end <= pos.offset).is_none() && reader.file_end.is_some();
        let stop = if passes_barriers { stream.end_of_attempt(pos.offset) } else { stream.end_of_look(pos.offset) };
        let limit =
            stream.withheld_from().min(if passes_barriers { u64::MAX } else { stream.next_barrier(pos.offset) });
        let Some(catalogue) = stream.catalogue.as_mut().filter(|_| may_read) else { return false };
        let is_on_disk = matches!(stream.buffer.find(pos.offset), Found::OnDisk(_));
        if is_in_file && !is_on_disk {
            return false;
        }
        let first = catalogue.sheets.count_before(pos.offset);
        if first == catalogue.sheets.whole_files() || catalogue.sheets.start(first).offset != pos.offset {
            return false;
        }
        // An attempt may begin inside a file, whose data needn't be there if it is dropped.
        let stop = stop.max(catalogue.sheets.start(first + 1).offset.min(limit));
        let last = catalogue.sheets.count_before(stop.max(pos.offset));
        let next = catalogue.first_undropped(first..last, sieve, &mut { FILES_A_CALL });
        if next > first {
            let start = stream.marks.stamp(catalogue.sheets.start(next));
            reader.file_end = None;
            self.advance(id, start);
            return true;
        }
        reader.file_end = Some(catalogue.sheets.start(first + 1).offset);
        if let Found::OnDisk(at) = stream.buffer.find(pos.offset)
            && !stream.buffer.pages[at].loading
        {
            let stretches = catalogue.undropped_stretches(first, stream.buffer.pages[at].end.offset, sieve);
            self.load_stretches(stream_id, at, stretches);
        }
        false
    }

    /// Lists all that can be without waiting, and gives where that ends.
    pub(super) fn list_held(&mut self, id: StreamId) -> Pos {
        let listed_to = |streams: &Self| streams.streams[id].catalogue.as_ref().map_or(Pos::START, |it| it.listed_to);
        loop {
            let before = listed_to(self);
            self.extend_catalogue(id);
            self.account(id);
            if listed_to(self) == before {
                return before;
            }
        }
    }

    /// Says whether catalogues have room for more.
    fn archive_sheets(&mut self, id: StreamId) -> bool {
        let (share, stream) = (self.limits.buffer_bytes / BUFFER_PARTS, &mut self.streams[id]);
        let own = stream.catalogue.as_ref().map_or(0, |it| it.memory());
        let mut memory = self.usage.catalogued - stream.usage.catalogued + own;
        while memory > share / 2
            && let Some(freed) = stream.catalogue.as_mut().and_then(|it| it.sheets.unload_one(&self.archive))
        {
            memory -= freed;
        }
        memory < share && self.usage.indexes < self.limits.work_bytes / WORK_PARTS
    }

    fn extend_catalogue(&mut self, id: StreamId) {
        if !self.archive_sheets(id) {
            return;
        }
        let stream = &mut self.streams[id];
        let catalogue = stream.catalogue.get_or_insert_with(|| Box::new(Catalogue::new(self.limits.buffer_bytes)));
        let enough = catalogue.sheets.whole_files() + FILES_A_CALL;
        while catalogue.sheets.whole_files() < enough {
            if let Some(end) = catalogue.origins.pass_hole(catalogue.listed_to.offset) {
                catalogue.listed_to = end;
                continue;
            }
            let Found::Cells(cells, at) = stream.buffer.find(catalogue.listed_to.offset) else { break };
            match &cells[at].part {
                Part::Far(parcel) if parcel.is_parcel => {
                    let inner = self.shelf.bytes(parcel.name).and_then(|bytes| parcels::unpack(&cells[at], bytes));
                    let Some(inner) = inner else { break };
                    inner.iter().for_each(|cell| catalogue.list(cell));
                }
                _ => catalogue.list(&cells[at]),
            }
        }
    }
}
