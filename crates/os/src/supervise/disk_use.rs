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

#[cfg(unix)]
fn share_of(file: &Metadata) -> u64 {
    use std::os::unix::fs::MetadataExt;
    file.blocks() * 512 / if file.is_dir() { 1 } else { file.nlink().max(1) }
}

#[cfg(windows)]
fn share_of(file: &Metadata) -> u64 {
    file.len()
}
