//! Checks on what was uploaded to a service for a run. Its folder may come back from a plain copy, which keeps neither
//! labels nor change times, so these go by content.

use crate::encoding::key_of;
use crate::error::{Context, Result};
use crate::prefix::{BLOCK_BYTES, Prefix, checksum};
use crate::reads::identities::changed;
use crate::root::Root;
use crate::table::Table;
use offshoot_os::{file_identity, path_bytes, read_at};
use parking_lot::Mutex;
use std::fs::{File, Metadata};
use std::io;
use std::path::Path;

const CHECKS_AT_ONCE_MAX: usize = 16;

/// The files whose content this root has checked, by their inodes and times.
pub struct Checked {
    files: Mutex<Table>,
    /// Many readers of one file wait for the first.
    turns: [Mutex<()>; CHECKS_AT_ONCE_MAX],
}

impl Checked {
    pub fn new(state_folder: &Path) -> Self {
        Self { files: Table::new(state_folder).into(), turns: Default::default() }
    }
}

/// Its name in the upload, if it is from there.
pub fn name_of<'a>(root: &Root, path: &'a Path, metadata: &Metadata) -> Option<&'a Path> {
    let name = path.strip_prefix(root.uploaded.get()?).or(path.strip_prefix(root.base())).ok();
    name.filter(|_| file_identity(metadata).modified_ns < root.created_ns)
}

/// Fails unless an uploaded file holds what it did when the run first opened it. Gives its checksum.
pub fn check_content(root: &Root, path: &Path, metadata: &Metadata) -> Result<u64> {
    let (now, checked) = (file_identity(metadata), &root.checked_uploads);
    let version = key_of(&(now.inode, now.size, now.modified_ns, now.changed_ns));
    let _turn = checked.turns[version as usize % CHECKS_AT_ONCE_MAX].lock();
    let known = checked.files.lock().get(version)?;
    if let Some(content) = known {
        return Ok(content);
    }
    let real = path.canonicalize().cant("read", path)?;
    let key = key_of(&("uploaded content", path_bytes(name_of(root, &real, metadata).unwrap_or(&real))));
    let content = checksum_at(&real).cant("read", path)?;
    if !root.identities.lock().is_unchanged(&root.journal, key, content)? {
        return changed(path.display());
    }
    checked.files.lock().insert(version, content);
    Ok(content)
}

/// Names the checksum of the uploaded file that an output has replaced.
pub fn replaced_content(path: &Path) -> u64 {
    key_of(&("replaced upload", path_bytes(path)))
}

/// Call it before `new` replaces what is at `path`, so that a download can tell if a backup brings that back.
pub fn note_replaced(root: &Root, path: &Path, new: &Path) -> Result<()> {
    let old = root
        .uploaded
        .get()
        .filter(|own| path.starts_with(own) || path.starts_with(root.base()))
        .and_then(|_| checksum_at(path).ok());
    let len = |path: &Path| path.symlink_metadata().ok().map(|file| file.len());
    let Some(old) = old.filter(|&old| len(new) != len(path) || checksum_at(new).ok() != Some(old)) else {
        return Ok(());
    };
    root.identities.lock().first_seen(&root.journal, replaced_content(path), old).map(drop)
}

/// Of a plain file's content, or of a link's target.
pub fn checksum_at(path: &Path) -> io::Result<u64> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_file() {
        return Ok(!checksum(path_bytes(&path.read_link()?)));
    }
    checksum_of(&File::open(path)?, metadata.len())
}

pub fn checksum_of(file: &File, len: u64) -> io::Result<u64> {
    let mut content = Prefix::default();
    for offset in (0..len).step_by(BLOCK_BYTES) {
        content = content.then(&read_at(file, offset, (len - offset).min(BLOCK_BYTES as u64) as usize)?);
    }
    Ok(content.crc)
}
