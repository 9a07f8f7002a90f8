//! An idle process in an attempt's cgroup, which tells whether all of that has been asked to stop.
//!
//! A shutdown signals one group after another, and each group's processes from the oldest on. So a witness that is older than
//! a command has the signal before the command can answer it by exiting with 0.

use super::Cgroup;
use super::spawn::CloneArguments;
use rustix::process::{self, Pid};
use std::fs::File;
use std::os::fd::AsRawFd;

const STOP_SIGNALS: [libc::c_int; 4] = [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT];

impl Cgroup {
    /// It dies with the calling thread. `None` without a unified group, or if the system is short of something.
    pub(in crate::supervise) fn start_witness(&self) -> Option<Pid> {
        let (group, parent) = (File::open(self.unified()?).ok()?, process::getpid());
        let mut arguments = CloneArguments::into_cgroup(group.as_raw_fd());
        // With a table of its own, it would keep other commands' pipes open.
        arguments.flags |= libc::CLONE_FILES as u64;
        // SAFETY: with no stack of its own this is `fork`, apart from the shared table. The copy only makes system calls, touches
        // no descriptor, and never returns. Each set is filled before it is read.
        unsafe {
            let (mut all, mut before) = (std::mem::zeroed(), std::mem::zeroed());
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_BLOCK, &all, &mut before);
            let child = libc::syscall(libc::SYS_clone3, &arguments, size_of_val(&arguments));
            if child != 0 {
                libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut());
                return Pid::from_raw(child.max(0) as i32);
            }
            libc::prctl(libc::PR_SET_NAME, c"osh-witness".as_ptr());
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong);
            while process::getppid() == Some(parent) {
                libc::pause();
            }
            libc::_exit(0)
        }
    }
}

/// A witness blocks every signal, so each shows from the moment that it is sent.
pub fn has_witnessed_stop(witness: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{witness}/status")).unwrap_or_default();
    let pending = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending.is_some_and(|pending| STOP_SIGNALS.iter().any(|signal| pending >> (signal - 1) & 1 == 1))
}
