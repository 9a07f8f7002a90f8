//! Makes sure that a file's sync hears of every write to it that has failed.
//!
//! Linux tells a new descriptor nothing of a failure that another has reported, or of one whose file has left its cache.
//! So a descriptor stays open from a file's writing until its sync. If too many wait, their disk is synced whole in
//! their place, or else they are synced early.

use crate::error::{Context, Result, found};
use crate::syncs::{folder_of, in_parallel};
use offshoot_os::{DiskWatch, file_identity};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const FILES_MAX: u64 = 256;
/// They take at most one in this many of the descriptors that the process may have.
const DESCRIPTOR_SHARE: u64 = 32;

static WATCHES: Mutex<Watches> = Mutex::new(Watches {
    files: BTreeMap::new(),
    disks: BTreeMap::new(),
    crowded: BTreeMap::new(),
    failed: BTreeMap::new(),
});

struct Watches {
    files: BTreeMap<PathBuf, Watched>,
    /// By their devices.
    disks: BTreeMap<u64, Option<Arc<DiskWatch>>>,
    /// Folders with files for which only their disk's watch can answer, each with its device.
    crowded: BTreeMap<PathBuf, u64>,
    /// Folders with a file whose sync has failed. The next would succeed, and save nothing.
    failed: BTreeMap<PathBuf, Fault>,
}

struct Watched {
    file: File,
    /// Its device and inode.
    id: (u64, u64),
}

fn id_of(file: &File, path: &Path) -> Result<(u64, u64)> {
    let identity = file_identity(&file.metadata().cant("read", path)?);
    Ok((identity.device, identity.inode))
}

/// Call it before writing in a folder. Gives its device, if that can be synced whole.
pub fn watch_disk_of(folder: &Path) -> Option<u64> {
    let device = file_identity(&folder.metadata().ok()?).device;
    WATCHES
        .lock()
        .disks
        .entry(device)
        .or_insert_with(|| DiskWatch::begin(folder).map(Arc::new))
        .as_ref()
        .map(|_| device)
}

/// Call it after writes in or below a folder, in place of watching each. The next [`sync_file`] in that folder then has
/// its whole disk synced. False if that can't be.
pub fn watch_folder(folder: &Path) -> bool {
    watch_disk_of(folder).map(|device| WATCHES.lock().crowded.insert(folder.into(), device)).is_some()
}

/// Call it after each write that [`sync_file`] is to answer for.
pub fn watch_file(path: &Path, file: &File) -> Result<()> {
    watch(path, file, || file.try_clone())
}

/// The same for a locked file, whose lock a copy of its descriptor could keep alive. A sync may end the watch meanwhile.
pub fn watch_write<T>(path: &Path, file: &File, write: impl FnOnce() -> Result<T>) -> Result<T> {
    let watch = || watch(path, file, || File::open(path));
    watch().and_then(|()| write()).and_then(|written| watch().map(|()| written))
}

fn watch(path: &Path, file: &File, open: impl FnOnce() -> std::io::Result<File>) -> Result<()> {
    let mut watches = WATCHES.lock();
    if !cfg!(target_os = "linux") || watches.crowded.contains_key(folder_of(path)) {
        return Ok(());
    }
    let id = id_of(file, path)?;
    if watches.files.get(path).is_some_and(|known| known.id == id) {
        return Ok(());
    }
    if watches.files.len() as u64 >= FILES_MAX.min(offshoot_os::open_file_limit() / DESCRIPTOR_SHARE) {
        if matches!(watches.disks.get(&id.0), Some(Some(_))) {
            watches.files.retain(|other, _| folder_of(other) != folder_of(path));
            watches.crowded.insert(folder_of(path).into(), id.0);
            return Ok(());
        }
        watches.sync_early()?;
    }
    // One that has been removed is reported by its commit.
    watches.files.extend(found(open()).cant("write", path)?.map(|file| (path.into(), Watched { file, id })));
    Ok(())
}

impl Watches {
    /// A failure is reported to whoever asks for that file's sync.
    fn sync_early(&mut self) -> Result<()> {
        let failed = Mutex::new(&mut self.failed);
        in_parallel(&Vec::from_iter(std::mem::take(&mut self.files)), |(path, watched)| {
            let fault = watched.file.sync_all().cant("sync", path).err();
            failed.lock().extend(fault.map(|fault| (folder_of(path).into(), fault)));
            Ok(())
        })
    }
}

/// Call it before removing a file, or a folder with all that is in it.
pub fn unwatch(path: &Path) {
    let mut watches = WATCHES.lock();
    let from = (std::ops::Bound::Included(path), std::ops::Bound::Unbounded);
    let below = watches.files.range::<Path, _>(from).map(|(file, _)| file);
    for file in Vec::from_iter(below.take_while(|file| path.is_absolute() && file.starts_with(path)).cloned()) {
        watches.files.remove(&file);
    }
}

/// Gives the device that [`sync_disk`] must be called for besides, if any.
pub fn sync_file(path: &Path) -> Result<Option<u64>> {
    let opened = File::options().write(true).open(path).cant("sync", path)?;
    let (id, mut watches) = (id_of(&opened, path)?, WATCHES.lock());
    watches.failed.get(folder_of(path)).cloned().map_or(Ok(()), Err)?;
    if let Some(device) = watches.crowded.get(folder_of(path)) {
        return Ok(Some(*device));
    }
    let file = watches.files.remove(path).filter(|watched| watched.id == id).map_or(opened, |watched| watched.file);
    drop(watches);
    let synced = file.sync_all().cant("sync", path).map(|()| None);
    synced.inspect_err(|fault| _ = WATCHES.lock().failed.insert(folder_of(path).into(), fault.clone()))
}

/// For a device that [`watch_disk_of`] or [`sync_file`] has given. No `sync_file` may be under way.
pub fn sync_disk(device: u64) -> std::io::Result<()> {
    let mut watches = WATCHES.lock();
    let disk = watches.disks.get(&device).cloned().flatten().ok_or(std::io::ErrorKind::Unsupported)?;
    // What is written from now on is watched anew.
    let files = Vec::from_iter(watches.files.extract_if(.., |_, watched| watched.id.0 == device));
    let crowded = Vec::from_iter(watches.crowded.extract_if(.., |_, own| *own == device));
    drop(watches);
    disk.sync().inspect_err(|_| {
        let mut watches = WATCHES.lock();
        watches.files.extend(files);
        watches.crowded.extend(crowded);
    })
}
