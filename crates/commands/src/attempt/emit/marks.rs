//! Notices a change to a complete file that no report tells of: a `truncate`, or a write under another name.

use offshoot_filetree::path_hash;
use offshoot_os::file_identity;
use std::collections::HashMap;
use std::fs::Metadata;

/// For a command that never removes a file. They take about 4 MiB.
const MARKS_MAX: usize = 100_000;

/// The size and time of each complete file that is still there, by its path's hash.
#[derive(Default)]
pub struct Marks(HashMap<u64, (u64, i64)>);

impl Marks {
    pub fn add(&mut self, path: &[u8], metadata: &Metadata) {
        if self.0.len() < MARKS_MAX {
            self.0.insert(path_hash(path), (metadata.len(), file_identity(metadata).modified_ns));
        }
    }

    pub fn remove(&mut self, path: &[u8]) {
        self.0.remove(&path_hash(path));
    }

    /// For a file whose time the command may have set.
    pub fn forget_time(&mut self, path: &[u8]) {
        self.0.entry(path_hash(path)).and_modify(|(_, modified_ns)| *modified_ns = i64::MAX);
    }

    /// No write dates a file back.
    pub fn has_changed(&self, path: &[u8], now: &Metadata) -> bool {
        let differs = |&(size, modified_ns): &_| now.len() != size || file_identity(now).modified_ns > modified_ns;
        self.0.get(&path_hash(path)).is_some_and(differs)
    }
}
