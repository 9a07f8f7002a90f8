//! `read_files` or `read_git` as a snapshot: it gives two markers, and engines fetch what their hosts lack from the root's disk, or
//! the bucket.
//!
//! A thread scans the source once for each root. The markers may be all that the journal has of it, so it has the call's
//! arguments too. A later root scans again when an engine asks, and the matches must then be as they were.

use super::file::OpenFile;
use super::git::Checkout;
use super::tree::{self, LocalGlob, LocalListing};
use crate::encoding::key_of;
use crate::error::{Context, Result, fail};
use crate::journal::Entry;
use crate::remote::listing::{self, ObjectListing};
use crate::store::Store;
use offshoot_blobs::markers::{self, Seal};
use offshoot_blobs::{Content, Listing, Scan, Snapshot};
use offshoot_graph::{Location, Value};
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// A tree of less than this is sent as quickly as it is asked about.
const WEIGHT_MIN: u64 = 1 << 20;
const NAME_WEIGHT: u64 = 4096;
/// So many files are enough, whatever their sizes.
pub const NAMES_MIN: usize = (WEIGHT_MIN / NAME_WEIGHT) as usize;
const STEP_TIME_MAX: Duration = Duration::from_millis(100);

/// The order of its fields is part of the journal's format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    args: Vec<Value>,
    value_bytes_max: usize,
    is_of_commit: bool,
}

#[derive(Default)]
pub struct Snapshots {
    scans: Mutex<HashMap<u64, Arc<Scanning>>>,
    /// Held by the one scan that is at work, which bounds their memory.
    turn: Mutex<()>,
    indexes: OnceLock<offshoot_blobs::Store>,
    /// Where a commit is checked out again.
    scratch: OnceLock<PathBuf>,
}

enum Matches {
    Local(Box<LocalListing>),
    Remote(Box<ObjectListing>),
    Commit(Box<Checkout>),
}

struct Scanning {
    snapshot: Snapshot,
    outcome: Mutex<Option<Result<Seal>>>,
    has_ended: Condvar,
    _checked_out: Option<Arc<tempfile::TempDir>>,
}

/// Whether files of these sizes are worth a snapshot.
pub fn is_heavy(mut sizes: impl Iterator<Item = u64>) -> bool {
    let mut weight = 0;
    sizes.any(|size| {
        weight += size.min(WEIGHT_MIN) + NAME_WEIGHT;
        weight >= WEIGHT_MIN
    })
}

/// `None` if the call is to give its files as usual.
pub fn start(
    store: &Arc<Store>,
    start: &Start,
    is_heavy: impl FnOnce() -> Result<bool>,
) -> Result<Option<Box<dyn Treatment>>> {
    Call::of_glob(start).start(store, start.state, is_heavy)
}

impl Call {
    fn of_glob(start: &Start) -> Self {
        Self { args: start.args.into(), value_bytes_max: start.value_bytes_max, is_of_commit: false }
    }

    pub fn of_commit(start: &Start) -> Self {
        Self { is_of_commit: true, ..Self::of_glob(start) }
    }

    pub fn id(&self) -> u64 {
        key_of(&self.args)
    }

    /// `None` unless the compiler lets it give a snapshot. It says whether a cached command reads that.
    fn is_keyed(&self) -> Option<bool> {
        let Value::List(mark) = self.args.get(if self.is_of_commit { 3 } else { 4 })? else { return None };
        Some(mark[..] == [Value::Bool(true)])
    }

    /// As [`start`].
    pub fn start(
        &self,
        store: &Arc<Store>,
        state: Option<&[u8]>,
        is_heavy: impl FnOnce() -> Result<bool>,
    ) -> Result<Option<Box<dyn Treatment>>> {
        let markers_given = match state {
            // The usual state is longer.
            Some(&[markers_given]) => markers_given,
            None if self.is_keyed().is_some() && is_heavy()? => 0,
            _ => return Ok(None),
        };
        let (root, entry) = (store.root()?, Entry::Snapshot(self.clone()));
        let mut known = root.sources();
        known.note_once(&root.journal, &entry)?;
        known.recall(&entry);
        Ok(Some(Box::new(Source { store: store.clone(), id: self.id(), markers_given })))
    }

    fn list(&self, store: &Arc<Store>, checkout: Option<Checkout>) -> Result<(Content, Matches)> {
        if self.is_of_commit {
            let scratch = store.snapshots.scratch.get().unwrap_or(&store.root()?.folder.path);
            let checkout = checkout.map_or_else(|| Checkout::new(store, &self.args, scratch), Ok)?;
            return Ok((Content::Folder(checkout.tree()), Matches::Commit(checkout.into())));
        }
        if let Ok(Location::Object(url)) = Location::parse(self.args[0].as_bytes()) {
            let objects = listing::for_snapshot(store, &url, &self.args, self.value_bytes_max)?;
            return Ok((objects.content(), Matches::Remote(objects.into())));
        }
        let source = LocalGlob::new(store.root()?, &self.args)?;
        let files = tree::list(store, &self.args, &source, self.value_bytes_max, &Default::default())?;
        Ok((Content::Folder(source.base().into()), Matches::Local(files.into())))
    }

    fn scan(&self, store: &Store, matches: Matches, Snapshot { content, listing }: &Snapshot) -> Result<Seal> {
        let root = store.root()?;
        let _turn = store.snapshots.turn.lock();
        let (base, indexes) = match content {
            // Its files are all new, so an index would spare none.
            Content::Folder(base) if self.is_of_commit => (base.clone(), Default::default()),
            Content::Folder(base) => (base.clone(), store.host_store()),
            Content::Objects(_) => Default::default(),
        };
        let scan = Scan {
            base: &base,
            name: key_of(&&self.args[..2]),
            store: &indexes,
            listing,
            read: &|path, version, offset, len| OpenFile::open(root, path, version)?.read(offset, len),
            fail: unlisted,
            order_bytes_max: (self.is_keyed() == Some(true)).then_some(self.value_bytes_max),
        };
        let sealed = match matches {
            Matches::Local(files) => scan.run(files.unopened().map_err(unlisted)?),
            Matches::Remote(objects) => scan.run(objects.unread(root.run_id)),
            Matches::Commit(checkout) => scan.run(checkout.list(store, self.id(), None)?.unopened(root)),
        };
        sealed.inspect(|_| listing.end())
    }
}

fn unlisted(error: io::Error) -> Fault {
    Fault::OverLimit(match error.kind() {
        io::ErrorKind::OutOfMemory => "the list of a cached command's files is too large. Raise --memory".into(),
        _ => format!("can't make the list of a source's files: {error}"),
    })
}

impl Store {
    /// Without this, each scan reads every file.
    pub fn keep_indexes_in(&self, store: offshoot_blobs::Store) {
        _ = self.snapshots.indexes.set(store);
    }

    pub fn check_commits_out_in(&self, scratch: PathBuf) {
        _ = self.snapshots.scratch.set(scratch);
    }

    pub(super) fn scan_checkout(self: &Arc<Self>, call: &Call, checkout: Checkout) -> Result<()> {
        self.scanning(call.id(), Some(checkout)).map(drop)
    }

    pub(crate) fn host_store(&self) -> offshoot_blobs::Store {
        self.snapshots.indexes.get().cloned().unwrap_or_default()
    }

    /// Its listing may still be growing.
    pub fn snapshot(self: &Arc<Self>, id: u64) -> Result<Snapshot> {
        let scanning = self.scanning(id, None)?;
        let outcome = scanning.outcome.lock().clone();
        outcome.transpose().map(|_| scanning.snapshot.clone())
    }

    fn scanning(self: &Arc<Self>, id: u64, checkout: Option<Checkout>) -> Result<Arc<Scanning>> {
        let root = self.root()?;
        let mut scans = self.snapshots.scans.lock();
        if let Some(scanning) = scans.get(&id) {
            return Ok(scanning.clone());
        }
        let Some(call) = root.sources().calls.get(&id).cloned() else {
            return fail("no source has those files");
        };
        let (content, matches) = call.list(self, checkout)?;
        let _checked_out = if let Matches::Commit(checkout) = &matches { Some(checkout.folder.clone()) } else { None };
        let file = tempfile::tempfile_in(&root.folder.path).cant("write in", &root.folder.path)?;
        let snapshot = Snapshot { content, listing: Listing::new(file).into() };
        let scanning =
            Arc::new(Scanning { snapshot, outcome: Mutex::default(), has_ended: Condvar::new(), _checked_out });
        let (store, own) = (self.clone(), scanning.clone());
        let work = move || {
            let outcome = call.scan(&store, matches, &own.snapshot);
            *own.outcome.lock() = Some(outcome);
            own.has_ended.notify_all();
        };
        std::thread::Builder::new().name("scan".into()).spawn(work).map_err(unlisted)?;
        Ok(scans.entry(id).or_insert(scanning).clone())
    }
}

struct Source {
    store: Arc<Store>,
    id: u64,
    markers_given: u8,
}

impl Treatment for Source {
    fn wants(&self) -> Want {
        if self.markers_given < 2 { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<()> {
        let scanning = self.store.scanning(self.id, None)?;
        if self.markers_given == 0 {
            markers::opening(self.id).into_iter().for_each(|piece| out.piece(piece));
        } else {
            let mut outcome = scanning.outcome.lock();
            scanning.has_ended.wait_while_for(&mut outcome, |outcome| outcome.is_none(), STEP_TIME_MAX);
            let Some(seal) = outcome.clone().transpose()? else { return Ok(()) };
            markers::closing(seal).into_iter().for_each(|piece| out.piece(piece));
        }
        self.markers_given += 1;
        Ok(())
    }

    fn memory(&self, _: usize) -> Memory {
        Memory { working: offshoot_filetree::KEY_BYTES_MAX, ..Memory::default() }
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(vec![self.markers_given])
    }
}
