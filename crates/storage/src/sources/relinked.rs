//! Files that the run has taken one name from, by replacing an old output that was a hard link.
//!
//! That moves the change time of the file under all its names, and one of those may be a source. Such a file counts as
//! having the change time that it had before, for as long as its size and modification time stay.

use crate::encoding::key_of;
use crate::error::Result;
use crate::journal::{Entry, Journal};
use crate::table::Table;
use offshoot_os::{FileIdentity, file_identity};
use parking_lot::Mutex;
use std::fs::Metadata;
use std::path::Path;

pub struct Relinked(Mutex<Table>);

fn key(file: FileIdentity) -> u64 {
    key_of(&(file.inode, file.size, file.modified_ns))
}

impl Relinked {
    pub fn new(state_folder: &Path) -> Self {
        Self(Table::new(state_folder).into())
    }

    pub fn recall(&self, file: u64, changed_ns: i64) {
        self.0.lock().insert(file, changed_ns as u64);
    }

    /// Call it before a file with several names gains or loses one.
    pub fn note(&self, journal: &Journal, metadata: &Metadata) -> Result<()> {
        let identity = file_identity(metadata);
        let (file, changed_ns) = (key(identity), identity.changed_ns);
        if self.0.lock().get(file)?.is_none() {
            journal.append(&Entry::Relinked { file, changed_ns })?;
            self.recall(file, changed_ns);
        }
        Ok(())
    }

    /// A file's identity, as it would be without the run.
    pub fn identity_of(&self, metadata: &Metadata) -> FileIdentity {
        let now = file_identity(metadata);
        let before = self.0.lock().get(key(now)).ok().flatten();
        FileIdentity { changed_ns: before.map_or(now.changed_ns, |time| time as i64), ..now }
    }
}
