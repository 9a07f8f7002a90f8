//! Makes many files and folders durable at once.

use crate::error::{Context, Result, found};
use crate::watches::{sync_disk, sync_file, watch_disk_of};
use offshoot_os::{sync_dir, sync_open_dir};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::thread::ScopedJoinHandle;

/// Beyond this many paths, whole disks are synced where that works. It also waits for other programs' writes, so it isn't
/// done sooner.
const PATHS_MAX: usize = 256;
/// Elsewhere, files are synced whenever this many wait, so that their names needn't all be held.
const WAITING_FILES_MAX: usize = 4096;
/// Concurrent syncs share the disk's flushes.
const THREADS_MAX: usize = 16;
/// Work on this many files is worth a thread.
pub const SHARE_ITEMS_MIN: usize = 32;
/// More threads would mostly wait for the locks of the same folders.
const SHARES_MAX: usize = 8;

#[derive(Default)]
pub struct Syncs {
    files: BTreeSet<PathBuf>,
    folders: BTreeSet<PathBuf>,
    /// Folders that can't be opened later.
    held: BTreeMap<PathBuf, File>,
    is_crowded: bool,
    /// A folder on each device that is synced whole.
    disks: BTreeMap<u64, PathBuf>,
    /// The last folder that was asked about, and whether `disks` covers it.
    last: Option<(PathBuf, bool)>,
    fault: Option<Fault>,
}

impl Syncs {
    /// A file's content, without its name. It must not change after the next call of this, and its writes must have been
    /// [watched](crate::watches).
    pub fn content(&mut self, file: &Path) {
        if self.is_covered(folder_of(file)) {
            return;
        }
        if self.files.len() >= WAITING_FILES_MAX {
            let files = std::mem::take(&mut self.files);
            let synced = self.sync_all(&files, &BTreeSet::new());
            self.fault = self.fault.take().or(synced.err());
        }
        self.files.insert(file.to_owned());
    }

    /// The entry for `path` in its folder.
    pub fn name(&mut self, path: &Path) {
        let folder = folder_of(path);
        if !self.folders.contains(folder) && !self.held.contains_key(folder) && !self.is_covered(folder) {
            self.folders.insert(folder.to_owned());
        }
    }

    /// Opens these folders while that can still be done. Those that were held before have had their last name.
    pub fn hold_only<'a>(&mut self, folders: impl Iterator<Item = &'a Path>) -> Result<()> {
        let mut left = std::mem::take(&mut self.held);
        for folder in folders {
            let open = left.remove(folder).map_or_else(|| File::open(folder), Ok).cant("sync", folder)?;
            self.folders.remove(folder);
            self.held.insert(folder.to_owned(), open);
        }
        left.iter().try_for_each(|(path, folder)| sync_open_dir(folder).cant("sync", path))
    }

    /// Does work on many files at once, which may ask for syncs.
    pub fn gather<T: Sync>(
        &mut self,
        items: &[T],
        items_min: usize,
        work: impl Fn(&[T], &mut Self) -> Result<()> + Sync,
    ) -> Result<()> {
        let (is_crowded, all) = (self.is_crowded, Mutex::new(self));
        map_shares(items, items_min, |share| {
            let mut own = Self { is_crowded, ..Self::default() };
            let outcome = work(share, &mut own);
            all.lock().absorb(own);
            outcome
        })
        .map(drop)
    }

    fn absorb(&mut self, other: Self) {
        self.is_crowded |= other.is_crowded;
        self.disks.extend(other.disks);
        self.folders.extend(other.folders);
        self.fault = self.fault.take().or(other.fault);
        other.files.iter().for_each(|file| self.content(file));
    }

    /// Whether the folder's whole disk will be synced.
    fn is_covered(&mut self, folder: &Path) -> bool {
        self.is_crowded |= self.files.len() + self.folders.len() >= PATHS_MAX;
        if !self.is_crowded {
            return false;
        }
        if let Some((_, is_covered)) = self.last.as_ref().filter(|(last, _)| last == folder) {
            return *is_covered;
        }
        let is_covered = watch_disk_of(folder).map(|device| self.disks.insert(device, folder.to_owned())).is_some();
        self.last = Some((folder.to_owned(), is_covered));
        is_covered
    }

    pub fn run(mut self) -> Result<()> {
        self.fault.take().map_or(Ok(()), Err)?;
        self.hold_only(std::iter::empty())?;
        let (mut files, mut folders) = (std::mem::take(&mut self.files), std::mem::take(&mut self.folders));
        files.retain(|file| !self.is_covered(folder_of(file)));
        folders.retain(|folder| !self.is_covered(folder));
        self.sync_all(&files, &folders)?;
        in_parallel(&Vec::from_iter(self.disks), |(device, folder)| sync_disk(*device).cant("sync", folder))
    }

    fn sync_all(&mut self, files: &BTreeSet<PathBuf>, folders: &BTreeSet<PathBuf>) -> Result<()> {
        let disks = Mutex::new(&mut self.disks);
        in_parallel(&Vec::from_iter(files.iter().chain(folders)), |path| {
            if folders.contains(*path) {
                // One that has been removed since has nothing to keep.
                return found(sync_dir(path)).map(drop).cant("sync", path);
            }
            sync_file(path).map(|device| disks.lock().extend(device.map(|device| (device, folder_of(path).into()))))
        })
    }
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Deals out work on files among as many threads as it is worth. Its error is that of the earliest share to have one.
pub fn in_shares<T: Sync>(items: &[T], work: impl Fn(&[T]) -> Result<()> + Sync) -> Result<()> {
    map_shares(items, SHARE_ITEMS_MIN, work).map(drop)
}

/// The same, with a result for each item.
pub fn map_in_shares<T: Sync, U: Send + Sync>(items: &[T], work: impl Fn(&T) -> Result<U> + Sync) -> Result<Vec<U>> {
    let shares: Vec<Vec<U>> = map_shares(items, SHARE_ITEMS_MIN, |share| share.iter().map(&work).collect())?;
    Ok(shares.into_iter().flatten().collect())
}

/// A share has at least `items_min`.
pub fn map_shares<T: Sync, U: Send + Sync>(
    items: &[T],
    items_min: usize,
    work: impl Fn(&[T]) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let shares = items.chunks(items.len().div_ceil(SHARES_MAX).max(items_min));
    let shares = Vec::from_iter(shares.map(|share| (share, OnceLock::new())));
    in_parallel(&shares, |(share, outcome)| outcome.set(work(share)).or(Ok(())))?;
    shares.into_iter().filter_map(|(_, outcome)| outcome.into_inner()).collect()
}

/// Does the second on another thread, if one can be had.
pub fn both<A, B: Send>(first: impl FnOnce() -> A, second: impl Fn() -> B + Sync) -> (A, B) {
    std::thread::scope(|scope| {
        let other = std::thread::Builder::new().spawn_scoped(scope, &second);
        let join = |other: ScopedJoinHandle<B>| other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        (first(), other.map_or_else(|_| second(), join))
    })
}

/// Runs jobs that mostly wait, on this thread and a few more.
pub fn in_parallel<T: Sync>(jobs: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    let (queue, outcome) = (Mutex::new(jobs.iter()), Mutex::new(Ok(())));
    let next = || queue.lock().next();
    let worker = || {
        if let Err(fault) = std::iter::from_fn(next).try_for_each(&work) {
            *outcome.lock() = Err(fault);
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..jobs.len().min(THREADS_MAX) {
            // If no thread can be had, the others do its share.
            let _ = std::thread::Builder::new().spawn_scoped(scope, worker);
        }
        worker();
    });
    outcome.into_inner()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_on_several_threads_loses_no_sync_and_fails_like_work_on_one() {
        let paths = Vec::from_iter((0..120).map(|number| PathBuf::from(format!("missing-{number:03}/file"))));
        let (mut syncs, refused) = (Syncs::default(), [&paths[2 * SHARE_ITEMS_MIN - 1], &paths[119]]);
        let outcome = syncs.gather(&paths, SHARE_ITEMS_MIN, |share, syncs| {
            share.iter().try_for_each(|path| {
                syncs.content(path);
                syncs.name(path);
                if refused.contains(&path) { crate::error::fail(path.display().to_string()) } else { Ok(()) }
            })
        });
        assert_eq!(outcome, crate::error::fail(refused[0].display().to_string()));
        assert!(syncs.files.iter().eq(&paths) && syncs.folders.iter().eq(paths.iter().map(|path| folder_of(path))));
    }
}
