//! A stable sort of entries by their keys' bytes, within a memory limit.
//!
//! Entries gather in memory, and each full buffer is sorted and written to a temporary file as a *run*. Runs are kept
//! oldest first, and only neighbours are merged, so that equal keys stay in order. In a run, an entry is the lengths of
//! its key and its item as two little-endian `u64`s, then the key, then the item.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};

/// This many runs of one size are merged into one of the next, which bounds the open files and their buffers.
const MERGE_WIDTH: usize = 32;

/// A key and an item.
pub type Entry<'a> = (&'a [u8], &'a [u8]);

pub struct Sorter {
    scratch: PathBuf,
    memory_bytes_max: usize,
    buffer: Buffer,
    /// Each with the number of merges that made it, which never rises along the list.
    runs: Vec<(u32, File)>,
}

impl Sorter {
    pub fn new(scratch: &Path, memory_bytes_max: usize) -> Self {
        Self { scratch: scratch.into(), memory_bytes_max, buffer: Buffer::default(), runs: Vec::new() }
    }

    pub fn push(&mut self, entry: Entry<'_>) -> io::Result<()> {
        self.buffer.push(entry);
        // Half, since a growing vector may have twice the capacity that it uses.
        if self.buffer.bytes() >= self.memory_bytes_max / 2 { self.spill() } else { Ok(()) }
    }

    /// Gives everything that was pushed, and starts afresh.
    pub fn finish(&mut self) -> io::Result<Sorted> {
        if self.runs.is_empty() {
            self.buffer.sort();
            return Ok(Sorted::InMemory(std::mem::take(&mut self.buffer), 0));
        }
        self.spill()?;
        self.buffer = Buffer::default();
        self.merge_from(0).map(Sorted::Merging)
    }

    fn file_buffer_bytes(&self) -> usize {
        (self.memory_bytes_max / (8 * MERGE_WIDTH)).clamp(4 << 10, 256 << 10)
    }

    fn new_run(&self) -> io::Result<RunWriter> {
        Ok(RunWriter(BufWriter::with_capacity(self.file_buffer_bytes(), tempfile::tempfile_in(&self.scratch)?)))
    }

    fn spill(&mut self) -> io::Result<()> {
        self.buffer.sort();
        let mut run = self.new_run()?;
        self.buffer.places.iter().try_for_each(|place| run.write(place.entry(&self.buffer.data)))?;
        self.runs.push((0, run.finish()?));
        self.buffer.data.clear();
        self.buffer.places.clear();
        while let Some(first) = self.runs.len().checked_sub(MERGE_WIDTH)
            && let level = self.runs[first].0
            && self.runs.last().is_some_and(|(last_level, _)| *last_level == level)
        {
            let (mut merge, mut run) = (self.merge_from(first)?, self.new_run()?);
            while let Some(entry) = merge.peek() {
                run.write(entry)?;
                merge.advance()?;
            }
            self.runs.push((level + 1, run.finish()?));
        }
        Ok(())
    }

    fn merge_from(&mut self, first: usize) -> io::Result<Merge> {
        let mut merge = Merge { heads: BinaryHeap::new(), readers: Vec::new() };
        for (run, (_, file)) in self.runs.split_off(first).into_iter().enumerate() {
            let mut reader = BufReader::with_capacity(self.file_buffer_bytes(), file);
            let mut head = Head { key: Vec::new(), run, item: Vec::new() };
            if head.read_next(&mut reader)? {
                merge.heads.push(Reverse(head));
            }
            merge.readers.push(reader);
        }
        Ok(merge)
    }
}

pub enum Sorted {
    /// With the index of the next entry.
    InMemory(Buffer, usize),
    Merging(Merge),
}

impl Sorted {
    pub fn peek(&self) -> Option<Entry<'_>> {
        match self {
            Self::InMemory(buffer, next) => buffer.places.get(*next).map(|place| place.entry(&buffer.data)),
            Self::Merging(merge) => merge.peek(),
        }
    }

    pub fn advance(&mut self) -> io::Result<()> {
        match self {
            Self::InMemory(_, next) => *next += 1,
            Self::Merging(merge) => merge.advance()?,
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Buffer {
    data: Vec<u8>,
    places: Vec<Place>,
}

struct Place {
    /// The key's first bytes, which settle most comparisons without a cache miss.
    prefix: u64,
    key_start: usize,
    item_start: usize,
    end: usize,
}

impl Place {
    fn entry<'a>(&self, data: &'a [u8]) -> Entry<'a> {
        (&data[self.key_start..self.item_start], &data[self.item_start..self.end])
    }
}

impl Buffer {
    fn bytes(&self) -> usize {
        self.data.len() + size_of_val(&self.places[..])
    }

    fn push(&mut self, (key, item): Entry<'_>) {
        let prefix = u64::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)));
        let key_start = self.data.len();
        self.data.extend_from_slice(key);
        self.data.extend_from_slice(item);
        self.places.push(Place { prefix, key_start, item_start: key_start + key.len(), end: self.data.len() });
    }

    /// Breaking ties by place makes the unstable sort, which needs no memory, stable.
    fn sort(&mut self) {
        let key = |place: &Place| (place.entry(&self.data).0, place.key_start);
        self.places.sort_unstable_by(|a, b| a.prefix.cmp(&b.prefix).then_with(|| key(a).cmp(&key(b))));
    }
}

struct RunWriter(BufWriter<File>);

impl RunWriter {
    fn write(&mut self, (key, item): Entry<'_>) -> io::Result<()> {
        let lengths = [key, item].map(|part| (part.len() as u64).to_le_bytes());
        [lengths.as_flattened(), key, item].into_iter().try_for_each(|part| self.0.write_all(part))
    }

    fn finish(self) -> io::Result<File> {
        let mut file = self.0.into_inner().map_err(io::IntoInnerError::into_error)?;
        file.rewind()?;
        Ok(file)
    }
}

pub struct Merge {
    heads: BinaryHeap<Reverse<Head>>,
    readers: Vec<BufReader<File>>,
}

/// A run's next entry. The order of the fields is the order of the merge.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Head {
    key: Vec<u8>,
    run: usize,
    item: Vec<u8>,
}

impl Head {
    fn read_next(&mut self, reader: &mut BufReader<File>) -> io::Result<bool> {
        if reader.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let mut lengths = [[0; 8]; 2];
        reader.read_exact(lengths.as_flattened_mut())?;
        for (part, length) in [&mut self.key, &mut self.item].into_iter().zip(lengths) {
            part.resize(u64::from_le_bytes(length) as usize, 0);
            reader.read_exact(part)?;
        }
        Ok(true)
    }
}

impl Merge {
    fn peek(&self) -> Option<Entry<'_>> {
        self.heads.peek().map(|Reverse(head)| (&head.key[..], &head.item[..]))
    }

    fn advance(&mut self) -> io::Result<()> {
        if let Some(mut least) = self.heads.peek_mut()
            && let reader = &mut self.readers[least.0.run]
            && !least.0.read_next(reader)?
        {
            PeekMut::pop(least);
        }
        Ok(())
    }
}
