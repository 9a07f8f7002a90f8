//! What the backup holds. The order of fields and variants is part of the journal's format.

use super::packs::Extent;
use crate::error::Result;
use crate::journal::{self, Entry};
use offshoot_os::path_from_bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub content: Content,
    pub mode: u32,
    pub modified_ns: i64,
    pub(super) label: Option<Vec<u8>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Content {
    Folder,
    /// With its target.
    Link(Vec<u8>),
    /// With a number that the file has under all of its names.
    File(u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Change {
    /// A file has `added` after the first `kept` of its extents.
    Write {
        file: u64,
        kept: usize,
        added: Vec<Extent>,
    },
    Put(Vec<u8>, Item),
    Remove(Vec<u8>),
}

/// One part of what has changed between two backups. The parts count only together.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    pub(super) is_first: bool,
    pub(super) is_last: bool,
    pub(super) list: Vec<Change>,
}

#[derive(Default)]
pub(super) struct Index {
    /// By their paths in the folder, whose own is empty.
    pub items: BTreeMap<PathBuf, Item>,
    files: HashMap<u64, Vec<Extent>>,
}

impl Index {
    /// `None` if the run in this state folder makes no backups.
    pub fn read(state: &Path) -> Result<Option<Self>> {
        let (mut index, mut pending) = (None::<Self>, Vec::new());
        journal::read(state, |entry| {
            let Entry::BackedUp(changes) = entry else { return };
            if changes.is_first {
                pending.clear();
            }
            pending.extend_from_slice(&changes.list);
            let index = index.get_or_insert_default();
            if changes.is_last {
                pending.drain(..).for_each(|change| index.apply(change));
            }
        })?;
        Ok(index)
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Write { file, kept, added } => {
                let extents = self.files.entry(file).or_default();
                extents.truncate(kept);
                extents.extend(added);
            }
            Change::Put(path, item) => _ = self.items.insert(path_from_bytes(&path), item),
            Change::Remove(path) => _ = self.items.remove(&path_from_bytes(&path)),
        }
    }

    pub fn extents(&self, file: u64) -> &[Extent] {
        self.files.get(&file).map_or(&[], Vec::as_slice)
    }

    pub fn len_of(&self, file: u64) -> u64 {
        self.extents(file).iter().map(|extent| u64::from(extent.len)).sum()
    }
}
