//! The files that a run has read and written, as its journal lists them.
//!
//! A resumed run may never open one of them again, since its marks hold what it read. So the lists are what lets it
//! notice that a source has changed, or that another run has replaced an output, and what it takes its claims from.

use crate::encoding::key_of;
use crate::error::{Context, Result, found, outdated};
use crate::homes::{self, Home};
use crate::journal::{self, Entry, Journal};
use crate::own_folder::moved;
use crate::remote::audit::{Audit, Audited};
use crate::root::Root;
use crate::staging::{Label, Linkers};
use crate::syncs::folder_of;
use crate::table::Table;
use offshoot_os::{FileIdentity, file_identity, path_bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const ENTRY_PATHS_MAX: usize = 1024;
/// After a look for a rival's work, none is made for this many times as long, unless it was short.
const REST_RATIO: u32 = 10;
const SHORT_LOOK: Duration = Duration::from_millis(100);

/// Paths with a fact about each. A path is stored as how much it shares with the one before, and the rest.
#[derive(Serialize, Deserialize)]
pub struct Paths<T> {
    items: Vec<(usize, Vec<u8>, T)>,
    #[serde(skip)]
    last: Vec<u8>,
}

/// The low half of a local source's identity. Others are only claimed.
pub type Read = Option<u32>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Written {
    pub owner: u64,
    /// Hashes of the file's inode, and of its size and time, for file systems that have no labels.
    file: u16,
    version: u16,
}

impl<T> Default for Paths<T> {
    fn default() -> Self {
        Self { items: Vec::new(), last: Vec::new() }
    }
}

impl<T: Copy> Paths<T> {
    pub fn push(&mut self, path: &Path, fact: T) {
        let path = path_bytes(path);
        let shared = self.last.iter().zip(path).take_while(|(a, b)| a == b).count();
        self.items.push((shared, path[shared..].to_vec(), fact));
        path.clone_into(&mut self.last);
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (PathBuf, T)> {
        self.items.iter().scan(Vec::new(), |path, (shared, rest, fact)| {
            path.truncate(*shared);
            path.extend(rest);
            Some((moved(path), *fact))
        })
    }
}

impl Written {
    fn new(owner: u64, metadata: &Metadata) -> Self {
        let identity = file_identity(metadata);
        Self {
            owner,
            file: key_of(&identity.inode) as u16,
            version: key_of(&(identity.size, identity.modified_ns)) as u16,
        }
    }

    /// Whether a file has the size and the time that this one had.
    pub fn is_version(&self, metadata: &Metadata) -> bool {
        Self::new(self.owner, metadata).version == self.version
    }
}

pub struct Footprint {
    journal: Arc<Journal>,
    /// Not yet in the journal, with the earliest of their change times.
    written: Mutex<(Paths<Written>, Option<i64>)>,
    /// The last of them, with its change time.
    last: Mutex<Option<(PathBuf, Written, i64)>>,
    folders: Mutex<Paths<u32>>,
    /// Every file that has been noted as written, by any root.
    published: Mutex<Table>,
    is_rival_suspected: AtomicBool,
    next_look: Mutex<Instant>,
}

impl Footprint {
    pub fn new(journal: Arc<Journal>, state_folder: &Path) -> Self {
        let (written, last, folders) = Default::default();
        Self {
            journal,
            published: Table::new(state_folder).into(),
            written,
            last,
            folders,
            is_rival_suspected: false.into(),
            next_look: Instant::now().into(),
        }
    }

    /// Whether the run has published a file there. In doubt, it hasn't.
    pub fn has_written(&self, path: &Path) -> bool {
        matches!(self.published.lock().get(key_of(&path_bytes(path))), Ok(Some(_)))
    }

    pub fn recall_written(&self, path: &Path) {
        self.published.lock().insert(key_of(&path_bytes(path)), 0);
    }

    /// A file that a reader has already taken away needs no note.
    pub fn note_written(&self, root: &Root, path: &Path, owner: u64) -> Result<()> {
        self.note_seen(root, path, owner, found(path.symlink_metadata()).cant("read", path)?)
    }

    /// The same, for a caller that has looked at the path.
    pub fn note_seen(&self, root: &Root, path: &Path, owner: u64, metadata: Option<Metadata>) -> Result<()> {
        self.recall_written(path);
        let Some(metadata) = metadata else { return Ok(()) };
        let is_in_last_folder = self.last.lock().as_ref().is_some_and(|last| folder_of(&last.0) == folder_of(path));
        if !is_in_last_folder || self.written.lock().0.is_empty() {
            homes::note(root, folder_of(path))?;
        }
        *self.last.lock() = Some((path.into(), Written::new(owner, &metadata), file_identity(&metadata).changed_ns));
        let mut written = self.written.lock();
        written.0.push(path, Written::new(owner, &metadata));
        written.1 = written.1.into_iter().chain([file_identity(&metadata).changed_ns]).min();
        let is_full = written.0.items.len() >= ENTRY_PATHS_MAX;
        drop(written);
        if is_full { self.flush() } else { Ok(()) }
    }

    pub fn note_folder(&self, path: &Path, mode: u32) -> Result<()> {
        let mut folders = self.folders.lock();
        folders.push(path, mode);
        let is_full = folders.items.len() >= ENTRY_PATHS_MAX;
        drop(folders);
        if is_full { self.flush() } else { Ok(()) }
    }

    /// Call it before the journal says that they are published.
    pub fn flush(&self) -> Result<()> {
        let folders = std::mem::take(&mut *self.folders.lock());
        if !folders.is_empty() {
            self.journal.append(&Entry::Folders(folders))?;
        }
        let mut unsaved = self.written.lock();
        let (written, Some(since_ns)) = std::mem::take(&mut *unsaved) else { return Ok(()) };
        self.journal.append(&Entry::WrittenSince(since_ns))?;
        self.journal.append(&Entry::Written(written))
    }

    /// Says that a file is about to be replaced which another run has written since this one began.
    pub fn suspect_rival(&self) {
        self.is_rival_suspected.store(true, Relaxed);
    }
}

/// Lets a run that has been overtaken fail before it spoils the other's outputs too.
pub fn check_if_suspicious(root: &Root) -> Result<()> {
    let (mut next_look, start) = (root.footprint.next_look.lock(), Instant::now());
    if start >= *next_look && root.footprint.is_rival_suspected.swap(false, Relaxed) {
        check_outputs(root)?;
        *next_look = Instant::now() + start.elapsed().saturating_sub(SHORT_LOOK) * REST_RATIO;
    }
    Ok(())
}

/// Fails if another run has replaced a file that this one wrote.
pub fn check_outputs(root: &Root) -> Result<()> {
    check_outputs_after(root, Audited::default()).map(drop)
}

/// The same for the last that this root wrote.
pub fn check_last_output(root: &Root) -> Result<()> {
    let last = root.footprint.last.lock().clone();
    last.map_or(Ok(()), |(path, written, changed_ns)| {
        check_output(root, &path, written, root.created_ns.min(changed_ns))
    })
}

/// The same, but for the objects that a check has just looked at.
pub fn check_outputs_after(root: &Root, earlier: Audited) -> Result<Audited> {
    let (mut remote, mut since_ns) = (Audit::new(root, earlier), i64::MIN);
    visit(root, |entry| match entry {
        // That time is by the disk's own clock. The run's start is for a disk on which a rename doesn't count as a change.
        Entry::WrittenSince(changed_ns) => {
            since_ns = root.created_ns.min(*changed_ns);
            Ok(())
        }
        Entry::Written(paths) => crate::syncs::in_shares(&Vec::from_iter(paths.iter()), |share| {
            share.iter().try_for_each(|(path, it)| check_output(root, path, *it, since_ns))
        }),
        Entry::Remote(fact) => remote.check_outputs(fact),
        _ => Ok(()),
    })?;
    remote.finish()
}

/// For a rolling sink, which claims no path that it may remove.
pub fn note_replaced(root: &Root, path: &Path, sink: u64) -> Result<()> {
    root.identities.lock().note_once(&root.journal, &Entry::Replaced { sink, path: path_bytes(path) })
}

/// Fails if a step has looked for such a file, perhaps only after it had gone. A success would remove its last copy.
pub fn check_replaced_are_unread(root: &Root) -> Result<()> {
    visit(root, |entry| {
        let Entry::Replaced { sink, path } = entry else { return Ok(()) };
        let path = moved(path);
        root.claims.lock().check_writable(&path, *sink)?;
        root.misses.check_write(&path, *sink)
    })
}

pub fn visit(root: &Root, mut work: impl FnMut(&Entry) -> Result<()>) -> Result<()> {
    let mut outcome = Ok(());
    journal::read(&root.folder.path, |entry| {
        if outcome.is_ok() {
            outcome = work(entry);
        }
    })?;
    outcome
}

/// Any other program may edit an output, or take it away. A file that hasn't changed since before `since_ns` is no rival's
/// if it came with its folder.
fn check_output(root: &Root, path: &Path, written: Written, since_ns: i64) -> Result<()> {
    let Ok(now) = path.symlink_metadata() else { return Ok(()) };
    let seen = Written::new(written.owner, &now);
    let (is_other_file, is_other_version) = (seen.file != written.file, seen.version != written.version);
    let by_another_run = match now.is_symlink() {
        true => Linkers::of(root, path).map(|linkers| linkers.has_rival(root) && (is_other_file || is_other_version)),
        false => Label::run_of(path).map(|run| run.is_some_and(|run| run != root.run_id)),
    };
    let FileIdentity { changed_ns, modified_ns, .. } = file_identity(&now);
    // Many disks give the time of writing for both, which doesn't show a rival's rename.
    let (is_old, has_one_time) = (changed_ns < since_ns, changed_ns == modified_ns);
    let is_in_same_folder = || {
        let home = homes::of(root, folder_of(path));
        home.map(|home| home == Home::Only || home == Home::First && has_one_time)
    };
    let came_with_folder =
        || if has_one_time { homes::has_moved(root, folder_of(path)) } else { is_in_same_folder().map(|it| !it) };
    match by_another_run {
        Ok(true) if !is_old || is_in_same_folder()? => replaced("another run", path),
        Err(_) if !now.is_dir() && is_other_file && is_other_version && !(is_old && came_with_folder()?) => {
            replaced("another run or program", path)
        }
        _ => Ok(()),
    }
}

pub fn replaced<T>(by: &str, path: &Path) -> Result<T> {
    outdated(format!(
        "{by} has replaced `{}`, which this run wrote, so their outputs may be mixed. Start a new run, or give each its \
         own folder",
        path.display()
    ))
}
