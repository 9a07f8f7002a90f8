//! The processes of one attempt.

use super::counters::Counters;
use super::hierarchy::Hierarchy;
use super::removal::{kill_members_but, remove};
use super::witness::Witness;
use super::{Allotment, set};
use crate::supervise::Refusal;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

/// An attempt's peak of memory, and the files cached for it, count in the peak of the next in its group.
const INHERITED_PEAK_BYTES_MAX: u64 = 8 << 20;

/// It has a group that can be frozen: the unified one, or else one of version 1's `freezer`. Dropping it removes its
/// groups if they are empty. If not, they go with the allotment.
pub struct Cgroup {
    pub(super) groups: Vec<(Hierarchy, PathBuf)>,
    pub(super) cores: Option<rustix::thread::CpuSet>,
    /// When the machine runs out of memory, its processes are killed before those that have reserved theirs.
    pub(super) is_killed_first: bool,
    /// What earlier attempts used in the same groups.
    pub(super) earlier_cpu_time: Duration,
    pub(super) counters: Counters,
    pub(super) witness: Witness,
}

/// With nothing to count or limit for one attempt, it goes straight into the allotment's group.
fn is_shared(hierarchy: &Hierarchy) -> bool {
    !hierarchy.is_unified && hierarchy.controllers == ["cpu"]
}

fn has_no_children(group: &Path) -> bool {
    group.metadata().is_ok_and(|it| it.nlink() == 2)
}

impl Cgroup {
    /// Whether it has no process but its witness, no group below it, no refusal on record and its first limit, and isn't frozen.
    fn is_as_new(&self, at: &Hierarchy, group: &Path, processes_max: u64) -> bool {
        let witnesses = u64::from(at.is_unified && self.witness.pid().is_some());
        let counts = [("pids.current", "", witnesses), ("pids.events", "max ", 0), ("pids.max", "", processes_max)];
        let is_count = |&(file, key, count)| self.counters.number(group, file, key) == Some(count);
        has_no_children(group)
            && (!at.has("pids") || counts.iter().all(is_count))
            && match at.is_unified {
                true => self.is_vacant(group) && self.counters.number(group, "cgroup.freeze", "") == Some(0),
                false => at.has("pids"),
            }
    }

    /// Whether its unified group has no process but the witness.
    fn is_vacant(&self, group: &Path) -> bool {
        match self.witness.pid() {
            Some(pid) => {
                self.counters.read(group, "cgroup.procs", |all| all.trim().parse() == Ok(pid.as_raw_pid()))
                    == Some(true)
                    && has_no_children(group)
            }
            None => self.counters.number(group, "cgroup.events", "populated ") == Some(0),
        }
    }

    pub fn is_removed(&self) -> bool {
        self.groups.iter().any(|(_, group)| super::is_removed(group))
    }

    pub(super) fn extend(&mut self, at: &Hierarchy, parent: &Path, name: u64, processes_max: u64) -> io::Result<()> {
        if is_shared(at) {
            self.groups.push((at.clone(), parent.to_owned()));
            return Ok(());
        }
        let path = parent.join(name.to_string());
        fs::create_dir(&path)?;
        self.groups.push((at.clone(), path.clone()));
        if at.has("pids") { set(&path, "pids.max", processes_max) } else { Ok(()) }
    }

    /// Readies it for another attempt, unless that could tell it from a new one.
    pub(super) fn renew(&mut self, processes_max: u64) -> Option<()> {
        (!self.witness.is_spent()).then_some(())?;
        let has_used_little = self.peak_memory_bytes().is_some_and(|peak| peak <= INHERITED_PEAK_BYTES_MAX);
        for (at, group) in self.groups.iter().filter(|(at, _)| !is_shared(at)) {
            if at.is_unified || at.controllers != ["memory"] {
                (self.is_as_new(at, group, processes_max) && (has_used_little || !at.has("memory"))).then_some(())?;
            } else if !has_used_little {
                self.counters = Counters::default();
                fs::remove_dir(group).and_then(|()| fs::create_dir(group)).ok()?;
            }
        }
        self.earlier_cpu_time += self.cpu_time()?;
        Some(())
    }

    pub(super) fn unified(&self) -> Option<&Path> {
        self.groups.iter().find(|(hierarchy, _)| hierarchy.is_unified).map(|(_, path)| &**path)
    }

    /// `files` has the name in version 1, and that in version 2.
    fn read(&self, controller: &str, files: [&'static str; 2], key: &str) -> Option<u64> {
        let (hierarchy, path) = self.groups.iter().find(|(hierarchy, _)| hierarchy.has(controller))?;
        self.counters.number(path, files[usize::from(hierarchy.is_unified)], key)
    }

    /// No status tells of this: a shell whose child was killed may well exit with 0.
    pub fn refusal(&self, allotment: &mut Allotment) -> Option<Refusal> {
        if self.read("memory", ["memory.oom_control", "memory.events"], "oom_kill ") > Some(0) {
            return Some(if allotment.has_run_out_of_memory() { Refusal::Memory } else { Refusal::HostMemory });
        }
        let count = |file, key| self.read("pids", [file; 2], key);
        // The refusals of groups above count there too. Linux has told the peak since 6.1.
        let is_own = || count("pids.peak", "").or_else(|| count("pids.current", "")) >= count("pids.max", "");
        (count("pids.events", "max ") > Some(0))
            .then(|| if is_own() { Refusal::Processes } else { Refusal::HostProcesses })
    }

    /// The files that [`Self::refusal`] goes by, for [`crate::supervise::shows_no_refusal`].
    pub fn refusal_counters(&self) -> Vec<PathBuf> {
        let mut files = Vec::new();
        for (at, group) in &self.groups {
            let memory = if at.is_unified { "memory.events" } else { "memory.oom_control" };
            files.extend(at.has("memory").then(|| group.join(memory)));
            files.extend(at.has("pids").then(|| group.join("pids.events")));
        }
        files
    }

    /// With the files that the system has cached for it.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        self.read("memory", ["memory.max_usage_in_bytes", "memory.peak"], "")
    }

    pub fn cpu_time(&self) -> Option<Duration> {
        let total = match self.unified() {
            Some(group) => self.counters.number(group, "cpu.stat", "usage_usec ").map(Duration::from_micros),
            None => self.read("cpuacct", ["cpuacct.usage"; 2], "").map(Duration::from_nanos),
        };
        Some(total?.saturating_sub(self.earlier_cpu_time))
    }

    /// All but its witness. Gives whether there were any. A process may start another as it dies, so repeat it until there are none.
    pub fn kill_members(&self) -> bool {
        if self.unified().is_some_and(|group| self.is_vacant(group)) {
            return false;
        }
        self.groups
            .iter()
            .find(|(hierarchy, _)| !is_shared(hierarchy))
            .is_some_and(|(_, path)| kill_members_but(path, self.witness.pid()))
    }

    /// No fork outruns this. Nothing can be started in it afterwards, and [`Self::refusal`] means nothing.
    pub fn kill_for_good(&self) {
        for (hierarchy, path) in &self.groups {
            _ = hierarchy.is_unified.then(|| set(path, "cgroup.kill", 1));
            _ = hierarchy.has("pids").then(|| set(path, "pids.max", 0));
        }
        self.kill_members();
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        self.witness = Witness::default();
        self.groups.iter().filter(|(hierarchy, _)| !is_shared(hierarchy)).for_each(|(_, path)| _ = remove(path));
    }
}
