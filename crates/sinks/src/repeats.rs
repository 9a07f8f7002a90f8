//! Files and links that come to a `write_files` again with the same path, mode and content. They count as saved, and are passed over.
//!
//! A commit finds them when their paths prove to be taken, and journals which they are, for whoever publishes it.

use crate::layout::content_of;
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

/// For each path in a manifest, the index of its first file or link, and a hash of that one's mode and content.
pub struct FirstFiles(Table);

impl FirstFiles {
    /// Of those that `state` describes. It has none if their records have been lost.
    pub fn read(root: &SinkRoot, manifest: &Staged, state: &SinkState) -> Self {
        let (mut firsts, mut end) = (Table::new(&root.folder.path), Place::default());
        let read = manifest::visit(manifest, &mut end, state.log.len, |index, record| {
            let path = &record.header.path;
            if let Some(content) = content(&firsts, &record)?
                && firsts.get(index_key(path))?.is_none()
            {
                firsts.insert(index_key(path), index);
                firsts.insert(content_key(path), content);
            }
            Ok(true)
        });
        Self(if read.is_ok() && end.log == state.log { firsts } else { Table::new(&root.folder.path) })
    }

    pub fn is_repeated_by(&self, index: u64, record: &Record) -> Result<bool> {
        let path = &record.header.path;
        let is_later = self.0.get(index_key(path))?.is_some_and(|first| first < index);
        Ok(is_later && self.0.get(content_key(path))? == content(&self.0, record)?)
    }
}

fn index_key(path: &[u8]) -> u64 {
    key_of(&("index", path))
}

fn content_key(path: &[u8]) -> u64 {
    key_of(&("content", path))
}

/// A hard link with no body has that of the file which it names.
fn content(firsts: &Table, record @ Record { header, .. }: &Record) -> Result<Option<u64>> {
    match (header.kind, header.layout.same_as.as_ref().filter(|_| header.lacks_content())) {
        (FileKind::Folder, _) => Ok(None),
        (FileKind::File, Some(first)) => firsts.get(content_key(first)),
        (kind, _) => Ok(Some(key_of(&(kind.name(), header.mode, content_of(record), &header.layout.holes)))),
    }
}
