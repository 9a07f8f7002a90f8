//! A catalogue's list of files, in *sheets* that go to the archive when memory is short.

use crate::checkpoints::Pos;
use crate::{Archive, Record};
use bytes::{Buf, BufMut};
use std::collections::VecDeque;

/// What is kept of a sheet in the archive, by this list and by the archive itself.
const INDEX_BYTES_A_SHEET: u64 = 256;

/// Where a file starts, in the stream and in [`Sheet::records`].
#[derive(Clone, Copy, Debug)]
struct Start {
    offset: u64,
    digest: u64,
    record: u64,
}

#[derive(Clone, Debug)]
struct Sheet {
    /// Of each whole file, and of the one after those.
    starts: Vec<Start>,
    /// Each header, as the item that a lambda is given.
    records: Vec<u8>,
}

impl Sheet {
    fn at(Pos { offset, digest, .. }: Pos) -> Self {
        Self { starts: vec![Start { offset, digest, record: 0 }], records: Vec::new() }
    }

    fn memory(&self) -> u64 {
        (self.starts.capacity() * size_of::<Start>() + self.records.capacity()) as u64
    }

    fn encode(&self) -> Vec<u8> {
        let numbers = self.starts.iter().flat_map(|it| [it.offset, it.digest, it.record]);
        let mut bytes = Vec::with_capacity(self.memory() as usize + size_of::<u64>());
        std::iter::once(self.starts.len() as u64).chain(numbers).for_each(|number| bytes.put_u64_le(number));
        bytes.extend_from_slice(&self.records);
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Self {
        let mut next = || bytes.get_u64_le();
        let starts = (0..next()).map(|_| Start { offset: next(), digest: next(), record: next() }).collect();
        Self { starts, records: bytes.into() }
    }
}

/// It is in memory, in the archive, or both.
#[derive(Clone, Debug)]
struct Slot {
    /// The number and the offset of its first file.
    first: usize,
    offset: u64,
    sheet: Option<Sheet>,
    archived: Option<Record>,
}

#[derive(Clone, Debug)]
pub(super) struct Sheets {
    /// The last is being written, and is only in memory.
    slots: Vec<Slot>,
    /// The others that are in memory, with the one that has been there longest first, and what they take.
    loaded: VecDeque<usize>,
    loaded_bytes: u64,
    sheet_bytes: usize,
}

impl Sheets {
    pub fn new(sheet_bytes: u64) -> Self {
        let first = Slot { first: 0, offset: 0, sheet: Some(Sheet::at(Pos::START)), archived: None };
        Self { slots: vec![first], loaded: VecDeque::new(), loaded_bytes: 0, sheet_bytes: sheet_bytes as usize }
    }

    fn last(&self) -> (usize, &Sheet) {
        let slot = self.slots.last().expect("there is a sheet");
        (slot.first, slot.sheet.as_ref().expect("it is being written"))
    }

    fn last_mut(&mut self) -> &mut Sheet {
        self.slots.last_mut().and_then(|slot| slot.sheet.as_mut()).expect("it is being written")
    }

    pub fn whole_files(&self) -> usize {
        let (first, sheet) = self.last();
        first + sheet.starts.len() - 1
    }

    pub fn memory(&self) -> u64 {
        self.loaded_bytes + self.last().1.memory()
    }

    /// What the archive can't take over.
    pub fn index_bytes(&self) -> u64 {
        (self.slots.len() as u64 - 1) * INDEX_BYTES_A_SHEET
    }

    pub fn begin_file(&mut self, record: &[u8]) {
        self.last_mut().records.extend_from_slice(record);
    }

    pub fn end_file(&mut self, end @ Pos { offset, digest, .. }: Pos) {
        let (sheet_bytes, sheet) = (self.sheet_bytes, self.last_mut());
        sheet.starts.push(Start { offset, digest, record: sheet.records.len() as u64 });
        if sheet.starts.len() * size_of::<Start>() + sheet.records.len() >= sheet_bytes {
            sheet.starts.shrink_to_fit();
            sheet.records.shrink_to_fit();
            self.loaded_bytes += self.last().1.memory();
            self.loaded.push_back(self.slots.len() - 1);
            self.slots.push(Slot { first: self.whole_files(), offset, sheet: Some(Sheet::at(end)), archived: None });
        }
    }

    /// With the number of its first file.
    fn load(&mut self, at: usize) -> (usize, &Sheet) {
        let Slot { first, sheet, archived, .. } = &mut self.slots[at];
        let read = || {
            let sheet = Sheet::decode(&archived.as_ref().expect("it isn't in memory").read());
            self.loaded_bytes += sheet.memory();
            self.loaded.push_back(at);
            sheet
        };
        (*first, sheet.get_or_insert_with(read))
    }

    /// Frees the memory of one sheet, but not of the latest to be loaded. Says how much that was.
    pub fn unload_one(&mut self, archive: &Archive) -> Option<u64> {
        let has_several = self.loaded.len() > 1;
        let slot = &mut self.slots[self.loaded.pop_front_if(|_| has_several)?];
        let sheet = slot.sheet.take().expect("it is loaded");
        slot.archived.get_or_insert_with(|| archive(sheet.encode()));
        self.loaded_bytes -= sheet.memory();
        Some(sheet.memory())
    }

    /// With the file's place in it.
    fn sheet_of(&mut self, number: usize) -> (usize, &Sheet) {
        let (first, sheet) = self.load(self.slots.partition_point(|slot| slot.first <= number) - 1);
        (number - first, sheet)
    }

    /// Of a whole file, or of the one after those.
    pub fn start(&mut self, number: usize) -> Pos {
        let (at, sheet) = self.sheet_of(number);
        Pos::at(sheet.starts[at].offset, sheet.starts[at].digest)
    }

    pub fn record(&mut self, number: usize) -> &[u8] {
        let (at, sheet) = self.sheet_of(number);
        &sheet.records[sheet.starts[at].record as usize..sheet.starts[at + 1].record as usize]
    }

    /// How many whole files end at or before the offset.
    pub fn count_before(&mut self, offset: u64) -> usize {
        let (first, sheet) = self.load(self.slots.partition_point(|slot| slot.offset <= offset) - 1);
        first + sheet.starts.partition_point(|start| start.offset <= offset) - 1
    }

    /// Keeps this many whole files.
    pub fn truncate(&mut self, count: usize) {
        let (place, _) = self.sheet_of(count);
        let last = self.slots.partition_point(|slot| slot.first <= count) - 1;
        self.slots.truncate(last + 1);
        self.slots[last].archived = None;
        self.loaded.retain(|&at| at < last);
        self.loaded_bytes = self.loaded.iter().flat_map(|&at| &self.slots[at].sheet).map(Sheet::memory).sum();
        let sheet = self.last_mut();
        sheet.starts.truncate(place + 1);
        sheet.records.truncate(sheet.starts[place].record as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_plain_list_whatever_is_archived() {
        let (mut random, archive): (_, Archive) = (fastrand::Rng::with_seed(1), std::sync::Arc::new(Record::in_memory));
        let (mut sheets, mut starts, mut records) = (Sheets::new(200), vec![Pos::START], Vec::<Vec<u8>>::new());
        for _ in 0..5000 {
            records.push(vec![random.u8(..); random.usize(1..60)]);
            starts.push(Pos::at(starts[starts.len() - 1].offset + random.u64(2..100), random.u64(..)));
            sheets.begin_file(&records[records.len() - 1]);
            sheets.end_file(starts[starts.len() - 1]);
            let number = random.usize(..records.len());
            assert_eq!((sheets.start(number), sheets.record(number)), (starts[number], &records[number][..]));
            assert_eq!([0, 1].map(|inside| sheets.count_before(starts[number].offset + inside)), [number; 2]);
            while random.bool() && sheets.unload_one(&archive).is_some() {}
            if random.u8(..) == 0 {
                sheets.truncate(number);
                starts.truncate(number + 1);
                records.truncate(number);
            }
            assert_eq!(sheets.whole_files(), records.len());
        }
        while sheets.unload_one(&archive).is_some() {}
        assert!(sheets.memory() < 1000 && sheets.slots.len() > 2);
    }
}
