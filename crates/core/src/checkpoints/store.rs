//! The marks that an engine keeps for everything at and below it. The root's copy is the run's journal.

use super::{Mark, Path};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A change to a store. Each is applied on its way up the tree, so an engine knows all that its ancestors do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    /// Keeps the step's marks whose progress is at most `keep`, and adds `marks`.
    Marks { path: Path, keep: u64, marks: Vec<Arc<Mark>> },
    /// The step's mark in the latest cut that was acknowledged. It is never thinned out.
    Floor { path: Path, mark: Arc<Mark> },
    /// Drops everything inside the items of an `each` before this one.
    ForgetItems { each: Path, below: u64 },
}

impl Update {
    pub fn path(&self) -> &[u64] {
        let (Self::Marks { path, .. } | Self::Floor { path, .. } | Self::ForgetItems { each: path, .. }) = self;
        path
    }
}

#[derive(Debug, Default)]
struct Entry {
    marks: Vec<Arc<Mark>>,
    floor: Option<Arc<Mark>>,
}

#[derive(Debug, Default)]
pub(crate) struct MarkStore(BTreeMap<Path, Entry>);

impl MarkStore {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Marks { path, marks, .. } if marks.is_empty() && !self.0.contains_key(&path) => {}
            Update::Marks { path, keep, marks } => {
                let steps = self.0.len();
                let list = &mut self.0.entry(path).or_default().marks;
                list.retain(|mark| mark.progress() <= keep);
                marks.into_iter().for_each(|mark| super::push(list, mark));
                super::thin_in_a_crowd(list, steps);
            }
            Update::Floor { path, mark } => {
                let entry = self.0.entry(path).or_default();
                // A final floor says it all, and there may be a great many of them.
                if mark.done && mark.sink.is_some() {
                    entry.marks = Vec::new();
                }
                entry.floor = Some(mark);
            }
            Update::ForgetItems { each, below } => {
                let item = |number| [&each[..], &[number]].concat();
                self.0.extract_if(item(0)..item(below), |_, _| true).for_each(drop);
            }
        }
    }

    pub fn floor(&self, path: &[u64]) -> Option<&Arc<Mark>> {
        self.0.get(path)?.floor.as_ref()
    }

    /// In order, with the floor among them.
    pub fn marks(&self, path: &[u64]) -> Vec<Arc<Mark>> {
        let Some(entry) = self.0.get(path) else { return Vec::new() };
        let mut marks = entry.marks.clone();
        if let Some(floor) = &entry.floor {
            super::insert(&mut marks, floor.clone());
        }
        marks
    }

    fn under(&self, prefix: &[u64]) -> impl Iterator<Item = (&Path, &Entry)> {
        self.0.range(prefix.to_vec()..).take_while(move |(path, _)| path.starts_with(prefix))
    }

    pub fn has_any_under(&self, prefix: &[u64]) -> bool {
        self.under(prefix).next().is_some()
    }

    /// The updates that would give an empty store everything under `prefix`.
    pub fn export(&self, prefix: &[u64]) -> Vec<Update> {
        let mut updates = Vec::new();
        for (path, Entry { marks, floor }) in self.under(prefix) {
            if !marks.is_empty() {
                updates.push(Update::Marks { path: path.clone(), keep: 0, marks: marks.clone() });
            }
            updates.extend(floor.iter().map(|mark| Update::Floor { path: path.clone(), mark: mark.clone() }));
        }
        updates
    }

    /// Drops the marks under `prefix` that `unwanted` picks. It is told whether a mark is a floor.
    pub fn remove(&mut self, prefix: &[u64], unwanted: impl Fn(&Mark, bool) -> bool) {
        let end = [prefix, &[u64::MAX]].concat();
        let emptied = self.0.extract_if(prefix.to_vec()..end, |_, entry| {
            entry.marks.retain(|mark| !unwanted(mark, false));
            entry.floor.take_if(|mark| unwanted(mark, true));
            entry.marks.is_empty() && entry.floor.is_none()
        });
        emptied.for_each(drop);
    }
}
