//! The process's share of the processor.

/// Linux can share the processor equally between sessions, and each command has its own. So engines that stayed in
/// one session would together get no more than one busy command, and miss their leases.
///
/// Only a process that leads its group moves, since it keeps the group's id. Any other is left to whoever started it.
pub fn lead_own_session() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpgid, getpgrp, getpid, getppid, setpgid, setsid};
        // A group's leader may not start a session, so it joins its parent's group for a moment.
        if getpgrp() == getpid()
            && let Ok(parents) = getpgid(getppid())
            && setpgid(None, Some(parents)).is_ok()
            && setsid().is_err()
        {
            let _ = setpgid(None, None);
        }
    }
}
