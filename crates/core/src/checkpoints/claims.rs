//! A set of `once` commands that have been let start. Like checkpoints, most of a large one is on disk.

use super::Path;
use super::leaves::{Leaves, Stored};
use crate::Record;
use crate::wire::journal;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

/// What a path takes in a map, besides its numbers.
const CLAIM_BYTES: u64 = 80;

/// Whether there is one.
#[derive(Default)]
pub(super) struct Claim(bool);

impl Stored for Claim {
    fn is_empty(&self) -> bool {
        !self.0
    }

    fn weight(&self, path: &[u64]) -> u64 {
        if self.is_empty() { 0 } else { CLAIM_BYTES + size_of_val(path) as u64 }
    }

    fn journalled(&self, path: &Path) -> impl Iterator<Item = journal::Entry> {
        std::iter::once(journal::Entry::Claim(path.clone()))
    }

    fn restore(entries: &mut BTreeMap<Path, Self>, journalled: journal::Entry) {
        let journal::Entry::Claim(path) = journalled else { unreachable!("a leaf holds what it was given") };
        entries.insert(path, Self(true));
    }
}

/// Looking a claim up may bring it back to memory.
pub(crate) struct Claims(pub(super) RefCell<Leaves<Claim>>);

impl Claims {
    pub fn contains(&self, path: &[u64]) -> bool {
        self.0.borrow_mut().get(path, |_| Some(())).is_some()
    }

    pub fn insert(&mut self, path: Path) {
        self.0.get_mut().change(path, |claim| claim.0 = true);
    }

    pub fn remove_one(&mut self, path: Path) {
        let next = [&path[..], &[0]].concat();
        self.remove(path..next);
    }

    pub fn remove(&mut self, range: Range<Path>) {
        self.0.get_mut().prune(range, |_, claim| claim.0 = false);
    }

    /// As records of the journal.
    pub fn records(&self) -> Vec<Record> {
        self.0.borrow().records().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;
    use crate::checkpoints::CheckpointStore;
    use std::sync::Arc;

    #[test]
    fn many_claims_take_little_memory_and_none_is_lost() {
        let store = CheckpointStore::new(&Limits::new(Limits::MEMORY_MIN, 0), Arc::new(Record::in_memory));
        let mut claims = store.new_claims();
        (0..200_000).for_each(|item| claims.insert(vec![3, item, 1]));
        assert!((1..2 << 20).contains(&store.indexes().bytes()), "{:?}", store.indexes());
        claims.remove(vec![3, 0]..vec![3, 500]);
        assert!((0..200_100).all(|item| claims.contains(&[3, item, 1]) == (500..200_000).contains(&item)));
        let journal = claims.records().iter().flat_map(Record::read).collect::<Vec<_>>();
        let items = journal::decode(&journal).map(|entry| match entry {
            Ok(journal::Entry::Claim(path)) => path[1],
            _ => panic!("it isn't a claim"),
        });
        assert!(items.eq(500..200_000));
    }
}
