//! Lets a few attempts move packs at a time, which bounds the root's memory however many commands there are.

use std::collections::HashMap;
use std::time::{Duration, Instant};

/// Each has up to 4 MiB on its way.
const TURNS_MAX: usize = 3;
/// After this many requests it must ask again, so that a large checkpoint can't keep a small one from its grace.
const REQUESTS_A_TURN: u32 = 128;
/// An attempt that has been silent for this long may be dead.
const SILENCE_MAX: Duration = Duration::from_secs(5);

/// When each attempt was last heard, and how many requests it has made.
#[derive(Default)]
pub struct Turns {
    holders: HashMap<u64, (Instant, u32)>,
    is_wanted: bool,
}

impl Turns {
    pub fn take(&mut self, attempt: u64, now: Instant) -> bool {
        self.holders.retain(|_, (heard, _)| now < *heard + SILENCE_MAX);
        let may_go_on = match self.holders.remove(&attempt) {
            Some((_, made)) => {
                Some(made).filter(|&made| made < REQUESTS_A_TURN || !std::mem::take(&mut self.is_wanted))
            }
            None if self.holders.len() < TURNS_MAX => Some(0),
            None => {
                self.is_wanted = true;
                None
            }
        };
        may_go_on.map(|made| self.holders.insert(attempt, (now, made + 1))).is_some()
    }

    pub fn end(&mut self, attempt: u64) {
        self.holders.remove(&attempt);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_passes_on_when_it_is_used_up_or_its_holder_is_silent() {
        let (mut turns, now) = (Turns::default(), Instant::now());
        assert!((0..TURNS_MAX as u64).all(|attempt| turns.take(attempt, now)));
        assert!((0..2 * REQUESTS_A_TURN).all(|_| turns.take(0, now)));
        assert_eq!([100, 0, 100, 0].map(|attempt| turns.take(attempt, now)), [false, false, true, false]);
        assert!(turns.take(0, now + SILENCE_MAX));
    }
}
