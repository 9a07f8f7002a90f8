//! Every process that a command starts, known by the command's tag.
//!
//! A command leads a session and a process group. What leaves the group is found through its parent while that lives,
//! and on Linux afterwards too, because this process adopts it.

use super::kernel;
use crate::supervise::container::spawn_inside;
use crate::supervise::{Cgroup, Entrance, Starting, Survivor};
use rustix::process::{self, Pid, Signal, WaitOptions};
use std::collections::{HashMap, HashSet};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

pub use kernel::kill_tagged;

/// One for a process. It reaps all of that process's children.
pub struct ProcessTrees {
    trees: HashMap<u64, Tree>,
    tags_by_leader: HashMap<Pid, u64>,
    /// As of the last survey, with each one's tag if it still has that of a tree.
    adopted: Vec<(Pid, Option<u64>)>,
    sweeper: Option<Pid>,
}

struct Tree {
    leader: Pid,
    leader_runs: bool,
    /// The first process of its sandbox, which inherits its orphans in place of this one.
    adopter: Option<Pid>,
    /// Once the group is empty, the system may give its number to a stranger.
    has_group: bool,
    _tripwire: kernel::Tripwire,
}

impl ProcessTrees {
    pub fn new() -> io::Result<Self> {
        kernel::adopt_orphans()?;
        Ok(Self { trees: HashMap::new(), tags_by_leader: HashMap::new(), adopted: Vec::new(), sweeper: None })
    }

    /// Gives the process id. The tag must be below 2^63, and unlikely to be in use elsewhere on the machine. All
    /// tags must have the same high half.
    pub fn spawn(
        &mut self,
        tag: u64,
        command: Command,
        cgroup: &Cgroup,
        entrance: Option<Entrance>,
    ) -> io::Result<(u32, Starting)> {
        let low_half = u64::from(u32::MAX);
        self.sweeper = self.sweeper.or_else(|| kernel::start_sweeper(tag & !low_half..=tag | low_half));
        let tripwire = kernel::Tripwire::new()?;
        let arm = tripwire.arming();
        let spawn = |mut command: Command| {
            // SAFETY: the closure only makes system calls, and allocates nothing.
            unsafe {
                command.pre_exec(move || {
                    let leader = process::setsid()?;
                    kernel::set_own_tag(tag);
                    arm(leader);
                    Ok(())
                })
            };
            cgroup.spawn(command)
        };
        let (leader, starting) =
            if let Some(entrance) = entrance { spawn_inside(command, entrance, spawn) } else { spawn(command) }?;
        let adopter = entrance.filter(|it| it.is_sandbox).and_then(|it| Pid::from_raw(it.keeper as i32));
        self.trees.insert(tag, Tree { leader, adopter, leader_runs: true, has_group: true, _tripwire: tripwire });
        self.tags_by_leader.insert(leader, tag);
        Ok((leader.as_raw_pid() as u32, starting))
    }

    /// The trees whose first process has exited since the last call, with its status, which is 128 + N after signal N, and
    /// whether SIGKILL ended it.
    pub fn reap(&mut self) -> Vec<(u64, i64, bool)> {
        let mut exited = Vec::new();
        while let Ok(Some((pid, status))) = process::wait(WaitOptions::NOHANG) {
            self.sweeper.take_if(|sweeper| *sweeper == pid);
            if let Some(&tag) = self.tags_by_leader.get(&pid)
                && let Some(tree) = self.trees.get_mut(&tag).filter(|tree| tree.leader_runs)
            {
                tree.leader_runs = false;
                let code = status.terminating_signal().map(|signal| 128 + signal).or(status.exit_status());
                exited.push((tag, code.unwrap_or(128).into(), status.terminating_signal() == Some(libc::SIGKILL)));
            }
        }
        exited
    }

    /// Finds the processes whose parents have gone. The methods below go by it, so call it after each `reap`.
    pub fn survey(&mut self) {
        for tree in self.trees.values_mut().filter(|tree| !tree.leader_runs && tree.has_group) {
            tree.has_group = process::test_kill_process_group(tree.leader).is_ok();
        }
        let orphans = kernel::children(process::getpid()).into_iter().filter(|&pid| Some(pid) != self.sweeper);
        let tag_of = |pid| {
            let by_session = process::getsid(Some(pid)).ok().and_then(|leader| self.tags_by_leader.get(&leader));
            by_session.copied().or_else(|| kernel::tag(pid).filter(|tag| self.trees.contains_key(tag)))
        };
        self.adopted =
            orphans.filter(|pid| !self.tags_by_leader.contains_key(pid)).map(|pid| (pid, tag_of(pid))).collect();
        // One with no tag ends with its sandbox. It may also be the child of a stranger that has got a dead adopter's id.
        let adopters = HashSet::<Pid>::from_iter(self.trees.values().filter_map(|tree| tree.adopter));
        let in_sandboxes = adopters.into_iter().flat_map(kernel::children);
        self.adopted.extend(in_sandboxes.filter_map(|pid| Some((pid, Some(tag_of(pid)?)))));
    }

    /// The living processes of a tree whose first one has exited. Parents come before their children.
    pub fn survivors(&self, tag: u64, engines_pipes: &[u64]) -> Vec<Survivor> {
        let all = with_descendants(self.adopted_with(Some(tag)).collect());
        all.into_iter().filter_map(|pid| kernel::survivor(pid, engines_pipes)).collect()
    }

    /// Whether freezing this group stops all of the tree. A process with the right to do so may have left the group.
    pub fn is_within(&self, tag: u64, cgroup: &Cgroup) -> bool {
        let leader = self.trees.get(&tag).and_then(|tree| tree.leader_runs.then_some(tree.leader));
        let (all, inside) =
            (with_descendants(self.adopted_with(Some(tag)).chain(leader).collect()), cgroup.freezable());
        all.into_iter().all(|pid| inside.contains(&pid.as_raw_pid()) || kernel::survivor(pid, &[]).is_none())
    }

    pub fn terminate(&self, tag: u64) {
        self.signal(tag, Signal::TERM);
    }

    /// A process may start another as it dies, so repeat this until the tree is gone.
    pub fn kill(&self, tag: u64) {
        self.signal(tag, Signal::KILL);
    }

    /// Kills the adopted processes that belong to no known tree, and gives whether there were any.
    pub fn kill_strays(&self) -> bool {
        let strays = with_descendants(self.adopted_with(None).collect());
        strays.into_iter().filter(|&pid| process::kill_process(pid, Signal::KILL).is_ok()).count() > 0
    }

    pub fn is_gone(&self, tag: u64) -> bool {
        !self.trees.get(&tag).is_some_and(|tree| tree.has_group) && self.adopted_with(Some(tag)).next().is_none()
    }

    pub fn forget(&mut self, tag: u64) {
        // A later tree's leader may have the same number by now.
        if let Some(tree) = self.trees.remove(&tag).filter(|tree| self.tags_by_leader.get(&tree.leader) == Some(&tag)) {
            self.tags_by_leader.remove(&tree.leader);
        }
    }

    fn adopted_with(&self, tag: Option<u64>) -> impl Iterator<Item = Pid> {
        self.adopted.iter().filter(move |(_, owner)| *owner == tag).map(|(pid, _)| *pid)
    }

    /// Each process gets the signal once: many take a second SIGTERM as an order to skip their clean-up.
    fn signal(&self, tag: u64, signal: Signal) {
        let Some(tree) = self.trees.get(&tag) else { return };
        let mut others =
            with_descendants(self.adopted_with(Some(tag)).chain(tree.leader_runs.then_some(tree.leader)).collect());
        others.retain(|&pid| process::getpgid(Some(pid)).is_ok_and(|group| group != tree.leader));
        // Any of them may have exited by now.
        let _ = tree.has_group.then(|| process::kill_process_group(tree.leader, signal));
        for pid in others {
            let _ = process::kill_process(pid, signal);
        }
    }
}

impl Drop for ProcessTrees {
    fn drop(&mut self) {
        if let Some(sweeper) = self.sweeper.filter(|&sweeper| process::kill_process(sweeper, Signal::KILL).is_ok()) {
            let _ = process::waitpid(Some(sweeper), WaitOptions::empty());
        }
    }
}

/// The processor time that a process and all below it have used.
pub fn tree_cpu_time(pid: u32) -> Duration {
    with_descendants(Pid::from_raw(pid as i32).into_iter().collect()).into_iter().filter_map(kernel::cpu_time).sum()
}

pub fn with_descendants(mut pids: Vec<Pid>) -> Vec<Pid> {
    let mut next = 0;
    while let Some(&pid) = pids.get(next) {
        pids.extend(kernel::children(pid));
        next += 1;
    }
    pids
}
