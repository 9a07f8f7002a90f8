//! Notes the files of `emit` that appear in new folders, until their engine watches those itself.
//!
//! A folder can be watched only once it is there. An engine that is held up would know nothing of a file that came and
//! went meanwhile.

use crate::attempt::Pattern;
use offshoot_os::path_bytes;
use offshoot_os::supervise::{Arrival, ArrivalWatch};
use std::collections::{HashMap, VecDeque};
use std::path::{Path, PathBuf};

/// For one command. Its first files are the first to be removed, so later ones are dropped.
const SIGHTED_BYTES_MAX: usize = 256 << 10;
/// So that a large tree doesn't keep the guard from its lease.
const FOLDERS_PER_STEP: usize = 16;

#[derive(Default)]
pub struct Lookouts {
    /// There is one only while there are lookouts, since a user may have few.
    watch: Option<ArrivalWatch>,
    by_tag: HashMap<u64, Lookout>,
    watched: HashMap<i32, Folder>,
    unwatched: VecDeque<Folder>,
}

struct Lookout {
    work: PathBuf,
    patterns: Vec<Pattern>,
    sighted: Vec<PathBuf>,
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

impl Lookouts {
    /// It does without a watch that it can't have. The engine's own needs the same, and says so.
    pub fn post(&mut self, tag: u64, work: PathBuf, patterns: Vec<Pattern>) {
        self.watch = self.watch.take().or_else(|| ArrivalWatch::new().ok());
        self.by_tag.insert(tag, Lookout { work, patterns, sighted: Vec::new(), sighted_bytes: 0 });
        self.enter(Folder { tag, path: PathBuf::new(), is_new: false });
    }

    pub fn dismiss(&mut self, tag: u64) {
        self.by_tag.remove(&tag);
        self.forget(tag, Path::new(""));
        self.watch.take_if(|_| self.by_tag.is_empty());
    }

    /// The engine now watches these folders, and all below them. Gives the files that have been seen there.
    pub fn hand_over(&mut self, tag: u64, tops: &[PathBuf]) -> Vec<PathBuf> {
        self.step();
        let is_inside = |path: &Path| tops.iter().any(|top| path.starts_with(top));
        let folders = self.watched.values_mut().chain(&mut self.unwatched);
        folders.filter(|it| it.is_new && it.tag == tag).for_each(|folder| folder.is_new = !is_inside(&folder.path));
        let Some(lookout) = self.by_tag.get_mut(&tag) else { return Vec::new() };
        let sighted = Vec::from_iter(lookout.sighted.extract_if(.., |path| is_inside(path)));
        lookout.sighted_bytes -= sighted.iter().map(|path| weight(path)).sum::<usize>();
        sighted
    }

    pub fn watch(&self) -> Option<&ArrivalWatch> {
        self.watch.as_ref()
    }

    pub fn is_busy(&self) -> bool {
        !self.unwatched.is_empty()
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
    }

    fn enter(&mut self, folder: Folder) {
        let Some((watch, lookout)) = self.watch.as_ref().zip(self.by_tag.get(&folder.tag)) else { return };
        if !lookout.patterns.iter().any(|pattern| pattern.may_match_in(&folder.path)) {
            return;
        }
        let on_disk = lookout.work.join(&folder.path);
        let Ok(number) = watch.add(&on_disk) else { return };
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
        if lookout.patterns.iter().any(|pattern| pattern.glob.matches(path_bytes(&path))) {
            lookout.sighted_bytes += weight(&path);
            lookout.sighted.push(path);
        }
    }

    fn forget(&mut self, tag: u64, top: &Path) {
        for (number, _) in self.watched.extract_if(|_, folder| folder.tag == tag && folder.path.starts_with(top)) {
            self.watch.iter().for_each(|watch| watch.remove(number));
        }
    }
}

fn weight(path: &Path) -> usize {
    size_of::<PathBuf>() + path.as_os_str().len()
}
