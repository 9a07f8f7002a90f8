//! Which archive each laid-out file came from. A hard link with no body must not get the bytes of another's file.

use offshoot_graph::FileHeader;
use std::collections::BTreeMap;

/// By a hash of the path.
#[derive(Default)]
pub struct Unpacked(BTreeMap<u64, u64>);

pub fn path_hash(path: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(path).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Unpacked {
    pub fn note(&mut self, file: &FileHeader) {
        if let Some(archive) = file.notes.archive() {
            self.0.insert(path_hash(&file.path), archive);
        } else if !self.0.is_empty() {
            self.0.remove(&path_hash(&file.path));
        }
    }

    /// Whether the file at `first` is the one that this link names.
    pub fn may_name(&self, link: &FileHeader, first: &[u8]) -> bool {
        link.notes.archive().is_none_or(|archive| self.0.get(&path_hash(first)) == Some(&archive))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_names_no_other_archives_file_however_many_came_before() {
        let file = |path: String, archive| {
            let mut header = FileHeader::plain(bytes::Bytes::from(path));
            header.notes.origin = offshoot_graph::FileNotes::origin_of_archive(&[archive]);
            header
        };
        let mut unpacked = Unpacked::default();
        (0..=300_000).for_each(|name| unpacked.note(&file(name.to_string(), 0)));
        assert_eq!([0, 1].map(|archive| unpacked.may_name(&file("link".into(), archive), b"300000")), [true, false]);
    }
}
