//! Makes a layer of empty folders to put on top of an image's own, so that overlayfs shows what applying those in order would.
//!
//! Overlayfs takes a folder's mode and owner from the highest layer that has it, even one that only implies it. And it lists
//! the whiteouts in a folder that only one layer has. The cover repeats both kinds of folder.

use crate::layer::{hides_all_below, is_implied};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, chown};
use std::path::{Path, PathBuf};

/// `stacked` are the folders that layers have at one path, from the top down. `cover` is that path in the cover, and is made only
/// if it is needed.
pub fn make(stacked: &[PathBuf], cover: &Path) -> io::Result<()> {
    let Some(highest) = stacked.first() else { return Ok(()) };
    // An opaque folder hides what is in the lower ones, but not their mode and owner.
    let merged = stacked.split_inclusive(|folder| hides_all_below(folder)).next().unwrap_or_default();
    let (mut subfolders, mut has_whiteout) = (BTreeSet::new(), false);
    for folder in merged {
        for entry in folder.read_dir()? {
            let entry = entry?;
            let kind = entry.file_type()?;
            has_whiteout |= kind.is_char_device();
            subfolders.extend(kind.is_dir().then(|| entry.file_name()));
        }
    }
    for name in subfolders {
        make(&stacked_at(merged, &name)?, &cover.join(name))?;
    }
    let described = stacked.iter().find(|folder| !is_implied(folder)).unwrap_or(highest);
    if described != highest || has_whiteout && merged.len() == 1 || cover.try_exists()? {
        let metadata = described.metadata()?;
        fs::create_dir_all(cover)?;
        if rustix::process::geteuid().is_root() {
            chown(cover, Some(metadata.uid()), Some(metadata.gid()))?;
        }
        File::open(cover)?.set_modified(metadata.modified()?)?;
        fs::set_permissions(cover, metadata.permissions())?;
    }
    Ok(())
}

/// No link is followed: like a file or a whiteout, it hides the folders below it.
fn stacked_at(parents: &[PathBuf], name: &OsStr) -> io::Result<Vec<PathBuf>> {
    let mut stacked = Vec::new();
    for path in parents.iter().map(|parent| parent.join(name)) {
        match path.symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
            Ok(metadata) if !metadata.is_dir() => break,
            Ok(_) => stacked.push(path),
        }
    }
    Ok(stacked)
}
