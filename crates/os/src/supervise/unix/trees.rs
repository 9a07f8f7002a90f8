//! Every process that a command starts, known by the command's tag.
//!
//! A command leads a session and a process group. What leaves the group is found through its parent while that lives,
//! and on Linux afterwards too, because this process adopts it.

use super::{kernel, line};
use crate::supervise::cgroup::{Birth, Spawners, WaitingChild, Witnesses};
use crate::supervise::container::spawn_inside;
use crate::supervise::{Cgroup, Entrance, StandardEnds, Starting, Survivor, start_in_namespace};
use rustix::process::{self, Pid, Signal, WaitOptions};
use std::collections::{HashMap, HashSet};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

pub use kernel::kill_tagged;

/// How often a list of processes is made again because it changed meanwhile.
const LOOKS_MAX: usize = 16;

/// One for a process. It reaps all of that process's children.
pub struct ProcessTrees {
    trees: HashMap<u64, Tree>,
    tags_by_leader: HashMap<Pid, u64>,
    /// As of the last survey, with each one's tag if it still has that of a tree.
    adopted: Vec<(Pid, Option<u64>)>,
    /// The sandboxes' first processes whose children that survey could not list.
    restless: Vec<Pid>,
    sweeper: Option<Pid>,
    witnesses: Witnesses,
    spawners: Spawners,
    unborn: Vec<Unborn>,
    orphanage: kernel::Orphanage,
}

/// A tree whose first process another thread is starting.
struct Unborn {
    tag: u64,
    birth: Birth,
    tripwire: kernel::Tripwire,
    _lent: Vec<std::os::fd::OwnedFd>,
}

/// The first process of a tree whose command isn't known yet. It has its cgroup and its session, and dies with this process.
pub struct Standby {
    child: WaitingChild,
    tripwire: kernel::Tripwire,
}

impl Standby {
    /// For a command with this many arguments, and no namespace to enter.
    pub fn could_run(&self, arguments: usize) -> bool {
        self.child.could_run(arguments)
    }

    pub fn is_alive(&self) -> bool {
        self.child.living().is_some()
    }

    pub fn dismiss(&self) {
        self.child.kill();
    }
}

/// For a tree's first process, before its exec.
fn setting_apart(tripwire: &kernel::Tripwire) -> impl Fn() -> io::Result<()> + Send + Sync + use<> {
    let arm = tripwire.arming();
    move || Ok(process::setsid().map(&arm)?)
}

fn tagging(tag: u64) -> impl Fn() -> io::Result<()> + Send + Sync {
    move || {
        kernel::set_own_tag(tag);
        Ok(())
    }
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
        let (trees, tags_by_leader, adopted, spawners, unborn) = Default::default();
        Ok(Self {
            trees,
            tags_by_leader,
            adopted,
            restless: Vec::new(),
            sweeper: None,
            witnesses: Witnesses::default(),
            spawners,
            unborn,
            orphanage: kernel::Orphanage::open()?,
        })
    }

    /// The tag must be below 2^63, and unlikely to be in use elsewhere on the machine. All tags must have the same high
    /// half. The command has a folder, and inherits no variables.
    pub fn spawn(
        &mut self,
        tag: u64,
        (mut command, ends): (Command, StandardEnds),
        cgroup: &Cgroup,
        mount_namespace: Option<&str>,
        entrance: Option<Entrance>,
    ) -> io::Result<Starting> {
        self.start_sweeper(tag);
        let tripwire = kernel::Tripwire::new()?;
        let (set_apart, take_tag) = (setting_apart(&tripwire), tagging(tag));
        if let (None, None) = (mount_namespace, entrance)
            && let Some(spawner) = cgroup.spawner(&command, &mut self.spawners)
        {
            let (birth, starting, _lent) = cgroup.spawn_by(&spawner, &command, ends, set_apart, take_tag)?;
            self.unborn.push(Unborn { tag, birth, tripwire, _lent });
            return Ok(starting);
        }
        // No other child may inherit a pipe whose closing tells of this one's exec.
        self.unborn.iter().for_each(|other| _ = other.birth.wait());
        ends.give_to(&mut command);
        mount_namespace.map_or(Ok(()), |namespace| start_in_namespace(&mut command, namespace))?;
        let spawn = |mut command: Command| {
            // SAFETY: the closures only make system calls, and allocate nothing.
            unsafe { command.pre_exec(set_apart).pre_exec(take_tag) };
            cgroup.spawn(command, &mut self.spawners)
        };
        let (leader, starting) =
            if let Some(entrance) = entrance { spawn_inside(command, entrance, spawn) } else { spawn(command) }?;
        let adopter = entrance.filter(|it| it.is_sandbox).and_then(|it| Pid::from_raw(it.keeper as i32));
        self.add(tag, leader, adopter, tripwire);
        Ok(starting)
    }

    fn start_sweeper(&mut self, tag: u64) {
        let low_half = u64::from(u32::MAX);
        self.sweeper = self.sweeper.or_else(|| kernel::start_sweeper(tag & !low_half..=tag | low_half));
    }

    /// Sees to it that the cgroup has an idle process, where the system can. That is no part of the tree, and is best there first.
    pub fn add_witness(&mut self, tag: u64, cgroup: &mut Cgroup) {
        self.start_sweeper(tag);
        self.witnesses.add_to(cgroup);
    }

    /// `None` where the system can't, or is short of something.
    pub fn stand_by(&mut self, cgroup: &Cgroup) -> Option<Standby> {
        let tripwire = kernel::Tripwire::new().ok()?;
        Some(Standby { child: cgroup.spawn_waiting(&mut self.spawners, setting_apart(&tripwire))?, tripwire })
    }

    /// As [`Self::spawn`], which has been called before.
    pub fn spawn_as(
        &mut self,
        standby: Standby,
        tag: u64,
        (command, ends): (Command, StandardEnds),
    ) -> io::Result<Starting> {
        let (leader, starting) = standby.child.run(&command, ends, tagging(tag))?;
        self.add(tag, leader, None, standby.tripwire);
        Ok(starting)
    }

    fn add(&mut self, tag: u64, leader: Pid, adopter: Option<Pid>, _tripwire: kernel::Tripwire) {
        self.trees.insert(tag, Tree { leader, adopter, leader_runs: true, has_group: true, _tripwire });
        self.tags_by_leader.insert(leader, tag);
    }

    /// Adds the trees whose first processes exist by now, and waits for that of `awaited`.
    fn note_births(&mut self, awaited: Option<u64>) {
        let born = Vec::from_iter(self.unborn.extract_if(.., |it| Some(it.tag) == awaited || !it.birth.is_due()));
        for Unborn { tag, birth, tripwire, _lent } in born {
            if let Some(leader) = birth.wait() {
                self.add(tag, leader, None, tripwire);
            }
        }
    }

    /// The id of its first process.
    pub fn leader(&mut self, tag: u64) -> Option<u32> {
        self.note_births(Some(tag));
        self.trees.get(&tag).map(|tree| tree.leader.as_raw_pid() as u32)
    }

    /// The trees whose first process has exited since the last call, with its status, which is 128 + N after signal N, and
    /// whether a SIGKILL that may be another's ended it.
    pub fn reap(&mut self) -> Vec<(u64, i64, bool)> {
        let mut exited = Vec::new();
        // Asking the kernel waits behind every fork on the machine, and the guard wakes for each piece of output.
        let is_due = line::take_child_signal();
        while is_due && let Some((pid, status, is_killed)) = kernel::reap_one() {
            self.note_births(None);
            self.sweeper.take_if(|sweeper| *sweeper == pid);
            self.witnesses.note_reaped(pid);
            if let Some(&tag) = self.tags_by_leader.get(&pid)
                && let Some(tree) = self.trees.get_mut(&tag).filter(|tree| tree.leader_runs)
            {
                tree.leader_runs = false;
                let code = status.terminating_signal().map(|signal| 128 + signal).or(status.exit_status());
                exited.push((tag, code.unwrap_or(128).into(), is_killed));
            }
        }
        exited
    }

    /// Finds the processes whose parents have gone. The methods below go by it, so call it after each `reap`.
    pub fn survey(&mut self) {
        for tree in self.trees.values_mut().filter(|tree| !tree.leader_runs && tree.has_group) {
            tree.has_group = process::test_kill_process_group(tree.leader).is_ok();
        }
        let orphans = self.orphanage.children();
        self.note_births(None);
        let orphans = orphans.into_iter().filter(|pid| Some(*pid) != self.sweeper && !self.witnesses.has(*pid));
        let tag_of = |pid| {
            let by_session = process::getsid(Some(pid)).ok().and_then(|leader| self.tags_by_leader.get(&leader));
            by_session.copied().or_else(|| kernel::tag(pid).filter(|tag| self.trees.contains_key(tag)))
        };
        self.adopted =
            orphans.filter(|pid| !self.tags_by_leader.contains_key(pid)).map(|pid| (pid, tag_of(pid))).collect();
        // One with no tag ends with its sandbox. It may also be the child of a stranger that has got a dead adopter's id.
        let adopters = HashSet::<Pid>::from_iter(self.trees.values().filter_map(|tree| tree.adopter));
        self.restless.clear();
        for adopter in adopters {
            // It reaps while its children are listed, which can hide any of them.
            let steady = (0..LOOKS_MAX).find_map(|_| {
                let children = kernel::children(adopter);
                let tagged = Vec::from_iter(children.iter().filter_map(|&pid| Some((pid, Some(tag_of(pid)?)))));
                (children == kernel::children(adopter)).then_some(tagged)
            });
            self.restless.extend(steady.is_none().then_some(adopter));
            self.adopted.extend(steady.into_iter().flatten());
        }
    }

    /// The living processes of a tree, with parents before their children. `None` if they change too fast to be listed.
    ///
    /// A walk misses a process whose parent exits meanwhile. That one is adopted, so a walk counts only if none was.
    pub fn survivors(&mut self, tag: u64, engines_pipes: &[u64]) -> Option<Vec<Survivor>> {
        let Some(&Tree { leader, leader_runs, adopter, .. }) = self.trees.get(&tag) else { return Some(Vec::new()) };
        let roots = |trees: &Self| {
            let is_listed = adopter.is_none_or(|adopter| !trees.restless.contains(&adopter));
            is_listed.then(|| Vec::from_iter(trees.adopted_with(Some(tag)).chain(leader_runs.then_some(leader))))
        };
        for _ in 0..LOOKS_MAX {
            let before = roots(self)?;
            let all = with_descendants(before.clone()).into_iter();
            let living = all.filter_map(|pid| kernel::survivor(pid, leader, engines_pipes)).collect();
            if !before.is_empty() {
                self.survey();
            }
            if roots(self)? == before {
                return Some(living);
            }
        }
        None
    }

    /// Whether freezing this group stops all of the tree. A process with the right to do so may have left the group.
    pub fn is_within(&self, tag: u64, cgroup: &Cgroup) -> bool {
        let leader = self.trees.get(&tag).and_then(|tree| tree.leader_runs.then_some(tree.leader));
        let (all, inside) =
            (with_descendants(self.adopted_with(Some(tag)).chain(leader).collect()), cgroup.freezable());
        all.into_iter().all(|pid| inside.contains(&pid.as_raw_pid()) || kernel::survivor(pid, pid, &[]).is_none())
    }

    pub fn terminate(&mut self, tag: u64) {
        self.signal(tag, Signal::TERM);
    }

    /// A process may start another as it dies, so repeat this until the tree is gone.
    pub fn kill(&mut self, tag: u64) {
        self.signal(tag, Signal::KILL);
    }

    /// Kills the adopted processes that belong to no known tree, and gives whether there were any.
    pub fn kill_strays(&self) -> bool {
        let strays = with_descendants(self.adopted_with(None).collect());
        strays.into_iter().filter(|&pid| process::kill_process(pid, Signal::KILL).is_ok()).count() > 0
    }

    /// Names a process of the tree that this one may not signal.
    pub fn unkillable(&self, tag: u64) -> Option<String> {
        let leader = self.trees.get(&tag).and_then(|tree| tree.leader_runs.then_some(tree.leader));
        let mut all = with_descendants(self.adopted_with(Some(tag)).chain(leader).collect()).into_iter();
        let pid = all.find(|&pid| process::test_kill_process(pid) == Err(rustix::io::Errno::PERM))?.as_raw_pid();
        let name = std::fs::read_to_string(format!("/proc/{pid}/comm"));
        Some(name.map_or_else(|_| format!("process {pid}"), |name| format!("process {pid} ({})", name.trim_end())))
    }

    pub fn is_gone(&self, tag: u64) -> bool {
        self.unborn.iter().all(|it| it.tag != tag)
            && !self.trees.get(&tag).is_some_and(|tree| tree.has_group)
            && self.adopted_with(Some(tag)).next().is_none()
    }

    pub fn forget(&mut self, tag: u64) {
        self.note_births(Some(tag));
        // A later tree's leader may have the same number by now.
        if let Some(tree) = self.trees.remove(&tag).filter(|tree| self.tags_by_leader.get(&tree.leader) == Some(&tag)) {
            self.tags_by_leader.remove(&tree.leader);
        }
    }

    fn adopted_with(&self, tag: Option<u64>) -> impl Iterator<Item = Pid> {
        self.adopted.iter().filter(move |(_, owner)| *owner == tag).map(|(pid, _)| *pid)
    }

    /// Each process gets the signal once: many take a second SIGTERM as an order to skip their clean-up.
    fn signal(&mut self, tag: u64, signal: Signal) {
        self.note_births(Some(tag));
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
