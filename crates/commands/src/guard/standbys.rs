//! While brief commands follow one another, the next one's process is made as soon as the last has left its cgroup.
//! See `journal/brief-commands.md`.

use offshoot_graph::Limits;
use offshoot_os::supervise::{Cgroup, Standby};
use std::time::Duration;

/// Each holds one of the threads that start commands.
const STANDBYS_MAX: usize = 8;
/// After a longer gap, what it saves no longer shows.
const WAIT_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Standbys(Vec<Waiting>);

struct Waiting {
    limits: Limits,
    cgroup: Cgroup,
    standby: Standby,
    /// `None` once it has been dismissed.
    until: Option<Duration>,
}

impl Standbys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= STANDBYS_MAX
    }

    pub fn add(&mut self, limits: Limits, cgroup: Cgroup, standby: Standby, now: Duration) {
        self.0.push(Waiting { limits, cgroup, standby, until: Some(now + WAIT_MAX) });
    }

    /// The oldest, which is the likeliest to be ready.
    pub fn take(&mut self, limits: Limits, suits: impl Fn(&Standby) -> bool) -> Option<(Cgroup, Standby)> {
        let at = self.0.iter().position(|it| it.limits == limits && it.until.is_some() && suits(&it.standby))?;
        let Waiting { cgroup, standby, .. } = self.0.remove(at);
        Some((cgroup, standby))
    }

    /// Dismisses those whose time is up, and gives the cgroups of those that have gone since. One that had died unasked may
    /// have been killed through its cgroup, which is then of no more use.
    pub fn review(&mut self, now: Duration) -> Vec<(Limits, Cgroup)> {
        self.0.retain(|it| it.until.is_none_or(|until| now < until) || it.standby.is_alive());
        let gone = self.0.extract_if(.., |it| it.until.is_none() && !it.standby.is_alive());
        let cgroups = gone.map(|it| (it.limits, it.cgroup)).collect();
        for waiting in &mut self.0 {
            waiting.until.take_if(|until| *until <= now).inspect(|_| waiting.standby.dismiss());
        }
        cgroups
    }
}
