//! What the journal says of the backup. The order of fields and variants is part of its format.

use super::packs::Extent;
use serde::{Deserialize, Serialize};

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
pub enum Change {
    /// A file has `added` after the first `kept` of its extents.
    Write {
        file: u64,
        kept: usize,
        added: Vec<Extent>,
    },
    Put(Vec<u8>, Item),
    Remove(Vec<u8>),
    /// The changes that follow give the whole backup.
    Clear,
}

/// One part of what has changed between two backups. The parts count only together.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    pub(super) is_first: bool,
    pub(super) is_last: bool,
    pub(super) list: Vec<Change>,
}
