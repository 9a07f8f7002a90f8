//! The state folder: its lock and its names.
//!
//! | Name | Content |
//! |---|---|
//! | `lock` | Empty. The root holds a lock on it. |
//! | `journal` | What has happened since the last compaction. |
//! | `ledger` | Facts that compaction keeps for good: finished outputs and the identities of sources. |
//! | `data/` | Standard input, stored streams, what `append` and `stdout` have staged, the seal, and lists of uploads. |

use crate::error::{Context, Result, fail, found};
use crate::mirror::{Mirror, Ownership};
use crate::quota::Quota;
use offshoot_filetree::remove_tree;
use offshoot_os::read_at;
use std::fs::{self, File, TryLockError};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// What is said of a run to a second root.
pub const STILL_GOING: &str = "is still going: another root holds its lock";

pub const JOURNAL: &str = "journal";
pub const NEXT_JOURNAL: &str = "journal.next";
pub const LEDGER: &str = "ledger";
pub const DATA: &str = "data";
pub const LOCK: &str = "lock";
/// For those of commands. The number is the version of their format.
pub const CHECKPOINTS_FOLDER: &str = "checkpoints-1";

/// All that a run keeps in its state folder, the store's names first. Besides these there are `options-*.json`.
pub const STATE_NAMES: [&str; 25] = [
    JOURNAL,
    NEXT_JOURNAL,
    LEDGER,
    LOCK,
    DATA,
    "finished-1",
    CHECKPOINTS_FOLDER,
    "scratch",
    "outcome.json",
    "outcome.new",
    "commands.log",
    "commands.attempts",
    "commands.log.kept",
    "commands.log.new",
    "commands.reports",
    "commands.artifacts",
    "commands.arriving",
    "commands.manifest",
    "commands.failed",
    "control.json",
    "control.new",
    "events.jsonl",
    "events.jsonl.1",
    "events.jsonl.new",
    "events.jsonl.starts",
];

pub struct Folder {
    pub path: PathBuf,
    lock: File,
    /// With one, `path` is only a working copy.
    mirror: Option<Mirror>,
    pub quota: Quota,
    has_met_double: AtomicBool,
    /// The lock that tells that root so.
    giving_way: parking_lot::Mutex<Option<File>>,
}

/// A refused opening has no store to [close](Folder::close) it.
impl Drop for Folder {
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Self> {
        let path = fs::canonicalize(path).cant("open the state folder", path)?;
        let lock = open_private(&path.join(LOCK))?;
        match offshoot_os::lock_after_predecessor(&lock) {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                return fail(format!("the run in `{}` {STILL_GOING}", path.display()));
            }
            Err(TryLockError::Error(error)) => Err(error).cant("lock", &path)?,
        }
        let quota = Quota::new(size_of_tree(&path.join(DATA)).cant("read", &path)?);
        Ok(Self { path, lock, mirror: None, quota, has_met_double: false.into(), giving_way: None.into() })
    }

    pub fn mirrored(mirror: Mirror) -> Result<Self> {
        let mut copy = Self::lock(mirror.copy.path())?;
        copy.mirror = Some(mirror);
        Ok(copy)
    }

    pub fn is_mirrored(&self) -> bool {
        self.mirror.is_some()
    }

    pub fn check_server(&self) -> Result<()> {
        self.mirror.as_ref().map_or(Ok(()), Mirror::check_server)
    }

    /// Whether a root that this one has replaced may still be on its way out, and hold local files.
    pub fn may_be_shared(&self) -> bool {
        self.mirror.as_ref().is_some_and(Mirror::is_newly_taken)
    }

    /// Another root of this run is writing its outputs. Says whether this one must leave it all that they share, which
    /// falls to the first that locks their `area`.
    pub fn gives_way(&self, area: Option<&PathBuf>, is_still_there: impl FnOnce() -> bool) -> bool {
        let (mut held, lock) = (self.giving_way.lock(), area.and_then(|area| File::open(area).ok()));
        let is_first = || !lock.as_ref().is_some_and(|lock| matches!(lock.try_lock(), Err(TryLockError::WouldBlock)));
        if !self.has_met_double.load(SeqCst) && is_first() && is_still_there() {
            self.has_met_double.store(true, SeqCst);
            *held = lock;
        }
        self.has_met_double.load(SeqCst)
    }

    /// Only a mirrored folder can be taken over.
    pub fn ownership(&self, patience: Duration) -> Ownership {
        let local = if self.has_met_double.load(SeqCst) { Ownership::Doubled } else { Ownership::Ours };
        self.mirror.as_ref().map_or(local, |mirror| mirror.ownership(patience))
    }

    /// An object of this name beside the record, if that is in object storage. Globs pass over it.
    pub fn note(&self, name: &str) -> Result<Option<offshoot_s3::Object>> {
        self.mirror.as_ref().map(|mirror| mirror.note(name)).transpose()
    }

    /// The mirror, if there is one, and its name for a path in the folder.
    fn mirror_of(&self, path: &Path) -> Option<(&Mirror, String)> {
        let mirror = self.mirror.as_ref()?;
        let parts: Vec<_> = path.strip_prefix(&self.path).ok()?.iter().map(|part| part.to_string_lossy()).collect();
        Some((mirror, parts.join("/")))
    }

    /// Makes the last range of a file outlast this machine, if the folder is meant to.
    pub fn mirror(&self, path: &Path, range: Range<u64>) -> Result<()> {
        let file = self.is_mirrored().then(|| File::open(path)).transpose().cant("read", path)?;
        file.map_or(Ok(()), |file| self.mirror_open(&file, path, range))
    }

    /// The same for a file that is open. After a restore of the folder, its `path` leads to an older one.
    pub fn mirror_open(&self, file: &File, path: &Path, range: Range<u64>) -> Result<()> {
        let Some((mirror, name)) = self.mirror_of(path) else { return Ok(()) };
        let start = mirror.start_for(&name, &range);
        let data = read_at(file, start, (range.end - start) as usize).cant("read", path)?;
        if start + (data.len() as u64) < range.end {
            return fail(format!("`{}` has been cut short or replaced", path.display()));
        }
        mirror.save(&name, start, data)
    }

    /// Removes a file that counts against the quota, if it can.
    pub fn remove_stream_data(&self, path: &Path) {
        if let Ok(metadata) = fs::metadata(path)
            && fs::remove_file(path).is_ok()
        {
            self.quota.release(metadata.len());
            self.forget(path);
        }
    }

    /// Follows the removal of a file or a folder.
    pub fn forget(&self, path: &Path) {
        if let Some((mirror, name)) = self.mirror_of(path) {
            mirror.forget(&name);
        }
    }

    /// Gives the folder up, though a thread that waits for input may still refer to it.
    pub fn close(&self) {
        // Closing the file wouldn't do, since a command that is being started has a copy of it.
        let _ = self.lock.unlock();
        if self.is_mirrored() {
            let _ = remove_tree(&self.path);
        }
    }

    pub fn own_paths(&self) -> [PathBuf; 5] {
        [JOURNAL, NEXT_JOURNAL, LEDGER, DATA, LOCK].map(|name| self.path.join(name))
    }

    pub fn owns(&self, path: &Path) -> bool {
        let name = path.strip_prefix(&self.path).ok().and_then(|below| below.iter().next()?.to_str());
        name.is_some_and(|name| STATE_NAMES.contains(&name) || name.starts_with("options-") && name.ends_with(".json"))
    }

    pub fn remove_data(&self) {
        let _ = remove_tree(&self.path.join(DATA));
        self.forget(&self.path.join(DATA));
    }
}

/// Opens a file to read and write, and makes it for this user only if it is missing.
pub fn open_private(path: &Path) -> Result<File> {
    offshoot_os::private_file_options().read(true).write(true).create(true).open(path).cant("open", path)
}

fn size_of_tree(path: &Path) -> std::io::Result<u64> {
    match found(fs::symlink_metadata(path))? {
        Some(metadata) if metadata.is_dir() => fs::read_dir(path)?.map(|entry| size_of_tree(&entry?.path())).sum(),
        metadata => Ok(metadata.map_or(0, |metadata| metadata.len())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_folder_is_free_though_a_process_that_is_starting_has_a_copy_of_its_lock() {
        let state = tempfile::tempdir().unwrap();
        let folder = Folder::lock(state.path()).unwrap();
        let _copy = folder.lock.try_clone().unwrap();
        drop(folder);
        assert!(Folder::lock(state.path()).is_ok());
    }
}
