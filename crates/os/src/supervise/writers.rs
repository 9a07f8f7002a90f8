//! Follows the processes that have some files open for writing, to tell whether a kill has closed those. Only Linux does.

pub use system::{Writer, writers_of};

#[cfg(target_os = "linux")]
mod system {
    use crate::supervise::system::kernel;
    use rustix::process::{Pid, PidfdFlags, pidfd_open};
    use std::os::fd::{AsRawFd, OwnedFd};

    /// The place of `exit_code` among [`kernel::statistics`].
    const EXIT_FIELD: usize = 49;
    /// A lost reader, and those that only stop a process. Its threads show them before they have stopped.
    const HARMLESS: [i32; 5] = [libc::SIGPIPE, libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];

    pub struct Writer {
        pid: Pid,
        handle: OwnedFd,
        /// Of the files that were asked about.
        pub inodes: Vec<u64>,
    }

    /// Looks at a process and those below it. One that has a file open answers for all below it that have too.
    pub fn writers_of(inodes: &[u64], top: u32) -> impl Iterator<Item = Writer> {
        let mut due = Vec::from_iter(Pid::from_raw(top as i32).map(|pid| (pid, inodes.to_vec())));
        let look = move || {
            let (pid, mut sought) = due.pop()?;
            let written = Vec::from_iter(kernel::written_files(pid));
            let inodes = Vec::from_iter(sought.extract_if(.., |inode| written.contains(inode)));
            if !sought.is_empty() {
                due.extend(kernel::children(pid).into_iter().map(|child| (child, sought.clone())));
            }
            Some((pid, inodes))
        };
        std::iter::from_fn(look).filter(|(_, inodes)| !inodes.is_empty()).filter_map(|(pid, inodes)| {
            Some(Writer { pid, handle: pidfd_open(pid, PidfdFlags::empty()).ok()?, inodes })
        })
    }

    impl Writer {
        pub fn is_same(&self, other: &Self) -> bool {
            self.pid == other.pid
        }

        /// Whether it has died of a signal other than SIGPIPE, or has exited as a shell does whose program has.
        /// Once its parent has waited for it, that takes Linux 6.15.
        pub fn was_killed(&self) -> bool {
            // It is set before the files are closed. A process that its tracer has stopped may have any signal there.
            let before_wait = kernel::statistics(self.pid)
                .filter(|fields| !fields.starts_with('t'))
                .and_then(|fields| fields.split_whitespace().nth(EXIT_FIELD)?.parse().ok());
            self.status_after_wait().or(before_wait).is_some_and(|status| {
                let signal =
                    if libc::WIFEXITED(status) { libc::WEXITSTATUS(status) - 128 } else { libc::WTERMSIG(status) };
                (1..=libc::SIGRTMAX()).contains(&signal) && !HARMLESS.contains(&signal)
            })
        }

        fn status_after_wait(&self) -> Option<i32> {
            let wanted = u64::from(libc::PIDFD_INFO_EXIT);
            // SAFETY: the structure holds only numbers, and is the one that this request fills in.
            unsafe {
                let mut info: libc::pidfd_info = std::mem::zeroed();
                info.mask = wanted;
                let has_answer = libc::ioctl(self.handle.as_raw_fd(), libc::PIDFD_GET_INFO, &mut info) == 0;
                (has_answer && info.mask & wanted != 0).then_some(info.exit_code)
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub struct Writer {
        pub inodes: Vec<u64>,
    }

    pub fn writers_of(_inodes: &[u64], _top: u32) -> impl Iterator<Item = Writer> {
        std::iter::empty()
    }

    impl Writer {
        pub fn is_same(&self, _other: &Self) -> bool {
            false
        }

        pub fn was_killed(&self) -> bool {
            false
        }
    }
}
