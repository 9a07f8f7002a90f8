//! Things that are each waited for until some time.

use crate::Time;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug)]
pub(crate) struct Deadlines<K> {
    by_key: BTreeMap<K, Time>,
    by_time: BTreeSet<(Time, K)>,
}

impl<K> Default for Deadlines<K> {
    fn default() -> Self {
        Self { by_key: BTreeMap::new(), by_time: BTreeSet::new() }
    }
}

impl<K: Copy + Ord> Deadlines<K> {
    pub fn insert(&mut self, key: K, until: Time) {
        self.remove(key);
        self.by_key.insert(key, until);
        self.by_time.insert((until, key));
    }

    pub fn remove(&mut self, key: K) -> Option<Time> {
        self.by_key.remove(&key).inspect(|&until| _ = self.by_time.remove(&(until, key)))
    }

    pub fn get(&self, key: K) -> Option<Time> {
        self.by_key.get(&key).copied()
    }

    pub fn contains(&self, key: K) -> bool {
        self.by_key.contains_key(&key)
    }

    pub fn earliest(&self) -> Option<Time> {
        self.by_time.first().map(|&(until, _)| until)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<K> {
        let &(_, key) = self.by_time.first().filter(|(until, _)| *until <= now)?;
        self.remove(key).map(|_| key)
    }

    /// Brings all that are later forward to this time.
    pub fn limit(&mut self, latest: Time) {
        while let Some(&(_, key)) = self.by_time.last().filter(|(until, _)| *until > latest) {
            self.insert(key, latest);
        }
    }
}
