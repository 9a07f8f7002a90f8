//! A cache's entries as a user sees them, for `offshoot cache`.

use crate::blobs::{BlobStore, Listed};
use crate::eviction::{Eviction, Role};
use crate::folders::Stored;
use offshoot_folders::parallel;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::time::SystemTime;

const ID_DIGITS: usize = 12;

/// Who made an entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Label {
    pub team: String,
    pub scope: String,
    pub project: String,
    pub program: String,
    pub step: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Result,
    Folders,
    /// It is damaged, or another release's.
    Unusable,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub id: String,
    pub kind: Kind,
    /// Versions of folders share most of theirs, and are compressed.
    pub bytes: u64,
    /// When it was written or, on a disk, last used. In seconds since 1970.
    pub used: u64,
    #[serde(flatten)]
    pub label: Label,
}

/// Every method blocks. Runs may use the cache meanwhile.
pub struct Catalogue(BlobStore);

/// All files of one step's obsolete folders are one entry.
fn id_of(name: &str) -> String {
    let part = name.split('/').next().filter(|_| Role::of(name) == Some(Role::Obsolete));
    blake3::hash(part.unwrap_or(name).as_bytes()).to_hex()[..ID_DIGITS].into()
}

impl Catalogue {
    /// `place` is what `--cache` names.
    pub fn at(place: &Path) -> io::Result<Self> {
        crate::store::files_at(place).map(Self)
    }

    /// The last used first.
    pub fn entries(&self) -> io::Result<Vec<Entry>> {
        let mut listed = self.0.list_below("")?;
        listed.sort_unstable_by(|one, other| other.cmp(one));
        let mut entries = Vec::<Entry>::new();
        let mut places = std::collections::HashMap::new();
        for entry in parallel::map(&listed, |file| self.describe(file))?.into_iter().flatten() {
            match *places.entry(entry.id.clone()).or_insert(entries.len()) {
                at if at < entries.len() => entries[at].bytes += entry.bytes,
                _ => entries.push(entry),
            }
        }
        Ok(entries)
    }

    fn describe(&self, Listed { time, name, len }: &Listed) -> io::Result<Option<Entry>> {
        let found = match Role::of(name) {
            Some(Role::Result) => crate::entry::label(&self.0, name)?.map(|label| (Kind::Result, *len, label)),
            Some(Role::Version(_)) => Stored::read(&self.0, name)?.map(|it| (Kind::Folders, it.head.bytes, it.label)),
            Some(Role::Obsolete) => None,
            _ => return Ok(None),
        };
        let (kind, bytes, label) = found.unwrap_or((Kind::Unusable, *len, Label::default()));
        let used = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        Ok(Some(Entry { id: id_of(name), kind, bytes, used, label }))
    }

    /// Gives the bytes that this has freed.
    pub fn remove(&self, entries: &[Entry]) -> io::Result<u64> {
        let (ids, listed) = (HashSet::<&str>::from_iter(entries.iter().map(|it| &*it.id)), self.0.list_below("")?);
        let is_chosen = |file: &&Listed| ids.contains(&*id_of(&file.name));
        let mut eviction = Eviction::new(&self.0, &listed);
        let bytes_before = eviction.staying_bytes();
        let chosen = HashSet::<&Listed>::from_iter(listed.iter().filter(is_chosen));
        chosen.iter().try_for_each(|file| eviction.evict(&file.name))?;
        let freed = bytes_before - eviction.staying_bytes();
        eviction.finish()?;
        match self.0.list_below("")?.iter().find(|file| chosen.contains(file)) {
            Some(left) => {
                Err(io::Error::other(format!("the entry {} is still there. May you write to it?", id_of(&left.name))))
            }
            None => Ok(freed),
        }
    }
}
