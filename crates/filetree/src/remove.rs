//! Removes a tree, whatever its depth and whatever modes were left on it, but never what is mounted in it.

use crate::about;
use offshoot_os::path_bytes;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// Each level takes a stack frame, so deeper folders are moved up first.
const DEPTH_MAX: usize = 128;
/// So are those with a path this much longer than the root's, since the system takes none of over 4 KiB.
const PATH_BYTES_MAX: usize = 2048;
/// A removal may wait for the disk, as where that is told of each freed block. So this isn't a count of cores.
const THREADS_MAX: usize = 16;
const FILES_A_THREAD_MIN: usize = 128;
/// Their paths are in memory.
const LISTED_MAX: usize = 4096;

/// Removes a folder, a file or a link. One that isn't there counts as removed. All that can go does, and the error
/// names the first thing that is left, such as a mount point.
pub fn remove_tree(root: &Path) -> io::Result<()> {
    match fs::symlink_metadata(root) {
        Ok(found) if found.is_dir() => {
            let mut removal =
                Removal { root, moved: Vec::new(), files: Vec::new(), folders: Vec::new(), result: Ok(()) };
            let listed = removal.remove(root, 0);
            removal.remove_listed();
            listed.and(removal.result)
        }
        Ok(found) if !found.is_symlink() => gone(root, fs::remove_file(root)),
        _ => gone(root, fs::remove_dir_all(root)),
    }
}

struct Removal<'a> {
    root: &'a Path,
    /// Folders that lay too deep, and are now in the root.
    moved: Vec<PathBuf>,
    /// What has been listed, and is yet to be removed.
    files: Vec<PathBuf>,
    /// Each comes after those in it.
    folders: Vec<PathBuf>,
    result: io::Result<()>,
}

impl Removal<'_> {
    fn remove(&mut self, folder: &Path, depth: usize) -> io::Result<()> {
        // A mount point is "busy" before it is "not empty". Its device would tell nothing: a bind mount may have ours.
        match fs::remove_dir(folder) {
            Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists) => {}
            result => return gone(folder, result),
        }
        // Some tools make their caches read-only.
        let _ = offshoot_os::set_file_mode(folder, 0o700);
        if depth > DEPTH_MAX || folder.as_os_str().len() > self.root.as_os_str().len() + PATH_BYTES_MAX {
            let place = self.root.join(format!("{:016x}", fastrand::u64(..)));
            fs::rename(folder, &place)?;
            self.moved.push(place);
            return Ok(());
        }
        // Listed first, so that only one folder is open at a time, and none that was moved here is met twice.
        let mut names = Vec::new();
        let entries = match fs::read_dir(folder) {
            Ok(entries) => entries,
            Err(error) => return gone(folder, Err(error)),
        };
        for entry in entries {
            let entry = entry?;
            match entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                true => names.push(entry.file_name()),
                false => self.files.push(entry.path()),
            }
            if self.files.len() + self.folders.len() >= LISTED_MAX {
                self.remove_listed();
            }
        }
        let mut result = Ok(());
        for name in names {
            result = result.and(self.remove(&folder.join(name), depth + 1));
        }
        while depth == 0
            && let Some(moved) = self.moved.pop()
        {
            result = result.and(self.remove(&moved, 1));
        }
        // Nothing may go down into a folder that has a mount in it.
        result.map(|()| self.folders.push(folder.into()))
    }

    fn remove_listed(&mut self) {
        let files = std::mem::take(&mut self.files);
        let remove = |files: &[PathBuf]| files.iter().for_each(|file| _ = fs::remove_file(file));
        let mut shares = files.chunks(files.len().div_ceil(THREADS_MAX).max(FILES_A_THREAD_MIN));
        std::thread::scope(|scope| {
            let own = shares.next();
            let is_refused =
                |&share: &_| std::thread::Builder::new().spawn_scoped(scope, move || remove(share)).is_err();
            shares.filter(is_refused).chain(own).for_each(remove);
        });
        // What is left in one is named by the error, or needs more than `remove_file`, as on Windows.
        for folder in self.folders.drain(..) {
            let removed = fs::remove_dir(&folder).or_else(|_| gone(&folder, fs::remove_dir_all(&folder)));
            self.result = std::mem::replace(&mut self.result, Ok(())).and(removed);
        }
    }
}

fn gone(path: &Path, removal: io::Result<()>) -> io::Result<()> {
    match removal {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(about(path_bytes(path), error)),
        _ => Ok(()),
    }
}
