//! Which attempt at which item of an `each` gave each file of a catalogue, and so how two editions of a stream differ.

use super::{Catalogue, FILES_A_CALL};
use crate::checkpoints::Pos;
use crate::sieve::Sieve;
use crate::streams::{StreamId, Streams};
use offshoot_graph::{Shape, Type};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

/// The changes between two editions get this share of the memory for work.
const CHANGES_SHARE: u64 = 32;
/// None are noted once the indexes have this share. Their list doubles, and must leave the catalogue room to go on.
const ORIGINS_SHARE: u64 = 16;

/// One attempt at one item. Equal ones gave the same files, and rest on the same attempts at commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Origin {
    pub item: u64,
    pub attempt: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Origins {
    /// In order, by offsets. Some data may have none.
    stretches: Vec<(Range<u64>, Origin)>,
    /// Lost data that was joined without its bytes, and has yet to be listed. It is inside files.
    holes: VecDeque<Range<Pos>>,
}

impl Origins {
    pub fn bytes(&self) -> u64 {
        (self.stretches.capacity() * size_of::<(Range<u64>, Origin)>() + self.holes.len() * size_of::<Range<Pos>>())
            as u64
    }

    pub fn cut_back(&mut self, offset: u64) {
        while self.stretches.pop_if(|(stretch, _)| stretch.end > offset).is_some() {}
        while self.holes.pop_back_if(|hole| hole.end.offset > offset).is_some() {}
    }

    /// If a hole starts here, where it ends.
    pub fn pass_hole(&mut self, offset: u64) -> Option<Pos> {
        self.holes.pop_front_if(|hole| hole.start.offset == offset).map(|hole| hole.end)
    }

    fn at(&self, offset: u64) -> Option<Origin> {
        let (stretch, origin) = self.stretches.get(self.stretches.partition_point(|(it, _)| it.end <= offset))?;
        stretch.contains(&offset).then_some(*origin)
    }

    fn all(&self) -> BTreeSet<Origin> {
        self.stretches.iter().map(|&(_, origin)| origin).collect()
    }
}

impl Catalogue {
    /// The first file from this one on that the sieve may take.
    fn next_taken(&mut self, mut from: usize, sieve: &mut Sieve) -> Option<usize> {
        let end = self.sheets.whole_files();
        loop {
            self.index_more(sieve);
            from = self.first_undropped(from..end, sieve, &mut { FILES_A_CALL });
            if from == end || !sieve.drops(self.sheets.record(from)) {
                return (from < end).then_some(from);
            }
            from += 1;
        }
    }

    fn origin_of(&mut self, file: usize) -> Option<Origin> {
        self.origins.at(self.sheets.start(file).offset)
    }
}

/// The headers of the files that only one of two editions has.
pub(crate) struct Changes(Catalogue);

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.0.sheets.whole_files() == 0
    }

    pub fn has_any_for(&mut self, sieve: &mut Sieve) -> bool {
        self.0.next_taken(0, sieve).is_some()
    }
}

impl Streams {
    pub fn has_origins(&self, id: StreamId) -> bool {
        self.streams[id].catalogue.as_ref().is_some_and(|it| !it.origins.stretches.is_empty())
    }

    fn origins_mut(&mut self, id: StreamId) -> &mut Origins {
        let buffer_bytes = self.limits.buffer_bytes;
        &mut self.streams[id].catalogue.get_or_insert_with(|| Box::new(Catalogue::new(buffer_bytes))).origins
    }

    /// Says what has given the stream all that follows `start`, if items may filter it.
    pub fn note_origin(&mut self, id: StreamId, start: u64, origin: impl FnOnce() -> Origin) {
        let stream = &self.streams[id];
        let is_sifted = stream.nondeterministic && stream.sifted && *stream.shape == Shape::Stream(Type::File);
        let is_of_use = is_sifted && !stream.is_endless && (stream.shared || self.has_unsought(id));
        let stretch = start..stream.head.offset;
        if is_of_use && !stretch.is_empty() && self.usage.indexes < self.limits.work_bytes / ORIGINS_SHARE {
            self.origins_mut(id).stretches.push((stretch, origin()));
            self.account(id);
        }
    }

    pub(in crate::streams) fn note_hole(&mut self, id: StreamId, hole: Range<Pos>) {
        self.origins_mut(id).holes.push_back(hole);
    }

    /// Of the listed files that the sieve may take.
    pub fn origins_taken(&mut self, id: StreamId, sieve: &mut Sieve) -> Vec<Origin> {
        let (mut origins, mut from) = (Vec::new(), 0);
        while let Some(catalogue) = &mut self.streams[id].catalogue
            && let Some(file) = catalogue.next_taken(from, sieve)
        {
            origins.extend(catalogue.origin_of(file).filter(|it| origins.last() != Some(it)));
            from = file + 1;
            self.archive_sheets(id);
        }
        self.account(id);
        origins
    }

    /// Both are listed to their ends. `None` if they differ in too many files.
    pub fn changes_between(&mut self, old: StreamId, new: StreamId) -> Option<Changes> {
        let mut changes = Catalogue::new(self.limits.buffer_bytes);
        for (id, other) in [(old, new), (new, old)] {
            let others = self.origins_mut(other).all();
            for file in 0..self.streams[id].catalogue.as_ref().map_or(0, |it| it.sheets.whole_files()) {
                let catalogue = self.streams[id].catalogue.as_mut().expect("it has files");
                if catalogue.origin_of(file).is_none_or(|origin| !others.contains(&origin)) {
                    changes.sheets.begin_file(catalogue.sheets.record(file));
                    changes.sheets.end_file(Pos::at(changes.sheets.whole_files() as u64 + 1, 0));
                }
                self.archive_sheets(id);
                if changes.memory() > self.limits.work_bytes / CHANGES_SHARE {
                    return None;
                }
            }
        }
        Some(Changes(changes))
    }
}
