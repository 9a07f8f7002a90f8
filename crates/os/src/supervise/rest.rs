//! Tells whether a command sleeps in a way that no input could end. Only Linux tells.

/// Each thread, with how often it has gone to sleep. Two are equal if nothing of the command has woken in between.
#[derive(PartialEq)]
pub struct Rest(Vec<(std::path::PathBuf, u64)>);

#[cfg(not(target_os = "linux"))]
impl Rest {
    pub fn of(_leader: u32, _inputs: &[u64]) -> Option<Self> {
        None
    }
}

#[cfg(target_os = "linux")]
impl Rest {
    /// `None` if a thread may be waiting for one of these pipes, or can't be looked at.
    pub fn of(leader: u32, inputs: &[u64]) -> Option<Self> {
        use super::unix::{kernel, trees::with_descendants};
        use rustix::process::Pid;
        let leader = Pid::from_raw(leader.try_into().ok()?)?;
        let guard = Pid::from_raw(kernel::statistics(leader)?.split(' ').nth(1)?.parse().ok()?)?;
        let (tag, mut roots, mut threads) = (kernel::tag(leader)?, kernel::children(guard), Vec::new());
        roots.retain(|&pid| kernel::tag(pid) == Some(tag));
        for pid in with_descendants(roots) {
            for thread in std::fs::read_dir(format!("/proc/{pid}/task")).ok()? {
                let thread = thread.ok()?.path();
                threads.push((thread.clone(), sleeps_apart_from(&thread, inputs)?));
            }
        }
        (!threads.is_empty()).then_some(Self(threads))
    }
}

/// Gives how often the thread has gone to sleep.
#[cfg(target_os = "linux")]
fn sleeps_apart_from(thread: &std::path::Path, inputs: &[u64]) -> Option<u64> {
    let read = |name| Some(String::from_utf8_lossy(&std::fs::read(thread.join(name)).ok()?).into_owned());
    let status = read("status")?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let sleeps = field("voluntary_ctxt_switches:")?.parse().ok()?;
    if field("State:")?.starts_with('Z') {
        return Some(sleeps);
    }
    let call = read("syscall")?;
    let mut words = call.split_whitespace();
    let is_apart = match words.next()?.parse().ok()? {
        libc::SYS_nanosleep | libc::SYS_clock_nanosleep | libc::SYS_wait4 | libc::SYS_waitid | libc::SYS_futex => true,
        libc::SYS_rt_sigsuspend | libc::SYS_flock | libc::SYS_accept | libc::SYS_accept4 | libc::SYS_connect => true,
        libc::SYS_read => {
            let descriptor = u32::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
            let file = thread.join(format!("fd/{descriptor}")).read_link().ok()?;
            !inputs.contains(&file.to_str()?.strip_prefix("pipe:[")?.strip_suffix(']')?.parse().ok()?)
        }
        _ => false,
    };
    is_apart.then_some(sleeps)
}
