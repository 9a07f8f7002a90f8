//! An idle process in an attempt's cgroup, which tells whether all of that has been asked to stop.
//!
//! A shutdown signals one group after another, and each group's processes from the oldest on. So a witness that is older than
//! a command has the signal before the command can answer it by exiting with 0.
//!
//! A fork costs as much as a small command, so a witness stays in a cgroup that is used again.

use super::Cgroup;
use super::spawn::CloneArguments;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};

const STOP_SIGNALS: [libc::c_int; 4] = [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT];

/// Those that are yet to be reaped. Only until then does an id name its witness.
#[derive(Default)]
pub struct Witnesses(HashMap<Pid, Arc<Pid>>);

/// Dropping it kills it, and waits until it has left its cgroup.
#[derive(Default)]
pub(super) struct Witness {
    pid: Weak<Pid>,
    is_dismissed: bool,
}

impl Witnesses {
    /// Does nothing if the cgroup has one.
    pub fn add_to(&mut self, cgroup: &mut Cgroup) {
        if cgroup.witness.pid().is_none()
            && let Some(pid) = cgroup.start_witness()
        {
            cgroup.witness =
                Witness { pid: Arc::downgrade(self.0.entry(pid).insert_entry(pid.into()).get()), is_dismissed: false };
        }
    }

    pub fn has(&self, pid: Pid) -> bool {
        self.0.contains_key(&pid)
    }

    /// For any child.
    pub fn note_reaped(&mut self, pid: Pid) {
        self.0.remove(&pid);
    }
}

impl Witness {
    /// Until it has been reaped.
    pub fn pid(&self) -> Option<Pid> {
        self.pid.upgrade().map(|pid| *pid)
    }

    pub fn dismiss(&mut self) {
        if let Some(pid) = self.pid().filter(|_| !self.is_dismissed) {
            self.is_dismissed = true;
            _ = process::kill_process(pid, Signal::KILL);
        }
    }

    /// Whether it would be of no use to another attempt.
    pub fn is_spent(&self) -> bool {
        self.pid()
            .is_some_and(|pid| self.is_dismissed || is_pending(pid, [libc::SIGKILL].into_iter().chain(STOP_SIGNALS)))
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.dismiss();
        // It is left to be reaped with the other children, by which `Witnesses` hears of it.
        let has_exited = |pid| process::waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        _ = self.pid().map(|pid| rustix::io::retry_on_intr(|| has_exited(pid)));
    }
}

impl Cgroup {
    /// Whether a stranger has asked its witness to stop, and so most likely all of it.
    pub fn was_signalled(&self) -> bool {
        self.witness.pid().is_some_and(|pid| is_pending(pid, STOP_SIGNALS.into_iter()))
    }

    /// It dies with the calling thread. `None` without a unified group, or if the system is short of something.
    fn start_witness(&self) -> Option<Pid> {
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
fn is_pending(witness: Pid, mut signals: impl Iterator<Item = libc::c_int>) -> bool {
    let Ok(status) = File::open(format!("/proc/{witness}/status")) else { return false };
    let mut lines = BufReader::new(status).lines().map_while(Result::ok);
    let pending = lines.find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending.is_some_and(|pending| signals.any(|signal| pending >> (signal - 1) & 1 == 1))
}
