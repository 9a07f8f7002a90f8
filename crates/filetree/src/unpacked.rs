//! Which archive each laid-out file came from. A hard link with no body must not get the bytes of another's file.

use offshoot_graph::FileHeader;
use std::collections::BTreeMap;

/// They take about 8 MiB.
const FILES_MAX: usize = 256 << 10;

/// By a hash of the path. `None` where a file from elsewhere has taken the place.
#[derive(Default)]
pub struct Unpacked(BTreeMap<u64, Option<u64>>);

pub fn path_hash(path: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(path).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Unpacked {
    pub fn note(&mut self, file: &FileHeader) {
        let archive = file.notes.archive();
        if archive.is_some() && self.0.len() < FILES_MAX {
            self.0.insert(path_hash(&file.path), archive);
        } else if !self.0.is_empty() {
            self.0.entry(path_hash(&file.path)).and_modify(|known| *known = archive);
        }
    }

    /// Whether the file at `first` is the one that this link names, as far as is known.
    pub fn may_name(&self, link: &FileHeader, first: &[u8]) -> bool {
        let Some(archive) = link.notes.archive() else { return true };
        self.0.get(&path_hash(first)).map_or(self.0.len() >= FILES_MAX, |&known| known == Some(archive))
    }
}
