//! The store's entries in the order of their paths, of which only those in recent use are in memory.
//!
//! They lie in *leaves*, each with the entries from its first path up to the next leaf's. A leaf that leaves memory
//! becomes a record of the journal's kind, so the journal can be rewritten without bringing it back.

mod bundles;

use super::{Checkpoint, Path, Pos, Update};
use crate::budget::Charge;
use crate::wire::journal;
use crate::{Archive, Record};
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range};
use std::sync::Arc;

/// A leaf is cut in two at this share of what may be in memory, and at this size.
const LEAVES_IN_MEMORY_MIN: u64 = 16;
const LEAF_BYTES_MAX: u64 = 256 << 10;
/// What a leaf on disk still takes: its place in the map, its first path, and its file's name.
const INDEX_BYTES_A_LEAF: u64 = 448;

/// What is kept for a path.
pub(super) trait Stored: Default {
    fn is_empty(&self) -> bool;

    /// About what it takes in memory, or 0 if it is empty.
    fn weight(&self, path: &[u64]) -> u64;

    fn journalled(&self, path: &Path) -> impl Iterator<Item = journal::Entry>;

    /// Whether most of it is in use elsewhere. Putting it away would free nothing, and bringing it back would make a copy.
    fn is_shared(&self) -> bool {
        false
    }

    /// Takes back one of the entries that [`Self::journalled`] gave.
    fn restore(entries: &mut BTreeMap<Path, Self>, journalled: journal::Entry);
}

#[derive(Debug, Default)]
pub(super) struct Entry {
    pub checkpoints: Vec<Arc<Checkpoint>>,
    pub committed: Option<Arc<Checkpoint>>,
    pub settled: Option<Pos>,
    pub retired_items: u64,
}

impl Entry {
    /// The updates that would give an empty store this entry.
    pub fn updates(&self, path: &Path) -> impl Iterator<Item = Update> {
        let listed = (!self.checkpoints.is_empty()).then(|| self.checkpoints.clone());
        let listed = listed.map(|checkpoints| Update::Checkpoints { path: path.clone(), keep: 0, checkpoints });
        let committed = self.committed.clone().map(|checkpoint| Update::Committed { path: path.clone(), checkpoint });
        let retired = Some(self.retired_items).filter(|&count| count > 0);
        listed
            .into_iter()
            .chain(committed)
            .chain(self.settled.map(|end| Update::Settled { path: path.clone(), end: Some(end) }))
            .chain(retired.map(|below| Update::RetireItems { each: path.clone(), below }))
    }
}

impl Stored for Entry {
    fn is_empty(&self) -> bool {
        self.checkpoints.is_empty() && self.committed.is_none() && self.settled.is_none() && self.retired_items == 0
    }

    fn weight(&self, path: &[u64]) -> u64 {
        const ENTRY_BYTES: u64 = 256;
        let checkpoints = self.checkpoints.iter().chain(&self.committed).map(|checkpoint| checkpoint.weight());
        if self.is_empty() { 0 } else { ENTRY_BYTES + size_of_val(path) as u64 + checkpoints.sum::<u64>() }
    }

    fn journalled(&self, path: &Path) -> impl Iterator<Item = journal::Entry> {
        self.updates(path).map(journal::Entry::Update)
    }

    fn is_shared(&self) -> bool {
        let all = || self.checkpoints.iter().chain(&self.committed);
        let has_others = |one| Arc::strong_count(one) > all().filter(|it| Arc::ptr_eq(it, one)).count();
        all().any(|checkpoint| checkpoint.weight() > LEAF_BYTES_MAX && has_others(checkpoint))
    }

    fn restore(entries: &mut BTreeMap<Path, Self>, journalled: journal::Entry) {
        let journal::Entry::Update(update) = journalled else { unreachable!("a leaf holds what it was given") };
        let entry = entries.entry(update.path().to_vec()).or_default();
        match update {
            Update::Checkpoints { checkpoints, .. } => entry.checkpoints = checkpoints,
            Update::Committed { checkpoint, .. } => entry.committed = Some(checkpoint),
            Update::Settled { end, .. } => entry.settled = end,
            Update::RetireItems { below, .. } => entry.retired_items = below,
            Update::ForgetItems { .. } => unreachable!("an entry has no such update"),
        }
    }
}

#[derive(Default)]
struct Leaf<E> {
    /// Empty unless it is in memory.
    entries: BTreeMap<Path, E>,
    weight: u64,
    /// The same entries, if they haven't changed since it was made.
    record: Option<Record>,
    /// If it stands for a [bundle](bundles), which is never in memory.
    directory: Option<Record>,
    /// When it was last used, if it is in memory.
    used_at: Option<u64>,
}

impl<E: Stored> Leaf<E> {
    fn encode(&self) -> Vec<u8> {
        journal::encode(self.entries.iter().flat_map(|(path, entry)| entry.journalled(path)))
    }

    fn decode(&mut self, record: &[u8]) {
        journal::decode(record).for_each(|entry| E::restore(&mut self.entries, entry.expect("it is as it was made")));
        self.weight = weigh(&self.entries);
    }
}

fn weigh(entries: &BTreeMap<Path, impl Stored>) -> u64 {
    entries.iter().map(|(path, entry)| entry.weight(path)).sum()
}

pub(super) struct Leaves<E = Entry> {
    /// The first has the empty path.
    leaves: BTreeMap<Arc<[u64]>, Leaf<E>>,
    /// Those in memory, by when they were last used.
    in_memory: BTreeMap<u64, Arc<[u64]>>,
    bundles: bundles::Bundles,
    uses: u64,
    len: usize,
    charge: Charge,
    /// For the leaves that aren't in memory.
    index_charge: Charge,
    bytes_max: u64,
    archive: Archive,
}

impl<E: Stored> Leaves<E> {
    pub fn new(charge: Charge, index_charge: Charge, bytes_max: u64, archive: Archive) -> Self {
        let leaves = BTreeMap::from([(Arc::default(), Leaf::default())]);
        let (in_memory, bundles) = Default::default();
        Self { leaves, in_memory, bundles, uses: 0, len: 0, charge, index_charge, bytes_max, archive }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get<T>(&mut self, path: &[u64], read: impl FnOnce(&E) -> Option<T>) -> Option<T> {
        if self.len == 0 { None } else { self.with_leaf(path, |leaf| read(leaf.entries.get(path)?)) }
    }

    /// An entry exists for as long as it isn't empty.
    pub fn change(&mut self, path: Path, change: impl FnOnce(&mut E)) {
        self.with_leaf(&path.clone(), |leaf| {
            let mut entry = leaf.entries.remove(&path).unwrap_or_default();
            leaf.weight -= entry.weight(&path);
            change(&mut entry);
            (leaf.weight, leaf.record) = (leaf.weight + entry.weight(&path), None);
            if !entry.is_empty() {
                leaf.entries.insert(path, entry);
            }
        });
    }

    /// Goes over the entries in order, and says whether `visit` broke off.
    pub fn visit(&mut self, range: Range<Path>, mut visit: impl FnMut(&Path, &E) -> ControlFlow<()>) -> bool {
        self.each_leaf(&range, |leaf| {
            leaf.entries.range(range.clone()).try_for_each(|(path, entry)| visit(path, entry))
        })
    }

    /// `prune` may only take from an entry.
    pub fn prune(&mut self, range: Range<Path>, mut prune: impl FnMut(&Path, &mut E)) {
        self.each_leaf(&range, |Leaf { entries, weight, record, .. }| {
            let emptied = entries.extract_if(range.clone(), |path, entry| {
                let before = entry.weight(path);
                prune(path, entry);
                let freed = before - entry.weight(path);
                record.take_if(|_| freed > 0);
                *weight -= freed;
                entry.is_empty()
            });
            emptied.for_each(drop);
            ControlFlow::Continue(())
        });
    }

    /// Records that would give an empty store all of it.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let record = |leaf: &Leaf<E>| leaf.record.clone().unwrap_or_else(|| Record::in_memory(leaf.encode()));
        self.leaves.values().map(record).filter(|record| record.len() > 0)
    }

    fn each_leaf(&mut self, range: &Range<Path>, mut visit: impl FnMut(&mut Leaf<E>) -> ControlFlow<()>) -> bool {
        let mut from = Some(Arc::from(&range.start[..])).filter(|_| self.len > 0);
        while let Some(path) = from.filter(|path: &Arc<[u64]>| path[..] < range.end[..]) {
            self.unbundle(&path);
            let later = (Bound::Excluded(&path[..]), Bound::Unbounded);
            from = self.leaves.range::<[u64], _>(later).next().map(|(first, _)| first.clone());
            if self.with_leaf(&path, &mut visit).is_break() {
                return true;
            }
        }
        false
    }

    /// Brings the leaf of a path into memory for `work`, and then keeps to the limits.
    fn with_leaf<T>(&mut self, path: &[u64], work: impl FnOnce(&mut Leaf<E>) -> T) -> T {
        self.unbundle(path);
        let earlier = (Bound::Unbounded, Bound::Included(path));
        let (first, leaf) = self.leaves.range_mut::<[u64], _>(earlier).next_back().expect("the first leaf stays");
        let (first, others) = (first.clone(), self.charge.bytes() - leaf.weight);
        if let (None, Some(record)) = (leaf.used_at, &leaf.record) {
            leaf.decode(&record.read());
        }
        if leaf.used_at != Some(self.uses) {
            self.uses += 1;
            leaf.used_at.replace(self.uses).and_then(|before| self.in_memory.remove(&before));
            self.in_memory.insert(self.uses, first.clone());
        }
        let len = leaf.entries.len();
        let result = work(leaf);
        self.len = self.len - len + leaf.entries.len();
        self.charge.set(others + leaf.weight);
        if leaf.entries.is_empty() && !first.is_empty() {
            self.leaves.remove(&first);
            self.in_memory.remove(&self.uses);
        } else if leaf.entries.len() > 1 && leaf.weight > LEAF_BYTES_MAX.min(self.bytes_max / LEAVES_IN_MEMORY_MIN) {
            self.split(&first);
        }
        self.keep_to_limit();
        let on_disk = self.leaves.len() - self.in_memory.len() + self.bundles.count;
        self.index_charge.set(on_disk as u64 * self.index_bytes_a_leaf());
        result
    }

    /// In proportion where the limits are tiny.
    fn index_bytes_a_leaf(&self) -> u64 {
        INDEX_BYTES_A_LEAF.min(self.bytes_max / 1024)
    }

    fn split(&mut self, first: &[u64]) {
        let leaf = self.leaves.get_mut(first).expect("the leaf exists");
        let middle = leaf.entries.keys().nth(leaf.entries.len() / 2).expect("it has several entries").clone();
        let entries = leaf.entries.split_off(&middle);
        let (weight, middle) = (weigh(&entries), Arc::<[u64]>::from(middle));
        (leaf.weight, leaf.record) = (leaf.weight - weight, None);
        self.uses += 1;
        self.in_memory.insert(self.uses, middle.clone());
        self.leaves.insert(middle, Leaf { entries, weight, used_at: Some(self.uses), ..Leaf::default() });
    }

    /// Puts the oldest leaves away, but never the last two.
    fn keep_to_limit(&mut self) {
        let (mut allowed, mut from) = (self.bytes_max, 0);
        while self.charge.bytes() > allowed && self.in_memory.range(from..).nth(2).is_some() {
            let (&used_at, first) = self.in_memory.range(from..).next().expect("there are three");
            let leaf = &self.leaves[first];
            if leaf.weight > LEAF_BYTES_MAX && leaf.entries.values().any(E::is_shared) {
                (allowed, from) = (allowed + leaf.weight, used_at + 1);
            } else {
                self.put_away(used_at);
            }
        }
    }

    fn put_away(&mut self, used_at: u64) {
        let first = self.in_memory.remove(&used_at).expect("it is in memory");
        let leaf = self.leaves.get_mut(&first).expect("the leaf exists");
        let record = leaf.record.take().unwrap_or_else(|| (self.archive)(leaf.encode()));
        self.charge.set(self.charge.bytes() - leaf.weight);
        *leaf = Leaf { record: Some(record), ..Leaf::default() };
        self.bundle_if_due();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::Account;

    #[test]
    fn the_index_of_leaves_on_disk_is_counted() {
        let (index, archive) = (Account::default(), Arc::new(Record::in_memory));
        let mut leaves: Leaves = Leaves::new(Account::default().charge(0), index.charge(0), 512 << 10, archive);
        (0..20_000).for_each(|item| leaves.change(vec![0, item, 0], |entry| entry.settled = Some(Pos::START)));
        let taken = leaves.leaves.keys().map(|first| size_of_val(&**first) + size_of::<Leaf<Entry>>());
        assert!(taken.sum::<usize>() as u64 <= index.bytes());
        leaves.prune(vec![0]..vec![1], |_, entry| entry.settled = None);
        assert!(index.bytes() <= INDEX_BYTES_A_LEAF);
    }

    #[test]
    fn a_large_checkpoint_that_is_in_use_is_never_copied() {
        let [charge, index] = [(); 2].map(|()| Account::default().charge(0));
        let mut leaves: Leaves = Leaves::new(charge, index, 32 << 10, Arc::new(Record::in_memory));
        let crowd_out = |leaves: &mut Leaves| {
            (0..2000).for_each(|item| leaves.change(vec![1, item], |entry| entry.settled = Some(Pos::START)));
        };
        let large = Arc::new(Checkpoint { inner: vec![Default::default(); 1000], ..Checkpoint::default() });
        leaves.change(vec![0], |entry| entry.committed = Some(large.clone()));
        crowd_out(&mut leaves);
        assert!(Arc::ptr_eq(&large, &leaves.get(&[0], |entry| entry.committed.clone()).unwrap()));
        drop(large);
        crowd_out(&mut leaves);
        assert!(leaves.charge.bytes() <= 32 << 10);
    }

    #[test]
    fn a_few_leaves_in_memory_hold_what_a_plain_map_would() {
        const BYTES_MAX: u64 = 32 << 10;
        let (account, mut random) = (Account::default(), fastrand::Rng::with_seed(1));
        let index = Account::default().charge(0);
        let mut leaves: Leaves = Leaves::new(account.charge(0), index, BYTES_MAX, Arc::new(Record::in_memory));
        let (mut plain, mut len_max) = (BTreeMap::new(), 0);
        for offset in 0..20_000 {
            let (path, end) = (vec![random.u64(..200), random.u64(..10)], Pos { offset, ..Pos::START });
            let range = path.clone()..vec![path[0] + random.u64(1..8)];
            match random.u8(..100) {
                0 => {
                    leaves.prune(range.clone(), |_, entry| entry.settled = None);
                    plain.retain(|path, _| !range.contains(path));
                }
                1..10 => {
                    let mut found = Vec::new();
                    leaves.visit(range.clone(), |_, entry| {
                        found.extend(entry.settled);
                        ControlFlow::Continue(())
                    });
                    assert_eq!(found, Vec::from_iter(plain.range(range).map(|(_, &end)| end)));
                }
                10..50 => assert_eq!(leaves.get(&path, |entry| entry.settled), plain.get(&path).copied()),
                _ => {
                    leaves.change(path.clone(), |entry| entry.settled = Some(end));
                    plain.insert(path, end);
                }
            }
            assert!(leaves.len() == plain.len() && account.bytes() <= BYTES_MAX);
            len_max = len_max.max(plain.len());
        }
        assert!(len_max > 500, "most entries were out of memory");
        assert_eq!(leaves.records().map(|record| journal::decode(&record.read()).count()).sum::<usize>(), plain.len());
    }
}
