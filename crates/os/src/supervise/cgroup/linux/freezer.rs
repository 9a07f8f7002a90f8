//! Stops all of an attempt's processes. Unlike SIGSTOP, no fork outruns it and no signal undoes it.

use super::hierarchy::Hierarchy;
use super::removal::children;
use super::{Cgroup, set, text};
use rustix::fs::Access;
use std::collections::HashSet;
use std::io;
use std::path::Path;

impl Hierarchy {
    pub(super) fn freezes(&self) -> bool {
        self.is_unified || self.has("freezer")
    }
}

/// A quick look at whether this process's commands are likely to get a group that can be frozen.
pub fn may_freeze_commands() -> bool {
    let is_open = |it: &Hierarchy| rustix::fs::access(&it.base, Access::WRITE_OK).is_ok();
    Hierarchy::all().iter().flatten().any(|it| it.freezes() && is_open(it))
}

impl Cgroup {
    fn freezer(&self) -> Option<(bool, &Path)> {
        self.groups.iter().find(|(at, _)| at.freezes()).map(|(at, group)| (at.is_unified, &**group))
    }

    /// A process that is in a system call may finish that first: see [`Self::is_frozen`].
    pub fn set_frozen(&self, is_frozen: bool) -> io::Result<()> {
        match self.freezer().ok_or(io::ErrorKind::Unsupported)? {
            (true, group) => set(group, "cgroup.freeze", u8::from(is_frozen)),
            (false, group) => set(group, "freezer.state", if is_frozen { "FROZEN" } else { "THAWED" }),
        }
    }

    /// For a group that is being frozen: whether every process has come to a stop.
    pub fn is_frozen(&self) -> bool {
        self.freezer().is_some_and(|(is_unified, group)| match is_unified {
            true => text(group, "cgroup.events").contains("frozen 1"),
            // Version 1 misses a process that was just going to sleep, as in `vfork`, until it is told again.
            false => self.set_frozen(true).is_ok() && text(group, "freezer.state").trim() == "FROZEN",
        })
    }

    /// The processes that a freeze reaches.
    pub(in crate::supervise) fn freezable(&self) -> HashSet<i32> {
        let (mut groups, mut members) = (Vec::from_iter(self.freezer().map(|it| it.1.to_owned())), HashSet::new());
        while let Some(group) = groups.pop() {
            members.extend(text(&group, "cgroup.procs").lines().filter_map(|pid| pid.parse::<i32>().ok()));
            groups.extend(children(&group));
        }
        members
    }
}
