//! Gives an engine's link first to the fetch that began first.
//!
//! Shared evenly, it would go as much to an item that is only queued as to the one whose command waits for input.

use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub struct Turns {
    next: AtomicU64,
    /// The tickets of the fetches that are waiting for bytes.
    waiting: Mutex<BTreeSet<u64>>,
}

impl Turns {
    pub fn ticket(&self) -> u64 {
        self.next.fetch_add(1, Relaxed)
    }

    /// `wait` is told whether no earlier fetch is waiting too.
    pub fn while_waiting<T>(&self, ticket: u64, wait: impl FnOnce(bool) -> T) -> T {
        let mut waiting = self.waiting.lock();
        waiting.insert(ticket);
        let is_first = waiting.first() == Some(&ticket);
        drop(waiting);
        let result = wait(is_first);
        self.waiting.lock().remove(&ticket);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_fetch_gives_way_only_while_an_earlier_one_waits() {
        let turns = Turns::default();
        let (early, late) = (turns.ticket(), turns.ticket());
        assert!(turns.while_waiting(early, |first| first && !turns.while_waiting(late, |first| first)));
        assert!(turns.while_waiting(late, |first| first && turns.while_waiting(early, |first| first)));
    }
}
