//! Sees to it that no cgroup is left behind.
//!
//! A guard removes its own. If it is killed, whoever kills its commands does, by their tags. If all of those are killed at
//! once, the guard's locks on the groups end, and any later run or host can tell that they are abandoned.

use super::hierarchy::Hierarchy;
use super::roll::Roll;
use super::{set, text};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

const PREFIX: &str = "offshoot-";
const TAG_DIGITS: usize = 16;
/// A killed process takes a moment to leave its group.
const REMOVALS_MAX: usize = 200;
const UNSEEN_REMOVALS_MAX: usize = 4;
const REMOVAL_PAUSE: Duration = Duration::from_millis(5);

/// A group right below this process's own. Dropping it kills and removes all that is in it.
pub struct OwnGroup {
    pub path: PathBuf,
    _roll: Option<Roll>,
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
                Ok(lock) => {
                    let roll = lock.metadata().ok().and_then(|group| Roll::open(base)?.enter(group.ino()));
                    return Ok(Self { path, _roll: roll, _lock: lock });
                }
                Err(error) => return fs::remove_dir(&path).and(Err(error)),
            }
        }
    }
}

impl Drop for OwnGroup {
    fn drop(&mut self) {
        destroy(&self.path, REMOVALS_MAX);
    }
}

/// Kills what is in the groups that a dead guard named by these tags, and removes them. It blocks.
pub fn remove_cgroups_of(tags: &RangeInclusive<u64>) {
    let groups = bases().flat_map(|base| tagged_groups(&base));
    groups.filter(|(tag, _)| tags.contains(tag)).for_each(|(_, group)| destroy(&group.path(), REMOVALS_MAX));
}

/// The same, for all of this user's whose guard is dead.
pub fn remove_abandoned_cgroups() {
    for group in bases().flat_map(|base| absent_from_roll(&base)) {
        if let Ok(lock) = File::open(&group)
            && lock.metadata().is_ok_and(|it| crate::is_own_file(&it))
            && lock.try_lock().is_ok()
            // Its maker may have made it anew since it was opened.
            && rustix::fs::statat(&lock, "cgroup.procs", rustix::fs::AtFlags::empty()).is_ok()
        {
            // Those of another process namespace can't be seen from here, and are left to a later search.
            let tries = if kill_members(&group) { REMOVALS_MAX } else { UNSEEN_REMOVALS_MAX };
            destroy(&group, tries);
        }
    }
}

fn absent_from_roll(base: &Path) -> Vec<PathBuf> {
    let groups = tagged_groups(base);
    let roll = if groups.is_empty() { None } else { Roll::open(base) };
    let is_absent = |group: &DirEntry| roll.as_ref().is_none_or(|roll| !roll.has(group.ino()));
    groups.into_iter().map(|(_, group)| group).filter(is_absent).map(|group| group.path()).collect()
}

fn bases() -> impl Iterator<Item = PathBuf> {
    Hierarchy::all().into_iter().flatten().map(|it| it.base)
}

fn tagged_groups(base: &Path) -> Vec<(u64, DirEntry)> {
    let tagged = |group: DirEntry| {
        let name = group.file_name();
        let digits = name.to_str()?.strip_prefix(PREFIX)?.get(..TAG_DIGITS)?;
        Some((u64::from_str_radix(digits, 16).ok()?, group))
    };
    folders(base).filter_map(tagged).collect()
}

fn folders(group: &Path) -> impl Iterator<Item = DirEntry> {
    let entries = fs::read_dir(group).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()))
}

pub fn children(group: &Path) -> Vec<PathBuf> {
    folders(group).map(|entry| entry.path()).collect()
}

fn destroy(group: &Path, tries: usize) {
    for _ in 0..tries {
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
    kill_members_but(group, None)
}

pub fn kill_members_but(group: &Path, spared: Option<Pid>) -> bool {
    let members = text(group, "cgroup.procs");
    let members = members.lines().filter_map(|pid| Pid::from_raw(pid.parse().ok()?));
    let killed = members.filter(|&pid| Some(pid) != spared && kill_process(pid, Signal::KILL).is_ok()).count();
    let had_any = killed + children(group).iter().filter(|child| kill_members(child)).count() > 0;
    // In version 1 a frozen process takes no signal, not even this one.
    _ = had_any.then(|| set(group, "freezer.state", "THAWED"));
    had_any
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_opens_only_the_groups_that_are_not_on_the_roll() {
        let base = tempfile::tempdir().unwrap();
        let base = base.path();
        let _held = [OwnGroup::create(base, 1, "").unwrap(), OwnGroup::create(base, 2, "").unwrap()];
        let left = base.join(format!("{PREFIX}{:016x}-witness", 1));
        fs::create_dir(&left).unwrap();
        fs::create_dir(base.join("other")).unwrap();
        assert_eq!(absent_from_roll(base), [left]);
    }
}
