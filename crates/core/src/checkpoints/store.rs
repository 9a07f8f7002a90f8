//! The checkpoints that an engine keeps for everything at and below it. The root's copy is the run's journal.

use super::leaves::{Entry, Leaves};
use super::{Checkpoint, Claims, Path, Pos};
use crate::budget::Account;
use crate::{Archive, Limits, Record};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

/// A change to a store. Each is applied on its way up the tree, so an engine knows all that its ancestors do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    /// Keeps the step's checkpoints whose progress is at most `keep`, and adds `checkpoints`.
    Checkpoints { path: Path, keep: u64, checkpoints: Vec<Arc<Checkpoint>> },
    /// The step's checkpoint in the latest cut that was acknowledged. It is never thinned out.
    Committed { path: Path, checkpoint: Arc<Checkpoint> },
    /// Drops everything inside the items of an `each` before this one, unless they have something settled.
    ForgetItems { each: Path, below: u64 },
    /// The connection that this step replays is settled, and ends here. With no end, the root has refused that.
    Settled { path: Path, end: Option<Pos> },
    /// The items of an `each` before this one never run again, and nothing of them is kept. Only the root decides that.
    RetireItems { each: Path, below: u64 },
}

impl Update {
    pub fn path(&self) -> &[u64] {
        let (Self::Checkpoints { path, .. }
        | Self::Committed { path, .. }
        | Self::ForgetItems { each: path, .. }
        | Self::RetireItems { each: path, .. }
        | Self::Settled { path, .. }) = self;
        path
    }
}

pub(crate) struct CheckpointStore {
    /// Looking an entry up may bring it back to memory.
    entries: RefCell<Leaves>,
    /// For an `each` some of whose items have been spared, how far they have been gone over.
    spared_below: BTreeMap<Path, u64>,
    /// The last path that was searched from, and the first entry after it. Items that start in order fall in between.
    gap: RefCell<Option<(Path, Option<Path>)>>,
    account: Account,
    indexes: Account,
    work_bytes: u64,
    archive: Archive,
}

fn under(prefix: &[u64]) -> Range<Path> {
    prefix.to_vec()..[prefix, &[u64::MAX]].concat()
}

fn items_before(each: &[u64], below: u64) -> Range<Path> {
    [each, &[0]].concat()..[each, &[below]].concat()
}

impl CheckpointStore {
    pub fn new(limits: &Limits, archive: Archive) -> Self {
        let (account, indexes, work_bytes) = (Account::default(), Account::default(), limits.work_bytes);
        let entries = Leaves::new(account.charge(0), indexes.charge(0), work_bytes / 4, archive.clone()).into();
        Self { entries, spared_below: BTreeMap::new(), gap: None.into(), account, indexes, work_bytes, archive }
    }

    /// What it has in memory.
    pub fn account(&self) -> Account {
        self.account.clone()
    }

    /// Where the index of what it has on disk is counted.
    pub fn indexes(&self) -> Account {
        self.indexes.clone()
    }

    /// An empty set, which goes to the same archive.
    pub fn new_claims(&self) -> Claims {
        Claims(Leaves::new(self.indexes.charge(0), self.indexes.charge(0), self.work_bytes / 32, self.archive()).into())
    }

    pub fn archive(&self) -> Archive {
        self.archive.clone()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.borrow().len() == 0
    }

    fn entries_mut(&mut self) -> &mut Leaves {
        self.gap.take();
        self.entries.get_mut()
    }

    pub fn apply(&mut self, update: Update) {
        let entries = self.entries_mut();
        match update {
            Update::Checkpoints { path, keep, checkpoints } => {
                let steps = entries.len();
                entries.change(path, |Entry { checkpoints: list, .. }| {
                    list.retain(|checkpoint| checkpoint.progress() <= keep);
                    checkpoints.into_iter().for_each(|checkpoint| super::push(list, checkpoint));
                    super::thin_in_a_crowd(list, steps);
                });
            }
            Update::Committed { path, checkpoint } => entries.change(path, |entry| {
                // A final committed checkpoint says it all, and there may be a great many of them.
                if checkpoint.done && checkpoint.sink.is_some() {
                    entry.checkpoints = Vec::new();
                }
                // A cut leaves out a reader that has yet to report, and may then have an older place for its producer.
                let is_later = |old: &Arc<Checkpoint>| !old.done && old.progress() > checkpoint.progress();
                if !entry.committed.as_ref().is_some_and(is_later) {
                    entry.committed = Some(checkpoint);
                }
            }),
            Update::ForgetItems { each, below } => self.forget_items(each, below),
            Update::Settled { path, end } => entries.change(path, |entry| entry.settled = end),
            Update::RetireItems { each, below } => {
                entries.prune(items_before(&each, below), |_, entry| *entry = Entry::default());
                entries.change(each, |entry| entry.retired_items = entry.retired_items.max(below));
            }
        }
    }

    pub fn retired_items(&self, each: &[u64]) -> u64 {
        self.entries.borrow_mut().get(each, |entry| Some(entry.retired_items)).unwrap_or(0)
    }

    /// The last states of the sinks in the items before this one, or `None` if nothing at all is kept of those items.
    pub fn sinks_in_items(&self, each: &[u64], below: u64) -> Option<Vec<Bytes>> {
        let mut states: Option<Vec<Bytes>> = None;
        self.entries.borrow_mut().visit(items_before(each, below), |_, entry| {
            let last = entry.committed.iter().filter(|it| it.done && it.sink.is_some());
            states.get_or_insert_default().extend(last.map(|it| it.state.clone()));
            ControlFlow::Continue(())
        });
        states
    }

    fn forget_items(&mut self, each: Path, below: u64) {
        let (entries, item) = (self.entries.get_mut(), |number| [&each[..], &[number]].concat());
        // Those that were spared before aren't gone over again, unless the `each` has gone back.
        let from = self.spared_below.get(&each).copied().filter(|&from| from <= below).unwrap_or(0);
        let mut spared = BTreeSet::new();
        entries.visit(item(from)..item(below), |path, entry| {
            spared.extend(entry.settled.map(|_| path[each.len()]));
            ControlFlow::Continue(())
        });
        entries.prune(item(from)..item(below), |path, entry| {
            if !spared.contains(&path[each.len()]) {
                *entry = Entry::default();
            }
        });
        if from > 0 || !spared.is_empty() {
            self.spared_below.insert(each, below);
        }
    }

    pub fn settled(&self, path: &[u64]) -> Option<Pos> {
        self.entries.borrow_mut().get(path, |entry| entry.settled)
    }

    pub fn committed(&self, path: &[u64]) -> Option<Arc<Checkpoint>> {
        self.entries.borrow_mut().get(path, |entry| entry.committed.clone())
    }

    /// In order, with the committed one among them.
    pub fn checkpoints(&self, path: &[u64]) -> Vec<Arc<Checkpoint>> {
        let found =
            self.entries.borrow_mut().get(path, |entry| Some((entry.checkpoints.clone(), entry.committed.clone())));
        let (mut checkpoints, committed) = found.unwrap_or_default();
        committed.into_iter().for_each(|committed| super::insert(&mut checkpoints, committed));
        checkpoints
    }

    pub fn has_any_under(&self, prefix: &[u64]) -> bool {
        let mut gap = self.gap.borrow_mut();
        gap.take_if(|(from, next)| prefix < &from[..] || next.as_ref().is_some_and(|next| prefix > &next[..]));
        let (_, next) = gap.get_or_insert_with(|| {
            let mut next = None;
            self.entries.borrow_mut().visit(prefix.to_vec()..vec![u64::MAX], |path, _| {
                next = Some(path.clone());
                ControlFlow::Break(())
            });
            (prefix.to_vec(), next)
        });
        next.as_ref().is_some_and(|next| next.starts_with(prefix))
    }

    /// The updates that would give an empty store everything under `prefix`.
    pub fn export(&self, prefix: &[u64], mut take: impl FnMut(Update)) {
        if !self.has_any_under(prefix) {
            return;
        }
        self.entries.borrow_mut().visit(under(prefix), |path, entry| {
            entry.updates(path).for_each(&mut take);
            ControlFlow::Continue(())
        });
    }

    /// The same for everything, as records of the journal.
    pub fn records(&self) -> Vec<Record> {
        self.entries.borrow().records().collect()
    }

    /// Drops the checkpoints under `prefix` that `unwanted` picks. It is told whether a checkpoint is committed.
    pub fn remove(&mut self, prefix: &[u64], unwanted: impl Fn(&Checkpoint, bool) -> bool) {
        self.entries_mut().prune(under(prefix), |_, entry| {
            entry.checkpoints.retain(|checkpoint| !unwanted(checkpoint, false));
            entry.committed.take_if(|checkpoint| unwanted(checkpoint, true));
        });
    }

    /// Drops everything under `prefix`.
    pub fn clear(&mut self, prefix: &[u64]) {
        self.entries_mut().prune(under(prefix), |_, entry| *entry = Entry::default());
        self.spared_below.extract_if(under(prefix), |_, _| true).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(offset: u64) -> Arc<Checkpoint> {
        Arc::new(Checkpoint { outs: vec![Pos { offset, ..Pos::START }], ..Checkpoint::default() })
    }

    fn store_with(paths: &[&[u64]]) -> CheckpointStore {
        let mut store = CheckpointStore::new(&Limits::new(Limits::MEMORY_MIN, 0), Arc::new(Record::in_memory));
        for path in paths {
            store.apply(Update::Checkpoints { path: path.to_vec(), keep: 0, checkpoints: vec![at(1), at(2), at(3)] });
        }
        store
    }

    fn offsets(store: &CheckpointStore, path: &[u64]) -> Vec<u64> {
        store.checkpoints(path).iter().map(|checkpoint| checkpoint.outs[0].offset).collect()
    }

    #[test]
    fn a_step_that_went_back_keeps_only_what_is_committed_beyond_that() {
        let mut store = store_with(&[&[0]]);
        store.apply(Update::Committed { path: vec![0], checkpoint: at(5) });
        store.apply(Update::Checkpoints { path: vec![0], keep: at(2).progress(), checkpoints: Vec::new() });
        assert_eq!(offsets(&store, &[0]), [1, 2, 5]);
        store.remove(&[], |_, committed| !committed);
        assert_eq!(offsets(&store, &[0]), [5]);
        store.remove(&[], |_, committed| committed);
        assert!(store.is_empty());
    }

    #[test]
    fn what_is_committed_never_goes_back() {
        let mut store = store_with(&[]);
        [5, 4].into_iter().for_each(|offset| store.apply(Update::Committed { path: vec![0], checkpoint: at(offset) }));
        assert_eq!(offsets(&store, &[0]), [5]);
    }

    #[test]
    fn only_a_sinks_final_commit_replaces_its_other_checkpoints() {
        for (done, sink) in [(true, true), (true, false), (false, true)] {
            let mut store = store_with(&[&[0]]);
            let checkpoint =
                Checkpoint { done, sink: sink.then_some(super::super::Staging::OnRoot), ..(*at(4)).clone() };
            store.apply(Update::Committed { path: vec![0], checkpoint: checkpoint.into() });
            assert_eq!(offsets(&store, &[0]).len(), if done && sink { 1 } else { 4 });
        }
    }

    #[test]
    fn joined_items_are_forgotten_unless_they_have_settled_something() {
        let mut store = store_with(&[&[7, 0, 0], &[7, 1, 0], &[7, 2, 0], &[7, 3, 0], &[8, 0, 0]]);
        let kept = |store: &CheckpointStore| [0, 1, 2, 3].map(|item| store.has_any_under(&[7, item]));
        store.apply(Update::Settled { path: vec![7, 1, 5], end: Some(Pos::START) });
        store.apply(Update::ForgetItems { each: vec![7], below: 3 });
        assert_eq!(kept(&store), [false, true, false, true]);

        // The `each` goes back, and this time the item settles nothing.
        store.apply(Update::Settled { path: vec![7, 1, 5], end: None });
        store.apply(Update::ForgetItems { each: vec![7], below: 2 });
        assert_eq!(kept(&store), [false, false, false, true]);
        store.clear(&[7]);
        assert_eq!((kept(&store), offsets(&store, &[8, 0, 0])), ([false; 4], vec![1, 2, 3]));
    }
}
