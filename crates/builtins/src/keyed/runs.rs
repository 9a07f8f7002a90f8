//! Sorted entries in temporary files, and their merging.
//!
//! A *run* is a file of blocks. Each is its length as a little-endian `u64`, its checksum, and then whole entries.

use super::entry::{self, Entry, Prefix};
use crate::support::checked_file::{checksum, damaged};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;

const LENGTH_BYTES: usize = size_of::<u64>();
const HEAD_BYTES: usize = LENGTH_BYTES + size_of::<u32>();

pub struct Run {
    file: File,
    blocks: u64,
    /// What reading it takes.
    pub block_bytes_max: usize,
}

pub struct RunWriter {
    run: Run,
    /// It starts with the place for its length and checksum.
    block: Vec<u8>,
    block_bytes: usize,
}

impl RunWriter {
    pub fn new(scratch: &Path, block_bytes: usize) -> io::Result<Self> {
        let run = Run { file: tempfile::tempfile_in(scratch)?, blocks: 0, block_bytes_max: 0 };
        Ok(Self { run, block: vec![0; HEAD_BYTES], block_bytes })
    }

    #[inline]
    pub fn write(&mut self, entry: Entry<'_>) -> io::Result<()> {
        entry::put(entry, &mut self.block);
        if self.block.len() >= self.block_bytes { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> io::Result<()> {
        let length = self.block.len() - HEAD_BYTES;
        if length > 0 {
            self.block[..LENGTH_BYTES].copy_from_slice(&(length as u64).to_le_bytes());
            let sum = checksum(self.run.blocks, &self.block[HEAD_BYTES..]).sum();
            self.block[LENGTH_BYTES..HEAD_BYTES].copy_from_slice(&sum.to_le_bytes());
            self.run.file.write_all(&self.block)?;
            self.run.blocks += 1;
            self.run.block_bytes_max = self.run.block_bytes_max.max(length);
            self.block.truncate(HEAD_BYTES);
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Run> {
        self.end_block()?;
        self.run.file.rewind()?;
        Ok(self.run)
    }
}

struct RunReader {
    run: Run,
    blocks_read: u64,
    block: Vec<u8>,
    /// Where the current entry starts and ends in `block`.
    start: usize,
    end: usize,
}

impl RunReader {
    #[inline]
    fn entry(&self) -> Entry<'_> {
        entry::take(&mut &self.block[self.start..])
    }

    /// Moves to the next entry, if there is one.
    #[inline]
    fn advance(&mut self) -> io::Result<Option<Prefix>> {
        if self.end == self.block.len() {
            if self.blocks_read == self.run.blocks {
                return Ok(None);
            }
            self.read_block()?;
        }
        let mut rest = &self.block[self.end..];
        let (key, _) = entry::take(&mut rest);
        (self.start, self.end) = (self.end, self.block.len() - rest.len());
        Ok(Some(Prefix::of(key)))
    }

    fn read_block(&mut self) -> io::Result<()> {
        let (mut length, mut sum) = ([0; LENGTH_BYTES], [0; HEAD_BYTES - LENGTH_BYTES]);
        self.run.file.read_exact(&mut length)?;
        self.run.file.read_exact(&mut sum)?;
        let length = u64::from_le_bytes(length) as usize;
        if length > self.run.block_bytes_max {
            return Err(damaged());
        }
        self.block.reserve_exact(length.saturating_sub(self.block.len()));
        self.block.resize(length, 0);
        self.run.file.read_exact(&mut self.block)?;
        if checksum(self.blocks_read, &self.block).sum().to_le_bytes() != sum {
            return Err(damaged());
        }
        (self.blocks_read, self.end) = (self.blocks_read + 1, 0);
        Ok(())
    }
}

/// Gives the entries of several runs in order. Of equal keys, those of earlier runs come first.
pub struct Merge {
    readers: Vec<RunReader>,
    /// The next entry of each unfinished run, as a heap with the least first. The standard heap can't look a key up.
    heads: Vec<(Prefix, usize)>,
}

impl Merge {
    pub fn new(runs: impl Iterator<Item = Run>) -> io::Result<Self> {
        let readers = runs.map(|run| RunReader { run, blocks_read: 0, block: Vec::new(), start: 0, end: 0 }).collect();
        let mut merge = Self { readers, heads: Vec::new() };
        for (run, reader) in merge.readers.iter_mut().enumerate() {
            merge.heads.extend(reader.advance()?.map(|prefix| (prefix, run)));
        }
        (0..merge.heads.len()).rev().for_each(|place| merge.sink(place));
        Ok(merge)
    }

    pub fn memory_bytes(&self) -> usize {
        self.readers.iter().map(|reader| reader.block.capacity()).sum()
    }

    #[inline]
    pub fn peek(&self) -> Option<Entry<'_>> {
        self.heads.first().map(|&(_, run)| self.readers[run].entry())
    }

    pub fn advance(&mut self) -> io::Result<()> {
        let Some(&(_, run)) = self.heads.first() else { return Ok(()) };
        match self.readers[run].advance()? {
            Some(prefix) => self.heads[0].0 = prefix,
            None => _ = self.heads.swap_remove(0),
        }
        self.sink(0);
        Ok(())
    }

    #[inline(always)]
    fn precedes(&self, one: usize, other: usize) -> bool {
        entry::order(self.heads[one], self.heads[other], |run| self.readers[run].entry().0).is_lt()
    }

    fn sink(&mut self, mut place: usize) {
        while let left = 2 * place + 1
            && left < self.heads.len()
        {
            let least = left + usize::from(left + 1 < self.heads.len() && self.precedes(left + 1, left));
            if !self.precedes(least, place) {
                break;
            }
            self.heads.swap(place, least);
            place = least;
        }
    }
}

#[test]
fn any_changed_byte_of_a_run_is_noticed() {
    let scratch = tempfile::tempdir().unwrap();
    for place in 0.. {
        let mut writer = RunWriter::new(scratch.path(), 1).unwrap();
        writer.write((b"key", b"value")).unwrap();
        let (mut run, mut stored) = (writer.finish().unwrap(), Vec::new());
        run.file.read_to_end(&mut stored).unwrap();
        let is_damaged = stored.get_mut(place).map(|byte| *byte ^= 8).is_some();
        run.file.rewind().and_then(|()| run.file.write_all(&stored)).and_then(|()| run.file.rewind()).unwrap();
        assert_eq!(Merge::new([run].into_iter()).is_err(), is_damaged, "{place}");
        if !is_damaged {
            break;
        }
    }
}
