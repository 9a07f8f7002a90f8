//! The duties of a container's first process.

/// Process 1 inherits every orphan, and must reap it. So if this is process 1, it stays behind to do that and to pass
/// signals on, and a copy returns to do the work. Call it before any thread starts.
pub fn leave_an_init_behind() {
    #[cfg(target_os = "linux")]
    if std::process::id() == 1 {
        // SAFETY: there is one thread, and each set is filled before it is read.
        unsafe {
            let (mut all, mut before) = std::mem::zeroed();
            libc::sigfillset(&mut all);
            libc::sigprocmask(libc::SIG_BLOCK, &all, &mut before);
            // If it were ignored, the copy's status would be lost.
            libc::signal(libc::SIGCHLD, libc::SIG_DFL);
            match libc::fork() {
                // Without a copy, this process does the work.
                ..=0 => _ = libc::sigprocmask(libc::SIG_SETMASK, &before, std::ptr::null_mut()),
                worker => serve(worker, &all),
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn serve(worker: libc::pid_t, blocked: &libc::sigset_t) -> ! {
    use rustix::process::{WaitOptions, wait};
    loop {
        // SAFETY: the record is plain numbers, and `worker` is a child that hasn't been reaped.
        unsafe {
            let mut about: libc::siginfo_t = std::mem::zeroed();
            let signal = libc::sigwaitinfo(blocked, &mut about);
            // The terminal's signals reach the whole group by themselves. Its closing is told only to this process.
            if signal > 0 && signal != libc::SIGCHLD && (about.si_code != libc::SI_KERNEL || signal == libc::SIGHUP) {
                libc::kill(worker, signal);
            }
        }
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            if pid.as_raw_pid() == worker {
                let killed = || 128 + status.terminating_signal().unwrap_or(0);
                std::process::exit(status.exit_status().unwrap_or_else(killed));
            }
        }
    }
}
