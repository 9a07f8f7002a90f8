//! Copies of a cache's blobs in one item of a host's store, so that the host needn't fetch them again.
//!
//! It may be damaged or deleted at any moment. So the reader checks what it gets, and no trouble here is an error.

use crate::store::{NAME_BYTES, RESERVE_BYTES};
use crate::{Hash, Store, short_hash};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const BLOB_BYTES_MAX: u64 = 4 << 20;

/// Its holder has it alone, and dropping it gives it back to the store. Every method blocks.
pub struct Stash {
    store: Store,
    key: u64,
    /// `None` if the store keeps nothing.
    folder: Option<PathBuf>,
    /// Beyond this, the least recently used blobs aren't given back.
    pub bytes_max: u64,
}

impl Stash {
    pub fn take(store: &Store, key: &[u8]) -> Self {
        let key = short_hash(key);
        let folder = store.take_mirror(key).filter(|it| it.symlink_metadata().is_ok_and(|it| it.is_dir()));
        Self { store: store.clone(), key, folder, bytes_max: u64::MAX }
    }

    fn path(&self, name: &Hash) -> Option<PathBuf> {
        Some(path_in(self.folder.as_ref()?, name))
    }

    /// A copy that `check` makes nothing of is removed.
    pub fn get<T>(&self, name: &Hash, check: impl FnOnce(Vec<u8>) -> Option<T>) -> Option<T> {
        read_checked(&self.path(name)?, check)
    }

    pub fn put(&self, name: &Hash, content: &[u8]) {
        if let Some(path) = self.path(name).filter(|_| self.folder.as_deref().is_some_and(has_room)) {
            _ = File::create_new(path).and_then(|mut file| file.write_all(content));
        }
    }
}

pub fn path_in(folder: &Path, name: &Hash) -> PathBuf {
    folder.join(blake3::Hash::from_bytes(*name).to_string())
}

pub fn has_room(folder: &Path) -> bool {
    offshoot_os::free_disk_bytes(folder).is_ok_and(|it| it > RESERVE_BYTES)
}

pub fn read_checked<T>(path: &Path, check: impl FnOnce(Vec<u8>) -> Option<T>) -> Option<T> {
    let found = Some(path.symlink_metadata().ok()?).filter(|it| it.is_file() && it.len() <= BLOB_BYTES_MAX);
    let checked = found.and_then(|found| {
        let file = File::open(path).ok()?;
        _ = file.set_modified(SystemTime::now());
        check(offshoot_os::read_at(&file, 0, found.len() as usize).ok()?)
    });
    if checked.is_none() {
        _ = offshoot_filetree::remove_tree(path);
    }
    checked
}

impl Drop for Stash {
    fn drop(&mut self) {
        let Some(folder) = &self.folder else { return };
        let describe = |entry: fs::DirEntry| {
            let metadata = entry.metadata().ok()?;
            Some((metadata.modified().ok()?, metadata.len().saturating_add(NAME_BYTES), entry.path()))
        };
        let mut blobs =
            Vec::from_iter(folder.read_dir().into_iter().flatten().map_while(Result::ok).filter_map(describe));
        blobs.sort_unstable();
        let mut room = self.bytes_max;
        for (_, bytes, path) in blobs.into_iter().rev() {
            match room.checked_sub(bytes) {
                Some(left) => room = left,
                None => _ = fs::remove_file(path),
            }
        }
        self.store.keep_mirror(folder, self.key, self.bytes_max - room);
    }
}
