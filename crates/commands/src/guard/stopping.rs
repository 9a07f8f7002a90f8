//! Asks a service to end. The later stages of its pipelines, like the `tee` of `server | tee log`, must outlast the earlier
//! ones. So they are left to end with their input, and are signalled only if they don't.

use offshoot_os::supervise::Survivor;
use std::collections::BTreeSet;
use std::time::Duration;

const LOOK_PERIOD: Duration = Duration::from_millis(50);

/// Counts a service's grace as a `timeout` is counted: while an output is full, only its processor time does.
pub struct GraceClock {
    looked_at: Duration,
    cpu_time: Duration,
}

impl GraceClock {
    pub fn start(now: Duration, all: &[Survivor]) -> Self {
        Self { looked_at: now, cpu_time: all.iter().map(|it| it.cpu_time).sum() }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.looked_at + LOOK_PERIOD
    }

    /// Gives the time since the last look that doesn't count.
    pub fn look(&mut self, now: Duration, all: &[Survivor]) -> Duration {
        let last = std::mem::replace(self, Self::start(now, all));
        let idle = (now - last.looked_at).saturating_sub(self.cpu_time.saturating_sub(last.cpu_time));
        if all.iter().any(|it| !it.full_outputs.is_empty()) { idle } else { Duration::ZERO }
    }
}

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
