//! Passes a folder that an attempt hasn't touched on to the next. Making and removing one is much of what a small command costs.

use crate::runner::lock;
use offshoot_os::{FileIdentity, file_identity, file_mode};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

const SPARES_MAX: usize = 64;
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

/// For an attempt's folder. It is short, like the workplace's.
pub fn new_name() -> String {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed).to_string()
}

/// Its methods block.
impl SpareFolders {
    /// One in this workplace, as it is now.
    pub fn take(&self, workplace: &Path) -> Option<(PathBuf, Condition)> {
        let spare = lock(&self.0).pop().filter(|spare| spare.parent() == Some(workplace))?;
        Condition::of(&spare).map(|condition| (spare, condition))
    }

    /// Gives whether it has moved the folder away. No process may be using that.
    pub fn offer(&self, root: &Path, when_new: Condition) -> bool {
        // Times may be too coarse to show a quick command's files.
        let is_empty =
            |(name, entries)| root.join(name).read_dir().is_ok_and(|all| all.take(entries + 1).count() == entries);
        let spare = root.with_file_name(new_name());
        let is_wanted = lock(&self.0).len() < SPARES_MAX;
        let is_untouched = is_wanted && Condition::of(root) == Some(when_new) && PARTS.into_iter().all(is_empty);
        let is_taken = is_untouched && fs::rename(root, &spare).is_ok();
        lock(&self.0).extend(is_taken.then_some(spare));
        is_taken
    }
}
