//! Thins out the sinks' reports of progress, without losing the last one before a pause.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

/// The shortest time between two events for one path.
const INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Progress {
    /// Paths that had an event in the last interval, with the newest count that is held back.
    resting: HashMap<String, Option<u64>>,
    /// When each rest ends, in order.
    ends: VecDeque<(Instant, String)>,
}

impl Progress {
    /// Returns whether to report this now. If not, it is held back.
    pub fn admit(&mut self, now: Instant, path: &str, bytes: u64) -> bool {
        if let Some(held) = self.resting.get_mut(path) {
            *held = Some(bytes);
            return false;
        }
        self.resting.insert(path.into(), None);
        self.ends.push_back((now + INTERVAL, path.into()));
        true
    }

    /// Drops what is held back for an output that is complete.
    pub fn complete(&mut self, path: &str) {
        self.resting.get_mut(path).map(Option::take);
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.ends.front().map(|(end, _)| *end)
    }

    /// A report that was held back and is now due.
    pub fn poll(&mut self, now: Instant) -> Option<(String, u64)> {
        while let Some((_, path)) = self.ends.pop_front_if(|(end, _)| *end <= now) {
            if let Some(bytes) = self.resting.remove(&path).flatten() {
                self.admit(now, &path, bytes);
                return Some((path, bytes));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_count_before_a_pause_is_reported_an_interval_later() {
        let (mut progress, start) = (Progress::default(), Instant::now());
        let admitted =
            [("a", 1), ("b", 1), ("a", 2), ("b", 2), ("a", 3)].map(|(path, bytes)| progress.admit(start, path, bytes));
        assert_eq!(admitted, [true, true, false, false, false]);
        progress.complete("b");
        assert_eq!(progress.poll(start + INTERVAL / 2), None);
        assert_eq!(progress.poll(start + INTERVAL), Some(("a".into(), 3)));
        assert_eq!(progress.poll(start + INTERVAL), None);
        assert_eq!(progress.next_due(), Some(start + 2 * INTERVAL));
        assert_eq!((progress.poll(start + 2 * INTERVAL), progress.next_due()), (None, None));
    }
}
