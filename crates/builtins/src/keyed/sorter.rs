//! A stable sort of entries by their keys' bytes, within a memory limit.
//!
//! Entries gather in memory, and each full buffer is sorted and written out as a run. Runs are kept oldest first, and
//! only neighbours are merged, so that equal keys stay in order.

use super::entry::{self, Entry, Prefix};
use super::runs::{Merge, Run, RunWriter};
use offshoot_treatment::Memory;
use std::io;
use std::path::{Path, PathBuf};

/// This many runs of one size are merged into one of the next, which bounds the open files and their buffers.
const MERGE_WIDTH: usize = 32;
/// How many entries are fetched into the cache together.
const FETCHED_TOGETHER: usize = 32;
const BLOCK_BYTES_MIN: usize = 4 << 10;

pub struct Sorter {
    scratch: PathBuf,
    memory_bytes_max: usize,
    block_bytes: usize,
    buffer: Buffer,
    /// Each with the number of merges that made it, which never rises along the list.
    runs: Vec<(u32, Run)>,
}

impl Sorter {
    pub fn new(scratch: &Path, memory_bytes_max: usize) -> Self {
        let block_bytes = (memory_bytes_max / (8 * MERGE_WIDTH)).clamp(BLOCK_BYTES_MIN, 256 << 10);
        Self { scratch: scratch.into(), memory_bytes_max, block_bytes, buffer: Buffer::default(), runs: Vec::new() }
    }

    #[inline]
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
        self.merge_down_to(self.memory_bytes_max / 2)?;
        Merge::new(self.runs.drain(..).map(|(_, run)| run)).map(Sorted::Merging)
    }

    /// For a step that pushes about `added` bytes, or with none, finishes.
    pub fn memory(&self, added: usize) -> Memory {
        let blocks = || self.runs.iter().map(|(_, run)| run.block_bytes_max);
        let (sheddable, largest) = (self.buffer.memory_bytes(), blocks().max().unwrap_or(0));
        let merging = blocks().sum::<usize>().min((self.memory_bytes_max / 2).max(2 * largest));
        if added == 0 {
            return Memory { sheddable, growth: merging, working: largest, ..Memory::default() };
        }
        let grown = (2 * (self.buffer.bytes() + added)).min(self.memory_bytes_max);
        Memory { sheddable, working: grown.saturating_sub(sheddable) + merging, ..Memory::default() }
    }

    pub fn shed(&mut self) -> io::Result<()> {
        // The engine has many sorters, whose merges will all want their blocks at once.
        self.block_bytes = BLOCK_BYTES_MIN;
        if !self.buffer.places.is_empty() {
            self.spill()?;
        }
        self.buffer = Buffer::default();
        Ok(())
    }

    /// Moves what is left of its result to disk, if it is in memory.
    pub fn shed_result(&self, sorted: &mut Sorted) -> io::Result<()> {
        if let Sorted::InMemory(buffer, next) = sorted {
            *sorted = Sorted::Merging(Merge::new([buffer.write_from(*next, self.new_run()?)?].into_iter())?);
        }
        Ok(())
    }

    fn new_run(&self) -> io::Result<RunWriter> {
        RunWriter::new(&self.scratch, self.block_bytes)
    }

    fn spill(&mut self) -> io::Result<()> {
        self.buffer.sort();
        self.runs.push((0, self.buffer.write_from(0, self.new_run()?)?));
        self.buffer.data.clear();
        self.buffer.places.clear();
        while let Some(first) = self.runs.len().checked_sub(MERGE_WIDTH)
            && let level = self.runs[first].0
            && self.runs.last().is_some_and(|(last_level, _)| *last_level == level)
        {
            let older = Vec::from_iter(self.runs.drain(..first));
            self.merge_down_to(0)?;
            self.runs[0].0 = level + 1;
            self.runs.splice(..0, older);
        }
        Ok(())
    }

    /// Merges neighbours until one run is left, or reading them all takes at most `bytes`. A block holds a whole entry, so
    /// large entries allow only narrow merges, in more passes.
    fn merge_down_to(&mut self, bytes: usize) -> io::Result<()> {
        while self.runs.len() > 1 && self.runs.iter().map(|(_, run)| run.block_bytes_max).sum::<usize>() > bytes {
            let mut left = std::mem::take(&mut self.runs).into_iter().peekable();
            while let Some((level, first)) = left.next() {
                let (mut taken, mut group) = (first.block_bytes_max, vec![first]);
                while let Some((_, run)) =
                    left.next_if(|(_, run)| group.len() < 2 || taken + run.block_bytes_max <= self.memory_bytes_max / 2)
                {
                    taken += run.block_bytes_max;
                    group.push(run);
                }
                let merged = if group.len() == 1 { group.remove(0) } else { self.merged(group)? };
                self.runs.push((level, merged));
            }
        }
        Ok(())
    }

    fn merged(&self, runs: Vec<Run>) -> io::Result<Run> {
        let (mut merge, mut run) = (Merge::new(runs.into_iter())?, self.new_run()?);
        while let Some(entry) = merge.peek() {
            run.write(entry)?;
            merge.advance()?;
        }
        run.finish()
    }
}

pub enum Sorted {
    /// With the index of the next entry.
    InMemory(Buffer, usize),
    Merging(Merge),
}

impl Sorted {
    pub fn memory(&self) -> Memory {
        match self {
            Self::InMemory(buffer, _) => Memory { sheddable: buffer.memory_bytes(), ..Memory::default() },
            Self::Merging(merge) => Memory::held(merge.memory_bytes()),
        }
    }

    #[inline]
    pub fn peek(&self) -> Option<Entry<'_>> {
        match self {
            Self::InMemory(buffer, next) => (*next < buffer.places.len()).then(|| buffer.entry(*next)),
            Self::Merging(merge) => merge.peek(),
        }
    }

    #[inline]
    pub fn advance(&mut self) -> io::Result<()> {
        match self {
            Self::InMemory(buffer, next) => {
                *next += 1;
                buffer.fetch_from(*next);
            }
            Self::Merging(merge) => merge.advance()?,
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Buffer {
    data: Vec<u8>,
    /// Where each entry starts in `data`.
    places: Vec<(Prefix, usize)>,
}

impl Buffer {
    fn memory_bytes(&self) -> usize {
        self.data.capacity() + self.places.capacity() * size_of::<(Prefix, usize)>()
    }

    fn write_from(&self, first: usize, mut run: RunWriter) -> io::Result<Run> {
        for index in first..self.places.len() {
            self.fetch_from(index);
            run.write(self.entry(index))?;
        }
        run.finish()
    }

    fn bytes(&self) -> usize {
        self.data.len() + size_of_val(&self.places[..])
    }

    #[inline]
    fn push(&mut self, entry: Entry<'_>) {
        self.places.push((Prefix::of(entry.0), self.data.len()));
        entry::put(entry, &mut self.data);
    }

    #[inline]
    fn entry(&self, index: usize) -> Entry<'_> {
        entry::take(&mut &self.data[self.places[index].1..])
    }

    /// Sorted entries lie all over the buffer. Touching several in a row makes their cache misses overlap.
    #[inline]
    fn fetch_from(&self, index: usize) {
        const CACHE_LINE_BYTES: usize = 64;
        if index.is_multiple_of(FETCHED_TOGETHER) {
            let starts = self.places[index..].iter().take(FETCHED_TOGETHER).map(|&(_, start)| start);
            let touch = |start: usize| self.data[start] ^ self.data.get(start + CACHE_LINE_BYTES).unwrap_or(&0);
            std::hint::black_box(starts.fold(0, |all, start| all ^ touch(start)));
        }
    }

    /// Breaking ties by place makes the unstable sort, which needs no memory, stable.
    fn sort(&mut self) {
        let key = |start: usize| entry::take(&mut &self.data[start..]).0;
        self.places.sort_unstable_by(|&one, &other| entry::order(one, other, key));
    }
}
