//! A planted load, which is there whatever other tests do, and takes only a few cores from them.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::process::{Child, Command};

/// While it lasts, all that this thread starts runs on a few cores, beside processes that spin.
pub struct Crowd {
    all_cores: CpuSet,
    spinners: Vec<Child>,
}

impl Crowd {
    pub fn new(cores: usize, spinners: usize) -> Self {
        let (all_cores, mut few) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        // Any will do, and two crowds should seldom meet.
        let allowed = (0..CpuSet::MAX_CPU).filter(|&core| all_cores.is_set(core));
        fastrand::choose_multiple(allowed, cores).into_iter().for_each(|core| few.set(core));
        sched_setaffinity(None, &few).unwrap();
        // Linux may share a core equally between sessions, so each has its own. None outlives the tests' process.
        let spin = |_| Command::new("setsid").args(["sh", "-c", "while kill -0 $PPID; do :; done"]).spawn().unwrap();
        Self { all_cores, spinners: (0..spinners).map(spin).collect() }
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.spinners.iter_mut().for_each(|spinner| _ = spinner.kill().and_then(|()| spinner.wait()));
        _ = sched_setaffinity(None, &self.all_cores);
    }
}
