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
    /// An engine there is late, or has just left for a shortage, so it gets more only if the others are full.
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
    until: Duration,
    /// Whose engine failed last.
    session: Session,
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
        let rest = match &self.trouble {
            None => REST_MIN,
            // One run's failures may be its own fault, such as a root that no engine can reach.
            Some(trouble) if trouble.session == key.session || now < trouble.until => trouble.rest,
            Some(trouble) => (trouble.rest * 2).min(REST_MAX),
        };
        self.trouble.replace(Trouble { rest, until: now + rest, session: key.session }).is_none()
    }

    pub fn ran_short(&mut self, now: Duration) {
        self.short_until = now + SHORTAGE_TIME;
    }

    pub fn is_troubled(&self) -> bool {
        self.trouble.is_some()
    }

    /// After its rest, a failing host is tried with one engine.
    pub fn trust(&self, now: Duration) -> Trust {
        match &self.trouble {
            Some(trouble) if now < trouble.until || !self.starting.is_empty() => Trust::Failing,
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
            assert_eq!(health.trust(now + (rest - 1) * SECOND), Trust::Failing);
            now += rest * SECOND;
            assert_eq!(health.trust(now), Trust::Sound);
        }
        health.launched(key(4), now);
        assert_eq!(health.trust(now), Trust::Failing);
        assert!(health.arrived(key(4)) && !health.ended(now, key(4)));
        assert_eq!(health.trust(now), Trust::Sound);
    }

    #[test]
    fn an_engine_that_hangs_counts_and_one_that_is_soon_cancelled_does_not() {
        let mut health = Health::default();
        [1, 2].into_iter().for_each(|run| health.launched(key(run), Duration::ZERO));
        assert!(!health.stopped(SECOND, key(1)));
        assert_eq!([health.trust(SECOND), health.trust(LATE)], [Trust::Sound, Trust::Slow]);
        assert!(health.stopped(LATE, key(2)));
        assert_eq!(health.trust(LATE), Trust::Failing);
    }
}
