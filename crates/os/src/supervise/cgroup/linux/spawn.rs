//! Starts a process inside its cgroups.
//!
//! Moving a whole process takes a lock of the kernel's that costs tens of milliseconds. Neither way here does: it is born in
//! its unified group, and its only thread moves itself into those of version 1.

use super::{Cgroup, about, set};
use crate::supervise::Starting;
use rustix::process::Pid;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

const CLONE_INTO_CGROUP: u64 = 1 << 33;

/// The kernel's `clone_args`.
#[repr(C)]
#[derive(Default)]
struct CloneArguments {
    flags: u64,
    ids: [u64; 3],
    exit_signal: u64,
    stack_and_thread: [u64; 5],
    cgroup: u64,
}

impl Cgroup {
    /// The caller's other threads, if it has any, must hold no lock.
    pub(in crate::supervise) fn spawn(&self, mut command: Command) -> io::Result<(Pid, Starting)> {
        if self.groups.is_empty() {
            return command.spawn().map(|child| (Pid::from_child(&child), Starting::default()));
        }
        let (failures, mut failure) = io::pipe()?;
        let (child, is_born_inside) = self.fork()?;
        let Some(child) = child else {
            let (by_cgroup, error) =
                self.enter(is_born_inside).map_or_else(|error| (1, error), |()| (0, command.exec()));
            _ = failure.write_all(&[by_cgroup, error.raw_os_error().unwrap_or(libc::EINVAL) as u8]);
            // SAFETY: it ends the copy, without running what its parent has yet to.
            unsafe { libc::_exit(127) }
        };
        Ok((child, Starting { failure: Some(failures), is_under_way: true }))
    }

    /// Gives the child, or `None` in the child, and whether that is in the unified group.
    fn fork(&self) -> io::Result<(Option<Pid>, bool)> {
        let forked = |pid: i32| if pid < 0 { Err(io::Error::last_os_error()) } else { Ok(Pid::from_raw(pid)) };
        if let Some(path) = self.unified() {
            let group = File::open(path).map_err(|error| about(path, error))?;
            let (exit_signal, cgroup) = (libc::SIGCHLD as u64, group.as_raw_fd() as u64);
            let arguments = CloneArguments { flags: CLONE_INTO_CGROUP, exit_signal, cgroup, ..Default::default() };
            // SAFETY: with no stack of its own this is `fork`, and the record is the kernel's.
            match forked(unsafe { libc::syscall(libc::SYS_clone3, &arguments, size_of_val(&arguments)) } as i32) {
                // The system call filters of containers answer so, for callers to use the older call.
                Err(error) if error.raw_os_error() == Some(libc::ENOSYS) => {}
                child => return Ok((child.map_err(|error| about(path, error))?, true)),
            }
        }
        // SAFETY: no other thread holds a lock.
        Ok((forked(unsafe { libc::fork() })?, false))
    }

    fn enter(&self, is_born_inside: bool) -> io::Result<()> {
        _ = self.cores.map(|cores| rustix::thread::sched_setaffinity(None, &cores));
        if self.is_killed_first {
            _ = set("/proc/self".as_ref(), "oom_score_adj", 1000);
        }
        self.groups.iter().try_for_each(|(hierarchy, group)| match hierarchy.is_unified {
            true if is_born_inside => Ok(()),
            true => set(group, "cgroup.procs", 0),
            false => set(group, "tasks", 0),
        })
    }
}
