//! Passes a folder that an attempt hasn't touched on to the next. Making and removing one is much of what a small command costs.

use crate::runner::lock;
use offshoot_os::{FileIdentity, file_identity, file_mode};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

const SPARES_MAX: usize = 16;
/// The attempt's folder and those in it, each with the number of its entries.
const PARTS: [(&str, usize); 4] = [("work", 0), ("tmp", 0), ("home", 0), ("", 3)];

#[derive(Default)]
pub struct SpareFolders(Mutex<Vec<PathBuf>>);

/// How an attempt's folders are. Their times tell of changes to attributes too.
#[derive(PartialEq)]
pub struct Condition(Vec<(FileIdentity, u32)>);

impl Condition {
    pub fn of(root: &Path) -> Option<Self> {
        let of_part =
            |(name, _)| root.join(name).symlink_metadata().ok().map(|it| (file_identity(&it), file_mode(&it)));
        PARTS.into_iter().map(of_part).collect::<Option<_>>().map(Self)
    }
}

/// Its methods block.
impl SpareFolders {
    /// Gives whether it had one to move to `root`.
    pub fn take(&self, root: &Path) -> bool {
        let spare = lock(&self.0).pop();
        spare.is_some_and(|spare| fs::rename(spare, root).is_ok())
    }

    /// Gives whether it has moved the folder away. No process may be using that.
    pub fn offer(&self, root: &Path, when_new: Condition) -> bool {
        // Times may be too coarse to show a quick command's files.
        let is_empty =
            |(name, entries)| root.join(name).read_dir().is_ok_and(|all| all.take(entries + 1).count() == entries);
        let spare = root.with_extension("spare");
        let is_wanted = lock(&self.0).len() < SPARES_MAX;
        let is_untouched = is_wanted && Condition::of(root) == Some(when_new) && PARTS.into_iter().all(is_empty);
        let is_taken = is_untouched && fs::rename(root, &spare).is_ok();
        lock(&self.0).extend(is_taken.then_some(spare));
        is_taken
    }
}
