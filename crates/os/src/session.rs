//! The process's share of the processor.

/// Linux can share the processor equally between sessions, and each command has its own. So engines that stayed in
/// one session would together get no more than one busy command, and miss their leases.
///
/// Only a process that leads its group moves, since it keeps the group's id. Any other is left to whoever started it.
pub fn lead_own_session() {
    #[cfg(target_os = "linux")]
    // SAFETY: none of these calls touches memory. A group outside this PID namespace shows as 0.
    unsafe {
        // A group's leader may not start a session, so it joins its parent's group for a moment.
        if libc::getpgrp() == libc::getpid()
            && let parents @ 1.. = libc::getpgid(libc::getppid())
            && libc::setpgid(0, parents) == 0
            && libc::setsid() < 0
        {
            libc::setpgid(0, 0);
        }
    }
}
