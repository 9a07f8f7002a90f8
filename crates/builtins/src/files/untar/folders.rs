//! The folders that an archive has listed on the way to its latest entry.

use crate::files::USUAL_FOLDER_MODE;
use offshoot_graph::{FileHeader, FileKind, FileTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Of folders that have been given already. It is fixed, since the output must not depend on memory.
const WAITING_BYTES_MAX: usize = 2 << 20;
const FOLDER_BYTES: usize = 96;
/// Past this, any folder may be one of them.
const UNLISTED_FOLDERS_MAX: usize = 256 << 10;
const PRIVATE_FOLDERS_MAX: usize = 256 << 10;
const HASHED_FOLDER_BYTES: usize = 16;
/// Past so many fileless folders, a file anywhere below one counts as its own.
const FEW_FILELESS_FOLDERS: usize = 512;

/// Outermost first, each with its path, mode and time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OpenFolders(Vec<(Vec<u8>, u32, Option<FileTime>)>);

pub fn is_inside(path: &[u8], folder: &[u8]) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| rest.starts_with(b"/"))
}

impl OpenFolders {
    /// Forgets those that `path` isn't in.
    pub fn move_to(&mut self, path: &[u8]) {
        self.0.retain(|(folder, ..)| is_inside(path, folder));
    }

    pub fn open(&mut self, path: Vec<u8>, mode: u32, time: Option<FileTime>) {
        self.0.push((path, mode, time));
    }

    pub fn last_time(&self) -> Option<FileTime> {
        self.0.last()?.2
    }

    /// Gives a header what is known of the folders above it, and a folder's its own time.
    pub fn describe(&self, header: &mut FileHeader) {
        for (folder, mode, time) in &self.0 {
            if header.path == folder[..] {
                header.notes.time = *time;
            } else if is_inside(&header.path, folder) {
                let depth = memchr::memchr_iter(b'/', folder).count();
                header.layout.folder_modes.resize(depth, None);
                header.layout.folder_modes.push(Some(*mode));
                header.notes.folder_times.resize(depth, None);
                header.notes.folder_times.push(*time);
            }
        }
    }
}

/// Folders that have been listed, but not gone into. bsdtar lists all of a folder's entries before it goes into any, so
/// one is known to be empty only once its parent is left.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WaitingFolders {
    /// By parent, outermost first, and then by path.
    levels: Vec<(Vec<u8>, Siblings)>,
    bytes: usize,
    /// Whether the latest folder came from a writer that goes into a folder at once, so that the order can be kept.
    pub is_depth_first: bool,
}

type Siblings = BTreeMap<Vec<u8>, Waiting>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waiting {
    pub mode: u32,
    pub time: Option<FileTime>,
    is_given: bool,
}

impl WaitingFolders {
    /// Says whether it is to be given as empty now.
    pub fn add(&mut self, path: &[u8], mode: u32, time: Option<FileTime>) -> bool {
        if self.is_depth_first && self.bytes >= WAITING_BYTES_MAX {
            return true;
        }
        let parent = &path[..memchr::memrchr(b'/', path).map_or(0, |slash| slash + 1)];
        if self.levels.last().is_none_or(|(last, _)| last != parent) {
            self.levels.push((parent.into(), BTreeMap::new()));
        }
        let (_, folders) = self.levels.last_mut().expect("it has just been added");
        if folders.insert(path.into(), Waiting { mode, time, is_given: self.is_depth_first }).is_none() {
            self.bytes += path.len() + FOLDER_BYTES;
        }
        self.is_depth_first
    }

    /// Takes those that have turned out to be empty, now that an entry has this path. An empty path is the archive's end.
    pub fn take_empty(&mut self, path: &[u8]) -> Vec<(Vec<u8>, Waiting)> {
        let mut empty = Vec::new();
        while let Some((_, folders)) = self.levels.pop_if(|(parent, _)| path.is_empty() || !path.starts_with(parent)) {
            empty.extend(folders);
        }
        empty.extend(self.levels.last_mut().and_then(|(_, folders)| folders.remove_entry(path)));
        self.bytes = self.bytes.saturating_sub(empty.iter().map(|(path, _)| path.len() + FOLDER_BYTES).sum());
        empty.retain(|(_, folder)| !folder.is_given);
        empty
    }

    /// Opens those that `path` is in.
    pub fn enter(&mut self, path: &[u8], open: &mut OpenFolders) {
        for (parent, folders) in &mut self.levels {
            let end = memchr::memchr_iter(b'/', path).find(|&slash| slash >= parent.len());
            if let Some((folder, waiting)) = end.and_then(|end| folders.remove_entry(&path[..end])) {
                self.bytes = self.bytes.saturating_sub(folder.len() + FOLDER_BYTES);
                open.open(folder, waiting.mode, waiting.time);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// The folders of an incremental archive. It lists them all before any file, so one is known to be empty only at its end.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ListedFolders {
    by_path: BTreeMap<Vec<u8>, Listed>,
    bytes: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Listed {
    pub mode: u32,
    pub time: Option<FileTime>,
    is_empty: bool,
}

impl ListedFolders {
    pub fn add(&mut self, path: &[u8], mode: u32, time: Option<FileTime>) {
        self.by_path.insert(path.into(), Listed { mode, time, is_empty: true });
        self.bytes += path.len() + FOLDER_BYTES;
    }

    /// Notes that an entry has this path. It replaces a folder that had it.
    pub fn meet(&mut self, path: &[u8]) {
        self.by_path.remove(path);
        for slash in memchr::memchr_iter(b'/', path) {
            self.by_path.get_mut(&path[..slash]).into_iter().for_each(|folder| folder.is_empty = false);
        }
    }

    /// Gives a header what is known of the folders above it.
    pub fn describe(&self, header: &mut FileHeader) {
        let path = header.path.clone();
        for (depth, slash) in memchr::memchr_iter(b'/', &path).enumerate() {
            if let Some(folder) = self.by_path.get(&path[..slash]) {
                describe_folder(header, depth, folder.mode, folder.time);
            }
        }
    }

    pub fn empty(&self) -> Vec<(Vec<u8>, Listed)> {
        let empty = self.by_path.iter().filter(|(_, folder)| folder.is_empty);
        empty.map(|(path, folder)| (path.clone(), *folder)).collect()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// The mode and time of each listed folder that no file of its own has followed. Those may come much later, as they do
/// in an archive that lists all folders first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FilelessFolders(BTreeMap<[u8; 8], (u32, Option<FileTime>)>);

impl FilelessFolders {
    pub fn add(&mut self, folder: &[u8], mode: u32, time: Option<FileTime>) {
        self.0.insert(short_hash(folder), (mode, time));
    }

    /// Gives a header those that it lacks.
    pub fn describe(&mut self, header: &mut FileHeader) {
        if self.0.is_empty() {
            return;
        }
        let lacking = folders_without_modes(header);
        if lacking.is_empty() && header.kind != FileKind::Folder {
            let levels = if self.0.len() > FEW_FILELESS_FOLDERS { usize::MAX } else { 1 };
            for slash in memchr::memrchr_iter(b'/', &header.path).take(levels) {
                self.0.remove(&short_hash(&header.path[..slash]));
            }
        }
        for (depth, folder) in lacking {
            self.0.get(&folder).into_iter().for_each(|&(mode, time)| describe_folder(header, depth, mode, time));
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * 2 * HASHED_FOLDER_BYTES
    }
}

fn describe_folder(header: &mut FileHeader, depth: usize, mode: u32, time: Option<FileTime>) {
    let (modes, times) = (&mut header.layout.folder_modes, &mut header.notes.folder_times);
    modes.resize(modes.len().max(depth + 1), None);
    times.resize(times.len().max(depth + 1), None);
    (modes[depth], times[depth]) = (Some(mode), time);
}

/// The folders that entries have been given in before the archive listed them, as one from `find -depth` does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnlistedFolders(BTreeSet<[u8; 8]>);

fn short_hash(path: &[u8]) -> [u8; 8] {
    *blake3::hash(path).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Each with its depth.
fn folders_without_modes(header: &FileHeader) -> Vec<(usize, [u8; 8])> {
    let slashes = memchr::memchr_iter(b'/', &header.path).enumerate();
    let lacking = slashes.filter(|&(depth, _)| header.layout.folder_modes.get(depth).is_none_or(Option::is_none));
    lacking.map(|(depth, slash)| (depth, short_hash(&header.path[..slash]))).collect()
}

impl UnlistedFolders {
    /// Notes those above an entry that is being given, and says whether there are any.
    pub fn note(&mut self, header: &FileHeader) -> bool {
        let folders = folders_without_modes(header);
        if !self.is_full() {
            self.0.extend(folders.iter().map(|&(_, folder)| folder));
        }
        !folders.is_empty()
    }

    pub fn may_have(&self, folder: &[u8]) -> bool {
        self.is_full() || self.0.contains(&short_hash(folder))
    }

    fn is_full(&self) -> bool {
        self.0.len() >= UNLISTED_FOLDERS_MAX
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * HASHED_FOLDER_BYTES
    }
}

pub fn is_private(mode: u32) -> bool {
    USUAL_FOLDER_MODE & !mode != 0
}

/// The modes of the folders that were listed as narrower than usual, for files that come long after them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PrivateFolders(BTreeMap<[u8; 8], u32>);

impl PrivateFolders {
    pub fn note(&mut self, folder: &[u8], mode: u32) {
        let folder = short_hash(folder);
        let has_room = !self.is_full() && is_private(mode);
        if has_room || self.0.contains_key(&folder) {
            self.0.insert(folder, mode);
        }
    }

    /// Gives a header those of the folders above it.
    pub fn describe(&self, header: &mut FileHeader) {
        for (depth, folder) in folders_without_modes(header) {
            if let Some(&mode) = self.0.get(&folder) {
                let modes = &mut header.layout.folder_modes;
                modes.resize(modes.len().max(depth + 1), None);
                modes[depth] = Some(mode);
            }
        }
    }

    /// Then it may lack some.
    pub fn is_full(&self) -> bool {
        self.0.len() >= PRIVATE_FOLDERS_MAX
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * HASHED_FOLDER_BYTES
    }
}
