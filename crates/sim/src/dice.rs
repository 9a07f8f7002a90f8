//! The only source of chance.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Dice(fastrand::Rng);

impl Dice {
    /// Dice for different purposes are independent, so switching off a kind of fault leaves the program as it was.
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self(fastrand::Rng::with_seed(digest(digest(DIGEST_START, &seed.to_le_bytes()), purpose.as_bytes())))
    }

    pub fn range(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.0.u64(0..100) < chance
    }

    /// A number in `range` whose order of magnitude is uniform.
    pub fn magnitude(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let bits = self.0.u32(low.max(1).ilog2()..=high.max(1).ilog2());
        self.range(low.max((1 << bits) - 1)..=high.min((2 << bits) - 1))
    }

    /// Mostly far below `longest`, so that some things overtake many others.
    pub fn delay(&mut self, longest: Duration) -> Duration {
        let shift = [0, 2, 4, 4, 6][self.0.u32(0..5) as usize];
        self.within(longest / (1 << shift))
    }

    pub fn within(&mut self, longest: Duration) -> Duration {
        Duration::from_nanos(self.range(1..=(longest.as_nanos() as u64).max(1)))
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        let last = choices.len().checked_sub(1)?;
        Some(choices[self.range(0..=last as u64) as usize].clone())
    }

    pub fn one_of<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.range(0..=N as u64 - 1) as usize].clone()
    }

    /// Some of `allowed`. Runs that leave things out reach states that runs with everything rarely do. The fewer are
    /// allowed, the likelier each is kept.
    pub fn subset<T: Ord + Copy>(&mut self, allowed: &BTreeSet<T>) -> BTreeSet<T> {
        let chance = self.one_of([30, 60, 90]).max(200 / allowed.len().max(1) as u64);
        allowed.iter().copied().filter(|_| self.percent(chance)).collect()
    }
}

pub const DIGEST_START: u64 = 0xcbf2_9ce4_8422_2325;

/// Extends an FNV-1a digest. How the bytes are cut doesn't matter.
pub fn digest(so_far: u64, bytes: &[u8]) -> u64 {
    bytes.iter().fold(so_far, |digest, byte| (digest ^ u64::from(*byte)).wrapping_mul(0x0100_0000_01b3))
}
