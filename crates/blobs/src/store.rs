//! The folder in which one user's engines on a host keep idle trees, and roots keep the indexes of their sources.
//!
//! Each item is a folder named `KIND-KEY-ID-BYTES`, whose time is that of its last use. Nothing rests on a lock: an item comes
//! and goes by a rename, and whoever has renamed it away has it alone. The kind of a copy of a cache's content ends in `.` and its
//! [`Drops`], and a file `origin.CACHE` says where that cache is.

use crate::{Drops, encode, short_hash};
use offshoot_filetree::remove_tree;
use offshoot_os::random_id;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

pub const LIMIT_VARIABLE: &str = "OFFSHOOT_STORE_LIMIT";
pub const LISTING: &str = "listing";
pub const STAMPS: &str = "stamps";

/// The number is the version of this layout.
const PREFIX: &str = "osb1-";
/// A new number retires all items, which then leave as others are added.
const GENERATION: u8 = 4;
const TREE: &str = "tree";
const INDEX: &str = "index";
/// Of a Git repository.
const MIRROR: &str = "mirror";
/// An empty folder, which the user of a mirror locks.
const TURN: &str = "turn";
const BLOB: &str = "blob";
/// The chunks of a cached result. A step has this many at most.
const RESULT: &str = "result";
const RESULTS_MAX: usize = 3;
/// An index or a blob that is being written, or a mirror that is in use.
const DRAFT: &str = "draft";
const REMOVED: &str = "removed";
const ORIGIN: &str = "origin.";
const TURN_POLL_PERIOD: Duration = Duration::from_millis(20);
const UNUSED_AGE_MAX: Duration = Duration::from_hours(7 * 24);
/// Twice what commands need free for their failures to count.
pub const RESERVE_BYTES: u64 = 2 << 30;
/// What each name counts for, besides its content.
pub const NAME_BYTES: u64 = 4096;

#[derive(Clone, Default)]
pub struct Store {
    /// `None` if nothing is to be kept.
    folder: Option<PathBuf>,
    scope: String,
    bytes_max: Option<u64>,
    /// If its items are copies of a cache's content.
    drops: Option<Drops>,
}

struct Item {
    path: PathBuf,
    kind: String,
    drops: Option<Drops>,
    key: u64,
    bytes: u64,
    used: SystemTime,
}

impl Store {
    /// `base` may be a folder that anybody can write in. Runs see only the items of their own `scope`.
    pub fn new(base: &Path, scope: String, bytes_max: Option<u64>) -> Self {
        Self { folder: Some(base.join(format!("{PREFIX}{}", offshoot_os::own_user()))), scope, bytes_max, drops: None }
    }

    /// The same store, for copies of what a cache has now.
    pub fn for_copies_after(&self, drops: Drops) -> Self {
        Self { drops: Some(drops), ..self.clone() }
    }

    /// Removes the idle copies of what that cache had before its last drop, in every scope.
    pub fn sweep(&self, drops: Drops) {
        let is_stale = |item: &Item| item.drops.map_or(item.kind == RESULT, |noted| noted.precede(drops));
        self.items().iter().filter(|item| item.kind != DRAFT && is_stale(item)).for_each(|item| remove(&item.path));
    }

    /// Those of its copies of caches' content.
    pub fn marks(&self) -> Vec<Drops> {
        self.items().iter().filter_map(|item| item.drops).collect()
    }

    /// Whether it is news. It is kept whatever the limit, since the slots beside the store are copies too.
    pub fn note_origin(&self, cache: u64, origin: &[u8]) -> bool {
        let Some(folder) = self.made() else { return false };
        let (note, draft) = (origin_in(folder, cache), origin_in(folder, random_id()));
        if self.origin(cache).is_some_and(|known| known == origin) {
            touch(&note);
            return false;
        }
        fs::write(&draft, origin).and_then(|()| fs::rename(&draft, note)).is_ok()
    }

    pub fn origin(&self, cache: u64) -> Option<Vec<u8>> {
        fs::read(origin_in(self.existing()?, cache)).ok()
    }

    /// One that was noted lately stays, since its copy may be yet to come.
    pub fn forget_origins(&self, has_no_copy: impl Fn(u64) -> bool) {
        for entry in self.existing().and_then(|folder| folder.read_dir().ok()).into_iter().flatten().flatten() {
            let name = entry.file_name();
            let cache = name.to_str().and_then(|name| u64::from_str_radix(name.strip_prefix(ORIGIN)?, 16).ok());
            let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            if cache.is_some_and(&has_no_copy) && age() > Some(UNUSED_AGE_MAX) {
                _ = fs::remove_file(entry.path());
            }
        }
    }

    pub fn base(&self) -> Option<&Path> {
        self.folder.as_ref()?.parent()
    }

    fn existing(&self) -> Option<&Path> {
        let is_own = |it: fs::Metadata| it.is_dir() && offshoot_os::is_own_file(&it);
        self.folder.as_deref().filter(|folder| folder.symlink_metadata().is_ok_and(is_own))
    }

    fn made(&self) -> Option<&Path> {
        let folder = self.folder.as_ref()?;
        if offshoot_os::supervise::create_new_private_dir(folder).is_ok() {
            offshoot_filetree::mark_own(folder).ok()?;
        }
        self.existing()
    }

    fn scoped(&self, key: u64) -> u64 {
        short_hash(&encode(&(GENERATION, &self.scope, self.drops, key)))
    }

    /// Where a new item goes, if there is room for it.
    fn place(&self, kind: &str, key: u64, bytes: u64) -> Option<PathBuf> {
        self.place_with_id(kind, key, random_id(), bytes)
    }

    fn place_with_id(&self, kind: &str, key: u64, id: u64, bytes: u64) -> Option<PathBuf> {
        let folder = (self.bytes_max != Some(0)).then(|| self.made())??;
        let held = self.items().iter().fold(bytes, |sum, item| sum.saturating_add(item.bytes));
        let drops = self.drops.map(|drops| format!(".{drops}")).unwrap_or_default();
        (bytes <= self.limit(held)).then(|| folder.join(format!("{kind}{drops}-{:x}-{id:x}-{bytes}", self.scoped(key))))
    }

    /// Unless a limit is set, it takes a quarter of the room that there would be without it. So it shrinks as work grows.
    fn limit(&self, held_bytes: u64) -> u64 {
        let Some(folder) = self.existing() else { return 0 };
        let by_names = offshoot_os::inodes(folder).map_or(u64::MAX, |it| it.free.saturating_mul(4 * NAME_BYTES));
        let free = offshoot_os::free_disk_bytes(folder).unwrap_or(0).min(by_names);
        let room = free.saturating_add(held_bytes).saturating_sub(RESERVE_BYTES);
        self.bytes_max.map_or(room / 4, |bytes_max| bytes_max.min(room))
    }

    /// Of every scope, the last used first.
    fn items(&self) -> Vec<Item> {
        let describe = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let [kind, key, _id, bytes] = Vec::from_iter(name.split('-'))[..] else { return None };
            let (key, used) = (u64::from_str_radix(key, 16).ok()?, entry.metadata().ok()?.modified().ok()?);
            let (kind, drops) = kind.split_once('.').unwrap_or((kind, ""));
            Some(Item {
                path: entry.path(),
                kind: kind.into(),
                drops: Drops::parse(drops),
                key,
                bytes: bytes.parse().ok()?,
                used,
            })
        };
        let entries = self.existing().and_then(|folder| folder.read_dir().ok()).into_iter().flatten();
        let mut items = Vec::from_iter(entries.map_while(Result::ok).filter_map(describe));
        items.sort_by_key(|item| std::cmp::Reverse(item.used));
        items
    }

    fn find(&self, kind: &'static str, key: u64) -> impl Iterator<Item = PathBuf> + use<> {
        let key = self.scoped(key);
        self.items().into_iter().filter(move |item| item.kind == kind && item.key == key).map(|item| item.path)
    }

    pub(crate) fn trees(&self) -> impl Iterator<Item = PathBuf> + use<> {
        self.find(TREE, 0)
    }

    pub(crate) fn keep_tree(&self, tree: &Path, bytes: u64) -> io::Result<()> {
        fs::rename(tree, self.place(TREE, 0, bytes).ok_or(io::ErrorKind::StorageFull)?)
    }

    pub(crate) fn index(&self, key: u64) -> Option<PathBuf> {
        self.find(INDEX, key).next()
    }

    pub(crate) fn begin_index(&self) -> Option<PathBuf> {
        self.place(DRAFT, 0, NAME_BYTES).filter(|draft| fs::create_dir(draft).is_ok())
    }

    pub(crate) fn keep_index(&self, draft: &Path, key: u64, bytes: u64) {
        self.keep_draft(draft, INDEX, key, bytes);
    }

    /// Waits for whoever has this key's turn to drop it. Gives `None` if that takes too long, or the system has no such locks.
    pub fn await_turn(&self, key: u64, patience: Duration) -> Option<fs::File> {
        let (place, began) = (self.place_with_id(TURN, key, 0, 0)?, Instant::now());
        _ = fs::create_dir(&place);
        let turn = fs::File::open(place.join(".")).ok()?;
        while let Err(error) = turn.try_lock() {
            if !matches!(error, fs::TryLockError::WouldBlock) || began.elapsed() > patience {
                return None;
            }
            std::thread::sleep(TURN_POLL_PERIOD);
        }
        Some(turn)
    }

    /// The caller has it alone. It is an empty folder if none was kept.
    pub fn take_mirror(&self, key: u64) -> Option<PathBuf> {
        let take = |item: Item| self.place(DRAFT, 0, item.bytes).filter(|draft| fs::rename(&item.path, draft).is_ok());
        let mut kept = self.items().into_iter().filter(|item| item.kind == MIRROR && item.key == self.scoped(key));
        kept.find_map(take).or_else(|| self.begin_index())
    }

    pub fn keep_mirror(&self, mirror: &Path, key: u64, bytes: u64) {
        touch(mirror);
        self.keep_draft(mirror, MIRROR, key, bytes);
    }

    /// The folder for one result of a step if there is room for it, and those of its other results.
    pub(crate) fn results(&self, step: u64, result: u64, bytes: u64) -> (Option<PathBuf>, Vec<PathBuf>) {
        let own = self.place_with_id(RESULT, step, result, bytes);
        let mut others = Vec::from_iter(self.find(RESULT, step).filter(|it| Some(it) != own.as_ref()));
        match &own {
            Some(own) if own.symlink_metadata().is_ok_and(|it| it.is_dir()) => touch(own),
            Some(own) => {
                others.drain(others.len().min(RESULTS_MAX - 1)..).for_each(|oldest| remove(&oldest));
                _ = fs::remove_file(own);
                _ = fs::create_dir(own);
                self.trim();
            }
            None => {}
        }
        (own, others)
    }

    /// It counts as used.
    pub(crate) fn blob(&self, key: u64) -> Option<PathBuf> {
        self.find(BLOB, key).next().inspect(|item| touch(item))
    }

    /// `fill` gets an empty folder, if there is room.
    pub(crate) fn keep_blob(&self, key: u64, bytes: u64, fill: impl FnOnce(&Path) -> io::Result<()>) {
        match self.place(DRAFT, 0, bytes) {
            Some(draft) if fs::create_dir(&draft).and_then(|()| fill(&draft)).is_ok() => {
                self.keep_draft(&draft, BLOB, key, bytes);
            }
            Some(draft) => remove(&draft),
            None => {}
        }
    }

    fn keep_draft(&self, draft: &Path, kind: &'static str, key: u64, bytes: u64) {
        self.find(kind, key).for_each(|earlier| remove(&earlier));
        if self.place(kind, key, bytes + 3 * NAME_BYTES).is_none_or(|place| fs::rename(draft, place).is_err()) {
            remove(draft);
        }
        self.trim();
    }

    /// Removes what is long unused, and the least recently used beyond the limit.
    pub fn trim(&self) {
        let items = self.items();
        let mut room = self.limit(items.iter().fold(0, |sum, item| sum.saturating_add(item.bytes)));
        for item in items {
            let is_wanted = item.kind != REMOVED && !item.used.elapsed().is_ok_and(|age| age > UNUSED_AGE_MAX);
            match room.checked_sub(item.bytes).filter(|_| is_wanted) {
                Some(left) => room = left,
                None => remove(&item.path),
            }
        }
    }
}

fn origin_in(folder: &Path, cache: u64) -> PathBuf {
    folder.join(format!("{ORIGIN}{cache:x}"))
}

fn touch(item: &Path) {
    _ = fs::File::open(item).and_then(|folder| folder.set_modified(SystemTime::now()));
}

/// It loses its name first, so nobody takes an item from which files are still going.
pub fn remove(item: &Path) {
    let unnamed = item.with_file_name(format!("{REMOVED}-0-{:x}-0", random_id()));
    if fs::rename(item, &unnamed).is_ok() {
        _ = remove_tree(&unnamed);
    }
}
