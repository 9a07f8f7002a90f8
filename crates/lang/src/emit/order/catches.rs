//! What a `try` tells of the steps outside it.
//!
//! A caught failure ends its results early. So they show only what has passed wherever anything inside could fail. The rest is
//! known only where nothing has failed.

use super::facts::{Facts, Set};
use super::tracing::Identity;
use std::collections::{HashMap, HashSet};

#[derive(Default)]
pub struct Catches {
    /// For each `try` that is being traced: the steps that have passed before any failure in it, if it can have one.
    sure: Vec<Option<Set>>,
    lists_of_failures: HashSet<Identity>,
    /// The steps that have passed if a condition holds.
    implied: HashMap<Identity, Set>,
}

impl Catches {
    pub fn enter(&mut self) {
        self.sure.push(None);
    }

    pub fn leave(&mut self) -> Option<Set> {
        self.sure.pop().flatten()
    }

    /// Something could fail as soon as this has begun.
    pub fn note_risk(&mut self, Facts { begun, .. }: &Facts) {
        if let Some(sure) = self.sure.last_mut() {
            *sure = Some(sure.as_ref().map_or_else(|| begun.clone(), |sure| sure.and(begun)));
        }
    }

    /// Each of the `signs` says that the `list` is empty.
    pub fn note_outcome(&mut self, list: Identity, signs: [Identity; 3], passed: &Set) {
        self.lists_of_failures.insert(list);
        self.implied.extend(signs.map(|sign| (sign, passed.clone())));
    }

    pub fn is_list_of_failures(&self, value: Identity) -> bool {
        self.lists_of_failures.contains(&value)
    }

    /// The `whole` holds only if all its `parts` do.
    pub fn note_implied(&mut self, whole: Identity, parts: impl Iterator<Item = Identity>) {
        let passed = parts.filter_map(|part| self.implied.get(&part)).fold(Set::default(), |all, it| all.or(it));
        self.implied.extend((!passed.is_empty()).then_some((whole, passed)));
    }

    pub fn given(&self, condition: Identity) -> Facts {
        let passed = self.implied.get(&condition).cloned().unwrap_or_default();
        Facts { begun: passed.clone(), ended: passed, ..Facts::default() }
    }
}
