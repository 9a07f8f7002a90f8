//! Sees to it that no cgroup is left behind.
//!
//! A guard removes its own. If it is killed, whoever kills its commands does, by their tags. If all of those are killed at
//! once, the guard's locks on the groups end, and any later run or host can tell that they are abandoned.

use super::hierarchy::Hierarchy;
use super::{set, text};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

const PREFIX: &str = "offshoot-";
const TAG_DIGITS: usize = 16;
/// A killed process takes a moment to leave its group.
const REMOVALS_MAX: usize = 200;
const REMOVAL_PAUSE: Duration = Duration::from_millis(5);

/// A group right below this process's own. Dropping it kills and removes all that is in it.
pub struct OwnGroup {
    pub path: PathBuf,
    _lock: File,
}

impl OwnGroup {
    pub fn create(base: &Path, tag: u64, suffix: &str) -> io::Result<Self> {
        let path = base.join(format!("{PREFIX}{tag:0TAG_DIGITS$x}{suffix}"));
        loop {
            fs::create_dir(&path)?;
            // Until it is locked, it may be taken for abandoned. A shared lock needs no file that is open for writing.
            match File::open(&path).and_then(|lock| lock.lock_shared().map(|()| lock)) {
                _ if !path.exists() => {}
                Ok(lock) => return Ok(Self { path, _lock: lock }),
                Err(error) => return fs::remove_dir(&path).and(Err(error)),
            }
        }
    }
}

impl Drop for OwnGroup {
    fn drop(&mut self) {
        destroy(&self.path);
    }
}

/// Kills what is in the groups that a dead guard named by these tags, and removes them. It blocks.
pub fn remove_cgroups_of(tags: &RangeInclusive<u64>) {
    tagged_groups().filter(|(tag, _)| tags.contains(tag)).for_each(|(_, group)| destroy(&group));
}

/// The same, for all of this user's whose guard is dead.
pub fn remove_abandoned_cgroups() {
    for (_, group) in tagged_groups() {
        if let Ok(lock) = File::open(&group)
            && lock.metadata().is_ok_and(|it| crate::is_own_file(&it))
            && lock.try_lock().is_ok()
            // Its maker may have made it anew since it was opened.
            && rustix::fs::statat(&lock, "cgroup.procs", rustix::fs::AtFlags::empty()).is_ok()
        {
            destroy(&group);
        }
    }
}

fn tagged_groups() -> impl Iterator<Item = (u64, PathBuf)> {
    Hierarchy::all().into_iter().flatten().flat_map(|it| children(&it.base)).filter_map(|group| {
        let digits = group.file_name()?.to_str()?.strip_prefix(PREFIX)?.get(..TAG_DIGITS)?;
        Some((u64::from_str_radix(digits, 16).ok()?, group))
    })
}

pub fn children(group: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(group).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())).map(|entry| entry.path()).collect()
}

fn destroy(group: &Path) {
    for _ in 0..REMOVALS_MAX {
        if !remove(group).is_err_and(|error| error.kind() == ErrorKind::ResourceBusy) {
            return;
        }
        _ = (set(group, "cgroup.kill", 1), set(group, "pids.max", 0), kill_members(group));
        std::thread::sleep(REMOVAL_PAUSE);
    }
}

/// With the groups below it, which a command may have made.
pub fn remove(group: &Path) -> io::Result<()> {
    fs::remove_dir(group).or_else(|_| {
        children(group).iter().for_each(|child| _ = remove(child));
        fs::remove_dir(group)
    })
}

/// Gives whether there were any, in it or below it.
pub fn kill_members(group: &Path) -> bool {
    let members = text(group, "cgroup.procs");
    let members = members.lines().filter_map(|pid| Pid::from_raw(pid.parse().ok()?));
    let killed = members.filter(|&pid| kill_process(pid, Signal::KILL).is_ok()).count();
    let had_any = killed + children(group).iter().filter(|child| kill_members(child)).count() > 0;
    // In version 1 a frozen process takes no signal, not even this one.
    _ = had_any.then(|| set(group, "freezer.state", "THAWED"));
    had_any
}
