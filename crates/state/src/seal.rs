//! Tells a run's own state from a copy of it, which may be older than the last `once` command that the run started, than
//! the successor of a frozen command, or than the last output that it showed or printed to a pipe.
//!
//! The state holds an empty file, its *seal*, and the journal says when and where that was made. No copy can keep those.
//! Each of those events makes a new seal and removes the last, so a restore over the
//! state itself shows too. A state without a matching seal is a copy. One in object storage is sealed only if its run has a use
//! for that, since it takes three requests.

use crate::encoding::key_of;
use crate::error::{Context, Result, fail, found};
use crate::folder::{DATA, Folder, open_private};
use crate::journal::{Entry, Journal};
use crate::mirror::Mirror;
use crate::root::Root;
use offshoot_os::{create_private_dir, file_identity, sync_dir};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seal {
    /// It rises with each new one.
    number: u64,
    identity: u64,
    /// The number of the one before, whose root may have died before it removed that. It is its own once its run has succeeded.
    replaces: Option<u64>,
}

pub const MISSING: Seal = Seal { number: 0, identity: 0, replaces: None };

impl Seal {
    pub fn number(self) -> u64 {
        self.number
    }

    /// What a copy has in its place. No file matches it.
    pub fn broken(self) -> Self {
        Self { number: self.number, ..MISSING }
    }

    fn is_broken(self) -> bool {
        self.identity == MISSING.identity
    }

    /// Its run has succeeded, so its absence says nothing of a copy.
    pub fn is_retired(self) -> bool {
        self.replaces == Some(self.number)
    }

    pub fn remove_replaced(self, folder: &Folder) -> Result<()> {
        self.replaces.map_or(Ok(()), |number| remove(folder, number))
    }

    fn of(folder: &Folder, number: u64, replaces: Option<u64>) -> Result<Self> {
        let Some(identity) = identity(folder, number)? else { return fail("the run's new seal has gone") };
        Ok(Self { number, identity, replaces })
    }
}

/// Replaces a state's seal, from any thread.
pub struct Sealer {
    folder: Arc<Folder>,
    journal: Arc<Journal>,
    seal: Arc<Mutex<Option<Seal>>>,
}

impl Sealer {
    pub fn new(root: &Root) -> Self {
        Self { folder: root.folder.clone(), journal: root.journal.clone(), seal: root.seal.clone() }
    }

    pub fn outdate_copies(&self) -> Result<()> {
        let mut seal = self.seal.lock();
        if seal.is_some_and(|seal| !seal.is_broken()) { self.replace(&mut seal) } else { Ok(()) }
    }

    /// Gives a number that the journal has reached for good, and that no earlier copy of it has.
    pub fn mark(&self) -> Result<u64> {
        let mut seal = self.seal.lock();
        match seal.as_mut().filter(|seal| seal.is_broken()) {
            // To journal one would make a state that only lacks a seal a copy for certain.
            Some(broken) if broken.number == MISSING.number => {}
            Some(broken) => {
                broken.number = broken.number.saturating_add(1);
                self.journal.append(&Entry::Sealed(*broken)).and_then(|()| self.journal.sync())?;
            }
            None => self.replace(&mut seal)?,
        }
        Ok(seal.map_or(0, Seal::number))
    }

    pub fn replace(&self, last: &mut Option<Seal>) -> Result<()> {
        let (folder, replaces) = (&self.folder, last.map(|last| last.number));
        let number = replaces.map_or_else(first_number, |last| last.wrapping_add(1));
        make(folder, number)?;
        let seal = Seal::of(folder, number, replaces)?;
        self.journal.append(&Entry::Sealed(seal))?;
        self.journal.sync()?;
        *last = Some(seal);
        replaces.map_or(Ok(()), |number| remove(folder, number))
    }
}

/// Gives a new local state its first seal, which is durable with the first commit.
pub fn begin(root: &Root) -> Result<()> {
    let (data, number) = (root.folder.path.join(DATA), first_number());
    create_private_dir(&data).cant("make", &data)?;
    open_private(&path(&root.folder.path, number))?;
    root.unsynced.lock().name(&path(&root.folder.path, number));
    let seal = Seal::of(&root.folder, number, None)?;
    *root.seal.lock() = Some(seal);
    root.journal.append(&Entry::Sealed(seal))
}

/// Makes the journal durable, for a commit that is about to show an output. Any new seal shares that sync.
pub fn sync_before_showing(root: &Root) -> Result<()> {
    let mut seal = root.seal.lock();
    match root.seals_outputs.get().is_some() && seal.is_some_and(|seal| !seal.is_broken()) {
        true => Sealer::new(root).replace(&mut seal),
        false => root.journal.sync(),
    }
}

pub fn is_a_copy(root: &Root) -> Result<bool> {
    match *root.seal.lock() {
        Some(seal) => Ok(identity(&root.folder, seal.number)? != Some(seal.identity)),
        None => Ok(!root.folder.is_mirrored()),
    }
}

/// Whether a local state is a copy of one that may still need what its run has staged. A success removes the seal's folder.
pub fn is_a_copy_of_unfinished(state: &Path, seal: Option<Seal>) -> Result<bool> {
    let Some(seal) = seal else { return Ok(true) };
    Ok(state.join(DATA).exists() && local_identity(state, seal.number)? != Some(seal.identity))
}

/// For a state in object storage that hasn't been taken over.
pub fn is_a_copy_at(url: &Path, seal: Option<Seal>) -> Result<bool> {
    let differs = |seal: Seal| Ok(identity_of(&Mirror::note_at(url, &name(seal.number))?)? != Some(seal.identity));
    seal.map_or(Ok(false), differs)
}

/// The change time also moves with a new owner or link, so it serves only where there is no better.
fn born_ns(file: &Metadata) -> i64 {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).filter(|it| !it.is_zero());
    born.map_or(file_identity(file).changed_ns, |born| born.as_nanos() as i64)
}

/// Must be synced before [`discard`], since the root may die between that and the run's outcome.
pub fn retire(root: &Root) -> Result<()> {
    let Some(seal) = *root.seal.lock() else { return Ok(()) };
    root.journal.append(&Entry::Sealed(Seal { replaces: Some(seal.number), ..seal }))
}

/// For a run that has succeeded. A local one goes with the state's data.
pub fn discard(root: &Root) {
    let seal = root.seal.lock().take().filter(|_| root.folder.is_mirrored());
    _ = seal.map(|seal| remove(&root.folder, seal.number));
}

/// Two runs may use one URL in turn.
fn first_number() -> u64 {
    offshoot_os::random_id() / 2 + 1
}

fn name(number: u64) -> String {
    format!("seal-{number:016x}")
}

fn path(state: &Path, number: u64) -> PathBuf {
    state.join(DATA).join(name(number))
}

fn make(folder: &Folder, number: u64) -> Result<()> {
    if let Some(note) = folder.note(&name(number))? {
        return Ok(offshoot_s3::wait(note.write([]))?);
    }
    let (data, path) = (folder.path.join(DATA), path(&folder.path, number));
    create_private_dir(&data).cant("make", &data)?;
    let synced = open_private(&path)?.sync_all();
    synced.and_then(|()| sync_dir(&data)).and_then(|()| sync_dir(&folder.path)).cant("sync", &path)
}

/// `None` if it isn't there.
fn identity(folder: &Folder, number: u64) -> Result<Option<u64>> {
    if let Some(note) = folder.note(&name(number))? {
        return identity_of(&note);
    }
    local_identity(&folder.path, number)
}

fn local_identity(state: &Path, number: u64) -> Result<Option<u64>> {
    let path = path(state, number);
    Ok(found(path.metadata()).cant("read", &path)?.map(|file| key_of(&(file_identity(&file).inode, born_ns(&file)))))
}

fn identity_of(note: &offshoot_s3::Object) -> Result<Option<u64>> {
    Ok(offshoot_s3::wait(note.head())?.map(|head| key_of(&(note.to_string(), head.modified_s))))
}

fn remove(folder: &Folder, number: u64) -> Result<()> {
    if let Some(note) = folder.note(&name(number))? {
        return Ok(offshoot_s3::notes::remove(&note.to_string())?);
    }
    let path = path(&folder.path, number);
    found(fs::remove_file(&path).and_then(|()| sync_dir(&folder.path.join(DATA)))).map(drop).cant("remove", &path)
}
