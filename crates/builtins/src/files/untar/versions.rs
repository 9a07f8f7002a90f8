//! Tells apart the entries that an archive has for one path, so that a hard link is bound to the one before it.
//!
//! A list of all paths wouldn't fit in a state. So a Bloom filter says which may have come before, and only those are
//! listed. A path that it mistakes for a repeat just gets a number that it didn't need.

use offshoot_filetree::path_hash;
use offshoot_graph::FileHeader;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const FILTER_WORDS: u64 = 4096;
const BITS_A_PATH: u32 = 4;
/// Versions of further paths count as one. It is fixed, since every attempt must give the same numbers.
const LISTED_MAX: usize = 2048;
const ENTRY_BYTES: usize = 24;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Versions {
    /// The words that aren't 0.
    filter: BTreeMap<u16, u64>,
    /// By a hash of the path. Any other has version 0.
    latest: BTreeMap<u64, u64>,
    numbered: u64,
}

impl Versions {
    /// The version of the archive's next entry. A hard link has that of the file that it names.
    pub fn number(&mut self, entry: &FileHeader) -> u64 {
        let key = path_hash(&entry.path);
        let word = self.filter.entry((key % FILTER_WORDS) as u16).or_default();
        let bits = (1..=BITS_A_PATH).fold(0, |bits, nth| bits | 1 << (key.rotate_left(6 * nth) % 64));
        let may_be_repeat = std::mem::replace(word, *word | bits) & bits == bits;
        self.numbered += 1;
        let version = match &entry.layout.same_as {
            Some(first) => self.latest.get(&path_hash(first)).copied().unwrap_or(0),
            None if may_be_repeat && (self.latest.len() < LISTED_MAX || self.latest.contains_key(&key)) => {
                self.numbered
            }
            None => 0,
        };
        if self.latest.contains_key(&key) || version != 0 && self.latest.len() < LISTED_MAX {
            self.latest.insert(key, version);
        }
        version
    }

    pub fn bytes(&self) -> usize {
        (self.filter.len() + self.latest.len()) * ENTRY_BYTES
    }
}
