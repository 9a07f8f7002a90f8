//! How the paths that a run has read start, so that most missed globs need no pass over the journal.

use crate::encoding::key_of;
use crate::error::Result;
use crate::journal::Entry;
use crate::own_folder::moved;
use crate::remote::facts::Fact;
use crate::table::Table;
use offshoot_os::path_bytes;
use std::collections::BTreeMap;
use std::path::Path;

pub struct Starts {
    /// The lengths that globs have asked about, each with whether the earlier reads have been added for it.
    lengths: BTreeMap<usize, bool>,
    known: Table,
}

impl Starts {
    pub fn new(state_folder: &Path) -> Self {
        Self { lengths: BTreeMap::new(), known: Table::new(state_folder) }
    }

    pub fn add(&mut self, entry: &Entry) -> Result<()> {
        if self.lengths.is_empty() {
            return Ok(());
        }
        for_each_read(entry, |path, _| {
            for key in self.lengths.keys().filter_map(|&len| path_bytes(path).get(..len)).map(|start| key_of(&start)) {
                self.known.insert(key, 0);
            }
            Ok(())
        })
    }

    /// `None` until all earlier reads have been added after such an answer, and [`Self::note_whole`] has been called.
    pub fn has(&mut self, start: &[u8]) -> Result<Option<bool>> {
        let is_whole = *self.lengths.entry(start.len()).or_default();
        is_whole.then(|| Ok(self.known.get(key_of(&start))?.is_some())).transpose()
    }

    pub fn note_whole(&mut self, start: &[u8]) {
        self.lengths.insert(start.len(), true);
    }
}

/// Gives `work` each path that an entry has as read, with the levels above it that are links.
pub fn for_each_read(entry: &Entry, mut work: impl FnMut(&Path, &[usize]) -> Result<()>) -> Result<()> {
    match entry {
        Entry::Read(paths) => paths.iter().try_for_each(|(path, _)| work(&path, &[])),
        Entry::Remote(Fact::Read(objects)) => objects.iter().try_for_each(|(name, _)| work(&name, &[])),
        Entry::Way { path, links } => work(&moved(path), links),
        _ => Ok(()),
    }
}
