//! How far back the latest version of each playlist reaches. A file's own header tells only of the playlists that it passed.

use super::Record;
use offshoot_graph::FileHeader;
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::prefix::Prefix;
use offshoot_state::staging::Segments;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Playlists {
    /// The list that it describes.
    pub list: Prefix,
    files: i64,
    /// For the key of each playlist's path, the number of the first file that it names.
    firsts: BTreeMap<u64, i64>,
    by_first: BTreeSet<(i64, u64)>,
}

impl Playlists {
    /// A version comes after the files that it names, so the retained part of a list has all that count.
    pub fn read(records: &mut Segments, mut offset: u64, list: Prefix) -> Result<Self> {
        let mut playlists = Self { list, ..Self::default() };
        while offset < list.len {
            playlists.note(&Record::read(records, &mut offset)?.header);
        }
        Ok(playlists)
    }

    pub fn note(&mut self, header: &FileHeader) {
        let Some(version) = header.notes.listing.filter(|listing| listing.is_version) else { return self.files += 1 };
        let (key, first) = (key_of(&header.path), self.files - i64::from(version.reach));
        if let Some(earlier) = self.firsts.remove(&key) {
            self.by_first.remove(&(earlier, key));
        }
        if version.reach > 0 {
            self.firsts.insert(key, first);
            self.by_first.insert((first, key));
        }
    }

    /// How many of the latest files must stay.
    pub fn reach(&self) -> u64 {
        self.by_first.first().map_or(0, |(first, _)| self.files.abs_diff(*first))
    }
}
