//! `read_files` or `read_git` as a snapshot: it gives two markers, and engines fetch what their hosts lack from the root's disk, or
//! the bucket.
//!
//! A thread scans the source once for each root. The markers may be all that the journal has of it, so it has the call's
//! arguments too. A later root scans again when an engine asks, and the matches must then be as they were.

use crate::SourceAccess;
use crate::file::OpenFile;
use crate::git::Checkout;
use crate::remote::listing::{self, ObjectListing};
use crate::tree::{self, LocalGlob, LocalListing};
use offshoot_blobs::markers::{self, Seal};
use offshoot_blobs::{Content, Listing, Scan, Snapshot};
use offshoot_graph::{Location, Value};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, fail};
use offshoot_state::journal::Entry;
use offshoot_state::reads::call::SnapshotCall;
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use parking_lot::{Condvar, Mutex};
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

pub struct Call(SnapshotCall);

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
    store: &Arc<dyn SourceAccess>,
    start: &Start,
    is_heavy: impl FnOnce() -> Result<bool>,
) -> Result<Option<Box<dyn Treatment>>> {
    Call::of_glob(start).start(store, start.state, is_heavy)
}

impl Call {
    fn of_glob(start: &Start) -> Self {
        Self(SnapshotCall { args: start.args.into(), value_bytes_max: start.value_bytes_max, is_of_commit: false })
    }

    pub fn of_commit(start: &Start) -> Self {
        Self(SnapshotCall { is_of_commit: true, ..Self::of_glob(start).0 })
    }

    pub fn id(&self) -> u64 {
        self.0.id()
    }

    /// `None` unless the compiler lets it give a snapshot. It says whether a cached command reads that.
    fn is_keyed(&self) -> Option<bool> {
        let Value::List(mark) = self.0.args.get(if self.0.is_of_commit { 3 } else { 4 })? else { return None };
        Some(mark[..] == [Value::Bool(true)])
    }

    /// As [`start`].
    pub fn start(
        &self,
        store: &Arc<dyn SourceAccess>,
        state: Option<&[u8]>,
        is_heavy: impl FnOnce() -> Result<bool>,
    ) -> Result<Option<Box<dyn Treatment>>> {
        let markers_given = match state {
            // The usual state is longer.
            Some(&[markers_given]) => markers_given,
            None if self.is_keyed().is_some() && is_heavy()? => 0,
            _ => return Ok(None),
        };
        let (root, entry) = (store.root()?, Entry::Snapshot(self.0.clone()));
        let mut known = root.sources();
        known.note_once(&root.journal, &entry)?;
        known.recall(&entry);
        Ok(Some(Box::new(Source { store: store.clone(), id: self.id(), markers_given })))
    }

    fn list(&self, store: &Arc<dyn SourceAccess>, checkout: Option<Checkout>) -> Result<(Content, Matches)> {
        if self.0.is_of_commit {
            let scratch = store.snapshots().scratch.get().unwrap_or(&store.root()?.folder.path);
            let checkout = checkout.map_or_else(|| Checkout::new(store, &self.0.args, scratch), Ok)?;
            return Ok((Content::Folder(checkout.tree()), Matches::Commit(checkout.into())));
        }
        if let Ok(Location::Object(url)) = Location::parse(self.0.args[0].as_bytes()) {
            let objects = listing::for_snapshot(store, &url, &self.0.args, self.0.value_bytes_max)?;
            return Ok((objects.content(), Matches::Remote(objects.into())));
        }
        let source = LocalGlob::new(store.root()?, &self.0.args)?;
        let files = tree::list(store, &self.0.args, &source, self.0.value_bytes_max, &Default::default())?;
        Ok((Content::Folder(source.base().into()), Matches::Local(files.into())))
    }

    fn scan(
        &self,
        store: &Arc<dyn SourceAccess>,
        matches: Matches,
        Snapshot { content, listing }: &Snapshot,
    ) -> Result<Seal> {
        let root = store.root()?;
        let _turn = store.snapshots().turn.lock();
        let (base, indexes) = match content {
            // Its files are all new, so an index would spare none.
            Content::Folder(base) if self.0.is_of_commit => (base.clone(), Default::default()),
            Content::Folder(base) => (base.clone(), store.snapshots().host_store()),
            Content::Objects(_) => Default::default(),
        };
        let scan = Scan {
            base: &base,
            name: key_of(&&self.0.args[..2]),
            store: &indexes,
            listing,
            read: &|path, version, offset, len| OpenFile::open(root, path, version)?.read(offset, len),
            fail: unlisted,
            order_bytes_max: (self.is_keyed() == Some(true)).then_some(self.0.value_bytes_max),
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

impl Snapshots {
    pub fn keep_indexes_in(&self, store: offshoot_blobs::Store) {
        _ = self.indexes.set(store);
    }

    pub fn check_commits_out_in(&self, scratch: PathBuf) {
        _ = self.scratch.set(scratch);
    }

    pub(crate) fn host_store(&self) -> offshoot_blobs::Store {
        self.indexes.get().cloned().unwrap_or_default()
    }
}

pub(crate) fn scan_checkout(store: &Arc<dyn SourceAccess>, call: &Call, checkout: Checkout) -> Result<()> {
    scanning(store, call.id(), Some(checkout)).map(drop)
}

/// Its listing may still be growing.
pub fn snapshot(store: &Arc<dyn SourceAccess>, id: u64) -> Result<Snapshot> {
    let scanning = scanning(store, id, None)?;
    let outcome = scanning.outcome.lock().clone();
    outcome.transpose().map(|_| scanning.snapshot.clone())
}

fn scanning(store: &Arc<dyn SourceAccess>, id: u64, checkout: Option<Checkout>) -> Result<Arc<Scanning>> {
    let root = store.root()?;
    let mut scans = store.snapshots().scans.lock();
    if let Some(scanning) = scans.get(&id) {
        return Ok(scanning.clone());
    }
    let Some(call) = root.sources().calls.get(&id).cloned().map(Call) else {
        return fail("no source has those files");
    };
    let (content, matches) = call.list(store, checkout)?;
    let _checked_out = if let Matches::Commit(checkout) = &matches { Some(checkout.folder.clone()) } else { None };
    let file = tempfile::tempfile_in(&root.folder.path).cant("write in", &root.folder.path)?;
    let snapshot = Snapshot { content, listing: Listing::new(file).into() };
    let scanning = Arc::new(Scanning { snapshot, outcome: Mutex::default(), has_ended: Condvar::new(), _checked_out });
    let (store, own) = (store.clone(), scanning.clone());
    let work = move || {
        let outcome = call.scan(&store, matches, &own.snapshot);
        *own.outcome.lock() = Some(outcome);
        own.has_ended.notify_all();
    };
    std::thread::Builder::new().name("scan".into()).spawn(work).map_err(unlisted)?;
    Ok(scans.entry(id).or_insert(scanning).clone())
}

struct Source {
    store: Arc<dyn SourceAccess>,
    id: u64,
    markers_given: u8,
}

impl Treatment for Source {
    fn wants(&self) -> Want {
        if self.markers_given < 2 { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<()> {
        let scanning = scanning(&self.store, self.id, None)?;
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
