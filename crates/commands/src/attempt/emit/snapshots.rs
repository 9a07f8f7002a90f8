//! Links each finished file outside the working folder, so that the command may remove it although its reader is slow,
//! and remembers how it was. All of this blocks.

use super::misuse;
use bytes::Bytes;
use offshoot_filetree::{Found, Glob};
use offshoot_os::{PathHandle, file_identity, file_mode, path_bytes, path_from_bytes};
use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;

/// From this many declared files on, those that the command has removed are forgotten. Each takes about 60 bytes.
const REMEMBERED_MIN: usize = 10_000;

/// A file's time of change says nothing, since each new link moves it.
#[derive(Clone, Copy, PartialEq)]
pub struct Version {
    inode: u64,
    size: u64,
    modified_ns: i64,
    mode: u32,
}

impl Version {
    pub fn of(metadata: &Metadata) -> Self {
        let identity = file_identity(metadata);
        Self {
            inode: identity.inode,
            size: identity.size,
            modified_ns: identity.modified_ns,
            mode: file_mode(metadata),
        }
    }
}

pub struct Snapshot {
    /// The file is the only one below this, under its own path.
    pub folder: PathBuf,
    pub version: Version,
    /// A digest of the modes of the folders that it is in.
    folder_modes: Digest,
}

pub type Digest = [u8; 12];

pub fn digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub struct Snapshots {
    glob: Glob,
    work: PathBuf,
    aside: PathBuf,
    count: u64,
    /// As in their snapshots, by the digests of their paths.
    declared: HashMap<Digest, (Version, Digest)>,
    declared_max: usize,
}

impl Snapshots {
    pub fn new(glob: Glob, work: PathBuf, aside: PathBuf) -> Self {
        Self { glob, work, aside, count: 0, declared: HashMap::new(), declared_max: REMEMBERED_MIN }
    }

    pub fn declare(&mut self, path: &[u8]) -> io::Result<Snapshot> {
        if self.declared.contains_key(&digest(path)) {
            return Err(misuse(path, "was declared twice. Give each version a name of its own"));
        }
        let snapshot = self.link(path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => misuse(path, "was declared, but was never made or was removed too soon"),
            _ => error,
        })?;
        self.declared.insert(digest(path), (snapshot.version, snapshot.folder_modes));
        if self.declared.len() >= self.declared_max {
            self.verify()?;
            self.declared_max = REMEMBERED_MIN.max(2 * self.declared.len());
        }
        Ok(snapshot)
    }

    pub fn link(&mut self, path: &[u8]) -> io::Result<Snapshot> {
        let ((parent, folders), relative) = (self.folders_around(path)?, path_from_bytes(path));
        let name = relative.file_name().unwrap_or(".".as_ref());
        if parent.entry(name)?.metadata().map(|file| !file.is_file() && !file.is_symlink())? {
            return Err(misuse(path, "was declared, but is no file. Declare each file of a folder"));
        }
        self.count += 1;
        let folder = self.aside.join(self.count.to_string());
        let link = folder.join(&relative);
        link.parent().map_or(Ok(()), fs::create_dir_all)?;
        parent.hard_link_entry(name, &link)?;
        let version = Version::of(&link.symlink_metadata()?);
        for (name, metadata) in folders.iter().rev() {
            offshoot_os::set_modified(&folder.join(name), file_identity(metadata).modified_ns)?;
            offshoot_os::set_file_mode(&folder.join(name), file_mode(metadata))?;
        }
        Ok(Snapshot { folder, version, folder_modes: digest_of_modes(&folders) })
    }

    /// Fails if a declared file has changed, and forgets those that are gone.
    pub fn verify(&mut self) -> io::Result<()> {
        let mut remaining = HashMap::new();
        for found in self.files() {
            let Found { path, metadata, .. } = match found {
                // The command is still running, and has just removed it.
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                found => found?,
            };
            let Some((&key, &(version, folder_modes))) = self.declared.get_key_value(&digest(&path)) else { continue };
            if version != Version::of(&metadata) {
                return Err(misuse(&path, "was changed after it was declared"));
            } else if self.folders_around(&path).is_ok_and(|(_, folders)| digest_of_modes(&folders) != folder_modes) {
                return Err(misuse(&path, "is in a folder that got another mode after the file was declared"));
            }
            remaining.insert(key, (version, folder_modes));
        }
        self.declared = remaining;
        Ok(())
    }

    /// In path order, with digits compared as numbers. With `times`, only those that last changed in one of them.
    pub fn undeclared(&self, times: Option<&[Range<i64>]>) -> io::Result<Vec<Bytes>> {
        let is_declared = |path: &Bytes| self.declared.contains_key(&digest(path));
        let is_in_time = |file: &Found| {
            times.is_none_or(|times| times.iter().any(|time| time.contains(&file_identity(&file.metadata).changed_ns)))
        };
        let files = self.files().filter(|found| found.as_ref().map_or(true, is_in_time));
        let paths = files.map(|found| Ok(found?.path)).filter(|path| !path.as_ref().is_ok_and(is_declared));
        let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
        paths.sort_by(|one, other| natural_order(one).cmp(natural_order(other)));
        Ok(paths)
    }

    fn files(&self) -> impl Iterator<Item = io::Result<Found>> + use<> {
        self.glob.walk(&self.work, None).filter(|found| !found.as_ref().is_ok_and(|it| it.metadata.is_dir()))
    }

    /// The innermost one, and all from the outermost inwards. Each is opened in the one before it, so the command can't put a
    /// link in its place once it has been checked.
    fn folders_around(&self, path: &[u8]) -> io::Result<(PathHandle, Vec<(PathBuf, Metadata)>)> {
        let (mut handle, mut folder, mut folders) = (PathHandle::open(&self.work)?, PathBuf::new(), Vec::new());
        if handle.metadata()?.is_symlink() {
            return Err(misuse(path, "is in a working folder that has become a link"));
        }
        for name in path_from_bytes(path).parent().into_iter().flatten() {
            handle = handle.entry(name)?;
            folder.push(name);
            match handle.metadata()? {
                metadata if metadata.is_dir() => folders.push((folder.clone(), metadata)),
                _ => return Err(misuse(path_bytes(&folder), "is no folder, and `emit` never goes through a link")),
            }
        }
        Ok((handle, folders))
    }
}

fn digest_of_modes(folders: &[(PathBuf, Metadata)]) -> Digest {
    digest(&Vec::from_iter(folders.iter().flat_map(|(_, metadata)| file_mode(metadata).to_le_bytes())))
}

fn natural_order(path: &[u8]) -> impl Iterator<Item = (u8, usize, &[u8])> {
    path.chunk_by(|one, next| one.is_ascii_digit() && next.is_ascii_digit()).map(|run| {
        let number = &run[run.iter().take_while(|&&digit| digit == b'0').count()..];
        (if run[0].is_ascii_digit() { b'0' } else { run[0] }, number.len(), number)
    })
}
