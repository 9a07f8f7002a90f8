//! Counts the looks at collections that grow with a run, so that a test can tell a scan from a look-up without a clock.
//! A release build counts nothing.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

thread_local! {
    static LOOKS: Cell<u64> = const { Cell::new(0) };
}

/// How many elements of [`Counted`] collections this thread has looked up or passed over.
pub fn looks() -> u64 {
    LOOKS.get()
}

#[inline]
fn count(looks: usize) {
    if cfg!(debug_assertions) {
        LOOKS.set(LOOKS.get() + looks as u64);
    }
}

#[derive(Clone, Debug, Default)]
pub struct Counted<C>(pub C);

impl<C> Deref for Counted<C> {
    type Target = C;

    fn deref(&self) -> &C {
        count(1);
        &self.0
    }
}

impl<C> DerefMut for Counted<C> {
    fn deref_mut(&mut self) -> &mut C {
        count(1);
        &mut self.0
    }
}

impl<K: Ord, V> Counted<BTreeMap<K, V>> {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        self.0.iter().inspect(|_| count(1))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.0.iter_mut().inspect(|_| count(1))
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.0.keys().inspect(|_| count(1))
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.0.values().inspect(|_| count(1))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.values_mut().inspect(|_| count(1))
    }

    pub fn retain(&mut self, keep: impl FnMut(&K, &mut V) -> bool) {
        count(self.0.len());
        self.0.retain(keep);
    }
}
