//! How a host learns of a `cache drop`, which can't reach it.

use serde::{Deserialize, Serialize};

/// Each copy of a cache's content is marked with this. A host that hears of a higher number removes those with a lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Drops {
    /// Stands for one team's part of one cache.
    pub cache: u64,
    /// It is 0 until the first drop, and each raises it.
    pub number: u64,
}

impl Drops {
    pub fn parse(text: &str) -> Option<Self> {
        let (cache, number) = text.split_once('.')?;
        Some(Self { cache: u64::from_str_radix(cache, 16).ok()?, number: number.parse().ok()? })
    }

    pub fn precede(self, other: Self) -> bool {
        self.cache == other.cache && self.number < other.number
    }
}

impl std::fmt::Display for Drops {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}.{}", self.cache, self.number)
    }
}
