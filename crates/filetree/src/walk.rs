//! Lists a tree's matches in order, in bounded memory.
//!
//! Paths sort by their bytes, so within a folder an entry's key is its name, with a `/` added if the walk goes into
//! it. A folder too large to hold is listed several times, each time for the smallest keys that are still to come.

use crate::glob::Position;
use crate::{Glob, about, check_link, refusal};
use offshoot_graph::{FileHeader, FileKind};
use offshoot_os::{file_mode, os_str_bytes, path_bytes, path_from_bytes};
use std::collections::BinaryHeap;
use std::fs::{self, DirEntry};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// For the keys of all open folders together. A folder of a million short names is then listed about ten times.
const KEY_BYTES_MAX: usize = 6 << 20;
/// What a folder gets even when those above it hold all the rest.
const KEY_BYTES_MIN: usize = 128 << 10;
/// A key's pointer and the allocator's header.
const KEY_OVERHEAD_BYTES: usize = 40;

type Key = Box<[u8]>;

/// Yields each match with its place on disk, and ends after the first error.
pub struct Walk {
    glob: Glob,
    root: PathBuf,
    after: Vec<u8>,
    key_bytes_max: usize,
    open: Vec<Folder>,
}

struct Folder {
    /// Relative to the root. Empty, or ends in `/`.
    prefix: Vec<u8>,
    position: Position,
    /// Descending, so that the next is last.
    keys: Vec<Key>,
    key_bytes: usize,
    /// Keys above this one are yet to be listed. `None` once all have been.
    listed_to: Option<Key>,
}

/// The body of a match: a file's content, a link's target, or nothing. Its limit is its length.
pub fn open_body(header: &FileHeader, on_disk: &Path) -> io::Result<io::Take<Box<dyn Read + Send>>> {
    let open = || -> io::Result<(u64, Box<dyn Read + Send>)> {
        Ok(match header.kind {
            FileKind::File => {
                let file = fs::File::open(on_disk)?;
                (file.metadata()?.len(), Box::new(file))
            }
            FileKind::Symlink => {
                let target = path_bytes(&fs::read_link(on_disk)?).to_vec();
                (target.len() as u64, Box::new(io::Cursor::new(target)))
            }
            FileKind::Folder => (0, Box::new(io::empty())),
        })
    };
    open().map(|(length, body)| body.take(length)).map_err(|error| about(&header.path, error))
}

impl Iterator for Walk {
    type Item = io::Result<(FileHeader, PathBuf)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_match().inspect_err(|_| self.open.clear()).transpose()
    }
}

impl Walk {
    pub(crate) fn new(glob: Glob, root: PathBuf, after: Vec<u8>) -> Self {
        let open = vec![Folder::new(Vec::new(), glob.start())];
        Self { glob, root, after, key_bytes_max: KEY_BYTES_MAX, open }
    }

    /// Holds fewer names than usual. Large folders are then listed more often.
    pub fn with_memory_bytes(self, key_bytes_max: usize) -> Self {
        Self { key_bytes_max, ..self }
    }

    fn next_match(&mut self) -> io::Result<Option<(FileHeader, PathBuf)>> {
        while let Some(folder) = self.open.last_mut() {
            if let Some(key) = folder.keys.pop() {
                let path = [&folder.prefix[..], &key].concat();
                let Some(name) = key.strip_suffix(b"/") else { return self.describe(path).map(Some) };
                let inside = self.glob.advance(&folder.position, name);
                self.open.extend(inside.map(|position| Folder::new(path, position)));
            } else if let Some(mut folder) = self.open.pop()
                && let Some(listed_to) = folder.listed_to.take()
            {
                let on_disk = self.root.join(path_from_bytes(&folder.prefix));
                self.list(&mut folder, &on_disk, &listed_to).map_err(|error| about(path_bytes(&on_disk), error))?;
                self.open.push(folder);
            }
        }
        Ok(None)
    }

    fn list(&self, folder: &mut Folder, on_disk: &Path, listed_to: &[u8]) -> io::Result<()> {
        let held_above: usize = self.open.iter().map(|folder| folder.key_bytes).sum();
        let room = self.key_bytes_max.saturating_sub(held_above).max(KEY_BYTES_MIN);
        let after = self.after.strip_prefix(&folder.prefix[..]).unwrap_or_default();
        let (mut keys, mut key_bytes) = (BinaryHeap::new(), 0);
        let mut lowest_left_out: Option<Key> = None;
        folder.keys = Vec::new();
        for entry in fs::read_dir(on_disk)? {
            let in_range = |key: &[u8]| {
                let still_to_come = key > after || (key.ends_with(b"/") && after.starts_with(key));
                still_to_come && key > listed_to && lowest_left_out.as_deref().is_none_or(|limit| key < limit)
            };
            let Some(key) = self.key(&folder.position, &entry?, in_range)? else { continue };
            key_bytes += key.len() + KEY_OVERHEAD_BYTES;
            keys.push(key);
            while key_bytes > room
                && let Some(largest) = keys.pop()
            {
                key_bytes -= largest.len() + KEY_OVERHEAD_BYTES;
                lowest_left_out = Some(largest);
            }
        }
        folder.listed_to = lowest_left_out.and(keys.peek().cloned());
        folder.key_bytes = key_bytes;
        folder.keys = keys.into_vec();
        folder.keys.sort_unstable_by(|left, right| right.cmp(left));
        Ok(())
    }

    /// The entry's key, if it is in range and is a match or may hold one.
    fn key(&self, position: &Position, entry: &DirEntry, in_range: impl Fn(&[u8]) -> bool) -> io::Result<Option<Key>> {
        let (kind, name) = (entry.file_type()?, entry.file_name());
        let name = os_str_bytes(&name);
        if !kind.is_dir() {
            let wanted = (kind.is_file() || kind.is_symlink())
                && in_range(name)
                && self.glob.advance(position, name).is_some_and(|position| self.glob.takes_file(&position));
            return Ok(wanted.then(|| name.into()));
        }
        let entered = [name, b"/"].concat();
        let position = (in_range(name) || in_range(&entered)).then(|| self.glob.advance(position, name)).flatten();
        let Some(position) = position.filter(|position| self.glob.may_match_below(position)) else { return Ok(None) };
        // One that can't be listed is entered, which reports it by its own name.
        let is_empty = || fs::read_dir(entry.path()).is_ok_and(|mut entries| entries.next().is_none());
        let key = if self.glob.takes_tree(&position) && is_empty() { name } else { &entered };
        Ok(in_range(key).then(|| key.into()))
    }

    fn describe(&self, path: Vec<u8>) -> io::Result<(FileHeader, PathBuf)> {
        let on_disk = self.root.join(path_from_bytes(&path));
        let metadata = fs::symlink_metadata(&on_disk).map_err(|error| about(&path, error))?;
        let (kind, mode) = match metadata.file_type() {
            // A link's own mode means nothing, and differs between systems.
            kind if kind.is_symlink() => (FileKind::Symlink, 0o777),
            kind if kind.is_dir() => (FileKind::Folder, file_mode(&metadata)),
            _ => (FileKind::File, file_mode(&metadata)),
        };
        if kind == FileKind::Symlink && self.glob.confined {
            let target = fs::read_link(&on_disk).map_err(|error| about(&path, error))?;
            check_link(&path, path_bytes(&target)).map_err(refusal)?;
        }
        Ok((FileHeader::new(path, kind, mode), on_disk))
    }
}

impl Folder {
    fn new(prefix: Vec<u8>, position: Position) -> Self {
        Self { prefix, position, keys: Vec::new(), key_bytes: 0, listed_to: Some(Key::default()) }
    }
}
