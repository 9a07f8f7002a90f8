//! What a treatment tells its engine's budget.

use std::ops::Add;

/// In bytes, beyond the kilobyte or so that any step takes, and the pieces that it is given and emits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Memory {
    /// What it keeps between steps, and can't do without.
    pub held: usize,
    /// What else it keeps, until [`crate::Treatment::shed`].
    pub sheddable: usize,
    /// The most that the next step adds to `held`.
    pub growth: usize,
    /// The most that the next step takes besides: for its own length, or to keep as `sheddable`.
    pub working: usize,
}

impl Memory {
    pub fn held(held: usize) -> Self {
        Self { held, ..Self::default() }
    }

    /// For what any step may grow to `most`. It asks once, and then counts for all of that, so it never waits half full.
    pub fn held_up_to(now: usize, most: usize) -> Self {
        if now == 0 { Self { growth: most, ..Self::default() } } else { Self::held(most.max(now)) }
    }
}

impl Add for Memory {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            held: self.held + other.held,
            sheddable: self.sheddable + other.sheddable,
            growth: self.growth + other.growth,
            working: self.working + other.working,
        }
    }
}
