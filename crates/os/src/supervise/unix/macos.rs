//! What macOS offers for keeping track of processes. It lets no process adopt orphans, so one that has left its
//! command's group and lost its parent is out of reach, and so is every command whose guard is killed.

use rustix::process::Pid;
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::time::Duration;

const CHILDREN_MAX: usize = 4096;

pub struct Tripwire;

impl Tripwire {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub fn arming(&self) -> impl Fn(Pid) + Send + Sync + use<> {
        |_group| {}
    }
}

pub struct Orphanage;

impl Orphanage {
    pub fn open() -> io::Result<Self> {
        Ok(Self)
    }

    pub fn children(&self) -> Vec<Pid> {
        children(rustix::process::getpid())
    }
}

pub fn set_own_tag(_tag: u64) {}

pub fn tag(_pid: Pid) -> Option<u64> {
    None
}

pub fn reap_one() -> Option<(Pid, rustix::process::WaitStatus, bool)> {
    let (pid, status) = rustix::process::wait(rustix::process::WaitOptions::NOHANG).ok()??;
    Some((pid, status, status.terminating_signal() == Some(libc::SIGKILL)))
}

pub fn survivor(_pid: Pid, _session: Pid, _engines_pipes: &[u64]) -> Option<crate::supervise::Survivor> {
    None
}

pub fn kill_tagged(_tags: RangeInclusive<u64>) {}

pub fn start_sweeper(_tags: RangeInclusive<u64>) -> Option<Pid> {
    None
}

/// It has no bind mounts, so a mount point has a device of its own.
pub fn is_mount_point(path: &std::path::Path) -> bool {
    let device = |path: &std::path::Path| rustix::fs::lstat(path).map(|status| status.st_dev).ok();
    device(path) != path.parent().and_then(device)
}

pub fn children(pid: Pid) -> Vec<Pid> {
    let mut pids = vec![0_i32; CHILDREN_MAX];
    // SAFETY: the size is the buffer's, in bytes.
    unsafe { libc::proc_listchildpids(pid.as_raw_pid(), pids.as_mut_ptr().cast(), size_of_val(&pids[..]) as i32) };
    pids.into_iter().map_while(Pid::from_raw).collect()
}

/// Its own, and that of the children that it has waited for.
#[allow(deprecated)]
pub fn cpu_time(pid: Pid) -> Option<Duration> {
    // SAFETY: both records are plain numbers, and are the ones that these calls fill.
    unsafe {
        let (mut usage, mut unit): (libc::rusage_info_v2, libc::mach_timebase_info) = std::mem::zeroed();
        let read = libc::proc_pid_rusage(pid.as_raw_pid(), libc::RUSAGE_INFO_V2, (&raw mut usage).cast()) == 0
            && libc::mach_timebase_info(&mut unit) == 0;
        let ticks = usage.ri_user_time + usage.ri_system_time + usage.ri_child_user_time + usage.ri_child_system_time;
        read.then(|| Duration::from_nanos(ticks * u64::from(unit.numer) / u64::from(unit.denom)))
    }
}

/// The kernel sizes pipes itself.
pub fn grow_pipe(_end: &OwnedFd, _bytes: usize) -> bool {
    false
}

/// Only grown pipes need it.
pub fn move_pages(_from: &OwnedFd, _to: &OwnedFd, _bytes_max: usize) -> io::Result<usize> {
    Err(io::ErrorKind::Unsupported.into())
}
