//! Only Linux has cgroups.

use super::Refusal;
use std::io;
use std::time::Duration;

pub struct Allotment;
pub struct Cgroup;

#[cfg(unix)]
#[derive(Default)]
pub struct Spawners {}
#[cfg(unix)]
pub enum Spawner {}
#[cfg(unix)]
pub enum Birth {}
#[cfg(unix)]
pub struct WaitingChild(std::convert::Infallible);

#[cfg(unix)]
impl WaitingChild {
    pub fn could_run(&self, _arguments: usize) -> bool {
        match self.0 {}
    }

    pub fn living(&self) -> Option<rustix::process::Pid> {
        match self.0 {}
    }

    pub fn kill(&self) {
        match self.0 {}
    }

    pub fn run(
        self,
        _: &std::process::Command,
        _: crate::supervise::StandardEnds,
        _before_exec: impl Fn() -> io::Result<()>,
    ) -> io::Result<(rustix::process::Pid, crate::supervise::Starting)> {
        match self.0 {}
    }
}

#[cfg(unix)]
impl Birth {
    pub fn is_due(&self) -> bool {
        match *self {}
    }

    pub fn wait(&self) -> Option<rustix::process::Pid> {
        match *self {}
    }
}

impl Allotment {
    pub fn create(_tag: u64, _cpus: Option<u64>, _memory_bytes: Option<u64>) -> io::Result<Self> {
        Ok(Self)
    }

    pub fn make_again_if_removed(&mut self, _tag: u64, _cpus: Option<u64>, _memory: Option<u64>) -> io::Result<()> {
        Ok(())
    }

    pub fn add(&mut self, _processes_max: u64) -> io::Result<Cgroup> {
        Ok(Cgroup)
    }

    pub fn recycle(&mut self, _cgroup: Cgroup) {}

    pub fn retire(&mut self, _cgroup: Cgroup) {}

    pub fn tend(&mut self, _now: Duration) {}

    pub fn chore_due(&self) -> Option<Duration> {
        None
    }
}

impl Cgroup {
    pub fn is_removed(&self) -> bool {
        false
    }

    #[cfg(unix)]
    pub(in crate::supervise) fn spawn(
        &self,
        mut command: std::process::Command,
        _: &mut Spawners,
    ) -> io::Result<(rustix::process::Pid, crate::supervise::Starting)> {
        command.spawn().map(|child| (rustix::process::Pid::from_child(&child), Default::default()))
    }

    #[cfg(unix)]
    pub(in crate::supervise) fn spawner(&self, _: &std::process::Command, _: &mut Spawners) -> Option<Spawner> {
        None
    }

    #[cfg(unix)]
    pub(in crate::supervise) fn spawn_by(
        &self,
        spawner: &Spawner,
        _: &std::process::Command,
        _: crate::supervise::StandardEnds,
        _set_apart: impl Fn() -> io::Result<()>,
        _before_exec: impl Fn() -> io::Result<()>,
    ) -> io::Result<(Birth, crate::supervise::Starting, Vec<std::os::fd::OwnedFd>)> {
        match *spawner {}
    }

    #[cfg(unix)]
    pub(in crate::supervise) fn spawn_waiting(
        &self,
        _: &mut Spawners,
        _set_apart: impl Fn() -> io::Result<()>,
    ) -> Option<WaitingChild> {
        None
    }

    pub fn was_signalled(&self) -> bool {
        false
    }

    pub fn refusal(&self, _allotment: &mut Allotment) -> Option<Refusal> {
        None
    }

    pub fn refusal_counters(&self) -> Vec<std::path::PathBuf> {
        Vec::new()
    }

    pub fn peak_memory_bytes(&self) -> Option<u64> {
        None
    }

    pub fn cpu_time(&self) -> Option<Duration> {
        None
    }

    pub fn kill_members(&self) -> bool {
        false
    }

    pub fn kill_for_good(&self) {}

    pub fn set_frozen(&self, _is_frozen: bool) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn is_frozen(&self) -> bool {
        false
    }

    #[cfg(unix)]
    pub(in crate::supervise) fn freezable(&self) -> std::collections::HashSet<i32> {
        Default::default()
    }
}

#[cfg(unix)]
#[derive(Default)]
pub struct Witnesses {}

#[cfg(unix)]
impl Witnesses {
    pub fn add_to(&mut self, _: &mut Cgroup) {}

    pub fn has(&self, _: rustix::process::Pid) -> bool {
        false
    }

    pub fn note_reaped(&mut self, _: rustix::process::Pid) {}
}

pub fn may_freeze_commands() -> bool {
    false
}

pub fn own_cores() -> Vec<usize> {
    Vec::new()
}

pub fn prepare_cgroups() -> Vec<&'static str> {
    vec!["cpu", "memory", "pids"]
}

pub fn remove_abandoned_cgroups() {}
