//! A snapshot on an engine's disk, from the taking of an earlier tree to its own return to the store.

mod comparing;
mod copying;
mod fetching;
mod filling;
mod revision;
mod salvage;
mod sharing;
mod tree;

use crate::entry::Kind;
use crate::exchange::{Exchange, Membership, Offer};
use crate::following::{Asker, Follower};
use crate::listing::Listing;
use crate::receipts::Receipts;
use crate::sketch::Sketch;
use crate::stamps::Stamps;
use crate::store::{self, LISTING, STAMPS};
use fetching::Pages;
use offshoot_filetree::remove_tree;
use offshoot_graph::{FileHeader, FileKind};
use salvage::Doubt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::{fs, io};
use tree::{FILES, LINKS, Note, RECEIPTS, SPARE, Tree};

const TREE: &str = "tree";
const TRASH: &str = "trash";
/// The stamps of a copy.
const COPIED: &str = "copied";
/// A tree that has a smaller percentage in common with a snapshot is left for another.
const LIKENESS_MIN: usize = 10;
const LIKENESS_OBVIOUS: usize = 80;
/// The listings of this many trees are searched for pages.
const LISTINGS_LEARNT_MAX: usize = 4;

/// Reading a copied tree up to this size again costs less than a sync. That waits for all writes to the disk, and also writes the
/// command's copies, which are then far slower to remove.
const UNSYNCED_BYTES_MAX: u64 = 256 << 20;

/// How a checkout's files will reach their commands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// By [`Checkout::give`].
    Copied,
    Lent,
    /// Lent or linked, and read-only.
    Shared,
}

/// Every method blocks.
pub struct Checkout {
    place: PathBuf,
    tree: Tree,
    offer: Arc<Offer>,
    membership: Membership,
    /// It has content that an earlier checkout wrote and never synced. What the system has cached of that may go at any time.
    is_doubtful: bool,
    /// Tells whether the content that was written has reached the disk. It runs beside the command.
    syncing: Option<JoinHandle<bool>>,
    /// On the files of a read-only tree, where the system allows it.
    watch: Option<offshoot_os::supervise::WriteWatch>,
}

impl Checkout {
    /// `place` is a new folder's path, which the caller must remove in the end. [`Self::conclude`] must follow.
    ///
    /// An error of the kind [`io::ErrorKind::Interrupted`] is the root's refusal, and `TimedOut` means that it gave no answer.
    pub fn make(
        exchange: &Arc<Exchange>,
        snapshot: u64,
        place: &Path,
        purpose: Purpose,
        is_wanted: &(dyn Fn() -> bool + Sync),
    ) -> io::Result<Self> {
        let is_read_only = purpose == Purpose::Shared;
        let (asker, note) =
            (Asker { exchange, snapshot, is_wanted }, Note { snapshot, is_read_only, ..Note::default() });
        let last = exchange.last_tree.lock().clone();
        let noted = last.into_iter().chain(exchange.store.trees()).filter_map(|tree| Some((Note::read(&tree)?, tree)));
        let earlier = noted.filter(|(note, _)| note.is_read_only == is_read_only).collect();
        match Self::make_from(earlier, exchange, asker, place, note.clone(), purpose) {
            // The earlier tree may be to blame, or the room that the others take.
            Err(error) if !matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::TimedOut) => {
                exchange.give_way();
                remove_tree(place)?;
                Self::make_from(Vec::new(), exchange, asker, place, note, purpose)
            }
            made => made,
        }
    }

    fn make_from(
        earlier: Vec<(Note, PathBuf)>,
        exchange: &Arc<Exchange>,
        asker: Asker,
        place: &Path,
        note: Note,
        purpose: Purpose,
    ) -> io::Result<Self> {
        offshoot_os::create_private_dir(&place.join(TRASH))?;
        let writes = offshoot_os::DiskWatch::begin(place);
        let (listing, stamps) = (Arc::new(Listing::create(&place.join(LISTING))?), Stamps::open(&place.join(STAMPS))?);
        let (mut pages, mut lack) = (Pages::new(asker, &listing), None);
        let receipts = Receipts::open(&place.join(RECEIPTS))?.into();
        let laid_out = offshoot_os::file_identity(&place.metadata()?).modified_ns;
        let mut tree = Tree { folder: place.join(TREE), listing: listing.clone(), stamps, receipts, note, laid_out };
        let trash = place.join(TRASH);
        if rank(earlier, asker.snapshot, &mut pages)?.iter().any(|it| fs::rename(it, trash.join(TREE)).is_ok()) {
            lack = Some(take_over(&mut tree, &trash, &pages, purpose)?);
        }
        [FILES, LINKS, SPARE].iter().try_for_each(|part| offshoot_os::create_private_dir(&tree.folder.join(part)))?;
        let (checkout, offer) = (
            offshoot_os::random_id(),
            Arc::new(Offer::new(listing.clone(), tree.receipts.clone(), tree.folder.join(FILES))),
        );
        exchange.offers.lock().insert(checkout, offer.clone());
        let membership = Membership { exchange: exchange.clone(), snapshot: asker.snapshot, checkout };
        let has_written = tree.fill(&pages, &Follower::join(asker, checkout, lack)?, &offer)?;
        if tree.note.spare_bytes > tree.note.bytes / 2 {
            remove_tree(&tree.folder.join(SPARE))?;
            fs::create_dir(tree.folder.join(SPARE))?;
            tree.note.spare_bytes = 0;
        }
        let needs_sync = has_written && (purpose != Purpose::Copied || tree.note.bytes > UNSYNCED_BYTES_MAX);
        let is_doubtful = tree.note.is_unsynced;
        tree.note.is_unsynced |= has_written && !needs_sync;
        let sync = || thread::Builder::new().spawn(move || writes.is_some_and(|it| it.sync().is_ok()));
        Ok(Self {
            place: place.into(),
            tree,
            offer,
            membership,
            is_doubtful,
            syncing: needs_sync.then(sync).transpose()?,
            watch: None,
        })
    }

    pub fn conclude(&mut self) -> io::Result<()> {
        self.tree.finish(&self.files())?;
        self.tree.note.boot = offshoot_os::boot_id();
        if self.tree.note.is_read_only { self.note_outlines() } else { Ok(()) }
    }

    fn files(&self) -> PathBuf {
        self.tree.folder.join(FILES)
    }

    /// Gives the path, kind and mode of each file and folder.
    pub fn describe(&self, mut visit: impl FnMut(FileHeader)) -> io::Result<()> {
        self.tree.for_each(|entry| {
            let kind = match entry.kind {
                Kind::Folder => FileKind::Folder,
                Kind::File { .. } | Kind::HardLink(_) => FileKind::File,
                Kind::Symlink(_) | Kind::More(_) => return Ok(()),
            };
            visit(FileHeader::new(entry.path.slice_ref(entry.name()), kind, entry.mode));
            Ok(())
        })
    }

    /// Gives a command files of its own in an empty folder, so that nothing which outlives it can reach a later one's. They are
    /// copies if the disk has room for both. Otherwise they are the tree's, and it isn't kept.
    pub fn give(&mut self, work: &Path) -> io::Result<()> {
        let room = offshoot_os::free_disk_bytes(work).unwrap_or(0).saturating_sub(store::RESERVE_BYTES);
        let copy = || self.tree.copy_into(work, &self.place.join(COPIED), self.is_doubtful);
        match (room >= self.tree.note.bytes).then(copy) {
            Some(Ok(())) => {
                self.await_tick();
                return Ok(());
            }
            Some(Err(error)) if self.is_doubtful && error.kind() == io::ErrorKind::InvalidData => return Err(error),
            _ => {}
        }
        work.read_dir()?.try_for_each(|copy| remove_tree(&copy?.path()))?;
        self.lend(work)
    }

    /// Moves the files into an empty folder. Without [`Self::reclaim`] they stay there.
    pub fn lend(&mut self, work: &Path) -> io::Result<()> {
        self.relocate(&self.files(), work, Doubt::None)
    }

    /// Takes back those that are still as they were. A job that the command had a server start may still be in its folders.
    pub fn reclaim(&mut self) -> io::Result<()> {
        let work = self.offer.place.read().clone();
        // A mount moves with the folder above it, and one of a file onto itself shows in no stamp.
        if offshoot_os::has_mount_below(&work) {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        self.relocate(&work, &self.files(), Doubt::ChangedOrOpen)
    }

    fn relocate(&mut self, from: &Path, to: &Path, doubt: Doubt) -> io::Result<()> {
        let mut place = self.offer.place.write();
        place.clear();
        self.tree.salvage(from, to, &self.place.join(TRASH), doubt)?;
        if doubt != Doubt::None {
            self.tree.suspect_those_in_use(to)?;
        }
        self.tree.finish(to)?;
        *place = to.into();
        drop(place);
        self.await_tick();
        Ok(())
    }

    fn await_tick(&mut self) {
        if !self.tree.await_tick() {
            self.tree.note.boot = None;
        }
    }

    fn is_home(&self) -> bool {
        *self.offer.place.read() == self.files()
    }

    /// Leaves the tree for a later checkout, unless it is still lent.
    pub fn keep(self) -> io::Result<()> {
        if !self.is_home() {
            return Ok(());
        }
        let grown_bytes = self.tree.grown_bytes()?;
        let Self {
            place,
            tree: Tree { folder, listing, stamps, receipts, mut note, .. },
            offer,
            membership,
            syncing,
            ..
        } = self;
        // A later sync wouldn't tell of an earlier failure, so one that has outgrown its reading is written anew.
        let is_outgrown = note.is_unsynced && note.bytes > UNSYNCED_BYTES_MAX;
        if syncing.is_some_and(|thread| !thread.join().unwrap_or(false)) || is_outgrown {
            note.boot = None;
        }
        let exchange = membership.exchange.clone();
        note.listing = listing.digest();
        receipts.limit_to(note.bytes)?;
        drop((membership, offer, listing, stamps, receipts));
        [LISTING, STAMPS, RECEIPTS].iter().try_for_each(|part| fs::rename(place.join(part), folder.join(part)))?;
        note.visited = tree::last_visit(&folder);
        note.write(&folder)?;
        if exchange.store.keep_tree(&folder, grown_bytes.saturating_add(note.bytes + note.spare_bytes)).is_err() {
            let idle = place.with_extension("idle");
            fs::rename(folder, &idle)?;
            let replaced = exchange.last_tree.lock().replace(idle);
            replaced.inspect(|tree| store::remove(tree));
        }
        Ok(())
    }
}

/// The trees that are worth starting from, best first. It waits for the whole listing only if its start leaves that in doubt.
/// Otherwise the tree is checked while the root still scans.
fn rank(mut trees: Vec<(Note, PathBuf)>, snapshot: u64, pages: &mut Pages) -> io::Result<Vec<PathBuf>> {
    trees.sort_by_key(|(note, _)| note.snapshot != snapshot);
    let listings = trees.iter().filter_map(|(_, tree)| Listing::open(&tree.join(LISTING)).ok());
    listings.take(LISTINGS_LEARNT_MAX).for_each(|listing| pages.learn(listing));
    let (mut sketch, mut next) = (Sketch::default(), 0);
    while !trees.is_empty()
        && let Some(page) = pages.get(next)?
    {
        page.entries.iter().for_each(|entry| sketch.add(entry));
        if next == 0 {
            trees.retain(|(note, _)| note.snapshot == snapshot || note.opening.likeness(&sketch) > 0);
            let is_obvious = |(note, _): &(Note, _)| {
                note.snapshot == snapshot
                    && note.opening.likeness(&sketch).min(note.whole.likeness(&trees[0].0.whole)) >= LIKENESS_OBVIOUS
            };
            if trees.iter().all(is_obvious) {
                return Ok(trees.into_iter().map(|(_, tree)| tree).collect());
            }
        }
        next += 1;
    }
    trees.retain(|(note, _)| note.whole.likeness(&sketch) >= LIKENESS_MIN);
    trees.sort_by_cached_key(|(note, _)| std::cmp::Reverse(note.whole.likeness(&sketch)));
    Ok(trees.into_iter().map(|(_, tree)| tree).collect())
}

/// Has `tree` inherit from the earlier one that has been moved to `trash`.
fn take_over(tree: &mut Tree, trash: &Path, pages: &Pages, purpose: Purpose) -> io::Result<u64> {
    let (taken, folder) = (trash.join(TREE), tree.folder.clone());
    let is_folder = |path: &PathBuf| path.symlink_metadata().is_ok_and(|it| it.is_dir());
    let is_whole =
        [taken.clone(), taken.join(LINKS), taken.join(SPARE)].iter().all(is_folder) && !taken.join(STAMPS).is_symlink();
    let listing = Arc::new(Listing::open(&taken.join(LISTING))?);
    let Some(note) = Note::read(&taken).filter(|note| is_whole && note.listing == listing.digest()) else {
        return crate::damaged();
    };
    let (files, links) = (folder.join(FILES), folder.join(LINKS));
    let receipts = trash.with_file_name(RECEIPTS);
    fs::rename(taken.join(RECEIPTS), &receipts)?;
    if !receipts.symlink_metadata().is_ok_and(|it| it.is_file() && offshoot_os::name_count(&it) == 1) {
        return crate::damaged();
    }
    tree.receipts = Receipts::open(&receipts)?.into();
    let (stamps, receipts) = (Stamps::open(&taken.join(STAMPS))?, tree.receipts.clone());
    let old = Tree { folder, listing, stamps, receipts, note, laid_out: tree.laid_out };
    offshoot_os::create_private_dir(&files)?;
    for (part, to) in [(FILES, trash), (LINKS, trash), (SPARE, &old.folder)] {
        fs::rename(taken.join(part), to.join(part))?;
    }
    // A program that is deleting the store goes on in the folders that it has open, wherever those move. One that hasn't
    // listed the tree by now can no longer reach them.
    if old.note.is_unvisited(&taken) {
        old.salvage(&trash.join(FILES), &files, trash, Doubt::Changed)?;
        fs::rename(trash.join(LINKS), links)?;
    } else {
        old.salvage(&trash.join(FILES), &files, trash, Doubt::ChangedOrOpen)?;
        fs::create_dir(&links)?;
        for link in trash.join(LINKS).read_dir()? {
            link.and_then(|link| fs::rename(link.path(), links.join(link.file_name())))?;
        }
    }
    let are_stamps_trusted = old.note.boot.is_some()
        && old.note.boot == offshoot_os::boot_id()
        && (!old.note.is_unsynced || purpose == Purpose::Copied && old.has_its_content(&files));
    tree.note.is_unsynced = are_stamps_trusted && old.note.is_unsynced;
    tree.inherit(&old, pages, are_stamps_trusted)
}
