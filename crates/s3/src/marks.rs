//! Folders of a cache, which globs pass over. Each holds an empty object that says so.

use crate::{Object, Result};
use futures::TryStreamExt;
use parking_lot::Mutex;
use std::collections::BTreeSet;

const MARK: &str = ".offshoot-folder";
/// Only folders of these names are asked about, since each question is a request.
const NAMES: [&str; 2] = ["results-1", "durations-1"];

impl Object {
    /// Call it before each write in this folder. A process marks each folder once.
    pub async fn mark_as_cache(&self) -> Result<()> {
        static MARKED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
        debug_assert!(self.key.filename().is_some_and(|name| NAMES.contains(&name)));
        if !MARKED.lock().contains(&self.to_string()) {
            self.below(MARK)?.write([]).await?;
            MARKED.lock().insert(self.to_string());
        }
        Ok(())
    }
}

/// It is asked about the paths below one folder, in their order.
#[derive(Default)]
pub struct CacheFinder {
    /// The folders above the last path that were asked about, and whether each has the mark.
    known: Vec<(String, bool)>,
}

impl CacheFinder {
    pub async fn is_in_cache(&mut self, base: &Object, path: &str) -> Result<bool> {
        self.known.retain(|(folder, _)| path.starts_with(folder));
        let folders = path.match_indices('/').map(|(end, _)| &path[..=end]);
        for folder in folders.filter(|folder| folder.rsplit('/').nth(1).is_some_and(|name| NAMES.contains(&name))) {
            if self.known.iter().all(|(known, _)| known != folder) {
                // A listing, since the keys may not read what the glob excludes.
                let mark = base.below(folder)?.list_level(MARK).try_next().await?;
                self.known.push((folder.into(), mark.is_some()));
            }
        }
        Ok(self.known.iter().any(|(_, is_marked)| *is_marked))
    }
}
