//! Control groups, which hold commands to their limits, count what they use, and find all their processes.
//!
//! An [`Allotment`] is a group below this process's own, with the memory and cores that some commands share. Each attempt
//! has a [`Cgroup`] in it. A hierarchy that this user may not write in is left out, so either may hold nothing at all.

#[cfg(not(target_os = "linux"))]
mod absent;
#[cfg(target_os = "linux")]
mod linux;

#[cfg(not(target_os = "linux"))]
use absent as system;
#[cfg(target_os = "linux")]
use linux as system;
#[cfg(target_os = "linux")]
pub(super) use linux::remove_cgroups_of;
pub use system::{Allotment, Cgroup, may_freeze_commands, own_cores, prepare_cgroups, remove_abandoned_cgroups};
#[cfg(unix)]
pub(super) use system::{Birth, Spawners, WaitingChild, Witnesses};

/// What the kernel has refused an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// A process was killed at the allotment's limit.
    Memory,
    /// A process was killed because the machine, or a group above the allotment, had no more.
    HostMemory,
    Processes,
    /// It was refused one, and isn't known to have reached its own limit.
    HostProcesses,
}

/// A quick look, for any process. It is false if the file can't be read.
pub fn shows_no_refusal(counters: &std::path::Path) -> bool {
    let is_refusal =
        |line: &str| matches!(line.split_once(' '), Some((key, count)) if count != "0" && key == key_in(counters));
    std::fs::read_to_string(counters).is_ok_and(|text| !text.lines().any(is_refusal))
}

fn key_in(counters: &std::path::Path) -> &'static str {
    if counters.ends_with("pids.events") { "max" } else { "oom_kill" }
}

/// Inside an [`std::io::Error`], it says that a cgroup failed, and not the program that was to start in it.
#[derive(Debug)]
pub struct CgroupError(pub String);

impl CgroupError {
    /// A shortage stays as it is, to be waited out. A group that was removed counts as one, since the next try makes it again.
    pub(super) fn unless_passing(
        error: std::io::Error,
        describe: impl FnOnce(std::io::Error) -> String,
    ) -> std::io::Error {
        match error.raw_os_error() {
            #[cfg(unix)]
            Some(libc::ENOENT | libc::ENODEV) => std::io::Error::from_raw_os_error(libc::EAGAIN),
            _ if super::is_shortage(&error) => error,
            _ => std::io::Error::other(Self(describe(error))),
        }
    }
}

impl std::fmt::Display for CgroupError {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "its cgroup could not be used: {}", self.0)
    }
}

impl std::error::Error for CgroupError {}
