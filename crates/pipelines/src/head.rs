//! What a pipeline's runs have done for each ref. It outlasts those runs.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A pipeline has the head of this name once it has noted the refs that were there before it.
pub const BEGUN: &str = "";
/// After this many commits with no success, the next has no base.
const TRIED_MAX: usize = 64;
/// In `tried`, it follows an earlier commit that was built again, whose success is no base for later ones.
const AGAIN: &str = " again";

/// By ref. A branch's scheduled runs have one of their own, and so has the schedule itself.
pub type Heads = BTreeMap<String, Head>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Head {
    /// It rises with each run. That of the schedule itself is the last Unix time that all branches have had.
    pub count: i64,
    pub commit: String,
    /// None if that commit was only noted.
    pub run: Option<String>,
    /// A pull request's.
    pub target: Option<String>,
    pub is_closed: bool,
    /// The Unix time that a scheduled run was for.
    pub due: Option<i64>,
    /// A branch's last commit whose run succeeded, and those that have got a run since, in that order.
    pub passed: Option<String>,
    pub tried: Vec<String>,
}

impl Head {
    /// Call it in the transaction that ends a push's run.
    pub fn note_success(&mut self, commit: &str) {
        if let Some(at) = self.tried.iter().position(|it| it == commit) {
            self.passed = self.tried.drain(..=at).next_back();
        }
    }

    /// A rerun of an earlier commit may put back what later ones have replaced.
    pub fn note_rerun(&mut self, commit: &str) {
        if commit != self.commit {
            self.note_try(format!("{commit}{AGAIN}"));
        }
    }

    /// Its commit, if that was only noted or 0.5.0 built it. It may have been deployed all the same.
    pub(crate) fn untried(&self) -> Option<String> {
        let is_known = self.passed.iter().chain(&self.tried).any(|it| *it == self.commit);
        (!is_known && !self.commit.is_empty()).then(|| self.commit.clone())
    }

    /// The commits that may have acted since the last success.
    pub(crate) fn built(&self) -> Vec<String> {
        self.tried.iter().map(|it| it.trim_end_matches(AGAIN).into()).chain(self.untried()).collect()
    }

    pub(crate) fn note_try(&mut self, entry: String) {
        self.tried.push(entry);
        if self.tried.len() > TRIED_MAX {
            self.tried.drain(..self.tried.len() - TRIED_MAX);
            self.passed = None;
        }
    }
}

/// It counts only if the head is still as it was *before the forge was asked*. So no replica with an old view can
/// start a run after one with a newer view has.
#[derive(Clone, Debug)]
pub struct Move {
    pub name: String,
    pub from: Option<Head>,
    pub to: Head,
    /// Another head that must be as it was.
    pub rests_on: Option<(String, Option<Head>)>,
}

impl Move {
    pub(crate) fn of(heads: &Heads, name: &str, change: impl FnOnce(&mut Head)) -> Self {
        let from = heads.get(name).cloned();
        let mut to = from.clone().unwrap_or_default();
        change(&mut to);
        Self { name: name.into(), from, to, rests_on: None }
    }

    pub(crate) fn resting_on(self, heads: &Heads, name: &str) -> Self {
        Self { rests_on: Some((name.into(), heads.get(name).cloned())), ..self }
    }

    /// Each head, as it must be.
    pub fn conditions(&self) -> impl Iterator<Item = (&String, &Option<Head>)> {
        [(&self.name, &self.from)].into_iter().chain(self.rests_on.iter().map(|(name, head)| (name, head)))
    }
}
