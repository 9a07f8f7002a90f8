//! Tells whether a command sleeps in a way that no input could end. Only Linux tells.

/// Each thread, with how often it has gone to sleep. Two are equal if nothing of the command has woken in between.
#[derive(PartialEq)]
pub struct Rest(Vec<(std::path::PathBuf, u64)>);

#[cfg(not(target_os = "linux"))]
impl Rest {
    pub fn of(_leader: u32, _adopter: Option<u32>, _services: &[u32], _inputs: &[u64]) -> Option<Self> {
        None
    }
}

#[cfg(target_os = "linux")]
impl Rest {
    /// `None` if a thread may be waiting for one of these pipes, or can't be looked at. A sandbox's `adopter` gets its orphans.
    /// What holds one of the pipes, among `services` and below them, counts as part of the tree.
    pub fn of(leader: u32, adopter: Option<u32>, services: &[u32], inputs: &[u64]) -> Option<Self> {
        use super::unix::{kernel, trees::with_descendants};
        use rustix::process::Pid;
        let leader = Pid::from_raw(leader.try_into().ok()?)?;
        let guard = Pid::from_raw(kernel::statistics(leader)?.split(' ').nth(1)?.parse().ok()?)?;
        let (tag, mut roots, mut threads) = (kernel::tag(leader)?, kernel::children(guard), Vec::new());
        roots.extend(adopter.and_then(|pid| Pid::from_raw(pid as i32)).into_iter().flat_map(kernel::children));
        roots.retain(|&pid| kernel::tag(pid) == Some(tag));
        let services = with_descendants(services.iter().filter_map(|&pid| Pid::from_raw(pid as i32)).collect());
        let readers = services.into_iter().filter(|&pid| kernel::pipes(pid).any(|it| inputs.contains(&it)));
        for pid in with_descendants(roots).into_iter().chain(readers) {
            for thread in std::fs::read_dir(format!("/proc/{pid}/task")).ok()? {
                let thread = thread.ok()?.path();
                threads.push((thread.clone(), super::unix::waits::sleeps_apart_from(&thread, inputs)?));
            }
        }
        (!threads.is_empty()).then_some(Self(threads))
    }
}
