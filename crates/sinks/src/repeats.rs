//! Files that come to a `write_files` again with the same path, mode and bytes. They count as saved, and are passed over.
//!
//! A commit finds them when their paths prove to be taken, and journals which they are, for whoever publishes it.

use crate::manifest::{self, Place, Record};
use crate::root::SinkRoot;
use offshoot_graph::FileKind;
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::sink_state::SinkState;
use offshoot_state::staging::Staged;
use offshoot_state::table::Table;

/// The repeats among the files that a commit of one sink adds.
pub struct Repeats {
    commit: u64,
    has_any: bool,
}

impl Repeats {
    /// `to` is the state that is committed.
    pub fn of(root: &SinkRoot, to: &SinkState) -> Result<Self> {
        let commit = key_of(&("repeats", to.id, to.digest()));
        Ok(Self { commit, has_any: root.identities.lock().is_known(commit)? })
    }

    pub fn note(&self, root: &SinkRoot, index: u64) -> Result<()> {
        let note = |fact| root.identities.lock().first_seen(&root.journal, fact, 0).map(drop);
        note(self.commit).and_then(|()| note(key_of(&(self.commit, index))))
    }

    /// Only of those that were noted before this was made.
    pub fn contains(&self, root: &SinkRoot, index: u64) -> Result<bool> {
        Ok(self.has_any && root.identities.lock().is_known(key_of(&(self.commit, index)))?)
    }
}

/// For the path, mode and bytes of each plain file in a manifest, the first index that has them.
pub struct FirstFiles(Table);

impl FirstFiles {
    /// Of those that `state` describes. It has none if their records have been lost.
    pub fn read(root: &SinkRoot, manifest: &Staged, state: &SinkState) -> Self {
        let (mut firsts, mut end) = (Table::new(&root.folder.path), Place::default());
        let read = manifest::visit(manifest, &mut end, state.log.len, |index, record| {
            if let Some(key) = key(&record)
                && firsts.get(key)?.is_none()
            {
                firsts.insert(key, index);
            }
            Ok(true)
        });
        Self(if read.is_ok() && end.log == state.log { firsts } else { Table::new(&root.folder.path) })
    }

    pub fn is_repeated_by(&self, index: u64, record: &Record) -> Result<bool> {
        Ok(key(record).map_or(Ok(None), |key| self.0.get(key))?.is_some_and(|first| first < index))
    }
}

fn key(Record { header, body }: &Record) -> Option<u64> {
    (header.kind == FileKind::File && !header.lacks_content())
        .then(|| key_of(&(&header.path, header.mode, body, &header.layout.holes)))
}
