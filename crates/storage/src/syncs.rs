//! Makes many files and folders durable at once.

use crate::error::{Context, Result, found};
use offshoot_os::{CAN_SYNC_DISK, file_identity, sync_dir, sync_disk_of};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// Beyond this many paths, whole disks are synced. That also waits for other programs' writes, so it isn't done sooner.
const PATHS_MAX: usize = 256;
/// Concurrent syncs share the disk's flushes.
const THREADS_MAX: usize = 16;

#[derive(Default)]
pub struct Syncs {
    files: BTreeSet<PathBuf>,
    folders: BTreeSet<PathBuf>,
    /// A folder on each device that is synced whole.
    disks: BTreeMap<u64, PathBuf>,
}

impl Syncs {
    /// A file's content, without its name.
    pub fn content(&mut self, file: &Path) {
        if self.is_crowded() {
            self.name(file);
        } else {
            self.files.insert(file.to_owned());
        }
    }

    /// The entry for `path` in its folder.
    pub fn name(&mut self, path: &Path) {
        let folder = path.parent().unwrap_or(path);
        if self.folders.contains(folder) && !self.is_crowded() || self.disks.values().any(|known| known == folder) {
            return;
        }
        if self.is_crowded()
            && let Ok(metadata) = fs::metadata(folder)
        {
            self.disks.insert(file_identity(&metadata).device, folder.to_owned());
        } else {
            self.folders.insert(folder.to_owned());
        }
    }

    fn is_crowded(&self) -> bool {
        CAN_SYNC_DISK && (!self.disks.is_empty() || self.files.len() + self.folders.len() >= PATHS_MAX)
    }

    pub fn run(mut self) -> Result<()> {
        if self.is_crowded() {
            let (files, folders) = (std::mem::take(&mut self.files), std::mem::take(&mut self.folders));
            let folders: BTreeSet<_> =
                files.iter().filter_map(|file| file.parent()).chain(folders.iter().map(|f| &**f)).collect();
            for folder in folders {
                if let Some(metadata) = found(fs::metadata(folder)).cant("sync", folder)? {
                    self.disks.insert(file_identity(&metadata).device, folder.to_owned());
                }
            }
        }
        let files = self.files.iter().map(|path| (path, sync_file as SyncCall));
        let folders = self.folders.iter().map(|path| (path, sync_folder as SyncCall));
        let disks = self.disks.values().map(|path| (path, sync_disk_of as SyncCall));
        let jobs: Vec<_> = files.chain(folders).chain(disks).collect();
        in_parallel(&jobs, |(path, sync)| sync(path).cant("sync", path))
    }
}

type SyncCall = fn(&Path) -> std::io::Result<()>;

fn sync_file(path: &Path) -> std::io::Result<()> {
    File::options().write(true).open(path)?.sync_all()
}

/// A folder that has been removed since has nothing to keep.
fn sync_folder(path: &Path) -> std::io::Result<()> {
    found(sync_dir(path)).map(drop)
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
