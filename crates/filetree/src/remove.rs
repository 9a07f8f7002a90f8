//! Removes a tree, whatever modes were left on it.

use std::path::Path;
use std::{fs, io};

/// A tree that isn't there counts as removed.
pub fn remove_tree(root: &Path) -> io::Result<()> {
    match fs::remove_dir_all(root) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        // Some tools make their caches read-only.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            open_folders(root)?;
            fs::remove_dir_all(root)
        }
        result => result,
    }
}

fn open_folders(folder: &Path) -> io::Result<()> {
    offshoot_os::set_file_mode(folder, 0o700)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            open_folders(&entry.path())?;
        }
    }
    Ok(())
}
