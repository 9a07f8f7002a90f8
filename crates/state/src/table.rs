//! A map between hashes, for what must be remembered of every file of a run. Only the newest entries are in memory.
//!
//! The others are in a few sorted runs, in nameless files. They needn't outlive the process: the journal has it all.

use crate::error::{Context, Result};
use offshoot_os::read_at;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

/// About a megabyte.
const NEWEST_MAX: usize = 32 << 10;
/// What one look in a run reads. Memory holds one key for each block.
const BLOCK_ENTRIES: usize = 256;
const ENTRY_BYTES: usize = 16;
/// Each run is at least this many times as long as the next, which keeps them few.
const RUN_RATIO: usize = 4;

/// Half a megabyte. It spares nine reads in ten until there are 700,000 entries.
const FILTER_WORDS: usize = 64 << 10;

type Entry = (u64, u64);

pub struct Table {
    folder: PathBuf,
    newest: BTreeMap<u64, u64>,
    /// Oldest first.
    runs: Vec<Run>,
    /// A Bloom filter of the runs' keys. Empty while there are none.
    filter: Vec<u64>,
    newest_max: usize,
}

impl Table {
    pub fn new(folder: &Path) -> Self {
        Self {
            folder: folder.to_owned(),
            newest: BTreeMap::new(),
            runs: Vec::new(),
            filter: Vec::new(),
            newest_max: NEWEST_MAX,
        }
    }

    pub fn get(&self, key: u64) -> Result<Option<u64>> {
        if let Some(&value) = self.newest.get(&key) {
            return Ok(Some(value));
        }
        let (word, bits) = place_in_filter(key);
        if self.filter.get(word).is_none_or(|word| word & bits != bits) {
            return Ok(None);
        }
        let found = self.runs.iter().rev().find_map(|run| run.get(key).transpose());
        found.transpose().cant("read an index in", &self.folder)
    }

    pub fn insert(&mut self, key: u64, value: u64) {
        if self.newest.insert(key, value).is_none() && self.newest.len().is_multiple_of(self.newest_max) {
            // A disk that refuses this only costs memory, until the next try. The journal beside it reports the cause.
            let _ = self.spill();
        }
    }

    /// The key won't be asked for again. An old one stays on the disk.
    pub fn forget(&mut self, key: u64) {
        self.newest.remove(&key);
    }

    /// Changes nothing that `get` can see, even if it fails.
    fn spill(&mut self) -> io::Result<()> {
        self.runs.push(Run::write(&self.folder, self.newest.iter().map(|(&key, &value)| Ok((key, value))))?);
        self.filter.resize(FILTER_WORDS, 0);
        for (word, bits) in std::mem::take(&mut self.newest).into_keys().map(place_in_filter) {
            self.filter[word] |= bits;
        }
        while let [.., older, newer] = &self.runs[..]
            && older.len < newer.len * RUN_RATIO
        {
            let merged = Run::write(&self.folder, merge(older.entries(), newer.entries()))?;
            self.runs.truncate(self.runs.len() - 2);
            self.runs.push(merged);
        }
        Ok(())
    }
}

fn place_in_filter(key: u64) -> (usize, u64) {
    (key as usize % FILTER_WORDS, 1 << (key >> 32 & 63) | 1 << (key >> 40 & 63) | 1 << (key >> 48 & 63))
}

/// Entries in the order of their keys.
struct Run {
    file: File,
    len: usize,
    first_keys: Vec<u64>,
}

impl Run {
    fn write(folder: &Path, entries: impl Iterator<Item = io::Result<Entry>>) -> io::Result<Self> {
        let (mut writer, mut len, mut first_keys) = (BufWriter::new(tempfile::tempfile_in(folder)?), 0, Vec::new());
        for entry in entries {
            let (key, value) = entry?;
            first_keys.extend((len % BLOCK_ENTRIES == 0).then_some(key));
            writer.write_all(&(u128::from(key) << 64 | u128::from(value)).to_le_bytes())?;
            len += 1;
        }
        Ok(Self { file: writer.into_inner()?, len, first_keys })
    }

    fn block(&self, number: usize) -> io::Result<Vec<u8>> {
        let first = number * BLOCK_ENTRIES;
        let length = BLOCK_ENTRIES.min(self.len - first) * ENTRY_BYTES;
        let block = read_at(&self.file, (first * ENTRY_BYTES) as u64, length)?;
        if block.len() == length { Ok(block) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn get(&self, key: u64) -> io::Result<Option<u64>> {
        let Some(number) = self.first_keys.partition_point(|&first| first <= key).checked_sub(1) else {
            return Ok(None);
        };
        let block = self.block(number)?;
        let entries = block.as_chunks().0;
        Ok(entries.binary_search_by_key(&key, |entry| decode(entry).0).ok().map(|at| decode(&entries[at]).1))
    }

    fn entries(&self) -> impl Iterator<Item = io::Result<Entry>> {
        (0..self.first_keys.len()).flat_map(|number| match self.block(number) {
            Ok(block) => block.as_chunks().0.iter().map(|entry| Ok(decode(entry))).collect(),
            Err(error) => vec![Err(error)],
        })
    }
}

fn decode(entry: &[u8; ENTRY_BYTES]) -> Entry {
    let both = u128::from_le_bytes(*entry);
    ((both >> 64) as u64, both as u64)
}

/// Of two entries with one key, the newer stays.
fn merge(
    older: impl Iterator<Item = io::Result<Entry>>,
    newer: impl Iterator<Item = io::Result<Entry>>,
) -> impl Iterator<Item = io::Result<Entry>> {
    let (mut older, mut newer) = (older.peekable(), newer.peekable());
    std::iter::from_fn(move || match (older.peek(), newer.peek()) {
        (Some(Ok((old, _))), Some(Ok((new, _)))) if old == new => older.next().and(newer.next()),
        (Some(Ok((old, _))), Some(Ok((new, _)))) if old > new => newer.next(),
        (Some(_), _) => older.next(),
        (None, _) => newer.next(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the table after 20,000 random steps, each checked against a map.
    fn exercised(folder: &Path) -> Table {
        let (mut table, mut model) = (Table { newest_max: 100, ..Table::new(folder) }, BTreeMap::new());
        let mut random = fastrand::Rng::with_seed(1);
        let mut key = move || random.u64(..8000).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        for value in 0..20_000 {
            let (written, read) = (key(), key());
            table.insert(written, value);
            model.insert(written, value);
            assert_eq!(table.get(read).unwrap(), model.get(&read).copied());
        }
        table
    }

    #[test]
    fn it_agrees_with_a_map_and_keeps_little_in_memory() {
        let folder = tempfile::tempdir().unwrap();
        let table = exercised(folder.path());
        assert!(table.newest.len() < 100 && (1..=4).contains(&table.runs.len()));
    }

    #[test]
    fn it_forgets_nothing_when_its_folder_refuses_files() {
        let folder = tempfile::tempdir().unwrap();
        assert!(exercised(&folder.path().join("missing")).runs.is_empty());
    }
}
