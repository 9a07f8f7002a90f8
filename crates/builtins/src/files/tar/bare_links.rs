//! Hard links from `untar` have no body, so an archive can be unpacked only if each comes after the file that it names.

use crate::files::paths::refuse;
use crate::support::{Limit, state};
use bytes::Bytes;
use offshoot_filetree::{lost_first_name, path_hash};
use offshoot_graph::{FileHeader, FileKind};
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What one name takes in the set.
const NAME_BYTES: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BareLinks {
    /// A hash of the path of each packed file that came from `untar`, until they pass the limit.
    packed: BTreeSet<u64>,
    has_forgotten: bool,
    /// The encoded headers of links that came before their files, by path.
    early: BTreeMap<Bytes, Bytes>,
    early_bytes: usize,
    /// The archive that each of `packed` is from, where that is known. It is saved apart.
    #[serde(skip)]
    pub archives: BTreeMap<u64, u64>,
}

fn weight(header: &Bytes) -> usize {
    2 * (header.len() + size_of::<Bytes>())
}

impl BareLinks {
    /// Whether the file can be packed now. If not, it is kept for the end.
    pub fn admit(&mut self, file: &FileHeader, limit: Limit) -> Result<bool, Fault> {
        self.early_bytes -= self.early.remove(&file.path).as_ref().map_or(0, weight);
        if !file.notes.is_unpacked() || file.kind == FileKind::Folder {
            self.forget(&file.path);
            return Ok(true);
        }
        if self.missing(file).is_some() {
            let header = file.to_piece().parts().1.clone();
            self.early_bytes += weight(&header);
            self.early.insert(Bytes::copy_from_slice(&file.path), header);
            return limit
                .check(self.early_bytes, "the list of hard links that came before their files")
                .map(|()| false);
        }
        self.has_forgotten |= self.packed.len() * NAME_BYTES >= limit.0;
        self.forget(&file.path);
        if !self.has_forgotten {
            let key = path_hash(&file.path);
            self.packed.insert(key);
            self.archives.extend(file.notes.archive().map(|archive| (key, archive)));
        }
        Ok(true)
    }

    /// Another file takes this path, and a link would be unpacked as that.
    fn forget(&mut self, path: &[u8]) {
        if !self.archives.is_empty() && self.archives.remove(&path_hash(path)).is_some() {
            self.packed.remove(&path_hash(path));
        }
    }

    /// The links that were kept for the end. It fails if the file of one never came.
    pub fn finish(&mut self, limit: Limit) -> Result<Vec<FileHeader>, Fault> {
        let links: Vec<_> = std::mem::take(&mut self.early).values().map(FileHeader::decode).collect();
        self.early_bytes = 0;
        match links.iter().find_map(|link| Some((link, self.missing(link)?))) {
            None => Ok(links),
            Some(_) if self.has_forgotten => Err(limit.passed_by("the list of files that a hard link may name")),
            Some((link, first)) => Err(refuse(&link.path, format_args!("can't be packed: {}", lost_first_name(first)))),
        }
    }

    fn missing<'a>(&self, file: &'a FileHeader) -> Option<&'a Bytes> {
        let is_packed = |key| self.packed.contains(&key) && self.archives.get(&key).copied() == file.notes.archive();
        file.layout.same_as.as_ref().filter(|first| file.lacks_content() && !is_packed(path_hash(first)))
    }

    pub fn bytes(&self) -> usize {
        (self.packed.len() + 2 * self.archives.len()) * NAME_BYTES + self.early_bytes
    }

    pub fn fits_in_a_state(&self) -> bool {
        self.bytes() <= state::HELD_BYTES_MAX
    }
}
