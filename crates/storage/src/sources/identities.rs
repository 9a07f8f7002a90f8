//! What each source was like when the run first read it.

use crate::error::{Result, fail};
use crate::journal::{Entry, Journal};
use crate::table::Table;
use std::collections::HashMap;
use std::path::Path;

pub struct Identities {
    files: Table,
    /// A hash of each match, by its glob's own hash plus its place in the listing.
    matches: Table,
    /// How many matches of each glob are known.
    counts: HashMap<u64, u64>,
}

impl Identities {
    pub fn new(state_folder: &Path) -> Self {
        Self { files: Table::new(state_folder), matches: Table::new(state_folder), counts: HashMap::new() }
    }

    pub fn recall(&mut self, entry: &Entry) {
        match entry {
            Entry::Source { key, identity } => self.files.insert(*key, *identity),
            Entry::Listed { key, first, identities } => {
                let count = self.counts.entry(*key).or_default();
                let known = count.checked_sub(*first).map_or(usize::MAX, |known| known as usize);
                for &identity in identities.iter().skip(known) {
                    self.matches.insert(key.wrapping_add(*count), identity.into());
                    *count += 1;
                }
            }
            _ => {}
        }
    }

    pub fn listed(&self, glob: u64, index: u64) -> Result<Option<u32>> {
        if self.counts.get(&glob).is_none_or(|&count| index >= count) {
            return Ok(None);
        }
        Ok(self.matches.get(glob.wrapping_add(index))?.map(|identity| identity as u32))
    }

    pub fn is_known(&self, key: u64) -> Result<bool> {
        Ok(self.files.get(key)?.is_some())
    }

    pub fn get(&self, key: u64) -> Result<Option<u64>> {
        self.files.get(key)
    }

    /// Whether the source is as it was.
    pub fn is_unchanged(&mut self, journal: &Journal, key: u64, identity: u64) -> Result<bool> {
        Ok(self.first_seen(journal, key, identity)? == identity)
    }

    /// The first identity that was given for `key`. The journal has it before any record that depends on what is read.
    pub fn first_seen(&mut self, journal: &Journal, key: u64, identity: u64) -> Result<u64> {
        if let Some(known) = self.files.get(key)? {
            return Ok(known);
        }
        journal.append(&Entry::Source { key, identity })?;
        self.files.insert(key, identity);
        Ok(identity)
    }
}

pub fn changed<T>(source: impl std::fmt::Display) -> Result<T> {
    fail(format!("`{source}` has changed since the run first read it. Start a new run"))
}
