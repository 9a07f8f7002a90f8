//! Removes a tree, whatever its depth and whatever modes were left on it.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// The standard library takes a stack frame and a descriptor for each level, so deeper folders are moved up first.
const DEPTH_MAX: usize = 128;
/// So are those with a path this much longer than the root's, since the system takes none of over 4 KiB.
const PATH_BYTES_MAX: usize = 2048;

/// A tree that isn't there counts as removed.
pub fn remove_tree(root: &Path) -> io::Result<()> {
    if fs::symlink_metadata(root).is_ok_and(|root| root.is_dir()) {
        let mut moved = Vec::new();
        prepare(root, root, 0, &mut moved)?;
        while let Some(folder) = moved.pop() {
            prepare(root, &folder, 1, &mut moved)?;
        }
    }
    match fs::remove_dir_all(root) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Opens `folder` and all below it to their owner, since some tools make their caches read-only, and moves those that
/// lie too deep into `root`. What can't be opened or listed is left for the removal to report.
fn prepare(root: &Path, folder: &Path, depth: usize, moved: &mut Vec<PathBuf>) -> io::Result<()> {
    let _ = offshoot_os::set_file_mode(folder, 0o700);
    if depth > DEPTH_MAX || folder.as_os_str().len() > root.as_os_str().len() + PATH_BYTES_MAX {
        let place = root.join(format!("{:016x}", fastrand::u64(..)));
        fs::rename(folder, &place)?;
        moved.push(place);
        return Ok(());
    }
    // Listed first, so that only one folder is open at a time, and none that was moved here is met twice.
    let entries = fs::read_dir(folder).into_iter().flatten().map_while(Result::ok);
    let names: Vec<_> =
        entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir())).map(|it| it.file_name()).collect();
    names.iter().try_for_each(|name| prepare(root, &folder.join(name), depth + 1, moved))
}
