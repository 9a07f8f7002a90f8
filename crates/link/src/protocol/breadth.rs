//! How many bulk pipes a session uses.
//!
//! One connection may be held back by its window, by the core that serves it, or by a cloud's cap on each. If it is the
//! link that is full, more only cost CPU, and later messages share it with the earlier ones that their reader waits for.
//! Nothing tells which it is, so more pipes are tried, and kept only if they carry more. See `journal/capped-connections.md`.

use std::time::{Duration, Instant};

/// Each pipe may take a thread at both ends. These fill 40 Gbit/s, at the 5 that clouds allow a connection.
pub const BULK_PIPES_MAX: usize = 8;
/// This many need no trial where there is no link to fill, or where rates take long to settle.
const UNTRIED_PIPES_MAX: usize = 3;
const SAMPLE: Duration = Duration::from_millis(20);
/// Pipes are behind if they had something to write for this share of a sample.
const BEHIND_SHARE: f64 = 0.75;
/// No cap is as low as this. A slower pipe shares a link, where more would only take from other senders.
const TRIED_BYTES_A_SECOND_MIN: f64 = 200e6;
const GAIN_MIN: f64 = 1.15;
/// After a trial that gained nothing. It doubles each time.
const REST_MIN: Duration = Duration::from_millis(250);
const REST_MAX: Duration = Duration::from_secs(16);

/// What is known of the way to the peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    SameMachine,
    Near,
    Far,
    /// Control messages have lately been held up on it.
    Strained,
}

#[derive(Clone, Copy)]
struct Sample {
    since: Instant,
    written_bytes: usize,
    /// Summed over the pipes.
    busy: Duration,
}

/// What to go back to, and what that carried.
#[derive(Clone, Copy)]
struct Trial {
    pipes: usize,
    bytes_a_second: f64,
}

pub struct Breadth {
    pipes: usize,
    /// How many have had something to write, and since when.
    busy: (usize, Instant),
    sample: Option<Sample>,
    trial: Option<Trial>,
    rest: Duration,
    rests_until: Instant,
}

impl Breadth {
    pub fn new(now: Instant) -> Breadth {
        Breadth { pipes: 1, busy: (0, now), sample: None, trial: None, rest: REST_MIN, rests_until: now }
    }

    pub fn pipes(&self) -> usize {
        self.pipes
    }

    /// Call it whenever a bulk pipe has been given a message, or has written.
    pub fn note(&mut self, now: Instant, busy_pipes: usize, written_bytes: usize) {
        let (before, since) = std::mem::replace(&mut self.busy, (busy_pipes, now));
        if let Some(sample) = &mut self.sample {
            sample.busy += now.saturating_duration_since(since) * before as u32;
            sample.written_bytes += written_bytes;
        }
    }

    /// Call it after [`Self::note`] for each large message. Says whether its pipes should be connected now.
    pub fn review(&mut self, now: Instant, way: Way, connected_pipes: usize) -> bool {
        // Only those that could carry something are judged.
        if connected_pipes == 0 || (self.trial.is_some() && connected_pipes < self.pipes && now < self.rests_until) {
            self.sample = None;
            return false;
        }
        let fresh = Sample { since: now, written_bytes: 0, busy: Duration::ZERO };
        let sample = *self.sample.get_or_insert(fresh);
        if now < sample.since + SAMPLE {
            return false;
        }
        self.sample = Some(fresh);
        let time = now - sample.since;
        let bytes_a_second = sample.written_bytes as f64 / time.as_secs_f64();
        if let Some(trial) = self.trial.take() {
            if bytes_a_second < trial.bytes_a_second * GAIN_MIN {
                (self.pipes, self.rests_until, self.rest) = (trial.pipes, now + self.rest, REST_MAX.min(self.rest * 2));
                return false;
            }
            (self.rests_until, self.rest) = (now, REST_MIN);
        }
        if way == Way::Strained || sample.busy < time.mul_f64(connected_pipes as f64 * BEHIND_SHARE) {
            return false;
        }
        let is_fast = bytes_a_second >= TRIED_BYTES_A_SECOND_MIN * self.pipes as f64;
        if connected_pipes < self.pipes {
            return true;
        } else if way != Way::Near && self.pipes < x!("X_PIPES", 3) {
            self.pipes += 1;
        } else if way != Way::SameMachine && is_fast && self.pipes < x!("X_TRIED", 8) && now >= self.rests_until {
            self.trial = Some(Trial { pipes: self.pipes, bytes_a_second });
            (self.pipes, self.rests_until) = (BULK_PIPES_MAX.min(self.pipes * 2), now + REST_MIN);
        } else {
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GBIT: f64 = 125e6;
    const TICK: Duration = Duration::from_millis(1);

    /// Ten seconds of a sender that makes `made` Gbit/s. Gives its pipes at the end, and the share of the time that it had
    /// those. Only `reachable` of them ever connect, and each takes 5 ms.
    fn settle(way: Way, [made, each, link]: [f64; 3], reachable: usize) -> (usize, f64) {
        let mut now = Instant::now();
        let (mut breadth, mut connected, mut connected_at, mut history) = (Breadth::new(now), 1, None, Vec::new());
        for _ in 0..10_000 {
            now += TICK;
            if connected_at.take_if(|at| *at <= now).is_some() {
                connected = breadth.pipes().min(reachable).max(connected);
            }
            let used = connected.min(breadth.pipes());
            let room = link.min(each * used as f64);
            let busy = if made >= room { used } else { (made / each) as usize };
            breadth.note(now, busy, (made.min(room) * GBIT * TICK.as_secs_f64()) as usize);
            if breadth.review(now, way, used) {
                connected_at = Some(now + TICK * 5);
            }
            history.push(breadth.pipes());
        }
        (breadth.pipes(), history.iter().filter(|&&it| it == breadth.pipes()).count() as f64 / history.len() as f64)
    }

    #[test]
    fn pipes_are_added_only_while_they_carry_more() {
        for (way, rates, pipes) in [
            (Way::Near, [99.0, 5.0, 25.0], 8),
            (Way::Near, [99.0, 5.0, 10.0], 2),
            (Way::Near, [12.0, 5.0, 25.0], 4),
            (Way::Near, [99.0, 99.0, 10.0], 1),
            (Way::Near, [3.0, 5.0, 25.0], 1),
            (Way::Near, [99.0, 0.1, 1.0], 1),
            (Way::Strained, [99.0, 5.0, 25.0], 1),
            (Way::Far, [99.0, 0.1, 1.0], 3),
            (Way::Far, [99.0, 5.0, 25.0], 6),
            (Way::SameMachine, [99.0, 10.0, 99.0], 3),
        ] {
            let (settled, share) = settle(way, rates, BULK_PIPES_MAX);
            assert!(settled == pipes && share > 0.97, "{rates:?}: {settled} pipes for {share} of the time");
        }
    }

    #[test]
    fn a_trial_ends_although_its_pipes_never_connect() {
        assert_eq!(settle(Way::Near, [99.0, 5.0, 25.0], 2).0, 2);
    }
}
