//! Tells whether an unpacked layer is still as it was unpacked. Results are cached under an image's digest, so one that came
//! from a damaged layer would outlive the damage.

use crate::layer::{hides_all_below, is_implied};
use sha2::{Digest, Sha256};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A hash of all that is in the layer but for the content of its files, which would take too long to read.
pub fn of_tree(layer: &Path) -> io::Result<Vec<u8>> {
    let (mut hasher, mut folders) = (Sha256::new(), vec![PathBuf::new()]);
    while let Some(relative) = folders.pop() {
        let folder = layer.join(&relative);
        hasher.update([hides_all_below(&folder), is_implied(&folder)].map(u8::from));
        let mut entries = folder.read_dir()?.collect::<io::Result<Vec<_>>>()?;
        entries.sort_by_cached_key(|entry| entry.file_name());
        for entry in entries {
            let (path, it) = (relative.join(entry.file_name()), entry.metadata()?);
            hasher.update(path.as_os_str().as_encoded_bytes());
            hasher.update([0, it.mode(), it.uid(), it.gid()].map(u32::to_le_bytes).as_flattened());
            if it.is_dir() {
                folders.push(path);
            } else {
                hasher.update([it.size() as i64, it.mtime(), it.mtime_nsec()].map(i64::to_le_bytes).as_flattened());
            }
        }
    }
    Ok(hasher.finalize().to_vec())
}

/// It changes when the layer's own folder is removed or replaced, or gains or loses an entry.
pub fn of_top(layer: &Path) -> Option<[i64; 3]> {
    layer.metadata().ok().map(|it| [it.ino() as i64, it.ctime(), it.ctime_nsec()])
}
