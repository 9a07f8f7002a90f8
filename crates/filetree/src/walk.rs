//! Lists a tree's matches in order, in bounded memory.
//!
//! Paths sort by their bytes, so within a folder an entry's key is its name, with a `/` added if the walk goes into
//! it. A folder too large to hold is listed several times, each time for the smallest keys that are still to come.

use crate::glob::Position;
use crate::listing::{self, Wanted};
use crate::{Glob, about, own};
use bytes::Bytes;
use offshoot_graph::FileTime;
use offshoot_os::{file_identity, file_mode, path_bytes, path_from_bytes};
use std::collections::BinaryHeap;
use std::fs::{self, FileType, Metadata};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// For the keys of all open folders together. A folder of a million short names is then listed about ten times.
pub const KEY_BYTES_MAX: usize = 6 << 20;
/// What a folder gets even when those above it hold all the rest.
const KEY_BYTES_MIN: usize = 128 << 10;
/// A key's pointer and the allocator's header.
const KEY_OVERHEAD_BYTES: usize = 40;

/// What the walks of commands' folders hold or are about to. No budget counts them, so they share [`KEY_BYTES_MAX`].
static SHARED_KEY_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One walk's part of that.
#[derive(Default)]
struct Share(usize);

impl Share {
    /// Says what the others have.
    fn set(&mut self, bytes: usize) -> usize {
        let before = std::mem::replace(&mut self.0, bytes);
        SHARED_KEY_BYTES.fetch_add(bytes.wrapping_sub(before), Relaxed) - before
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

type Key = Box<[u8]>;
/// It is asked about a folder's path, and its place on the disk.
pub type WasEmpty = Arc<dyn Fn(&[u8], &Path) -> bool + Send + Sync>;

type OnLink = Box<dyn Fn(PathBuf) + Send + Sync>;

/// Is asked before a walk follows a link, by its place in a canonical folder. False means that the link leads to nothing of
/// that kind, and an error ends the walk.
pub trait LinkGuard: Send + Sync {
    fn may_enter(&self, link: &Path) -> io::Result<bool>;

    fn may_read(&self, link: &Path) -> io::Result<bool>;
}

/// Yields each match, and ends after the first error.
pub struct Walk {
    glob: Glob,
    root: PathBuf,
    after: Vec<u8>,
    key_bytes_max: usize,
    share: Option<Share>,
    open: Vec<Folder>,
    was_empty: Option<WasEmpty>,
    guard: Option<Arc<dyn LinkGuard>>,
    on_link: Option<OnLink>,
}

struct Folder {
    /// Relative to the root. Empty, or ends in `/`.
    prefix: Vec<u8>,
    /// Below the root, it has no link in it.
    on_disk: PathBuf,
    position: Position,
    /// Whether a pattern names it, so that it may be entered although it is one of Offshoot's own.
    is_named: bool,
    own_kind: Option<&'static own::Kind>,
    mode_and_time: (u32, FileTime),
    /// Descending, so that the next is last.
    keys: Vec<Key>,
    key_bytes: usize,
    /// Keys above this one are yet to be listed. `None` once all have been.
    listed_to: Option<Key>,
    /// The last key that has been taken.
    taken_to: Key,
    /// Whether a link has led here, to a place that links may give nothing from.
    is_forbidden: bool,
}

pub struct Found {
    pub path: Bytes,
    pub on_disk: PathBuf,
    /// A link's is its own.
    pub metadata: Metadata,
}

/// A match that hasn't been looked at.
pub(crate) struct Place {
    pub path: Bytes,
    pub on_disk: PathBuf,
}

impl Place {
    pub fn look(self) -> io::Result<Found> {
        let metadata = fs::symlink_metadata(&self.on_disk).map_err(|error| about(&self.path, error))?;
        Ok(Found { path: self.path, on_disk: self.on_disk, metadata })
    }
}

impl Iterator for Walk {
    type Item = io::Result<Found>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_place()?.and_then(Place::look).inspect_err(|_| self.open.clear()))
    }
}

impl Walk {
    pub(crate) fn new(glob: Glob, root: PathBuf, after: Vec<u8>) -> Self {
        let open = vec![Folder::new(Vec::new(), root.clone(), glob.start(), true)];
        let share = glob.confined.then(Share::default);
        Self {
            glob,
            root,
            after,
            key_bytes_max: KEY_BYTES_MAX,
            share,
            open,
            was_empty: None,
            guard: None,
            on_link: None,
        }
    }

    /// Holds fewer names than usual. Large folders are then listed more often.
    pub fn with_memory_bytes(self, key_bytes_max: usize) -> Self {
        Self { key_bytes_max, ..self }
    }

    /// Such a folder still counts as empty while nothing in it matches, as when outputs that are excluded have come.
    pub fn remembering(self, was_empty: WasEmpty) -> Self {
        Self { was_empty: Some(was_empty), ..self }
    }

    pub fn guarded_by(self, guard: Arc<dyn LinkGuard>) -> Self {
        Self { guard: Some(guard), ..self }
    }

    /// Tells of each link that it would enter if that led to a folder, by the path on which it has come there.
    pub fn telling_of_links(self, on_link: impl Fn(PathBuf) + Send + Sync + 'static) -> Self {
        Self { on_link: Some(Box::new(on_link)), ..self }
    }

    /// Of the names that it holds, and could list again.
    pub fn key_bytes(&self) -> usize {
        self.open.iter().map(|folder| folder.key_bytes).sum()
    }

    /// Forgets those names.
    pub fn shed(&mut self) {
        for folder in &mut self.open {
            if !std::mem::take(&mut folder.keys).is_empty() {
                folder.listed_to = Some(folder.taken_to.clone());
            }
            folder.key_bytes = 0;
        }
    }

    /// Whether a link may give what is there. Whoever wrote the tree mustn't get at this user's other files.
    pub(crate) fn may_link_to(&self, canonical: &Path) -> bool {
        self.glob.links_to.iter().any(|folder| canonical.starts_with(folder))
            || self.root.canonicalize().is_ok_and(|root| canonical.starts_with(root))
    }

    fn may_enter(&self, link: &Path) -> io::Result<bool> {
        self.guard.as_ref().map_or(Ok(true), |guard| guard.may_enter(link))
    }

    /// The guard's objection is an error only for a link whose file the glob could give.
    pub(crate) fn may_read_through(&self, link: &Path) -> io::Result<bool> {
        self.guard.as_ref().map_or(Ok(true), |guard| guard.may_read(link)).or_else(|objection| {
            let mut named = link.parent().unwrap_or(link).to_owned();
            for part in link.read_link()?.components() {
                if part == Component::ParentDir { _ = named.pop() } else { named.push(part) }
            }
            if self.may_link_to(&named) { Err(objection) } else { Ok(false) }
        })
    }

    pub(crate) fn follows_links(&self) -> bool {
        !self.glob.confined
    }

    /// The mode and time of each folder that the last match is in, outermost first.
    pub(crate) fn folders(&self) -> impl Iterator<Item = (u32, FileTime)> {
        self.open.iter().skip(1).map(|folder| folder.mode_and_time)
    }

    /// The matches before the place where this walk started.
    pub(crate) fn passed_over(&self) -> impl Iterator<Item = io::Result<Found>> {
        let whole = (!self.after.is_empty()).then(|| self.glob.walk(&self.root, None)).into_iter().flatten();
        whole.take_while(|found| !found.as_ref().is_ok_and(|found| found.path > self.after))
    }

    /// One with the same glob and start, which gives nothing.
    pub(crate) fn ended(&self) -> Self {
        Self {
            open: Vec::new(),
            guard: self.guard.clone(),
            ..Self::new(self.glob.clone(), self.root.clone(), self.after.clone())
        }
    }

    pub(crate) fn next_place(&mut self) -> Option<io::Result<Place>> {
        self.next_match().inspect_err(|_| self.open.clear()).transpose()
    }

    fn next_match(&mut self) -> io::Result<Option<Place>> {
        while let Some(folder) = self.open.last_mut() {
            if let Some(key) = folder.keys.pop() {
                let path = [&folder.prefix[..], &key].concat();
                let Some(name) = key.strip_suffix(b"/") else {
                    let found = Place { path: path.into(), on_disk: folder.on_disk.join(path_from_bytes(&key)) };
                    folder.taken_to = key;
                    if folder.is_forbidden && !self.may_link_to(&found.on_disk) {
                        let why = "a link leads to it out of the glob's fixed folders. To allow that, name the folder \
                                   that the link leads to in `links_to`";
                        return Err(about(&found.path, io::Error::new(io::ErrorKind::PermissionDenied, why)));
                    }
                    return Ok(Some(found));
                };
                folder.taken_to = key.clone();
                let inner = self.enter(&self.open[self.open.len() - 1], name)?;
                self.open.extend(inner);
            } else if let Some(mut folder) = self.open.pop()
                && let Some(listed_to) = folder.listed_to.take()
            {
                let on_disk = folder.on_disk.clone();
                let others = self.share.as_mut().map_or(0, |share| share.set(self.key_bytes_max));
                let room = self.key_bytes_max.saturating_sub(others + self.key_bytes()).max(KEY_BYTES_MIN);
                self.list(&mut folder, &on_disk, &listed_to, room).map_err(|it| about(path_bytes(&on_disk), it))?;
                self.open.push(folder);
                let held = self.key_bytes();
                self.share.iter_mut().for_each(|share| _ = share.set(held));
            }
        }
        Ok(None)
    }

    /// `None` if it is excluded.
    fn enter(&self, outer: &Folder, name: &[u8]) -> io::Result<Option<Folder>> {
        let (path, mut on_disk) = ([&outer.prefix, name, b"/"].concat(), outer.on_disk.join(path_from_bytes(name)));
        let (is_link, mut is_forbidden) = (!self.glob.confined && on_disk.is_symlink(), outer.is_forbidden);
        let advance = if is_link { Glob::advance_through_link } else { Glob::advance };
        let (inside, is_named) = (advance(&self.glob, &outer.position, name), self.glob.names(&outer.position, name));
        if is_link {
            if inside.is_none() || !self.may_enter(&on_disk).map_err(|error| about(&path, error))? {
                return Ok(None);
            }
            on_disk = fs::canonicalize(&on_disk).map_err(|error| about(&path, error))?;
            is_forbidden = !self.may_link_to(&on_disk);
        }
        Ok(inside.map(|position| Folder { is_forbidden, ..Folder::new(path, on_disk, position, is_named) }))
    }

    /// An error counts as a match, so that the walk itself comes upon it.
    fn has_match_in(&self, outer: &Folder, name: &[u8]) -> bool {
        let Ok(inner) = self.enter(outer, name) else { return true };
        let walk = Self::new(self.glob.clone(), self.root.clone(), Vec::new());
        Self { open: Vec::from_iter(inner), guard: self.guard.clone(), ..walk }.with_memory_bytes(0).next().is_some()
    }

    fn list(&self, folder: &mut Folder, on_disk: &Path, listed_to: &[u8], room: usize) -> io::Result<()> {
        let after = self.after.strip_prefix(&folder.prefix[..]).unwrap_or_default();
        let (mut keys, mut key_bytes) = (BinaryHeap::new(), 0);
        let mut lowest_left_out: Option<Key> = None;
        folder.keys = Vec::new();
        if listed_to.is_empty() {
            let metadata = fs::metadata(on_disk)?;
            folder.mode_and_time = (mode_of(on_disk, &metadata)?, file_identity(&metadata).modified_ns);
        }
        // What a command has made is listed once, and by its exact names even where the file system ignores case.
        let wanted = if self.glob.confined { Wanted::All } else { self.glob.wanted(&folder.position) };
        if !matches!(wanted, Wanted::All) {
            self.learn_unlisted(folder);
            if folder.own_kind.is_some() && !folder.is_named {
                return Ok(());
            }
        }
        for entry in listing::entries(on_disk, wanted)? {
            let in_range = |key: &[u8]| {
                let still_to_come = key > after || (key.ends_with(b"/") && after.starts_with(key));
                still_to_come && key > listed_to && lowest_left_out.as_deref().is_none_or(|limit| key < limit)
            };
            let (name, kind) = entry?;
            if self.learn(folder, &name) {
                let is_passed_over = folder.own_kind.is_some() && !folder.is_named;
                return if is_passed_over { Ok(()) } else { self.list(folder, on_disk, listed_to, room) };
            }
            let Some(key) = self.key(folder, &name, kind, in_range) else { continue };
            key_bytes += key.len() + KEY_OVERHEAD_BYTES;
            keys.push(key);
            while key_bytes > room
                && let Some(largest) = keys.pop()
            {
                key_bytes -= largest.len() + KEY_OVERHEAD_BYTES;
                lowest_left_out = Some(largest);
            }
        }
        folder.listed_to = lowest_left_out.and(keys.peek().cloned());
        folder.key_bytes = key_bytes;
        folder.keys = keys.into_vec();
        folder.keys.sort_unstable_by(|left, right| right.cmp(left));
        Ok(())
    }

    /// Says whether an entry changes what the rest of its folder means, so that listing has to start again.
    fn learn(&self, folder: &mut Folder, name: &[u8]) -> bool {
        if self.glob.hides_own && folder.own_kind.is_none() && own::is_sign(name) {
            folder.own_kind = own::kind_of(&folder.on_disk);
            return folder.own_kind.is_some();
        }
        self.glob.spell_out(&mut folder.position, name, || folder.on_disk.join(path_from_bytes(name)).is_dir())
    }

    /// Looks for what only a whole listing would be sure to come upon.
    fn learn_unlisted(&self, folder: &mut Folder) {
        folder.own_kind = folder.own_kind.or_else(|| own::kind_of(&folder.on_disk));
        for name in self.glob.spellings(&folder.position) {
            if folder.on_disk.join(path_from_bytes(name)).symlink_metadata().is_ok() {
                self.learn(folder, name);
            }
        }
    }

    /// The entry's key, if it is in range and is a match or may hold one.
    fn key(&self, folder: &Folder, name: &[u8], kind: FileType, in_range: impl Fn(&[u8]) -> bool) -> Option<Key> {
        let (position, on_disk) = (&folder.position, || folder.on_disk.join(path_from_bytes(name)));
        let is_own = self.glob.hides(name) || folder.own_kind.is_some_and(|kind| kind.has(name));
        if is_own && !self.glob.names(position, name) {
            return None;
        }
        let is_linked_folder = || kind.is_symlink() && on_disk().is_dir();
        // One that can't be followed is entered, which reports it by its own name.
        let may_be_folder = || on_disk().metadata().map_or_else(|error| !leads_nowhere(&error), |it| it.is_dir());
        let may_be_entered = || self.may_enter(&on_disk()).map_or(true, |may| may && may_be_folder());
        let is_match =
            || self.glob.advance_as(position, name, is_linked_folder).is_some_and(|it| self.glob.takes_file(&it));
        // A link and a path under it can't both be given, so it is a match itself only if it has none.
        let is_given_itself = || is_match() && !self.has_match_in(folder, name);
        let leads_on = kind.is_symlink() && self.glob.advance_through_link(position, name).is_some();
        if let Some(tell) = self.on_link.as_ref().filter(|_| leads_on && self.may_enter(&on_disk()).unwrap_or(false)) {
            tell(self.root.join(path_from_bytes(&[&folder.prefix, name].concat())));
        }
        if leads_on && may_be_entered() && !is_given_itself() {
            let entered = [name, b"/"].concat();
            return in_range(&entered).then(|| entered.into());
        }
        if !kind.is_dir() {
            let wanted = (kind.is_file() || kind.is_symlink()) && in_range(name) && is_match();
            return wanted.then(|| name.into());
        }
        let entered = [name, b"/"].concat();
        let position = (in_range(name) || in_range(&entered)).then(|| self.glob.advance(position, name)).flatten();
        let position = position.filter(|position| self.glob.may_match_below(position))?;
        // One that can't be listed is entered, which reports it by its own name.
        let is_passed_over = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let name = offshoot_os::os_str_bytes(&name);
            self.glob.hides(name) && !self.glob.names(&position, name)
        };
        let was_empty = || self.was_empty.as_ref().is_some_and(|ask| ask(&[&folder.prefix, name].concat(), &on_disk()));
        let is_empty = || {
            fs::read_dir(on_disk()).is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(is_passed_over)))
                || was_empty() && !self.has_match_in(folder, name)
        };
        let key = if self.glob.takes_tree(&position) && is_empty() { name } else { &entered };
        in_range(key).then(|| key.into())
    }
}

pub fn leads_nowhere(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound};
    matches!(error.kind(), NotFound | NotADirectory | InvalidFilename) || offshoot_os::is_link_loop(error)
}

/// An ACL doesn't travel, so the mode must shut out whoever that does.
pub(crate) fn mode_of(on_disk: &Path, metadata: &Metadata) -> io::Result<u32> {
    offshoot_os::mode_without_acl(on_disk, file_mode(metadata))
}

impl Folder {
    fn new(prefix: Vec<u8>, on_disk: PathBuf, position: Position, is_named: bool) -> Self {
        let (own_kind, mode_and_time, keys, key_bytes, taken_to, is_forbidden) = Default::default();
        Self {
            prefix,
            on_disk,
            position,
            is_named,
            own_kind,
            mode_and_time,
            keys,
            key_bytes,
            taken_to,
            is_forbidden,
            listed_to: Some(Key::default()),
        }
    }
}
