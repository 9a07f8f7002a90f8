//! Whether a host's engines start. One whose engines all fail is always the emptiest, and would be given every one.

use crate::backend::Key;
use crate::protocol::Session;
use std::collections::BTreeMap;
use std::time::Duration;

/// An engine is a process, and starts in far less.
const LATE: Duration = Duration::from_secs(5);
/// How long a host gets no engine after one has failed. It doubles.
const REST_MIN: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(300);
/// How long a host that has run short of memory or disk comes after the others.
const SHORTAGE_TIME: Duration = Duration::from_secs(60);

/// The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trust {
    Sound,
    /// An engine there is late, has just left for a shortage or has failed another run, so it gets more only if the
    /// others are full.
    Slow,
    /// It gets none, unless no other host would do.
    Failing,
}

#[derive(Default)]
pub(super) struct Health {
    /// Those that have yet to be heard from, and when each was to begin.
    starting: BTreeMap<Key, Duration>,
    trouble: Option<Trouble>,
    short_until: Duration,
}

struct Trouble {
    rest: Duration,
    /// The end of its rest for all runs. One run's failures may be its own fault, such as a root that no engine can
    /// reach, so only a further run's first failure moves it.
    until: Duration,
    /// The same for each run whose engine has failed.
    failed: BTreeMap<Session, Duration>,
}

impl Health {
    pub fn launched(&mut self, key: Key, begins_at: Duration) {
        self.starting.insert(key, begins_at);
    }

    /// Says whether the host had been failing.
    pub fn arrived(&mut self, key: Key) -> bool {
        self.starting.remove(&key).is_some() && self.trouble.take().is_some()
    }

    /// The engine's run has given it up. Says whether the host has only now begun to fail.
    pub fn stopped(&mut self, now: Duration, key: Key) -> bool {
        self.starting.remove(&key).is_some_and(|begins_at| now >= begins_at + LATE) && self.fail(now, key)
    }

    /// The engine has ended by itself, or never began. Says whether the host has only now begun to fail.
    pub fn ended(&mut self, now: Duration, key: Key) -> bool {
        self.starting.remove(&key).is_some() && self.fail(now, key)
    }

    /// The engine has no root to be heard by.
    pub fn excuse(&mut self, key: Key) {
        self.starting.remove(&key);
    }

    fn fail(&mut self, now: Duration, key: Key) -> bool {
        let is_first = self.trouble.is_none();
        let Trouble { rest, until, failed } =
            self.trouble.get_or_insert(Trouble { rest: REST_MIN, until: Duration::ZERO, failed: BTreeMap::new() });
        if !is_first && !failed.contains_key(&key.session) {
            if *until <= now {
                *rest = (*rest * 2).min(REST_MAX);
            }
            *until = now + *rest;
        } else if failed.len() > 1 && failed[&key.session] <= now {
            *rest = (*rest * 2).min(REST_MAX);
        }
        failed.retain(|_, until| now < *until + REST_MAX);
        failed.insert(key.session, now + *rest);
        is_first
    }

    pub fn ran_short(&mut self, now: Duration) {
        self.short_until = now + SHORTAGE_TIME;
    }

    pub fn is_troubled(&self) -> bool {
        self.trouble.is_some()
    }

    pub fn trust(&self, now: Duration) -> Trust {
        self.trust_for(now, None)
    }

    /// After its rest, a failing host is tried with one engine. The runs that have failed there don't use up that trial.
    pub fn trust_for(&self, now: Duration, session: Option<Session>) -> Trust {
        let is_barred = |Trouble { until, failed, .. }: &Trouble| match session.and_then(|it| failed.get(&it)) {
            Some(own) => now < *own.max(until) || !self.starting.is_empty(),
            None => now < *until || self.starting.keys().any(|key| !failed.contains_key(&key.session)),
        };
        match &self.trouble {
            Some(trouble) if is_barred(trouble) => Trust::Failing,
            Some(trouble) if trouble.failed.values().any(|&until| now < until) || !self.starting.is_empty() => {
                Trust::Slow
            }
            _ if self.starting.values().any(|&begins_at| now >= begins_at + LATE) => Trust::Slow,
            _ if now < self.short_until => Trust::Slow,
            _ => Trust::Sound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn key(run: u64) -> Key {
        Key { session: Session(run), engine: 1 }
    }

    #[test]
    fn a_failing_host_is_tried_ever_more_seldom_until_an_engine_arrives() {
        let (mut health, mut now) = (Health::default(), Duration::ZERO);
        for (run, rest) in [(1, 2), (1, 2), (2, 4), (3, 8)] {
            health.launched(key(run), now);
            health.ended(now, key(run));
            let during = now + (rest - 1) * SECOND;
            assert_eq!(health.trust_for(during, Some(Session(run))), Trust::Failing);
            assert_eq!(health.trust(during), if run == 1 { Trust::Slow } else { Trust::Failing });
            now += rest * SECOND;
            assert_eq!(health.trust(now), Trust::Sound);
        }
        health.launched(key(4), now);
        assert_eq!(health.trust(now), Trust::Failing);
        assert!(health.arrived(key(4)) && !health.ended(now, key(4)));
        assert_eq!(health.trust(now), Trust::Sound);
    }

    #[test]
    fn runs_that_keep_failing_there_try_ever_more_seldom() {
        let (mut health, mut tries) = (Health::default(), 0);
        for (now, run) in (0..600).flat_map(|second| [1, 2].map(|run| (second * SECOND, run))) {
            if health.trust_for(now, Some(Session(run))) < Trust::Failing {
                health.launched(key(run), now);
                health.ended(now, key(run));
                tries += 1;
            }
        }
        assert!((5..15).contains(&tries), "{tries}");
    }

    #[test]
    fn an_engine_that_hangs_counts_and_one_that_is_soon_cancelled_does_not() {
        let mut health = Health::default();
        [1, 2].into_iter().for_each(|run| health.launched(key(run), Duration::ZERO));
        assert!(!health.stopped(SECOND, key(1)));
        assert_eq!([health.trust(SECOND), health.trust(LATE)], [Trust::Sound, Trust::Slow]);
        assert!(health.stopped(LATE, key(2)));
        assert_eq!(health.trust_for(LATE, Some(Session(2))), Trust::Failing);
    }
}
