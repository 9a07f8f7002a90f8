//! Tells when one file must not take the place of another.

use crate::{refusal, shown};
use offshoot_graph::{EachItem, FileHeader};
use offshoot_os::{file_identity, file_mode, os_str_bytes, path_bytes, read_at};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const READ_BYTES: usize = 256 << 10;

/// A file's kind, mode, and content or target.
#[derive(PartialEq, Eq)]
pub(crate) struct Fingerprint(bool, u32, blake3::Hash);

impl Fingerprint {
    /// A link isn't followed.
    pub fn of(path: &Path) -> io::Result<Self> {
        let (metadata, mut hash) = (fs::symlink_metadata(path)?, blake3::Hasher::new());
        if metadata.is_symlink() {
            return Ok(Self(true, 0, blake3::hash(path_bytes(&fs::read_link(path)?))));
        }
        let file = File::open(path)?;
        for offset in (0..metadata.len()).step_by(READ_BYTES) {
            hash.update(&read_at(&file, offset, READ_BYTES)?);
        }
        Ok(Self(false, file_mode(&metadata), hash.finalize()))
    }
}

/// Finds items of one `each` that give different files with one path. An item may replace its own file, so what counts
/// is the last that each gives.
#[derive(Default)]
pub(crate) struct ItemClashes {
    hasher: RandomState,
    /// By the hash of a path: the items that gave its file.
    givers: HashMap<u64, Arc<[EachItem]>>,
    latest: Arc<[EachItem]>,
    /// By path, where the file isn't yet known to be like the one that an earlier item gave.
    unsettled: BTreeMap<Vec<u8>, Earlier>,
}

struct Earlier {
    file: Fingerprint,
    numbers: [u64; 2],
}

impl ItemClashes {
    /// Comes before anything at `on_disk` is replaced.
    pub fn start(&mut self, header: &FileHeader, on_disk: &Path) -> io::Result<()> {
        let (key, items) = (self.hasher.hash_one(&header.path), &header.notes.items[..]);
        if *self.latest != *items {
            self.latest = items.into();
        }
        let earlier =
            if items.is_empty() { self.givers.remove(&key) } else { self.givers.insert(key, self.latest.clone()) };
        let Some(earlier) = earlier.filter(|earlier| **earlier != *items) else { return Ok(()) };
        if let Some(unsettled) = self.unsettled.get(&header.path[..]) {
            return Err(clash(&header.path, unsettled));
        }
        let sibling = |old: &EachItem| items.iter().find(|new| new.each == old.each && new.number != old.number);
        if let Some(numbers) = earlier.iter().find_map(|old| Some([old.number, sibling(old)?.number])) {
            self.unsettled.insert(header.path.to_vec(), Earlier { file: Fingerprint::of(on_disk)?, numbers });
        }
        Ok(())
    }

    /// Follows the writing of a file.
    pub fn end(&mut self, path: &[u8], on_disk: &Path) -> io::Result<()> {
        if let Some(earlier) = self.unsettled.get(path)
            && earlier.file == Fingerprint::of(on_disk)?
        {
            self.unsettled.remove(path);
        }
        Ok(())
    }

    pub fn finish(&self) -> io::Result<()> {
        self.unsettled.first_key_value().map_or(Ok(()), |(path, earlier)| Err(clash(path, earlier)))
    }
}

fn clash(path: &[u8], Earlier { numbers: [first, second], .. }: &Earlier) -> io::Error {
    refusal(format!(
        "items {first} and {second} of one `each` give different files as {}. Give each item's files a folder, with `under`",
        shown(path)
    ))
}

/// Finds names that differ, but that a file system takes for one, as it does if it ignores case.
#[derive(Default)]
pub(crate) struct Spellings {
    /// The last folder that was listed, and its names.
    folder: PathBuf,
    names: HashSet<OsString>,
}

impl Spellings {
    /// `on_disk` exists, and is where `path` goes. It fails if what is there was made under another name.
    pub fn check(&mut self, path: &[u8], on_disk: &Path) -> io::Result<()> {
        let (Some(folder), Some(name)) = (on_disk.parent(), on_disk.file_name()) else { return Ok(()) };
        if self.folder != folder || !self.names.contains(name) {
            self.names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
            self.folder = folder.into();
        }
        if self.names.contains(name) {
            return Ok(());
        }
        let folded = |name: &std::ffi::OsStr| name.to_string_lossy().to_lowercase();
        let inode = |path: &Path| fs::symlink_metadata(path).ok().map(|file| file_identity(&file).inode);
        let other = (self.names.iter().find(|other| folded(other) == folded(name)))
            .or_else(|| self.names.iter().find(|other| inode(&folder.join(other)) == inode(on_disk)));
        let folder = &path[..path.len() - os_str_bytes(name).len()];
        let other = [folder, other.map_or(&b"?"[..], |other| os_str_bytes(other))].concat();
        Err(one_name(&other, path))
    }
}

pub fn one_name(first: &[u8], second: &[u8]) -> io::Error {
    refusal(format!("{} and {} would be one file, since this file system ignores case", shown(first), shown(second)))
}
