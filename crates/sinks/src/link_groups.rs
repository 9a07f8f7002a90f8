//! Links each name of a file to the one that came first to this sink, whichever was first in its source.
//!
//! That follows from the manifest alone, so every pass and every root finds the same.

use crate::manifest::{self, Place, Record};
use crate::root::SinkRoot;
use offshoot_filetree::group_of;
use offshoot_graph::FileKind;
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::prefix::Prefix;
use offshoot_state::staging::Staged;
use offshoot_state::table::Table;

#[derive(Default)]
pub struct LinkGroups(Option<Box<Index>>);

struct Index {
    /// Where the manifest has the first record of each group.
    holders: Table,
    end: Place,
}

impl LinkGroups {
    /// `record` is among those that a commit adds to the manifest, between these two places.
    pub fn regroup(
        &mut self,
        root: &SinkRoot,
        manifest: &Staged,
        (from, to): (Place, Prefix),
        mut record: Record,
    ) -> Result<Record> {
        let Some(keys) = keys(&record) else { return Ok(record) };
        // What was indexed may have been rolled back, and acknowledged records may have been lost.
        let anew =
            [Place::default(), from].into_iter().map(|end| Index { holders: Table::new(&root.folder.path), end });
        let mut indexes = self.0.take().into_iter().chain(anew.map(Box::new));
        self.0 = indexes.find_map(|mut index| index.reach(manifest, to).then_some(index));
        let [holder, twin] = keys.map(|key| {
            let first = self.0.as_ref().map_or(Ok(None), |index| index.holders.get(key));
            first.map(|first| first.filter(|&first| first < record.offset))
        });
        if let Some(holder) = holder? {
            let (path, header) = (manifest::read_at(manifest, holder)?.header.path, &mut record.header);
            if path != header.path {
                (header.layout.same_as, header.layout.has_content) = (Some(path), true);
            }
        } else if twin?.is_some() {
            // What it names is another source's file, which differs only in its time.
            (record.header.layout.same_as, record.header.layout.has_content) = (None, false);
        }
        Ok(record)
    }
}

impl Index {
    /// Says whether it now covers exactly these records.
    fn reach(&mut self, manifest: &Staged, to: Prefix) -> bool {
        let note = |_, record: Record| {
            for key in keys(&record).into_iter().flatten() {
                if self.holders.get(key)?.is_none() {
                    self.holders.insert(key, record.offset);
                }
            }
            Ok(true)
        };
        manifest::visit(manifest, &mut self.end, to.len, note).is_ok() && self.end.log == to
    }
}

/// With its time and without. `None` unless it is one of several names, and has a body.
fn keys(Record { header, body, .. }: &Record) -> Option<[u64; 2]> {
    let is_linked = header.notes.has_other_names || header.layout.same_as.is_some();
    (header.kind == FileKind::File && is_linked && !header.lacks_content())
        .then(|| key_of(&(group_of(header), header.mode, body, &header.layout.holes)))
        .map(|timeless| [key_of(&(timeless, header.notes.time)), timeless])
}
