//! Passes a folder that an attempt hasn't touched on to the next. Making and removing one is much of what a small command costs.

use crate::runner::lock;
use offshoot_os::{FileIdentity, file_identity, file_mode};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

const SPARES_MAX: usize = 64;
/// A look at a folder and its disk may be this old by a command's start anyway, on a busy machine.
pub const LOOK_LASTS: Duration = Duration::from_millis(20);
/// The attempt's folder and those in it, each with the number of its entries.
const PARTS: [(&str, usize); 4] = [("work", 0), ("tmp", 0), ("home", 0), ("", 3)];

#[derive(Default)]
pub struct SpareFolders {
    all: Mutex<Vec<Spare>>,
    /// With the guard, as in [`Look`].
    last_room: Mutex<Option<(Instant, u64)>>,
}

struct Spare {
    root: PathBuf,
    /// Only if its disk had room.
    last_look: Option<Look>,
}

struct Look {
    at: Instant,
    /// The first tag of the guard that has its workplace.
    guard: u64,
    condition: Condition,
}

/// How an attempt's folders are. Their times tell of changes to attributes too.
#[derive(PartialEq)]
pub struct Condition(Vec<(FileIdentity, u32)>);

impl Condition {
    pub fn of(root: &Path) -> Option<Self> {
        let of_part =
            |(name, _)| root.join(name).symlink_metadata().ok().map(|it| (file_identity(&it), file_mode(&it)));
        PARTS.into_iter().map(of_part).collect::<Option<_>>().map(Self)
    }
}

/// For an attempt's folder. It is short, like the workplace's.
pub fn new_name() -> String {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed).to_string()
}

impl SpareFolders {
    /// One that has only just been looked at, on a disk that had room.
    pub fn take_ready(&self, guard: u64) -> Option<(PathBuf, Condition)> {
        let is_ready = |look: &Look| look.guard == guard && look.at.elapsed() < LOOK_LASTS;
        let spare = lock(&self.all).pop_if(|spare| spare.last_look.as_ref().is_some_and(is_ready))?;
        Some((spare.root, spare.last_look?.condition))
    }

    /// When the disk of this guard's workplace was last seen to have room.
    pub fn had_room_at(&self, guard: u64) -> Option<Instant> {
        lock(&self.last_room).filter(|&(_, of)| of == guard).map(|(at, _)| at)
    }

    /// One in this workplace, as it is now. It blocks.
    pub fn take(&self, workplace: &Path) -> Option<(PathBuf, Condition)> {
        let spare = lock(&self.all).pop().filter(|spare| spare.root.parent() == Some(workplace))?.root;
        Condition::of(&spare).map(|condition| (spare, condition))
    }

    /// Gives whether it has moved the folder away. No process may be using that. It blocks.
    pub fn offer(&self, root: &Path, when_new: Condition, guard: u64) -> bool {
        // Times may be too coarse to show a quick command's files.
        let is_empty =
            |(name, entries)| root.join(name).read_dir().is_ok_and(|all| all.take(entries + 1).count() == entries);
        let spare = root.with_file_name(new_name());
        let is_wanted = lock(&self.all).len() < SPARES_MAX;
        let is_untouched = is_wanted && Condition::of(root) == Some(when_new) && PARTS.into_iter().all(is_empty);
        if !is_untouched || fs::rename(root, &spare).is_err() {
            return false;
        }
        let (at, has_room) = (Instant::now(), super::disk::lack_of_room(&spare, None).is_none());
        *lock(&self.last_room) = has_room.then_some((at, guard));
        let last_look = Condition::of(&spare).filter(|_| has_room).map(|condition| Look { at, guard, condition });
        lock(&self.all).push(Spare { root: spare, last_look });
        true
    }
}
