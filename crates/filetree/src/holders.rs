//! The names of one file are a *group*, which is known by its first name in its source. A sort may put that name last, and
//! a filter may drop it. So whichever name comes first *holds* the content, and the others are linked to it.

use bytes::Bytes;
use offshoot_graph::FileHeader;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Beyond this, the names of further groups become copies. It is fixed, since no output may depend on memory.
const BYTES_MAX: usize = 8 << 20;
const OVERHEAD_BYTES: usize = 96;

/// The holders that aren't their groups' first names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holders {
    paths: BTreeMap<[u8; 16], Bytes>,
    bytes: usize,
}

pub fn group_of(file: &FileHeader) -> &Bytes {
    file.layout.same_as.as_ref().unwrap_or(&file.path)
}

/// Two sources may each have a group of one name, which `likeness` tells apart.
fn key(group: &[u8], likeness: &[u8]) -> [u8; 16] {
    let hash = blake3::Hasher::new().update(group).update(&[0]).update(likeness).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Holders {
    pub fn get(&self, group: &[u8], likeness: &[u8]) -> Option<&Bytes> {
        if self.paths.is_empty() { None } else { self.paths.get(&key(group, likeness)) }
    }

    pub fn note(&mut self, group: &[u8], likeness: &[u8], holder: &[u8]) {
        if self.bytes < BYTES_MAX {
            let earlier = self.paths.insert(key(group, likeness), Bytes::copy_from_slice(holder));
            self.bytes += holder.len() + OVERHEAD_BYTES;
            self.bytes = self.bytes.saturating_sub(earlier.map_or(0, |earlier| earlier.len() + OVERHEAD_BYTES));
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
