//! Decides what becomes of the processes that a command leaves when its own exits.
//!
//! It is asked once no output that is read or kept could still be written. Most are then killed. One that reads a pipe, like
//! the `gzip` of `cmd > >(gzip > /elsewhere)`, must end by itself once its writers have gone.

use super::protocol::CutOff;
use crate::script::READER_NAME;
use offshoot_os::supervise::Survivor;
use std::collections::BTreeSet;
use std::time::Duration;

/// A process that has just been started may not have opened its pipe yet. So nothing is killed while any is running, for
/// at most this long.
const SETTLING_MAX: Duration = Duration::from_millis(500);

pub struct Leftovers {
    exited_at: Duration,
    grace: Duration,
    is_settled: bool,
    /// The readers, and what they started.
    spared: BTreeSet<u32>,
    /// When the others were first killed, which may have kept those from seeing their end.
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
        Self { exited_at, grace, is_settled: false, spared: BTreeSet::new(), cleared_at: None }
    }

    pub fn has_grace_left(&self, now: Duration) -> bool {
        now.saturating_sub(self.exited_at) < self.grace
    }

    /// In `survivors`, parents come before their children.
    pub fn judge(&mut self, now: Duration, survivors: &[Survivor]) -> Verdict {
        self.spared.retain(|&pid| survivors.iter().any(|survivor| survivor.pid == pid));
        for it in survivors {
            if it.name == READER_NAME || it.is_in_session && !it.reads.is_empty() || self.spared.contains(&it.parent) {
                self.spared.insert(it.pid);
            } else if !it.is_in_session && it.reads.is_empty() {
                // A daemon has its shell's session and input until it has started.
                self.spared.remove(&it.pid);
            }
        }
        self.is_settled |= now.saturating_sub(self.exited_at) >= SETTLING_MAX.min(self.grace)
            || !survivors.iter().any(|it| it.is_running);
        if !self.is_settled {
            return Verdict::Wait(Vec::new());
        }
        let (readers, others): (Vec<_>, Vec<_>) = survivors.iter().partition(|it| self.spared.contains(&it.pid));
        self.cleared_at = self.cleared_at.or((!others.is_empty()).then_some(now));
        match readers.last() {
            None => Verdict::Over,
            Some(_) if now < self.cleared_at.unwrap_or(self.exited_at).saturating_add(self.grace) => {
                Verdict::Wait(others.iter().map(|it| it.pid).collect())
            }
            Some(reader) => Verdict::CutOff(CutOff::Reader(reader.name.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Over, Wait};
    use super::*;

    const GRACE: Duration = Duration::from_secs(5);

    fn idle(pid: u32, reads: &[u64], writes: &[u64]) -> Survivor {
        let (reads, writes) = (reads.into(), writes.into());
        Survivor { pid, name: format!("p{pid}"), reads, writes, is_in_session: true, ..Survivor::default() }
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
    fn a_reader_gets_the_grace_once_its_writers_are_killed() {
        let survivors = [idle(1, &[], &[7]), idle(2, &[7], &[])];
        assert_eq!(verdicts(&survivors, [1000, 5999, 6000]), [Wait(vec![1]), Wait(vec![1]), cut_off("p2")]);
    }

    #[test]
    fn what_the_command_wrote_is_waited_for_to_the_last_stage() {
        let survivors =
            [idle(1, &[7], &[8]), Survivor { parent: 1, ..idle(3, &[], &[]) }, idle(4, &[], &[]), idle(2, &[8], &[])];
        assert_eq!(verdicts(&survivors, [0, 4999, 5000]), [Wait(vec![4]), Wait(vec![4]), cut_off("p2")]);
    }

    #[test]
    fn only_one_that_both_leaves_the_session_and_drops_its_pipe_stops_being_a_reader() {
        for (is_in_session, reads, verdict) in
            [(true, &[][..], Wait(vec![])), (false, &[7], Wait(vec![])), (false, &[], Over)]
        {
            let mut leftovers = Leftovers::new(Duration::ZERO, GRACE);
            assert_eq!(leftovers.judge(Duration::ZERO, &[idle(1, &[7], &[])]), Wait(vec![]));
            assert_eq!(leftovers.judge(Duration::ZERO, &[Survivor { is_in_session, ..idle(1, reads, &[]) }]), verdict);
        }
    }

    #[test]
    fn a_reader_that_has_left_the_session_is_a_daemon_unless_it_is_in_a_substitution() {
        let daemon = || Survivor { is_in_session: false, parent: 1, ..idle(2, &[7], &[]) };
        assert_eq!(verdicts(&[daemon()], [0]), [Over]);
        let wrapper = Survivor { name: READER_NAME.into(), ..idle(1, &[], &[]) };
        assert_eq!(verdicts(&[wrapper, daemon()], [0, 5000]), [Wait(vec![]), cut_off("p2")]);
    }
}
