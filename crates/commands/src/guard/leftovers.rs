//! Decides what becomes of the processes that a command leaves when its own exits.
//!
//! Most are daemons, and are killed. One that reads a pipe, like the `gzip` of `cmd > >(gzip > out)`, may still be
//! writing the command's result, so it is given time to finish.

use super::protocol::CutOff;
use crate::script::READER_NAME;
use offshoot_os::supervise::Survivor;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A process that has just been started may not have opened its pipe yet. So nothing is killed while any is running, for
/// at most this long.
const SETTLING_MAX: Duration = Duration::from_millis(500);
/// A process that has done nothing for this long isn't at work.
const QUIET_MIN: Duration = Duration::from_millis(250);

pub struct Leftovers {
    exited_at: Duration,
    grace: Duration,
    is_settled: bool,
    /// Those that read a pipe, and what they started. The value says whether no daemon writes to that pipe, so that all
    /// that it will get is the command's.
    spared: BTreeMap<u32, bool>,
    /// When one of those was last seen at work.
    active_at: Duration,
    cpu_time: Duration,
    /// When the daemons among those were killed, which may have kept a `>(...)` from seeing its end.
    cleared_at: Option<Duration>,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Kill these, and look again soon.
    Wait(Vec<u32>),
    /// Kill all that is left.
    Over,
    /// Likewise, but this program hadn't finished.
    CutOff(CutOff),
}

impl Leftovers {
    pub fn new(exited_at: Duration, grace: Duration) -> Self {
        let (spared, cpu_time) = (BTreeMap::new(), Duration::ZERO);
        Self { exited_at, grace, is_settled: false, spared, active_at: exited_at, cpu_time, cleared_at: None }
    }

    pub fn has_grace_left(&self, now: Duration) -> bool {
        now.saturating_sub(self.exited_at) < self.grace
    }

    /// In `survivors`, parents come before their children.
    pub fn judge(&mut self, now: Duration, survivors: &[Survivor]) -> Verdict {
        let waited = now.saturating_sub(self.exited_at);
        self.spared.retain(|&pid, _| survivors.iter().any(|survivor| survivor.pid == pid));
        if !self.is_settled {
            self.spare_readers(survivors);
            self.is_settled = waited >= SETTLING_MAX.min(self.grace) || !survivors.iter().any(|it| it.is_running);
        }
        self.spared.extend(survivors.iter().filter(|it| it.name == READER_NAME).map(|it| (it.pid, true)));
        self.spare_children(survivors);
        let (spared, daemons): (Vec<_>, Vec<_>) = survivors.iter().partition(|it| self.spared.contains_key(&it.pid));
        let cpu_time = spared.iter().map(|survivor| survivor.cpu_time).sum();
        if std::mem::replace(&mut self.cpu_time, cpu_time) != cpu_time || spared.iter().any(|it| it.is_running) {
            self.active_at = now;
        }
        let is_active = now.saturating_sub(self.active_at) < QUIET_MIN;
        let is_owed = |survivor: &Survivor| self.spared[&survivor.pid];
        if !self.is_settled {
            Verdict::Wait(Vec::new())
        } else if spared.is_empty() || !(is_active || spared.iter().any(|it| is_owed(it))) {
            Verdict::Over
        } else if waited < self.grace {
            Verdict::Wait(daemons.iter().map(|daemon| daemon.pid).collect())
        } else {
            let unfinished = spared.iter().rfind(|it| is_active || (is_owed(it) && it.has_unread_input));
            match unfinished.filter(|_| self.cleared_at.is_none()) {
                Some(survivor) => Verdict::CutOff(CutOff::Reader(survivor.name.clone())),
                None => self.judge_idle(now, survivors),
            }
        }
    }

    /// One that is idle after its grace is taken for a daemon, if it has left the session and isn't in a script's `>(...)`.
    fn judge_idle(&mut self, now: Duration, survivors: &[Survivor]) -> Verdict {
        let mut readers = BTreeSet::new();
        let (inside, daemons): (Vec<_>, Vec<_>) = survivors
            .iter()
            .partition(|it| (it.name == READER_NAME || readers.contains(&it.parent)) && readers.insert(it.pid));
        self.cleared_at = self.cleared_at.or((!daemons.is_empty()).then_some(now));
        match inside.last() {
            None => {
                let reader = survivors.iter().rfind(|it| it.is_in_session && self.spared.get(&it.pid) == Some(&true));
                reader.map_or(Verdict::Over, |reader| Verdict::CutOff(CutOff::Reader(reader.name.clone())))
            }
            Some(_) if self.cleared_at.is_some_and(|at| now < at + self.grace) => {
                Verdict::Wait(daemons.iter().map(|daemon| daemon.pid).collect())
            }
            Some(reader) => Verdict::CutOff(CutOff::Reader(reader.name.clone())),
        }
    }

    fn spare_readers(&mut self, survivors: &[Survivor]) {
        let readers = || survivors.iter().filter(|survivor| !survivor.reads.is_empty());
        readers().for_each(|reader| _ = self.spared.entry(reader.pid).or_insert(false));
        // Each round reaches one more stage of a pipeline.
        loop {
            self.spare_children(survivors);
            let daemons = || survivors.iter().filter(|it| self.spared.get(&it.pid) != Some(&true));
            let fed: BTreeSet<_> = daemons().flat_map(|daemon| &daemon.writes).collect();
            let owed = daemons().filter(|it| it.reads.iter().any(|pipe| !fed.contains(pipe)));
            let owed: Vec<_> = owed.map(|reader| (reader.pid, true)).collect();
            if owed.is_empty() {
                return;
            }
            self.spared.extend(owed);
        }
    }

    fn spare_children(&mut self, survivors: &[Survivor]) {
        for survivor in survivors {
            if let Some(&is_owed) = self.spared.get(&survivor.parent) {
                *self.spared.entry(survivor.pid).or_default() |= is_owed;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Over, Wait};
    use super::*;

    const GRACE: Duration = Duration::from_secs(5);

    fn idle(pid: u32, reads: &[u64], writes: &[u64]) -> Survivor {
        Survivor { pid, name: format!("p{pid}"), reads: reads.into(), writes: writes.into(), ..Survivor::default() }
    }

    fn cut_off(reader: &str) -> Verdict {
        Verdict::CutOff(CutOff::Reader(reader.into()))
    }

    fn verdicts<const N: usize>(survivors: &[Survivor], milliseconds: [u64; N]) -> [Verdict; N] {
        let mut leftovers = Leftovers::new(Duration::ZERO, GRACE);
        milliseconds.map(|now| leftovers.judge(Duration::from_millis(now), survivors))
    }

    #[test]
    fn a_daemon_is_killed_as_soon_as_it_has_settled() {
        assert_eq!(verdicts(&[idle(1, &[], &[])], [0]), [Over]);
        assert_eq!(verdicts(&[Survivor { is_running: true, ..idle(1, &[], &[]) }], [0, 500]), [Wait(vec![]), Over]);
    }

    #[test]
    fn a_pipeline_that_only_daemons_feed_is_not_waited_for() {
        assert_eq!(verdicts(&[idle(1, &[], &[7]), idle(2, &[7], &[])], [0, 250]), [Wait(vec![1]), Over]);
    }

    #[test]
    fn what_the_command_wrote_is_waited_for_to_the_last_stage() {
        let last = Survivor { has_unread_input: true, ..idle(2, &[8], &[]) };
        let survivors = [last, idle(1, &[7], &[8]), Survivor { parent: 1, ..idle(3, &[], &[]) }, idle(4, &[], &[])];
        assert_eq!(verdicts(&survivors, [0, 4999, 5000]), [Wait(vec![4]), Wait(vec![4]), cut_off("p2")]);
    }

    #[test]
    fn a_reader_fails_the_command_if_it_is_still_at_work_or_in_the_session() {
        let waiting = Survivor { is_in_session: true, ..idle(1, &[7], &[]) };
        assert_eq!(verdicts(&[waiting], [0, 5000]), [Wait(vec![]), cut_off("p1")]);
        assert_eq!(verdicts(&[idle(1, &[7], &[])], [0, 5000]), [Wait(vec![]), Over]);
        let busy = Survivor { is_running: true, ..idle(1, &[7], &[]) };
        assert_eq!(verdicts(&[busy], [0, 5000]), [Wait(vec![]), cut_off("p1")]);
    }
}
