//! Which attempts at commands something rests on, in a form that can be compared between runs.

use serde::{Deserialize, Serialize};

/// A 61-bit hash of some attempts. One more bit says whether only a part of what they gave was waited for, another
/// whether no later run can rest on them all, and a third whether this run has made any of them.
///
/// A step that only passes data on leaves it as it is. So it is the same however a run is planned and placed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Provenance(u64);

const PARTIAL: u64 = 1;
const TRANSIENT: u64 = 2;
const NEW: u64 = 4;
const FLAGS: u64 = PARTIAL | TRANSIENT | NEW;

impl Provenance {
    pub const NONE: Self = Self(0);

    /// Of one attempt, which no other of any run shares.
    pub fn unique(engine_nonce: u64, number: u64) -> Self {
        Self(Self::hash(engine_nonce, number).0 | NEW)
    }

    /// Of what rests on both, in this order.
    pub fn and(self, other: Self) -> Self {
        let whole = match (self.0 & !FLAGS, other.0 & !FLAGS) {
            (0, only) | (only, 0) => only,
            (first, second) if first == second => first,
            (first, second) => Self::hash(first, second).0,
        };
        Self(whole | (self.0 | other.0) & FLAGS)
    }

    /// Of what didn't wait for the end.
    pub fn partial(self) -> Self {
        if self == Self::NONE { self } else { Self(self.0 | PARTIAL) }
    }

    /// Of what waited for a value with this digest. Another value may have been cut from another part of an output.
    pub fn by_way_of(self, digest: u64) -> Self {
        if self == Self::NONE { self } else { Self(Self::hash(self.noted().0, digest).0 | self.0 & (TRANSIENT | NEW)) }
    }

    /// Of an attempt whose result no later run can take.
    pub fn transient_if(self, is_transient: bool) -> Self {
        if is_transient && self != Self::NONE { Self(self.0 | TRANSIENT) } else { self }
    }

    pub fn is_transient(self) -> bool {
        self.0 & TRANSIENT != 0
    }

    /// Whether it rests on an attempt of this run, as no result of an earlier one does.
    pub fn is_new(self) -> bool {
        self.0 & NEW != 0
    }

    /// As another run is to find it.
    pub fn noted(self) -> Self {
        Self(self.0 & !NEW)
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    /// Anything but what [`Self::to_bytes`] gives is none.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.try_into().map_or(0, u64::from_le_bytes))
    }

    /// It is worked out for every item of an `each`, so it is only two rounds of SplitMix64's finaliser.
    fn hash(first: u64, second: u64) -> Self {
        let mix = |bits: u64| {
            let bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
            let bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
            bits ^ bits >> 31
        };
        Self((mix(mix(first) ^ second) & !FLAGS).max(FLAGS + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn passing_it_on_changes_nothing_and_any_other_wait_does() {
        let (a, b, none) = (Provenance::unique(1, 2), Provenance::unique(2, 1), Provenance::NONE);
        assert_eq!([a.and(none), none.and(a), a.and(a), Provenance::from_bytes(&a.to_bytes())], [a; 4]);
        assert_eq!([a.and(a.partial()), a.partial().partial()], [a.partial(); 2]);
        assert_eq!([none.partial(), none.by_way_of(1), Provenance::from_bytes(&[])], [none; 3]);
        let values = [a.by_way_of(1), a.by_way_of(2), a.partial().by_way_of(1)];
        let all = [&[none, a, b, a.and(b), a.and(b.partial()), a.partial()][..], &values].concat();
        assert_eq!(BTreeSet::from_iter(&all).len(), all.len());
        let transient = b.transient_if(true);
        assert!([a.and(transient), transient.by_way_of(1), transient.partial()].iter().all(|it| it.is_transient()));
        assert!(!all.iter().any(|it| it.is_transient()));
    }

    #[test]
    fn what_is_noted_is_what_a_run_that_takes_the_attempts_works_out() {
        let (a, b) = (Provenance::unique(1, 2), Provenance::unique(2, 1));
        let waits = |a: Provenance, b: Provenance| a.by_way_of(1).and(b.partial());
        assert_eq!(waits(a, b).noted(), waits(a.noted(), b.noted()));
        assert!(waits(a, b.noted()).is_new() && waits(a.noted(), b).is_new() && !waits(a, b).noted().is_new());
    }
}
