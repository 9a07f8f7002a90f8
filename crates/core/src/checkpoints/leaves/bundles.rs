//! Keeps the index of [leaves](super) small. Neighbours on disk are joined in a *bundle*, which takes the place of one leaf
//! and is taken apart when any of them is needed.

use super::{Leaf, Leaves, Stored};
use crate::checkpoints::Path;
use std::ops::Bound;
use std::sync::Arc;

/// Leaves are bundled once their index takes one of these parts of what may be in memory.
const INDEX_PARTS: u64 = 2;
/// A bundle's record takes one of these, while it is made or taken apart.
const BUNDLE_PARTS: u64 = 4;
const BUNDLE_BYTES_MAX: u64 = 4 << 20;
/// A search for neighbours goes over all leaves, so it waits for this many more on disk.
const LEAVES_A_SEARCH: usize = 8;

/// The first path of each leaf in a bundle, and the length of its part of the record.
type Directory = Vec<(Path, usize)>;

#[derive(Default)]
pub(super) struct Bundles {
    pub count: usize,
    put_away_since_search: usize,
}

impl<E: Stored> Leaves<E> {
    /// A leaf has been put away.
    pub(super) fn bundle_if_due(&mut self) {
        let loose = (self.leaves.len() - self.in_memory.len() - self.bundles.count) as u64;
        self.bundles.put_away_since_search += 1;
        if loose * self.index_bytes_a_leaf() > self.bytes_max / INDEX_PARTS
            && self.bundles.put_away_since_search >= LEAVES_A_SEARCH
        {
            self.bundles.put_away_since_search = 0;
            self.bundle(&self.most_neighbours());
        }
    }

    /// The first paths of the most leaves in a row that could be one bundle. Of equal rows it is the first.
    fn most_neighbours(&self) -> Vec<Arc<[u64]>> {
        let bytes_max = BUNDLE_BYTES_MAX.min(self.bytes_max / BUNDLE_PARTS);
        let (mut best, mut row, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (first, leaf) in &self.leaves {
            let record = leaf.record.as_ref().filter(|_| leaf.used_at.is_none() && leaf.directory.is_none());
            let length = record.map_or(u64::MAX, |record| record.len() as u64);
            if length > bytes_max - bytes {
                (row, bytes) = (Vec::new(), 0);
            }
            if length <= bytes_max {
                row.push(first);
                bytes += length;
            }
            if row.len() > best.len() {
                best.clone_from(&row);
            }
        }
        best.into_iter().cloned().collect()
    }

    fn bundle(&mut self, firsts: &[Arc<[u64]>]) {
        let [first, _, ..] = firsts else { return };
        let (mut directory, mut bytes) = (Directory::new(), Vec::new());
        for first in firsts {
            let record = self.leaves.remove(first).and_then(|leaf| leaf.record).expect("it is on disk");
            directory.push((first.to_vec(), record.len()));
            bytes.extend(record.read());
        }
        let directory = postcard::to_extend(&directory, Vec::new()).expect("it always encodes");
        let [record, directory] = [bytes, directory].map(|bytes| Some((self.archive)(bytes)));
        self.leaves.insert(first.clone(), Leaf { record, directory, ..Leaf::default() });
        self.bundles.count += 1;
    }

    /// Takes the bundle apart that covers the path, if one does.
    pub(super) fn unbundle(&mut self, path: &[u64]) {
        let earlier = (Bound::Unbounded, Bound::Included(path));
        let leaf = (self.bundles.count > 0).then(|| self.leaves.range_mut::<[u64], _>(earlier).next_back()).flatten();
        let Some((_, Leaf { directory: Some(directory), record: Some(record), .. })) = leaf else { return };
        let directory: Directory = postcard::from_bytes(&directory.read()).expect("it is as it was made");
        let bytes = record.read();
        let mut rest = &bytes[..];
        for (first, length) in directory {
            let record = (self.archive)(rest.split_off(..length).expect("it is as it was made").to_vec());
            self.leaves.insert(first.into(), Leaf { record: Some(record), ..Leaf::default() });
        }
        self.bundles.count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Record;
    use crate::budget::Account;
    use crate::checkpoints::Pos;
    use crate::wire::journal;
    use std::ops::ControlFlow;

    #[test]
    fn many_entries_need_little_index_and_are_all_found() {
        const BYTES_MAX: u64 = 32 << 10;
        const ITEMS: u64 = 20_000;
        let (index, archive) = (Account::default(), Arc::new(Record::in_memory));
        let mut leaves: Leaves = Leaves::new(Account::default().charge(0), index.charge(0), BYTES_MAX, archive);
        let end = |offset| Some(Pos { offset, ..Pos::START });
        (0..ITEMS).for_each(|item| leaves.change(vec![0, item], |entry| entry.settled = end(item)));
        assert!(index.bytes() < BYTES_MAX, "{}", index.bytes());

        let mut random = fastrand::Rng::with_seed(1);
        for item in (0..200).map(|_| random.u64(..ITEMS)) {
            assert_eq!(leaves.get(&[0, item], |entry| entry.settled), end(item));
        }
        leaves.prune(vec![0, 5000]..vec![0, 15_000], |_, entry| entry.settled = None);
        let mut found = Vec::new();
        leaves.visit(vec![0]..vec![1], |path, _| {
            found.push(path[1]);
            ControlFlow::Continue(())
        });
        assert_eq!(found, Vec::from_iter((0..5000).chain(15_000..ITEMS)));
        assert_eq!(leaves.records().map(|it| journal::decode(&it.read()).count()).sum::<usize>(), found.len());
    }
}
