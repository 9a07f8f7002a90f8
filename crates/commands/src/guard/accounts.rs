//! The cgroups of a guard's attempts. An attempt's steps, services and probes share one.

use super::protocol::{Account, Breach};
use super::standbys::Standbys;
use offshoot_graph::{Limits, Usage};
use offshoot_os::supervise::{Allotment, Cgroup, ProcessTrees, Refusal, Standby};
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::time::Duration;

/// With less, the kernel refuses to start a program, which would look like a shortage of the machine's.
const MEMORY_BYTES_MIN: u64 = 1 << 20;

#[derive(Default)]
pub struct Accounts {
    open: HashMap<u64, Open>,
    standbys: Standbys,
    /// The limits of the brief attempts that have just been closed.
    standbys_due: Vec<Limits>,
    /// The commands that asked for the same share it.
    allotments: HashMap<Limits, Allotment>,
}

struct Open {
    cgroup: Cgroup,
    limits: Limits,
    /// How many of its commands have yet to be reported. A worker outlasts its attempt.
    commands: usize,
    is_closed: bool,
    is_brief: bool,
    /// One that failed may have been killed through its cgroup, which is then of no more use.
    has_failed: bool,
    /// Once it has one, all of it has been killed.
    breach: Option<Breach>,
    /// A stranger has asked all of its cgroup to stop.
    was_signalled: bool,
}

impl Open {
    fn new(cgroup: Cgroup, limits: Limits) -> Self {
        Self {
            cgroup,
            limits,
            commands: 0,
            is_closed: false,
            is_brief: false,
            has_failed: false,
            breach: None,
            was_signalled: false,
        }
    }
}

impl Accounts {
    /// Gives a standby if the attempt has no cgroup yet. It then has that one's, and [`Self::start_in_own`] follows.
    pub fn take_standby(&mut self, account: Account, suits: impl Fn(&Standby) -> bool) -> Option<Standby> {
        let Entry::Vacant(new) = self.open.entry(account.tag) else { return None };
        let (cgroup, standby) = self.standbys.take(account.limits, suits)?;
        new.insert(Open::new(cgroup, account.limits));
        Some(standby)
    }

    /// As [`Self::start`], for an attempt whose cgroup is known to stand.
    pub fn start_in_own<T>(&mut self, tag: u64, start: impl FnOnce(&mut Cgroup) -> io::Result<T>) -> io::Result<T> {
        let open = self.open.get_mut(&tag).expect("it has a cgroup");
        start(&mut open.cgroup).inspect(|_| open.commands += 1)
    }

    pub fn note_brief(&mut self, tag: u64) {
        self.open.entry(tag).and_modify(|open| open.is_brief = true);
    }

    /// Whether its witness has been asked to stop, now or earlier.
    pub fn ask_witness(&mut self, tag: u64) -> bool {
        self.open.entry(tag).and_modify(|open| open.was_signalled = open.was_signalled || open.cgroup.was_signalled());
        self.was_signalled(tag)
    }

    /// Lets go of the witnesses that no attempt has needed for a while by then.
    pub fn tend_allotments(&mut self, time: Duration) {
        self.allotments.values_mut().for_each(|allotment| allotment.tend(time));
    }

    /// When that is next due.
    pub fn chore_due(&self) -> Option<Duration> {
        self.allotments.values().filter_map(Allotment::chore_due).min()
    }

    pub fn was_signalled(&self, tag: u64) -> bool {
        self.open.get(&tag).is_some_and(|open| open.was_signalled)
    }

    pub fn has_standbys(&self) -> bool {
        !self.standbys.is_empty()
    }

    /// Makes the standbys that are due, and ends those that have waited too long.
    pub fn tend_standbys(&mut self, trees: &mut ProcessTrees, now: Duration) {
        for limits in std::mem::take(&mut self.standbys_due) {
            let allotment = self.allotments.get_mut(&limits).filter(|_| !self.standbys.is_full());
            let Some(cgroup) = allotment.and_then(|it| it.add(limits.processes()).ok()) else { continue };
            match trees.stand_by(&cgroup) {
                Some(standby) => self.standbys.add(limits, cgroup, standby, now),
                None => self.recycle(limits, cgroup),
            }
        }
        self.end_standbys(now);
    }

    /// Those whose time is up by then.
    pub fn end_standbys(&mut self, time: Duration) {
        self.standbys.review(time).into_iter().for_each(|(limits, cgroup)| self.recycle(limits, cgroup));
    }

    fn recycle(&mut self, limits: Limits, cgroup: Cgroup) {
        self.allotments.get_mut(&limits).expect("it gave the cgroup").recycle(cgroup);
    }

    /// Starts one of the attempt's commands. [`Self::note_end`] must follow if it succeeds.
    pub fn start<T>(&mut self, account: Account, start: impl FnOnce(&mut Cgroup) -> io::Result<T>) -> io::Result<T> {
        let Account { tag, limits } = account;
        let memory = limits.memory.map(|bytes| bytes.max(MEMORY_BYTES_MIN));
        let allotment = match self.allotments.entry(limits) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Allotment::create(tag, limits.cpus, memory)?),
        };
        allotment.make_again_if_removed(tag, limits.cpus, memory)?;
        match self.open.entry(tag) {
            Entry::Occupied(mut known) => {
                if known.get().cgroup.is_removed() {
                    known.get_mut().cgroup = allotment.add(limits.processes())?;
                }
            }
            Entry::Vacant(new) => _ = new.insert(Open::new(allotment.add(limits.processes())?, limits)),
        }
        self.start_in_own(tag, start)
    }

    /// If the kernel has refused the attempt something, all of it is killed.
    pub fn judge(&mut self, tag: u64) -> Option<Breach> {
        let open = self.open.get_mut(&tag)?;
        if open.breach.is_none() {
            open.breach = Some(match open.cgroup.refusal(self.allotments.get_mut(&open.limits)?)? {
                Refusal::Memory => Breach::OverMemory(open.limits.memory.unwrap_or_default()),
                Refusal::Processes => Breach::OverProcesses(open.limits.processes()),
                Refusal::HostMemory => Breach::HostOutOfMemory,
                Refusal::HostProcesses => Breach::HostOutOfProcesses,
            });
            open.cgroup.kill_for_good();
        }
        open.breach
    }

    pub fn cgroup(&self, tag: u64) -> Option<&Cgroup> {
        self.open.get(&tag).map(|open| &open.cgroup)
    }

    pub fn cgroup_mut(&mut self, tag: u64) -> Option<&mut Cgroup> {
        self.open.get_mut(&tag).map(|open| &mut open.cgroup)
    }

    /// Even if it is frozen.
    pub fn kill(&mut self, tag: u64) {
        if let Some(open) = self.open.get_mut(&tag) {
            open.has_failed = true;
            open.cgroup.kill_for_good();
        }
    }

    pub fn refusal_counters(&self, tag: u64) -> Vec<Vec<u8>> {
        let files = self.open.get(&tag).into_iter().flat_map(|open| open.cgroup.refusal_counters());
        files.map(|file| offshoot_os::path_bytes(&file).to_vec()).collect()
    }

    /// Kills whatever is in the cgroup, if these are all of its commands. Gives whether there was anything.
    pub fn kill_with(&self, tag: u64, commands: usize) -> bool {
        self.open.get(&tag).is_some_and(|open| open.commands == commands && open.cgroup.kill_members())
    }

    /// Gives what the attempt has used so far.
    pub fn note_end(&mut self, tag: u64, has_failed: bool) -> Usage {
        let open = self.open.get_mut(&tag).expect("it has a command");
        open.commands -= 1;
        open.has_failed |= has_failed;
        let usage = Usage { peak_memory_bytes: open.cgroup.peak_memory_bytes(), cpu_time: open.cgroup.cpu_time() };
        if open.is_closed {
            self.close(tag);
        }
        usage
    }

    pub fn close(&mut self, tag: u64) {
        match self.open.get_mut(&tag) {
            Some(open) if open.commands > 0 => open.is_closed = true,
            _ => match self.open.remove(&tag) {
                Some(Open { cgroup, limits, is_brief, has_failed: false, breach: None, .. }) => {
                    self.recycle(limits, cgroup);
                    self.standbys_due.extend(is_brief.then_some(limits));
                }
                Some(open) => self.allotments.get_mut(&open.limits).expect("it gave the cgroup").retire(open.cgroup),
                None => {}
            },
        }
    }
}
