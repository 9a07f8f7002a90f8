//! What is held in memory of a noted result. The rest is read when it is wanted.

use super::{Attempt, FOLDER, Note, read_note};
use offshoot_core::Finished;
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::path::Path;

/// All but the last two are [`short_hash`]es. Results are sorted by them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Indexed {
    pub identity: u64,
    pub awaited: u64,
    pub inputs: u64,
    pub name: u64,
    pub around_items: u64,
    root: u64,
    offset: u64,
}

pub fn short_hash(value: impl serde::Serialize) -> u64 {
    let hash = blake3::hash(&postcard::to_stdvec(&value).expect("it is plain data"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"))
}

/// What the same step has in every item.
pub fn around_items(name: &str) -> Option<(&str, &str)> {
    Some((name.split_once('[')?.0, name.rsplit_once(']')?.1))
}

impl Indexed {
    pub(super) fn new(attempt: &Attempt, finished: &Finished, (root, offset): (u64, u64)) -> Self {
        Self {
            identity: short_hash(attempt.identity),
            awaited: short_hash(attempt.awaited),
            inputs: short_hash(&finished.inputs),
            name: short_hash(&attempt.name),
            around_items: short_hash(around_items(&attempt.name)),
            root,
            offset,
        }
    }

    pub fn read(&self, state: &Path) -> Option<(Attempt, Box<Finished>)> {
        let mut file = File::open(state.join(FOLDER).join(self.root.to_string())).ok()?;
        file.seek(SeekFrom::Start(self.offset)).ok()?;
        if let (Note::Finished(attempt, finished), _) = read_note(&mut file)? {
            Some((attempt, finished))
        } else {
            None
        }
    }
}
