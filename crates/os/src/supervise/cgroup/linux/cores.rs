//! The cores that a host sets aside for an engine's commands.
//!
//! A quota alone lets a greedy engine spend its time on every core, which slowed a neighbour by half.

use crate::supervise::CORES_VARIABLE;
use rustix::thread::{CpuSet, sched_getaffinity};

/// The numbers of those that this thread may run on.
pub fn own_cores() -> Vec<usize> {
    let cores = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

/// This engine's, if it has that many.
pub fn given_cores(cpus: u64) -> Option<CpuSet> {
    let mut cores = CpuSet::new();
    for core in std::env::var(CORES_VARIABLE).ok()?.split(',') {
        cores.set(core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU)?);
    }
    (u64::from(cores.count()) >= cpus).then_some(cores)
}
