//! Starts a process inside its cgroups.
//!
//! Moving a whole process takes a lock of the kernel's that costs tens of milliseconds. Neither way here does: it is born in
//! its unified group, and its only thread moves itself into those of version 1.

use super::vfork::{Preparation, Program, Spawner, Streams, verdict};
use super::{Birth, Cgroup, Spawners, WaitingChild, about};
use crate::supervise::starting::{CGROUP_FAILED, PROGRAM_FAILED};
use crate::supervise::{StandardEnds, Starting};
use rustix::fs::{Mode, OFlags};
use rustix::process::Pid;
use std::ffi::{CStr, CString};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, OnceLock};

const CLONE_INTO_CGROUP: u64 = 1 << 33;

/// The kernel's `clone_args`.
#[repr(C)]
#[derive(Default)]
pub(super) struct CloneArguments {
    pub flags: u64,
    pidfd_and_child_tid: [u64; 2],
    pub parent_tid: u64,
    exit_signal: u64,
    stack_and_thread: [u64; 5],
    cgroup: u64,
}

impl CloneArguments {
    pub fn into_cgroup(group: RawFd) -> Self {
        Self { flags: CLONE_INTO_CGROUP, exit_signal: libc::SIGCHLD as u64, cgroup: group as u64, ..Self::default() }
    }
}

fn write(file: &CStr, text: &[u8]) -> io::Result<()> {
    File::from(rustix::fs::open(file, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?).write_all(text)
}

impl Cgroup {
    /// The caller's other threads, if it has any, must hold no lock.
    pub(in crate::supervise) fn spawn(
        &self,
        mut command: Command,
        spawners: &mut Spawners,
    ) -> io::Result<(Pid, Starting)> {
        if self.groups.is_empty() {
            return command.spawn().map(|child| (Pid::from_child(&child), Starting::default()));
        }
        let (failures, mut failure) = io::pipe()?;
        let (child, is_born_inside) = self.fork()?;
        let Some(child) = child else {
            _ = failure.write_all(&match self.entering(is_born_inside).and_then(|enter| enter()) {
                Ok(()) => verdict(PROGRAM_FAILED, &command.exec()),
                Err(error) => verdict(CGROUP_FAILED, &error),
            });
            // SAFETY: it ends the copy, without running what its parent has yet to.
            unsafe { libc::_exit(127) }
        };
        spawners.are_possible = is_born_inside;
        Ok((child, Starting::new(failures)))
    }

    /// For a command with no `pre_exec`.
    pub(in crate::supervise) fn spawner(&self, command: &Command, spawners: &mut Spawners) -> Option<Arc<Spawner>> {
        self.unified().and_then(|_| spawners.free(command.get_args().len()))
    }

    /// Also gives what must stay open until the birth. The two closures may only make system calls.
    pub(in crate::supervise) fn spawn_by(
        &self,
        spawner: &Spawner,
        command: &Command,
        StandardEnds { input, output, errors }: StandardEnds,
        set_apart: impl Fn() -> io::Result<()> + Send + 'static,
        before_exec: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<(Birth, Starting, Vec<OwnedFd>)> {
        let (group, preparation) = self.prepare_for_spawner(set_apart)?;
        let stdio = [input.map_or_else(|| File::open("/dev/null").map(Into::into), |it| Ok(it.0))?, output.0, errors.0];
        let program = Arc::new(OnceLock::from(Program::new(command, before_exec)?));
        let streams = Streams::Inherited(stdio.each_ref().map(AsRawFd::as_raw_fd));
        let (birth, starting) = spawner.spawn(program, streams, &group, preparation)?;
        Ok((birth, starting, stdio.into_iter().chain([group.into()]).collect()))
    }

    /// `set_apart` may only make system calls.
    pub(in crate::supervise) fn spawn_waiting(
        &self,
        spawners: &mut Spawners,
        set_apart: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> Option<WaitingChild> {
        let spawner = self.unified().and_then(|_| spawners.free(0))?;
        let ((group, preparation), (socket, theirs)) =
            (self.prepare_for_spawner(set_apart).ok()?, UnixStream::pair().ok()?);
        let (program, streams) = (Arc::<OnceLock<_>>::default(), Streams::Awaited { socket: theirs.as_raw_fd() });
        let (birth, starting) = spawner.spawn(program.clone(), streams, &group, preparation).ok()?;
        Some(WaitingChild { program, socket, birth, starting, _lent: [theirs.into(), group.into()] })
    }

    fn prepare_for_spawner(
        &self,
        set_apart: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<(File, Preparation)> {
        let path = self.unified().expect("it has a spawner");
        let group = File::open(path).map_err(|error| about(path, error))?;
        Ok((group, Preparation { enter_cgroups: Box::new(self.entering(true)?), set_apart: Box::new(set_apart) }))
    }

    /// Gives the child, or `None` in the child, and whether that is in the unified group.
    fn fork(&self) -> io::Result<(Option<Pid>, bool)> {
        let forked = |pid: i32| if pid < 0 { Err(io::Error::last_os_error()) } else { Ok(Pid::from_raw(pid)) };
        if let Some(path) = self.unified() {
            let group = File::open(path).map_err(|error| about(path, error))?;
            let arguments = CloneArguments::into_cgroup(group.as_raw_fd());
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

    /// A call for the child, which allocates nothing.
    fn entering(&self, is_born_inside: bool) -> io::Result<impl Fn() -> io::Result<()> + Send + use<>> {
        let lists = self.groups.iter().filter(|(at, _)| !(at.is_unified && is_born_inside));
        let lists = lists.map(|(at, group)| group.join(if at.is_unified { "cgroup.procs" } else { "tasks" }));
        let lists = lists.map(|path| CString::new(crate::path_bytes(&path))).collect::<Result<Vec<_>, _>>()?;
        let Self { cores, is_killed_first, .. } = *self;
        Ok(move || {
            _ = cores.map(|cores| rustix::thread::sched_setaffinity(None, &cores));
            _ = is_killed_first.then(|| write(c"/proc/self/oom_score_adj", b"1000"));
            lists.iter().try_for_each(|list| write(list, b"0"))
        })
    }
}
