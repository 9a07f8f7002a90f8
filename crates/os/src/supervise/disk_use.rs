//! How much of a disk a folder takes.

use std::fs::Metadata;
use std::path::Path;

/// It follows no link, and enters no mount. A file with several names counts in equal parts for each.
pub fn tree_disk_bytes(root: &Path) -> u64 {
    let (mut bytes, mut open) = (0u64, Vec::from_iter(root.read_dir()));
    while let Some(folder) = open.last_mut() {
        let Some(Ok(entry)) = folder.next() else {
            open.pop();
            continue;
        };
        let Ok(metadata) = entry.metadata() else { continue };
        bytes = bytes.saturating_add(share_of(&metadata));
        if metadata.is_dir() && !super::is_mount_point(&entry.path()) {
            open.extend(entry.path().read_dir());
        }
    }
    bytes
}

/// Of the files below `root` that these processes, or those below them, have deleted and still hold open.
pub fn unnamed_disk_bytes(_root: &Path, _pids: &[u32]) -> u64 {
    #[cfg(target_os = "linux")]
    if let Ok(root) = _root.canonicalize() {
        use super::unix::{kernel, trees};
        let pids = _pids.iter().filter_map(|&pid| rustix::process::Pid::from_raw(pid as i32)).collect();
        let files = trees::with_descendants(pids).into_iter().flat_map(|pid| kernel::unnamed_files(pid, &root));
        return std::collections::BTreeMap::from_iter(files).values().sum();
    }
    0
}

#[cfg(unix)]
fn share_of(file: &Metadata) -> u64 {
    use std::os::unix::fs::MetadataExt;
    file.blocks() * 512 / if file.is_dir() { 1 } else { file.nlink().max(1) }
}

#[cfg(windows)]
fn share_of(file: &Metadata) -> u64 {
    file.len()
}
