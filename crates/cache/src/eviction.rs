//! Removes entries, and with a version of some folders the blobs that no other needs.

use crate::blobs::{BlobStore, Listed};
use crate::folders::{self, Stored};
use crate::key::Digest;
use crate::uses;
use offshoot_folders::{hex, parallel};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

/// What even the smallest file takes on a disk.
const BLOCK_BYTES: u64 = 4096;

/// What a file is, by its name.
#[derive(Clone, Copy, PartialEq)]
pub enum Role<'a> {
    Result,
    /// These two have the name of their step's part.
    Version(&'a str),
    Blob(&'a str, Digest),
    /// With the name of the result that it is about, and with which it goes.
    Use(&'a str),
    Note,
    /// Of the folders that earlier releases kept.
    Obsolete,
}

impl<'a> Role<'a> {
    /// `None` for one that never goes, so nothing else that is kept in the same place is harmed.
    pub fn of(name: &'a str) -> Option<Self> {
        let digest = |text: &str| blake3::Hash::from_hex(text).ok().map(Digest::from);
        match Vec::from_iter(name.split('/'))[..] {
            [part, ..]
                if ["folders-1-", "folders-2-", "folders-3-", "folders-4-"].iter().any(|old| part.starts_with(old)) =>
            {
                Some(Self::Obsolete)
            }
            [file] if let Some(rest) = file.strip_prefix("last-").or(file.strip_prefix(folders::DROP_NOTE)) => {
                digest(rest).map(|_| Self::Note)
            }
            [file] if let Some(result) = uses::entry_of(file) => Some(Self::Use(result)),
            [file] => digest(file).map(|_| Self::Result),
            [part, ..] if !part.starts_with(folders::PREFIX) => None,
            [part, folders::BLOBS, file] => digest(file).map(|blob| Self::Blob(part, blob)),
            [part, folders::VERSIONS, _, _] => Some(Self::Version(part)),
            _ => None,
        }
    }
}

/// Nothing is removed before [`Self::finish`]. Only the versions of steps that lose something are read.
pub struct Eviction<'a> {
    files: &'a BlobStore,
    /// With what each takes.
    staying: BTreeMap<&'a str, u64>,
    staying_bytes: u64,
    going: Vec<String>,
    counted_parts: HashSet<&'a str>,
    /// How many versions need each blob of those parts.
    users: HashMap<(&'a str, Digest), usize>,
}

impl<'a> Eviction<'a> {
    pub fn new(files: &'a BlobStore, listed: &'a [Listed]) -> Self {
        let known = listed.iter().filter(|file| Role::of(&file.name).is_some());
        let staying = BTreeMap::from_iter(known.map(|file| (&*file.name, file.len.max(BLOCK_BYTES))));
        let (going, counted_parts, users) = Default::default();
        Self { files, staying_bytes: staying.values().sum(), staying, going, counted_parts, users }
    }

    fn count_users(&mut self, part: &'a str) -> io::Result<()> {
        if !self.counted_parts.insert(part) {
            return Ok(());
        }
        let (prefix, files) = (format!("{part}/{}/", folders::VERSIONS), self.files);
        let names = self.staying.range(&*prefix..).map(|(name, _)| name.to_string());
        for some in Vec::from_iter(names.take_while(|name| name.starts_with(&prefix))).chunks(parallel::THREADS_MAX) {
            let versions = parallel::map(some, |name| Stored::read(files, name))?.into_iter().flatten();
            versions.flat_map(|it| it.blobs).for_each(|blob| *self.users.entry((part, blob)).or_default() += 1);
        }
        Ok(())
    }

    /// A blob that a version needs stays.
    pub fn evict(&mut self, name: &'a str) -> io::Result<()> {
        match Role::of(name) {
            Some(Role::Blob(part, blob)) => {
                self.count_users(part)?;
                if !self.users.contains_key(&(part, blob)) {
                    self.take(name.into());
                }
            }
            Some(Role::Version(part)) => {
                self.count_users(part)?;
                self.take(name.into());
                for blob in Stored::read(self.files, name)?.into_iter().flat_map(|it| it.blobs) {
                    match self.users.get_mut(&(part, blob)) {
                        Some(users @ 2..) => *users -= 1,
                        _ => self.take(format!("{part}/{}/{}", folders::BLOBS, hex(&blob))),
                    }
                }
            }
            Some(Role::Use(result)) if self.staying.contains_key(result) => {}
            Some(Role::Result) => {
                let prefix = format!("{}{name}-", uses::PREFIX);
                let later = self.staying.range(&*prefix..).map(|(name, _)| *name);
                let notes = Vec::from_iter(later.take_while(|name| name.starts_with(&prefix)));
                [name].into_iter().chain(notes).for_each(|name| self.take(name.into()));
            }
            _ => self.take(name.into()),
        }
        Ok(())
    }

    /// Removes the other blobs of each step that has lost its last version, such as those of a damaged one.
    pub fn evict_strays(&mut self) {
        let mut bare = self.counted_parts.clone();
        for name in self.staying.keys() {
            if let Some(Role::Version(part)) = Role::of(name) {
                bare.remove(part);
            }
        }
        let is_stray = |name: &&str| matches!(Role::of(name), Some(Role::Blob(part, _)) if bare.contains(part));
        Vec::from_iter(self.staying.keys().copied().filter(is_stray)).into_iter().for_each(|it| self.take(it.into()));
    }

    fn take(&mut self, name: String) {
        if let Some(bytes) = self.staying.remove(&*name) {
            self.staying_bytes -= bytes;
            self.going.push(name);
        }
    }

    pub fn staying_bytes(&self) -> u64 {
        self.staying_bytes
    }

    pub fn finish(self) -> io::Result<()> {
        self.files.remove(self.going)
    }
}

/// Removes the oldest entries, until the rest take at most `bytes_max`.
pub fn trim(files: &BlobStore, bytes_max: u64) -> io::Result<()> {
    let mut listed = files.list_below("")?;
    listed.sort_unstable();
    let mut eviction = Eviction::new(files, &listed);
    for file in &listed {
        if eviction.staying_bytes <= bytes_max {
            break;
        }
        eviction.evict(&file.name)?;
    }
    eviction.finish()
}
