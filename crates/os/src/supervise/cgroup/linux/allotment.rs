//! The memory and cores that some commands share.

use super::hierarchy::{Hierarchy, LIMITING, pass_down};
use super::removal::OwnGroup;
use super::{Cgroup, about, is_removed, number, set};
use rustix::event::{EventfdFlags, eventfd};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;

const CPU_PERIOD_MICROS: u64 = 100_000;
/// More than any machine has, and few enough for the kernel to take as a quota.
const CPUS_MAX: u64 = 1 << 16;
/// A core weighs as much as a group that asks for none.
const WEIGHT_PER_CPU: u64 = 100;
pub const WEIGHT_MAX: u64 = 10_000;
const V1_SHARES_PER_CPU: u64 = 1024;
const SPARES_MAX: usize = 16;
/// After a longer gap, the fork that a spare's witness saves no longer shows.
const IDLE_WITNESS_TIME_MAX: Duration = Duration::from_millis(250);

/// Dropping it kills and removes all that is in it.
pub struct Allotment {
    /// Those of attempts that have ended. Making and removing groups is much of what a small command costs.
    spares: Vec<Spare>,
    /// These are removed once their witnesses have left.
    retired: Vec<Cgroup>,
    /// It names them.
    cgroups_made: u64,
    groups: Vec<(Hierarchy, OwnGroup)>,
    v1_alarms: Option<MemoryAlarms>,
    has_reserved_memory: bool,
    /// Its groups have been removed, and not yet made again.
    is_removed: bool,
    cores: Option<rustix::thread::CpuSet>,
}

struct Spare {
    cgroup: Cgroup,
    /// When its witness is to be dismissed.
    until: Option<Duration>,
}

impl Allotment {
    /// The tag names it, and is as for [`crate::supervise::ProcessTrees::spawn`].
    pub fn create(tag: u64, cpus: Option<u64>, memory_bytes: Option<u64>) -> io::Result<Self> {
        use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
        let mut allotment = Self {
            spares: Vec::new(),
            retired: Vec::new(),
            cgroups_made: 0,
            groups: Vec::new(),
            v1_alarms: None,
            has_reserved_memory: memory_bytes.is_some(),
            is_removed: false,
            cores: cpus.and_then(super::cores::given_cores),
        };
        for hierarchy in Hierarchy::all()? {
            let has_unified = allotment.groups.iter().any(|(it, _)| it.is_unified);
            if has_unified && !LIMITING.iter().any(|name| hierarchy.has(name)) {
                continue;
            }
            match allotment.make_group(&hierarchy, tag, cpus, memory_bytes) {
                Ok(group) => allotment.groups.push((hierarchy, group)),
                Err(error) if matches!(error.kind(), NotFound | PermissionDenied | ReadOnlyFilesystem) => {}
                Err(error) => return Err(about(&hierarchy.base, error)),
            }
        }
        Ok(allotment)
    }

    /// systemd removes every empty group below a unit that stops, even if some of the unit's processes live on.
    pub fn make_again_if_removed(&mut self, tag: u64, cpus: Option<u64>, memory_bytes: Option<u64>) -> io::Result<()> {
        self.is_removed |= self.groups.iter().any(|(_, group)| is_removed(&group.path));
        if self.is_removed {
            (self.spares, self.retired, self.groups, self.v1_alarms) = Default::default();
            // An attempt may still have the name of a group that was removed.
            *self = Self { cgroups_made: self.cgroups_made, ..Self::create(tag, cpus, memory_bytes)? };
        }
        Ok(())
    }

    fn make_group(&mut self, at: &Hierarchy, tag: u64, cpus: Option<u64>, memory: Option<u64>) -> io::Result<OwnGroup> {
        let group = OwnGroup::create(&at.base, tag, "")?;
        let path = &group.path;
        if at.is_unified {
            // Linux 5.14 brought the last of what is needed. A group below a threaded one can hold no process.
            path.join("cgroup.kill").metadata()?;
            if std::fs::read_to_string(path.join("cgroup.type"))?.trim() != "domain" {
                return Err(ErrorKind::PermissionDenied.into());
            }
            pass_down(path, &Vec::from_iter(at.controllers.iter().copied().filter(|&name| name != "cpu")))?;
        }
        if let Some(cpus) = cpus.filter(|_| at.has("cpu")) {
            limit_cpus(path, at.is_unified, cpus.min(CPUS_MAX))?;
        }
        match memory.filter(|_| at.has("memory")) {
            Some(bytes) if at.is_unified => {
                set(path, "memory.max", bytes)?;
                unless(ErrorKind::NotFound, set(path, "memory.swap.max", 0))?;
            }
            Some(bytes) => {
                set(path, "memory.limit_in_bytes", bytes)?;
                unless(ErrorKind::NotFound, set(path, "memory.memsw.limit_in_bytes", bytes))?;
                self.v1_alarms = Some(MemoryAlarms::new(path, OwnGroup::create(&at.base, tag, "-witness")?)?);
            }
            None => {}
        }
        Ok(group)
    }

    /// Gives the group of one attempt. Threads count as processes.
    pub fn add(&mut self, processes_max: u64) -> io::Result<Cgroup> {
        if let Some(Spare { mut cgroup, .. }) = self.spares.pop() {
            if cgroup.renew(processes_max).is_some() {
                return Ok(cgroup);
            }
            self.retire(cgroup);
        }
        self.cgroups_made += 1;
        let mut cgroup = Cgroup {
            groups: Vec::new(),
            cores: self.cores,
            is_killed_first: !self.has_reserved_memory,
            earlier_cpu_time: Duration::ZERO,
            counters: Default::default(),
            witness: Default::default(),
        };
        for (hierarchy, group) in &self.groups {
            cgroup
                .extend(hierarchy, &group.path, self.cgroups_made, processes_max)
                .map_err(|error| about(&group.path, error))?;
        }
        Ok(cgroup)
    }

    /// Takes back one that [`Self::add`] gave, and that was never killed, for a later attempt.
    pub fn recycle(&mut self, cgroup: Cgroup) {
        if self.spares.len() < SPARES_MAX && self.groups.iter().any(|(at, _)| at.is_unified) {
            let until = cgroup.witness.pid().map(|_| crate::now() + IDLE_WITNESS_TIME_MAX);
            self.spares.push(Spare { cgroup, until });
        } else {
            self.retire(cgroup);
        }
    }

    /// Takes back one that is of no more use. Unlike a drop, it waits for nothing.
    pub fn retire(&mut self, mut cgroup: Cgroup) {
        cgroup.witness.dismiss();
        self.retired.extend(cgroup.witness.pid().map(|_| cgroup));
    }

    /// Call it after children have been reaped, and by [`Self::chore_due`].
    pub fn tend(&mut self, now: Duration) {
        self.retired.retain(|cgroup| cgroup.witness.pid().is_some());
        for spare in &mut self.spares {
            spare.until.take_if(|until| *until <= now).inspect(|_| spare.cgroup.witness.dismiss());
        }
    }

    pub fn chore_due(&self) -> Option<Duration> {
        self.spares.iter().filter_map(|spare| spare.until).min()
    }

    pub(super) fn has(&self, controller: &str) -> bool {
        self.groups.iter().any(|(hierarchy, _)| hierarchy.has(controller))
    }

    /// Whether it has ever been at its own limit with nothing left to reclaim.
    pub(super) fn has_run_out_of_memory(&mut self) -> bool {
        match &mut self.v1_alarms {
            Some(alarms) => alarms.has_own(),
            None => self.groups.iter().any(|(_, group)| number(&group.path, "memory.events.local", "oom ") > Some(0)),
        }
    }
}

fn limit_cpus(group: &Path, is_unified: bool, cpus: u64) -> io::Result<()> {
    let quota = cpus * CPU_PERIOD_MICROS;
    if is_unified {
        set(group, "cpu.weight", (cpus * WEIGHT_PER_CPU).min(WEIGHT_MAX))?;
        set(group, "cpu.max", format!("{quota} {CPU_PERIOD_MICROS}"))
    } else {
        set(group, "cpu.shares", cpus * V1_SHARES_PER_CPU)?;
        // It is refused if a group above has a lower one, which then holds.
        unless(ErrorKind::InvalidInput, set(group, "cpu.cfs_quota_us", quota))
    }
}

fn unless(harmless: ErrorKind, result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == harmless { Ok(()) } else { Err(error) })
}

/// Version 1 alerts a group when it or any above it runs out of memory. An empty sibling hears only of those above.
struct MemoryAlarms {
    /// The group's and the sibling's, each with its count so far.
    counters: [(File, u64); 2],
    witness: OwnGroup,
}

impl MemoryAlarms {
    fn new(group: &Path, witness: OwnGroup) -> io::Result<Self> {
        let subscribe = |group: &Path| {
            let counter = File::from(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
            let subject = File::open(group.join("memory.oom_control"))?;
            set(group, "cgroup.event_control", format!("{} {}", counter.as_raw_fd(), subject.as_raw_fd()))?;
            io::Result::Ok((counter, 0))
        };
        Ok(Self { counters: [subscribe(group)?, subscribe(&witness.path)?], witness })
    }

    fn has_own(&mut self) -> bool {
        for (counter, count) in &mut self.counters {
            let mut more = [0; 8];
            *count += counter.read_exact(&mut more).map_or(0, |()| u64::from_ne_bytes(more));
        }
        // The removal of a group sounds its alarm too.
        self.counters[0].1 + u64::from(is_removed(&self.witness.path)) > self.counters[1].1
    }
}
