//! One lease for each machine, so that a new root needn't wait out a lease that has run out in silence.
//!
//! - A machine that has roots puts a [`Pulse`] in the bucket every second.
//! - A root grants nothing beyond one lease after a pulse, and only once it has *then* found the run still its own.
//! - A new root fences the old one, and *then* lists the pulses of that one's machine.
//!
//! So the old root makes no use of a pulse that the listing lacks. If a replica had seen the listing's last one some time
//! ago, that much of the lease is over. Only lengths of time pass between machines. Pulses decide nothing else: the fence
//! still says who may acknowledge.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A pulse is removed only for a later one of its machine, or after this long. A root with a longer lease doesn't use them.
pub const PULSE_LIFE: Duration = Duration::from_secs(3600);
/// A shorter silence is only the gap between two pulses.
const SILENCE_MIN: Duration = Duration::from_secs(2);
/// A new root is told of the latest silences.
const SILENCES_MAX: usize = 128;

/// No pulse replaces another, since a write may land late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pulse {
    /// It stands for one clock, so it is new after a restart of the machine.
    pub machine: u64,
    /// By that clock, and no later than its write began. To other machines it is only a number that rises.
    pub time: Duration,
}

/// A machine's last pulse, as far as a replica knows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Silence {
    pub last: Pulse,
    /// It had been written by then, on the clock of whichever machine holds this.
    since: Duration,
}

impl Silence {
    /// For one that has come from another machine, whose clock showed `sent_at`. The time on the way isn't counted.
    pub fn received(self, sent_at: Duration, now: Duration) -> Self {
        Self { since: now.saturating_sub(sent_at.saturating_sub(self.since)), ..self }
    }

    /// `listed` must have been asked for after the fence. Gives the time from which the fenced root's last lease counts.
    pub fn confirm(&self, listed: impl IntoIterator<Item = Pulse>) -> Option<Duration> {
        let last = listed.into_iter().filter(|pulse| pulse.machine == self.last.machine).max();
        (last == Some(self.last)).then_some(self.since)
    }
}

/// When a replica first saw each pulse.
#[derive(Default)]
pub struct Sightings(BTreeMap<Pulse, Duration>);

impl Sightings {
    /// `now` is after the listing's answer. Gives those that are to be removed.
    pub fn note(&mut self, listed: impl IntoIterator<Item = Pulse>, now: Duration) -> Vec<Pulse> {
        self.0 = listed.into_iter().map(|pulse| (pulse, *self.0.get(&pulse).unwrap_or(&now))).collect();
        self.0.extract_if(.., |_, seen| *seen + PULSE_LIFE < now).map(|(pulse, _)| pulse).collect()
    }

    pub fn silences(&self, now: Duration) -> Vec<Silence> {
        let lasts = BTreeMap::from_iter(self.0.iter().map(|(&last, &since)| (last.machine, Silence { last, since })));
        let mut silences = Vec::from_iter(lasts.into_values().filter(|it| it.since + SILENCE_MIN <= now));
        silences.sort_by_key(|it| std::cmp::Reverse(it.since));
        silences.truncate(SILENCES_MAX);
        silences
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn at(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    fn pulse(machine: u64, seconds: u64) -> Pulse {
        Pulse { machine, time: at(seconds) }
    }

    #[test]
    fn a_silence_counts_from_the_first_sight_of_the_last_pulse_and_only_if_none_has_followed() {
        let mut sightings = Sightings::default();
        sightings.note([pulse(1, 900), pulse(2, 5)], at(20));
        sightings.note([pulse(1, 899), pulse(1, 900), pulse(2, 12)], at(27));
        let [silence] = sightings.silences(at(28))[..] else { panic!("only one machine is silent") };
        let silence = silence.received(at(28), at(508));
        assert_eq!(silence.confirm([pulse(1, 899), pulse(1, 900), pulse(2, 1000)]), Some(at(500)));
        assert_eq!(silence.confirm([pulse(1, 900), pulse(1, 901)]), None);
        assert_eq!(silence.confirm([]), None);
    }

    #[test]
    fn a_pulse_stays_for_its_whole_life() {
        let mut sightings = Sightings::default();
        assert_eq!(sightings.note([pulse(1, 1)], at(1)), []);
        assert_eq!(sightings.note([pulse(1, 1), pulse(2, 1)], at(1) + PULSE_LIFE), []);
        assert_eq!(sightings.note([pulse(1, 1), pulse(2, 1)], at(2) + PULSE_LIFE), [pulse(1, 1)]);
    }
}
