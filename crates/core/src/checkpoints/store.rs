//! The checkpoints that an engine keeps for everything at and below it. The root's copy is the run's journal.

use super::{Checkpoint, Path, Pos};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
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
}

impl Update {
    pub fn path(&self) -> &[u64] {
        let (Self::Checkpoints { path, .. }
        | Self::Committed { path, .. }
        | Self::ForgetItems { each: path, .. }
        | Self::Settled { path, .. }) = self;
        path
    }
}

#[derive(Debug, Default)]
struct Entry {
    checkpoints: Vec<Arc<Checkpoint>>,
    committed: Option<Arc<Checkpoint>>,
    settled: Option<Pos>,
}

#[derive(Debug, Default)]
pub(crate) struct CheckpointStore {
    entries: BTreeMap<Path, Entry>,
    /// For an `each` some of whose items have been spared, how far they have been gone over.
    spared_below: BTreeMap<Path, u64>,
}

impl CheckpointStore {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Checkpoints { path, checkpoints, .. }
                if checkpoints.is_empty() && !self.entries.contains_key(&path) => {}
            Update::Checkpoints { path, keep, checkpoints } => {
                let steps = self.entries.len();
                let list = &mut self.entries.entry(path).or_default().checkpoints;
                list.retain(|checkpoint| checkpoint.progress() <= keep);
                checkpoints.into_iter().for_each(|checkpoint| super::push(list, checkpoint));
                super::thin_in_a_crowd(list, steps);
            }
            Update::Committed { path, checkpoint } => {
                let entry = self.entries.entry(path).or_default();
                // A final committed checkpoint says it all, and there may be a great many of them.
                if checkpoint.done && checkpoint.sink.is_some() {
                    entry.checkpoints = Vec::new();
                }
                entry.committed = Some(checkpoint);
            }
            Update::ForgetItems { each, below } => self.forget_items(each, below),
            Update::Settled { path, end } => self.entries.entry(path).or_default().settled = end,
        }
    }

    fn forget_items(&mut self, each: Path, below: u64) {
        let item = |number| [&each[..], &[number]].concat();
        // Those that were spared before aren't gone over again, unless the `each` has gone back.
        let from = self.spared_below.get(&each).copied().filter(|&from| from <= below).unwrap_or(0);
        let settled = self.entries.range(item(from)..item(below)).filter(|(_, entry)| entry.settled.is_some());
        let spared: BTreeSet<u64> = settled.map(|(path, _)| path[each.len()]).collect();
        self.entries.extract_if(item(from)..item(below), |path, _| !spared.contains(&path[each.len()])).for_each(drop);
        if from > 0 || !spared.is_empty() {
            self.spared_below.insert(each, below);
        }
    }

    pub fn settled(&self, path: &[u64]) -> Option<Pos> {
        self.entries.get(path)?.settled
    }

    pub fn committed(&self, path: &[u64]) -> Option<&Arc<Checkpoint>> {
        self.entries.get(path)?.committed.as_ref()
    }

    /// In order, with the committed one among them.
    pub fn checkpoints(&self, path: &[u64]) -> Vec<Arc<Checkpoint>> {
        let Some(entry) = self.entries.get(path) else { return Vec::new() };
        let mut checkpoints = entry.checkpoints.clone();
        if let Some(committed) = &entry.committed {
            super::insert(&mut checkpoints, committed.clone());
        }
        checkpoints
    }

    fn under(&self, prefix: &[u64]) -> impl Iterator<Item = (&Path, &Entry)> {
        self.entries.range(prefix.to_vec()..).take_while(move |(path, _)| path.starts_with(prefix))
    }

    pub fn has_any_under(&self, prefix: &[u64]) -> bool {
        self.under(prefix).next().is_some()
    }

    /// The updates that would give an empty store everything under `prefix`.
    pub fn export(&self, prefix: &[u64]) -> Vec<Update> {
        let mut updates = Vec::new();
        for (path, Entry { checkpoints, committed, settled }) in self.under(prefix) {
            if !checkpoints.is_empty() {
                updates.push(Update::Checkpoints { path: path.clone(), keep: 0, checkpoints: checkpoints.clone() });
            }
            updates.extend(
                committed
                    .iter()
                    .map(|checkpoint| Update::Committed { path: path.clone(), checkpoint: checkpoint.clone() }),
            );
            updates.extend(settled.map(|end| Update::Settled { path: path.clone(), end: Some(end) }));
        }
        updates
    }

    /// Drops the checkpoints under `prefix` that `unwanted` picks. It is told whether a checkpoint is committed.
    pub fn remove(&mut self, prefix: &[u64], unwanted: impl Fn(&Checkpoint, bool) -> bool) {
        let end = [prefix, &[u64::MAX]].concat();
        let emptied = self.entries.extract_if(prefix.to_vec()..end, |_, entry| {
            entry.checkpoints.retain(|checkpoint| !unwanted(checkpoint, false));
            entry.committed.take_if(|checkpoint| unwanted(checkpoint, true));
            entry.checkpoints.is_empty() && entry.committed.is_none() && entry.settled.is_none()
        });
        emptied.for_each(drop);
    }

    /// Drops everything under `prefix`.
    pub fn clear(&mut self, prefix: &[u64]) {
        let range = prefix.to_vec()..[prefix, &[u64::MAX]].concat();
        self.entries.extract_if(range.clone(), |_, _| true).for_each(drop);
        self.spared_below.extract_if(range, |_, _| true).for_each(drop);
    }
}
