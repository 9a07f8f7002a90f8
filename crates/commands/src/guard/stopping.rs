//! Asks a service to end. The later stages of its pipelines, like the `tee` of `server | tee log`, must outlast the earlier
//! ones. So they are left to end with their input, and are signalled only if they don't.

use offshoot_os::supervise::Survivor;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct LaterStages(BTreeSet<u32>);

fn is_fed(reader: &Survivor, all: &[Survivor]) -> bool {
    let feeds = |writer: &Survivor, pipe| writer.writes.contains(pipe) && !writer.reads.contains(pipe);
    reader.reads.iter().any(|pipe| all.iter().any(|writer| feeds(writer, pipe)))
}

impl LaterStages {
    pub fn among(all: &[Survivor]) -> Self {
        Self(all.iter().filter(|it| is_fed(it, all)).map(|it| it.pid).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those to signal at once.
    pub fn others(&self, all: &[Survivor]) -> Vec<u32> {
        all.iter().map(|it| it.pid).filter(|pid| !self.0.contains(pid)).collect()
    }

    /// Those that rest although their input has ended. Each is given once.
    pub fn take_idle(&mut self, all: &[Survivor]) -> Vec<u32> {
        let idle = all.iter().filter(|it| !is_fed(it, all) && !it.has_unread_input && !it.is_running);
        idle.map(|it| it.pid).filter(|pid| self.0.remove(pid)).collect()
    }
}
