//! Makes durable what an earlier root wrote, and isn't known to have synced.

use crate::prefix::BLOCK_BYTES;
use offshoot_os::{forget_cached, read_at, write_at};
use std::fs::File;
use std::io;
use std::path::Path;

/// Saves one file from this offset on.
pub fn save_again(path: &Path, from: u64) -> io::Result<()> {
    clear_old_error(path, from);
    if let Some(file) = write_again(path, from)? {
        file.sync_data()?;
        forget_cached(path);
    }
    Ok(())
}

/// Call it before [`write_again`]. The system keeps a file's write error for the next sync, which would take it for its own.
pub fn clear_old_error(path: &Path, from: u64) {
    if path.metadata().is_ok_and(|file| from < file.len()) {
        _ = File::options().write(true).open(path).and_then(|file| file.sync_data());
    }
}

/// Gives the file, if it had anything there. One that can't be opened is left for whoever needs it to report.
pub fn write_again(path: &Path, from: u64) -> io::Result<Option<File>> {
    let Ok(file) = File::options().read(true).write(true).open(path) else { return Ok(None) };
    let len = file.metadata()?.len();
    for offset in (from..len).step_by(BLOCK_BYTES) {
        write_at(&file, offset, &read_at(&file, offset, BLOCK_BYTES)?)?;
    }
    Ok((from < len).then_some(file))
}
