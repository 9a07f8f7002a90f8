//! Each machine has the folder at a path of its own, which ends in the same two names. The journal holds whole paths.

use offshoot_os::path_from_bytes;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// A process is the root of one run at most.
static HERE: OnceLock<PathBuf> = OnceLock::new();

/// Says where this machine has the run's own folder, by its canonical path. Call it before the state is made or opened.
pub fn move_own_folder(here: &Path) {
    HERE.get_or_init(|| here.into());
}

pub(super) fn may_move() -> bool {
    HERE.get().is_some()
}

/// Where a path from the journal is on this machine.
pub fn moved(path: &[u8]) -> PathBuf {
    let path = path_from_bytes(path);
    let moved = HERE.get().and_then(|here| Some(here.iter().chain(within(here, &path)?).collect()));
    moved.unwrap_or(path)
}

/// What every machine calls a path: relative, if it is in the folder.
pub fn portable(path: &Path) -> &Path {
    HERE.get().and_then(|here| path.strip_prefix(here).ok()).unwrap_or(path)
}

/// The rest of a path that is in any machine's `folder`.
pub fn within<'a>(folder: &Path, path: &'a Path) -> Option<&'a Path> {
    let end = folder.strip_prefix(folder.parent()?.parent()?).ok()?;
    path.strip_prefix(path.ancestors().filter(|above| above.ends_with(end)).last()?).ok()
}
