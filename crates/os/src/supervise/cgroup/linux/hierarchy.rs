//! Where this process may make cgroups.

use super::{Allotment, set, text};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Version 2 gives controllers only to the children of a group that has no process. So a host and its engines live in a
/// child of this name, and their commands' groups are beside it.
const OWN_LEAF: &str = "offshoot-host";
pub const LIMITING: [&str; 3] = ["cpu", "memory", "pids"];
const USED_IN_V1: [&str; 5] = ["cpu", "memory", "pids", "cpuacct", "freezer"];

#[derive(Clone, Debug, PartialEq)]
pub struct Hierarchy {
    /// This process's own group.
    pub base: PathBuf,
    /// Version 2, where any group counts processor time and can be frozen or killed.
    pub is_unified: bool,
    pub controllers: Vec<&'static str>,
}

impl Hierarchy {
    /// The unified one is first, and then the freezer of version 1, whose processes die only once it lets them go.
    pub fn all() -> io::Result<Vec<Self>> {
        let read = |path| match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
            read => read.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()),
        };
        let mut all = parse(&read("/proc/self/cgroup")?, &read("/proc/self/mountinfo")?);
        for unified in all.iter_mut().filter(|it| it.is_unified) {
            unified.controllers = among(&LIMITING, &text(&unified.base, "cgroup.subtree_control"));
        }
        Ok(all)
    }

    pub fn has(&self, controller: &str) -> bool {
        self.controllers.contains(&controller)
    }
}

fn among(wanted: &[&'static str], list: &str) -> Vec<&'static str> {
    wanted.iter().copied().filter(|name| list.split([',', ' ', '\n']).any(|listed| listed == *name)).collect()
}

fn parse(groups: &str, mounts: &str) -> Vec<Hierarchy> {
    let locate = |line: &str| {
        let (names, group) = line.split_once(':')?.1.split_once(':')?;
        let (is_unified, controllers, group) = (names.is_empty(), among(&USED_IN_V1, names), Path::new(group));
        let group = group.parent().filter(|_| is_unified && group.ends_with(OWN_LEAF)).unwrap_or(group);
        // A later mount may cover an earlier one.
        let base = mounts.lines().rev().find_map(|mount| {
            let (place, system) = mount.split_once(" - ")?;
            let is_its = match system.split(' ').collect::<Vec<_>>()[..] {
                ["cgroup2", ..] => is_unified,
                ["cgroup", _, options] => !among(&controllers, options).is_empty(),
                _ => false,
            };
            let mut place = place.split(' ').skip(3).filter(|_| is_its);
            let below = group.strip_prefix(place.next()?).ok().filter(|below| !below.starts_with(".."))?;
            Some(Path::new(place.next()?).join(below))
        })?;
        Some(Hierarchy { base, is_unified, controllers })
    };
    let mut all: Vec<_> = groups.lines().filter_map(locate).collect();
    all.sort_by_key(|it| (!it.is_unified, !it.freezes()));
    all
}

pub fn pass_down(group: &Path, controllers: &[&str]) -> io::Result<()> {
    set(group, "cgroup.subtree_control", controllers.iter().map(|name| format!("+{name} ")).collect::<String>())
}

/// Lets the processes that this one starts hold their commands to limits. Gives the controllers that they still lack.
pub fn prepare_cgroups() -> Vec<&'static str> {
    for unified in Hierarchy::all().iter().flatten().filter(|it| it.is_unified) {
        _ = vacate(&unified.base);
    }
    let trial = Allotment::create(crate::now().subsec_nanos().into(), Some(1), Some(1 << 30));
    LIMITING.into_iter().filter(|name| !trial.as_ref().is_ok_and(|trial| trial.has(name))).collect()
}

/// It leaves alone a group that it shares with other programs.
fn vacate(base: &Path) -> io::Result<()> {
    let (offered, leaf) = (among(&LIMITING, &text(base, "cgroup.controllers")), base.join(OWN_LEAF));
    let is_top = !base.join("cgroup.type").exists();
    let is_alone = || text(base, "cgroup.procs").lines().all(|pid| pid.parse() == Ok(std::process::id()));
    if offered.is_empty() || !(is_top || is_alone()) {
        return Ok(());
    }
    fs::create_dir_all(&leaf)?;
    set(&leaf, "cgroup.procs", 0)?;
    pass_down(base, &offered)?;
    // Engines must renew their leases, however busy their commands are.
    set(&leaf, "cpu.weight", super::allotment::WEIGHT_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bases(groups: &str, mounts: &str) -> Vec<PathBuf> {
        parse(groups, mounts).into_iter().map(|it| it.base).collect()
    }

    #[test]
    fn finds_its_own_group_in_each_hierarchy_that_it_uses() {
        let mounts = "1 0 0:1 /box /cg/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n\
                      2 0 0:2 / /cg/cpuset rw - cgroup cgroup rw,cpuset\n\
                      3 0 0:3 / /cg/unified rw shared:4 - cgroup2 cgroup2 rw\n";
        let found = bases("3:cpuset:/\n2:cpu,cpuacct:/box/a\n1:memory:/\n0::/b\n", mounts);
        assert_eq!(found, [Path::new("/cg/unified/b"), Path::new("/cg/cpu,cpuacct/a")]);
        assert_eq!(bases("0::/host.service/offshoot-host\n", mounts), [Path::new("/cg/unified/host.service")]);
        assert!(bases("2:cpu,cpuacct:/other\n0::/../outside\n", mounts).is_empty());
    }
}
