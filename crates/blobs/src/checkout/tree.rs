//! The folder of one tree, in a store or with the engine that uses it.
//!
//! | Entry | Holds |
//! |---|---|
//! | `files` | The tree itself, unless it is lent |
//! | `listing`, `stamps` | What should be there, and how each entry was when it was last known to be right |
//! | `receipts` | For the chunks of objects that it has had |
//! | `note` | A [`Note`], after its hash |
//! | `spare` | Files that have been displaced, under the hashes of their first chunks, and large ones of their paths too |
//! | `links` | In a read-only tree, a second name for each file, from which further commands get theirs |

use crate::entry::{Entry, Kind, UNDATED};
use crate::listing::Listing;
use crate::receipts::Receipts;
use crate::sketch::Sketch;
use crate::stamps::{Stamp, Stamps};
use crate::{Hash, encode, parallel};
use offshoot_graph::FileTime;
use offshoot_os::{HAS_MODES, file_identity, file_mode, set_file_mode, set_modified};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub const FILES: &str = "files";
pub const SPARE: &str = "spare";
pub const LINKS: &str = "links";
pub const RECEIPTS: &str = "receipts";
const NOTE: &str = "note";
/// A disk whose clock doesn't tick within this many milliseconds is too coarse for stamps.
const TICK_WAITS_MAX: usize = 30;

pub struct Tree {
    pub folder: PathBuf,
    pub listing: Arc<Listing>,
    pub stamps: Stamps,
    pub receipts: Arc<Receipts>,
    pub note: Note,
    /// By the clock of its disk.
    pub laid_out: FileTime,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    /// The same for every source with the same arguments.
    pub snapshot: u64,
    pub listing: Hash,
    /// The start of the machine during which the stamps hold. They say nothing after another.
    pub boot: Option<String>,
    pub is_read_only: bool,
    /// No sync has shown that the disk took its content, so that is read before each use.
    pub is_unsynced: bool,
    pub has_hard_links: bool,
    /// Of its first page.
    pub opening: Sketch,
    pub whole: Sketch,
    pub bytes: u64,
    pub spare_bytes: u64,
    /// The [`last_visit`] of its folder as that went into the store.
    pub visited: Option<SystemTime>,
}

impl Note {
    pub fn read(folder: &Path) -> Option<Self> {
        let stored = fs::read(folder.join(NOTE)).ok()?;
        let (_, note) = stored.split_at_checked(32).filter(|(hash, note)| blake3::hash(note) == **hash)?;
        postcard::from_bytes(note).ok()
    }

    pub fn write(&self, folder: &Path) -> io::Result<()> {
        let note = encode(self);
        // So that the folder's own time is that of its last use.
        _ = fs::remove_file(folder.join(NOTE));
        fs::write(folder.join(NOTE), [&blake3::hash(&note).as_bytes()[..], &note].concat())
    }

    /// Whether it is certain that no program has listed the folder since. It can be asked only once.
    pub fn is_unvisited(&self, folder: &Path) -> bool {
        // Not every disk records visits, so one of our own must show.
        last_visit(folder) == self.visited
            && folder.read_dir().map(Iterator::count).is_ok()
            && last_visit(folder) > self.visited
    }
}

pub fn last_visit(folder: &Path) -> Option<SystemTime> {
    folder.metadata().ok()?.accessed().ok()
}

pub fn hex(hash: &Hash) -> String {
    blake3::Hash::from_bytes(*hash).to_hex()[..32].into()
}

pub fn hex_of_path(entry: &Entry) -> String {
    hex(blake3::hash(&entry.path).as_bytes())
}

impl Tree {
    /// The second name of a file in a read-only tree.
    pub fn link_of(&self, entry: &Entry) -> Option<PathBuf> {
        let is_file = matches!(entry.kind, Kind::File { .. } | Kind::HardLink(_));
        (self.note.is_read_only && is_file).then(|| self.folder.join(LINKS).join(hex_of_path(entry)))
    }

    pub fn mode_of(&self, entry: &Entry) -> u32 {
        match entry.kind {
            _ if !self.note.is_read_only => entry.mode,
            // Its owner may always replace the links in it.
            Kind::Folder => entry.mode | 0o700,
            _ => entry.mode & !0o222,
        }
    }

    pub fn time_of(&self, entry: &Entry) -> FileTime {
        if entry.time == UNDATED { self.laid_out } else { entry.time }
    }

    pub fn pages(&self) -> impl Iterator<Item = io::Result<usize>> + use<> {
        (0..self.listing.page_count()).map(Ok)
    }

    /// Gives folders, and what is unfinished, their modes, times and stamps. Nothing else may have had the files since their
    /// stamps were compared.
    pub fn finish(&self, files: &Path) -> io::Result<()> {
        self.finish_with(files, &self.stamps)
    }

    pub fn finish_with(&self, files: &Path, all_stamps: &Stamps) -> io::Result<()> {
        let finish_page = |page| {
            let (page, mut closed) = (self.listing.page(page)?, Vec::new());
            let mut stamps = all_stamps.of(&page)?;
            for (entry, stamp) in page.entries.iter().zip(&mut stamps).filter(|(entry, _)| !entry.is_more()) {
                // What is done to one name of a file shows in the stamps of all.
                let may_have_changed = entry.kind == Kind::Folder || self.note.has_hard_links;
                if *stamp == Stamp::UNFINISHED || may_have_changed && ![Stamp::MISSING, Stamp::SUSPECT].contains(stamp)
                {
                    let (place, mut mode) = (entry.place_in(files), self.mode_of(entry));
                    if entry.kind == Kind::Folder && mode & 0o100 == 0 {
                        closed.push((place.clone(), mode));
                        mode |= 0o100;
                    }
                    *stamp = finish_entry(&place, mode, self.time_of(entry)).map_err(entry.blame())?;
                }
            }
            all_stamps.write(page.first, &stamps).map(|()| closed)
        };
        let mut closed = Vec::new();
        parallel::in_order(parallel::cores(), self.pages(), finish_page, |more| {
            closed.extend(more);
            Ok(())
        })?;
        closed.into_iter().rev().try_for_each(|(folder, mode)| set_file_mode(&folder, mode))
    }

    /// The holes of the files that may have been changed, since they may have been filled.
    pub fn grown_bytes(&self) -> io::Result<u64> {
        let (mut on_disk, mut listed, mut is_suspect) = (0_u64, 0, false);
        for page in self.pages() {
            let page = self.listing.page(page?)?;
            for (entry, stamp) in page.entries.iter().zip(self.stamps.of(&page)?) {
                is_suspect = if entry.is_more() { is_suspect } else { stamp == Stamp::SUSPECT };
                if let (true, Kind::File { len, .. }) = (is_suspect, &entry.kind) {
                    on_disk = on_disk.saturating_add(*len);
                }
                listed += entry.chunk().filter(|_| is_suspect).map_or(0, |chunk| u64::from(chunk.len));
            }
        }
        Ok(on_disk.saturating_sub(listed))
    }

    /// Waits until any further change would show in a stamp. Says whether it does.
    pub fn await_tick(&self) -> bool {
        let now = || {
            let clock = File::create(self.folder.with_file_name("clock")).ok()?;
            Some(file_identity(&clock.metadata().ok()?).changed_ns)
        };
        let Some(first) = now().filter(|_| offshoot_os::dates_every_change(&self.folder)) else { return false };
        (0..TICK_WAITS_MAX).any(|waits| {
            std::thread::sleep(Duration::from_millis(waits.min(1) as u64));
            now() > Some(first)
        })
    }
}

fn finish_entry(place: &Path, mode: u32, time: FileTime) -> io::Result<Stamp> {
    let found = place.symlink_metadata()?;
    if found.is_file() && mode & 0o111 != 0 {
        // It can't be run while it is open for writing, and a process that another thread is starting holds a copy of every
        // descriptor for a moment. Its writers' locks last until the last copy is closed.
        _ = File::open(place).and_then(|file| file.lock().and_then(|()| file.unlock()));
    }
    let has_time = file_identity(&found).modified_ns == time;
    let has_mode = found.is_symlink() || HAS_MODES && file_mode(&found) == mode;
    if has_time && has_mode {
        return Ok(Stamp::of(&file_identity(&found)));
    }
    let dated = if has_time { Ok(()) } else { set_modified(place, time) };
    let finished = dated.and(if has_mode { Ok(()) } else { set_file_mode(place, mode) });
    // Not every file system has these for links and folders.
    if found.is_file() {
        finished?;
    }
    Ok(Stamp::of(&file_identity(&place.symlink_metadata()?)))
}
