//! What each source was like when the run first read it.

use super::pattern::is_optional;
use super::starts::Starts;
use crate::encoding::key_of;
use crate::error::{Result, outdated};
use crate::footprint::{Paths, Read};
use crate::journal::{Entry, Journal};
use crate::root::Root;
use crate::table::Table;
use bytes::Bytes;
use offshoot_os::path_bytes;
use offshoot_treatment::Start;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::path::Path;

/// The identity of a source at which a `try` has found nothing to read.
const MISSING: u64 = 0x6d69_7373_696e_6721;

pub struct Identities {
    files: Table,
    /// The low half of the identity of each local file that has been read, by its path, whichever call read it.
    versions: Table,
    /// A hash of each match, by its glob's own hash plus its place in the listing.
    matches: Table,
    /// How many matches of each glob are known.
    counts: HashMap<u64, u64>,
    /// By the ids of their snapshots.
    pub calls: HashMap<u64, super::call::SnapshotCall>,
    pub(super) starts: Mutex<Starts>,
    /// Whether any of `files` is [`MISSING`].
    has_missing: bool,
    /// Whether these are `finally`'s. No output rests on them, so they aren't journalled. It may look again for what its
    /// commands have made or removed.
    pub is_cleaning_up: bool,
    /// Those, once `main` has ended.
    clean_up: Option<Box<Self>>,
}

impl Root {
    /// The identities of what is read now: those of `main`, or of this root's `finally`.
    pub fn sources(&self) -> MappedMutexGuard<'_, Identities> {
        MutexGuard::map(self.identities.lock(), |main| match main.clean_up {
            Some(ref mut own) => &mut **own,
            None => main,
        })
    }
}

impl Identities {
    pub fn new(state_folder: &Path) -> Self {
        let [files, versions, matches] = std::array::from_fn(|_| Table::new(state_folder));
        Self {
            files,
            versions,
            matches,
            counts: HashMap::new(),
            calls: HashMap::new(),
            starts: Starts::new(state_folder).into(),
            has_missing: false,
            is_cleaning_up: false,
            clean_up: None,
        }
    }

    pub fn begin_clean_up(&mut self, state_folder: &Path) {
        self.clean_up = Some(Box::new(Self { is_cleaning_up: true, ..Self::new(state_folder) }));
    }

    /// Journals a fact about a source, for later roots to hold it to.
    pub fn append(&self, journal: &Journal, entry: &Entry) -> Result<()> {
        if self.is_cleaning_up { Ok(()) } else { self.starts.lock().add(entry).and_then(|()| journal.append(entry)) }
    }

    pub fn recall(&mut self, entry: &Entry) {
        match entry {
            Entry::Source { key, identity } => {
                self.has_missing |= *identity == MISSING;
                self.files.insert(*key, *identity);
            }
            Entry::Listed { key, first, identities } => {
                let count = self.counts.entry(*key).or_default();
                let known = count.checked_sub(*first).map_or(usize::MAX, |known| known as usize);
                for &identity in identities.iter().skip(known) {
                    self.matches.insert(key.wrapping_add(*count), identity.into());
                    *count += 1;
                }
            }
            Entry::Snapshot(call) => _ = self.calls.insert(call.id(), call.clone()),
            Entry::Read(paths) => {
                for (path, version) in paths.iter() {
                    version.inspect(|&version| self.versions.insert(key_of(&path_bytes(&path)), version.into()));
                }
            }
            _ => {}
        }
    }

    pub fn listed(&self, glob: u64, index: u64) -> Result<Option<u32>> {
        if self.counts.get(&glob).is_none_or(|&count| index >= count) {
            return Ok(None);
        }
        Ok(self.matches.get(glob.wrapping_add(index))?.map(|identity| identity as u32))
    }

    /// Fails if the run has read another version of the file at this canonical path.
    pub fn check_version(&mut self, path: &Path, version: u32) -> Result<()> {
        let key = key_of(&path_bytes(path));
        if self.is_missing(key)? || self.versions.get(key)?.is_some_and(|known| known != u64::from(version)) {
            return changed(path.display());
        }
        self.versions.insert(key, version.into());
        Ok(())
    }

    /// Compares the hashes of a glob's matches from `first` on with those that are known, and notes the rest. Gives the
    /// place among them of the first that differs.
    pub fn check_listed(
        &mut self,
        journal: &Journal,
        key: u64,
        first: u64,
        identities: Vec<u32>,
    ) -> Result<Option<usize>> {
        let mut is_new = false;
        for (place, hash) in identities.iter().enumerate() {
            match self.listed(key, first + place as u64)? {
                Some(known) if known != *hash => return Ok(Some(place)),
                known => is_new |= known.is_none(),
            }
        }
        if is_new {
            let entry = Entry::Listed { key, first, identities };
            self.append(journal, &entry)?;
            self.recall(&entry);
        }
        Ok(None)
    }

    /// Call it before anything that was read is passed on.
    pub fn note_read(&self, journal: &Journal, paths: Paths<Read>) -> Result<()> {
        if paths.is_empty() { Ok(()) } else { self.append(journal, &Entry::Read(paths)) }
    }

    /// Journals an entry, unless an equal one has been.
    pub fn note_once(&mut self, journal: &Journal, entry: &Entry) -> Result<()> {
        let key = key_of(&("entry", entry));
        if !self.is_known(key)? {
            self.append(journal, entry)?;
            self.first_seen(journal, key, 0)?;
        }
        Ok(())
    }

    pub fn is_known(&self, key: u64) -> Result<bool> {
        Ok(self.get(key)?.is_some())
    }

    pub fn get(&self, key: u64) -> Result<Option<u64>> {
        Ok(self.files.get(key)?.filter(|&identity| identity != MISSING))
    }

    pub fn is_missing(&self, key: u64) -> Result<bool> {
        Ok(self.has_missing && self.files.get(key)? == Some(MISSING))
    }

    pub fn has_missing(&self) -> bool {
        self.has_missing
    }

    /// Gives what this step first found, which is 0 if there was something to read. Fails if the run has seen otherwise.
    fn note_look(&mut self, journal: &Journal, look: &Look) -> Result<u64> {
        if let Some(first) = self.get(look.step)? {
            return Ok(first);
        }
        let is_there = look.finding == 0;
        let mut agrees =
            self.is_cleaning_up || self.is_unchanged(journal, key_of(&("look", look.sought)), is_there.into())?;
        if let Some(source) = look.source.filter(|_| agrees && !self.is_cleaning_up) {
            agrees = match is_there {
                true => !self.is_missing(source)?,
                false => self.versions.get(source)?.is_none() && self.is_unchanged(journal, source, MISSING)?,
            };
        }
        if agrees { self.first_seen(journal, look.step, look.finding) } else { came_or_went(&look.name, is_there) }
    }

    /// Whether the source is as it was.
    pub fn is_unchanged(&mut self, journal: &Journal, key: u64, identity: u64) -> Result<bool> {
        Ok(self.first_seen(journal, key, identity)? == identity)
    }

    /// The first identity that was given for `key`. The journal has it before any record that depends on what is read.
    pub fn first_seen(&mut self, journal: &Journal, key: u64, identity: u64) -> Result<u64> {
        if let Some(known) = self.files.get(key)? {
            return Ok(known);
        }
        let entry = Entry::Source { key, identity };
        self.append(journal, &entry)?;
        self.recall(&entry);
        Ok(identity)
    }
}

/// What a `try` has found where it is about to read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Look {
    name: String,
    /// The keys of the step, of what it was given, and of the identity of the one source that this names, or of a glob
    /// that has matched nothing.
    pub step: u64,
    sought: u64,
    source: Option<u64>,
    pub finding: u64,
    is_glob: bool,
}

impl Look {
    pub fn new(start: &Start, name: String, is_glob: bool, source: Option<u64>, finding: u64) -> Self {
        let given = start.args[0].as_bytes();
        // A glob's exclusions count, and whether it may match nothing.
        let sought = if is_glob { key_of(&(&start.args[..2], is_optional(start.args))) } else { key_of(&given) };
        Self { name, step: key_of(&(start.path, given)), sought, source, finding, is_glob }
    }

    /// Journals it, and gives what its step first found. Fails if the run has seen otherwise.
    pub fn note(&self, root: &Root) -> Result<u64> {
        let first = root.sources().note_look(&root.journal, self)?;
        if let Some(source) = self.source.filter(|_| self.is_glob) {
            super::unmatched::check_finding(root, source)?;
        }
        Ok(first)
    }
}

/// The paths of a glob's matches, and then its end, as one call has met them since its last step. All calls with one glob
/// must meet the same, whatever else they are asked for.
pub struct Matches {
    key: u64,
    first: u64,
    paths: Vec<Option<Bytes>>,
}

impl Matches {
    pub fn new(glob_key: u64, first: u64) -> Self {
        Self { key: key_of(&("paths", glob_key)), first, paths: Vec::new() }
    }

    pub fn push(&mut self, path: Option<&Bytes>) {
        self.paths.push(path.cloned());
    }

    /// `compare` does what [`Identities::check_listed`] does.
    pub fn check(
        &mut self,
        glob: &str,
        compare: impl FnOnce(u64, u64, Vec<u32>) -> Result<Option<usize>>,
    ) -> Result<()> {
        let (paths, first) = (std::mem::take(&mut self.paths), self.first);
        self.first += paths.len() as u64;
        if paths.is_empty() {
            return Ok(());
        }
        let differs = compare(self.key, first, paths.iter().map(|path| key_of(path) as u32).collect())?;
        differs.map_or(Ok(()), |place| listing_changed(glob, paths.get(place).and_then(Option::as_deref)))
    }
}

pub fn listing_changed<T>(glob: &str, path: Option<&[u8]>) -> Result<T> {
    let place = path.map_or("its end".into(), |path| format!("`{}`", String::from_utf8_lossy(path)));
    outdated(format!(
        "`{glob}` has changed since the run first read it: a file was changed, added or removed at {place}. Start a new run"
    ))
}

pub fn came_or_went<T>(source: impl std::fmt::Display, is_there: bool) -> Result<T> {
    let [then, now] = if is_there { ["missing", "there"] } else { ["there", "missing"] };
    outdated(format!(
        "`{source}` has changed since the run first looked for it: it was {then}, and is now {now}. Start a new run"
    ))
}

pub fn changed<T>(source: impl std::fmt::Display) -> Result<T> {
    outdated(format!("`{source}` has changed since the run first read it. Start a new run"))
}
