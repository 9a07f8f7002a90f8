//! What is at a path, or would be.

use crate::error::{Context, Result, fail};
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The nearest above `path` that exists. Those that are missing will be made on its file system.
pub fn nearest_folder(path: &Path) -> Result<&Path> {
    let is_there = |folder: &Path| folder.try_exists().cant("write in", folder);
    let nearest =
        path.ancestors().skip(1).find_map(|folder| is_there(folder).map(|is| is.then_some(folder)).transpose());
    let nearest = nearest.unwrap_or(Ok(path))?;
    // The system looks no further than the first part that is missing, so it hasn't said whether the rest could be names.
    for name in path.iter().skip(nearest.iter().count()) {
        match nearest.join(name).symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::InvalidFilename => return Err(error).cant("write", path),
            _ => {}
        }
    }
    Ok(nearest)
}

pub fn check_replaceable(path: &Path, old: &Metadata) -> Result<()> {
    let why = if old.is_dir() { Some("it is a folder") } else { offshoot_os::why_irreplaceable(path, old) };
    why.map_or(Ok(()), |why| fail(format!("can't write `{}`: {why}", path.display())))
}

pub fn canonical_so_far(path: &Path) -> PathBuf {
    let through =
        |above: &Path| Some(above.canonicalize().ok()?.iter().chain(path.strip_prefix(above).ok()?).collect());
    path.ancestors().find_map(through).unwrap_or_else(|| path.into())
}

/// Its number is journalled.
#[derive(Clone, Copy, PartialEq)]
pub enum Finding {
    /// Or else something is wrong with the machine, which the source itself will report.
    Readable,
    Missing,
    Unreadable,
}

pub fn finding(opened: io::Result<()>) -> Finding {
    let Err(error) = opened else { return Finding::Readable };
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Finding::Missing,
        ErrorKind::PermissionDenied | ErrorKind::InvalidFilename | ErrorKind::InvalidInput => Finding::Unreadable,
        _ if offshoot_os::is_link_loop(&error) => Finding::Unreadable,
        _ => Finding::Readable,
    }
}

pub fn is_absent(path: &Path) -> bool {
    finding(path.metadata().map(drop)) == Finding::Missing
}
