//! Reads a run's own folder, where `write_files` may have saved what its owner can't read, such as an `etc/shadow`.
//!
//! Such an entry is opened to its owner for one call. Meanwhile the folder above the tree is locked, so that no other reader
//! takes that mode for the real one, and has a note by which the next reader closes what a killed one left open.

use offshoot_os::{file_mode, path_bytes, path_from_bytes, set_file_mode};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const OWNER_READ: u32 = 0o400;
const OWNER_LIST: u32 = 0o500;

/// For one thread at a time.
pub struct OwnedTree {
    top: PathBuf,
    /// Without it nothing is opened.
    lock: Option<File>,
}

/// Each entry that has been opened, outermost first, with the bits that it was given.
type Opened = Vec<(PathBuf, u32)>;

impl OwnedTree {
    pub fn new(top: &Path) -> Self {
        let tree = Self { top: top.into(), lock: top.parent().and_then(|above| File::open(above).ok()) };
        if tree.note().exists() {
            _ = tree.while_open(top, || Ok(()));
        }
        tree
    }

    pub fn top(&self) -> &Path {
        &self.top
    }

    /// A link isn't followed.
    pub fn look(&self, path: &Path) -> io::Result<Metadata> {
        self.read(path.parent().unwrap_or(path), |_| path.symlink_metadata())
    }

    /// Gives what `read` makes of this path. A file or a listing that it opens stays readable.
    pub fn read<T>(&self, path: &Path, read: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let lock = self.lock.as_ref().filter(|lock| lock.lock_shared().is_ok());
        let first = read(path);
        lock.map_or(Ok(()), File::unlock)?;
        match first {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                self.while_open(path, || read(path)).unwrap_or(Err(error))
            }
            outcome => outcome,
        }
    }

    fn while_open<T>(&self, path: &Path, act: impl Fn() -> io::Result<T>) -> Option<io::Result<T>> {
        let below = path.strip_prefix(&self.top).ok()?;
        let lock = self.lock.as_ref().filter(|lock| lock.lock().is_ok())?;
        _ = self.close(self.left_open());
        let mut opened = Opened::new();
        let outcome = self.open(below, &mut opened).and_then(|()| act());
        Some(self.close(opened).and(lock.unlock()).and(outcome))
    }

    /// It stops at a link.
    fn open(&self, below: &Path, opened: &mut Opened) -> io::Result<()> {
        let mut name = PathBuf::new();
        for part in below.iter().take_while(|part| *part != "..") {
            name.push(part);
            let path = self.top.join(&name);
            let Some(found) = path.symlink_metadata().ok().filter(|found| !found.is_symlink()) else { break };
            let lacking = !file_mode(&found) & if found.is_dir() { OWNER_LIST } else { OWNER_READ };
            if lacking != 0 {
                opened.push((name.clone(), lacking));
                let line = |(name, bits): &(PathBuf, u32)| [&[(bits >> 6) as u8], path_bytes(name), &[0]].concat();
                // A full disk mustn't stop the download that would free it.
                _ = fs::write(self.note(), Vec::from_iter(opened.iter().flat_map(line)));
                set_file_mode(&path, file_mode(&found) | lacking)?;
            }
        }
        Ok(())
    }

    fn close(&self, opened: Opened) -> io::Result<()> {
        let close = |(name, bits): &(PathBuf, u32)| {
            let path = self.top.join(name);
            set_file_mode(&path, file_mode(&path.symlink_metadata()?) & !bits)
        };
        let closed = opened.iter().rev().map(close).fold(Ok(()), Result::and);
        _ = fs::remove_file(self.note());
        closed
    }

    fn left_open(&self) -> Opened {
        let entry = |line: &[u8]| {
            let (bits, name) = line.strip_suffix(&[0])?.split_first()?;
            let (name, top) = (path_from_bytes(name), self.top.canonicalize().ok()?);
            let is_inside = top.join(&name).canonicalize().ok()?.starts_with(top);
            is_inside.then(|| (name, u32::from(*bits) << 6 & OWNER_LIST))
        };
        fs::read(self.note()).unwrap_or_default().split_inclusive(|&byte| byte == 0).filter_map(entry).collect()
    }

    fn note(&self) -> PathBuf {
        self.top.with_added_extension("opened")
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn what_a_killed_reader_left_open_is_closed_by_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let (top, name) = (folder.path().join("work"), Path::new("etc/shadow"));
        fs::create_dir_all(top.join("etc")).and_then(|()| fs::write(top.join(name), "")).unwrap();
        set_file_mode(&top.join(name), 0o200).and_then(|()| set_file_mode(&top.join("etc"), 0o300)).unwrap();
        let modes = || [name, Path::new("etc")].map(|name| file_mode(&top.join(name).metadata().unwrap()));
        OwnedTree::new(&top).open(name, &mut Opened::new()).unwrap();
        assert_eq!(modes(), [0o600, 0o700]);
        let next = OwnedTree::new(&top);
        assert_eq!((modes(), next.note().exists()), ([0o200, 0o300], false));
        crate::remove_tree(&top).unwrap();
    }
}
