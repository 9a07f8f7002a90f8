//! Files that the run has taken one name from, by replacing an old output that was a hard link.
//!
//! That moves the change time of the file under all its names, and one of those may be a source. Such a file counts as
//! having the change time that it had before, until that moves past the run's own last change.

use crate::encoding::key_of;
use crate::error::Result;
use crate::journal::{Entry, Journal};
use crate::table::Table;
use offshoot_os::{FileIdentity, file_identity, name_count};
use parking_lot::Mutex;
use std::fs::Metadata;
use std::path::Path;
use std::time::UNIX_EPOCH;

pub struct Relinked(Mutex<Table>);

fn key(file: FileIdentity) -> u64 {
    key_of(&(file.inode, file.size, file.modified_ns))
}

fn last_change_key(file: FileIdentity) -> u64 {
    key_of(&("last change", key(file)))
}

impl Relinked {
    pub fn new(state_folder: &Path) -> Self {
        Self(Table::new(state_folder).into())
    }

    pub fn recall(&self, file: u64, changed_ns: i64) {
        self.0.lock().insert(file, changed_ns as u64);
    }

    fn record(&self, journal: &Journal, file: u64, changed_ns: i64) -> Result<()> {
        journal.append(&Entry::Relinked { file, changed_ns }).map(|()| self.recall(file, changed_ns))
    }

    fn time(&self, key: u64) -> Option<i64> {
        self.0.lock().get(key).ok().flatten().map(u64::cast_signed)
    }

    /// `relink` gives the file at `path` another name, or replaces it there.
    pub fn during<T>(
        &self,
        journal: &Journal,
        path: &Path,
        file: Option<&Metadata>,
        relink: impl FnOnce() -> T,
    ) -> Result<T> {
        let is_shared = |file: &&Metadata| name_count(file) > 1 || self.time(key(file_identity(file))).is_some();
        let Some(before) = file.filter(is_shared).map(|file| self.identity_of(file)) else { return Ok(relink()) };
        self.record(journal, key(before), before.changed_ns)?;
        self.record(journal, last_change_key(before), i64::MAX)?;
        let outcome = relink();
        // A network disk has a clock of its own, and may show a time from its cache.
        let now = path.symlink_metadata().ok().map(|now| file_identity(&now));
        let clock_ns = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as i64);
        let last_ns = now.map_or(clock_ns, |now| now.changed_ns.max(clock_ns));
        if now.is_some_and(|now| now.inode == before.inode) {
            // To a later root the change stays open, since this one may die just after its rename.
            self.recall(last_change_key(before), last_ns);
        } else {
            self.record(journal, last_change_key(before), last_ns)?;
        }
        Ok(outcome)
    }

    /// A file's identity, as it would be without the run.
    pub fn identity_of(&self, metadata: &Metadata) -> FileIdentity {
        let now = file_identity(metadata);
        let is_own_change = |_: &i64| self.time(last_change_key(now)).is_none_or(|last| now.changed_ns <= last);
        FileIdentity { changed_ns: self.time(key(now)).filter(is_own_change).unwrap_or(now.changed_ns), ..now }
    }
}
