//! Tells apart the entries that an archive has for one path, so that a hard link is bound to the one before it.
//!
//! A list of all paths wouldn't fit in a state. So a Bloom filter says which may have come before, and only those are
//! listed. A path that it mistakes for a repeat just gets a number that it didn't need.

use offshoot_filetree::path_hash;
use offshoot_graph::FileHeader;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const FILTER_WORDS: u64 = 4096;
const LATE_FILTER_WORDS: usize = 256 << 10;
const BITS_A_PATH: u32 = 4;
/// So many fit in a saved state. These limits are fixed, since every attempt must give the same numbers.
const SAVED_MAX: usize = 2048;
const LISTED_MAX: usize = 256 << 10;
const ENTRY_BYTES: usize = 24;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Versions {
    /// The words that aren't 0.
    filter: BTreeMap<u16, u64>,
    /// By a hash of the path. Any other has version `first`.
    latest: BTreeMap<u64, u64>,
    numbered: u64,
    /// It is saved apart.
    #[serde(skip)]
    pub first: u64,
    /// A larger filter for the paths that come once no state can be saved anyway.
    #[serde(skip)]
    late_filter: Vec<u64>,
}

impl Versions {
    /// The version of the archive's next entry. A hard link has that of the file that it names, or else one that no file
    /// has. Unless entries `may_be_parted`, their order binds a link anyway, so those in doubt count as one.
    pub fn number(&mut self, entry: &FileHeader, may_be_parted: bool) -> u64 {
        let key = path_hash(&entry.path);
        let is_late = !self.fits_in_a_state();
        let word = self.filter.entry((key % FILTER_WORDS) as u16).or_default();
        let bits = (1..=BITS_A_PATH).fold(0, |bits, nth| bits | 1 << (key.rotate_left(6 * nth) % 64));
        let mark = |word: &mut u64| std::mem::replace(word, *word | bits) & bits == bits;
        let may_be_repeat = if is_late {
            self.late_filter.resize(LATE_FILTER_WORDS, 0);
            *word & bits == bits || mark(&mut self.late_filter[key as usize % LATE_FILTER_WORDS])
        } else {
            mark(word)
        };
        self.numbered += 1;
        let has_room = self.latest.len() < if may_be_parted { LISTED_MAX } else { SAVED_MAX };
        let unlisted = if may_be_parted && !has_room { self.numbered } else { self.first };
        let version = match &entry.layout.same_as {
            Some(first) => self.latest.get(&path_hash(first)).copied().unwrap_or(unlisted),
            None if may_be_repeat && (has_room || self.latest.contains_key(&key)) => self.numbered,
            None => unlisted,
        };
        if self.latest.contains_key(&key) || version != self.first && has_room {
            self.latest.insert(key, version);
        }
        version
    }

    /// Lets an endless series of archives have states between them.
    pub fn end_archive(&mut self) {
        if !self.fits_in_a_state() {
            self.numbered += 1;
            *self = Self { numbered: self.numbered, first: self.numbered, ..Self::default() };
        }
    }

    pub fn fits_in_a_state(&self) -> bool {
        self.latest.len() <= SAVED_MAX
    }

    pub fn bytes(&self) -> usize {
        (self.filter.len() + self.latest.len()) * ENTRY_BYTES + size_of_val(&self.late_filter[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_never_has_the_version_of_a_later_file_however_long_the_archive() {
        for (others, copies, is_bound) in [(100_000, 1, true), (1_000_000, 1, true), (2 * LISTED_MAX, 2, false)] {
            let mut versions = Versions::default();
            let mut number = |path: &str, same_as: Option<&'static str>| {
                let mut header = FileHeader::plain(bytes::Bytes::from(path.to_owned()));
                header.layout.same_as = same_as.map(Into::into);
                versions.number(&header, true)
            };
            (0..others).for_each(|other| _ = number(&(other / copies).to_string(), None));
            let [old, link, new] = [number("a", None), number("b", Some("a")), number("a", None)];
            assert_eq!((link == old, link == new), (is_bound, false));
        }
    }
}
