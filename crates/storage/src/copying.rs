//! Puts a local state in object storage, where its run is to go on.

use crate::error::{Context, Error, Result, found};
use crate::folder::{CHECKPOINTS_FOLDER, DATA, Folder, JOURNAL, LEDGER};
use crate::opening::Recalled;
use crate::remote::{Mirror, NOTES_FOLDER};
use std::fs;
use std::path::Path;
use std::sync::Arc;

const PIECE_BYTES_MAX: usize = 8 << 20;

/// No root may be using either. It can be repeated after a failure.
pub fn copy_to_store(local: &Path, url: &Path) -> Result<(), Error> {
    let original = Recalled::read(Folder::lock(local)?, Arc::new(drop))?.root;
    let folder = Folder::mirrored(Mirror::overwriting(url, local)?)?;
    [DATA, LEDGER, JOURNAL]
        .iter()
        .try_for_each(|name| copy(&local.join(name), &folder.path.join(name), Some(&folder)))?;
    let checkpoints = local.join(CHECKPOINTS_FOLDER);
    if checkpoints.try_exists().cant("read", &checkpoints)? {
        copy_to_notes(&checkpoints, &format!("{}/{NOTES_FOLDER}/{CHECKPOINTS_FOLDER}", url.display()))?;
    }
    let moved = Recalled::read(folder, Arc::new(drop))?.root;
    Ok(crate::seal::hand_over(&original, &moved)?)
}

impl crate::Store {
    /// Takes a state in object storage from its root, which can then acknowledge nothing more.
    pub fn fence(url: &Path) -> Result<(), Error> {
        Ok(Mirror::take_over(url, &|| Ok(())).map(drop)?)
    }

    /// Fills a folder with a state that is in object storage, to be read and never resumed.
    pub fn fetch_copy(url: &Path, to: &Path) -> Result<(), Error> {
        Ok(Mirror::peek(url, true)?.map_or(Ok(()), |fetched| copy(fetched.path(), to, None))?)
    }
}

fn copy(from: &Path, to: &Path, folder: Option<&Folder>) -> Result<()> {
    if from.is_dir() {
        offshoot_os::create_private_dir(to).cant("make", to)?;
        return from.read_dir().cant("read", from)?.try_for_each(|entry| {
            let name = entry.cant("read", from)?.file_name();
            copy(&from.join(&name), &to.join(&name), folder)
        });
    }
    let Some((len, folder)) = found(fs::copy(from, to)).cant("copy", from)?.zip(folder) else { return Ok(()) };
    let mut starts = (0..len.max(1)).step_by(PIECE_BYTES_MAX);
    starts.try_for_each(|start| folder.mirror(to, start..len.min(start + PIECE_BYTES_MAX as u64)))
}

/// Makes an object of each file.
fn copy_to_notes(from: &Path, url: &str) -> Result<()> {
    if !from.is_dir() {
        return Ok(offshoot_s3::notes::write(url, fs::read(from).cant("read", from)?)?);
    }
    from.read_dir().cant("read", from)?.try_for_each(|entry| {
        let name = entry.cant("read", from)?.file_name();
        copy_to_notes(&from.join(&name), &format!("{url}/{}", name.display()))
    })
}
