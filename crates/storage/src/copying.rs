//! Puts a local state in object storage, where its run is to go on.

use crate::error::{Context, Error, Result, found};
use crate::folder::{DATA, Folder, JOURNAL, LEDGER};
use crate::opening::Recalled;
use crate::remote::Mirror;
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
    let moved = Recalled::read(folder, Arc::new(drop))?.root;
    Ok(crate::seal::hand_over(&original, &moved)?)
}

impl crate::Store {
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
