//! Reads what a sleeping thread waits for. Each path is a thread's folder in `/proc`.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Of one wait. More aren't looked at.
const DESCRIPTORS_MAX: u64 = 4096;
/// Linux nests event queues no deeper.
const NESTING_MAX: u32 = 5;
/// Nothing that comes through a pipe wakes these, unless another thread reads it.
const KINDS_APART: [&str; 6] = [
    "socket:",
    "anon_inode:[eventfd]",
    "anon_inode:[timerfd]",
    "anon_inode:[signalfd]",
    "anon_inode:[pidfd]",
    "anon_inode:inotify",
];

#[cfg(target_arch = "x86_64")]
const OLD_CALLS: [(libc::c_long, libc::c_long); 4] = [
    (libc::SYS_poll, libc::SYS_ppoll),
    (libc::SYS_select, libc::SYS_pselect6),
    (libc::SYS_epoll_wait, libc::SYS_epoll_pwait),
    (libc::SYS_pause, libc::SYS_rt_sigsuspend),
];
#[cfg(not(target_arch = "x86_64"))]
const OLD_CALLS: [(libc::c_long, libc::c_long); 0] = [];

/// Gives how often the thread has gone to sleep, unless it may be waiting for one of these pipes.
pub fn sleeps_apart_from(thread: &Path, inputs: &[u64]) -> Option<u64> {
    let status = text(&thread.join("status"))?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let sleeps = field("voluntary_ctxt_switches:")?.parse().ok()?;
    let is_apart = field("State:")?.starts_with('Z')
        || awaited(thread)?.into_iter().all(|it| is_apart(thread, it, inputs, NESTING_MAX) == Some(true));
    is_apart.then_some(sleeps)
}

fn text(path: &Path) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned())
}

/// The descriptors that could end its system call.
fn awaited(thread: &Path) -> Option<Vec<i32>> {
    let line = text(&thread.join("syscall"))?;
    let mut words = line.split_whitespace();
    let call = words.next()?.parse().ok()?;
    let mut argument = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
    let memory = |address: u64, length: u64| {
        let mut bytes = vec![0; length as usize];
        fs::File::open(thread.join("mem")).and_then(|it| it.read_exact_at(&mut bytes, address)).ok().map(|()| bytes)
    };
    match OLD_CALLS.iter().find(|(old, _)| *old == call).map_or(call, |(_, new)| *new) {
        libc::SYS_nanosleep
        | libc::SYS_clock_nanosleep
        | libc::SYS_wait4
        | libc::SYS_waitid
        | libc::SYS_futex
        | libc::SYS_rt_sigsuspend
        | libc::SYS_rt_sigtimedwait
        | libc::SYS_flock
        | libc::SYS_accept
        | libc::SYS_accept4
        | libc::SYS_connect
        | libc::SYS_recvfrom
        | libc::SYS_recvmsg => Some(Vec::new()),
        libc::SYS_read | libc::SYS_readv | libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => {
            Some(vec![argument()? as i32])
        }
        libc::SYS_ppoll => {
            let (address, count) = (argument()?, argument().filter(|&it| it <= DESCRIPTORS_MAX)?);
            let entries = memory(address, count * size_of::<libc::pollfd>() as u64)?;
            let descriptors = entries.chunks(size_of::<libc::pollfd>()).filter_map(|it| it.first_chunk().copied());
            Some(descriptors.map(i32::from_ne_bytes).filter(|&it| it >= 0).collect())
        }
        libc::SYS_pselect6 if cfg!(target_endian = "little") => {
            let (count, sets) =
                (argument().filter(|&it| it <= DESCRIPTORS_MAX)?, [argument()?, argument()?, argument()?]);
            let sets =
                sets.into_iter().filter(|&address| address != 0).map(|address| memory(address, count.div_ceil(8)));
            let sets = sets.collect::<Option<Vec<_>>>()?;
            Some(
                (0..count as i32)
                    .filter(|&it| sets.iter().any(|set| set[it as usize / 8] >> (it % 8) & 1 == 1))
                    .collect(),
            )
        }
        _ => None,
    }
}

fn is_apart(thread: &Path, descriptor: i32, inputs: &[u64], nesting_left: u32) -> Option<bool> {
    let file = thread.join(format!("fd/{descriptor}")).read_link().ok()?;
    let file = file.to_str()?;
    if let Some(pipe) = file.strip_prefix("pipe:[") {
        return Some(!inputs.contains(&pipe.strip_suffix(']')?.parse().ok()?));
    } else if file != "anon_inode:[eventpoll]" {
        return Some(KINDS_APART.iter().any(|kind| file.starts_with(kind)));
    }
    let entries = text(&thread.join(format!("fdinfo/{descriptor}")))?;
    let mut entries = entries.lines().filter_map(|line| line.strip_prefix("tfd:"));
    Some(entries.all(|entry| {
        // An entry outlasts its descriptor, if the file has another.
        let inode = entry.split_whitespace().find_map(|word| u64::from_str_radix(word.strip_prefix("ino:")?, 16).ok());
        let inner =
            || is_apart(thread, entry.split_whitespace().next()?.parse().ok()?, inputs, nesting_left.checked_sub(1)?);
        inode.is_some_and(|it| !inputs.contains(&it)) && inner() == Some(true)
    }))
}
