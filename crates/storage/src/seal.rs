//! Tells a run's own state from a copy of it, which may be older than the last `once` command that the run started, than
//! the successor of a frozen command, or than the last bytes that it printed to a pipe.
//!
//! The state holds an empty file, its *seal*, and the journal says when and where that was made. No copy can keep those.
//! Each start of a `once` command, and of a spell of printing, makes a new seal and removes the last, so a restore over the
//! state itself shows too. A state without one is judged by its lock, which was made just before its run began.

use crate::encoding::key_of;
use crate::error::{Context, Result, fail, found};
use crate::folder::{DATA, Folder, LOCK, open_private};
use crate::journal::{Entry, Journal};
use crate::remote::Mirror;
use crate::root::Root;
use crate::store::Store;
use offshoot_os::{create_private_dir, file_identity, sync_dir};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

/// How far the clock of a network disk may be ahead of the root's.
const DISK_CLOCK_LEAD_NS: i64 = 1_000_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seal {
    number: u64,
    identity: u64,
    /// The number of the one before, whose root may have died before it removed that.
    replaces: Option<u64>,
}

const MISSING: Seal = Seal { number: 0, identity: 0, replaces: None };

impl Store {
    /// Whether the state is a copy, for a run that has `once` commands. One that has no seal yet is given its first.
    pub fn is_a_copy(&self) -> Result<bool> {
        let root = self.root()?;
        if is_a_copy(root)? {
            // So the journal keeps the old one, and every later root finds the same.
            *root.seal.lock() = None;
            return Ok(true);
        }
        let noted = *root.seal.lock();
        let Some(seal) = noted else {
            return seal_afresh(root).map(|()| false);
        };
        seal.replaces.map_or(Ok(()), |number| remove(&root.folder, number)).map(|()| false)
    }

    /// Whether a local state folder is a copy that was made after this Unix time.
    pub fn is_copied_since(state: &Path, time_ns: i64) -> bool {
        let header = || Some(crate::journal::read_if_begun(state, |_| {}).ok()??.0);
        state.join(LOCK).metadata().is_ok_and(|lock| born_ns(&lock) > time_ns)
            && header().is_some_and(|header| is_younger_than_its_run(state, header.created_ns))
    }

    /// Makes a new run's state a copy from its start, since the run may have begun before in a state that is unknown.
    pub fn note_copy(&self) -> Result<()> {
        let root = self.root()?;
        *root.seal.lock() = Some(MISSING);
        root.journal.append(&Entry::Sealed(MISSING))
    }

    /// Gives a state that is no copy its first seal, or a new one.
    pub fn seal(&self) -> Result<()> {
        let root = self.root()?;
        Sealer::new(root).replace(&mut root.seal.lock())
    }

    /// Call it before a `once` command starts.
    pub fn outdate_copies(&self) -> Result<()> {
        Sealer::new(self.root()?).outdate_copies()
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
        if seal.is_some() { self.replace(&mut seal) } else { Ok(()) }
    }

    fn replace(&self, last: &mut Option<Seal>) -> Result<()> {
        let (folder, number, replaces) = (&self.folder, offshoot_os::random_id(), last.map(|last| last.number));
        make(folder, number)?;
        let Some(identity) = identity(folder, number)? else { return fail("the run's new seal has gone") };
        let seal = Seal { number, identity, replaces };
        self.journal.append(&Entry::Sealed(seal))?;
        self.journal.sync()?;
        *last = Some(seal);
        replaces.map_or(Ok(()), |number| remove(folder, number))
    }
}

pub fn is_a_copy(root: &Root) -> Result<bool> {
    let was_local = root.incarnation > 1 && !root.folder.is_mirrored();
    match *root.seal.lock() {
        Some(seal) => Ok(identity(&root.folder, seal.number)? != Some(seal.identity)),
        None if !was_local => Ok(false),
        None => Ok(match root.identities.lock().get(birth())? {
            Some(noted) => root.folder.path.join(LOCK).metadata().is_ok_and(|it| born_ns(&it) > noted.cast_signed()),
            None => is_younger_than_its_run(&root.folder.path, root.created_ns),
        }),
    }
}

/// Names the time at which the original's lock was made, by its disk's own clock.
fn birth() -> u64 {
    key_of(&"birth of the lock")
}

/// For a new run.
pub fn note_birth(root: &Root) -> Result<()> {
    let lock = root.folder.path.join(LOCK).metadata().ok().filter(|_| !root.folder.is_mirrored());
    let Some(born) = lock.map(|lock| born_ns(&lock)) else { return Ok(()) };
    root.identities.lock().first_seen(&root.journal, birth(), born.cast_unsigned()).map(drop)
}

/// The same for a state in object storage that hasn't been taken over.
pub fn is_a_copy_at(url: &Path, seal: Option<Seal>) -> Result<bool> {
    let differs = |seal: Seal| Ok(identity_of(&Mirror::note_at(url, &name(seal.number))?)? != Some(seal.identity));
    seal.map_or(Ok(false), differs)
}

/// Whether a local state folder was made after its run had begun, and so as a copy.
pub fn is_younger_than_its_run(state: &Path, created_ns: i64) -> bool {
    state.join(LOCK).metadata().is_ok_and(|lock| born_ns(&lock) > created_ns + DISK_CLOCK_LEAD_NS)
}

/// The change time also moves with a new owner or link, so it serves only where there is no better.
fn born_ns(file: &Metadata) -> i64 {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).filter(|it| !it.is_zero());
    born.map_or(file_identity(file).changed_ns, |born| born.as_nanos() as i64)
}

/// Makes a copy that is to replace a state count as that does: as the run's own, or as a copy.
pub fn hand_over(original: &Root, copy: &Root) -> Result<()> {
    if is_a_copy(original)? {
        copy.journal.append(&Entry::Sealed(MISSING)).and_then(|()| copy.journal.sync())
    } else {
        seal_afresh(copy)
    }
}

/// For a run that has succeeded.
pub fn discard(root: &Root) {
    _ = root.seal.lock().take().map(|seal| remove(&root.folder, seal.number));
}

fn seal_afresh(root: &Root) -> Result<()> {
    let mut seal = root.seal.lock();
    *seal = None;
    Sealer::new(root).replace(&mut seal)
}

fn name(number: u64) -> String {
    format!("seal-{number:016x}")
}

fn path(folder: &Folder, number: u64) -> PathBuf {
    folder.path.join(DATA).join(name(number))
}

fn make(folder: &Folder, number: u64) -> Result<()> {
    if let Some(note) = folder.note(&name(number))? {
        return Ok(offshoot_s3::wait(note.write([]))?);
    }
    let (data, path) = (folder.path.join(DATA), path(folder, number));
    create_private_dir(&data).cant("make", &data)?;
    let synced = open_private(&path)?.sync_all();
    synced.and_then(|()| sync_dir(&data)).and_then(|()| sync_dir(&folder.path)).cant("sync", &path)
}

/// `None` if it isn't there.
fn identity(folder: &Folder, number: u64) -> Result<Option<u64>> {
    if let Some(note) = folder.note(&name(number))? {
        return identity_of(&note);
    }
    let path = path(folder, number);
    Ok(found(path.metadata()).cant("read", &path)?.map(|file| key_of(&(file_identity(&file).inode, born_ns(&file)))))
}

fn identity_of(note: &offshoot_s3::Object) -> Result<Option<u64>> {
    Ok(offshoot_s3::wait(note.head())?.map(|head| key_of(&(note.to_string(), head.modified_s))))
}

fn remove(folder: &Folder, number: u64) -> Result<()> {
    if let Some(note) = folder.note(&name(number))? {
        return Ok(offshoot_s3::notes::remove(&note.to_string())?);
    }
    let path = path(folder, number);
    found(fs::remove_file(&path).and_then(|()| sync_dir(&folder.path.join(DATA)))).map(drop).cant("remove", &path)
}
