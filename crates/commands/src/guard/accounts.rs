//! The cgroups of a guard's attempts. An attempt's steps, services and probes share one.

use super::protocol::{Account, Breach};
use offshoot_graph::{Limits, Usage};
use offshoot_os::supervise::{Allotment, Cgroup, Refusal};
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;

/// With less, the kernel refuses to start a program, which would look like a shortage of the machine's.
const MEMORY_BYTES_MIN: u64 = 1 << 20;

#[derive(Default)]
pub struct Accounts {
    open: HashMap<u64, Open>,
    /// The commands that asked for the same share it.
    allotments: HashMap<Limits, Allotment>,
}

struct Open {
    cgroup: Cgroup,
    limits: Limits,
    /// How many of its commands have yet to be reported. A worker outlasts its attempt.
    commands: usize,
    is_closed: bool,
    /// One that failed may have been killed through its cgroup, which is then of no more use.
    has_failed: bool,
    /// Once it has one, all of it has been killed.
    breach: Option<Breach>,
}

impl Accounts {
    /// Starts one of the attempt's commands. [`Self::note_end`] must follow if it succeeds.
    pub fn start<T>(&mut self, account: Account, start: impl FnOnce(&Cgroup) -> io::Result<T>) -> io::Result<T> {
        let Account { tag, limits } = account;
        let memory = limits.memory.map(|bytes| bytes.max(MEMORY_BYTES_MIN));
        let allotment = match self.allotments.entry(limits) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Allotment::create(tag, limits.cpus, memory)?),
        };
        allotment.make_again_if_removed(tag, limits.cpus, memory)?;
        let open = match self.open.entry(tag) {
            Entry::Occupied(mut known) => {
                if known.get().cgroup.is_removed() {
                    known.get_mut().cgroup = allotment.add(limits.processes())?;
                }
                known.into_mut()
            }
            Entry::Vacant(new) => {
                let cgroup = allotment.add(limits.processes())?;
                new.insert(Open { cgroup, limits, commands: 0, is_closed: false, has_failed: false, breach: None })
            }
        };
        start(&open.cgroup).inspect(|_| open.commands += 1)
    }

    /// If the kernel has refused the attempt something, all of it is killed.
    pub fn judge(&mut self, tag: u64) -> Option<Breach> {
        let open = self.open.get_mut(&tag)?;
        if open.breach.is_none() {
            open.breach = Some(match open.cgroup.refusal(self.allotments.get_mut(&open.limits)?)? {
                Refusal::Memory => Breach::OverMemory(open.limits.memory.unwrap_or_default()),
                Refusal::Processes => Breach::OverProcesses(open.limits.processes()),
                Refusal::HostMemory => Breach::HostOutOfMemory,
            });
            open.cgroup.kill_for_good();
        }
        open.breach
    }

    pub fn cgroup(&self, tag: u64) -> Option<&Cgroup> {
        self.open.get(&tag).map(|open| &open.cgroup)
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
            _ => {
                if let Some(Open { cgroup, limits, has_failed: false, breach: None, .. }) = self.open.remove(&tag) {
                    self.allotments.get_mut(&limits).expect("it gave the cgroup").recycle(cgroup);
                }
            }
        }
    }
}
