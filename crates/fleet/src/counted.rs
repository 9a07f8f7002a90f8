//! Counts the looks at collections that grow with a run, so that a test can tell a scan from a look-up without a clock.
//! A release build counts nothing.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut, RangeBounds};

thread_local! {
    static LOOKS: [Cell<u64>; 3] = const { [const { Cell::new(0) }; 3] };
}

/// How many elements of [`Counted`] collections this thread has looked up or passed over, on each meter.
pub fn looks() -> [u64; 3] {
    LOOKS.with(|meters| meters.each_ref().map(Cell::get))
}

#[inline]
fn count(meter: usize, looks: usize) {
    if cfg!(debug_assertions) {
        LOOKS.with(|meters| meters[meter].update(|sum| sum + looks as u64));
    }
}

/// Readers are looked at far more often than all else, and would hide a scan there. So they have `METER` 1.
/// Frames and items have 2.
#[derive(Clone, Debug, Default)]
pub struct Counted<C, const METER: usize = 0>(pub C);

impl<C, const METER: usize> Deref for Counted<C, METER> {
    type Target = C;

    fn deref(&self) -> &C {
        count(METER, 1);
        &self.0
    }
}

impl<C, const METER: usize> DerefMut for Counted<C, METER> {
    fn deref_mut(&mut self) -> &mut C {
        count(METER, 1);
        &mut self.0
    }
}

impl<T, const METER: usize> Counted<VecDeque<T>, METER> {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.range(..)
    }

    pub fn range(&self, range: impl RangeBounds<usize>) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.0.range(range).inspect(|_| count(METER, 1))
    }
}

impl<K: Ord, V, const METER: usize> Counted<BTreeMap<K, V>, METER> {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        self.0.iter().inspect(|_| count(METER, 1))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.0.iter_mut().inspect(|_| count(METER, 1))
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.0.keys().inspect(|_| count(METER, 1))
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.0.values().inspect(|_| count(METER, 1))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.values_mut().inspect(|_| count(METER, 1))
    }

    pub fn retain(&mut self, keep: impl FnMut(&K, &mut V) -> bool) {
        count(METER, self.0.len());
        self.0.retain(keep);
    }
}
