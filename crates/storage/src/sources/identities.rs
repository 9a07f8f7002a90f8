//! What each source was like when the run first read it.

use crate::error::{Result, fail};
use crate::journal::{Entry, Journal};
use crate::table::Table;
use std::collections::HashMap;

#[derive(Default)]
pub struct Identities {
    files: Table,
    /// For each glob, a hash of each match in order. Four bytes a file.
    listings: HashMap<u64, Vec<u32>>,
}

impl Identities {
    pub fn recall(&mut self, entry: &Entry) {
        match entry {
            Entry::Source { key, identity } => self.files.insert(*key, *identity),
            Entry::Listed { key, first, identities } => {
                let listing = self.listings.entry(*key).or_default();
                if let Some(known) = listing.len().checked_sub(*first as usize) {
                    listing.extend(identities.iter().skip(known));
                }
            }
            _ => {}
        }
    }

    pub fn listed(&self, glob: u64, index: u64) -> Option<u32> {
        self.listings.get(&glob)?.get(index as usize).copied()
    }

    /// Whether the source is as it was.
    pub fn is_unchanged(&mut self, journal: &Journal, key: u64, identity: u64) -> Result<bool> {
        Ok(self.first_seen(journal, key, identity)? == identity)
    }

    /// The first identity that was given for `key`. The journal has it before any record that depends on what is read.
    pub fn first_seen(&mut self, journal: &Journal, key: u64, identity: u64) -> Result<u64> {
        if let Some(known) = self.files.get(key) {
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
