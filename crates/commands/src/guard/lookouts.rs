//! Notes the files of `emit` that appear in new folders, until their engine watches those itself.
//!
//! A folder can be watched only once it is there. An engine that is held up would know nothing of a file that came and
//! went meanwhile. Nor would a guard that is slow to wake, so one that may also watches the whole disk.

use crate::attempt::Pattern;
use offshoot_os::path_bytes;
use offshoot_os::supervise::{Arrival, ArrivalWatch, DiskChange, DiskWatch, FolderKey};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// For one command. Its first files are the first to be removed, so later ones are dropped.
const SIGHTED_BYTES_MAX: usize = 256 << 10;
/// So that a large tree doesn't keep the guard from its lease.
const FOLDERS_PER_STEP: usize = 16;
/// A disk's changes are taken in batches, since most are others'. Removing a large tree fills the queue in a few of these.
const DISK_LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Lookouts {
    /// There is one only while there are lookouts, since a user may have few.
    watch: Option<ArrivalWatch>,
    by_tag: HashMap<u64, Lookout>,
    watched: HashMap<i32, Folder>,
    unwatched: VecDeque<Folder>,
    disk: Option<DiskWatch>,
    /// The folders that a command came with or has made, and that haven't been moved.
    by_key: HashMap<FolderKey, Folder>,
}

struct Lookout {
    work: PathBuf,
    patterns: Vec<Pattern>,
    sighted: BTreeSet<PathBuf>,
    sighted_bytes: usize,
}

#[derive(Clone)]
struct Folder {
    tag: u64,
    /// Below the working folder.
    path: PathBuf,
    /// It came after the command's start, and its engine has yet to ask about it.
    is_new: bool,
}

impl Folder {
    fn is_in(&self, tag: u64, top: &Path) -> bool {
        self.tag == tag && self.path.starts_with(top)
    }
}

impl Lookouts {
    /// It does without a watch that it can't have. The engine's own needs the same, and says so.
    pub fn post(&mut self, tag: u64, work: PathBuf, patterns: Vec<Pattern>) {
        self.watch = self.watch.take().or_else(|| ArrivalWatch::new().ok());
        self.disk = self.disk.take().or_else(|| DiskWatch::new().ok());
        self.by_tag.insert(tag, Lookout { work, patterns, sighted: BTreeSet::new(), sighted_bytes: 0 });
        self.enter(Folder { tag, path: PathBuf::new(), is_new: false });
        self.disk.take_if(|_| self.by_key.is_empty());
    }

    pub fn dismiss(&mut self, tag: u64) {
        self.by_tag.remove(&tag);
        self.forget(tag, Path::new(""));
        self.by_key.retain(|_, folder| folder.tag != tag);
        self.watch.take_if(|_| self.by_tag.is_empty());
        self.disk.take_if(|_| self.by_key.is_empty());
    }

    /// The engine now watches these folders, and all below them. Gives the files that have been seen there.
    pub fn hand_over(&mut self, tag: u64, tops: &[PathBuf]) -> Vec<PathBuf> {
        self.step();
        let is_inside = |path: &Path| tops.iter().any(|top| path.starts_with(top));
        let folders = self.watched.values_mut().chain(&mut self.unwatched).chain(self.by_key.values_mut());
        folders.filter(|it| it.is_new && it.tag == tag).for_each(|folder| folder.is_new = !is_inside(&folder.path));
        let Some(lookout) = self.by_tag.get_mut(&tag) else { return Vec::new() };
        let sighted = Vec::from_iter(lookout.sighted.extract_if(.., |path| is_inside(path)));
        lookout.sighted_bytes -= sighted.iter().map(|path| weight(path)).sum::<usize>();
        sighted
    }

    pub fn watch(&self) -> Option<&ArrivalWatch> {
        self.watch.as_ref()
    }

    pub fn longest_wait(&self) -> Option<Duration> {
        if self.unwatched.is_empty() { self.disk.as_ref().map(|_| DISK_LOOK_EVERY) } else { Some(Duration::ZERO) }
    }

    pub fn step(&mut self) {
        for arrival in self.watch.iter().flat_map(ArrivalWatch::take).collect::<Vec<_>>() {
            let (Arrival::File(watch, _) | Arrival::Folder(watch, _) | Arrival::Moved(watch) | Arrival::Removed(watch)) =
                arrival;
            let Some(Folder { tag, path, is_new }) = self.watched.get(&watch).cloned() else { continue };
            match arrival {
                Arrival::File(_, name) if is_new => self.sight(tag, path.join(name)),
                Arrival::File(..) => {}
                Arrival::Folder(_, name) => {
                    self.unwatched.push_back(Folder { tag, path: path.join(name), is_new: true })
                }
                Arrival::Moved(_) => self.forget(tag, &path),
                Arrival::Removed(_) => _ = self.watched.remove(&watch),
            }
        }
        for _ in 0..FOLDERS_PER_STEP {
            let Some(folder) = self.unwatched.pop_front() else { break };
            self.enter(folder);
        }
        self.follow_disk();
    }

    fn follow_disk(&mut self) {
        let mut removed = Vec::new();
        for change in self.disk.as_ref().map_or_else(Vec::new, DiskWatch::take) {
            match change {
                DiskChange::FileArrived(parent, name) => {
                    let Some(folder) = self.by_key.get(&parent).filter(|it| it.is_new) else { continue };
                    self.sight(folder.tag, folder.path.join(name));
                }
                DiskChange::FolderMade(parent, name, key) => {
                    let Some(parent) = self.by_key.get(&parent) else { continue };
                    let folder = Folder { tag: parent.tag, path: parent.path.join(name), is_new: true };
                    self.by_key.extend(self.lookout_for(&folder).is_some().then_some((key, folder)));
                }
                DiskChange::FolderMoved(key) => {
                    let Some(top) = self.by_key.remove(&key) else { continue };
                    self.by_key.retain(|_, folder| !folder.is_in(top.tag, &top.path));
                }
                DiskChange::FolderRemoved(key) => removed.push(key),
                // Any other may have been moved.
                DiskChange::Gap => self.by_key.retain(|_, folder| folder.path.as_os_str().is_empty()),
            }
        }
        removed.iter().for_each(|key| _ = self.by_key.remove(key));
    }

    fn lookout_for(&self, folder: &Folder) -> Option<&Lookout> {
        self.by_tag.get(&folder.tag).filter(|it| it.patterns.iter().any(|pattern| pattern.may_match_in(&folder.path)))
    }

    fn enter(&mut self, folder: Folder) {
        let Some((watch, lookout)) = self.watch.as_ref().zip(self.lookout_for(&folder)) else { return };
        let on_disk = lookout.work.join(&folder.path);
        let Ok(number) = watch.add(&on_disk) else { return };
        let key = self.disk.as_ref().filter(|_| !folder.is_new).and_then(|disk| disk.add(&on_disk).ok());
        self.by_key.extend(key.map(|key| (key, folder.clone())));
        for entry in on_disk.read_dir().into_iter().flatten().flatten() {
            let path = folder.path.join(entry.file_name());
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                self.unwatched.push_back(Folder { path, ..folder });
            } else if folder.is_new {
                self.sight(folder.tag, path);
            }
        }
        self.watched.insert(number, folder);
    }

    fn sight(&mut self, tag: u64, path: PathBuf) {
        let Some(lookout) = self.by_tag.get_mut(&tag).filter(|it| it.sighted_bytes < SIGHTED_BYTES_MAX) else { return };
        let is_wanted = lookout.patterns.iter().any(|pattern| pattern.glob.matches(path_bytes(&path)));
        if is_wanted && !lookout.sighted.contains(&path) {
            lookout.sighted_bytes += weight(&path);
            lookout.sighted.insert(path);
        }
    }

    fn forget(&mut self, tag: u64, top: &Path) {
        for (number, _) in self.watched.extract_if(|_, folder| folder.is_in(tag, top)) {
            self.watch.iter().for_each(|watch| watch.remove(number));
        }
    }
}

fn weight(path: &Path) -> usize {
    size_of::<PathBuf>() + path.as_os_str().len()
}
