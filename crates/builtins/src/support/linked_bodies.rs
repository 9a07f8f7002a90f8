//! Lets a hard link from `untar` share the kept body of the file that it names, so that the two can be parted.

use offshoot_graph::{FileHeader, FileKind};
use std::collections::{BTreeMap, BTreeSet};

/// A link to a later file than these stays without a body, as does one to a later link. It is fixed, since the output must
/// not depend on memory.
const FILES_MAX: usize = 32 << 10;
const ENTRY_BYTES: usize = 48;

/// Files are known by their places in the stock.
#[derive(Default)]
pub struct LinkedBodies {
    /// By a hash of the input's number, the archive and the path.
    places: BTreeMap<[u8; 16], u64>,
    /// Likewise for the links that have got a body, which a later link may name.
    link_places: BTreeMap<[u8; 16], u64>,
    named_by_links: BTreeSet<u64>,
}

fn key(input: usize, archive: u64, path: &[u8]) -> [u8; 16] {
    let hash =
        blake3::Hasher::new().update(&input.to_le_bytes()).update(&archive.to_le_bytes()).update(path).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl LinkedBodies {
    /// Notes a file that is to be kept at `place`. For a link without a body, it gives the place of the file it names.
    pub fn meet(&mut self, input: usize, file: &FileHeader, place: u64) -> Option<u64> {
        if !file.notes.is_unpacked() {
            return None;
        }
        let own = key(input, file.notes.origin, &file.path);
        self.places.remove(&own);
        self.link_places.remove(&own);
        if file.kind == FileKind::File && !file.lacks_content() && self.places.len() < FILES_MAX {
            self.places.insert(own, place);
        }
        let first = file.layout.same_as.as_ref().filter(|_| file.lacks_content())?;
        let first = key(input, file.notes.origin, first);
        let first = *self.places.get(&first).or(self.link_places.get(&first))?;
        self.named_by_links.insert(first);
        if self.link_places.len() < FILES_MAX {
            self.link_places.insert(own, place);
        }
        Some(first)
    }

    pub fn has_other_names(&self, place: u64) -> bool {
        self.named_by_links.contains(&place)
    }

    pub fn bytes(&self) -> usize {
        (self.places.len() + self.link_places.len() + self.named_by_links.len()) * ENTRY_BYTES
    }
}
